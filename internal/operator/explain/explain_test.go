package explain

import (
	"strings"
	"testing"

	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/operator/drawn"
	"github.com/tapseal/tapseal/test/support/nodetest"
)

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
