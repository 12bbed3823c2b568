package restarts

import (
	"strings"
	"testing"
	"time"

	"github.com/tapseal/tapseal/test/bubble"
)

// Such a replica endorses nothing, so whoever took it for well would stop another, and with it the audit.
func TestAReplicaWithAnAmendmentThatWasNeverTakenIsNotWell(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, "--taps=1", "--vaults=3", "--samples=2", "--epoch=2s")
		c.WaitSealed(1)
		time.Sleep(time.Second)
		if err := c.Misinform("replica-1", 1, c.SetPolicy("samples=1")); err != nil {
			t.Fatal(err)
		}
		if err := c.Ready("replica-1"); err == nil || !strings.Contains(err.Error(), "never took") {
			t.Errorf("its /readyz says %v", err)
		}
	})
}
