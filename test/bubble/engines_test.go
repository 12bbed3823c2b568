package bubble_test

import (
	"testing"

	"github.com/tapseal/tapseal/lab/modelserver"
	"github.com/tapseal/tapseal/test/bubble"
)

func TestAnswersFromTheStandInsServersMatch(t *testing.T) {
	for name, o := range map[string]modelserver.Options{"stock": {Pace: 50, Stock: true}, "shared": {Pace: 50}} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				c := bubble.StartBehind(t, 2, o, "--samples=4")
				c.WaitAnswer("tap-0", bubble.Request("hello", 2, true))
				bubble.Eventually(t, "the servers to share connections, unless they are stock", func() bool {
					return (c.Metric("gateway-0", "gateway_engines_sharing") == 2) != o.Stock
				})
				for _, stream := range []bool{true, false} {
					if a := c.Post("tap-0", bubble.Request("hello", 20, stream)); !a.Whole() {
						t.Errorf("the answer is %+v", a)
					}
				}
				if sum := c.WantClean(); sum.Match == 0 {
					t.Errorf("nothing matched: %+v", sum)
				}
			})
		})
	}
}
