package restarts

import (
	"context"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/test/bubble"
)

// On a busy link some calls cross the gateway's news, and some clients hang up. Neither may hold the other calls there.
func TestABusyGatewayThatLosesItsVaultsFailsNoCallAndHoldsNoneForLong(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, "--vaults=3", "--pace=50", "--epoch=10s", "--samples=4")
		stop := c.StartLoad(bubble.Load{Rate: 50, Body: func(n int) string { return bubble.Request("Hello", 5+n%5*10, true) }})
		time.Sleep(time.Second)
		c.Partition([]string{c.Node("tap-0").Gateways[0]}, []string{"vault"})
		time.AfterFunc(100*time.Millisecond, func() { hangUp(t, c, 2*time.Second) })
		time.Sleep(3 * time.Second)
		history := stop()
		if failed := len(history.Failed()); failed > 0 {
			t.Errorf("%d of %d calls failed", failed, len(history))
		}
		var longest time.Duration
		for _, a := range history {
			longest = max(longest, a.Ended.Sub(a.Sent))
		}
		if longest > link.SilenceLimit+4*time.Second {
			t.Errorf("a call took %v", longest)
		}
		c.WantClean()
		c.WantSealed(history.Whole()...)
	})
}

// hangUp asks tap-0 for a long answer, and leaves after a while.
func hangUp(t *testing.T, c *bubble.Cluster, after time.Duration) {
	ctx, cancel := context.WithTimeout(t.Context(), after)
	defer cancel()
	body := strings.NewReader(bubble.Request("Never mind", 1000, false))
	request, _ := http.NewRequestWithContext(ctx, http.MethodPost, c.Node("tap-0").Public+"/v1/chat/completions", body)
	if response, err := c.HTTP.Do(request); err == nil {
		response.Body.Close()
		t.Errorf("the client that hung up had already got status %d", response.StatusCode)
	}
}
