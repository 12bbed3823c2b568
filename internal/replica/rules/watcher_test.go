package rules_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/accord"
	"github.com/tapseal/tapseal/internal/replica/rules"
	"github.com/tapseal/tapseal/test/support/longtest"
	"github.com/tapseal/tapseal/test/support/nodetest"
	"github.com/tapseal/tapseal/test/support/rulestest"
)

// A vigil runs every replica's watcher over one tap's lane. Its epochs end only when a test says so, after a second or
// more.
type vigil struct {
	*rulestest.World
	watchers []*rules.Watcher
	clocks   []time.Duration // how wrong each one's is
	boot     uint64          // of every machine, or 0 if they do not know their age

	sight   rules.Sight
	dark    bool          // the tap is away
	slow    float64       // by what share ledger time is slower than real time
	lastCut time.Duration // World.Clock is real time
}

func vigilNodes(t *testing.T, replicas int) *nodetest.Cluster {
	return nodetest.New(t, nodetest.Counts{wire.Tap: 1, wire.Replica: replicas}, func(terms *wire.Terms) {
		terms.Policy = accord.DefaultPolicy(time.Second, 4, time.Minute)
	})
}

// newVigil returns a vigil in which the nodes have started, and a first epoch has ended.
func newVigil(t *testing.T, nodes *nodetest.Cluster) *vigil {
	v := &vigil{World: rulestest.Of(t, nodes), sight: rules.Sight{Lane: 1}}
	for _, name := range nodes.Accord.Replicas() {
		v.watchers, v.clocks = append(v.watchers, &rules.Watcher{Name: name}), append(v.clocks, 0)
	}
	v.run(5 * time.Second)
	v.seal()
	return v
}

// step lets time pass, and then has each replica look, except some that are paused.
func (v *vigil) step(d time.Duration, paused ...int) {
	v.Clock += d
	if len(v.watchers)-len(paused) >= v.Accord.Majority() {
		v.Time += time.Duration(float64(d) * (1 - v.slow))
	}
	for i, w := range v.watchers {
		if slices.Contains(paused, i) {
			continue
		}
		for _, final := range w.Look(v.seenBy(i), v.Clock, map[string]rules.Sight{"tap-0": v.sight}) {
			v.Save(final, w.Name)
		}
	}
}

func (v *vigil) seenBy(i int) rules.State {
	state := v.As(v.watchers[i].Name)
	state.Wall = state.Wall.Add(v.clocks[i])
	if v.boot > 0 {
		v.watchers[i].Boot, state.Boot = v.boot, func() time.Duration { return v.Clock }
	}
	return state
}

func (v *vigil) run(d time.Duration, paused ...int) {
	for range d / rules.LookEvery {
		v.sight.Calling = !v.dark
		if !v.dark {
			v.sight.Size++
		}
		v.step(rules.LookEvery, paused...)
	}
}

// restart has some replicas save their watches, and be down for a while.
func (v *vigil) restart(d time.Duration, replicas ...int) {
	for _, i := range replicas {
		v.Save(v.watchers[i].Open(v.seenBy(i), v.Clock), v.watchers[i].Name)
		v.watchers[i] = &rules.Watcher{Name: v.watchers[i].Name}
	}
	v.run(d, replicas...)
}

// cut takes the open epoch's cut, and returns a function that publishes its seal and returns its timesheet.
func (v *vigil) cut(paused ...int) (publish func() *evidence.Timesheet) {
	age, proposal := v.Clock-v.lastCut, v.ProposeSeal(v.Clock-v.lastCut, 0)
	v.lastCut = v.Clock
	for i, w := range v.watchers {
		if !slices.Contains(paused, i) {
			w.Reported(v.State(), age, v.Clock)
		}
	}
	return func() *evidence.Timesheet {
		must(v.T, v.Decide(proposal))
		v.run(2*time.Second, paused...)
		timing, _ := v.State().NextTimesheet()
		must(v.T, v.Decide(v.ProposeTiming(timing)))
		return timing.Timesheet
	}
}

// seal ends the open epoch, and lets two seconds of the next pass.
func (v *vigil) seal(paused ...int) *evidence.Timesheet { return v.cut(paused...)() }

