package replica

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tapseal/tapseal/audit"
	"github.com/tapseal/tapseal/internal/accord"
	"github.com/tapseal/tapseal/internal/ledger"
	"github.com/tapseal/tapseal/internal/replica/kv"
	"github.com/tapseal/tapseal/internal/rpc"
)

func want(t testing.TB, err, kind error) {
	t.Helper()
	if !errors.Is(err, kind) {
		t.Fatalf("got %v, want %v", err, kind)
	}
}

func TestOfTwoRivalSealsOneIsWrittenHoweverLateTheOther(t *testing.T) {
	w := newWorld(t, 1)
	lane := w.lanes[w.open("tap-0")]
	lane.add(1)
	rival := w.proposeSeal(time.Minute, 0)
	for range 3 {
		epoch := w.drawn()
		if w.commit(rival)[0].OK {
			t.Fatal("a second seal of epoch 1 was written")
		}
		w.revealAll(epoch)
		w.voteAll(epoch, audit.Replayed, 0, 1, 2)
		w.archive(epoch)
		w.skip(2 * time.Hour)
		w.commit(w.book().forget()...)
	}
	if w.book().seal(1) != nil || w.commit(rival)[0].OK {
		t.Fatal("epoch 1 should have left the ledger, and left no room for another")
	}
}

func TestEveryRecordIsInExactlyOneEpoch(t *testing.T) {
	w := newWorld(t, 11) // so that the order of names and the order of keys could differ
	var sealed, written uint64
	for round := range 12 {
		for i, tap := range w.Accord.Names(audit.Tap) {
			id := audit.LaneID{Tap: tap, Number: w.book().latestLane(tap)}
			if id.Number == 0 || (round+i)%4 == 0 {
				id = w.open(tap)
			}
			written += uint64(len(w.lanes[id].add((round + i) % 3)))
		}
		w.pass(time.Duration(round%2) * time.Second)
		epoch := w.publish()
		for _, e := range w.book().seal(epoch).Cut {
			sealed += e.Head.Size - e.FromSize
		}
	}
	if b := w.book(); sealed != written || len(b.openLanes()) != 11 {
		t.Fatalf("%d of %d records are sealed, and %d lanes are open", sealed, written, len(b.openLanes()))
	}
	for id, s := range w.lanes {
		for index := range uint64(len(s.records)) {
			p := w.book().locate(id, index, w.book().seal)
			if e := w.book().seal(p.epoch).Entry(id); index < e.FromSize || index >= e.Head.Size {
				t.Fatalf("record %d of lane %s is not in epoch %d", index, id, p.epoch)
			}
		}
	}
}

func TestAReplicaCosignsOnlyASealThatFollows(t *testing.T) {
	w := newWorld(t, 1)
	w.drawn()
	dropsALane := &audit.Seal{Epoch: 2, Previous: w.book().seal(1).Root()}
	w.commit(create(w.book().signed(dropsALane), noteEntry(epochKey("sealed", 2), &stamp{})))
	if txns, err := w.as("replica-2").cosignatures("replica-2"); err == nil || len(txns) != 1 {
		t.Fatalf("got %d cosignatures and %v, want epoch 1's and a refusal", len(txns), err)
	}
}

func TestALongEpochGetsMoreSamplesAndMoreTime(t *testing.T) {
	w := newWorld(t, 1)
	w.lanes[w.open("tap-0")].add(1)
	w.commit(w.proposeSeal(24*time.Hour, 0)) // service stopped after four minutes of it
	w.cosign("replica-1", "replica-2")
	must(t, w.draw(1))
	if n, d := w.book().samples(1).count, w.book().draw(1); n != 16 || d.Due-d.At != 400*time.Second {
		t.Fatalf("%d samples are due in %v", n, d.Due-d.At)
	}
	if f := w.wantFindings(audit.SealOverdue)[0]; f.Length != 24*time.Hour {
		t.Fatal(f.Detail())
	}
}

