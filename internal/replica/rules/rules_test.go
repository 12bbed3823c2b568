package rules_test

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tapseal/tapseal/audit"
	"github.com/tapseal/tapseal/core/rpc"
	"github.com/tapseal/tapseal/internal/accord"
	"github.com/tapseal/tapseal/internal/ledger"
	"github.com/tapseal/tapseal/internal/replica/kv"
	"github.com/tapseal/tapseal/internal/replica/rules"
	"github.com/tapseal/tapseal/test/support/nodetest"
	"github.com/tapseal/tapseal/test/support/rulestest"
)

func TestOfTwoRivalSealsOneIsWrittenHoweverLateTheOther(t *testing.T) {
	w := rulestest.New(t, 1)
	lane := w.Lanes[w.Open("tap-0")]
	lane.Add(1)
	rival := w.ProposeSeal(time.Minute, 0)
	for range 3 {
		epoch := w.DrawnEpoch()
		if w.Commit(rival)[0].OK {
			t.Fatal("a second seal of epoch 1 was written")
		}
		w.RevealAll(epoch)
		w.VoteAll(epoch, audit.Replayed, 0, 1, 2)
		w.Archive(epoch)
		w.Skip(2 * time.Hour)
		w.Commit(w.State().Forget()...)
	}
	if w.State().Seal(1) != nil || w.Commit(rival)[0].OK {
		t.Fatal("epoch 1 should have left the ledger, and left no room for another")
	}
}

func TestEveryRecordIsInExactlyOneEpoch(t *testing.T) {
	w := rulestest.New(t, 11) // so that the order of names and the order of keys could differ
	var sealed, written uint64
	for round := range 12 {
		for i, tap := range w.Accord.Names(audit.Tap) {
			id := audit.LaneID{Tap: tap, Number: w.State().LatestLane(tap)}
			if id.Number == 0 || (round+i)%4 == 0 {
				id = w.Open(tap)
			}
			written += uint64(len(w.Lanes[id].Add((round + i) % 3)))
		}
		w.Pass(time.Duration(round%2) * time.Second)
		epoch := w.Publish()
		for _, e := range w.State().Seal(epoch).Cut {
			sealed += e.Head.Size - e.FromSize
		}
	}
	if state := w.State(); sealed != written || len(state.OpenLanes()) != 11 {
		t.Fatalf("%d of %d records are sealed, and %d lanes are open", sealed, written, len(state.OpenLanes()))
	}
	for id, s := range w.Lanes {
		for index := range uint64(len(s.Records)) {
			p := w.State().Locate(id, index, w.State().Seal)
			if e := w.State().Seal(p.Epoch).Entry(id); index < e.FromSize || index >= e.Head.Size {
				t.Fatalf("record %d of lane %s is not in epoch %d", index, id, p.Epoch)
			}
		}
	}
}

func TestAReplicaCosignsOnlyASealThatFollows(t *testing.T) {
	w := rulestest.New(t, 1)
	w.DrawnEpoch()
	dropsALane := w.State().Seal(1).Next()
	dropsALane.Length = time.Minute
	w.Justify(dropsALane, w.State().Seal(1))
	w.Commit(w.State().ForceSeal(dropsALane))
	if err := w.TryCosign("replica-2"); err == nil || w.Cosigned["replica-2"].Epoch != 1 {
		t.Fatalf("cosigned up to epoch %d and got %v, want epoch 1 and a refusal", w.Cosigned["replica-2"].Epoch, err)
	}
}

func TestALongEpochGetsMoreSamplesAndMoreTime(t *testing.T) {
	w := rulestest.New(t, 1)
	w.Lanes[w.Open("tap-0")].Add(1)
	w.Skip(rules.TickEvery)
	w.Stalled = 24*time.Hour - rules.TickEvery
	w.Commit(w.ProposeSeal(24*time.Hour, 0)) // service stopped after four minutes of it
	w.Cosign("replica-1", "replica-2")
	must(t, w.Draw(1))
	if n, d := w.State().ChallengeCount(1), w.State().Draw(1); n != 16 || d.Due-d.At != 400*time.Second {
		t.Fatalf("%d samples are due in %v", n, d.Due-d.At)
	}
	if f := w.WantFindings(audit.SealOverdue)[0]; f.Length != 24*time.Hour {
		t.Fatal(f.Detail())
	}
}

