package standing_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/accord"
	"github.com/tapseal/tapseal/standing"
	"github.com/tapseal/tapseal/test/support/nodetest"
)

// An inspection builds the coverage evidence for two links, with a gap budget of 30 s and a probe every
// 2 s. Each call that lets time pass adds one epoch. Nothing is signed, because AssessCoverage checks
// no signatures.
type inspection struct {
	accord    *wire.Accord
	From, Now time.Time // From begins the period of coverage, and Now is the true time
	Watches   []*evidence.Watch
	Reports   []*evidence.ProbeReport
	Findings  []*evidence.Finding
	Epochs    []*evidence.Summary

	seen    map[string]time.Duration // how wrong each replica's clock was when it last looked
	clocks  map[string]time.Duration // how wrong each replica's is
	away    map[string]bool          // replicas and checkers that are down
	failing map[string]time.Duration // for how long each checker has had no receipt from tap-0
}

func newInspection(t *testing.T, replicas int) *inspection {
	nodes := nodetest.New(t, nodetest.Counts{wire.Tap: 2, wire.Replica: replicas}, func(terms *wire.Terms) {
		terms.Policy = accord.DefaultPolicy(10*time.Second, 200, 10*time.Second)
	})
	return newInspectionOf(nodes.Accord)
}

func newInspectionOf(a *wire.Accord) *inspection {
	in := &inspection{accord: a, seen: map[string]time.Duration{}, clocks: map[string]time.Duration{},
		away: map[string]bool{}, failing: map[string]time.Duration{}}
	in.Now = time.Unix(1e9, 0)
	return in
}

// watch lets time pass in the open epoch, and calls note with the part that it adds to each replica's watch.
func (in *inspection) watch(d time.Duration, note func(w *evidence.Watch, from, to time.Duration)) {
	in.Now = in.Now.Add(d)
	for _, name := range in.accord.Replicas() {
		if in.away[name] {
			continue
		}
		w := &evidence.Watch{Epoch: uint64(len(in.Epochs) + 1), Signed: wire.Signed{Signer: name}}
		latest := in.Watches[max(len(in.Watches)-6, 0):]
		if i := slices.IndexFunc(latest, func(o *evidence.Watch) bool {
			return o.Epoch == w.Epoch &&
				o.Signer == name
		}); i >= 0 {
			w = latest[i]
		} else {
			in.Watches = append(in.Watches, w)
		}
		w.Length, w.Date = w.Length+d, in.Now.Add(in.clocks[name])
		w.Slept, in.seen[name] = max(w.Slept+in.clocks[name]-in.seen[name], 0), in.clocks[name]
		note(w, w.Length-d, w.Length)
	}
}

// timeline returns the timesheets that the watches give, and puts each sealed epoch's into its summary.
func (in *inspection) timeline() (timeline standing.Timeline) {
	watches := map[uint64][]evidence.Watch{}
	for _, w := range in.Watches {
		watches[w.Epoch] = append(watches[w.Epoch], *w)
	}
	for _, e := range in.Epochs {
		if len(watches[e.Epoch]) < in.accord.Majority() {
			return timeline
		}
		e.Timesheet = evidence.NewTimesheet(in.accord, timeline.At(e.Epoch-1), e.Time, watches[e.Epoch])
		e.Timesheet.Certified, timeline = true, append(timeline, e.Timesheet)
	}
	return timeline.With(in.accord, in.Watches)
}

func (in *inspection) judge(timeline standing.Timeline, p standing.Period) standing.Standing {
	coverage := standing.AssessCoverage(in.accord, standing.CoverageEvidence{
		Period: p, Timeline: timeline, Reports: in.Reports, Findings: in.Findings, Epochs: in.Epochs,
	})
	age := timeline.Age(in.Epochs[len(in.Epochs)-1].Epoch)
	return standing.Assess(in.accord, standing.Evidence{Period: p, Age: age, Epochs: in.Epochs, Coverage: coverage})
}

