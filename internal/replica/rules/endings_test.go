package rules_test

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/replica/rules"
	"github.com/tapseal/tapseal/test/support/rulestest"
)

// pastItsTerm returns a revealed epoch that checkers may give up.
func pastItsTerm(t *testing.T) (*rulestest.World, uint64) {
	w := rulestest.New(t, 1, func(terms *wire.Terms) { terms.Policy.GiveUp = terms.Policy.Epoch })
	epoch := w.DrawnEpoch()
	w.RevealAll(epoch)
	if err := w.Vote(0, epoch, 0, evidence.NotReplayable); !errors.Is(err, rules.ErrNotYet) {
		t.Fatalf("giving up at once gives %v", err)
	}
	w.Publish()
	return w, epoch
}

// voteProvisionally is like [rulestest.World.VoteAll], with votes that need a slot.
func voteProvisionally(w *rulestest.World, epoch uint64, reason evidence.Reason, checkers ...int) {
	for _, checker := range checkers {
		for index := range w.State().ChallengeCount(epoch) {
			v := &evidence.Vote{Epoch: epoch, Index: index, Reason: reason, Provisional: true}
			v.Blob = w.State().Reveal(epoch, index).Blob
			must(w.T, w.Offer(v, fmt.Sprint("checker-", checker), nil))
		}
	}
}

func TestNoFileOfEitherFormatHasAVerdictThatTheReplicasHaveNotCertified(t *testing.T) {
	w, epoch := pastItsTerm(t)
	voteProvisionally(w, epoch, evidence.Replayed, 0, 1, 2)
	data := wire.Marshal(w.State().Bundle(epoch, w.Proofs[epoch]))
	const version, newFields, signature = 1 + len("bundle"), 1 + 4, 1 + len("replica-0") + 64
	old := slices.Delete(slices.Clone(data), len(data)-signature-newFields, len(data)-signature)
	old[version] = 3
	for _, data := range [][]byte{data, old} {
		var file evidence.Bundle
		must(t, wire.Unmarshal(data, &file))
		w.SignAs(&file, "replica-0")
		must(t, file.VerifySoFar(w.Accord))
		if verdict := file.Challenges[0].Verdict(); verdict != evidence.Undecided || file.Verify(w.Accord) == nil {
			t.Errorf("a file of format %d is complete, or says %q", data[version], verdict)
		}
	}
	must(t, w.Decide(proposeEndings(w, epoch)))
	wantEnding(t, w, epoch, evidence.Replayed)
	again := rulestest.Proposal{Slot: proposeEndings(w, epoch).Slot}
	again.Value = evidence.EndingList{{Verdict: evidence.Replayed}}.Marshal()
	if w.Decide(again) == nil {
		t.Error("a challenge is ended twice")
	}
	w.Archive(epoch)
}

func wantEnding(t *testing.T, w *rulestest.World, epoch uint64, want evidence.Reason) {
	t.Helper()
	if got := w.State().Challenges(epoch)[0].Verdict(); got != want {
		t.Fatalf("the verdict is %q, and should be %q", got, want)
	}
}

func proposeEndings(w *rulestest.World, epoch uint64) rulestest.Proposal {
	s := w.State()
	return rulestest.Proposal{Slot: s.NextSlot(evidence.Endings, epoch), Value: s.CountVotes(epoch).Endings.Marshal()}
}

func TestALiarThatGivesUpAfterAVerdictDoesNotReverseIt(t *testing.T) {
	w, epoch := pastItsTerm(t)
	voteProvisionally(w, epoch, evidence.TextDiffers, 0, 2)
	voteProvisionally(w, epoch, evidence.NotReplayable, 1)
	wantEnding(t, w, epoch, evidence.Undecided)
	voteProvisionally(w, epoch, evidence.NotReplayable, 2)
	wrong := proposeEndings(w, epoch)
	wrong.Value = evidence.EndingList{{Verdict: evidence.NotReplayable}}.Marshal()
	if w.Decide(wrong) == nil {
		t.Fatal("the replicas endorse giving it up")
	}
	must(t, w.Decide(proposeEndings(w, epoch)))
	wantEnding(t, w, epoch, evidence.TextDiffers)
	voteProvisionally(w, epoch, evidence.NotReplayable, 0)
	wantEnding(t, w, epoch, evidence.TextDiffers)
	w.Archive(epoch)
}

