package replica

import (
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/config"
	"github.com/tapseal/tapseal/core/quorum"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/internal/accord"
	"github.com/tapseal/tapseal/test/support/sim"
)

// Each of two pages vouches second for one of a replaced key's claims. The later claim has no place without the earlier.
func TestPagesThatVouchAtOnceLoseNoLaneClaim(t *testing.T) {
	sim.Test(t, func(t *testing.T) {
		c := newClusterOfFour(t)
		c.awaitReady()
		var claims [][]byte
		for n := range uint64(2) {
			claim := &wire.LaneClaim{Lane: wire.LaneID{Tap: "tap-0", Number: n + 1}}
			c.Sign(claim, "tap-0")
			claims = append(claims, wire.Marshal(claim))
		}
		m := &wire.Amendment{Number: 1, From: c.status().Sealed + 3, Terms: *c.Accord.Latest()}
		m.Terms.Nodes = slices.Clone(m.Terms.Nodes)
		tap := slices.IndexFunc(m.Terms.Nodes, func(n wire.Node) bool { return n.Name == "tap-0" })
		m.Terms.Nodes[tap].Key = config.Secrets{Signing: wire.Key{1}}.Public()
		m.Agree(c.Accord, c.Secrets[accord.OperatorName].SigningKey())
		c.Sign(m, "office-0")
		must(t, c.office.Amend(c.ctx, m))
		c.await(func(s quorum.Status) bool { return s.Published >= m.From })

		slow := c.restartLiar(Options{Forget: func(f wire.Fact) bool {
			if claim, ok := f.(*wire.LaneClaim); ok && claim.Lane.Number == 1 {
				time.Sleep(10 * time.Millisecond)
			}
			return false
		}})
		must(t, slow.copier.savePage(c.ctx, "replica-1", claims[:1]))
		var other sync.WaitGroup
		other.Go(func() { must(t, slow.copier.savePage(c.ctx, "replica-2", claims)) })
		time.Sleep(time.Millisecond)
		must(t, slow.copier.savePage(c.ctx, "replica-1", claims[1:]))
		other.Wait()
		if got := slow.local().LatestLane("tap-0"); got != 2 {
			t.Errorf("the replica has the claims up to lane %d", got)
		}
	})
}
