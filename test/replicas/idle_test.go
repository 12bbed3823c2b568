package replicas

import (
	"context"
	"path"
	"sync"
	"testing"
	"time"

	"google.golang.org/grpc"

	"github.com/tapseal/tapseal/core/rpc"
	"github.com/tapseal/tapseal/test/bubble"
)

// startIdle starts a cluster whose first epoch outlasts the test, and waits until it is at rest. The function that it
// returns lets ten seconds pass, and gives the calls a second of each method.
func startIdle(t *testing.T) (*bubble.Cluster, func() map[string]float64) {
	c := bubble.New(t, "--replicas=4", "--taps=2", "--vaults=3", "--epoch=5m", "--policy=probe=1m")
	var mu sync.Mutex
	calls := map[string]float64{}
	count := func(
		ctx context.Context, method string, in, out any, c *grpc.ClientConn, call grpc.UnaryInvoker, o ...grpc.CallOption,
	) error {
		mu.Lock()
		calls[path.Base(method)] += 0.1
		mu.Unlock()
		return call(ctx, method, in, out, c, o...)
	}
	take := func() (taken map[string]float64) {
		mu.Lock()
		defer mu.Unlock()
		taken, calls = calls, map[string]float64{}
		return taken
	}
	for _, name := range c.Names("tap", "vault", "replica") {
		c.SetHooks(name, rpc.Hooks{Dial: []grpc.DialOption{grpc.WithChainUnaryInterceptor(count)}})
	}
	c.Restart(c.Names()...)
	c.WaitReady(c.Names()...)
	time.Sleep(5 * time.Second)
	return c, func() map[string]float64 {
		take()
		time.Sleep(10 * time.Second)
		return take()
	}
}

func TestAnIdleClusterMakesFewCalls(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		_, measure := startIdle(t)
		calls := measure()
		for method, most := range map[string]float64{"StandBy": 16, "Stored": 3, "Inventory": 6, "Ask": 45, "Saved": 135} {
			if calls[method] == 0 || calls[method] > most {
				t.Errorf("%s is called %.0f times a second; want 1 to %.0f", method, calls[method], most)
			}
		}
	})
}

func TestAClusterAtRestNoticesSilentNodesPromptly(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c, _ := startIdle(t)
		margin := c.Metric("vault-1", "vault_loss_margin")
		c.Pause("tap-0", "vault-0")
		time.Sleep(1450 * time.Millisecond) // a second of silence, and two ticks
		for _, name := range c.Names("replica") {
			if c.Metric(name, "replica_links_in_gap") != 1 {
				t.Errorf("%s has not noticed the silent link", name)
			}
		}
		time.Sleep(1600 * time.Millisecond)
		if c.Metric("vault-1", "vault_loss_margin") != margin-1 {
			t.Error("a vault still counts on a peer that has hung for three seconds")
		}
	})
}
