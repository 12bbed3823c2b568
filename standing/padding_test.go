package standing

import (
	"strings"
	"testing"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/test/support/nodetest"
)

func TestPaddingDoesNotSwellTheShareOfOutputThatIsHeldAgainstTheOperator(t *testing.T) {
	// Half of the padded bytes are bad, and have all the padding.
	for padding, truth := range map[uint64]float64{0: 0.5, 250_000: 1.0 / 3, 450_000: 1.0 / 11} {
		e := &evidence.Summary{Drawn: true, ByByte: evidence.Verdicts{Challenges: 4000, Match: 2000, Mismatch: 2000}}
		e.Totals.Bytes, e.Service.Delivered = 1e6, 1e6-padding
		if got := EstimateIn([]*evidence.Summary{e}, wire.ByByte).AtLeast; got > truth || got < truth-0.1 {
			t.Errorf("%.3f of what was delivered is bad, and the bound is %.3f", truth, got)
		}
	}
}

func TestTheCountOfFailuresSaysHowManyWereFollowUps(t *testing.T) {
	e := &evidence.Summary{Epoch: 1, Drawn: true, FollowUps: evidence.Verdicts{Challenges: 5, Mismatch: 5}}
	c := assessAnswers(nodetest.New(t, nil).Accord, Evidence{Epochs: []*evidence.Summary{e}})
	if !strings.Contains(c.Because, "5 were follow-ups") {
		t.Error(c.Because)
	}
}
