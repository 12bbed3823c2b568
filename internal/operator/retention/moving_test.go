package retention_test

import (
	"slices"
	"sync"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/internal/operator/retention"
	"github.com/tapseal/tapseal/internal/operator/shard"
	"github.com/tapseal/tapseal/proto/vaultpb"
	"github.com/tapseal/tapseal/test/support/nodetest"
	"github.com/tapseal/tapseal/test/support/sim"
	"github.com/tapseal/tapseal/test/support/vaulttest"
)

const wideRing = 18

// exchangeVia retains a whole exchange in each period, through a new gateway whose messages pass through a hook.
func exchangeVia(t *testing.T, ring *vaulttest.Ring, exchanges int, period time.Duration,
	hook func(vault string, m proto.Message, post func(...proto.Message)),
) {
	self := ring.Self("gateway-0")
	self.RPC.Hooks.Post = hook
	c, err := retention.NewClient(t.Context(), self)
	if err != nil {
		t.Fatal(err)
	}
	nodetest.Eventually(t, "the vaults to greet", func() bool {
		return int(ring.MetricOf(self, "retention_vaults_storing")) == len(ring.All()) && c.Err() == nil
	})
	l := ring.Link(c, 1)
	for range exchanges {
		number, _ := l.Ask(make([]byte, 40<<10)) // so that segments of requests end before those of frames
		if err := l.Send(l.Piece(number, "answer", wire.Stop)).Wait(t.Context()); err != nil {
			t.Fatal(err)
		}
		time.Sleep(period)
	}
}

func TestAGatewayHearsHowLongOthersWaitForEachVault(t *testing.T) {
	sim.Test(t, func(t *testing.T) {
		const slow = 3 * time.Millisecond
		ring := vaulttest.Start(t, 4)
		idle := ring.Client()
		exchangeVia(t, ring, 500, 2*slow, func(vault string, m proto.Message, post func(...proto.Message)) {
			if vault == "vault-1" {
				time.AfterFunc(slow, func() { post(m) })
			} else {
				post(m)
			}
		})
		if d := idle.Delays(); d[1] < slow*3/4 || d[1] > 2*slow || max(d[0], d[2], d[3]) > slow/2 {
			t.Errorf("it has heard %v", d)
		}
	})
}

func TestAFrameAndItsRequestsGoToTheSameVaultsAsTheGatewayMoves(t *testing.T) {
	sim.Test(t, func(t *testing.T) {
		const frames = 300
		var mu sync.Mutex
		messages, used := 0, map[string]bool{}
		hasData := func(encoded []byte) bool {
			s, _, _ := shard.Parse(encoded)
			return len(s.Data) > 0
		}
		count := func(vault string, m proto.Message, post func(...proto.Message)) {
			post(m)
			mu.Lock()
			defer mu.Unlock()
			if m, ok := m.(*vaultpb.Shards); ok && slices.ContainsFunc(m.Shards, hasData) {
				messages, used[vault] = messages+1, true
			}
		}
		exchangeVia(t, vaulttest.Start(t, wideRing), frames, 250*time.Millisecond, count)
		mu.Lock()
		defer mu.Unlock()
		if messages > frames*shard.Widest*104/100 || len(used) <= shard.Widest {
			t.Errorf("%d frames took %d messages, to %d vaults", frames, messages, len(used))
		}
	})
}
