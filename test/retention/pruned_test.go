package retention

import (
	"context"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/tapseal/tapseal/core/rpc"
	"github.com/tapseal/tapseal/test/bubble"
	"github.com/tapseal/tapseal/test/support/longtest"
)

// The tap then goes on naming its last frame, which the vaults have pruned.
func TestNothingIsCalledLostWhileARestartedTapGetsNoSeal(t *testing.T) {
	longtest.Only(t)
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, "--taps=1", "--epoch=2s", "--samples=2", "--policy=probe=1000h")
		c.Chat(2)
		bubble.Eventually(t, "empty disks", func() bool { return total(c, "vault", "vault_bytes") == 0 })
		var starved atomic.Bool
		starved.Store(true)
		starve := func(ctx context.Context, method string, req, reply any, conn *grpc.ClientConn, call grpc.UnaryInvoker, o ...grpc.CallOption) error {
			if starved.Load() && strings.HasSuffix(method, "/Seal") {
				return status.Error(codes.Unavailable, "starved")
			}
			return call(ctx, method, req, reply, conn, o...)
		}
		c.SetHooks("tap-0", rpc.Hooks{Dial: []grpc.DialOption{grpc.WithChainUnaryInterceptor(starve)}})
		c.Stop("office-0")
		restarted := append(c.Names("vault")[:4], "tap-0")
		c.Kill(restarted...)
		c.Restart(restarted...)
		time.Sleep(20 * time.Second)
		if strings.Contains(c.Log("vault"), "data is lost") {
			t.Error("a vault says that data is lost")
		}
		starved.Store(false)
		c.Restart("office-0")
		c.WaitReady("vault")
		c.WaitAnswer("tap-0", greeting)
	})
}
