package standing

import (
	"slices"
	"testing"
	"time"

	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/test/bubble"
)

func TestAViolationInAnOldEpochIsNamedBesideALaterPeriod(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, "--taps=1", "--vaults=3", "--samples=4", "--cheat=other-model")
		c.Chat(5)
		c.WaitClosed(14) // The first are then in chapters.
		reading, err := c.Reader().Period(t.Context(), time.Now(), time.Time{})
		if err != nil {
			t.Fatal(err)
		}
		outside, err := c.Reader().FailedOutside(t.Context(), reading)
		want := slices.DeleteFunc(c.Reading().Failed(), func(e *evidence.Summary) bool { return reading.Range.Has(e.Epoch) })
		same := func(x, y *evidence.Summary) bool { return x.Epoch == y.Epoch }
		if err != nil || len(want) == 0 || want[0].Epoch > 4 || !slices.EqualFunc(outside, want, same) {
			t.Errorf("%d of %d violations are named: %v", len(outside), len(want), err)
		}
	})
}
