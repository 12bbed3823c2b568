package tap

import (
	"testing"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/test/support/nodetest"
)

func TestATapThatStartsLaterTakesNoShareOfTheQuotaUntilThen(t *testing.T) {
	c := nodetest.New(t, map[wire.Role]int{wire.Tap: 1}, func(terms *wire.Terms) {
		terms.Policy.VolumeRequests, terms.Policy.VolumeBytes = 100, 1e5
	})
	size := func(a *wire.Accord, sealed uint64) float64 {
		var q quota
		q.set(a, "tap-0", &wire.Seal{Epoch: sealed}, sealed+1)
		return q.buckets[wire.ByRequest].size
	}
	for range 4 { // so that the next applies from epoch 6
		c.Amend(func(terms *wire.Terms) { terms.Policy.RestartBudget++ })
	}
	alone := size(c.Accord, 1)
	a := c.Amend(func(terms *wire.Terms) {
		tap, _ := c.Accord.Own().Node("tap-0")
		tap.Name, tap.Key, tap.Addr, tap.Public = "tap-1", wire.Key{1}, "new:1", "http://new:2"
		terms.Nodes = append(terms.Nodes, tap)
	})
	if size(a, 1) != alone || size(a, 4) != alone/2 {
		t.Errorf("a quota of %v is %v long before, and %v just before", alone, size(a, 1), size(a, 4))
	}
}
