package checkers

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/quorum"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/lab/load"
	"github.com/tapseal/tapseal/test/bubble"
	"github.com/tapseal/tapseal/test/harness"
	"github.com/tapseal/tapseal/test/support/longtest"
)

// throttle slows a checker and its replayer down by pausing them for 99% of the time, until heal is called. Work takes no
// time on the fake clock, so each replay is also made to take a second, or the pauses would hold back almost nothing.
func (c *testCluster) throttle(n int) (heal func()) {
	names := []string{fmt.Sprint("checker-", n), fmt.Sprint("replayer-", n)}
	var slow atomic.Bool
	c.replaceReplayer(n, func(*link.Exchange) bool {
		if slow.Load() {
			time.Sleep(time.Second)
		}
		return false
	})
	c.WaitReady(names...)
	slow.Store(true)
	stop := c.repeat(func() {
		time.Sleep(2 * time.Millisecond)
		c.Pause(names...)
		time.Sleep(198 * time.Millisecond)
		c.Resume(names...)
	})
	return func() { slow.Store(false); stop() }
}

// Two checkers are enough for a verdict, and no verdict is ever reversed (P4). The test measures the time from an
// epoch's root to its last verdict before and during a fault of one checker. Afterwards that checker must cast the
// votes that it missed, and only a liar may be named for dissent.
func TestVerdictsDoNotWaitForOneFaultyChecker(t *testing.T) {
	longtest.Only(t)
	const victim = "checker-2"
	for name, fault := range map[string]func(*testCluster) (heal func()){
		"dead":        func(c *testCluster) func() { c.Kill(victim); return func() { c.Restart(victim) } },
		"paused":      func(c *testCluster) func() { c.Pause(victim); return func() { c.Resume(victim) } },
		"slow":        func(c *testCluster) func() { return c.throttle(2) },
		"partitioned": func(c *testCluster) func() { return c.Isolate(victim) },
		"lying": func(c *testCluster) func() {
			c.RestartWith(victim, "--cheat=lying-checker")
			return func() { c.Restart(victim) }
		},
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				const epochs = 7
				c := start(t, "--samples=200", "--taps=4", "--gateways=4")
				stopLoad, stopWatching := c.load("nano", 300), c.watchVerdicts()
				healthy := c.verdictDelays(epochs)
				heal := fault(c)
				from := c.status().Drawn + 1
				faulty := c.verdictDelays(epochs)
				to := c.status().Drawn
				during := c.countVotes(from, to)
				heal()

				t.Logf("from root to last verdict: %v with all well, %v with one %s, which cast %d of %d votes", healthy, faulty, name, during.votes[2], during.challenges)
				if before, after := healthy[epochs/2], faulty[epochs/2]; after > 3*before+2*time.Second {
					t.Errorf("verdicts took %v, where they had taken %v", after, before)
				}
				if name != "slow" && name != "lying" && during.votes[2] > 0 {
					t.Errorf("the fault did not stop %s from voting", victim)
				}
				if name == "slow" && during.votes[2] > during.challenges/2 {
					t.Errorf("the fault hardly slowed %s down", victim)
				}
				if sum := c.waitVotes(to, 0, 1, 2); sum.match == 0 || sum.match != sum.challenges {
					t.Errorf("an honest operator got %+v", sum)
				}
				stopLoad()
				stopWatching()
				c.await("the epochs to be frozen", func(s quorum.Status) bool { return s.Frozen >= to })
				var want []string
				if name == "lying" {
					want = []string{victim}
				}
				if got := c.dissenters(); !slices.Equal(got, want) {
					t.Errorf("dissent was found of %v, want %v", got, want)
				}
			})
		})
	}
}

// One checker cannot make a verdict alone (P4), and no challenge is dropped while verdicts wait (P3). The test
// builds a backlog with two checkers dead, and restarts a checker and a replayer again while the backlog drains.
func TestWithTwoCheckersAwayVerdictsWaitAndTheBacklogDrains(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := start(t, "--samples=50")
		var replays atomic.Int64
		for n := range wire.Checkers { // or the drain would have no middle, since work takes no time
			c.replaceEngine(n, func(ctx context.Context, x *link.Exchange) bool {
				time.Sleep(20 * time.Millisecond)
				salted := x.TextSalt != wire.Salt{}           // as samples are, and few of the known answers
				if n == 2 && salted && replays.Add(1) == 10 { // This one is under way until its checker restarts.
					<-ctx.Done()
				}
				return false
			})
		}
		// If the restart came first, nothing would ever end that replay.
		begun := func() bool { return replays.Load() >= 10 }
		if !c.drainBacklog(c, 200, func() func() *load.Result { return c.load("nano", 50) }, begun) {
			t.Error("the backlog had drained before the restart")
		}
	})
}

