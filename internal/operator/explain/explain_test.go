package explain

import (
	"errors"
	"strings"
	"testing"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/inference"
	"github.com/tapseal/tapseal/internal/operator/drawn"
	"github.com/tapseal/tapseal/test/support/nodetest"
)

func TestARequestThatMayHaveStoppedTheCheckersEnginesIsNotSentToAServingOne(t *testing.T) {
	a := nodetest.New(t, nil).Accord
	var kept drawn.Case
	kept.Answer.Profile, kept.Answer.Server = a.Latest().Models[0].Digest(), "gateway-0 http://serving"
	for reason, want := range map[evidence.Reason]string{
		evidence.NotReplayable: "", evidence.Undecided: "", evidence.TextDiffers: "http://serving",
	} {
		e := Explanation{Verdict: reason.Outcome().String(), Reason: reason.String()}
		e.describe(t.Context(), a, &kept, func(_ *wire.Model, url string) (inference.Replayer, error) {
			if url != want {
				t.Errorf("a sample that is %q goes to %q", reason, url)
			}
			return nil, errors.New("no server")
		})
		if e.Engine != "http://serving" || !strings.Contains(e.Note, "--engine") {
			t.Errorf("got %+v", e)
		}
	}
}

func TestAMatchThatAVaultStillKeepsIsCalledAMatch(t *testing.T) {
	a := nodetest.New(t, nil).Accord
	var kept drawn.Case
	kept.Answer.Profile = a.Latest().Models[0].Digest()
	e := Explanation{Verdict: evidence.Match.String()}
	e.describe(t.Context(), a, &kept, nil)
	if !strings.HasPrefix(e.Note, "It matched") {
		t.Errorf("the last line is %q", e.Note)
	}
}