func TestBlockingTheLedgerJustAfterACutBuysNoThinEpoch(t *testing.T) {
	w := rulestest.New(t, 1)
	lane := w.Lanes[w.Open("tap-0")]
	w.Skip(rules.TickEvery)
	w.Stalled = 24 * time.Hour
	w.Publish() // cut on time, and committed a day later
	w.Observe()
	lane.Add(1)
	w.Commit(w.ProposeSeal(time.Minute, 24*time.Hour))
	if n := w.State().Seal(2).SampleCount(w.Accord); n != 16 {
		t.Fatalf("four minutes of service got %d samples", n)
	}
	w.Cosign("replica-0", "replica-1")
	if f := w.WantFindings(audit.SealOverdue)[0]; f.Epoch != 1 {
		t.Fatal(f.Detail())
	}
}

func TestADrawNeedsAPublishedRootAndTheOfficesKey(t *testing.T) {
	w := rulestest.New(t, 1)
	w.Lanes[w.Open("tap-0")].Add(1)
	early := w.ProposeSeal(time.Minute, 0)
	_, err := w.State().AdmitDraw(&audit.Draw{Epoch: 1})
	want(t, err, rules.ErrNotYet)
	w.Commit(early)
	w.Cosign("replica-0")
	want(t, w.Draw(1), rules.ErrNotYet)
	w.Cosign("replica-2")

	forged, err := audit.NewDraw(w.Accord, w.State().Seal(1), w.Secrets["checker-0"].CheckersDraw())
	must(t, err)
	forged.Office = forged.Checkers
	_, err = w.State().AdmitDraw(forged)
	want(t, err, rules.ErrRejected)

	must(t, w.Draw(1))
	first := *w.State().Draw(1)
	w.Skip(time.Second)
	must(t, w.Draw(1))
	if *w.State().Draw(1) != first {
		t.Fatal("a second draw moved the deadline")
	}
}

func TestADrawThatWasHeldUpDoesNotEatTheVaultsTime(t *testing.T) {
	w := rulestest.New(t, 1)
	d := w.OfficeDraw(w.Publish())
	recorded := w.State().RecordDraw(*d, nil, nil)
	w.Skip(rules.TickEvery)
	if w.Commit(recorded)[0].OK {
		t.Fatal("a draw was written with a stale time")
	}
}

func TestAnOfficeBackFromAnOutageCannotDrawEveryEpochAtOnce(t *testing.T) {
	w := rulestest.New(t, 1)
	lane := w.Lanes[w.Open("tap-0")]
	for range 6 {
		lane.Add(1)
		w.Skip(time.Minute)
		w.Publish()
	}
	want(t, w.Draw(2), rules.ErrNotYet)
	must(t, w.Draw(1))
	want(t, w.Draw(2), rules.ErrNotYet)
	w.RevealAll(1) // Draws may go as fast as the vault does.
	must(t, w.Draw(2))
	w.Skip(29 * time.Second)
	want(t, w.Draw(3), rules.ErrNotYet)
	w.Skip(time.Second) // A vault that stalls holds them for only half an epoch.
	must(t, w.Draw(3))
	w.WantFindings(audit.DrawOverdue)
}

