package link

import (
	"testing"
	"time"

	"github.com/tapseal/tapseal/test/bubble"
	"github.com/tapseal/tapseal/test/support/longtest"
)

// Work takes no time on the fake clock, so this finds only a wait for the frozen tap. Its answers fill its connection.
func TestNoOtherLinkWaitsForAFrozenTapOnTheSameGateway(t *testing.T) {
	longtest.Only(t)
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, "--taps=2", "--gateways=1", "--vaults=3", "--epoch=4s", "--samples=4", "--pace=2000")
		c.Chat(2)
		stop := c.StartLoad(bubble.Load{To: []string{"tap-1"}, Rate: 50})
		stopLarge := c.StartLoad(bubble.Load{To: []string{"tap-0"}, Rate: 20, Timeout: 5 * time.Second,
			Body: func(int) string {
				return `{"model":"nano","messages":[{"role":"user","content":"hi"}],"max_tokens":4000,` +
					`"ignore_eos":true,"stream":true,"logprobs":true,"top_logprobs":20}`
			}})
		time.Sleep(time.Second)
		c.Pause("tap-0")
		time.Sleep(20 * time.Second)
		stopLarge()
		var slowest time.Duration
		for _, a := range stop() {
			slowest = max(slowest, a.Ended.Sub(a.Sent))
			if !a.Whole() {
				t.Errorf("a request got status %d", a.Status)
			}
		}
		t.Log("the slowest answer took", slowest)
		if slowest > 100*time.Millisecond {
			t.Error("the other link waited")
		}
	})
}