func TestBlockingTheLedgerJustAfterACutBuysNoThinEpoch(t *testing.T) {
	w := newWorld(t, 1)
	lane := w.lanes[w.open("tap-0")]
	w.publish() // cut on time, and committed a day later
	lane.add(1)
	w.commit(w.proposeSeal(time.Minute, 24*time.Hour))
	if n := w.book().seal(2).SampleCount(w.Accord); n != 16 {
		t.Fatalf("four minutes of service got %d samples", n)
	}
	if f := w.wantFindings(audit.SealOverdue)[0]; f.Epoch != 1 {
		t.Fatal(f.Detail())
	}
}

func TestADrawNeedsAPublishedRootAndTheOfficesKey(t *testing.T) {
	w := newWorld(t, 1)
	w.lanes[w.open("tap-0")].add(1)
	early := w.proposeSeal(time.Minute, 0)
	_, err := w.book().admitDraw(&audit.Draw{Epoch: 1})
	want(t, err, ledger.ErrNotYet)
	w.commit(early)
	w.cosign("replica-0")
	want(t, w.draw(1), ledger.ErrNotYet)
	w.cosign("replica-2")

	other, _ := accord.NewDrawKey()
	forged, err := audit.NewDraw(w.Accord, w.book().seal(1), other)
	must(t, err)
	_, err = w.book().admitDraw(forged)
	want(t, err, ledger.ErrRejected)

	must(t, w.draw(1))
	first := *w.book().draw(1)
	w.skip(time.Second)
	must(t, w.draw(1))
	if *w.book().draw(1) != first {
		t.Fatal("a second draw moved the deadline")
	}
}

func TestADrawThatWasHeldUpDoesNotEatTheVaultsTime(t *testing.T) {
	w := newWorld(t, 1)
	d := w.officeDraw(w.publish())
	stamped := w.book().stampDraw(*d, nil, nil)
	w.skip(tickEvery)
	if w.commit(stamped)[0].OK {
		t.Fatal("a draw was written with a stale time")
	}
}

func TestAnOfficeBackFromAnOutageCannotDrawEveryEpochAtOnce(t *testing.T) {
	w := newWorld(t, 1)
	lane := w.lanes[w.open("tap-0")]
	for range 6 {
		lane.add(1)
		w.skip(time.Minute)
		w.publish()
		w.commit(w.book().drawOverdue()...)
	}
	want(t, w.draw(2), ledger.ErrNotYet)
	must(t, w.draw(1))
	want(t, w.draw(2), ledger.ErrNotYet)
	w.revealAll(1) // as fast as the vault goes,
	must(t, w.draw(2))
	w.skip(29 * time.Second)
	want(t, w.draw(3), ledger.ErrNotYet)
	w.skip(time.Second) // but a vault that stalls cannot hold the draws up
	must(t, w.draw(3))
	w.commit(w.book().drawOverdue()...)
	w.wantFindings(audit.DrawOverdue)
}

func TestTheOperatorCannotRevealToOnlyOneChecker(t *testing.T) {
	w := newWorld(t, 1)
	epoch := w.drawn()
	if err := w.vote(1, epoch, 0, audit.DeadlinePassed); err == nil {
		t.Fatal("a checker voted before the reveal was settled")
	}
	must(t, w.reveal(epoch, 0, "the true opening"))
	want(t, w.reveal(epoch, 0, "another"), ledger.ErrConflict)
	for _, checker := range w.Accord.Names(audit.Checker) {
		if reveals, _ := w.book().unvoted(checker, 0, 10); len(reveals) != 1 || !slices.Equal(reveals[0], audit.Marshal(w.book().reveal(epoch, 0))) {
			t.Fatalf("%s does not see the one reveal", checker)
		}
	}
	must(t, w.vote(2, epoch, 0, audit.TextDiffers))
	must(t, w.vote(0, epoch, 0, audit.Replayed))
	must(t, w.vote(1, epoch, 0, audit.Replayed))
	c := w.book().count(epoch)
	w.commit(w.book().judged(epoch, c)...)
	if f := w.wantFindings(audit.Dissented)[0]; f.Subject != "checker-2" || c.verdicts[audit.ByRequest].Match != 1 {
		t.Fatalf("%s dissents, and the count is %+v", f.Subject, c.verdicts)
	}
}

