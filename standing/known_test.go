package standing_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/standing"
	"github.com/tapseal/tapseal/test/support/knownbug"
)

func TestAQuietEpochDoesNotGetTheBudgetOfABusyOne(t *testing.T) {
	a, e := computeAccordWith(t, func(terms *wire.Compute) { terms.Budget = 0.72 }), busyEvidence()
	quiet := e.Epochs[4]
	quiet.Totals.Exchanges, quiet.Totals.Bytes, quiet.ByRequest, quiet.ByByte = 0, 0, evidence.Verdicts{}, evidence.Verdicts{}
	earn(quiet, accelerators*time.Hour/2)
	var broken error
	if c := standing.Assess(a, e).Claims.Compute; c.State == standing.Holds {
		broken = errors.New("half an epoch of training passes")
		if !strings.Contains(c.Because, "Training could hide in up to "+standing.FormatShare(c.Unexplained)) {
			t.Errorf("the claim does not say how much could hide: %s", c.Because)
		}
	}
	knownbug.Shows(t, broken, "training passes")
}

func TestFillerDoesNotThinTheSamplesByWork(t *testing.T) {
	density := func(work uint64) float64 {
		return float64(wire.Totals{Exchanges: 1000, Work: work}.WorkSamples(3000)) / float64(work)
	}
	var broken error
	if thinner := density(1e5) / density(1e7); thinner > 2 {
		broken = fmt.Errorf("the samples are %.0f times thinner", thinner)
	}
	knownbug.Shows(t, broken, "thinner")
}
