package vault

import (
	"math/rand/v2"
	"testing"

	"github.com/tapseal/tapseal/core/proto/replicapb"
	"github.com/tapseal/tapseal/test/support/disktest"
)

// The vault prunes an epoch as soon as it has noted it.
func TestTheNoteOfASettledEpochOutlivesAPowerCut(t *testing.T) {
	for seed := range uint64(100) {
		folder := disktest.New()
		before, after := &committedSaver{folder: folder}, &committedSaver{folder: folder}
		for epoch := range byte(3) {
			before.permit.Store(&replicapb.Data{Data: []byte{epoch + 1}})
			before.seal.Store(&replicapb.Data{Data: []byte{epoch + 1}})
			before.save(uint64(epoch+1), new(committed))
		}
		folder.LosePower(rand.New(rand.NewPCG(seed, 0)))
		after.load(new(committed))
		if permit := after.permit.Load().GetData(); after.epoch != 3 || string(permit) != "\x03" {
			t.Fatalf("seed %d: the vault has epoch %d, and the permit %q", seed, after.epoch, permit)
		}
		if seal := after.seal.Load().GetData(); string(seal) != "\x03" {
			t.Fatalf("seed %d: the vault has the seal %q", seed, seal)
		}
	}
}