func TestATimesheetHasWhatAMajoritySaw(t *testing.T) {
	const second, hour = time.Second, time.Hour
	nodes, all := vigilNodes(t, 4), []int{0, 1, 2, 3}
	set := func(v *vigil, by time.Duration, replicas ...int) {
		for _, i := range replicas {
			v.clocks[i] += by
		}
	}
	inTurn := func(v *vigil) {
		for i := range all {
			v.restart(time.Minute, i)
			v.run(5 * second)
		}
	}
	for name, c := range map[string]struct {
		length, down, away time.Duration // length is on top of the 22 s before and after the event
		event              func(*vigil)
	}{
		"nothing happens":        {10 * second, 0, 0, func(v *vigil) { v.run(10 * second) }},
		"more than an hour runs": {90 * time.Minute, 0, 0, func(v *vigil) { v.run(90 * time.Minute) }},
		"ledger time runs slow":  {time.Minute, 0, 0, func(v *vigil) { v.slow = 0.5; v.run(time.Minute) }},
		"it stalls for a moment": {second, 0, 0, func(v *vigil) { v.run(second, 0, 1) }},
		"the tap is away":        {10 * second, 0, 10 * second, func(v *vigil) { v.dark = true; v.run(10 * second) }},
		"the tap soon restarts": {second, 0, second, func(v *vigil) {
			v.dark = true
			v.run(second)
			v.sight = rules.Sight{Lane: 2}
		}},

		"two replicas are paused": {time.Minute, time.Minute, 0, func(v *vigil) { v.run(time.Minute, 0, 1) }},
		"and their clocks lose it": {time.Minute, time.Minute, 0,
			func(v *vigil) { v.run(time.Minute, 0, 1); set(v, -time.Minute, 0, 1) }},
		"every replica restarts": {time.Minute, time.Minute, 0, func(v *vigil) { v.restart(time.Minute, all...) }},
		"and three clocks go back": {time.Minute, time.Minute, 0,
			func(v *vigil) { v.restart(time.Minute, all...); set(v, -hour, 0, 1, 2) }},
		"and one clock is far out": {time.Minute, time.Minute, 0,
			func(v *vigil) { v.restart(time.Minute, all...); set(v, 9999*hour, 0) }},
		"they restart in turn":    {260 * second, 0, 0, func(v *vigil) { v.slow = 0.2; inTurn(v) }},
		"and the tap is away":     {260 * second, 0, 260 * second, func(v *vigil) { v.dark = true; inTurn(v) }},
		"every machine is asleep": {hour, hour, 0, func(v *vigil) { set(v, hour, all...) }},
		"three clocks jump":       {0, 0, 0, func(v *vigil) { set(v, hour, 0, 1, 2) }},
		"every clock is set back": {0, 0, 0, func(v *vigil) { set(v, -hour, all...) }},
		"all jump, and are set back": {second, 0, 0, func(v *vigil) {
			set(v, hour, all...)
			v.run(second)
			set(v, -hour,
				all...)
		}},
		"a short sleep, and soon a long one": {hour + 4*second, hour + 3*second, 0, func(v *vigil) {
			set(v, 3*second, all...)
			v.run(second)
			set(v, hour, all...)
		}},
		"one clock keeps jumping": {30 * second, 0, 0, func(v *vigil) {
			for range 30 {
				set(v, hour, 0)
				v.run(second)
			}
		}},
	} {
		v := newVigil(t, nodes)
		v.run(10 * second)
		c.event(v)
		v.dark = false
		v.run(10 * second)
		got := v.seal()
		covers := func(shown evidence.Stretches, real time.Duration) bool {
			return real <= shown.Total() && shown.Total() <= real+min(real, 3*rules.LookEvery)
		}
		l, off := got.Link("tap-0"), got.Length-22*second-c.length
		if off.Abs() > rules.LookEvery || !covers(got.Down, c.down) || !covers(l.Silent, c.away) || !covers(l.Away, c.away) {
			t.Errorf("%s: %+v", name, got.Gaps)
		}
	}
}

