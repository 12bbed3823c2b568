package standing

import (
	"bytes"
	"testing"
	"time"

	"github.com/tapseal/tapseal/test/bubble"
)

// With a replica away, a dead lane stays in the seals. Its answers must count once, whether or not the epochs are drawn.
func TestTheStandingCountsAsUnendedJustTheAnswersThatClientsSawBreakOff(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, "--taps=1", "--vaults=3", "--epoch=2s", "--samples=2", "--pace=2", "--policy=probe=1000h")
		c.WaitAnswer("tap-0", bubble.Request("Hello", 1, false))
		c.Stop("replica-3")
		stop := c.StartLoad(bubble.Load{Body: func(int) string {
			return `{"model":"nano","stream":true,"max_tokens":99,"ignore_eos":true,"messages":[{"role":"user","content":"Go"}]}`
		}})
		time.Sleep(2 * time.Second)
		c.Kill("tap-0")
		var broken uint64
		for _, a := range stop() {
			if bytes.Contains(a.Response, []byte(`"content"`)) {
				broken++
			}
		}
		c.Restart("tap-0")
		c.WaitAnswer("tap-0", bubble.Request("Hello", 1, false))
		c.WaitClosed(c.Progress().Sealed + 2)
		c.Kill("office")
		undrawn := c.Progress().Sealed + 2
		bubble.Eventually(t, "an epoch with no draw to be due", func() bool {
			got := c.Standing().Claims.Answers
			if got.Unended != broken || broken == 0 {
				t.Fatalf("up to epoch %d, %d answers are unended, and clients saw %d", got.Through, got.Unended, broken)
			}
			time.Sleep(time.Second)
			return got.Through >= undrawn
		})
	})
}
