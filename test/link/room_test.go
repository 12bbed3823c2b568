package link

import (
	"fmt"
	"strings"
	"testing"

	"github.com/tapseal/tapseal/test/bubble"
)

func TestAnAnswerWhoseLogProbabilitiesFillItsRoomEndsAtItsLength(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, "--taps=1", "--vaults=3", "--samples=20", "--policy=max_tokens=32")
		for _, n := range []int{1, 2} {
			for _, stream := range []bool{false, true} {
				a := c.Post("tap-0", fmt.Sprintf(`{"model":"nano","messages":[{"role":"user","content":"Why?"}],"max_tokens":32,`+
					`"seed":1,"n":%d,"stream":%t,"logprobs":true,"top_logprobs":20}`, n, stream))
				if !a.Whole() || strings.Count(string(a.Response), `"finish_reason":"length"`) != n {
					t.Errorf("%d choices ended with %s", n, a.Response[max(0, len(a.Response)-200):])
				}
			}
		}
		c.WantClean()
	})
}