// A replica sees a lane only when it looks, which it does unevenly on a busy machine.
func TestAGapIsNeverShownShorterThanItWas(t *testing.T) {
	nodes := vigilNodes(t, 3)
	for seed := range uint64(500) {
		random := rand.New(rand.NewPCG(seed, 0))
		within := func(limit time.Duration) time.Duration { return time.Duration(random.Int64N(int64(limit))) }
		slowest, stopped, gap := rules.LookEvery+within(time.Second), 12*time.Second+within(time.Second),
			within(8*time.Second)

		// The tap appends every millisecond, and comes back with a new lane.
		v := newVigil(t, nodes)
		for v.Clock < 32*time.Second {
			step := rules.LookEvery + within(slowest-rules.LookEvery+1)
			v.sight = rules.Sight{Lane: 1, Size: uint64(min(v.Clock+step, stopped).Milliseconds())}
			if back := v.Clock + step - stopped - gap; back > 0 {
				v.sight = rules.Sight{Lane: 2, Size: 1 + uint64(back.Milliseconds())}
			}
			v.step(step)
		}
		if shown := v.seal().Link("tap-0").Silent.Total(); shown < gap || shown > gap+3*slowest {
			t.Fatalf("seed %d: with looks up to %v apart, a gap of %v shows as %v", seed, slowest, gap, shown)
		}
	}
}

func TestAGapThatBeginsJustBeforeACutIsInBothEpochs(t *testing.T) {
	v := newVigil(t, vigilNodes(t, 4))
	v.run(10 * time.Second)
	v.dark = true
	v.run(time.Second)
	if got := v.seal(); got.Link("tap-0").Away.Total() < time.Second || got.Excused < time.Second ||
		got.Excused > 2*time.Second {
		t.Errorf("the first epoch has %+v", got)
	}
	if got := v.seal(); got.Link("tap-0").Away.Total() != got.Length || got.Excused != got.Length {
		t.Errorf("the second has %+v", got)
	}
}

func TestAnOutageBetweenACutAndItsPublicationIsTheNextEpochs(t *testing.T) {
	nodes := vigilNodes(t, 4)
	for _, wrong := range []time.Duration{0, 20 * time.Second, -20 * time.Second, 9999 * time.Hour, -9999 * time.Hour} {
		v := newVigil(t, nodes)
		v.clocks[2] = wrong
		v.run(8 * time.Second)
		publish := v.cut()
		v.restart(70*time.Second, 0, 1, 2, 3)
		first := publish()
		v.run(8 * time.Second)
		if second := v.seal(); first.Length != 10*time.Second || len(first.Down) > 0 || second.Length != 80*time.Second ||
			second.Down.Total() < 70*time.Second {
			t.Errorf("with a clock that is %v out, the epochs have %+v and %+v", wrong, first.Gaps, second.Gaps)
		}
	}
}

func TestATapThatNeverAppendsIsNeverRecording(t *testing.T) {
	v := newVigil(t, vigilNodes(t, 4))
	v.dark = true
	v.restart(time.Second, 0, 1, 2, 3)
	v.run(time.Second)
	v.seal()
	if got := v.seal(); got.Link("tap-0").Silent.Total() != got.Length {
		t.Errorf("%+v", got.Gaps)
	}
}

// Each break in a watch is timed only roughly. If those errors added up, dates would slide onto other epochs.
func TestPausesOfTheReplicasDoNotMoveThePast(t *testing.T) {
	for _, c := range []struct {
		atOnce, replicas int
		skew             time.Duration // of each replica's clock against the one before
	}{{1, 4, 0}, {1, 4, time.Minute}, {2, 4, 0}, {2, 4, 300 * time.Millisecond}, {4, 4, 0}, {1, 6, 0}, {3, 6, time.Minute}} {
		t.Run(fmt.Sprintf("%d of %d, skewed by %s", c.atOnce, c.replicas, c.skew), func(t *testing.T) {
			v, random := newVigil(t, vigilNodes(t, c.replicas)), rand.New(rand.NewPCG(1, 2))
			for i := range v.clocks {
				v.clocks[i] = time.Duration(i-1) * c.skew
			}
			total := v.lastCut
			for range longtest.Pick(100, 500) {
				v.slow = random.Float64() / 10
				v.run(time.Duration(1000+random.IntN(10000)) * time.Millisecond)
				v.run(3*time.Second, random.Perm(c.replicas)[:c.atOnce]...)
				v.run(time.Duration(random.IntN(3000)) * time.Millisecond)
				date := v.State().Wall
				sheet := v.seal()
				total += sheet.Length
				if (total-v.lastCut).Abs() > time.Second/2 || !sheet.End.Equal(date) {
					t.Fatalf("%v have passed by %v, and the timesheets have %v by %v", v.lastCut, date, total, sheet.End)
				}
			}
		})
	}
}

