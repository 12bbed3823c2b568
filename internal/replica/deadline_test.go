package replica

import (
	"context"
	"crypto/sha256"
	"sync"
	"testing"
	"time"

	"github.com/tapseal/tapseal/audit"
	"github.com/tapseal/tapseal/internal/accord"
	"github.com/tapseal/tapseal/internal/ledger"
)

func TestADeadlineOfSilenceSettlesWhatWasNotRevealed(t *testing.T) {
	w := newWorld(t, 1)
	epoch := w.drawn()
	must(t, w.reveal(epoch, 0, "at once"))
	w.commit(w.book().deadlines()...)
	w.skip(100 * time.Second)
	w.commit(w.book().deadlines()...)
	late := &audit.Reveal{Epoch: epoch, Index: 1, Blob: sha256.Sum256(nil)}
	w.sign(late, "vault-0")
	_, slow, err := w.book().admit(offer{"vault-0", audit.Marshal(late), newBlobSet(nil)}, nil)
	must(t, err)

	w.skip(tickEvery)
	w.commit(w.book().deadlines()...)
	want(t, w.reveal(epoch, 2, "too late"), ledger.ErrConflict)
	w.commit(w.book().deadlines()...)
	want(t, collision(late, w.commit(*slow)[0].Conflict), ledger.ErrConflict)
	for index := range uint32(4) {
		r := w.book().reveal(epoch, index)
		must(t, r.Verify(w.Accord))
		if r.Missed() != (index > 0) {
			t.Fatalf("challenge %d: missed is %v", index, r.Missed())
		}
	}
	if w.book().settled(0) != epoch {
		t.Fatal("the epoch is not settled")
	}
	w.wantFindings()
}

// Vaults work on the oldest epoch first, so a later one must not run out while they are in time with that.
func TestNoEpochIsMissedWhileItWaitsBehindOneWithALongerDeadline(t *testing.T) {
	w := newWorld(t, 1)
	w.lanes[w.open("tap-0")].add(1)
	w.commit(w.proposeSeal(3*w.Accord.Policy.Epoch.Duration, 0))
	w.cosign("replica-0", "replica-1")
	long := w.book().sealed()
	must(t, w.draw(long))
	w.skip(time.Minute)
	short := w.drawn()

	for _, c := range []struct {
		wait    time.Duration
		settled uint64
	}{{200 * time.Second, 0}, {41 * time.Second, short}} {
		w.skip(c.wait)
		w.commit(w.book().deadlines()...) // the note
		w.commit(w.book().deadlines()...) // the misses
		b := w.book()
		if missed := b.reveal(short, 0) != nil; missed != (c.settled > 0) || b.settled(0) != c.settled {
			t.Fatalf("at %v, epoch %d is settled, and the later one's being missed is %v", b.now(), b.settled(0), missed)
		}
		if len(b.judged(short, b.count(short))) > 0 {
			t.Fatalf("at %v the checkers are blamed for the wait", b.now())
		}
	}
}

func TestMissesAreNotTakenForOpeningsThoughTheStewardWasOvertaken(t *testing.T) {
	w := newWorld(t, 1)
	epoch := w.drawn()
	w.skip(100*time.Second + tickEvery)
	paused := w.book().deadlines()
	must(t, w.reveal(epoch, 0, "just before the note"))
	w.commit(w.book().deadlines()...)
	w.commit(paused...)
	w.skip(time.Second)
	w.commit(w.book().deadlines()...)
	if owed := w.book().unrevealed(epoch); owed != 3 {
		t.Errorf("%d openings are owed a second after one came", owed)
	}
	w.wantFindings()
}

// The replicas tick briskly, and answer the client's checks, but for a whole deadline
// get to none of the vaults' calls, and for another cannot say what was drawn.
func TestNoRevealIsMissedWhileTheReplicasKeepAVaultWaiting(t *testing.T) {
	t.Parallel()
	c := newCluster(t, nil, func(p *audit.Policy) { p.Epoch.Duration, p.Deadline.Duration = 4*time.Second, 6*time.Second })
	epoch, vault := c.sealed(c.tap("tap-0").serve(5)), c.client("vault-0")
	for _, r := range c.replicas {
		must(t, r.turns.of(audit.Node{Role: audit.Vault}).Acquire(c.ctx, turnsAtOnce))
	}
	c.drawThrough(epoch)
	var calls sync.WaitGroup
	var results []error
	calls.Go(func() {
		for results == nil && c.ctx.Err() == nil {
			results, _ = vault.Reveal(c.ctx, epoch, ledger.Opening{Index: 0, Blob: opening(epoch, 0)})
		}
	})
	drawn, err := c.office.Challenges(c.ctx, epoch)
	must(t, err)
	c.await(func(s ledger.Status) bool { return s.Time > drawn.Draw.Due+time.Second })
	for _, r := range c.replicas {
		r.turns.of(audit.Node{Role: audit.Vault}).Release(turnsAtOnce)
	}
	calls.Wait()
	if len(results) != 1 || results[0] != nil {
		t.Fatalf("the opening that waited got %v", results)
	}

	for _, r := range c.replicas {
		must(t, r.lanes.DropBlobs(epoch))
	}
	ctx, hangUp := context.WithCancel(c.ctx)
	calls.Go(func() {
		for ctx.Err() == nil {
			vault.Challenges(ctx, epoch)
		}
	})
	c.pass(drawn.Draw.Due - drawn.Draw.At + time.Second)
	if c.status().Settled >= epoch {
		t.Error("reveals were missed that no vault could learn of")
	}
	hangUp()
	calls.Wait()
	c.await(func(s ledger.Status) bool { return s.Settled >= epoch }) // the silence is now the vault's
}