func TestALiarThatVotesAfterGivingUpDoesNotReverseTheEnding(t *testing.T) {
	w, epoch := pastItsTerm(t)
	voteProvisionally(w, epoch, evidence.Replayed, 0)
	voteProvisionally(w, epoch, evidence.NotReplayable, 1, 2)
	wantEnding(t, w, epoch, evidence.Undecided)
	certificate, err := w.Certified(proposeEndings(w, epoch))
	must(t, err)
	voteProvisionally(w, epoch, evidence.Replayed, 2)
	wantEnding(t, w, epoch, evidence.Undecided)
	w.Save(certificate, "")
	wantEnding(t, w, epoch, evidence.NotReplayable)

	// A replica that had seen only the matches proposes its bundle.
	bundle := w.State().Bundle(epoch, w.Proofs[epoch])
	bundle.Challenges[0].Votes[2].Reason = evidence.Replayed
	w.SignAs(&bundle.Challenges[0].Votes[2], "checker-2")
	w.SignAs(bundle, "replica-0")
	data := wire.Marshal(bundle)
	w.Blobs[sha256.Sum256(data)] = data
	rival := w.ProposeArchive(epoch)
	rival.Value = w.State().ProposeArchive(bundle, []wire.Hash{sha256.Sum256(data)})
	if w.Decide(rival) == nil {
		t.Fatal("a bundle with the other verdict is archived")
	}
	w.Archive(epoch)
	summary := w.State().Archive(epoch).Summary
	dissents := func(p evidence.Participation) bool { return p.Dissents > 0 }
	if v := summary.Verdicts(); v.Unreplayed != v.Challenges || slices.ContainsFunc(summary.Participation, dissents) {
		t.Errorf("the verdicts are %+v, by %+v", v, summary.Participation)
	}
}

// The replica holds both votes of a checker that gave up, and later judged the challenge after all.
func TestAReplicaCannotShowAMismatchAsNotReplayable(t *testing.T) {
	w, epoch := pastItsTerm(t)
	voteProvisionally(w, epoch, evidence.NotReplayable, 1, 2)
	forged := w.State().Bundle(epoch, w.Proofs[epoch])
	voteProvisionally(w, epoch, evidence.TextDiffers, 0, 2)
	must(t, w.Decide(proposeEndings(w, epoch)))
	ended := w.State().Bundle(epoch, w.Proofs[epoch])
	must(t, ended.Verify(w.Accord))

	given := rulestest.Proposal{Slot: ended.Endings[0].Slot}
	given.Value = evidence.EndingList{{Verdict: evidence.NotReplayable}}.Marshal()
	altered := ended.Endings[0]
	altered.Value = given.Value
	for name, endings := range map[string][]evidence.Certificate{
		"no certificate": nil, "the true one": ended.Endings, "an altered one": {altered},
		"a mere proposal": {*w.Endorsed(given, w.Majority()...)},
	} {
		forged.Endings = endings
		w.SignAs(forged, "replica-0")
		var file evidence.Bundle
		must(t, wire.Unmarshal(wire.Marshal(forged), &file))
		if ch := file.Challenges[0]; evidence.Verdict(ch.Votes) != evidence.NotReplayable {
			t.Fatal("the file lacks the two votes")
		} else if file.VerifySoFar(w.Accord) == nil && ch.Verdict() != evidence.Undecided {
			t.Errorf("with %s, a sound file says %s", name, ch.Verdict())
		}
	}
}