// The liar proposes the timesheet, leaves out an honest replica's watch, and says what it likes in its own (P9).
func TestOneLiarChangesNoTimesheet(t *testing.T) {
	v := newVigil(t, vigilNodes(t, 4))
	v.run(10 * time.Second)
	v.run(time.Minute, 1, 2)
	v.run(5 * time.Second)
	v.dark = true
	v.run(5 * time.Second)
	v.dark = false
	v.run(10 * time.Second)
	must(t, v.Decide(v.ProposeSeal(v.Clock-v.lastCut, 0)))
	v.run(2 * time.Second)
	honest, _ := v.State().NextTimesheet()
	previous, whole := &evidence.Timesheet{End: honest.Timesheet.Start}, evidence.Stretches{{To: honest.Timesheet.Length}}
	for _, w := range honest.Watches {
		previous.Odometers = append(previous.Odometers, w.Odometer)
	}
	for name, lie := range map[string]func(*evidence.Watch){
		"it bridges the outage": func(w *evidence.Watch) { w.Down = nil },
		"it doubts the cut":     func(w *evidence.Watch) { w.Doubt = evidence.LongestEpoch },
		"it starts earlier":     func(w *evidence.Watch) { w.Odometer -= uint64(time.Minute) },
		"it leaves that out":    func(w *evidence.Watch) { w.Gaps = evidence.Gaps{Length: w.Length - time.Minute} },
		"it hides the gap":      func(w *evidence.Watch) { w.Links = nil },
		"it saw nothing":        func(w *evidence.Watch) { w.Down = whole },
		"it frames the tap": func(w *evidence.Watch) {
			w.Links = []evidence.LinkGaps{{Tap: "tap-0", Silent: whole, Away: whole}}
		},
		"it stretches time": func(w *evidence.Watch) { w.Length, w.Slept = evidence.LongestEpoch, evidence.LongestEpoch },
		"it postdates":      func(w *evidence.Watch) { w.Date = time.UnixMilli(math.MaxInt64) },
		"it backdates":      func(w *evidence.Watch) { w.Date = time.UnixMilli(math.MinInt64) },
	} {
		lying := &evidence.Timing{Watches: slices.Clone(honest.Watches[:3])}
		lie(&lying.Watches[0])
		v.SignAs(&lying.Watches[0], "replica-0")
		lying.Timesheet = evidence.NewTimesheet(v.Accord, previous, honest.Timesheet.End, lying.Watches)
		err := v.Check(v.State(), v.ProposeTiming(lying))
		lying.Timesheet.Odometers[0] = honest.Timesheet.Odometers[0] // It moves only the liar's next watch.
		if err != nil || fmt.Sprint(lying.Timesheet) != fmt.Sprint(honest.Timesheet) {
			t.Errorf("%s: %+v, and not %+v: %v", name, lying.Timesheet, honest.Timesheet, err)
		}
	}
	for name, forge := range map[string]func(*evidence.Timing){
		"too few watches":      func(f *evidence.Timing) { f.Watches = f.Watches[:2] },
		"its own, three times": func(f *evidence.Timing) { f.Watches = slices.Repeat(f.Watches[:1], 3) },
		"another's, altered":   func(f *evidence.Timing) { f.Watches[1].Slept++ },
		"an early version":     func(f *evidence.Timing) { f.Watches[1].Final = false; v.SignAs(&f.Watches[1], "replica-1") },
		"another result":       func(f *evidence.Timing) { f.Timesheet.Excused++ },
	} {
		forged := &evidence.Timing{Timesheet: new(*honest.Timesheet), Watches: slices.Clone(honest.Watches)}
		forge(forged)
		if v.Check(v.State(), v.ProposeTiming(forged)) == nil {
			t.Errorf("a timesheet with %s is endorsed", name)
		}
	}
}