func TestCheckersThatWakePastTheDeadlineMakeNoRevealLate(t *testing.T) {
	w := newWorld(t, 1)
	epoch := w.drawn()
	w.revealAll(epoch)
	w.commit(w.book().deadlines()...)
	w.skip(24 * time.Hour)
	c := w.book().count(epoch)
	if len(w.book().deadlines()) > 0 || w.book().finished(epoch, c, 24*time.Hour) {
		t.Fatal("the epoch moved on without its checkers")
	}
	w.commit(w.book().judged(epoch, c)...)
	w.wantFindings(audit.VerdictOverdue)
	w.voteAll(epoch, audit.Replayed, 0, 2)
	if s := w.book().summary(epoch, w.book().count(epoch)); s.Verdicts() != (audit.Verdicts{Challenges: 4, Match: 4}) {
		t.Fatalf("%+v", s.Verdicts())
	}
}

func TestLedgerTimeNeitherCountsAnOutageNorRunsTwice(t *testing.T) {
	w := newWorld(t, 1)
	b := w.book()
	w.commit(b.nextTick("replica-1", time.Hour), b.nextTick("replica-2", time.Hour))
	if got := w.book().tick(); got != (tick{stamp{longestTick}, "replica-1"}) {
		t.Fatalf("%+v", got)
	}
}

func TestAVoteValidatedBeforeAPauseCannotLandAfterTheArchive(t *testing.T) {
	w := newWorld(t, 1)
	epoch := w.drawn()
	w.revealAll(epoch)
	vote := &audit.Vote{Epoch: epoch, Blob: w.book().reveal(epoch, 0).Blob, Reason: audit.TextDiffers}
	w.sign(vote, "checker-2")
	_, paused, err := w.book().admit(offer{caller: "checker-2", data: audit.Marshal(vote)}, nil)
	must(t, err)

	w.voteAll(epoch, audit.Replayed, 0, 1)
	c, grace := w.book().count(epoch), w.Accord.Policy.Grace.Duration
	if w.book().finished(epoch, c, grace-1) || !w.book().finished(epoch, c, grace) {
		t.Fatal("an epoch that lacks a checker should finish just when the grace period does")
	}
	w.commit(freeze(epoch))
	want(t, collision(vote, w.commit(*paused)[0].Conflict), ledger.ErrFrozen)
	w.archive(epoch)
	want(t, collision(vote, w.commit(*paused)[0].Conflict), ledger.ErrFrozen)
	if w.commit(freeze(epoch))[0].OK || w.book().Count("epoch/") > 0 {
		t.Fatal("the archived epoch is back in the ledger")
	}
	if f := w.wantFindings(audit.CheckerAbsent)[0]; f.Subject != "checker-2" || f.Count != 4 {
		t.Fatal(f.Subject, f.Detail())
	}
}