func (in *inspection) standing(from, to time.Time) standing.Standing {
	timeline := in.timeline()
	return in.judge(timeline, timeline.Between(from, to))
}

// latest returns the standing of the last stretch of real time.
func (in *inspection) latest(length time.Duration) standing.Standing {
	timeline := in.timeline()
	return in.judge(timeline, timeline.Latest(length))
}

func (in *inspection) coverage() standing.CoverageClaim {
	return in.standing(in.From, time.Time{}).Claims.Coverage
}

// run lets seconds pass with the inspection up, and then seals the epoch.
func (in *inspection) run(seconds int, silent ...string) {
	d, epoch := time.Duration(seconds)*time.Second, uint64(len(in.Epochs)+1)
	in.watch(d, func(w *evidence.Watch, from, to time.Duration) {
		for _, tap := range silent {
			gap := evidence.Stretches{{From: from, To: to}}
			w.Links = append(w.Links, evidence.LinkGaps{Tap: tap, Silent: gap, Away: gap})
		}
	})
	for _, name := range in.accord.Checkers() {
		n := uint16(seconds / 2)
		r := &evidence.ProbeReport{Epoch: epoch, Delivered: 2 * uint32(n), Links: []evidence.LinkProbes{{Sent: n, Receipted: n}, {Sent: n, Receipted: n}}, Signed: wire.Signed{Signer: name}}
		if spell, ok := in.failing[name]; ok {
			in.failing[name] = spell + d
			r.Links[0].Receipted, r.Failures = 0, []evidence.LinkFailure{{Tap: "tap-0", Length: spell + d, Ongoing: true}}
		}
		if !in.away[name] {
			in.Reports = append(in.Reports, r)
		}
	}
	in.Epochs = append(in.Epochs, &evidence.Summary{Epoch: epoch, Time: in.Now, Length: d})
}

// flap lets seconds pass in which tap-1 records nothing. The operator lets its calls through for two seconds at a time, so that
// the gap is by turns the tap's and the inspection's.
func (in *inspection) flap(seconds int) {
	for i := range seconds / 2 {
		before := len(in.Watches)
		in.run(2, "tap-1")
		for _, w := range in.Watches[before:] {
			w.Links[0].Away = w.Links[0].Away[i%2:]
		}
	}
}

// down lets seconds pass with the inspection down.
func (in *inspection) down(seconds int) {
	in.watch(time.Duration(seconds)*time.Second, func(w *evidence.Watch, from, to time.Duration) {
		w.Down = w.Down.With(from, to)
	})
}

func (in *inspection) find(cause evidence.Cause) {
	in.Findings = append(in.Findings, &evidence.Finding{Cause: cause, Subject: "tap-1", Lane: 1, Epoch: uint64(len(in.Epochs) + 1), Time: in.Now})
}

func (in *inspection) fail(seconds int, checkers ...string) {
	for _, name := range checkers {
		in.failing[name] = 0
	}
	in.run(seconds)
}

