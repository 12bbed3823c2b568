package rules_test

import (
	"math"
	"slices"
	"testing"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/replica/recovery"
	"github.com/tapseal/tapseal/internal/replica/rules"
	"github.com/tapseal/tapseal/test/support/rulestest"
)

func TestWithoutAReplicaALaneWaitsForItsTapWhateverTheRestarts(t *testing.T) {
	w := rulestest.New(t, 1, func(terms *wire.Terms) { terms.Policy.RestartBudget = 3 })
	got := []int{closes(t, w, 5, 1), closes(t, w, 0, 1)}
	w.Skip(evidence.LongestPutOff)
	got = append(got, closes(t, w, 0, 1), closes(t, w, 0, 1), closes(t, w, 0, 0))
	if !slices.Equal(got, []int{0, 0, 4, 0, 1}) {
		t.Errorf("the seals close %v lanes", got)
	}
}

func TestAfterAColdStartASealWaitsForWhoeverMayRemember(t *testing.T) {
	w := rulestest.New(t, 1)
	names := []string{"office-0", "checker-2", "tap-0", "vault-0"}
	for _, name := range names {
		w.Commit(w.State().NoteReminder(name))
	}
	w.Open("tap-0")
	w.Commit(w.State().NoteColdStart(nil))
	w.Skip(2 * evidence.LongestPutOff)
	awaited := func(odd string, its recovery.Word) []string {
		return awaitedForSeal(w, func(name string) recovery.Word {
			if name == odd {
				return its
			}
			return recovery.Word{Heard: true, KeptRunning: name != "tap-0" && name != "office-0"}
		})
	}
	for _, name := range names {
		if got := awaited(name, recovery.Word{}); !slices.Equal(got, []string{name}) {
			t.Errorf("without %s, it waits for %v", name, got)
		}
	}
	for witnessed, want := range map[uint64]int{0: 0, 1: 1, math.MaxUint64: 1} {
		if got := awaited("office-0", recovery.Word{Heard: true, Witnessed: witnessed}); len(got) != want {
			t.Errorf("with a witness of %d epochs, it waits for %v", witnessed, got)
		}
	}
}

func TestNoWitnessHoldsUpAnAccordsFirstStart(t *testing.T) {
	w := rulestest.New(t, 1)
	w.Commit(w.State().NoteColdStart(nil))
	w.Open("tap-0")
	said := func(string) recovery.Word { return recovery.Word{Heard: true, Witnessed: 100_000} }
	if got := awaitedForSeal(w, said); len(got) > 0 {
		t.Errorf("it waits for %v", got)
	}
}

// restartsFound returns the count in the last seal's finding of too many restarts, or 0.
func restartsFound(w *rulestest.World) uint64 {
	s := w.State()
	for _, f := range evidence.BudgetFindings(s.Published(s.LastSealed()), w.Accord, s.Published(s.LastSealed()-1)) {
		if f.Cause == evidence.RestartsOverBudget {
			return f.Count
		}
	}
	return 0
}

// restart ends n lanes, and leaves the tap with a new one.
func restart(w *rulestest.World, n int) {
	for range n {
		id := wire.LaneID{Tap: "tap-0", Number: w.State().LatestLane("tap-0")}
		w.Commit(w.State().OpenGap(id, w.State().Now()))
		w.Lanes[w.Open("tap-0")].Add(1)
	}
}

func TestLanesThatWaitForAReplicaNeitherHideNorCauseTooManyRestarts(t *testing.T) {
	w := rulestest.New(t, 1, func(terms *wire.Terms) { terms.Policy.RestartBudget = 3 })
	w.Lanes[w.Open("tap-0")].Add(1)
	var got []uint64
	for _, epoch := range []struct{ ended, absent int }{{3, 1}, {3, 1}, {4, 1}, {1, 0}, {0, 0}, {1, 1}} {
		restart(w, epoch.ended)
		closes(t, w, 0, epoch.absent)
		got = append(got, restartsFound(w))
	}
	w.Skip(evidence.LongestPutOff)
	if closes(t, w, 0, 1) != 1 || !slices.Equal(append(got, restartsFound(w)), []uint64{0, 0, 4, 0, 0, 0, 0}) {
		t.Errorf("the findings count %v restarts, and %v are open", got, w.State().OpenLanes())
	}
}

func TestASealByAReplicaThatMissedTheFencesMakesNoBurstOfOldRestarts(t *testing.T) {
	w := rulestest.New(t, 1, func(terms *wire.Terms) { terms.Policy.RestartBudget = 3 })
	w.Lanes[w.Open("tap-0")].Add(1)
	for range 2 {
		restart(w, 3)
		closes(t, w, 0, 1)
	}
	closes(t, w, 0, 0, func(cut *rules.Cut) {
		own := &cut.Reports[0]
		own.Lanes = slices.Clone(own.Lanes)
		for i := range cut.Edges {
			cut.Edges[i].Fence, own.Lanes[i].Fenced = false, false
		}
		w.SignAs(own, own.Signer)
	})
	if before, closed := restartsFound(w), closes(t, w, 0, 0); before+restartsFound(w) > 0 || closed != 6 {
		t.Errorf("the next seal closes %d lanes, and the findings count %d and %d restarts", closed, before, restartsFound(w))
	}
}

// It was first started late, and caught up from running replicas. Its first cold start comes beside two empty disks.
func TestAReplicaThatHasCaughtUpBeforeJoinsNoFounding(t *testing.T) {
	w := rulestest.New(t, 1)
	w.Commit(rules.AwaitFounders())
	w.Open("tap-0")
	_, change := w.State().NextBookmark(func(wire.LaneID) uint64 { return 0 })
	w.Commit(change)
	w.Commit(w.State().JoinFounding(make([]rules.ColdNotes, 3), 7))
	if s := w.State(); s.Origin() != 0 || !s.ColdNotes().IsSure() {
		t.Error("it no longer counts as having the history")
	}
}
