package retention

import (
	"context"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"google.golang.org/grpc"

	"github.com/tapseal/tapseal/core/daemon"
	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/node"
	"github.com/tapseal/tapseal/core/proto/replicapb"
	"github.com/tapseal/tapseal/core/quorum"
	"github.com/tapseal/tapseal/core/rpc"
	"github.com/tapseal/tapseal/core/sleep"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/ledger"
	vaultrole "github.com/tapseal/tapseal/internal/operator/vault"
	"github.com/tapseal/tapseal/test/bubble"
)

// These tests are about when a reveal is missed: only once its sample is known to be gone (P7).

const deadline = 2 * time.Second

var greeting = bubble.Request("Hello", 20, true)

// startWithAnswers returns a cluster with answers that are stored on every vault, and are drawn once the office is started.
func startWithAnswers(t *testing.T, flags ...string) (*bubble.Cluster, []bubble.Answer) {
	c := bubble.Start(t, append([]string{"--vaults=5", "--samples=4", "--deadline=" + deadline.String(), "--policy=overdue=3s", "--policy=probe=1000h"}, flags...)...)
	c.Kill("office")
	answers := c.Chat(6)
	time.Sleep(2 * time.Second)
	return c, answers
}

func failReads(c *bubble.Cluster, err error, who ...string) {
	for _, name := range c.Names(who...) {
		c.Disk(name).FailReads("shards/", err)
	}
}

// Of five vaults, any two can rebuild a sample. Each fault leaves some vault in touch with the tap, and unable to open anything.
func TestVaultsThatCannotDeliverLoseTheirServiceAndNoVerdict(t *testing.T) {
	const outage = 4 * deadline
	others := []string{"vault-1", "vault-2", "vault-3", "vault-4"}
	for name, fault := range map[string]func(c *bubble.Cluster) (mend func()){
		"one keeps restarting while the others are down": func(c *bubble.Cluster) func() {
			c.Kill(others...)
			c.Restart("office")
			for range outage / time.Second {
				c.Restart("vault-0")
				time.Sleep(time.Second)
			}
			return func() { c.Restart(others...) }
		},
		"three are empty while a fourth is down": func(c *bubble.Cluster) func() {
			c.Restart("gateway") // It would send the empty vaults their latest shards again.
			c.Wipe(others[:3]...)
			c.Kill(others[3])
			c.Restart(others[:3]...)
			c.Restart("office")
			time.Sleep(outage)
			return func() { c.Restart(others[3]) }
		},
		"their disks fail": func(c *bubble.Cluster) func() {
			failReads(c, syscall.EIO, "vault")
			c.Restart("office")
			time.Sleep(outage)
			return func() { failReads(c, nil, "vault") }
		},
		"their disks have failed for so long that the scrub has noticed": func(c *bubble.Cluster) func() {
			failReads(c, syscall.EIO, "vault")
			time.Sleep(5 * time.Second)
			c.Restart("office")
			time.Sleep(outage)
			return func() { failReads(c, nil, "vault") }
		},
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				c, answers := startWithAnswers(t)
				mend := fault(c)
				if c.Post("tap-0", greeting).Whole() {
					t.Error("the link serves, though the audit is held up")
				}
				mend()
				answers = append(answers, c.WaitAnswer("tap-0", greeting))
				c.WantClean()
				c.WantSealed(answers...)
			})
		})
	}
}

// The taps say for a second or two that a vault is asking, which is longer than this deadline.
func TestAPauseOfTheVaultsOutlastsAShortDeadline(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, "--vaults=3", "--epoch=2s", "--samples=40", "--deadline=300ms")
		stop := c.StartLoad(bubble.Load{Rate: 10})
		for range 2 {
			drawn := c.Progress().Drawn
			_, err := ledger.New(c.Self("vault-0")).Await(t.Context(), func(s quorum.Status) bool { return s.Drawn > drawn })
			check(t, err)
			time.Sleep(20 * time.Millisecond)
			c.Pause("vault")
			time.Sleep(3 * time.Second)
			c.Resume("vault")
			time.Sleep(3 * time.Second)
		}
		stop()
		c.WantClean()
	})
}

