package amendments

import (
	"strings"
	"testing"
	"time"

	"github.com/tapseal/tapseal/test/bubble"
)

// Taps refuse a model until its first epoch. A probe that asked for it would make a healthy link look dark.
func TestCheckersDoNotProbeWithAModelBeforeItsFirstEpoch(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, "--vaults=3", "--policy=probe=100ms")
		c.Amend(c.SetModels("nano")) // from an epoch that is an hour away, and so is the next
		c.Amend(c.SetModels("small", "nano"))
		time.Sleep(3 * time.Second)
		if c.Metric("checker-0", `checker_probes_total{found="receipt"}`) == 0 {
			t.Error("no probe got a receipt")
		}
		if log := c.Log("checker"); strings.Contains(log, "HTTP status 404") {
			t.Errorf("a probe asked for a model that is not served:\n%s", log)
		}
	})
}
