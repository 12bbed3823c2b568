package amendments

import (
	"testing"

	"github.com/tapseal/tapseal/test/bubble"
)

// The replica that is replaced may be the only one to have the amendment's certificate when it adopts it.
func TestAReplacedReplicaPassesItsAmendmentOnBeforeItStops(t *testing.T) {
	running := []string{"replica-0", "replica-1", "replica-2"}
	for i, replaced := range running {
		t.Run(replaced, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				c := bubble.Start(t, "--taps=1", "--vaults=1", "--samples=2")
				c.Kill("replica-3")
				_, err := c.ForceAmend(c.NewKey(replaced))
				t.Log(err, c.Elapsed())
				other := c.Self(running[(i+1)%3])
				bubble.Eventually(t, "the others to have it", func() bool { return other.Accord().AmendmentCount() == 1 })
			})
		})
	}
}
