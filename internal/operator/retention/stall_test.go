package retention

import (
	"testing"

	"github.com/tapseal/tapseal/proto/vaultpb"
)

// A vault whose disk hangs still sends an Ack whenever its estimate of delay fades, or an epoch is settled.
func TestNewsFromAVaultThatSyncsNothingIsNoProgress(t *testing.T) {
	f := newFakeRing(t, 18)
	v := f.vaults[0]
	v.large = f.vaults[1]
	v.sent = []queuedShard{{stripe: &stripe{}}}
	v.sent[0].stripe.resolved.Store(true)
	hear := func(ack *vaultpb.Ack) {
		if err := v.acknowledged(nil, 0, ack); err != nil {
			t.Fatal(err)
		}
	}
	for range 2 * stallTicks {
		now := f.now.Add(1)
		v.expire(now)
		hear(&vaultpb.Ack{DelayMicros: uint32(now)})
		if stalled := v.overall() == unavailable; stalled != (now > stallTicks) {
			t.Fatalf("after %d ticks, the vault counts as stalled (%t)", now, stalled)
		}
	}
	hear(&vaultpb.Ack{Synced: 1})
	if v.overall() != hasSpace {
		t.Error("the vault still counts as stalled after a sync")
	}
}
