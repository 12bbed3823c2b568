package link

import (
	"context"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/tapseal/tapseal/test/bubble"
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
