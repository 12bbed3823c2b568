package rules_test

import (
	"crypto/ed25519"
	"slices"
	"testing"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/internal/replica/kv"
	"github.com/tapseal/tapseal/test/support/rulestest"
)

// A claim can reach one replica just before its tap's key is replaced, and spread later, in any order with the one that opened the lane.
func TestALanesClaimIsChosenByItsKeyWhicheverCameFirst(t *testing.T) {
	const tap = "tap-0"
	id := wire.LaneID{Tap: tap, Number: 1}
	for _, order := range [][]int{{0, 1}, {1, 0}, {0, 0, 1}, {2, 0, 0, 2, 1, 1}} { // of the claims, by their keys
		w := rulestest.New(t, 1)
		keys := []ed25519.PrivateKey{w.Keys[tap]}
		for range 4 {
			public, key, _ := ed25519.GenerateKey(nil)
			keys = append(keys, key)
			w.Amend(func(terms *wire.Terms) {
				terms.Nodes[slices.IndexFunc(terms.Nodes, func(n wire.Node) bool { return n.Name == tap })].Key = wire.Key(public)
			})
		}
		for i, key := range order {
			claim := &wire.LaneClaim{Lane: id, Nonce: wire.Hash{byte(i)}, Mask: wire.Hash{byte(key)}}
			wire.Sign(w.Accord, claim, tap, keys[key])
			w.Commit(w.State().Save(claim))
		}
		must(t, w.State().CheckKeys())
		w.Commit(kv.Txn{Put: []kv.Entry{{Key: "published/0000000009"}}}) // so that only the last key is in force
		state := w.State()
		if n := state.View.Count("rival/"); n > 2 {
			t.Errorf("after the claims %v, %d rivals are kept", order, n)
		}
		for key := range 4 {
			release := &wire.Release{Lane: id, Index: 7}
			release.MaskIndex(wire.Hash{byte(key)})
			wire.Sign(w.Accord, release, tap, keys[key])
			claimed := slices.Contains(order, key)
			if index := release.IndexWith(state.MaskingClaim(release)); (index == 7) != claimed {
				t.Errorf("after the claims %v, a release by key %d has the index %d", order, key, index)
			}
			if state.ByLanesKey(id, release) != claimed {
				t.Errorf("after the claims %v, that key %d may write the lane is not %v", order, key, claimed)
			}
		}
	}
}