func TestCoverageIsNeverBetterThanItsEvidence(t *testing.T) {
	const holds, unconfirmed, violated = standing.Holds, standing.Unconfirmed, standing.Violated
	for name, c := range map[string]struct {
		state      standing.ClaimState
		unrecorded float64
		because    string
		story      func(*inspection) // after 100 s in which all was well
	}{
		"all is well": {holds, 0, "no way around", func(*inspection) {}},
		"a tap crashes": {holds, 20, "", func(in *inspection) {
			in.find(evidence.TapSilent)
			in.run(20, "tap-1")
			in.find(evidence.TapReturned)
			in.run(10)
		}},
		"a tap is restarting":  {holds, 1, "", func(in *inspection) { in.run(1, "tap-1") }},
		"a replica crashes":    {holds, 3, "", func(in *inspection) { in.away["replica-0"] = true; in.down(3); in.run(100) }},
		"a checker is dead":    {holds, 0, "", func(in *inspection) { in.away["checker-0"] = true; in.run(1000) }},
		"one checker is blind": {holds, 0, "", func(in *inspection) { in.fail(100, "checker-0") }},
		"a short refusal": {holds, 0, "", func(in *inspection) {
			in.fail(20, "checker-0",
				"checker-1")
			clear(in.failing)
			in.run(10)
		}},
		"one replica lies": {holds, 0, "", func(in *inspection) {
			gap := evidence.Stretches{{To: evidence.LongestEpoch}}
			in.Watches[0].Gaps = evidence.Gaps{Length: evidence.LongestEpoch,
				Links: []evidence.LinkGaps{{Tap: "tap-0", Silent: gap, Away: gap}}}
		}},
		"trouble before the period": {holds, 0, "", func(in *inspection) {
			in.find(evidence.Bypassed)
			in.down(329)
			in.run(60, "tap-0")
			in.run(100)
			in.From = in.Now.Add(-50 * time.Second)
		}},

		"a short outage long ago": {holds, 12, "was down for 12 seconds", func(in *inspection) { in.down(12); in.run(1201) }},

		"a short outage lately": {unconfirmed, 12, "was down for 12 seconds",
			func(in *inspection) { in.down(12); in.run(1199) }},
		"a long outage long ago": {unconfirmed, 31, "was down for 31 seconds",
			func(in *inspection) { in.down(31); in.run(60000) }},
		"nothing is known": {unconfirmed, 0, "not yet reported", func(in *inspection) { in.Watches = nil }},
		"only one replica speaks": {unconfirmed, 0, "not yet reported",
			func(in *inspection) { in.Watches = in.Watches[:1] }},
		"the cluster was stopped": {unconfirmed, 329, "was down for 5 minutes and 29 seconds",
			func(in *inspection) { in.down(329); in.run(100) }},
		"it is still stopped": {unconfirmed, 76, "for 76 seconds", func(in *inspection) { in.down(76) }},
		"a link is silent":    {unconfirmed, 3, "heard from tap-1", func(in *inspection) { in.run(3, "tap-1") }},
		"a link was dark for too long": {unconfirmed, 31, "gaps of tap-1",
			func(in *inspection) { in.run(31, "tap-1"); in.run(1000) }},
		"twice within an epoch": {unconfirmed, 40, "gaps of tap-1",
			func(in *inspection) { in.run(20, "tap-1"); in.run(5); in.run(20, "tap-1"); in.run(1000) }},
		"a period starts inside that gap": {unconfirmed, 5, "gaps of tap-1", func(in *inspection) {
			in.run(55, "tap-1")
			in.run(5, "tap-1")
			in.run(100)
			in.From = in.Now.Add(-105 * time.Second)
		}},

		"a silence keeps changing hands": {unconfirmed, 10, "heard from tap-1", func(in *inspection) { in.flap(10) }},
		"it did so for too long":         {unconfirmed, 40, "than the gap budget", func(in *inspection) { in.flap(40); in.run(1000) }},
		"a period starts inside that": {unconfirmed, 6, "than the gap budget",
			func(in *inspection) { in.flap(40); in.run(100); in.From = in.Now.Add(-105 * time.Second) }},

		"dark for most of the time": {unconfirmed, 290, "gaps of tap-1", func(in *inspection) {
			for range 10 {
				in.run(29, "tap-1")
				in.run(11)
			}
		}},
		"many short outages": {unconfirmed, 90, "short outages", func(in *inspection) {
			for range 10 {
				in.down(9)
				in.run(2)
			}
		}},
		"one replica alone saw the link": {unconfirmed, 50, "gaps of tap-1",
			func(in *inspection) { in.run(50, "tap-1"); in.Watches[len(in.Watches)-1].Links = nil; in.run(500) }},
		"a budget finding":               {unconfirmed, 0, "budget for restarts", func(in *inspection) { in.find(evidence.RestartsOverBudget); in.run(100) }},
		"an unproven bypass":             {unconfirmed, 0, "plain HTTP", func(in *inspection) { in.find(evidence.BypassUnproven); in.find(evidence.TapReturned); in.run(100) }},
		"a gap that was never explained": {unconfirmed, 0, "around tap-1", func(in *inspection) { in.find(evidence.TapSilent); in.run(100) }},
		"two checkers are blind":         {unconfirmed, 0, "receipts from tap-0", func(in *inspection) { in.fail(10, "checker-0", "checker-1") }},
		"they were, for long":            {unconfirmed, 0, "receipts from tap-0", func(in *inspection) { in.fail(40, "checker-0", "checker-1"); clear(in.failing); in.run(1000) }},
		"one is blind and one is dead":   {unconfirmed, 0, "receipts from tap-0", func(in *inspection) { in.away["checker-2"] = true; in.run(10); in.run(10); in.fail(10, "checker-0") }},
		"two checkers hardly ever probe": {unconfirmed, 0, "Too few probes", func(in *inspection) { in.away["checker-0"], in.away["checker-1"] = true, true; in.run(1000) }},

		"a bypass":                 {violated, 0, "concealed on tap-1", func(in *inspection) { in.find(evidence.Bypassed); in.run(100) }},
		"a fork, during an outage": {violated, 76, "concealed on tap-1", func(in *inspection) { in.find(evidence.LaneForked); in.down(76) }},
	} {
		in := newInspection(t, 3)
		in.run(100)
		c.story(in)
		got := in.coverage()
		if got.State != c.state || math.Abs(got.UnrecordedSeconds-c.unrecorded) > 0.01 || !strings.Contains(got.Because, c.because) {
			t.Errorf("%s: %s, with %v s unrecorded: %s", name, got.State, got.UnrecordedSeconds, got.Because)
		}
	}
}

