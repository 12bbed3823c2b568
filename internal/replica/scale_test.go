package replica

import (
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/quorum"
	"github.com/tapseal/tapseal/core/sleep"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/accord"
	"github.com/tapseal/tapseal/internal/nodedisk"
	"github.com/tapseal/tapseal/internal/replica/kv"
	"github.com/tapseal/tapseal/internal/replica/rules"
	"github.com/tapseal/tapseal/test/support/longtest"
	"github.com/tapseal/tapseal/test/support/nodetest"
	"github.com/tapseal/tapseal/test/support/rulestest"
	"github.com/tapseal/tapseal/test/support/sim"
)

// timed runs a test that logs how long things take. At full size it runs in real time, so that the figures mean something.
func timed(t *testing.T, test func(*testing.T)) {
	if longtest.On() {
		test(t)
		return
	}
	sim.Test(t, test)
}

func TestAYearOfEpochsLeavesASmallLedgerThatIsQuickToRejoin(t *testing.T) {
	timed(t, func(t *testing.T) {
		epochs, taps := longtest.Pick(50, 365*24), longtest.Pick(4, 64)
		w := rulestest.New(t, taps, func(terms *wire.Terms) { terms.Policy = accord.DefaultPolicy(time.Hour, 2, time.Minute) })
		for _, tap := range w.Accord.Own().Names(wire.Tap) {
			w.Lanes[w.Open(tap)].Add(1)
		}
		var seals int
		for i := range epochs {
			if i%24 == 23 { // a crash a day
				w.Open("tap-0")
				w.Pass(3 * time.Second)
			}
			w.Skip(time.Hour)
			epoch := w.DrawnEpoch()
			seals += len(wire.Marshal(w.State().Seal(epoch)))
			w.RevealAll(epoch)
			w.VoteAll(epoch, evidence.Replayed, 0, 1, 2)
			w.Archive(epoch)
			w.Forget()
		}
		entries, size := slices.Collect(w.View.Since(0)), 0
		for _, e := range entries {
			if !strings.HasPrefix(e.Key, "timesheet/") {
				// TestAYearOfCoverageEvidenceIsSmall bounds those, with the probe reports.
				size += len(e.Key) + len(e.Value)
			}
		}
		t.Logf("%d epochs of %d lanes left %d keys of %d bytes; their seals came to %d bytes", epochs, taps, len(entries), size, seals)
		if size > 1000*epochs+1500*taps {
			t.Error("the ledger keeps more than a kilobyte for each epoch")
		}

		c := uncreated(t, w.Cluster)
		for _, name := range c.Accord.Replicas() {
			self := c.Self(name)
			must(t, Create(self))
			useGenesis(t, self)
			store := newStore(nodedisk.Of(self), c.Accord)
			store.Update(func(draft *kv.View) { draft.Apply(kv.Txn{Put: entries}) })
			must(t, store.Sync())
			c.start(name)
		}
		c.pass(time.Second)
		c.stops["replica-1"]()
		c.Wipe("replica-1")
		start := time.Now()
		c.start("replica-1")
		c.eventually("the wiped replica answers", func() bool { _, err := c.office.Pinned("replica-1").Status(c.ctx); return err == nil })
		t.Logf("a wiped replica rejoined in %v", time.Since(start))

		start = time.Now()
		summaries, err := c.office.Epochs(c.ctx, 1, 0)
		must(t, err)
		if len(summaries) != epochs {
			t.Fatalf("%d summaries", len(summaries))
		}
		t.Logf("all the summaries were fetched and verified in %v", time.Since(start))
	})
}

func TestABacklogDrainsWithNoneSkippedAndNoneMissed(t *testing.T) {
	timed(t, func(t *testing.T) {
		epochs, samples := longtest.Pick(2, 10), longtest.Pick(200, 3000)
		c := newCluster(t, nil, func(p *wire.Policy) { p.Samples = uint32(samples) })
		tap, backlog, last := c.tap("tap-0"), 0, uint64(0)
		for range epochs {
			last = c.sealed(tap.serve(longtest.Pick(100, 50_000)))
			c.drawThrough(last - 1)
			start := time.Now()
			c.drawThrough(last)
			drawn := time.Since(start)
			n := c.reveal(last, 0)
			backlog += n
			t.Logf("%d samples were drawn and proved in %v, and revealed in %v", n, drawn, time.Since(start)-drawn)
		}
		start := time.Now()
		c.checkAll(backlog)
		var memory runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&memory)
		t.Logf("three checkers drained %d in %v; the three replicas and their clients hold %d MB", backlog, time.Since(start), memory.HeapAlloc>>20)
		c.await(func(s quorum.Status) bool { return s.Frozen >= last })
		summaries, err := c.office.Epochs(c.ctx, 1, int(last))
		must(t, err)
		for _, s := range summaries {
			backlog -= int(s.Verdicts().Match)
		}
		if backlog != 0 {
			t.Fatalf("%d challenges did not end as a match", backlog)
		}
	})
}

func TestARootIsPublishedSoonAfterItIsDue(t *testing.T) {
	longtest.Only(t)
	c := newCluster(t, nodetest.Counts{wire.Tap: 64}, func(p *wire.Policy) { p.Epoch.Duration = time.Second })
	for _, name := range c.Accord.Own().Names(wire.Tap) {
		tap := c.tap(name)
		go func() {
			for ; c.ctx.Err() == nil; sleep.For(c.ctx, 20*time.Millisecond) {
				tap.writer.Append(tap.Add(12), tap.Counters)
			}
		}()
	}
	var late []time.Duration
	c.pass(time.Second)
	sealer := c.replicas["replica-0"]
	for epoch := c.status().Sealed + 1; len(late) < 20; epoch++ {
		sealer.await(c.ctx, sealer.local(), func(b rules.State) bool { return b.LastSealed() >= epoch })
		due := time.Now().Add(time.Second)
		c.await(func(s quorum.Status) bool { return s.Published > epoch })
		late = append(late, time.Since(due))
	}
	slices.Sort(late)
	t.Logf("64 lanes: published %v after due at the median, %v at worst", late[len(late)/2], late[len(late)-1])
	if late[len(late)-1] > time.Second {
		t.Fail()
	}
}