func TestTheOperatorCannotRevealToOnlyOneChecker(t *testing.T) {
	w := rulestest.New(t, 1)
	epoch := w.DrawnEpoch()
	if err := w.Vote(1, epoch, 0, audit.DeadlinePassed); err == nil {
		t.Fatal("a checker voted before the reveal was settled")
	}
	must(t, w.Reveal(epoch, 0, "the true opening"))
	want(t, w.Reveal(epoch, 0, "another"), rules.ErrConflict)
	for _, checker := range w.Accord.Names(audit.Checker) {
		if reveals, _ := w.State().Unvoted(checker, 0, 10); len(reveals) != 1 || !slices.Equal(reveals[0], audit.Marshal(w.State().Reveal(epoch, 0))) {
			t.Fatalf("%s does not see the one reveal", checker)
		}
	}
	must(t, w.Vote(2, epoch, 0, audit.TextDiffers))
	must(t, w.Vote(0, epoch, 0, audit.Replayed))
	must(t, w.Vote(1, epoch, 0, audit.Replayed))
	c := w.State().CountVotes(epoch)
	if f := w.WantFindings(audit.Dissented)[0]; f.Subject != "checker-2" || c.Verdicts[audit.ByRequest].Match != 1 {
		t.Fatalf("%s dissents, and the count is %+v", f.Subject, c.Verdicts)
	}
}

func TestCheckersThatWakePastTheDeadlineMakeNoRevealLate(t *testing.T) {
	w := rulestest.New(t, 1)
	epoch := w.DrawnEpoch()
	w.RevealAll(epoch)
	w.Commit(w.EnforceDeadlines()...)
	w.Skip(24 * time.Hour)
	c := w.State().CountVotes(epoch)
	if len(w.EnforceDeadlines()) > 0 || w.State().MayFreeze(epoch, c, 24*time.Hour) {
		t.Fatal("the epoch moved on without its checkers")
	}
	w.WantFindings(audit.VerdictOverdue)
	w.VoteAll(epoch, audit.Replayed, 0, 2)
	if s := w.State().Summary(epoch, w.State().CountVotes(epoch)); s.Verdicts() != (audit.Verdicts{Challenges: 4, Match: 4}) {
		t.Fatalf("%+v", s.Verdicts())
	}
}

func TestLedgerTimeNeitherCountsAnOutageNorRunsTwice(t *testing.T) {
	w := rulestest.New(t, 1)
	state := w.State()
	w.Commit(state.NextTick("replica-1", time.Hour), state.NextTick("replica-2", time.Hour))
	if got := w.State(); got.Now() != rules.LongestTick || got.Coordinator() != "replica-1" {
		t.Fatalf("%s set the time to %v", got.Coordinator(), got.Now())
	}
}

func TestAVoteValidatedBeforeAPauseCannotLandAfterTheArchive(t *testing.T) {
	w := rulestest.New(t, 1)
	epoch := w.DrawnEpoch()
	w.RevealAll(epoch)
	vote := &audit.Vote{Epoch: epoch, Blob: w.State().Reveal(epoch, 0).Blob, Reason: audit.TextDiffers}
	w.SignAs(vote, "checker-2")
	_, paused, err := w.State().Admit(rules.Offer{Caller: "checker-2", Data: audit.Marshal(vote)})
	must(t, err)

	w.VoteAll(epoch, audit.Replayed, 0, 1)
	c, grace := w.State().CountVotes(epoch), w.Accord.Policy.Grace.Duration
	if w.State().MayFreeze(epoch, c, grace-1) || !w.State().MayFreeze(epoch, c, grace) {
		t.Fatal("an epoch that lacks a checker should finish just when the grace period does")
	}
	w.Skip(grace)
	w.Commit(rules.Freeze(epoch))
	want(t, rules.ConflictError(vote, w.Commit(*paused)[0].Conflict), rules.ErrFrozen)
	w.Archive(epoch)
	want(t, rules.ConflictError(vote, w.Commit(*paused)[0].Conflict), rules.ErrFrozen)
	if w.Commit(rules.Freeze(epoch))[0].OK || w.State().View.Count("epoch/") > 0 {
		t.Fatal("the archived epoch is back in the ledger")
	}
	if f := w.WantFindings(audit.CheckerAbsent)[0]; f.Subject != "checker-2" || f.Count != 4 {
		t.Fatal(f.Subject, f.Detail())
	}
}