// A vault that is down could not make up for what the others have lost, so nobody waits for it.
func TestSamplesThatAreGoneAreMissedAndServiceGoesOn(t *testing.T) {
	for name, down := range map[string][]string{"every vault answers": nil, "one is down": {"vault-4"}} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				c, _ := startWithAnswers(t)
				c.Restart("gateway")
				c.Wipe("vault")
				c.Restart(slices.DeleteFunc(c.Names("vault"), func(name string) bool { return slices.Contains(down, name) })...)
				c.Restart("office")
				published := c.Progress().Published
				if !bubble.Within(3*deadline+2*time.Second, func() bool { return c.Progress().Settled >= published }) {
					t.Error("the misses are late")
				}
				if sum := c.Settle(); sum.Challenges == 0 || sum.RevealMissed != sum.Challenges {
					t.Errorf("lost samples ended as %+v", sum)
				}
				c.WaitAnswer("tap-0", greeting)
			})
		})
	}
}

// The deadline's own time has long passed when the loss is established.
func TestAnOldDiskStillSavesItsSamplesAfterALongOutage(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c, answers := startWithAnswers(t, "--deadline=6s")
		c.Restart("gateway")
		restore := c.Backup("vault-4")
		c.Wipe("vault-1", "vault-2", "vault-3", "vault-4")
		c.Restart("vault-1", "vault-2", "vault-3", "office")
		time.Sleep(12 * time.Second)
		c.Restart("vault-4") // on the wrong folder
		time.Sleep(4 * time.Second)
		restore()
		c.Restart("vault-4")
		c.WantClean()
		c.WantSealed(answers...)
	})
}

// However many draws have piled up, the vaults stay within their quota of calls at the tap.
func TestABacklogOfDrawsDrainsAfterAnOutageOfTheVaults(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, "--vaults=3", "--epoch=200ms", "--samples=4", "--deadline=1s", "--policy=probe=1000h")
		c.Kill("office")
		c.Chat(4)
		c.Kill("vault")
		c.Restart("office")
		bubble.Eventually(t, "a backlog", func() bool { return c.Progress().Drawn >= 120 })
		c.Restart("vault")
		if !bubble.Within(3*time.Second, func() bool { return c.Progress().Settled >= 120 }) {
			t.Errorf("the backlog has not drained: %+v", c.Progress())
		}
		c.WantClean()
	})
}

// A real cheat would not give its samples up. It keeps its vaults in touch, and they never finish an opening.
func TestAnOperatorThatNeitherOpensNorGivesUpIsStoppedAndNotCompliant(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c, _ := startWithAnswers(t, "--vaults=3")
		stall := func(ctx context.Context, _ vaultrole.Challenge, _ *link.Opening) *link.Opening {
			<-ctx.Done()
			return nil
		}
		for _, name := range c.Names("vault") {
			c.Wrap(name, func(daemon.Role) daemon.Role {
				return func(ctx context.Context, self *node.Self) error {
					return vaultrole.Run(ctx, self, vaultrole.Options{Reveal: stall})
				}
			})
		}
		c.Restart("vault", "office")
		time.Sleep(deadline + 3*time.Second + 2*time.Second) // The policy's overdue is 3 s.
		for range 5 {
			if c.Post("tap-0", greeting).Whole() {
				t.Fatal("the link serves")
			}
			if s := c.Standing(); s.Overall.InOrder() {
				t.Fatalf("the standing is %+v", s)
			}
			time.Sleep(deadline)
		}
		if !slices.ContainsFunc(c.Findings(), func(f *evidence.Finding) bool { return f.Cause == evidence.RevealsOverdue }) {
			t.Errorf("the vaults are not called late: %v", c.Findings())
		}
	})
}

// The retired vault is dead, and stays admitted until the epoch is settled. It can have nothing that was written after it left.
func TestADeadVaultThatWasReplacedDoesNotHoldUpALaterMiss(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, "--vaults=5", "--samples=4", "--deadline="+deadline.String(), "--policy=probe=1000h")
		c.Kill("vault-0", "office")
		_, err := c.ForceAmend(c.Retire("vault-0"), c.Add("vault-5"))
		check(t, err)
		time.Sleep(3 * time.Second)
		c.Chat(4)
		time.Sleep(2 * time.Second)
		c.Restart("gateway")
		c.Wipe("vault-1", "vault-2", "vault-3", "vault-4") // One shard is left, of the two that are needed.
		c.Restart("vault-1", "vault-2", "vault-3", "vault-4", "office")
		published := c.Progress().Published
		if !bubble.Within(10*deadline, func() bool { return c.Progress().Settled >= published }) {
			t.Fatal("the lost samples are not given up")
		}
		if sum := c.Settle(); sum.RevealMissed == 0 {
			t.Errorf("lost samples ended as %+v", sum)
		}
	})
}