// The liar asks every replica for a report as soon as the epoch opens. One of those and its own then give the seal its
// date. If the epoch ended there, the next would have the time of both, and the work of only one (P9).
func TestABackdatedSealMovesNoTimeIntoTheNextEpoch(t *testing.T) {
	const epoch = 5 * time.Second
	v := newVigil(t, nodetest.New(t, nodetest.Counts{wire.Tap: 1, wire.Replica: 4}, func(terms *wire.Terms) {
		terms.Policy = accord.DefaultPolicy(epoch, 4, time.Minute)
	}))
	for range 3 {
		early := v.State().BeginReport(0, 0)
		for _, w := range v.watchers {
			w.Reported(v.State(), 0, v.Clock)
		}
		v.run(epoch - 2*time.Second)
		v.watchers[2].Reported(v.State(), epoch, v.Clock)
		due, date := v.State().BeginReport(epoch, 0), v.State().Wall
		cut := rules.Cut{Reports: []wire.HeadReport{*due, *early, *due}}
		cut.Reports[0].UnixMilli = early.UnixMilli
		for i := range cut.Reports {
			v.SignAs(&cut.Reports[i], v.watchers[i].Name)
		}
		timing := v.sealBy(cut)
		timing.Watches[0].Date = time.UnixMilli(int64(early.UnixMilli))
		previous := &evidence.Timesheet{End: timing.Timesheet.Start}
		got := evidence.NewTimesheet(v.Accord, previous, timing.Watches[0].Date, timing.Watches[:3])
		if (got.Length-epoch).Abs() > rules.LookEvery || got.End.Sub(date).Abs() > rules.LookEvery {
			t.Errorf("an epoch of 5 s, up to %v, is one of %v, up to %v", date, got.Length, got.End)
		}
	}
}

// One replica stays up, and tries to seal during the outage. The seal that follows has the two wrong clocks' date.
// Unless all place its cut alike, neither epoch has the outage in every watch.
func TestClocksThatWentBackDoNotHideAnOutageBeforeASeal(t *testing.T) {
	t.Run("all report", func(t *testing.T) { sealAfterClocksWentBack(t, 0, 1, 2, 3) })
	t.Run("a true clock does not", func(t *testing.T) { sealAfterClocksWentBack(t, 0, 1, 3) })
}

func sealAfterClocksWentBack(t *testing.T, asked ...int) {
	v := newVigil(t, vigilNodes(t, 4))
	v.run(3 * time.Second)
	v.watchers[3].Reported(v.State(), 5*time.Second, v.Clock)
	v.restart(45*time.Second, 0, 1, 2)
	v.clocks[0], v.clocks[1] = -time.Hour, -time.Hour
	v.run(time.Second)
	var cut rules.Cut
	for _, i := range []int{0, 1, 3} {
		report := v.seenBy(i).BeginReport(5*time.Second, 0)
		v.SignAs(report, v.watchers[i].Name)
		cut.Reports = append(cut.Reports, *report)
	}
	for _, i := range asked {
		v.watchers[i].Reported(v.State(), 5*time.Second, v.Clock)
	}
	v.lastCut = v.Clock
	first := v.sealBy(cut).Timesheet
	if down := first.Down.Total() + v.seal().Down.Total(); (down - 45*time.Second).Abs() > time.Second {
		t.Errorf("an outage of 45 s shows as %v", down)
	}
}

// The replicas crash just after a cut, so the time that their clocks lose is the next epoch's.
func TestClocksThatWentBackDoNotHideAnOutageAfterACut(t *testing.T) {
	v := newVigil(t, vigilNodes(t, 4))
	v.run(3 * time.Second)
	publish := v.cut()
	v.restart(45*time.Second, 0, 1, 2)
	v.clocks[0], v.clocks[1] = -time.Hour, -time.Hour
	if down := publish().Down.Total() + v.seal().Down.Total(); (down - 45*time.Second).Abs() > time.Second {
		t.Errorf("an outage of 45 s shows as %v", down)
	}
}

// sealBy is like seal, with the given reports.
func (v *vigil) sealBy(cut rules.Cut) *evidence.Timing {
	seal, err := v.State().NextSeal(cut)
	must(v.T, err)
	must(v.T, v.Decide(rulestest.Proposal{Slot: v.State().NextSlot(evidence.Chain, 0), Value: wire.Marshal(seal)}))
	v.run(2 * time.Second)
	timing, _ := v.State().NextTimesheet()
	must(v.T, v.Decide(v.ProposeTiming(timing)))
	return timing
}