func TestWhatTheRulesForbidIsRejected(t *testing.T) {
	w := rulestest.New(t, 2)
	epoch := w.DrawnEpoch()
	must(t, w.Reveal(epoch, 0, "opening"))
	must(t, w.Vote(0, epoch, 0, audit.Replayed))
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
		"a reveal beyond the draw":     {&audit.Reveal{Epoch: 1, Index: 4, Blob: blob}, "tap-0", "has no challenge"},
		"a reveal with another blob":   {&audit.Reveal{Epoch: 1, Index: 1, Blob: audit.Hash{1}}, "tap-0", "does not name the blob"},
		"a reveal by a checker":        {&audit.Reveal{Epoch: 1, Index: 1, Blob: blob}, "checker-0", "lacks a valid signature"},
		"a deadline, said by a tap":    {&audit.Reveal{Epoch: 1, Index: 1}, "tap-0", "lacks a valid signature"},
		"a deadline, said out of turn": {&audit.Reveal{Epoch: 1, Index: 1}, "replica-1", "0 replicas signed"},
		"a lane out of order":          {&audit.LaneClaim{Lane: audit.LaneID{Tap: "tap-0", Number: 3}}, "tap-0", "the next lane"},
		"a lane opened twice":          {&audit.LaneClaim{Lane: audit.LaneID{Tap: "tap-0", Number: 1}, Nonce: audit.Hash{1}}, "tap-0", "another fact"},
		"another tap's lane":           {&audit.LaneClaim{Lane: audit.LaneID{Tap: "tap-0", Number: 2}}, "tap-1", "is signed by"},
		"a probe of no lane":           {&audit.Probe{Lane: audit.LaneID{Tap: "tap-0", Number: 2}}, "checker-0", "never opened"},
		"a probe of no tap":            {&audit.Probe{Lane: audit.LaneID{Tap: "vault-0"}}, "checker-0", "names no tap"},
		"a measurement":                {&audit.Measurement{Epoch: 1}, "replica-1", "takes no such fact"},
	} {
		before := w.View.Revision()
		if err := w.Offer(c.fact, c.signer, []byte("opening")); err == nil || !strings.Contains(err.Error(), c.want) || w.View.Revision() != before {
			t.Errorf("%s: got %v, want %q and no change", name, err, c.want)
		}
	}
	must(t, w.Vote(0, epoch, 0, audit.Replayed)) // Offering the same fact again is no error.

	relayed := &audit.Vote{Epoch: 1, Blob: blob, Reason: audit.Replayed}
	w.SignAs(relayed, "checker-1")
	if _, txn, _ := w.State().Admit(rules.Offer{Caller: "office-0", Data: audit.Marshal(relayed)}); txn != nil {
		t.Error("the office relayed a checker's vote")
	}
}

func TestAnAmendmentCannotReachBackIntoAnEpochThatHasBegun(t *testing.T) {
	w := rulestest.New(t, 1)
	w.Publish()
	amendment := func(from uint64) *audit.Amendment {
		m := &audit.Amendment{Number: 1, From: from, Terms: w.Accord.Terms}
		m.Terms.Models = append(slices.Clone(m.Terms.Models), nodetest.Model("used-already"))
		m.Agree(w.Accord, w.Keys[accord.OperatorName])
		w.SignAs(m, "office-0")
		return m
	}
	if w.Offer(amendment(2), "office-0", nil) == nil {
		t.Fatal("the open epoch was amended")
	}
	_, slow, err := w.State().Admit(rules.Offer{Caller: "office-0", Data: audit.Marshal(amendment(3))})
	must(t, err)
	w.Publish()
	if w.Commit(*slow)[0].OK {
		t.Fatal("an amendment that a seal overtook was written")
	}
	must(t, w.Offer(amendment(4), "office-0", nil))
}

