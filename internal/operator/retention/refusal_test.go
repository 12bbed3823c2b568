package retention

import (
	"log/slog"
	"testing"

	"github.com/tapseal/tapseal/internal/operator/shard"
)

func TestVaultsWithRoomServeBesideFullAndStoppedOnes(t *testing.T) {
	f := newFakeRing(t, 9)
	f.self.Log, f.ring.Load().codes = slog.New(slog.DiscardHandler), shard.CodesFor(9, true)
	f.vaults[0].health.Store(int32(nearlyFull))
	f.vaults[0].outOfSpace.Store(true)
	f.vaults[1].health.Store(int32(unavailable))
	if f.updateRefusal(); f.Err() != nil || f.OutOfSpace() {
		t.Errorf("with seven vaults that have room: %v", f.Err())
	}

	for _, v := range f.vaults[:5] {
		v.health.Store(int32(unavailable))
		v.outOfSpace.Store(true)
	}
	if f.updateRefusal(); f.Err() != ErrNearlyFull {
		t.Errorf("with five full vaults: %v", f.Err())
	}
	f.now.Add(3 * stallTicks)
	if f.updateRefusal(); f.Err() != ErrTooFewVaults {
		t.Errorf("once those are switched off: %v", f.Err())
	}
}
