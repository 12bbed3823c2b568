package rules_test

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/quorum"
	"github.com/tapseal/tapseal/core/rpc"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/accord"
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
		if w.Decide(rival) == nil {
			t.Fatal("a second seal of epoch 1 was written")
		}
		w.RevealAll(epoch)
		w.VoteAll(epoch, evidence.Replayed, 0, 1, 2)
		w.Archive(epoch)
	}
	passAnHour(w)
	w.Forget()
	if w.State().Seal(1) != nil || w.Decide(rival) == nil {
		t.Fatal("epoch 1 should have left the store, and left no room for another")
	}
}

func TestEveryRecordIsInExactlyOneEpoch(t *testing.T) {
	w := rulestest.New(t, 11) // so that the order of names and the order of keys could differ
	var sealed, written uint64
	for round := range 12 {
		for i, tap := range w.Accord.Own().Names(wire.Tap) {
			id := wire.LaneID{Tap: tap, Number: w.State().LatestLane(tap)}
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

func TestAReplicaEndorsesOnlyASealThatFollows(t *testing.T) {
	w := rulestest.New(t, 1)
	w.DrawnEpoch()
	dropsALane := w.State().Seal(1).Next()
	dropsALane.Length = time.Minute
	w.Justify(dropsALane, w.State().Seal(1))
	w.SignAs(dropsALane, "replica-0")
	if err := w.Decide(rulestest.Proposal{Slot: w.State().NextSlot(evidence.Chain, 0), Value: wire.Marshal(dropsALane)}); err == nil || !strings.Contains(err.Error(), "still open") {
		t.Fatalf("got %v, want a refusal", err)
	}
}

func TestALongEpochGetsMoreSamplesAndMoreTime(t *testing.T) {
	w := rulestest.New(t, 1)
	w.Lanes[w.Open("tap-0")].Add(1)
	w.Skip(rules.TickEvery)
	w.Stalled = 24*time.Hour - rules.TickEvery
	must(t, w.Decide(w.ProposeSeal(24*time.Hour, 0))) // service stopped after four minutes of it
	must(t, w.Draw(1))
	if n, d := w.State().ChallengeCount(1), w.State().Draw(1); n != 16 || d.Due-d.At != 400*time.Second {
		t.Fatalf("%d samples are due in %v", n, d.Due-d.At)
	}
	if f := w.WantFindings(evidence.SealOverdue)[0]; f.Length != 24*time.Hour {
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
	must(t, w.Decide(w.ProposeSeal(time.Minute, 24*time.Hour)))
	if n := w.State().Seal(2).SampleCount(w.Accord); n != 16 {
		t.Fatalf("four minutes of service got %d samples", n)
	}
	if f := w.WantFindings(evidence.SealOverdue)[0]; f.Epoch != 1 {
		t.Fatal(f.Detail())
	}
}

func TestADrawNeedsAPublishedRootAndTheOfficesKey(t *testing.T) {
	w := rulestest.New(t, 1)
	w.Lanes[w.Open("tap-0")].Add(1)
	early := w.ProposeSeal(time.Minute, 0)
	want(t, w.State().AdmitDraw(&wire.Draw{Epoch: 1}), rules.ErrNotYet)
	_, cosigned, err := w.State().Cosign(early.Slot, w.Endorsed(early, w.Majority()...))
	must(t, err)
	w.Commit(cosigned)
	want(t, w.State().AdmitDraw(&wire.Draw{Epoch: 1}), rules.ErrNotYet)
	must(t, w.Decide(early))

	forged, err := evidence.NewDraw(w.Accord, w.State().Seal(1), accord.CheckersDrawKey(w.Secrets["checker-0"]))
	must(t, err)
	forged.Office = forged.Checkers
	want(t, w.State().AdmitDraw(forged), rules.ErrRejected)

	must(t, w.Draw(1))
	first := *w.State().Draw(1)
	w.Skip(time.Second)
	must(t, w.Draw(1))
	if *w.State().Draw(1) != first {
		t.Fatal("a second draw moved the deadline")
	}
}

// The draw's times may also be a liar's.
func TestADrawThatWasHeldUpDoesNotEatTheVaultsTime(t *testing.T) {
	for _, timeIsOld := range []bool{false, true} {
		w := rulestest.New(t, 1)
		w.Lanes[w.Open("tap-0")].Add(1)
		d := w.OfficeDraw(w.Publish())
		must(t, w.State().AdmitDraw(d))
		if state := w.State(); timeIsOld { // The replica has just started, and its clock is about to jump.
			state.TimeIsOld = true
			w.Commit(state.Save(d))
		}
		w.Skip(time.Hour)
		w.Save(d, "")
		w.Commit(w.State().Date())
		w.Skip(time.Second)
		if left := w.State().Deadline(1) - w.Time; left != 99*time.Second {
			t.Errorf("the vaults have %v left", left)
		}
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
	w.WantFindings(evidence.DrawOverdue)
}

func TestTheOperatorCannotRevealToOnlyOneChecker(t *testing.T) {
	w := rulestest.New(t, 1)
	epoch := w.DrawnEpoch()
	if err := w.Vote(1, epoch, 0, evidence.DeadlinePassed); err == nil {
		t.Fatal("a checker voted before the reveal was settled")
	}
	must(t, w.Reveal(epoch, 0, "the true opening"))
	want(t, w.Reveal(epoch, 0, "another"), rules.ErrConflict)
	for _, checker := range w.Accord.Checkers() {
		if reveals, _ := w.State().Unvoted(checker, 0); len(reveals) != 2 || !slices.Equal(reveals[1], wire.Marshal(w.State().Reveal(epoch, 0))) {
			t.Fatalf("%s does not see the one reveal", checker)
		}
	}
	must(t, w.Vote(2, epoch, 0, evidence.TextDiffers))
	must(t, w.Vote(0, epoch, 0, evidence.Replayed))
	must(t, w.Vote(1, epoch, 0, evidence.Replayed))
	c := w.State().CountVotes(epoch)
	if f := w.WantFindings(evidence.Dissented)[0]; f.Subject != "checker-2" || c.Verdicts[wire.ByRequest].Match != 1 {
		t.Fatalf("%s dissents, and the count is %+v", f.Subject, c.Verdicts)
	}
}

func TestCheckersThatWakePastTheDeadlineMakeNoRevealLate(t *testing.T) {
	w := rulestest.New(t, 1)
	epoch := w.DrawnEpoch()
	w.RevealAll(epoch)
	w.EnforceDeadlines()
	w.Skip(24 * time.Hour)
	c := w.State().CountVotes(epoch)
	if len(w.ProposeMisses()) > 0 || w.State().MayArchive(epoch, c) {
		t.Fatal("the epoch moved on without its checkers")
	}
	w.WantFindings(evidence.VerdictOverdue)
	w.VoteAll(epoch, evidence.Replayed, 0, 2)
	if s := w.State().Summary(epoch, w.State().CountVotes(epoch)); s.Verdicts() != (evidence.Verdicts{Challenges: 4, Match: 4}) {
		t.Fatalf("%+v", s.Verdicts())
	}
}

// A liar can propose a bundle without a dissent that a majority has saved.
func TestAVoteThatTheArchivedBundleLacksStillCounts(t *testing.T) {
	for _, savedFirst := range []bool{true, false} {
		w := rulestest.New(t, 1)
		epoch := w.DrawnEpoch()
		w.RevealAll(epoch)
		vote := &evidence.Vote{Epoch: epoch, Blob: w.State().Reveal(epoch, 0).Blob, Reason: evidence.TextDiffers}
		w.SignAs(vote, "checker-2")
		_, err := w.State().Admit("checker-2", wire.Marshal(vote))
		must(t, err)

		w.VoteAll(epoch, evidence.Replayed, 0, 1)
		w.Commit(w.State().NoteVerdicts(new(rules.VoteCountCache)))
		proposal := w.ProposeArchive(epoch)
		w.Skip(w.Accord.Latest().Policy.Grace.Duration - 1)
		want(t, w.Decide(proposal), rules.ErrNotYet)
		if savedFirst {
			w.Save(vote, "")
		}
		w.Skip(1)
		must(t, w.Decide(proposal))
		if !savedFirst {
			want(t, w.Offer(vote, "checker-2", nil), rules.ErrFrozen)
			w.WantFindings(evidence.CheckerAbsent)
			w.Save(vote, "") // Another replica had saved it.
		}
		if f := w.WantFindings(evidence.Dissented, evidence.CheckerAbsent)[1]; f.Subject != "checker-2" || savedFirst && f.Count != 3 {
			t.Fatal(f.Subject, f.Detail())
		}
		if n, copied := w.View.Count("epoch/"), copyOf(w).View.Count("epoch/"); n != 1 || copied != 1 {
			t.Fatalf("%d of the archived epoch's facts are in the store, and a wiped replica gets %d", n, copied)
		}
	}
}

func TestWhatTheRulesForbidIsRejected(t *testing.T) {
	w := rulestest.New(t, 2)
	epoch := w.DrawnEpoch()
	must(t, w.Reveal(epoch, 0, "opening"))
	must(t, w.Vote(0, epoch, 0, evidence.Replayed))
	blob := wire.Hash(sha256.Sum256([]byte("opening")))
	for name, c := range map[string]struct {
		fact         wire.Fact
		signer, want string
	}{
		"a second vote":                {&evidence.Vote{Epoch: 1, Blob: blob, Reason: evidence.TextDiffers}, "checker-0", "a rival fact"},
		"a vote by the office":         {&evidence.Vote{Epoch: 1, Blob: blob, Reason: evidence.Replayed}, "office-0", "lacks a valid signature"},
		"a vote on another blob":       {&evidence.Vote{Epoch: 1, Reason: evidence.Replayed}, "checker-1", "nothing for"},
		"a vote beyond the draw":       {&evidence.Vote{Epoch: 1, Index: 4, Reason: evidence.Replayed}, "checker-1", "nothing for"},
		"a vote in an undrawn epoch":   {&evidence.Vote{Epoch: 2, Reason: evidence.Replayed}, "checker-1", "is not drawn"},
		"a reveal beyond the draw":     {&wire.Reveal{Epoch: 1, Index: 4, Blob: blob}, "tap-0", "has no challenge"},
		"a reveal with another blob":   {&wire.Reveal{Epoch: 1, Index: 1, Blob: wire.Hash{1}}, "tap-0", "does not name a blob"},
		"a reveal by a checker":        {&wire.Reveal{Epoch: 1, Index: 1, Blob: blob}, "checker-0", "lacks a valid signature"},
		"a deadline, said by a tap":    {&wire.Reveal{Epoch: 1, Index: 1}, "tap-0", "lacks a valid signature"},
		"a deadline, said out of turn": {&wire.Reveal{Epoch: 1, Index: 1}, "replica-1", "0 replicas signed"},
		"a lane out of order":          {&wire.LaneClaim{Lane: wire.LaneID{Tap: "tap-0", Number: 3}}, "tap-0", "nothing for"},
		"a lane opened twice":          {&wire.LaneClaim{Lane: wire.LaneID{Tap: "tap-0", Number: 1}, Nonce: wire.Hash{1}}, "tap-0", "a rival fact"},
		"another tap's lane":           {&wire.LaneClaim{Lane: wire.LaneID{Tap: "tap-0", Number: 2}}, "tap-1", "is signed by"},
		"a probe of no lane":           {&evidence.Probe{Lane: wire.LaneID{Tap: "tap-0", Number: 2}}, "checker-0", "never opened"},
		"a probe of no tap":            {&evidence.Probe{Lane: wire.LaneID{Tap: "vault-0"}}, "checker-0", "names no tap"},
		"a measurement":                {&evidence.Measurement{Epoch: 1}, "replica-1", "no such fact"},
	} {
		before := w.View.Revision()
		if err := w.Offer(c.fact, c.signer, []byte("opening")); err == nil || !strings.Contains(err.Error(), c.want) || w.View.Revision() != before {
			t.Errorf("%s: got %v, want %q and no change", name, err, c.want)
		}
	}
	must(t, w.Vote(0, epoch, 0, evidence.Replayed)) // Offering the same fact again is no error.

	relayed := &evidence.Vote{Epoch: 1, Blob: blob, Reason: evidence.Replayed}
	w.SignAs(relayed, "checker-1")
	if _, err := w.State().Admit("office-0", wire.Marshal(relayed)); err == nil {
		t.Error("the office relayed a checker's vote")
	}
}

func TestAnAmendmentCannotReachBackIntoAnEpochThatHasBegun(t *testing.T) {
	w := rulestest.New(t, 1)
	w.Publish()
	amendment := func(from uint64) *wire.Amendment {
		m := &wire.Amendment{Number: 1, From: from, Terms: *w.Accord.Latest()}
		m.Terms.Models = append(slices.Clone(m.Terms.Models), nodetest.Model("used-already"))
		m.Agree(w.Accord, w.Keys[accord.OperatorName])
		w.SignAs(m, "office-0")
		return m
	}
	if w.Offer(amendment(2), "office-0", nil) == nil {
		t.Fatal("the open epoch was amended")
	}
	slow := rulestest.Proposal{Slot: w.State().NextSlot(evidence.Chain, 0), Value: wire.Marshal(amendment(3))}
	must(t, w.Check(w.State(), slow))
	chosen := w.Endorsed(slow, w.Majority()...)
	w.Publish()
	if _, _, err := w.State().Cosign(slow.Slot, chosen); err == nil || w.Offer(amendment(3), "office-0", nil) == nil {
		t.Fatal("an amendment that a seal overtook was taken")
	}
	must(t, w.Offer(amendment(4), "office-0", nil))
}

func TestRecordsExpireOnlyWhenArchivedAndPastTheWindow(t *testing.T) {
	w := rulestest.New(t, 1)
	for range 3 {
		w.RevealAll(w.DrawnEpoch())
	}
	id := wire.LaneID{Tap: "tap-0", Number: 1}
	expect := func(epoch uint64) {
		t.Helper()
		w.Forget()
		state := w.State()
		if state.LastForgotten() != epoch || state.LastExpired() != epoch || state.Locate(id, 0, state.Seal).Expired != (epoch > 0) || state.Locate(id, 2, state.Seal).Epoch != 2 {
			t.Fatalf("epochs up to %d are forgotten and up to %d expired, want %d", state.LastForgotten(), state.LastExpired(), epoch)
		}
	}
	for epoch := uint64(1); epoch <= 2; epoch++ {
		w.VoteAll(epoch, evidence.Replayed, 0, 1, 2)
		w.Archive(epoch)
	}
	for range 14 { // Epochs 2 and 3 have lasted two minutes.
		must(t, w.Decide(w.ProposeSeal(4*time.Minute, 0)))
	}
	expect(0)
	passAnHour(w)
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
	passAnHour(w)
	for epoch := uint64(1); epoch <= 2; epoch++ {
		w.VoteAll(epoch, evidence.Replayed, 0, 1, 2)
		w.Archive(epoch)
	}
	state, want := w.State(), []wire.Head{{Lane: open, Size: 2}, {Lane: closed, Size: 6}}
	if got := state.ExpiredHeads(state.LastExpired()); state.LastExpired() != 1 || !slices.Equal(got, want) {
		t.Fatalf("with epoch %d expired, these do: %v", state.LastExpired(), got)
	}
}

func TestAPageOfLargeExhibitsFitsInAMessage(t *testing.T) {
	const count = 100
	w, large := rulestest.New(t, 1), make([]byte, evidence.MaxPageBytes)
	for i := range count {
		w.Commit(kv.Txn{Put: []kv.Entry{{Key: fmt.Sprint("exhibit/", i), Value: large}}})
	}
	for seen, cursor := 0, uint64(0); seen < count; {
		var page [][]byte
		page, cursor = w.State().IncidentsPage(cursor, quorum.MaxBatch)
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
			must(t, w.Vote(checker, epoch, index, evidence.Replayed))
			states = append(states, w.State())
			for _, state := range []rules.State{w.State(), states[len(states)/2]} {
				if got, fresh := cs.Get(state, epoch), state.CountVotes(epoch); got.Verdicts != fresh.Verdicts || !slices.Equal(got.Participation, fresh.Participation) {
					t.Fatalf("remembered %+v, counted %+v", got, fresh)
				}
			}
		}
	}
	w.Archive(epoch)
	next := w.DrawnEpoch()
	cs.Get(w.State(), next)
	if cs.Remembers(epoch) {
		t.Fatal("an archived epoch is still remembered")
	}
}

func TestRememberedCountsFollowRevealsAndSplitVotes(t *testing.T) {
	w, cs := rulestest.New(t, 1), new(rules.VoteCountCache)
	epoch := w.DrawnEpoch()
	var states []rules.State
	after := func(err error) {
		must(t, err)
		states = append(states, w.State())
		for _, state := range slices.Backward(states) {
			if got, fresh := cs.Get(state, epoch), state.CountVotes(epoch); !reflect.DeepEqual(got, fresh) {
				t.Fatalf("remembered %+v, counted %+v", got, fresh)
			}
		}
	}
	for index := range uint32(4) {
		after(w.Reveal(epoch, index, "an opening"))
		for checker := range 3 {
			reason := evidence.Replayed
			if checker < int(index) {
				reason = evidence.TextDiffers
			}
			after(w.Vote(checker, epoch, index, reason))
		}
	}
}

func FuzzAdmit(f *testing.F) {
	w := rulestest.New(f, 1)
	epoch := w.DrawnEpoch()
	w.RevealAll(epoch)
	w.VoteAll(epoch, evidence.Replayed, 0)
	w.Probe(0, wire.LaneID{Tap: "tap-0", Number: 1}, evidence.ProbeBypass)
	for e := range w.View.Range("", "") {
		f.Add(e.Value)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		if f, err := w.State().Admit("checker-0", data); err == nil && w.State().Lacks(f) {
			t.Fatal("a new fact was admitted without a key to sign it")
		}
	})
}

// passAnHour seals enough empty epochs to end the receipt windows of all the earlier ones.
func passAnHour(w *rulestest.World) {
	for range 15 {
		must(w.T, w.Decide(w.ProposeSeal(4*time.Minute, 0)))
	}
}

// A lying checker gives each replica another vote, and they all spread.
func TestACheckerThatVotesTwiceTakesAwayNeitherAVerdictNorADissent(t *testing.T) {
	for others, causes := range map[int][]evidence.Cause{1: {evidence.Dissented}, 2: {evidence.Dissented}} {
		w := rulestest.New(t, 1)
		epoch := w.DrawnEpoch()
		w.RevealAll(epoch)
		for checker := range others {
			must(t, w.Vote(checker, epoch, 0, evidence.TextDiffers))
		}
		for _, reason := range []evidence.Reason{evidence.TextDiffers, evidence.Replayed, evidence.BadOpening} {
			blob := w.State().Reveal(epoch, 0).Blob
			w.Save(&evidence.Vote{Epoch: epoch, Blob: blob, Reason: reason, Provisional: true}, "checker-2")
			must(t, w.EndChallenges(epoch))
			bundle := w.State().Bundle(epoch, w.Proofs[epoch])
			must(t, bundle.VerifySoFar(w.Accord))
			if verdict := bundle.Challenges[0].Verdict(); verdict != evidence.TextDiffers {
				t.Fatalf("after a vote of %s, the verdict is %s", reason, verdict)
			}
		}
		w.WantFindings(causes...)
	}
}

// copyOf returns a world with the facts that another lists, as a wiped replica copies them.
func copyOf(w *rulestest.World) *rulestest.World {
	wiped := *w
	wiped.Reset(w.T)
	page, _ := w.State().SavedPage(0, -1)
	for _, data := range page {
		if f := wiped.State().Wanted(data); f != nil {
			wiped.Save(f, "")
		}
	}
	return &wiped
}

// A liar has had the replicas cosign one seal, then an amendment has won the slot, and they have cosigned another seal.
func TestASealThatOnlyTheOfficeHasSeenIsNoLossEvenAfterAnAmendment(t *testing.T) {
	w := rulestest.New(t, 1)
	cosign := func() (seal wire.Seal) {
		p := w.ProposeSeal(time.Minute, 0)
		_, change, err := w.State().Cosign(p.Slot, w.Endorsed(p, w.Majority()...))
		must(t, errors.Join(err, wire.Unmarshal(p.Value, &seal)))
		w.Commit(change)
		return seal
	}
	cosign()
	m, amended := withdrawal(w, func(earliest uint64) uint64 { return earliest })
	w.Save(w.Cluster.Certified(w.State().NextSlot(evidence.Chain, 0), wire.Marshal(m)), "")
	w.Accord = amended
	hidden := cosign()
	if why := copyOf(w).State().Contradiction(&wire.Reminder{Seal: &wire.Published{Seal: hidden}}); why != "" {
		t.Error(why)
	}
}