func TestTimeBeforeATapsFirstLaneIsNotRecorded(t *testing.T) {
	in := newInspection(t, 3)
	in.run(20, "tap-1")
	in.run(60)
	links := in.coverage().Links
	if links[0].Share != 1 || links[1].Share != 0.75 || len(links[1].Gaps) != 1 {
		t.Errorf("%+v", links)
	}
}

// Each history has outages of links and of the inspection, replicas that come and go,
// clocks that are all skewed, and one that is stepped at any time by up to a day.
func TestOneWrongClockNeverHidesAnOutage(t *testing.T) {
	for _, n := range []int{3, 5} {
		a := newInspection(t, n).accord
		for seed := range uint64(500) {
			in, random, replicas := newInspectionOf(a), rand.New(rand.NewPCG(seed, 0)), a.Replicas()
			for _, name := range replicas {
				in.clocks[name] = time.Duration(random.IntN(2000)) * time.Millisecond
				in.seen[name] = in.clocks[name]
			}
			absences, want := seed%2 == 0, 0.0
			in.run(100)
			for range 20 {
				in.clocks["replica-1"] = time.Duration(random.IntN(2*86400)-86400) * time.Second
				if absences {
					clear(in.away)
					for range n / 2 {
						in.away[replicas[random.IntN(n)]] = true
					}
				}
				length := 1 + random.IntN(400)
				want += float64(length)
				if random.IntN(2) == 0 {
					in.down(length)
				} else {
					in.run(length, "tap-0")
				}
				in.run(10 + random.IntN(100))
			}
			clear(in.away)
			in.run(100)
			// With replicas away there may be no third clock, and an outage can then be too long. But for skew, it is never too short.
			got := in.coverage()
			if off := got.UnrecordedSeconds - want; got.State == standing.Violated || !absences && math.Abs(off) > 0.01 || off < -20*2 {
				t.Fatalf("%d replicas, seed %d: %s, with %v s unrecorded of %v", n, seed, got.State, got.UnrecordedSeconds, want)
			}
		}
	}
}

