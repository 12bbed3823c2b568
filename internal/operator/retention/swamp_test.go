package retention_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/internal/operator/retention"
	"github.com/tapseal/tapseal/test/support/knownbug"
	"github.com/tapseal/tapseal/test/support/longtest"
	"github.com/tapseal/tapseal/test/support/nodetest"
	"github.com/tapseal/tapseal/test/support/sim"
	"github.com/tapseal/tapseal/test/support/vaulttest"
)

func inThreeRacks(terms *wire.Terms) {
	for i := range terms.Nodes {
		if n := &terms.Nodes[i]; n.Role == wire.Vault {
			n.Rack = fmt.Sprint("rack-", i%3)
		}
	}
}

// hookedLink returns a link through a new gateway, whose messages to the vaults pass through a hook.
func hookedLink(t *testing.T, ring *vaulttest.Ring, lane uint64,
	hook func(vault string, m proto.Message, post func(...proto.Message)),
) *vaulttest.Link {
	self := ring.Self("gateway-0")
	self.RPC.Hooks.Post = hook
	c, err := retention.NewClient(t.Context(), self)
	if err != nil {
		t.Fatal(err)
	}
	nodetest.Eventually(t, "the vaults to greet", func() bool {
		return ring.MetricOf(self, "retention_vaults_storing") == wideRing && c.Err() == nil
	})
	return ring.Link(c, lane)
}

// exchangeFor retains a whole exchange in each period, and returns how long each took.
func exchangeFor(t *testing.T, l *vaulttest.Link, length, period time.Duration) (waits []time.Duration) {
	for origin := time.Now(); time.Since(origin) < length; {
		began := time.Now()
		number, _ := l.Ask([]byte("question"))
		if err := l.Send(l.Piece(number, "answer", wire.Stop)).Wait(t.Context()); err != nil {
			t.Error(err)
		}
		waits = append(waits, time.Since(began))
		time.Sleep(period - time.Since(origin)%period)
	}
	return waits
}

// A host takes messages one at a time, as a machine does that is bound by its rate of packets.
type host struct {
	mean time.Duration // for each message
	mu   sync.Mutex
	free time.Time
}

func (h *host) after(deliver func()) {
	h.mu.Lock()
	defer h.mu.Unlock()
	wait := max(0, time.Until(h.free)) + 1 + time.Duration(rand.ExpFloat64()*float64(h.mean))
	h.free = time.Now().Add(wait)
	time.AfterFunc(wait, deliver)
}

// An even share would keep two neighbours busy all of the time, and each of the others over half of it. So gateways
// must neither stay on the slow vaults nor all leave them.
func TestGatewaysSpareSlowVaultsWithoutSwampingTheOthers(t *testing.T) {
	longtest.Only(t)
	sim.Test(t, func(t *testing.T) {
		const gateways, period = 64, 32 * time.Millisecond
		// Segments then last as long as a busy link's.
		shortEpochs := func(terms *wire.Terms) { terms.Policy.Epoch.Duration = 10 * time.Second }
		ring, hosts := vaulttest.Start(t, wideRing, inThreeRacks, shortEpochs), map[string]*host{}
		for i := range wideRing {
			hosts[fmt.Sprint("vault-", i)] = &host{mean: 520 * time.Microsecond}
		}
		hosts["vault-10"].mean, hosts["vault-11"].mean = time.Millisecond, time.Millisecond
		viaHost := func(peer string, m proto.Message, post func(...proto.Message)) {
			if h := hosts[peer]; h != nil {
				h.after(func() { post(m) })
			}
		}
		waits := make([][]time.Duration, gateways)
		var running sync.WaitGroup
		for i := range waits {
			l := hookedLink(t, ring, uint64(i+1), viaHost)
			running.Go(func() {
				time.Sleep(rand.N(period))
				exchangeFor(t, l, 15*time.Second, period)
				waits[i] = exchangeFor(t, l, 30*time.Second, period)
			})
		}
		running.Wait()
		all := slices.Concat(waits...)
		slices.Sort(all)
		t.Log("p50, p90 and p99:", all[len(all)/2], all[len(all)*9/10], all[len(all)*99/100])
		var broken error
		if all[len(all)*9/10] > 6*time.Millisecond {
			broken = errors.New("a tenth of the frames waited for a swamped vault")
		}
		knownbug.MayShow(t, broken, "swamped vault")
	})
}
