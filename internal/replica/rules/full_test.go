package rules_test

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/replica/rules"
	"github.com/tapseal/tapseal/test/support/rulestest"
)

// passFull moves ledger time on while there is no room for the epochs from the given one.
func passFull(w *rulestest.World, from uint64, d time.Duration) {
	const step = 2 * time.Second // An observer takes a longer one for a pause, and charges nobody for it.
	for ; d > 0; d -= step {
		w.Time += step
		w.Commit(w.State().NoteNoRoom(from))
		w.Observe()
		w.EnforceDeadlines()
	}
}

func TestNobodyIsLateForWhatFullReplicasRefuse(t *testing.T) {
	w := rulestest.New(t, 1)
	epoch := w.DrawnEpoch()
	next := w.Publish()
	passFull(w, epoch, time.Hour)
	want(t, w.Draw(next), rules.ErrNotYet)

	w.Skip(90 * time.Second) // of the deadline of 100
	w.EnforceDeadlines()
	w.RevealAll(epoch)
	w.EnforceDeadlines()
	must(t, w.Draw(next))
	w.WantFindings()

	w.VoteAll(epoch, evidence.Replayed, 0, 1, 2)
	w.Archive(epoch)
	if w.View.Count(fmt.Sprintf("own/time/full/%010d", epoch)) > 0 {
		t.Error("the record of having no room outlives its epoch")
	}
}

func TestFullReplicasDoNotExtendAnEpochThatTheyHaveRoomFor(t *testing.T) {
	w := rulestest.New(t, 1)
	oldest := w.DrawnEpoch()
	w.Skip(time.Minute)
	later := w.DrawnEpoch()
	passFull(w, later, 10*time.Minute)
	if r := w.State().Reveal(oldest, 0); r == nil || !r.Missed() || w.State().Unrevealed(later) == 0 {
		t.Fatal("only the oldest epoch should be missed")
	}
	w.Skip(101 * time.Second)
	w.EnforceDeadlines()
	if r := w.State().Reveal(later, 0); r == nil || !r.Missed() {
		t.Fatal("the later epoch should be missed a deadline after there was room again")
	}
}

func TestASweepDeletesNoOpeningThatAVoteStillNeeds(t *testing.T) {
	w := rulestest.New(t, 1)
	epoch := w.DrawnEpoch()
	shared, orphan := wire.Hash(sha256.Sum256([]byte("shared"))), wire.Hash{1}
	expect := func(voted ...wire.Hash) {
		t.Helper()
		if got, _, unnamed := w.State().SortOpenings(epoch, []wire.Hash{shared, orphan}); !slices.Equal(got, voted) || !slices.Equal(unnamed, []wire.Hash{orphan}) {
			t.Fatalf("%v have every vote, and %v are unnamed", got, unnamed)
		}
	}
	vote := func(index uint32, checkers ...int) {
		for _, checker := range checkers {
			must(t, w.Vote(checker, epoch, index, evidence.Replayed))
		}
	}
	must(t, w.Reveal(epoch, 0, "shared"))
	must(t, w.Reveal(epoch, 1, "shared"))
	vote(0, 0, 1, 2)
	for _, checker := range []int{0, 1} {
		vote(1, checker)
		expect()
		if _, judged, _ := w.State().SortOpenings(epoch, []wire.Hash{shared}); len(judged) != checker {
			t.Fatalf("after %d votes, %v are said to have verdicts", checker+1, judged)
		}
	}
	vote(1, 2)
	expect(shared)
}
