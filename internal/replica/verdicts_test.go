package replica

import (
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/test/support/sim"
)

func TestEvidenceDoesNotWaitForTheVerdictsOfOtherEpochs(t *testing.T) {
	sim.Test(t, func(t *testing.T) {
		c := newClusterOfFour(t)
		c.awaitReady()
		c.restartLiar(Options{Forget: func(f wire.Fact) bool { // so that verdicts stay due there, as in a backlog
			certificate, ok := f.(*evidence.Certificate)
			return ok && certificate.Slot.Matter == evidence.Endings
		}})
		due := c.sealed(c.tap("tap-0").serve(5))
		c.drawThrough(due)
		n := c.reveal(due, 0)
		must(t, c.check("checker-0", n))
		must(t, c.check("checker-1", n))
		c.eventually("the next epoch is sealed", func() bool { return c.status().Sealed > due })
		c.drawThrough(due + 1)

		began := time.Now()
		_, err := c.client("office-0").Pinned(liarName).Bundle(c.ctx, due+1)
		must(t, err)
		if took := time.Since(began); took >= takeOver {
			t.Errorf("the evidence of an epoch with no verdict due took %v", took)
		}
	})
}
