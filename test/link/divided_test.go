package link

import (
	"context"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/tapseal/tapseal/test/bubble"
	"github.com/tapseal/tapseal/test/support/longtest"
)

func TestALargeUnstreamedChatComesInPiecesThatReplayWhereverItsClientLeaves(t *testing.T) {
	const large = `{"model":"nano","messages":[{"role":"user","content":"hi"}],"max_tokens":500,"min_tokens":500,"n":2,` +
		`"logprobs":true,"top_logprobs":20}`
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, "--taps=1", "--vaults=3", "--samples=30")
		c.Chat(1)
		began := time.Now()
		a := c.Post("tap-0", large)
		took := time.Since(began)
		if n := strings.Count(string(a.Response), `"top_logprobs"`); !a.Whole() || n != 1000 {
			t.Fatalf("got status %d, with %d tokens", a.Status, n)
		}
		for i := range time.Duration(4) {
			ctx, leave := context.WithTimeout(t.Context(), took*(i+1)/5)
			url := c.Node("tap-0").Public + "/v1/chat/completions"
			request, _ := http.NewRequestWithContext(ctx, http.MethodPost, url, strings.NewReader(large))
			c.HTTP.Do(request)
			leave()
		}
		c.WantClean()
	})
}

// The model's text depends on its batches, and the second gateway has others.
func TestALargeUnstreamedChatOutlivesItsGatewayBetweenTwoPieces(t *testing.T) {
	for _, choices := range []int{1, 2} {
		t.Run(fmt.Sprint(choices), func(t *testing.T) {
			if choices > 1 || longtest.Race() && testing.Short() {
				longtest.Only(t)
			}
			bubble.Test(t, func(t *testing.T) {
				c := bubble.Start(t, "--taps=1", "--vaults=3", "--samples=2", "--pace=1000", "--policy=probe=1000h")
				c.Chat(1)
				done := make(chan bubble.Answer, 1)
				go func() {
					done <- c.Post("tap-0", fmt.Sprintf(`{"model":"nano","messages":[{"role":"user","content":"hi"}],`+
						`"max_tokens":%d,"ignore_eos":true,"n":%d,"logprobs":true,"top_logprobs":20}`, 2000/choices, choices))
				}()
				c.Post("tap-0", bubble.Request("hi", 300, false))
				before := c.Metric("gateway-0", "retention_shard_bytes_total")
				for c.Metric("gateway-0", "retention_shard_bytes_total") < before+200_000 {
					time.Sleep(time.Millisecond)
				}
				c.Kill("gateway-0")
				if a := <-done; !a.Whole() || c.Metric("tap-0", "tap_resumed_total") != 1 {
					t.Errorf("with %d choices, got status %d", choices, a.Status)
				}
				c.WantClean()
			})
		})
	}
}
