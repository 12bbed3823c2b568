package rules_test

import (
	"strings"
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/accord"
	"github.com/tapseal/tapseal/internal/replica/rules"
	"github.com/tapseal/tapseal/test/support/rulestest"
)

// crashed returns a world whose one tap has just died.
func crashed(t *testing.T, edits ...func(*wire.Terms)) (*rulestest.World, wire.LaneID) {
	w := rulestest.New(t, 1, edits...)
	id := w.Open("tap-0")
	w.Lanes[id].Add(2)
	w.Pass(10 * time.Second)
	w.Kill(id)
	return w, id
}

// A tap that refuses a probe has served nothing, and the probe says only "dark".
func TestAGapWithOnlyDarkProbesIsAnOutage(t *testing.T) {
	w, id := crashed(t)
	w.Probe(0, id, evidence.ProbeDark) // the replicas still hear the tap
	w.Pass(2 * time.Second)
	for checker := range 3 {
		w.Probe(checker, id, evidence.ProbeDark)
	}
	w.WantFindings()
	if l := w.State().Links(w.LastHeard)[0]; !l.Gap || l.Silence != 2*time.Second {
		t.Fatalf("%+v", l)
	}
	w.Pass(18 * time.Second)
	for range 2 * rules.MaxDarkProbes {
		w.Probe(0, id, evidence.ProbeDark)
	}
	w.Probe(1, id, evidence.ProbeDark)
	if kept := w.View.Count("dark/"); kept > 0 {
		t.Fatalf("%d dark probes are saved", kept)
	}
	w.WantFindings(evidence.TapSilent)
	w.Open("tap-0")
	w.Pass(3 * time.Second)
	// The count is the median checker's, so that one checker's flood does not show in it (P9).
	if f := w.WantFindings(evidence.TapSilent, evidence.TapReturned)[1]; f.Length != 20*time.Second || f.Count != 2 {
		t.Fatal(f.Detail())
	}
	epoch := w.Publish()
	if e := w.State().Seal(epoch).Entry(id); !e.Closed || e.Head.Size != 4 {
		t.Fatalf("the seal has %+v", e)
	}
	w.Pass(time.Second)
	if state := w.State(); state.View.Count("gap/") > 0 || state.Links(w.LastHeard)[0].Gap {
		t.Fatal("the gap was not cleared away")
	}
}

func TestAQuickRestartIsAnOutageAndNeverUnexplained(t *testing.T) {
	w, _ := crashed(t)
	w.Pass(400 * time.Millisecond)
	w.Open("tap-0")
	w.Pass(3 * time.Second)
	if f := w.WantFindings(evidence.TapReturned)[0]; f.Length != 400*time.Millisecond {
		t.Fatal(f.Detail())
	}
}

func TestAShortPauseIsNoGap(t *testing.T) {
	w, id := crashed(t)
	w.Pass(4 * time.Second)
	w.Probe(0, id, evidence.ProbeDark)
	w.Lanes[id].Dead = false
	w.Pass(10 * time.Second)
	w.WantFindings()
	if w.State().GapCount() > 0 {
		t.Fatal("the pause left something behind")
	}
	w.Kill(id)
	w.Pass(2 * time.Second)
	w.Probe(1, id, evidence.ProbeDark)
	w.Open("tap-0")
	w.Pass(3 * time.Second)
	if f := w.WantFindings(evidence.TapReturned)[0]; f.Count > 0 {
		t.Fatal("a probe from the pause counts in a later gap")
	}
}

func TestReplicasThatWakeToALongSilenceFenceNothing(t *testing.T) {
	w, id := crashed(t)
	w.Skip(rules.TickEvery) // One tick is all that passes, however long they slept.
	w.Watch([]wire.LaneID{id}, []time.Duration{time.Hour})
	w.LastHeard = nil // The same holds if they restarted.
	w.Watch([]wire.LaneID{id}, []time.Duration{time.Hour})
	if w.State().GapCount() > 0 {
		t.Fatal("our own outage was taken for the tap's")
	}
}

