package checkers

import (
	"fmt"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/tapseal/tapseal/audit"
	"github.com/tapseal/tapseal/internal/ledger"
	"github.com/tapseal/tapseal/internal/longtest"
	"github.com/tapseal/tapseal/test/harness"
)

// throttle slows nodes down by pausing them for 99% of the time, until heal is called.
func (c *testCluster) throttle(names ...string) (heal func()) {
	var pids []int
	for _, name := range names {
		pids = append(pids, c.Node(name).PID)
	}
	signal := func(s syscall.Signal) {
		for _, pid := range pids {
			syscall.Kill(pid, s)
		}
	}
	return c.repeat(func() {
		began := time.Now()
		time.Sleep(2 * time.Millisecond)
		signal(syscall.SIGSTOP)
		time.Sleep(min(99*time.Since(began), 2*time.Second))
		signal(syscall.SIGCONT)
	})
}

// Two checkers are enough for a verdict, and no verdict is ever reversed (P4). The test measures the time from an
// epoch's root to its last verdict before and during a fault of one checker. Afterwards that checker must cast the
// votes that it missed, and only a liar may be named for dissent.
func TestVerdictsDoNotWaitForOneFaultyChecker(t *testing.T) {
	longtest.Variant(t) // the soak kills and pauses checkers too
	const victim, replayer = "checker-2", "replayer-2"
	for name, fault := range map[string]func(*testCluster) (heal func()){
		"dead":        func(c *testCluster) func() { c.Kill(victim); return func() { c.Restart(victim) } },
		"paused":      func(c *testCluster) func() { c.Pause(victim); return func() { c.Resume(victim) } },
		"slow":        func(c *testCluster) func() { return c.throttle(victim, replayer) },
		"partitioned": func(c *testCluster) func() { return c.Partition(victim) },
		"lying": func(c *testCluster) func() {
			c.RestartWith(victim, "--cheat=lying-checker")
			return func() { c.Restart(victim) }
		},
	} {
		t.Run(name, func(t *testing.T) {
			if name != "dead" {
				longtest.Only(t)
			}
			t.Parallel()
			if name == "partitioned" {
				harness.NeedIsolation(t)
			}
			flags, rate, epochs := []string{"--samples=20"}, "--rate=20", 3
			if longtest.On() {
				flags, rate, epochs = []string{"--samples=200", "--taps=4"}, "--rate=300", 7
			}
			c := start(t, flags...)
			stopLoad, stopWatching := c.StartLoad(rate), c.watchVerdicts()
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
			if sum := c.waitVotes(to, 0, 1, 2); sum.match == 0 || sum.match != sum.challenges {
				t.Errorf("an honest operator got %+v", sum)
			}
			stopLoad()
			stopWatching()
			c.await("the epochs to be frozen", func(s ledger.Status) bool { return s.Frozen >= to })
			var want []string
			if name == "lying" {
				want = []string{victim}
			}
			if got := c.dissenters(); !slices.Equal(got, want) {
				t.Errorf("dissent was found of %v, want %v", got, want)
			}
		})
	}
}

// One checker cannot make a verdict alone (P4), and no challenge is dropped while verdicts wait (P3). The test
// builds a backlog with two checkers dead, and restarts a checker and a replayer again while the backlog drains.
func TestWithTwoCheckersAwayVerdictsWaitAndTheBacklogDrains(t *testing.T) {
	t.Parallel()
	backlog, flags := 200, []string{"--samples=50"}
	if longtest.On() {
		backlog, flags = 30_000, []string{"--samples=3000", "--epoch=3s", "--deadline=1m"}
	}
	c := start(t, flags...)
	c.Kill("checker-1", "checker-2")
	from := c.status().Drawn + 1
	stopLoad := c.StartLoad("--rate=50")
	var to uint64
	for sum := (voteCounts{}); sum.reveals < backlog; sum = c.countVotes(from, to) {
		to = c.await("another epoch's reveals", func(s ledger.Status) bool { return s.Settled > max(to, from-1) }).Settled
	}
	stopLoad()
	c.waitVotes(to, 0)
	waiting := c.countVotes(from, to)
	if waiting.pending != waiting.challenges {
		t.Fatalf("one checker made verdicts alone: %+v", waiting)
	}

	began := time.Now()
	c.Restart("checker-1", "checker-2")
	harness.Eventually(t, "the drain to begin", func() bool { return c.countVotes(from, to).votes[2] > 0 })
	c.Restart("checker-2", "replayer-1") // in the middle of it
	sum := c.waitVotes(to, 0, 1, 2)
	memory := c.peakMemory("checker-1")
	t.Logf("a backlog of %d drained in %v, and the checker peaked at %d MiB", waiting.pending, time.Since(began).Round(time.Millisecond), memory)
	if sum.match != sum.challenges || sum.dissents != [3]int{} {
		t.Errorf("an honest operator got %+v", sum)
	}
	if longtest.On() && memory > 400 {
		t.Errorf("the checker took %d MiB", memory)
	}
}

// The checkers must keep up with the reference deployment's 3,000 samples an epoch. This test measures time, so it
// needs a machine with cores to spare.
func TestThreeThousandVerdictsTakeUnderTenSeconds(t *testing.T) {
	longtest.Only(t)
	c := start(t, "--samples=3000", "--epoch=10s", "--taps=4")
	stopLoad := c.StartLoad("--rate=300")
	delays := c.verdictDelays(3)
	stopLoad()
	last := c.status().Drawn
	t.Logf("from root to last verdict: %v", delays)
	if sum := c.waitVotes(last, 0, 1, 2); sum.match < 3*3000 || sum.match != sum.challenges || delays[2] > 10*time.Second {
		t.Errorf("%+v, and the slowest epoch took %v", sum, delays[2])
	}
}

