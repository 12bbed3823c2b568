package standing

import (
	"strings"
	"testing"
	"time"

	"github.com/tapseal/tapseal/test/bubble"
)

func TestAnOfficeThatIsCutOffIsNotReady(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, "--replicas=4", "--taps=1", "--vaults=3")
		c.Partition([]string{"office-0"}, []string{"replica-0"})
		time.Sleep(7 * time.Second)
		if err := c.Ready("office-0"); err != nil {
			t.Fatalf("with one replica out of reach: %v", err)
		}
		c.Partition([]string{"office-0"}, []string{"replica"})
		time.Sleep(7 * time.Second)
		if err := c.Ready("office-0"); err == nil || !strings.Contains(err.Error(), "replica") {
			t.Fatalf("with every replica out of reach: %v", err)
		}
		c.Heal()
		c.WaitReady("office-0")
	})
}
