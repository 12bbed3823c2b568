package overload

import (
	"context"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/daemon"
	"github.com/tapseal/tapseal/core/node"
	"github.com/tapseal/tapseal/lab/modelserver"
	"github.com/tapseal/tapseal/test/bubble"
)

func TestAGatewayRefusesWhoeverWouldFillItsMemoryAndFinishesTheRest(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := startBehind(t, modelserver.Options{Pace: 200}, "--policy=probe=1000h")
		c.Stop("gateway-0")
		c.Wrap("gateway-0", func(role daemon.Role) daemon.Role {
			return func(ctx context.Context, self *node.Self) error {
				self.Memory = 8 << 20
				return role(ctx, self)
			}
		})
		c.Restart("gateway-0")
		c.WaitAnswer("tap-0", bubble.Request("hello", 2, true))
		body := bubble.Request(strings.Repeat("hello ", 4000), 200, true) // 4 MiB have room for 32 of these
		var answered atomic.Int64
		var clients sync.WaitGroup
		for range 60 {
			clients.Go(func() {
				if a := c.PostAs("greedy", "tap-0", body); a.Whole() {
					answered.Add(1)
				} else if a.Status != http.StatusTooManyRequests {
					t.Errorf("a request ended with %d", a.Status)
				}
			})
			time.Sleep(10 * time.Millisecond)
		}
		if a := c.PostAs("another", "tap-0", body); !a.Whole() {
			t.Errorf("another key got %d", a.Status)
		}
		clients.Wait()
		if n, left := answered.Load(), c.Metric("gateway-0", "gateway_memory_fullness"); n < 20 || n > 32 || left > 0.1 {
			t.Errorf("%d were answered, and %v of the memory is still charged", n, left)
		}
		c.WantClean()
	})
}
