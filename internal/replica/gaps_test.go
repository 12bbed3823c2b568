package replica

import (
	"strings"
	"testing"
	"time"

	"github.com/tapseal/tapseal/audit"
)

// crashed returns a world whose one tap has just died.
func crashed(t *testing.T) (*world, audit.LaneID) {
	w := newWorld(t, 1)
	id := w.open("tap-0")
	w.lanes[id].add(2)
	w.pass(10 * time.Second)
	w.kill(id)
	return w, id
}

// A tap that refuses a probe has served nothing, and the probe says only "dark".
func TestAGapWithOnlyDarkProbesIsAnOutage(t *testing.T) {
	w, id := crashed(t)
	w.probe(0, id, audit.ProbeDark) // the replicas still hear the tap
	w.pass(2 * time.Second)
	for checker := range 3 {
		w.probe(checker, id, audit.ProbeDark)
	}
	w.wantFindings()
	if l := w.book().links(w.hearing)[0]; !l.Gap || l.Silence != 2*time.Second {
		t.Fatalf("%+v", l)
	}
	w.pass(18 * time.Second)
	for range 2 * maxDark {
		w.probe(0, id, audit.ProbeDark)
	}
	w.wantFindings(audit.TapSilent)
	w.open("tap-0")
	w.pass(3 * time.Second)
	if f := w.wantFindings(audit.TapSilent, audit.TapReturned)[1]; f.Length != 20*time.Second || f.Count != maxDark+2 || f.Head.Size != 4 {
		t.Fatal(f.Detail())
	}
	epoch := w.publish()
	if e := w.book().seal(epoch).Entry(id); !e.Closed || e.Head.Size != 4 {
		t.Fatalf("the seal has %+v", e)
	}
	w.pass(time.Second)
	if b := w.book(); b.Count("gap/")+b.Count("dark/") > 0 || b.links(w.hearing)[0].Gap {
		t.Fatal("the gap was not cleared away")
	}
}

func TestAQuickRestartIsAnOutageAndNeverUnexplained(t *testing.T) {
	w, _ := crashed(t)
	w.pass(400 * time.Millisecond)
	w.open("tap-0")
	w.pass(3 * time.Second)
	if f := w.wantFindings(audit.TapReturned)[0]; f.Length != 400*time.Millisecond {
		t.Fatal(f.Detail())
	}
}

func TestAShortPauseIsNoGap(t *testing.T) {
	w, id := crashed(t)
	w.pass(4 * time.Second)
	w.probe(0, id, audit.ProbeDark)
	w.lanes[id].dead = false
	w.pass(10 * time.Second)
	w.wantFindings()
	if w.book().Count("gap/")+w.book().Count("dark/") > 0 {
		t.Fatal("the pause left something behind")
	}
}

func TestReplicasThatWakeToALongSilenceFenceNothing(t *testing.T) {
	w, id := crashed(t)
	w.skip(longestTick) // however long they slept
	w.watch([]audit.LaneID{id}, []time.Duration{time.Hour})
	w.hearing = nil // and if they restarted
	w.watch([]audit.LaneID{id}, []time.Duration{time.Hour})
	if w.book().Count("gap/") > 0 {
		t.Fatal("our own outage was taken for the tap's")
	}
}

func TestTwoCheckersBypassesAreConcealmentAndOneIsNot(t *testing.T) {
	w, id := crashed(t)
	w.pass(2 * time.Second)
	w.probe(1, id, audit.ProbeBypass)
	next := w.open("tap-0")
	w.probe(1, next, audit.ProbeBypass)
	w.pass(10 * time.Second)
	w.wantFindings(audit.TapSilent)

	w.probe(2, next, audit.ProbeBypass)
	w.pass(time.Second)
	f := w.wantFindings(audit.TapSilent, audit.Bypassed)[1]

	w.kill(next)
	w.probe(1, w.open("tap-0"), audit.ProbeBypass) // no probe counts twice
	w.pass(10 * time.Second)
	w.wantFindings(audit.TapSilent, audit.Bypassed)

	f.Probes[1] = f.Probes[0]
	w.sign(f, "replica-0")
	if err := f.Verify(w.Accord); err == nil || !strings.Contains(err.Error(), "two checkers") {
		t.Fatalf("a replica's signature stood in for the second checker: %v", err)
	}
}

func TestProbesThatAnybodyCouldHaveAlteredNeitherAccuseNorAcquit(t *testing.T) {
	w, id := crashed(t)
	for checker := range audit.Checkers {
		w.probe(checker, id, audit.ProbeUnproven)
	}
	w.probe(0, w.open("tap-0"), audit.ProbeBypass) // the one that lies
	w.pass(10 * time.Second)
	for _, f := range w.wantFindings(audit.BypassUnproven, audit.TapSilent) {
		if f.Kind() != "unexplained-gap" {
			t.Errorf("%s is of the kind %s", f.Key(), f.Kind())
		}
	}
}

func TestRestartingTheTapDoesNotKeepTwoWitnessesApart(t *testing.T) {
	w, id := crashed(t)
	w.probe(0, id, audit.ProbeBypass)
	w.probe(1, w.open("tap-0"), audit.ProbeBypass)
	w.pass(10 * time.Second)
	w.wantFindings(audit.Bypassed, audit.TapSilent)
}

func TestAHundredHonestCrashesGiveNoConcealmentEvenWithALyingChecker(t *testing.T) {
	w, id := crashed(t)
	for i := range 100 {
		w.pass(time.Duration(i%8) * time.Second)
		w.probe(i%2, id, audit.ProbeDark)
		if i%10 == 0 {
			w.probe(2, id, audit.ProbeBypass)
		}
		id = w.open("tap-0")
		w.lanes[id].add(i % 2)
		w.pass(time.Second)
		w.kill(id)
		if i%3 == 0 {
			w.publish()
		}
	}
	w.pass(3 * time.Second)
	kinds := map[string]int{}
	for e := range w.book().findings(0) {
		kinds[parse[audit.Finding](e).Kind()]++
	}
	if kinds["concealment"] > 0 || kinds["outage"] != 90 {
		t.Fatal(kinds)
	}
}

func TestEachBudgetIsReportedOnceWhenItIsExceeded(t *testing.T) {
	w, id := crashed(t)
	w.lanes[id].tally.Unanswered = [3]uint64{audit.ByOperator: 40 << 20, audit.ByClient: 30 << 20}
	w.pass(20 * time.Second)
	w.publish()
	w.wantFindings(audit.TapSilent, audit.InputOverBudget)
	for range 2 { // the gap goes over 30 seconds in the first of these, and stays over
		w.pass(20 * time.Second)
		w.publish()
		w.wantFindings(audit.TapSilent, audit.InputOverBudget, audit.GapsOverBudget)
	}
	for range 5 {
		w.open("tap-0")
	}
	w.pass(time.Second)
	w.publish()
	w.wantFindings(audit.TapSilent, audit.InputOverBudget, audit.GapsOverBudget, audit.RestartsOverBudget)
}