func TestRecordsExpireOnlyWhenArchivedAndPastTheWindow(t *testing.T) {
	w := rulestest.New(t, 1)
	for range 3 {
		w.RevealAll(w.DrawnEpoch())
	}
	id := audit.LaneID{Tap: "tap-0", Number: 1}
	expect := func(epoch uint64) {
		t.Helper()
		w.Commit(w.State().Forget()...)
		state := w.State()
		if state.LastForgotten() != epoch || state.LastExpired(0) != epoch || state.Locate(id, 0, state.Seal).Expired != (epoch > 0) || state.Locate(id, 2, state.Seal).Epoch != 2 {
			t.Fatalf("epochs up to %d are forgotten and up to %d expired, want %d", state.LastForgotten(), state.LastExpired(0), epoch)
		}
	}
	for epoch := uint64(1); epoch <= 2; epoch++ {
		w.VoteAll(epoch, audit.Replayed, 0, 1, 2)
		w.Archive(epoch)
	}
	w.Skip(time.Hour - time.Second)
	expect(0)
	w.Skip(time.Hour)
	expect(1) // epoch 3's bundle will need epoch 2's seal
}

// With hourly epochs and a window of an hour, every epoch is archived this late.
func TestRecordsExpireThoughNoReplicaSawTheirSealAfterItsWindow(t *testing.T) {
	w := rulestest.New(t, 2)
	open, closed := w.Open("tap-0"), w.Open("tap-1")
	w.Lanes[closed].Add(3)
	w.Kill(closed)
	w.Pass(10 * time.Second)
	for range 2 {
		w.RevealAll(w.DrawnEpoch())
	}
	w.Skip(2 * time.Hour)
	for epoch := uint64(1); epoch <= 2; epoch++ {
		w.VoteAll(epoch, audit.Replayed, 0, 1, 2)
		w.Archive(epoch)
	}
	w.Commit(w.State().Forget()...)
	state, want := w.State(), []audit.Head{{Lane: open, Size: 2}, {Lane: closed, Size: 6}}
	if got := state.ExpiredHeads(0, state.LastExpired(0)); state.Seal(1) != nil || !slices.Equal(got, want) {
		t.Fatalf("with epoch %d forgotten, these expire: %v", state.LastForgotten(), got)
	}
}

func TestAPageOfLargeExhibitsFitsInAMessage(t *testing.T) {
	const count = 100
	w, large := rulestest.New(t, 1), make([]byte, kv.MaxTxnBytes)
	for i := range count {
		w.Saved, _ = w.Saved.After(rules.Create(kv.Entry{Key: fmt.Sprint("exhibit/", i), Value: large}))
	}
	for seen, cursor := 0, uint64(0); seen < count; {
		var page [][]byte
		page, cursor = w.State().IncidentsPage(cursor, ledger.MaxBatch)
		seen += len(page)
		if len(page) == 0 || len(page)*len(large) >= rpc.MaxMessage || seen > count {
			t.Fatalf("a page has %d exhibits, and %d have been seen", len(page), seen)
		}
	}
}

func TestRememberedCountsAgreeWithFreshOnes(t *testing.T) {
	w, cs := rulestest.New(t, 1), new(rules.VoteCountCache)
	epoch := w.DrawnEpoch()
	w.RevealAll(epoch)
	var states []rules.State
	for checker := range 3 {
		for index := range uint32(4) {
			must(t, w.Vote(checker, epoch, index, audit.Replayed))
			states = append(states, w.State())
			for _, state := range []rules.State{w.State(), states[len(states)/2]} {
				if got, fresh := cs.Get(state, epoch), state.CountVotes(epoch); got.Verdicts != fresh.Verdicts || !slices.Equal(got.Participation, fresh.Participation) {
					t.Fatalf("remembered %+v, counted %+v", got, fresh)
				}
			}
		}
	}
	w.Archive(epoch)
	cs.Get(w.State(), epoch+1)
	if cs.Remembers(epoch) {
		t.Fatal("an archived epoch is still remembered")
	}
}

func FuzzAdmit(f *testing.F) {
	w := rulestest.New(f, 1)
	epoch := w.DrawnEpoch()
	w.RevealAll(epoch)
	w.VoteAll(epoch, audit.Replayed, 0)
	w.Probe(0, audit.LaneID{Tap: "tap-0", Number: 1}, audit.ProbeBypass)
	for e := range w.View.Range("", "") {
		f.Add(e.Value)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		if _, txn, _ := w.State().Admit(rules.Offer{Caller: "checker-0", Data: data}); txn != nil {
			t.Fatal("a new fact was admitted without a key to sign it")
		}
	})
}
