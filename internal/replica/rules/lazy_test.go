package rules_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/test/support/rulestest"
)

func TestAVoteWithoutAReplayMakesNoVerdictWhileACheckerIsDown(t *testing.T) {
	w := rulestest.New(t, 1)
	epoch := w.DrawnEpoch()
	w.RevealAll(epoch)
	tags := func(checker int, index uint32) evidence.Tags {
		return new(evidence.Trace).Tags(w.Accord, epoch, index, fmt.Sprint("checker-", checker))
	}
	vote := func(checker int, index uint32, tags evidence.Tags) *evidence.Challenge {
		v := &evidence.Vote{Epoch: epoch, Index: index, Reason: evidence.Replayed, Provisional: true, Tags: tags}
		v.Blob = w.State().Reveal(epoch, index).Blob
		must(t, w.Offer(v, fmt.Sprint("checker-", checker), nil))
		must(t, w.EndChallenges(epoch))
		return &w.State().Challenges(epoch)[index]
	}
	for i, second := range []evidence.Tags{tags(1, 0), {}, tags(0, 2)} { // its own, none, and a copy of the first's
		index, lazy := uint32(i), i > 0
		vote(0, index, tags(0, index))
		if verdict := vote(1, index, second).Verdict(); (verdict == evidence.Undecided) != lazy {
			t.Errorf("two votes on challenge %d give the verdict %q", index, verdict)
		}
		ch := vote(2, index, tags(2, index))
		if named := evidence.LazyVoters(ch.Votes); ch.Verdict() != evidence.Replayed || slices.Contains(named, "checker-1") != lazy {
			t.Errorf("three votes on challenge %d give the verdict %q, and name %v", index, ch.Verdict(), named)
		}
	}
}