// The vaults' small calls get through, and their openings do not, as on a path that loses large packets.
func TestVaultsWhoseOpeningsReachNoTapMissNothing(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c, answers := startWithAnswers(t, "--vaults=3")
		var losing atomic.Bool
		losing.Store(true)
		lose := func(ctx context.Context, method string, request, reply any, conn *grpc.ClientConn, call grpc.UnaryInvoker, options ...grpc.CallOption) error {
			if m, ok := request.(*replicapb.Openings); ok && len(m.Openings) > 0 && losing.Load() {
				<-ctx.Done()
				return ctx.Err()
			}
			return call(ctx, method, request, reply, conn, options...)
		}
		for _, name := range c.Names("vault") {
			c.SetHooks(name, rpc.Hooks{Dial: []grpc.DialOption{grpc.WithChainUnaryInterceptor(lose)}})
		}
		c.Restart("vault", "office")
		time.Sleep(4 * deadline)
		losing.Store(false)
		c.WantClean()
		c.WantSealed(answers...)
	})
}

// While no tap takes openings, every vault looks dead to the others.
func TestVaultsThatCannotDeliverDoNotAllOpenEverySample(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c, _ := startWithAnswers(t, "--vaults=3", "--samples=120", "--deadline=16s")
		var opened atomic.Int64
		count := func(_ context.Context, _ vaultrole.Challenge, o *link.Opening) *link.Opening {
			opened.Add(1)
			return o
		}
		until := time.Now().Add(15 * time.Second)
		stall := func(ctx context.Context, method string, request, reply any, conn *grpc.ClientConn, call grpc.UnaryInvoker, options ...grpc.CallOption) error {
			if m, ok := request.(*replicapb.Openings); ok && len(m.Openings) > 0 {
				sleep.For(ctx, time.Until(until))
			}
			return call(ctx, method, request, reply, conn, options...)
		}
		for _, name := range c.Names("vault") {
			c.SetHooks(name, rpc.Hooks{Dial: []grpc.DialOption{grpc.WithChainUnaryInterceptor(stall)}})
			c.Wrap(name, func(daemon.Role) daemon.Role {
				return func(ctx context.Context, self *node.Self) error {
					return vaultrole.Run(ctx, self, vaultrole.Options{Reveal: count})
				}
			})
		}
		c.Restart("vault", "office")
		time.Sleep(time.Until(until))
		early := opened.Load()
		challenges := int64(c.WantClean().Challenges)
		t.Logf("%d openings for %d challenges", early, challenges)
		if early == 0 || early > 2*challenges { // A vault that has no share of its own may take the others'.
			t.Error("the vaults did each other's work")
		}
	})
}

// The accord asks for more samples than the vaults can open in time. Their openings keep coming, one a second.
// A cheat that puts its reveals off looks the same, so it must buy no service.
func TestLinksStopUntilAnOverloadedAuditHasCaughtUp(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c, _ := startWithAnswers(t, "--vaults=3", "--samples=12")
		slowly := func(ctx context.Context, ch vaultrole.Challenge, o *link.Opening) *link.Opening {
			sleep.For(ctx, time.Duration(ch.Index)*time.Second)
			return o
		}
		for _, name := range c.Names("vault") {
			c.Wrap(name, func(daemon.Role) daemon.Role {
				return func(ctx context.Context, self *node.Self) error {
					return vaultrole.Run(ctx, self, vaultrole.Options{Reveal: slowly})
				}
			})
		}
		c.Restart("vault", "office")
		time.Sleep(9 * time.Second)
		if c.Post("tap-0", greeting).Whole() {
			t.Error("the link serves, though the reveals are ever further behind")
		}
		c.WantClean()
		bubble.Eventually(t, "service to resume", func() bool { return c.Post("tap-0", greeting).Whole() })
	})
}