func TestWhatTheRulesForbidIsRejected(t *testing.T) {
	w := newWorld(t, 2)
	epoch := w.drawn()
	must(t, w.reveal(epoch, 0, "opening"))
	must(t, w.vote(0, epoch, 0, audit.Replayed))
	blob := audit.Hash(sha256.Sum256([]byte("opening")))
	for name, c := range map[string]struct {
		fact         audit.Fact
		signer, want string
	}{
		"a second vote":                {&audit.Vote{Epoch: 1, Blob: blob, Reason: audit.TextDiffers}, "checker-0", "another fact"},
		"a vote by the office":         {&audit.Vote{Epoch: 1, Blob: blob, Reason: audit.Replayed}, "office-0", "lacks a valid signature"},
		"a vote on another blob":       {&audit.Vote{Epoch: 1, Reason: audit.Replayed}, "checker-1", "not on the challenge's reveal"},
		"a vote beyond the draw":       {&audit.Vote{Epoch: 1, Index: 4, Reason: audit.Replayed}, "checker-1", "has no challenge"},
		"a vote in an undrawn epoch":   {&audit.Vote{Epoch: 2, Reason: audit.Replayed}, "checker-1", "has no challenge"},
		"a reveal beyond the draw":     {&audit.Reveal{Epoch: 1, Index: 4, Blob: blob}, "vault-0", "has no challenge"},
		"a reveal with another blob":   {&audit.Reveal{Epoch: 1, Index: 1, Blob: audit.Hash{1}}, "vault-0", "does not name the blob"},
		"a reveal by a checker":        {&audit.Reveal{Epoch: 1, Index: 1, Blob: blob}, "checker-0", "lacks a valid signature"},
		"a deadline, said by a vault":  {&audit.Reveal{Epoch: 1, Index: 1}, "vault-0", "lacks a valid signature"},
		"a deadline, said out of turn": {&audit.Reveal{Epoch: 1, Index: 1}, "replica-1", "does not name the blob"},
		"a lane out of order":          {&audit.LaneClaim{Lane: audit.LaneID{Tap: "tap-0", Number: 3}}, "tap-0", "the next lane"},
		"a lane opened twice":          {&audit.LaneClaim{Lane: audit.LaneID{Tap: "tap-0", Number: 1}, Nonce: audit.Hash{1}}, "tap-0", "another fact"},
		"another tap's lane":           {&audit.LaneClaim{Lane: audit.LaneID{Tap: "tap-0", Number: 2}}, "tap-1", "is signed by"},
		"a probe of no lane":           {&audit.Probe{Lane: audit.LaneID{Tap: "tap-0", Number: 2}}, "checker-0", "never opened"},
		"a probe of no tap":            {&audit.Probe{Lane: audit.LaneID{Tap: "vault-0"}}, "checker-0", "names no tap"},
		"a finding":                    {&audit.Finding{Cause: audit.DrawOverdue}, "replica-1", "only replicas make"},
	} {
		before := w.view.Revision()
		if err := w.offer(c.fact, c.signer, []byte("opening")); err == nil || !strings.Contains(err.Error(), c.want) || w.view.Revision() != before {
			t.Errorf("%s: got %v, want %q and no change", name, err, c.want)
		}
	}
	must(t, w.vote(0, epoch, 0, audit.Replayed)) // but the same fact again is no fault

	relayed := &audit.Vote{Epoch: 1, Blob: blob, Reason: audit.Replayed}
	w.sign(relayed, "checker-1")
	if _, txn, _ := w.book().admit(offer{caller: "office-0", data: audit.Marshal(relayed)}, nil); txn != nil {
		t.Error("the office relayed a checker's vote")
	}
}

func TestAnAmendmentCannotReachBackIntoAnEpochThatHasBegun(t *testing.T) {
	w := newWorld(t, 1)
	w.publish()
	amendment := func(from uint64) *audit.Amendment {
		m := &audit.Amendment{Number: 1, From: from, Terms: w.Accord.Terms}
		m.Terms.Models = append(slices.Clone(m.Terms.Models), audit.Model{Name: "used-already", Digest: audit.Hash{2}})
		m.Agree(w.Accord, w.keys[accord.OperatorName])
		w.sign(m, "office-0")
		return m
	}
	if w.offer(amendment(2), "office-0", nil) == nil {
		t.Fatal("the open epoch was amended")
	}
	_, slow, err := w.book().admit(offer{caller: "office-0", data: audit.Marshal(amendment(3))}, nil)
	must(t, err)
	w.publish()
	if w.commit(*slow)[0].OK {
		t.Fatal("an amendment that a seal overtook was written")
	}
	must(t, w.offer(amendment(4), "office-0", nil))
}