func TestTheBoundOnProbesAllowsForThoseThatWereNeverReported(t *testing.T) {
	for name, c := range map[string]struct {
		least, most uint64 // the first 100 epochs have 3,000 probes
		edit        func(*inspection)
	}{
		"every report is in": {3000, 3000, func(*inspection) {}},
		"a checker was partitioned and never came back": {3000, 3100, func(in *inspection) {
			in.Reports = slices.DeleteFunc(in.Reports, func(r *evidence.ProbeReport) bool { return r.Signer == "checker-0" && r.Epoch > 50 })
		}},
		"a checker crashed": {3000, 3040, func(in *inspection) {
			in.Reports[3*49].Delivered = 0
			for _, r := range in.Reports[3*50:] {
				if r.Signer == "checker-0" {
					r.Run = 1
				}
			}
		}},
		"two checkers reach no link": {1000, 1000, func(in *inspection) {
			for _, r := range in.Reports {
				if r.Signer != "checker-0" {
					r.Delivered = 0
				}
			}
		}},
		"all three probe faster, and one crashes halfway": {5500, 6000, func(in *inspection) {
			for _, r := range in.Reports {
				r.Delivered *= 2
			}
			in.Reports = slices.DeleteFunc(in.Reports, func(r *evidence.ProbeReport) bool { return r.Signer == "checker-0" && r.Epoch > 50 })
		}},
		"a checker lies": {3000, 3170, func(in *inspection) { in.Reports[0].Delivered = math.MaxUint32 }},
	} {
		in := newInspection(t, 3)
		for range 101 {
			in.run(10)
		}
		c.edit(in)
		if got := standing.ProbesIn(in.accord, in.Reports, in.Epochs[:100]); got < c.least || got > c.most {
			t.Errorf("%s: %d probes", name, got)
		}
	}
}

func TestAYearOfCoverageEvidenceIsSmall(t *testing.T) {
	signed := func(role wire.Role) wire.Signed { return wire.Signed{Signer: fmt.Sprint(role, "-0")} }
	size := func(f wire.Fact) int { return len(f.Key()) + len(wire.Marshal(f)) }
	hour, now := evidence.Gaps{Length: time.Hour}, time.Unix(2e9, 0)
	odometers := slices.Repeat([]uint64{uint64(365 * 24 * time.Hour)}, 4)
	timing := evidence.Timing{
		Timesheet: &evidence.Timesheet{Epoch: 365 * 24, Start: now, End: now, Gaps: hour, Odometers: odometers},
		Watches: slices.Repeat([]evidence.Watch{{Epoch: 365 * 24, Final: true, Gaps: hour, Date: now,
			Odometer: odometers[0], Earlier: hour, Began: time.Hour, Later: evidence.Gaps{Length: time.Second},
			Doubt: time.Second, Signed: signed(wire.Replica)}}, 3),
	}
	sheet := size(&evidence.Certificate{Slot: evidence.Slot{Matter: evidence.Time}, Value: timing.Marshal(),
		Others: []wire.Signed{signed(wire.Replica)}, Signed: signed(wire.Replica)})
	report := size(&evidence.ProbeReport{Epoch: 365 * 24, Length: time.Hour, Signed: signed(wire.Checker),
		Links: slices.Repeat([]evidence.LinkProbes{{Sent: 60, Receipted: 60}}, 64)})
	year := 365 * 24 * (sheet + 3*report)
	t.Logf("a timesheet takes %d bytes and a report on 64 links %d, which is %.1f MB in a year of hourly epochs", sheet,
		report, float64(year)/1e6)
	if year > 16e6 {
		t.Error("that is too much for every replica to hold in memory")
	}
}