// addReplayer starts a further replayer for a checker, limited to one thread.
func (c *testCluster) addReplayer(checker, number int) {
	argv := c.Node(fmt.Sprint("replayer-", checker)).Argv
	c.StartByHand(fmt.Sprintf("replayer-%d-%d", checker, number), append(argv, "--threads=1", "--monitor=127.0.0.1:0"))
}

// The three checkers drain the same backlog in turn, with one, two and four replayers.
// Every challenge is on a long answer, so that replaying is what takes the time. An answer is
// replayed once however often it is drawn, so there must be many answers.
func TestThroughputGrowsWithReplayers(t *testing.T) {
	longtest.Only(t)
	if runtime.NumCPU() < 8 {
		t.Skip("needs 8 cores")
	}
	c := start(t, "--samples=600", "--epoch=2s", "--policy=probe=1h")
	c.Kill("replayer-0", "replayer-1", "replayer-2")
	c.postAll(slices.Repeat([]string{strings.Replace(harness.Request("a long answer", 8000, false), "nano", "small", 1)}, 300), 32)
	last := c.status().Sealed + 2
	c.await("the reveals", func(s ledger.Status) bool { return s.Settled >= last })

	var rates [audit.Checkers]float64
	for checker, replayers := range []int{1, 2, 4} {
		began := time.Now()
		for number := range replayers {
			c.addReplayer(checker, number)
		}
		c.waitVotes(last, checker)
		took := time.Since(began)
		rates[checker] = c.Metric(fmt.Sprint("checker-", checker), "checker_replays_total") / took.Seconds()
	}
	t.Logf("replays a second with 1, 2 and 4 replayers: %.0f", rates)
	if rates[0] == 0 || rates[1] < 1.3*rates[0] || rates[2] < 1.3*rates[1] {
		t.Error("more replayers did not go faster")
	}
	if sum := c.countVotes(1, last); sum.match != sum.challenges {
		t.Errorf("an honest operator got %+v", sum)
	}
}

// A replayer that dies or hangs must cost only time, and never a wrong vote (P7). Each checker has two replayers
// here, and loses one of them to a pause, a kill or repeated restarts.
func TestReplayersMayBeLostAtAnyTime(t *testing.T) {
	longtest.Variant(t) // package checker's own tests lose replayers too
	t.Parallel()
	c := start(t, "--replayers=2", "--samples=50")
	stopLoad := c.StartLoad("--rate=20", "--model=small")
	c.Pause("replayer-0") // it stays paused, and never returns the work that it is given
	c.Kill("replayer-4")
	for range 3 {
		drawn := c.status().Drawn
		c.await("a draw", func(s ledger.Status) bool { return s.Drawn > drawn })
		c.Restart("replayer-1")
	}
	stopLoad()
	if sum := c.waitVotes(c.status().Sealed, 0, 1, 2); sum.match == 0 || sum.match != sum.challenges || sum.dissents != [3]int{} {
		t.Errorf("an honest operator got %+v", sum)
	}
	c.Resume("replayer-0")
}

// pastDeadline sends some requests, and waits until they have all been through a draw whose reveal deadline has
// passed. It returns the last epoch that may hold them.
func (c *testCluster) pastDeadline() (epoch uint64) {
	c.Chat(16)
	epoch = c.status().Sealed + 2
	c.await("the draw", func(s ledger.Status) bool { return s.Drawn >= epoch })
	due := c.bundle(epoch).Draw.Due
	c.await("the deadline", func(s ledger.Status) bool { return s.Time > due && s.Settled >= epoch })
	return epoch
}

// The reveal deadline binds the operator, not the checkers. A checker that is late must not call a timely reveal
// missed (P7).
func TestPausedCheckersThatWakePastTheDeadlineVoteMatch(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	c := start(t, "--deadline=8s")
	c.Pause("checker-0", "checker-1")
	epoch := c.pastDeadline()
	c.Resume("checker-0", "checker-1")
	if sum := c.waitVotes(epoch, 0, 1, 2); sum.match == 0 || sum.match != sum.challenges || sum.dissents != [3]int{} {
		t.Errorf("an honest operator got %+v", sum)
	}
}

// Every challenge gets a verdict (P3) even if the operator and one checker collude (P9). The operator reveals half
// of the challenges while only one honest checker is running. The second honest checker starts after the deadline,
// when the vaults are gone, and the third checker lies. If each checker asked the vaults itself, instead of
// reading the reveals in the ledger, no two would ever agree.
func TestAWithholdingOperatorAndALiarCannotSplitTheHonestCheckers(t *testing.T) {
	t.Parallel()
	c := start(t, "--deadline=5s", "--cheat=withhold=0.5", "--cheat=lying-checker")
	c.Kill("checker-1")
	epoch := c.pastDeadline()
	c.Kill("vault-0", "vault-1", "vault-2", "vault-3", "vault-4", "vault-5", "vault-6", "vault-7", "vault-8")
	c.Restart("checker-1")
	sum := c.waitVotes(epoch, 0, 1, 2)
	if sum.pending > 0 || sum.match == 0 || sum.match == sum.challenges || sum.dissents != [3]int{0, 0, sum.challenges} {
		t.Errorf("got %+v", sum)
	}
}
