package rules_test

import (
	"errors"
	"testing"

	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/test/support/knownbug"
	"github.com/tapseal/tapseal/test/support/rulestest"
)

func TestADissentOutlastsItsSignersOtherVote(t *testing.T) {
	w := rulestest.New(t, 1)
	epoch := w.DrawnEpoch()
	w.RevealAll(epoch)
	w.VoteAll(epoch, evidence.Replayed, 0, 1, 2)
	proposal := w.ProposeArchive(epoch) // by a replica that has not seen the next vote
	rival := &evidence.Vote{Epoch: epoch, Blob: w.State().Reveal(epoch, 0).Blob, Reason: evidence.TextDiffers}
	w.SignAs(rival, "checker-2")
	w.Commit(w.State().Save(rival))
	if w.State().CountVotes(epoch).Participation[2].Dissents != 1 {
		t.Fatal("the dissent is not counted at first")
	}
	must(t, w.Decide(proposal))
	w.Commit(w.State().Prune())
	var broken error
	if !w.State().HasVotes(epoch) {
		broken = errors.New("the dissent is gone")
	}
	knownbug.Shows(t, broken, "the dissent is gone")
}
