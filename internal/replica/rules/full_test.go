package rules_test

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tapseal/tapseal/audit"
	"github.com/tapseal/tapseal/internal/replica/kv"
	"github.com/tapseal/tapseal/internal/replica/rules"
	"github.com/tapseal/tapseal/test/support/rulestest"
)

// passFull moves ledger time on as the coordinator does while there is no room for the epochs from the given one.
func passFull(w *rulestest.World, from uint64, d time.Duration) {
	const step = 10 * time.Second
	for ; d > 0; d -= step {
		w.Commit(w.State().RecordNoRoom(from, w.State().Now()+step)...)
		w.Skip(step)
		w.Commit(w.EnforceDeadlines()...)
	}
}

func TestNobodyIsLateForWhatFullReplicasRefuse(t *testing.T) {
	w := rulestest.New(t, 1)
	epoch := w.DrawnEpoch()
	next := w.Publish()
	passFull(w, epoch, time.Hour)
	want(t, w.Draw(next), rules.ErrNotYet)

	w.Skip(90 * time.Second) // of the deadline of 100
	w.Commit(w.EnforceDeadlines()...)
	w.RevealAll(epoch)
	w.Commit(w.EnforceDeadlines()...)
	must(t, w.Draw(next))
	w.WantFindings()

	w.VoteAll(epoch, audit.Replayed, 0, 1, 2)
	w.Archive(epoch)
	if w.View.Count(fmt.Sprintf("full/%010d", epoch)) > 0 {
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
	w.Commit(w.EnforceDeadlines()...)
	w.Commit(w.EnforceDeadlines()...)
	if r := w.State().Reveal(later, 0); r == nil || !r.Missed() {
		t.Fatal("the later epoch should be missed a deadline after there was room again")
	}
}

func TestASweepDeletesNothingThatARevealCanStillNeed(t *testing.T) {
	w := rulestest.New(t, 1)
	epoch := w.DrawnEpoch()
	// admit does what submit does before its commit, and returns the blob that it would have stored.
	admit := func(index uint32, opening string) (kv.Txn, audit.Hash) {
		state, r := w.State(), &audit.Reveal{Epoch: epoch, Index: index, Blob: sha256.Sum256([]byte(opening))}
		w.SignAs(r, "tap-0")
		_, stored := state.SaltOpenings(epoch, rules.NewBlobSet([]byte(opening)))
		return state.WithStoredOpening(rules.Create(rules.FactEntry(r)), r, stored[r.Blob]), stored[r.Blob]
	}
	sweep := func(salt string, held ...audit.Hash) []audit.Hash {
		w.Commit(rules.StartSweep(epoch, []byte(salt)))
		return w.State().UnneededBlobs(epoch, held)
	}
	vote := func(index uint32, checkers ...int) {
		for _, checker := range checkers {
			must(t, w.Vote(checker, epoch, index, audit.Replayed))
		}
	}
	first, shared := admit(0, "shared")
	second, _ := admit(1, "shared")
	late, _ := admit(2, "shared")
	_, orphan := admit(3, "lost a race")
	w.Commit(first, second)
	vote(0, 0, 1, 2)
	vote(1, 0, 1)
	if got := sweep("one", shared, orphan); !slices.Equal(got, []audit.Hash{orphan}) {
		t.Fatalf("with a vote to come, the sweep deletes %v", got)
	}
	vote(1, 2)
	if got := sweep("two", shared); len(got) != 1 {
		t.Fatal("an opening with every vote is kept")
	}
	result := w.Commit(late)[0]
	if result.OK {
		t.Fatal("a reveal names a blob that was deleted while it was on its way")
	}
	want(t, rules.ConflictError(&audit.Reveal{Epoch: epoch, Index: 2}, result.Conflict), rules.ErrSwept)
	again, salted := admit(2, "shared")
	if !w.Commit(again)[0].OK || salted == shared {
		t.Fatal("the same opening should be taken again, as another blob")
	}
	if got := sweep("three", shared, salted); !slices.Equal(got, []audit.Hash{shared}) {
		t.Fatalf("after the opening was stored again, the sweep deletes %v", got)
	}
}
