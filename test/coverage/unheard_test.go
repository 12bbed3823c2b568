package coverage

import (
	"context"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/tapseal/tapseal/core/proto/replicapb"
	"github.com/tapseal/tapseal/core/rpc"
	"github.com/tapseal/tapseal/test/bubble"
	"github.com/tapseal/tapseal/test/support/longtest"
)

// The checkers hear that epoch 2 has begun only once its bypass is over, as when an outage holds up the seal of epoch 1.
func TestABypassCountsInItsOwnEpochThoughTheCheckersHearOfThatLate(t *testing.T) {
	if longtest.Race() && testing.Short() {
		longtest.Only(t)
	}
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, "--vaults=3", "--epoch=15s", "--samples=2", "--policy=probe=1s")
		var deaf atomic.Bool
		hear := func(ctx context.Context, method string, in, out any, cc *grpc.ClientConn, call grpc.UnaryInvoker,
			options ...grpc.CallOption) error {
			if method == replicapb.Replica_Status_FullMethodName && deaf.Load() {
				return status.Error(codes.Unavailable, "no news")
			}
			return call(ctx, method, in, out, cc, options...)
		}
		for _, name := range c.Names("checker") {
			c.SetHooks(name, rpc.Hooks{Dial: []grpc.DialOption{grpc.WithUnaryInterceptor(hear)}})
			c.Restart(name)
		}
		time.Sleep(10*time.Second - c.Elapsed())
		deaf.Store(true)
		c.WaitSealed(1)
		serveAround(t, c, 2*time.Second, func(w http.ResponseWriter, _ *http.Request) { io.WriteString(w, bareChunk) })
		time.Sleep(time.Second)
		deaf.Store(false)
		c.WaitSealed(3)
		for _, e := range c.Reading().Timeline()[1:3] {
			because := c.StandingBetween(e.Start.Add(time.Second), e.End.Add(-time.Second)).Claims.Coverage.Because
			if strings.Contains(because, "no valid receipt") != (e.Epoch == 2) {
				t.Errorf("epoch %d: %s", e.Epoch, because)
			}
		}
	})
}