// drainBacklog builds a backlog of challenges and drains it. It reports whether its restarts came before the end.
// They wait for checker-2's first vote, and for begun.
func (c *observer) drainBacklog(cluster nodes, backlog int, startLoad func() (stop func() *load.Result), begun func() bool) (interrupted bool) {
	cluster.Kill("checker-1", "checker-2")
	from := c.status().Drawn + 1
	stopLoad := startLoad()
	var to uint64
	for sum := (voteCounts{}); sum.reveals < backlog; sum = c.countVotes(from, to) {
		to = c.await("another epoch's reveals", func(s quorum.Status) bool { return s.Settled > max(to, from-1) }).Settled
	}
	stopLoad()
	c.waitVotes(to, 0)
	waiting := c.countVotes(from, to)
	if waiting.pending != waiting.challenges {
		c.t.Fatalf("one checker made verdicts alone: %+v", waiting)
	}

	began := time.Now()
	cluster.Restart("checker-1", "checker-2")
	harness.Eventually(c.t, "the drain to begin", func() bool { return c.countVotes(from, to).votes[2] > 0 && begun() })
	interrupted = c.countVotes(from, to).votes[2] < waiting.challenges
	cluster.Restart("checker-2", "replayer-1") // in the middle of it
	sum := c.waitVotes(to, 0, 1, 2)
	c.t.Logf("a backlog of %d drained in %v", waiting.pending, time.Since(began).Round(time.Millisecond))
	if sum.match != sum.challenges || sum.dissents != [3]int{} {
		c.t.Errorf("an honest operator got %+v", sum)
	}
	return interrupted
}

// A replayer that dies or hangs must cost only time, and never a wrong vote (P7). Each checker has two replayers
// here, and loses one of them to a pause, a kill or repeated restarts.
func TestReplayersMayBeLostAtAnyTime(t *testing.T) {
	longtest.Only(t)
	bubble.Test(t, func(t *testing.T) {
		c := start(t, "--replayers=2", "--samples=50")
		stopLoad := c.load("small", 20)
		c.Pause("replayer-0") // it stays paused, and never returns the work that it is given
		c.Kill("replayer-4")
		for range 3 {
			drawn := c.status().Drawn
			c.await("a draw", func(s quorum.Status) bool { return s.Drawn > drawn })
			c.Restart("replayer-1")
		}
		stopLoad()
		if sum := c.waitVotes(c.status().Sealed, 0, 1, 2); sum.match == 0 || sum.match != sum.challenges || sum.dissents != [3]int{} {
			t.Errorf("an honest operator got %+v", sum)
		}
		c.Resume("replayer-0")
	})
}

// pastDeadline sends some requests, and waits until they have all been through a draw whose reveal deadline has
// passed. It returns the last epoch that may hold them.
func (c *testCluster) pastDeadline() (epoch uint64) {
	c.Chat(16)
	epoch = c.status().Sealed + 2
	c.await("the draw", func(s quorum.Status) bool { return s.Drawn >= epoch })
	due := c.bundle(epoch).Draw.Due
	c.await("the deadline", func(s quorum.Status) bool { return s.Time > due && s.Settled >= epoch })
	return epoch
}

// The reveal deadline binds the operator, not the checkers. A checker that is late must not call a timely reveal
// missed (P7).
func TestPausedCheckersThatWakePastTheDeadlineVoteMatch(t *testing.T) {
	longtest.Only(t)
	bubble.Test(t, func(t *testing.T) {
		c := start(t, "--deadline=8s")
		c.Pause("checker-0", "checker-1")
		epoch := c.pastDeadline()
		c.Resume("checker-0", "checker-1")
		if sum := c.waitVotes(epoch, 0, 1, 2); sum.match == 0 || sum.match != sum.challenges || sum.dissents != [3]int{} {
			t.Errorf("an honest operator got %+v", sum)
		}
	})
}

// Every challenge gets a verdict (P3) even if the operator and one checker collude (P9). The operator reveals half
// of the challenges while only one honest checker is running. The second honest checker starts after the deadline,
// when the vaults are gone, and the third checker lies. If each checker asked the vaults itself, instead of
// reading the reveals in the ledger, no two would ever agree.
func TestAWithholdingOperatorAndALiarCannotSplitTheHonestCheckers(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := start(t, "--deadline=5s", "--cheat=withhold=0.5", "--cheat=lying-checker")
		c.Kill("checker-1")
		epoch := c.pastDeadline()
		c.Kill("vault")
		c.Restart("checker-1")
		sum := c.waitVotes(epoch, 0, 1, 2)
		if sum.pending > 0 || sum.match == 0 || sum.match == sum.challenges || sum.dissents != [3]int{0, 0, sum.challenges} {
			t.Errorf("got %+v", sum)
		}
	})
}