// Whatever one checker reports, the figures and claims are what the other two support (P9).
func TestOneCheckerCannotChangeTheCountOfProbes(t *testing.T) {
	type result struct {
		state            standing.ClaimState
		probes, receipts uint64
	}
	assess := func(lie func(*evidence.ProbeReport)) (_ result, bound uint64) {
		in := newInspection(t, 3)
		for range 101 {
			in.run(10)
		}
		for _, r := range in.Reports {
			if r.Signer == "checker-1" {
				lie(r)
			}
		}
		c := in.coverage()
		return result{c.State, c.Links[0].Probes, c.Links[0].Receipts}, standing.ProbesIn(in.accord, in.Reports, in.Epochs[:100])
	}
	honest, sent := assess(func(*evidence.ProbeReport) {})
	if honest.state != standing.Holds || honest.probes == 0 || sent != 3000 {
		t.Fatalf("with no lie: %+v", honest)
	}
	for name, lie := range map[string]func(*evidence.ProbeReport){
		"it reports none": func(r *evidence.ProbeReport) { r.Delivered, r.Links[0] = 0, evidence.LinkProbes{} },
		"it reports too many": func(r *evidence.ProbeReport) {
			r.Delivered, r.Links[0] = math.MaxUint32, evidence.LinkProbes{Sent: math.MaxUint16, Receipted: math.MaxUint16}
		},
		"it denies its receipts": func(r *evidence.ProbeReport) {
			r.Links[0].Receipted, r.Failures = 0, []evidence.LinkFailure{{Tap: "tap-0", Length: time.Hour, Ongoing: true}}
		},
	} {
		// One checker sends 1,000 probes, so five standard deviations are about 160.
		if got, bound := assess(lie); got != honest || bound < sent-170 || bound > sent+170 {
			t.Errorf("%s: %+v, and not %+v; %d probes in the traffic", name, got, honest, bound)
		}
	}
}

// A liar can give the second word that a tap was away. That must not let the tap be charged for the time that others measured.
func TestATapIsChargedForNoMoreThanAnHonestReplicaMeasuredAgainstIt(t *testing.T) {
	for honest, want := range map[time.Duration]time.Duration{2 * time.Second: 2 * time.Second, 3 * time.Second: 3 * time.Second} {
		in := newInspection(t, 4)
		in.run(10)
		in.run(3, "tap-1")
		watches := in.Watches[len(in.Watches)-4:] // the liar's, the honest one's, and those of two that heard the tap
		watches[1].Links[0].Away = evidence.Stretches{{To: honest}}
		watches[2].Links[0].Away, watches[3].Links[0].Away = nil, nil
		in.run(10)
		var charged, unrecorded time.Duration
		for _, g := range in.coverage().Links[1].Gaps {
			unrecorded += g.To.Sub(g.From)
			if g.Cause == standing.LinkSilent {
				charged += g.To.Sub(g.From)
			}
		}
		if charged != want || unrecorded != 3*time.Second {
			t.Errorf("an honest replica measured %v, and the tap is charged %v of %v", honest, charged, unrecorded)
		}
	}
}

// Two replicas each mismeasure once. When a third then leaves, their old errors must not be added to the present.
func TestOldErrorsOfClocksDoNotMoveTheTimeline(t *testing.T) {
	for _, wrong := range []time.Duration{time.Hour, -270 * time.Second} {
		in := newInspection(t, 4)
		began := in.Now
		for replica := range 2 {
			in.run(300)
			in.Watches[len(in.Watches)-4+replica].Length += wrong
		}
		in.away["replica-3"] = true
		in.run(1000)
		if c := in.coverage(); !c.From.Equal(began) || !c.Through.Equal(in.Now) {
			t.Errorf("after errors of %v, the timeline's start is out by %v", wrong, c.From.Sub(began))
		}
	}
}

// No two replicas measure quite the same length. A dead tap's silence is its own all the same, even with a minority down.
func TestADeadTapIsChargedByABareMajority(t *testing.T) {
	for replicas := 3; replicas <= 6; replicas++ {
		in := newInspection(t, replicas)
		names := in.accord.Replicas()
		for _, name := range names[in.accord.Majority():] {
			in.away[name] = true
		}
		in.run(10)
		for range 4 {
			in.run(10, "tap-1")
		}
		for i, w := range in.Watches {
			w.Length += time.Duration(i*i%7) * time.Millisecond
		}
		if claim := in.coverage(); !strings.Contains(claim.Because, "The gaps of tap-1 lasted longer") {
			t.Errorf("with %d replicas: %s", replicas, claim.Because)
		}
	}
}
