package replicas

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc"

	"github.com/tapseal/tapseal/core/daemon"
	"github.com/tapseal/tapseal/core/proto/lanepb"
	"github.com/tapseal/tapseal/core/quorum"
	"github.com/tapseal/tapseal/core/rpc"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/internal/replica"
	"github.com/tapseal/tapseal/test/bubble"
)

// A majority has lost its disks, which must stop the replicas. But somebody runs genesis on them, as the log suggests
// for a new accord.
func TestASecondGenesisHidesNoLoss(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := bubble.New(t, "--taps=1", "--vaults=3", "--samples=4", "--epoch=20s", "--policy=probe=1000h")
		var geneses []func()
		for _, name := range c.Names("replica")[1:] {
			geneses = append(geneses, c.Backup(name))
		}
		c.Restart(c.Names()...)
		c.WaitReady(c.Names()...)
		c.Chat(2)
		c.Kill("replica-0")
		answers := c.Chat(5)
		c.Kill("tap", "replica")
		c.Wipe("tap-0")
		for _, genesis := range geneses {
			genesis()
		}
		c.Restart("replica", "tap")
		time.Sleep(45 * time.Second)
		if c.Ready("replica-0") == nil {
			t.Errorf("the replicas go on, and the receipts read %v", c.Receipts(answers...))
		}
	})
}

// Two of four disks are no majority, so their replicas catch up as on empty ones.
func TestASecondGenesisOnAMinorityLosesNothing(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := bubble.New(t, "--taps=1", "--vaults=3", "--samples=4", "--epoch=20s", "--policy=probe=1000h")
		geneses := []func(){c.Backup("replica-1"), c.Backup("replica-2")}
		c.Restart(c.Names()...)
		c.WaitReady(c.Names()...)
		c.Kill("replica-0")
		answers := c.Chat(5)
		c.Kill("tap", "replica")
		c.Wipe("tap-0")
		for _, genesis := range geneses {
			genesis()
		}
		c.Restart("replica", "tap")
		c.WaitReady(c.Names()...)
		c.WantClean()
		c.WantSealed(answers...)
	})
}

// No replica remembers the first genesis, and there is no seal. Only the origins in a bookmark or a reminder show the loss.
func TestASecondGenesisOnEveryReplicaHidesNoLossInTheFirstEpoch(t *testing.T) {
	for name, test := range map[string]struct {
		after         time.Duration // from the last answer to the loss
		killed, wiped []string      // besides the replicas and the tap
	}{
		"the checkers restart":      {after: 4 * time.Second, killed: []string{"checker"}},
		"just after the answers":    {after: 3 * time.Millisecond, killed: []string{"checker"}},
		"only the office remembers": {4 * time.Second, []string{"office"}, []string{"checker", "vault"}},
		"only a checker remembers": {
			4 * time.Second, []string{"checker-0"}, []string{"office", "checker-1", "checker-2", "vault"},
		},
		"only a vault remembers": {
			4 * time.Second, []string{"vault-0"}, []string{"office", "checker", "vault-1", "vault-2"},
		},
		"two replicas stay empty": {after: 4 * time.Second, wiped: []string{"replica-0", "replica-1"}},
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				c := bubble.New(t, "--taps=1", "--vaults=3", "--samples=4", "--epoch=60s", "--policy=probe=1000h")
				c.Restart(c.Names()...)
				c.WaitReady(c.Names()...)
				c.Chat(5)
				time.Sleep(test.after)
				down := c.Names(slices.Concat([]string{"replica", "tap"}, test.killed, test.wiped)...)
				down = slices.Compact(slices.Sorted(slices.Values(down)))
				c.Kill(down...)
				c.WipeToGenesis("replica")
				c.Wipe(append(test.wiped, "tap-0")...)
				c.Restart(down...)
				time.Sleep(15 * time.Second)
				stopped := 0
				for _, name := range c.Names("replica") {
					if err := c.Ready(name); err == nil {
						t.Fatalf("%s has not stopped", name)
					} else if strings.Contains(err.Error(), "was run a second time") {
						stopped++
					}
				}
				if stopped < 4 {
					t.Fatalf("only %d replicas say why they have stopped", stopped)
				}
			})
		})
	}
}

func editAnswers(edit func(*lanepb.Answer)) rpc.Hooks {
	return rpc.Hooks{Service: func(service *grpc.ServiceDesc) *grpc.ServiceDesc {
		lying := *service
		lying.Methods = slices.Clone(service.Methods)
		for i, m := range service.Methods {
			lying.Methods[i].Handler = func(
				s any, ctx context.Context, read func(any) error, next grpc.UnaryServerInterceptor,
			) (any, error) {
				reply, err := m.Handler(s, ctx, read, next)
				if answer, ok := reply.(*lanepb.Answer); ok {
					edit(answer)
				}
				return reply, err
			}
		}
		return &lying
	}}
}

// A replica names false origins in its milestones, and once the history has begun, it says that its disk is a genesis.
func TestFalseFoundersStopNoReplica(t *testing.T) {
	for _, n := range []int{1, 63} {
		t.Run(fmt.Sprint(n), func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				c := bubble.New(t, "--taps=1", "--vaults=3", "--samples=4", "--epoch=20s", "--policy=probe=1000h")
				c.SetHooks("replica-0", editAnswers(func(answer *lanepb.Answer) { answer.Unused = true }))
				c.Wrap("replica-0", func(daemon.Role) daemon.Role {
					return replica.Options{BeforeSigning: func(s wire.Statement) {
						if m, ok := s.(*wire.Milestone); ok {
							m.Origins = nil
							for range n {
								m.Origins = append(m.Origins, rand.Uint64())
							}
						}
					}}.Run
				})
				c.Restart(c.Names()...)
				c.WaitReady(c.Names()...)
				answers := c.Chat(2)
				time.Sleep(2 * time.Second)
				first := quorum.LoadMemory(c.Self("checker-0")).Reminder()
				if first.IsEmpty() {
					t.Fatal("the checker has no reminder")
				}
				for _, name := range c.Names("replica")[1:] {
					c.Kill(name)
					c.Wipe(name)
					c.Restart(name)
					c.WaitReady(name)
				}
				for _, name := range c.Names("replica") {
					_, err := quorum.New(c.As("checker-0")).Pinned(name).Remind(t.Context(), *first, nil)
					if err != nil {
						t.Fatal(err)
					}
				}
				c.WantClean()
				c.WantSealed(answers...)
			})
		})
	}
}