func TestRecordsExpireOnlyWhenArchivedAndPastTheWindow(t *testing.T) {
	w := newWorld(t, 1)
	for range 3 {
		w.revealAll(w.drawn())
	}
	id := audit.LaneID{Tap: "tap-0", Number: 1}
	expect := func(epoch uint64) {
		t.Helper()
		w.commit(w.book().forget()...)
		b := w.book()
		if b.forgotten() != epoch || b.expired(0) != epoch || b.locate(id, 0, b.seal).expired != (epoch > 0) || b.locate(id, 2, b.seal).epoch != 2 {
			t.Fatalf("epochs up to %d are forgotten and up to %d expired, want %d", b.forgotten(), b.expired(0), epoch)
		}
	}
	for epoch := uint64(1); epoch <= 2; epoch++ {
		w.voteAll(epoch, audit.Replayed, 0, 1, 2)
		w.archive(epoch)
	}
	w.skip(time.Hour - time.Second)
	expect(0)
	w.skip(time.Hour)
	expect(1) // epoch 3's bundle will need epoch 2's seal
}

// With hourly epochs and a window of an hour, every epoch is archived this late.
func TestRecordsExpireThoughNoReplicaSawTheirSealAfterItsWindow(t *testing.T) {
	w := newWorld(t, 2)
	open, closed := w.open("tap-0"), w.open("tap-1")
	w.lanes[closed].add(3)
	w.kill(closed)
	w.pass(10 * time.Second)
	for range 2 {
		w.revealAll(w.drawn())
	}
	w.skip(2 * time.Hour)
	for epoch := uint64(1); epoch <= 2; epoch++ {
		w.voteAll(epoch, audit.Replayed, 0, 1, 2)
		w.archive(epoch)
	}
	w.commit(w.book().forget()...)
	b, want := w.book(), []audit.Head{{Lane: open, Size: 2}, {Lane: closed, Size: 6}}
	if got := b.expiries(0, b.expired(0)); b.seal(1) != nil || !slices.Equal(got, want) {
		t.Fatalf("with epoch %d forgotten, these expire: %v", b.forgotten(), got)
	}
}

func TestAPageOfLargeFindingsFitsInAMessage(t *testing.T) {
	const count = 100
	w, large := newWorld(t, 1), make([]byte, kv.MaxTxnBytes)
	for i := range count {
		w.commit(create(kv.Entry{Key: fmt.Sprint("finding/", i), Value: large}))
	}
	for seen, cursor := 0, uint64(0); seen < count; {
		var page [][]byte
		page, cursor = w.book().findingsPage(cursor)
		seen += len(page)
		if len(page) == 0 || len(page)*len(large) >= rpc.MaxMessage || seen > count {
			t.Fatalf("a page has %d findings, and %d have been seen", len(page), seen)
		}
	}
}

func TestRememberedCountsAgreeWithFreshOnes(t *testing.T) {
	w, cs := newWorld(t, 1), counts{byEpoch: map[uint64]*count{}}
	epoch := w.drawn()
	w.revealAll(epoch)
	var books []book
	for checker := range 3 {
		for index := range uint32(4) {
			must(t, w.vote(checker, epoch, index, audit.Replayed))
			books = append(books, w.book())
			for _, b := range []book{w.book(), books[len(books)/2]} {
				if got, fresh := cs.of(b, epoch), b.count(epoch); got.verdicts != fresh.verdicts || !slices.Equal(got.turnout, fresh.turnout) {
					t.Fatalf("remembered %+v, counted %+v", got, fresh)
				}
			}
		}
	}
	w.archive(epoch)
	cs.of(w.book(), epoch+1)
	if cs.byEpoch[epoch] != nil {
		t.Fatal("an archived epoch is still remembered")
	}
}

func FuzzAdmit(f *testing.F) {
	w := newWorld(f, 1)
	epoch := w.drawn()
	w.revealAll(epoch)
	w.voteAll(epoch, audit.Replayed, 0)
	w.probe(0, audit.LaneID{Tap: "tap-0", Number: 1}, audit.ProbeBypass)
	for e := range w.view.Range("", "") {
		f.Add(e.Value)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		if _, txn, _ := w.book().admit(offer{caller: "checker-0", data: data}, nil); txn != nil {
			t.Fatal("a new fact was admitted without a key to sign it")
		}
	})
}