func TestTwoCheckersBypassesAreConcealmentAndOneIsNot(t *testing.T) {
	w, id := crashed(t)
	w.Pass(2 * time.Second)
	w.Probe(1, id, evidence.ProbeBypass)
	next := w.Open("tap-0")
	w.Probe(1, next, evidence.ProbeBypass)
	w.Pass(10 * time.Second)
	w.WantFindings(evidence.TapSilent)

	w.Probe(2, next, evidence.ProbeBypass)
	w.Pass(time.Second)
	f := w.WantFindings(evidence.TapSilent, evidence.Bypassed)[1]

	w.Kill(next)
	w.Probe(1, w.Open("tap-0"), evidence.ProbeBypass) // no probe counts twice
	w.Pass(10 * time.Second)
	w.WantFindings(evidence.TapSilent, evidence.Bypassed)

	f.Exhibit.Probes[1] = f.Exhibit.Probes[0]
	w.SignAs(f.Exhibit, "replica-0")
	if err := f.Verify(w.Accord); err == nil || !strings.Contains(err.Error(), "two checkers") {
		t.Fatalf("a replica's signature stood in for the second checker: %v", err)
	}
}

func TestProbesThatAnybodyCouldHaveAlteredNeitherAccuseNorAcquit(t *testing.T) {
	w, id := crashed(t)
	for checker := range wire.Checkers {
		w.Probe(checker, id, evidence.ProbeUnproven)
	}
	w.Probe(0, w.Open("tap-0"), evidence.ProbeBypass) // This checker lies.
	w.Pass(10 * time.Second)
	for _, f := range w.WantFindings(evidence.BypassUnproven, evidence.TapSilent) {
		if f.Kind() != "unexplained-gap" {
			t.Errorf("%s is of the kind %s", f.Key(), f.Kind())
		}
	}
}

func TestRestartingTheTapDoesNotKeepTwoWitnessesApart(t *testing.T) {
	w, id := crashed(t)
	w.Probe(0, id, evidence.ProbeBypass)
	w.Probe(1, w.Open("tap-0"), evidence.ProbeBypass)
	w.Pass(10 * time.Second)
	w.WantFindings(evidence.Bypassed, evidence.TapSilent)
}

func TestAHundredHonestCrashesGiveNoConcealmentEvenWithALyingChecker(t *testing.T) {
	w, id := crashed(t)
	for i := range 100 {
		w.Pass(time.Duration(i%8) * time.Second)
		w.Probe(i%2, id, evidence.ProbeDark)
		if i%10 == 0 {
			w.Probe(2, id, evidence.ProbeBypass)
		}
		id = w.Open("tap-0")
		w.Lanes[id].Add(i % 2)
		w.Pass(time.Second)
		w.Kill(id)
		if i%3 == 0 {
			w.Publish()
		}
	}
	w.Pass(3 * time.Second)
	kinds := map[string]int{}
	for _, f := range w.Findings() {
		kinds[f.Kind()]++
	}
	if kinds["concealment"] > 0 || kinds["outage"] != 90 {
		t.Fatal(kinds)
	}
}

func TestEachBudgetIsReportedOnceWhenItIsExceeded(t *testing.T) {
	w, id := crashed(t)
	w.Lanes[id].Counters.Unanswered = [wire.Parties]uint64{wire.ByOperator: 70 << 20}
	w.Pass(20 * time.Second)
	w.Publish()
	w.WantFindings(evidence.TapSilent, evidence.InputOverBudget)
	for range 2 { // the gap goes over 30 seconds in the first of these, and stays over
		w.Pass(20 * time.Second)
		w.Publish()
		w.WantFindings(evidence.TapSilent, evidence.InputOverBudget, evidence.GapsOverBudget)
	}
	for range 5 {
		w.Lanes[w.Open("tap-0")].Add(1)
	}
	w.Pass(time.Second)
	w.Publish()
	w.WantFindings(evidence.TapSilent, evidence.InputOverBudget, evidence.GapsOverBudget, evidence.RestartsOverBudget)
}

