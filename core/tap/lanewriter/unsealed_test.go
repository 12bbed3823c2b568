package lanewriter

import (
	"bytes"
	"context"
	"math/rand/v2"
	"testing"
	"testing/synctest"

	pb "github.com/tapseal/tapseal/core/proto/replicapb"
	"github.com/tapseal/tapseal/core/quorum"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/test/support/nodetest"
	"github.com/tapseal/tapseal/test/support/sim"
)

// Seals come at random, and some leave nothing unsealed. The file is appended to after some, and replaced after others.
func TestTheFileHasEveryUnsealedRecordAndStaysSmall(t *testing.T) {
	sim.Test(t, func(t *testing.T) {
		self, rng := nodetest.New(t, nil).Self("tap-0"), rand.New(rand.NewPCG(1, 2))
		claim := wire.LaneClaim{Lane: wire.LaneID{Tap: self.Name, Number: 1}}
		self.Sign(&claim)
		ctx, stop := context.WithCancel(t.Context())
		defer stop()
		u := LoadUnsealed(self)
		go u.Run(ctx)
		u.Begin(claim, 0)
		var all []byte
		ends := []uint64{0}
		for sealed := 0; len(all) < 3*maxSealed; {
			for range 1 + rng.IntN(12) {
				records := bytes.Repeat([]byte{byte(len(ends))}, (1+rng.IntN(3000))*wire.RecordSize)
				u.add(claim.Lane, []byte("head"), records)
				all, ends = append(all, records...), append(ends, uint64((len(all)+len(records))/wire.RecordSize))
				if rng.IntN(2) == 0 {
					synctest.Wait()
				}
			}
			sealed = max(sealed, len(ends)-1-rng.IntN(4))
			u.Forget(&wire.Seal{Cut: []wire.Entry{{Head: wire.Head{Lane: claim.Lane, Size: ends[sealed]}}}})
			size := ends[len(ends)-1]
			nodetest.Eventually(t, "a sync", func() bool { synced, _ := u.progress(claim.Lane); return synced == size })
			synctest.Wait()
			if data, err := self.Machine.ReadFile(u.path()); err != nil || len(data) > maxSealed+6<<20 {
				t.Fatalf("the file has %d bytes: %v", len(data), err)
			}
			if ends[sealed] == size {
				continue
			}
			for name, kept := range map[string]*Unsealed{"while it runs": u, "after a restart": LoadUnsealed(self)} {
				lanes := kept.Kept(quorum.LaneSize{}, &pb.WantedRecords{Lane: 1, From: ends[sealed], Size: size})
				if len(lanes) != 1 || lanes[0].Size != size || !bytes.Equal(lanes[0].Records, all[ends[sealed]*wire.RecordSize:]) {
					t.Fatalf("%s, it lacks some of the records from %d to %d", name, ends[sealed], size)
				}
			}
		}
	})
}

func TestATapThatStopsMarksTheEndOfItsRecordsAndStillReadsThem(t *testing.T) {
	sim.Test(t, func(t *testing.T) {
		self := nodetest.New(t, nil).Self("tap-0")
		claim := wire.LaneClaim{Lane: wire.LaneID{Tap: self.Name, Number: 1}}
		self.Sign(&claim)
		ctx, stop := context.WithCancel(t.Context())
		u := LoadUnsealed(self)
		u.Begin(claim, 0)
		u.add(claim.Lane, []byte("head"), make([]byte, wire.RecordSize))
		stop()
		u.Run(ctx)
		data, err := self.Machine.ReadFile(u.path())
		if err != nil || !bytes.HasPrefix(data[min(int(u.end.End)+StopGap, len(data)):], []byte(StopMark)) {
			t.Error("it left no mark:", err)
		}
		if lanes := LoadUnsealed(self).Kept(quorum.LaneSize{}, nil); len(lanes) != 1 || lanes[0].Size != 1 {
			t.Error("after a restart it has", lanes)
		}
	})
}
