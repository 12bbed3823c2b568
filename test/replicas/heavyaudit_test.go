package replicas

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"

	"github.com/tapseal/tapseal/core/daemon"
	"github.com/tapseal/tapseal/core/node"
	"github.com/tapseal/tapseal/core/proto/replicapb"
	"github.com/tapseal/tapseal/core/quorum"
	"github.com/tapseal/tapseal/core/sleep"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/ledger"
	"github.com/tapseal/tapseal/internal/replica"
	"github.com/tapseal/tapseal/test/bubble"
	"github.com/tapseal/tapseal/test/support/knownbug"
)

// Work takes no time on the fake clock, so each vote is made to take some. The checkers then vote faster than the replicas can save.
func TestReplicasAnswerWhileVotesComeFasterThanTheyCanBeSaved(t *testing.T) {
	longUnderRace(t)
	bubble.Test(t, func(t *testing.T) {
		c := bubble.New(t, "--vaults=3", "--epoch=2s", "--samples=200", "--deadline=1m", "--policy=probe=1000h")
		var votes atomic.Int64
		slow := replica.Options{Forget: func(f wire.Fact) bool {
			if _, isVote := f.(*evidence.Vote); isVote {
				votes.Add(1)
				time.Sleep(5 * time.Millisecond)
			}
			return false
		}}
		for _, name := range c.Names("replica") {
			c.Wrap(name, func(daemon.Role) daemon.Role { return slow.Run })
		}
		c.Restart(c.Names()...)
		c.WaitReady(c.Names()...)
		stop := c.StartLoad(bubble.Load{Rate: 2})
		bubble.Eventually(t, "the first vote", func() bool { return votes.Load() > 0 })
		var slowest time.Duration
		for client, end := c.Ledger(), time.Now().Add(24*time.Second); time.Now().Before(end); time.Sleep(time.Second / 2) {
			began := time.Now()
			if _, err := client.Status(t.Context()); err != nil {
				t.Fatal(err)
			}
			slowest = max(slowest, time.Since(began))
		}
		saved := votes.Load()
		stop()
		if busy := time.Duration(saved) * 5 * time.Millisecond / 4; busy < 16*time.Second {
			t.Errorf("votes kept each replica busy for only %v, so there was no overload", busy)
		}
		t.Logf("the slowest answer took %v", slowest)
		var broken error
		if slowest > quorum.StuckAfter+time.Second {
			t.Errorf("an answer took %v", slowest)
		} else if slowest > 3*time.Second {
			broken = fmt.Errorf("an answer took %v", slowest)
		}
		knownbug.MayShow(t, broken, "an answer took")
		c.WantClean()
	})
}

// The votes need a fifth of each replica's time, and readings are slow for another reason, as on a starved machine.
func TestSlowReadingsDoNotStarveTheVotes(t *testing.T) {
	longUnderRace(t)
	bubble.Test(t, func(t *testing.T) {
		c := bubble.New(t, "--taps=1", "--vaults=3", "--epoch=4s", "--samples=50", "--deadline=1m", "--policy=probe=1000h")
		costly := replica.Options{Forget: func(f wire.Fact) bool {
			if _, isVote := f.(*evidence.Vote); isVote {
				time.Sleep(5 * time.Millisecond)
			}
			return false
		}}
		slowly := func(
			ctx context.Context, method string, in, out any, conn *grpc.ClientConn, call grpc.UnaryInvoker, o ...grpc.CallOption,
		) error {
			if method == replicapb.Replica_Saved_FullMethodName {
				sleep.For(ctx, 400*time.Millisecond)
			}
			return call(ctx, method, in, out, conn, o...)
		}
		for _, name := range c.Names("replica") {
			c.Wrap(name, func(daemon.Role) daemon.Role {
				return func(ctx context.Context, self *node.Self) error {
					self.RPC.Hooks.Dial = append(self.RPC.Hooks.Dial, grpc.WithChainUnaryInterceptor(slowly))
					return costly.Run(ctx, self)
				}
			})
		}
		c.Restart(c.Names()...)
		c.WaitReady(c.Names()...)
		stop := c.StartLoad(bubble.Load{Rate: 1})
		time.Sleep(time.Minute)
		stop()
		var revealed, judged uint32
		for _, e := range c.Epochs() {
			revealed, judged = revealed+e.Reveals, judged+e.Verdicts().Match
		}
		t.Logf("%d of %d are judged", judged, revealed)
		if revealed < 400 || revealed-judged > 150 {
			t.Errorf("%d samples are revealed, and %d judged", revealed, judged)
		}
	})
}

func TestACallIsNotGivenUpWhileEveryReplicaIsMerelySlow(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, "--vaults=3", "--epoch=5m", "--policy=probe=1000h")
		slowly := func(
			ctx context.Context, method string, in, out any, conn *grpc.ClientConn, call grpc.UnaryInvoker, o ...grpc.CallOption,
		) error {
			delay := time.Second
			if method == replicapb.Replica_Links_FullMethodName {
				delay += quorum.GiveUpAfter + time.Second
			}
			sleep.For(ctx, delay)
			return call(ctx, method, in, out, conn, o...)
		}
		office := c.As("office-0")
		office.RPC.Hooks.Dial = append(office.RPC.Hooks.Dial, grpc.WithChainUnaryInterceptor(slowly))
		if _, err := ledger.New(office).Links(t.Context()); err != nil {
			t.Error(err)
		}
	})
}
