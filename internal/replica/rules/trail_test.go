package rules_test

import (
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/accord"
	"github.com/tapseal/tapseal/internal/replica/rules"
	"github.com/tapseal/tapseal/test/support/nodetest"
	"github.com/tapseal/tapseal/test/support/rulestest"
)

// The liar, replica-0, has reports from when the seal was due, and holds it up for half an epoch. It then chooses the
// seal's date, and each lane's head, from before or after that. Three quarters of the work go through tap-0 (P9).
func TestAHeldUpSealLeavesEachEpochTheTimeOfItsWork(t *testing.T) {
	const due, late = 20 * time.Second, 30 * time.Second
	nodes := nodetest.New(t, nodetest.Counts{wire.Tap: 2, wire.Replica: 4}, func(terms *wire.Terms) {
		terms.Policy = accord.DefaultPolicy(due, 4, time.Minute)
	})
	for name, c := range map[string]struct {
		date   time.Duration
		heads  [2]time.Duration
		clocks time.Duration // how far every replica's is from the seal's
	}{
		"the heads are later than the date":   {date: due, heads: [2]time.Duration{late, late}},
		"the heads are earlier than the date": {date: late, heads: [2]time.Duration{due, due}},
		"only the busy lane is cut late":      {date: due, heads: [2]time.Duration{late, due}},
		"only the other lane is cut late":     {date: due, heads: [2]time.Duration{due, late}},
		"all is early":                        {date: due, heads: [2]time.Duration{due, due}},
		"all is early, and clocks are slow":   {date: due, heads: [2]time.Duration{due, due}, clocks: -time.Hour},
	} {
		w := rulestest.Of(t, nodes)
		lanes, start, began := []wire.LaneID{w.Open("tap-0"), w.Open("tap-1")}, w.State().Wall, w.Clock
		headAt := func(i int, at time.Duration) wire.Head {
			head := wire.Head{Lane: lanes[i], Size: uint64(at.Milliseconds())}
			head.Counters.Credit = uint64(at.Microseconds()) * []uint64{3, 1}[i] / 4
			return head
		}
		var watchers []*rules.Watcher
		for _, name := range w.Accord.Replicas() {
			watchers = append(watchers, &rules.Watcher{Name: name})
		}
		runUntil := func(end time.Duration) {
			for w.Clock-began < end {
				w.Clock, w.Time = w.Clock+rules.LookEvery, w.Time+rules.LookEvery
				sights := map[string]rules.Sight{}
				for i, id := range lanes {
					head := headAt(i, w.Clock-began)
					sights[id.Tap] = rules.Sight{Lane: 1, Size: head.Size, Credit: head.Counters.Credit, Calling: true}
				}
				for _, watcher := range watchers {
					state := w.As(watcher.Name)
					state.Wall = state.Wall.Add(c.clocks)
					for _, final := range watcher.Look(state, w.Clock, sights) {
						w.Save(final, watcher.Name)
					}
				}
			}
		}
		for _, asked := range []time.Duration{due, late} {
			runUntil(asked)
			for _, watcher := range watchers {
				watcher.Reported(w.State(), asked, w.Clock)
			}
		}

		cut, report, work := rules.Cut{Edges: w.State().Edges()}, w.State().BeginReport(due, 0), time.Duration(0)
		report.UnixMilli = uint64(start.Add(c.date).UnixMilli())
		for i, at := range c.heads {
			head := headAt(i, at)
			w.SignAs(&head, head.Lane.Tap)
			cut.Heads = append(cut.Heads, head)
			report.Lanes = append(report.Lanes, wire.HeldLane{Lane: head.Lane, Size: head.Size})
			work += time.Duration(head.Counters.Credit) * time.Microsecond
		}
		for _, name := range w.Majority() {
			w.SignAs(report, name)
			cut.Reports = append(cut.Reports, *report)
		}
		seal, err := w.State().NextSeal(cut)
		must(t, err)
		must(t, w.Decide(rulestest.Proposal{Slot: w.State().NextSlot(evidence.Chain, 0), Value: wire.Marshal(seal)}))
		runUntil(late + 2*time.Second)
		if timing, _ := w.State().NextTimesheet(); (timing.Timesheet.Length - work).Abs() > 2*rules.LookEvery {
			t.Errorf("%s: the epoch has %v of work, in %v", name, work, timing.Timesheet.Length)
		}
	}
}

// A seal is cut just before an outage, and published after it. Two replicas restart meanwhile, and then report for a rival.
func TestAnOutageCountsThoughHalfTheReplicasFirstReportAfterIt(t *testing.T) {
	const due, outage = 20 * time.Second, 10 * time.Second
	w := rulestest.Of(t, nodetest.New(t, nodetest.Counts{wire.Replica: 4}, func(terms *wire.Terms) {
		terms.Policy = accord.DefaultPolicy(due, 4, time.Minute)
	}))
	var watchers []*rules.Watcher
	for _, name := range w.Accord.Replicas() {
		watchers = append(watchers, &rules.Watcher{Name: name})
	}
	run := func(length time.Duration) {
		for range length / rules.LookEvery {
			w.Clock, w.Time = w.Clock+rules.LookEvery, w.Time+rules.LookEvery
			for _, watcher := range watchers {
				for _, final := range watcher.Look(w.As(watcher.Name), w.Clock, nil) {
					w.Save(final, watcher.Name)
				}
			}
		}
	}
	report := func(by []*rules.Watcher) {
		for _, watcher := range by {
			watcher.Reported(w.State(), due, w.Clock)
		}
	}
	run(due)
	report(watchers[:2])
	cut, signed := rules.Cut{}, w.State().BeginReport(due, 0)
	signed.UnixMilli = uint64(w.State().Wall.UnixMilli())
	for _, name := range w.Majority() {
		w.SignAs(signed, name)
		cut.Reports = append(cut.Reports, *signed)
	}
	seal, err := w.State().NextSeal(cut)
	must(t, err)

	w.Clock += outage
	run(time.Second)
	report(watchers)
	must(t, w.Decide(rulestest.Proposal{Slot: w.State().NextSlot(evidence.Chain, 0), Value: wire.Marshal(seal)}))
	run(2 * time.Second)
	first, _ := w.State().NextTimesheet()
	var open []evidence.Watch
	for i, watcher := range watchers {
		open = append(open, *watcher.Open(w.As(watcher.Name), w.Clock))
		w.SignAs(&open[i], watcher.Name)
	}
	for _, watches := range [][]evidence.Watch{open, open[:2], open[2:]} {
		if next := evidence.NewTimesheet(w.Accord, first.Timesheet, time.Time{}, watches); next.Epoch != 2 ||
			next.Down.Total() < outage {
			t.Errorf("the replicas were down for %v in epoch %d", next.Down.Total(), next.Epoch)
		}
	}
}
