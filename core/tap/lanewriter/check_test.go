package lanewriter

import (
	"bytes"
	"testing"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/test/support/nodetest"
)

func TestATapsCheckOfItsOwnHeadsAgreesWithEverybodyElses(t *testing.T) {
	cluster := nodetest.New(t, nodetest.Counts{wire.Tap: 2})
	tap, other := cluster.Self("tap-0"), cluster.Self("tap-1")
	checker, accord := newHeadChecker(tap.Key), cluster.Accord
	want := func(valid bool, what string, h *wire.Head) {
		t.Helper()
		if own, usual := checker.verify(accord, h), h.Verify(accord); (own == nil) != valid || (usual == nil) != valid {
			t.Fatalf("%s: the tap finds %v, and others %v", what, own, usual)
		}
	}
	signed := func(lane, signer string, key []byte) *wire.Head {
		h := &wire.Head{Lane: wire.LaneID{Tap: lane, Number: 1}, Size: 7}
		wire.Sign(accord, h, signer, key)
		return h
	}
	sound := signed("tap-0", "tap-0", tap.Key)
	want(true, "the first head", sound)
	want(true, "a later one", sound)
	for bit := range 8 * len(wire.Marshal(sound)) {
		data, spoiled := wire.Marshal(sound), new(wire.Head)
		data[bit/8] ^= 1 << (bit % 8)
		if wire.Unmarshal(data, spoiled) == nil {
			want(false, "a head with a flipped bit", spoiled)
		}
	}
	for i := range tap.Key {
		key := bytes.Clone(tap.Key)
		key[i] ^= 8
		want(false, "a key with a flipped bit", signed("tap-0", "tap-0", key))
	}
	want(false, "another's lane", signed("tap-1", "tap-0", tap.Key))
	want(false, "another's name", signed("tap-1", "tap-1", tap.Key))

	checker = newHeadChecker(other.Key) // as if the key had been spoiled before it was copied
	for range 2 {
		want(false, "the checker's own key, which is not the accord's", signed("tap-0", "tap-0", other.Key))
		want(true, "the accord's key", sound)
	}
}
