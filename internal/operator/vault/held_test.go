package vault

import (
	"errors"
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/internal/disk"
	"github.com/tapseal/tapseal/internal/operator/shard"
	"github.com/tapseal/tapseal/internal/operator/vault/repair"
)

// The hold grows, so the settled epochs move on while none is released.
func TestEachSettledEpochGetsNewFilesAndANewBirth(t *testing.T) {
	var l localStore
	if err := l.open(disk.Folder(t.TempDir()), 1); err != nil {
		t.Fatal(err)
	}
	defer l.store.Close()
	for epoch := range uint64(3) {
		l.watermarks.noteSettled(epoch)
		_, err := l.prune(time.Minute, func(uint64) {})
		h := shard.Shard{Block: epoch, Limit: 9, Shape: shard.ShapeFor(1), Data: []byte("text")}
		if err := errors.Join(err, l.store.Put(h.Append(nil))); err != nil {
			t.Fatal(err)
		}
	}
	if files, born := l.store.Stats().Files, l.watermarks.oldestEpoch(); files != 3 || born != 3 {
		t.Errorf("three epochs' text is in %d files, and a pack would be born in epoch %d", files, born)
	}
}

func TestARestartedTapsLostFrameStopsWritesOnlyUntilItIsAudited(t *testing.T) {
	v, lane := new(Vault), wire.LaneID{Tap: "tap-0", Number: 1}
	v.provisional.Store(true)
	v.vetted.Store(true)
	v.repairState.Store(&repair.State{HeldShort: true})
	v.earlier.frames = map[lastFrame]frameState{{lane: lane}: {goneSince: time.Now()}}
	before := v.withholding()
	v.audited.advance(&wire.Seal{Epoch: 1, Latest: []wire.LaneID{{Tap: lane.Tap, Number: 2}}})
	if !before || v.withholding() {
		t.Errorf("it withholds before the audit (%t), and after it (%t)", before, v.withholding())
	}
}
