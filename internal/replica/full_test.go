package replica

import (
	"crypto/sha256"
	"slices"
	"testing"
	"time"

	"github.com/tapseal/tapseal/audit"
	"github.com/tapseal/tapseal/internal/ledger"
	"github.com/tapseal/tapseal/internal/replica/kv"
)

// passFull moves ledger time on as the steward does while there is no room for the epochs from the given one.
func (w *world) passFull(from uint64, d time.Duration) {
	const step = 10 * time.Second
	for ; d > 0; d -= step {
		w.commit(w.book().noteRefusals(from, w.book().now()+step)...)
		w.skip(step)
		w.commit(append(w.book().deadlines(), w.book().drawOverdue()...)...)
	}
}

func TestNobodyIsLateForWhatFullReplicasRefuse(t *testing.T) {
	w := newWorld(t, 1)
	epoch := w.drawn()
	next := w.publish()
	w.passFull(epoch, time.Hour)
	want(t, w.draw(next), ledger.ErrNotYet)

	w.skip(90 * time.Second) // of the deadline of 100
	w.commit(append(w.book().deadlines(), w.book().drawOverdue()...)...)
	w.revealAll(epoch)
	w.commit(w.book().deadlines()...)
	must(t, w.draw(next))
	w.wantFindings()

	w.voteAll(epoch, audit.Replayed, 0, 1, 2)
	w.archive(epoch)
	if w.book().has(epochKey("full", epoch)) {
		t.Error("the note outlives its epoch")
	}
}

func TestFullReplicasDoNotExcuseAnEpochThatTheyHaveRoomFor(t *testing.T) {
	w := newWorld(t, 1)
	oldest := w.drawn()
	w.skip(time.Minute)
	later := w.drawn()
	w.passFull(later, 10*time.Minute)
	if r := w.book().reveal(oldest, 0); r == nil || !r.Missed() || w.book().unrevealed(later) == 0 {
		t.Fatal("only the oldest epoch should be missed")
	}
	w.skip(101 * time.Second)
	w.commit(w.book().deadlines()...)
	w.commit(w.book().deadlines()...)
	if r := w.book().reveal(later, 0); r == nil || !r.Missed() {
		t.Fatal("the later epoch should be missed a deadline after there was room again")
	}
}

func TestASweepDeletesNothingThatARevealCanStillNeed(t *testing.T) {
	w := newWorld(t, 1)
	epoch := w.drawn()
	// admit does what submit does before its commit, and returns the blob that it would have stored.
	admit := func(index uint32, opening string) (kv.Txn, audit.Hash) {
		b, r := w.book(), &audit.Reveal{Epoch: epoch, Index: index, Blob: sha256.Sum256([]byte(opening))}
		w.sign(r, "vault-0")
		_, stored := b.salt(epoch, newBlobSet([]byte(opening)))
		return b.storedAs(create(factEntry(r)), r, stored[r.Blob]), stored[r.Blob]
	}
	sweep := func(salt string, held ...audit.Hash) []audit.Hash {
		w.commit(kv.Txn{Put: []kv.Entry{{Key: saltKey(epoch), Value: []byte(salt)}}})
		return w.book().unneeded(epoch, held)
	}
	vote := func(index uint32, checkers ...int) {
		for _, checker := range checkers {
			must(t, w.vote(checker, epoch, index, audit.Replayed))
		}
	}
	first, shared := admit(0, "shared")
	second, _ := admit(1, "shared")
	late, _ := admit(2, "shared")
	_, orphan := admit(3, "lost a race")
	w.commit(first, second)
	vote(0, 0, 1, 2)
	vote(1, 0, 1)
	if got := sweep("one", shared, orphan); !slices.Equal(got, []audit.Hash{orphan}) {
		t.Fatalf("with a vote to come, the sweep deletes %v", got)
	}
	vote(1, 2)
	if got := sweep("two", shared); len(got) != 1 {
		t.Fatal("an opening with every vote is kept")
	}
	result := w.commit(late)[0]
	if result.OK {
		t.Fatal("a reveal names a blob that was deleted while it was on its way")
	}
	want(t, collision(&audit.Reveal{Epoch: epoch, Index: 2}, result.Conflict), errSwept)
	again, salted := admit(2, "shared")
	if !w.commit(again)[0].OK || salted == shared {
		t.Fatal("the same opening should be taken again, as another blob")
	}
	if got := sweep("three", shared, salted); !slices.Equal(got, []audit.Hash{shared}) {
		t.Fatalf("after the opening was stored again, the sweep deletes %v", got)
	}
}