// The budgets are 60 MiB, 30 s without a gateway, 60,000 refusals and 6,000 aborted answers. Clients can cause all but the operator's own (P7).
func TestOnlyWhatTheOperatorEndsCountsAgainstItsBudgets(t *testing.T) {
	others := [wire.Parties]uint64{wire.ByClient: 1 << 40, wire.ByTap: 1 << 40, wire.ByInput: 1 << 40}
	operator := func(n uint64) [wire.Parties]uint64 { return [wire.Parties]uint64{wire.ByOperator: n} }
	for _, c := range []struct {
		counters wire.Counters
		want     []evidence.Cause
	}{
		{wire.Counters{Unanswered: others, Refused: others, CutShort: others}, nil},
		{wire.Counters{Unanswered: operator(60 << 20), Refused: operator(60_000), CutShort: operator(6000), AbortedBytes: 60 << 20}, nil},
		{wire.Counters{Refused: operator(60_001)}, []evidence.Cause{evidence.InputOverBudget}},
		{wire.Counters{OverAge: 1 << 40, TurnedAway: others}, nil},
		{wire.Counters{TurnedAway: operator(1 << 40), Unserved: 30 * time.Second}, nil}, // a flood during a short outage
		{wire.Counters{TurnedAway: operator(124), Unserved: 31 * time.Second}, []evidence.Cause{evidence.InputOverBudget}},
		{wire.Counters{CutShort: operator(6001)}, []evidence.Cause{evidence.AbortsOverBudget}},
		{wire.Counters{AbortedBytes: 61 << 20}, []evidence.Cause{evidence.AbortsOverBudget}},
	} {
		w, id := crashed(t)
		has := &w.Lanes[id].Counters
		has.Unanswered, has.Refused, has.CutShort, has.AbortedBytes = c.counters.Unanswered, c.counters.Refused, c.counters.CutShort, c.counters.AbortedBytes
		has.OverAge, has.TurnedAway, has.Unserved = c.counters.OverAge, c.counters.TurnedAway, c.counters.Unserved
		w.Pass(20 * time.Second)
		w.Publish()
		w.WantFindings(append([]evidence.Cause{evidence.TapSilent}, c.want...)...)
	}
}

func TestACrashBudgetAddsToAnEpochsBytes(t *testing.T) {
	for lost, want := range map[uint64][]evidence.Cause{
		70 << 20: nil, 70<<20 + 1: {evidence.InputOverBudget, evidence.AbortsOverBudget},
	} {
		w, id := crashed(t, func(terms *wire.Terms) { terms.Policy.CrashBudget = 10 << 20 })
		w.Lanes[id].Counters.Unanswered[wire.ByOperator], w.Lanes[id].Counters.AbortedBytes = lost, lost
		w.Pass(20 * time.Second)
		w.Publish()
		w.WantFindings(append([]evidence.Cause{evidence.TapSilent}, want...)...)
	}
}

// Clients can cause any number of waits, stalls and errors, so only the operator's own bits count against the budget (P7).
func TestOnlyTheOperatorsOwnBitsCountAgainstTheSchedulesBudget(t *testing.T) {
	for own, want := range map[uint64][]evidence.Cause{1000: nil, 1001: {evidence.SignallingOverBudget}} {
		w, id := crashed(t, func(terms *wire.Terms) {
			terms.Policy.Schedule = accord.DefaultSchedule(100*time.Millisecond, 50, 10*time.Second)
		})
		w.Lanes[id].Counters.Choices = wire.Choices{Begins: 1 << 40, Waits: 1 << 40, OnTime: 1 << 40, Stalls: 1 << 40, Errors: 1 << 40, SteeringBits: 1 << 40, OwnBits: own}
		w.Pass(20 * time.Second)
		w.Publish()
		w.WantFindings(append([]evidence.Cause{evidence.TapSilent}, want...)...)
	}
}

func TestOnlyAProbeFromTheGapItselfKeepsItUnexplained(t *testing.T) {
	for _, outcome := range []evidence.ProbeOutcome{evidence.ProbeBypass, evidence.ProbeOdd} {
		for _, again := range []bool{false, true} {
			w := rulestest.New(t, 1)
			id := w.Open("tap-0")
			w.Probe(0, id, outcome)
			w.Pass(10 * time.Second)
			w.Kill(id)
			w.Pass(6 * time.Second)
			want := []evidence.Cause{evidence.TapSilent, evidence.TapReturned}
			if again {
				w.Probe(0, id, outcome)
				want = want[:1]
			}
			w.Open("tap-0")
			w.Pass(5 * time.Second)
			w.WantFindings(want...)
		}
	}
}

func TestTwoReplicasThatSeeTheBudgetPassedInDifferentEpochsStillMakeAFinding(t *testing.T) {
	w, _ := crashed(t)
	w.Pass(10 * time.Second)
	restarted := w.Observers.Observers[1]
	w.Observers.Observers[1] = &rules.Observer{Name: restarted.Name}
	for range 3 {
		w.Pass(22 * time.Second)
		w.Publish()
	}
	w.WantFindings(evidence.TapSilent, evidence.GapsOverBudget)
}
