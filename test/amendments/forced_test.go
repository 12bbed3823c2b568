package amendments

import (
	"testing"
	"time"

	"github.com/tapseal/tapseal/test/bubble"
)

// The replica that is replaced may be the only one to have the amendment's certificate when it adopts it.
func TestAReplacedReplicaPassesItsAmendmentOnBeforeItStops(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, "--taps=1", "--vaults=1", "--samples=2")
		c.Kill("replica-3")
		_, err := c.ForceAmend(c.NewKey("replica-0"))
		if err != nil || !bubble.Within(5*time.Second, func() bool { return c.Self("replica-1").Accord().AmendmentCount() == 1 }) {
			t.Errorf("the others lack the amendment: %v", err)
		}
	})
}
