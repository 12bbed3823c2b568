package restarts

import (
	"net/http"
	"testing"
	"time"

	"github.com/tapseal/tapseal/test/bubble"
)

// healthOf returns the status of a tap's /health, or 0 if it does not answer.
func healthOf(c *bubble.Cluster, tap string) int {
	response, err := c.HTTP.Get(c.Node(tap).Public + "/health")
	if err != nil {
		return 0
	}
	response.Body.Close()
	return response.StatusCode
}

func TestHealthFailsWhileATapRefusesEveryRequest(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, "--vaults=3", "--epoch=10s", "--samples=4")
		for _, cut := range [][2]string{{"tap-0", "replica"}, {"tap-0", "gateway"}, {"gateway", "vault"}} {
			time.Sleep(3 * time.Second) // since the last change
			if status := healthOf(c, "tap-0"); status != http.StatusOK {
				t.Fatalf("before the cut of %v, /health gives %d", cut, status)
			}
			heal := c.Partition(cut[:1], cut[1:])
			time.Sleep(3 * time.Second)
			if health, a := healthOf(c, "tap-0"), c.Post("tap-0", short); health != http.StatusServiceUnavailable || a.Whole() {
				t.Errorf("with the cut of %v, /health gives %d, and a request %d", cut, health, a.Status)
			}
			heal()
			bubble.Eventually(t, "/health", func() bool { return healthOf(c, "tap-0") == http.StatusOK })
			if a := c.Post("tap-0", short); !a.Whole() {
				t.Errorf("after the cut of %v, /health passes, and a request gets %d", cut, a.Status)
			}
		}
	})
}

func TestANewLinksHealthFailsUntilItServes(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, "--vaults=3", "--epoch=5s", "--samples=4")
		from := c.Amend(c.Add("tap-1"))
		bubble.Eventually(t, "/health", func() bool { return healthOf(c, "tap-1") == http.StatusOK })
		if a := c.Post("tap-1", short); !a.Whole() {
			t.Errorf("/health passes in epoch %d, and a request gets %d; the link begins with epoch %d", c.Progress().Sealed+1, a.Status, from)
		}
	})
}