func TestADissentOutlastsItsSignersOtherVote(t *testing.T) {
	for cause, spoil := range map[evidence.Cause]func(*evidence.Vote){
		evidence.Dissented:     func(v *evidence.Vote) { v.Reason = evidence.TextDiffers },
		evidence.SkippedReplay: func(v *evidence.Vote) { v.Tags[2][0]++ },
	} {
		w := rulestest.New(t, 1)
		epoch := w.DrawnEpoch()
		w.RevealAll(epoch)
		voteProvisionally(w, epoch, evidence.Replayed, 0, 1, 2)
		must(t, w.Decide(proposeEndings(w, epoch)))
		proposal := w.ProposeArchive(epoch) // by a replica that has not seen the next vote
		rival := w.State().Challenges(epoch)[0].Votes[2]
		spoil(&rival)
		w.SignAs(&rival, "checker-2")
		w.Commit(w.State().Save(&rival))
		if cause == evidence.Dissented && w.State().CountVotes(epoch).Participation[2].Dissents != 1 {
			t.Fatal("the dissent is not counted at first")
		}
		must(t, w.Decide(proposal))
		w.Commit(w.State().Prune())

		var incidents evidence.Incidents
		page, _ := w.State().IncidentsPage(0, 100)
		for _, data := range page {
			fact, err := evidence.ParseFact(data)
			must(t, err)
			incidents = incidents.With(fact)
		}
		found := evidence.Findings(incidents, []*evidence.Summary{&w.State().Archive(epoch).Summary})
		if len(found) != 1 || found[0].Topic() != (evidence.Topic{Cause: cause, Subject: "checker-2", Number: epoch}) {
			t.Fatalf("the findings are %v, and should be one of %s", found, cause)
		}
		var file evidence.Finding
		must(t, file.Unmarshal(found[0].File(w.Accord)))
		must(t, file.Verify(w.Accord))
		file.Exhibit.Votes[1] = file.Exhibit.Votes[0]
		w.SignAs(file.Exhibit, "replica-0")
		if file.Verify(w.Accord) == nil {
			t.Errorf("one vote, given twice, shows that its checker %s", found[0].Detail())
		}
	}
}

func TestNoBundleIsArchivedWithoutAFirstVoteAndNoneVerifiesWithAFalseOne(t *testing.T) {
	w, epoch := pastItsTerm(t)
	voteProvisionally(w, epoch, evidence.TextDiffers, 0)
	voteProvisionally(w, epoch, evidence.Replayed, 2)
	voteProvisionally(w, epoch, evidence.NotReplayable, 1, 0)
	must(t, w.Decide(proposeEndings(w, epoch)))
	bundle := w.State().Bundle(epoch, w.Proofs[epoch])
	ch := &bundle.Challenges[0]
	first, unsigned := ch.FirstVotes[0], ch.FirstVotes[0]
	unsigned.Reason = evidence.Replayed
	for name, votes := range map[string][]evidence.Vote{
		"repeated": {first, first}, "unsigned": {unsigned}, "of another challenge": bundle.Challenges[1].FirstVotes,
		"no judgement": {ch.Votes[1]}, "by a checker that did not give up": {ch.Votes[2]},
	} {
		ch.FirstVotes = votes
		w.SignAs(bundle, "replica-0")
		if bundle.Verify(w.Accord) == nil {
			t.Errorf("a first vote may be %s", name)
		}
	}

	rival := w.ProposeArchive(epoch)
	bundle = w.State().Bundle(epoch, w.Proofs[epoch])
	bundle.Challenges[0].FirstVotes = nil
	w.SignAs(bundle, "replica-0")
	data := wire.Marshal(bundle)
	w.Blobs[sha256.Sum256(data)] = data
	rival.Value = w.State().ProposeArchive(bundle, []wire.Hash{sha256.Sum256(data)})
	if w.Decide(rival) == nil {
		t.Fatal("a bundle without the vote for a mismatch is archived")
	}
	w.Archive(epoch)
}
