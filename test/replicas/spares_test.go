package replicas

import (
	"context"
	"maps"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"

	"github.com/tapseal/tapseal/core/rpc"
	"github.com/tapseal/tapseal/proto/ballotpb"
	"github.com/tapseal/tapseal/test/bubble"
)

func TestACheckerRestoresALostOpeningThatACheatHasDeleted(t *testing.T) {
	longUnderRace(t)
	bubble.Test(t, func(t *testing.T) {
		c := awaitingVerdicts(t, "--vaults=3", "--policy=give_up=5s", "--cheat=other-model=1")
		c.loseCases(c.Names("vault")...)
		c.loseOpenings()
		bubble.Eventually(t, "the verdicts", func() bool { return c.Progress().Frozen >= 1 })
		if v := c.Epochs()[0].Verdicts(); v.Mismatch == 0 || v.Mismatch != v.Challenges {
			t.Errorf("the verdicts are %+v", v)
		}
		bubble.Eventually(t, "the checker to delete its copies", func() bool {
			kept := func(name string) bool { return strings.HasPrefix(name, "openings/") }
			return !slices.ContainsFunc(slices.Collect(maps.Keys(c.Files("checker-0"))), kept)
		})
	})
}

// Such a source would leave open the rounds in which the replica may have signed before it lost its disk.
func TestAReplicaDoesNotCatchUpFromASourceWhoseTimeLags(t *testing.T) {
	longUnderRace(t)
	bubble.Test(t, func(t *testing.T) {
		c := unwatched(t, "--taps=1", "--vaults=3", "--epoch=1m")
		var level atomic.Bool
		source := c.Node("replica-1")
		lag := func(
			ctx context.Context, method string, in, out any, conn *grpc.ClientConn, call grpc.UnaryInvoker, o ...grpc.CallOption,
		) error {
			err := call(ctx, method, in, out, conn, o...)
			isSource := strings.HasSuffix(conn.Target(), source.Name) || strings.HasSuffix(conn.Target(), source.Addr)
			if round, ok := out.(*ballotpb.Round); ok && isSource && !level.Load() {
				round.Number = 1
			}
			return err
		}
		time.Sleep(6 * time.Second)
		c.SetHooks("replica-0", rpc.Hooks{Dial: []grpc.DialOption{grpc.WithChainUnaryInterceptor(lag)}})
		c.Wipe("replica-0")
		c.Restart("replica-0")
		if bubble.Within(12*time.Second, func() bool { return c.Ready("replica-0") == nil }) {
			t.Fatal("it is ready")
		}
		level.Store(true)
		c.WaitReady("replica-0")
	})
}

// The cheat keeps its epoch unsettled, so no reminder covers it, and its vaults reveal nothing a second time.
func TestARestoreReversesNoVerdictOfAnUnsettledEpoch(t *testing.T) {
	longUnderRace(t)
	bubble.Test(t, func(t *testing.T) {
		c := unwatched(t, "--taps=1", "--vaults=3", "--samples=40", "--epoch=10s", "--deadline=15s", "--policy=grace=2s",
			"--cheat=other-model=0.6", "--cheat=withhold=0.4", "--policy=probe=1000h")
		c.Chat(40)
		c.Kill("office")
		c.WaitSealed(1)
		restore := c.backUpAll("replica")
		c.Restart("office")
		time.Sleep(7 * time.Second)
		before := c.Epochs()[0].Verdicts()
		if before.Mismatch == 0 || c.Progress().Settled > 0 {
			t.Fatalf("the verdicts are %+v", before)
		}
		c.Kill("vault", "tap", "office", "checker")
		restore()
		c.Restart("replica", "tap", "office", "checker")
		c.waitAnswering()
		time.Sleep(5 * time.Second)
		if after := c.Epochs()[0].Verdicts(); after != before {
			t.Fatalf("the verdicts were %+v, and are %+v", before, after)
		}
		c.Restart("vault")
		if last := c.WaitClosed(1)[0].Verdicts(); last.Mismatch < before.Mismatch || last.Match < before.Match {
			t.Errorf("the verdicts were %+v, and end as %+v", before, last)
		}
		bubble.Eventually(t, "the bundle", func() bool { return c.Progress().Frozen >= 1 })
	})
}

// Only the two checkers that voted have copies, and they start last.
func TestRestoredReplicasAwaitTheCopiesOfACheckerThatVoted(t *testing.T) { wantLateCopiesTaken(t) }

func TestACheckerOnAnEmptyDiskEndsNoWaitForCopies(t *testing.T) { wantLateCopiesTaken(t, "checker-2") }

func wantLateCopiesTaken(t *testing.T, emptied ...string) {
	longUnderRace(t)
	bubble.Test(t, func(t *testing.T) {
		c := unwatched(t, "--taps=1", "--vaults=3", "--samples=40", "--epoch=10s", "--deadline=15s",
			"--cheat=other-model=0.6", "--cheat=withhold=0.4", "--policy=probe=1000h")
		c.Chat(40)
		time.Sleep(3 * time.Second)
		c.Kill("office", "checker-0")
		c.WaitSealed(1)
		restore := c.backUpAll("replica")
		c.Restart("office")
		bubble.Eventually(t, "the draw", func() bool { return c.Progress().Drawn > 0 })
		c.Kill("office")
		time.Sleep(7 * time.Second)
		before := c.Epochs()[0].Verdicts()
		c.Kill("vault", "tap", "checker")
		restore()
		for _, name := range emptied {
			c.Wipe(name)
		}
		c.Restart(append(emptied, "replica", "tap", "office", "checker-0")...)
		time.Sleep(6 * time.Second)
		c.Restart("checker-1")
		time.Sleep(4 * time.Second)
		if emptied == nil {
			if _, err := c.Ledger().Epochs(t.Context(), 1, 0); err == nil {
				t.Error("verdicts are shown while a checker that may have others is away")
			}
			c.Wipe("checker-2") // so that the copies can only be checker-1's
			c.Restart("checker-2")
		}
		if after := c.Epochs()[0].Verdicts(); after != before || before.Mismatch == 0 {
			t.Fatalf("the verdicts were %+v, and are %+v", before, after)
		}
	})
}

func TestNoRevealIsMissedWhileTheReplicasAwaitCheckersCopies(t *testing.T) {
	longUnderRace(t)
	bubble.Test(t, func(t *testing.T) {
		c := unwatched(t, "--taps=1", "--vaults=3", "--samples=4", "--epoch=4s", "--deadline=3s", "--policy=probe=1000h")
		c.Chat(4)
		time.Sleep(2 * time.Second)
		c.Kill("office", "checker-1", "checker-2")
		c.WaitSealed(1)
		c.Kill("replica")
		c.Restart("replica", "office")
		time.Sleep(30 * time.Second)
		c.Restart("checker-1", "checker-2")
		c.WantClean()
	})
}