func TestAFloodThatKeepsTheDeadlineAwayStopsService(t *testing.T) {
	w := newWorld(t, 1)
	epoch := w.drawn()
	d, overdue := w.book().draw(epoch), w.Accord.Policy.Overdue.Duration
	if len(w.book().excuses()) > 0 {
		t.Error("a fresh deadline was moved")
	}
	for window := d.Due - d.At; w.book().now() < d.Due+overdue+window; w.skip(window / 4) {
		w.commit(w.book().excuses()...)
		w.commit(w.book().deadlines()...)
	}
	if b := w.book(); b.unrevealed(epoch) != 4 || b.stalled(0) != epoch {
		t.Errorf("%d openings are owed, and epoch %d has stopped service", b.unrevealed(epoch), b.stalled(0))
	}
	w.wantFindings(audit.RevealsOverdue)
}

// A race is what came of running epochs of 2 s against a vault, with an office that draws as soon as it may.
type race struct {
	served, missed int           // epochs with output, and challenges
	held, pending  time.Duration // the longest from a draw to the next, when that was ready; and to its own settling
	findings       map[audit.Cause]int
}

// runRace serves for 45 epochs, with 10 samples an epoch due in 20 s, and then lets the backlog drain.
// The vault posts one opening every so often, oldest first, except those that it withholds.
func runRace(t *testing.T, every time.Duration, withholds func(index uint32) bool) race {
	const serving = 90 * time.Second
	step := max(250*time.Millisecond, every/10)
	w := newWorld(t, 1, func(terms *audit.Terms) { terms.Policy = accord.DefaultPolicy(2*time.Second, 10, 20*time.Second) })
	lane, r := w.lanes[w.open("tap-0")], race{findings: map[audit.Cause]int{}}
	var posted time.Duration
	var settled uint64
	for b := w.book(); b.now() < serving || settled < b.sealed(); b = w.book() {
		if b.now() > 24*time.Hour {
			t.Fatal("the backlog never drains")
		}
		if b.now()%(2*time.Second) == 0 && b.now() < serving {
			if b.stalled(settled) == 0 {
				lane.add(1)
				r.served++
			}
			w.publish()
		}
		for next := b.drawn() + 1; next <= w.book().published() && w.draw(next) == nil; next++ {
			if next > 1 {
				r.held = max(r.held, b.now()-max(w.book().draw(next-1).At, w.book().sealedAt(next)))
			}
		}
		for epoch := settled + 1; epoch <= b.drawn() && b.now()-posted >= every; epoch++ {
			for index := range b.samples(epoch).count {
				if b.now()-posted >= every && b.reveal(epoch, index) == nil && !withholds(index) && w.reveal(epoch, index, "opening") == nil && every > 0 {
					posted = b.now()
				}
			}
		}
		w.commit(append(w.book().deadlines(), w.book().drawOverdue()...)...)
		for b = w.book(); settled < b.settled(settled); settled++ {
			r.pending = max(r.pending, b.now()-b.draw(settled+1).At)
			for reveal := range all[audit.Reveal](b, audit.EpochPrefix(settled+1)+"reveal/") {
				if reveal.Missed() {
					r.missed++
				}
			}
			w.commit(freeze(settled + 1))
		}
		w.skip(step)
	}
	for e := range w.book().findings(0) {
		r.findings[parse[audit.Finding](e).Cause]++
	}
	t.Logf("%+v", r)
	return r
}

func TestAVaultThatKeepsAnsweringMissesNothingAndGainsNothing(t *testing.T) {
	for _, c := range []struct {
		name      string
		every     time.Duration
		reported  bool
		maxServed int
	}{
		{"keeping up", 0, false, 45},
		{"slower than the draws", time.Second / 2, true, 45},
		{"slower than the deadline", 5 * time.Second, true, 25},
		{"trickling", 20 * time.Second, true, 25},
	} {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			r := runRace(t, c.every, func(uint32) bool { return false })
			if r.missed > 0 || r.findings[audit.DrawOverdue] > 0 {
				t.Error("the operator or the office was falsely accused")
			}
			if r.findings[audit.RevealsOverdue] > 0 != c.reported || r.served > c.maxServed || !c.reported && r.served < 45 {
				t.Error("the wrong findings were made, or service did not follow them")
			}
			if r.held > 20*time.Second {
				t.Error("a draw was held back beyond the deadline of the one before")
			}
		})
	}
}

func TestWithholdingDelaysNoDrawAndNoVerdict(t *testing.T) {
	t.Parallel()
	for _, withheld := range []uint32{1, 10} {
		r := runRace(t, 0, func(index uint32) bool { return index < withheld })
		if r.missed != 45*int(withheld) || r.held > time.Second || r.pending > 21*time.Second || len(r.findings) > 0 {
			t.Errorf("withholding %d of 10 went unnoticed or held something up", withheld)
		}
	}
}

func TestLedgerTimeSlowsDownWhenTheReplicasDo(t *testing.T) {
	if counted(tickEvery, tickEvery/10) != tickEvery {
		t.Error("a healthy tick does not count in full")
	}
	if got := counted(2*time.Second, 4*time.Second); got != 40*time.Millisecond {
		t.Errorf("a tick that took 4 s to sync and commit counts for %v", got)
	}
}
