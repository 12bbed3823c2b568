package retention

import (
	"fmt"
	"log/slog"
	"testing"
	"time"

	"github.com/tapseal/tapseal/internal/operator/shard"
)

func TestVaultsWithRoomServeBesideFullAndStoppedOnes(t *testing.T) {
	f := newFakeRing(t, 9)
	f.self.Log, f.ring.Load().codes = slog.New(slog.DiscardHandler), shard.CodesFor(9, true)
	f.vaults[0].health.Store(int32(nearlyFull))
	f.vaults[0].outOfSpace.Store(true)
	f.vaults[1].health.Store(int32(unavailable))
	f.updateRefusal()
	if f.Err() != nil || f.OutOfSpace() {
		t.Errorf("with seven vaults that have room: %v", f.Err())
	}

	for _, v := range f.vaults[:5] {
		v.health.Store(int32(unavailable))
		v.outOfSpace.Store(true)
	}
	f.updateRefusal()
	if f.Err() != ErrNearlyFull {
		t.Errorf("with five full vaults: %v", f.Err())
	}
	f.now.Add(3 * stallTicks)
	f.updateRefusal()
	if f.Err() != ErrTooFewVaults {
		t.Errorf("once those are switched off: %v", f.Err())
	}
}

func TestNewWritesDoWithoutStandInsAndLaggards(t *testing.T) {
	f := newFakeRing(t, 9)
	want := func(data int, when string) {
		t.Helper()
		f.ring.Load().findLaggards()
		if shape := f.choosePlacement().shape; shape.Data != data {
			t.Errorf("%s, the code is %v", when, shape)
		}
	}
	lag := func(vaults []*vaultQueue) {
		for _, v := range vaults {
			v.ackedAt, v.lastWait = time.Now().Add(time.Hour), 200*time.Millisecond
		}
	}
	lag(f.vaults[:1])
	want(6, "with one slow vault")
	lag(f.vaults[:2])
	want(4, "with two")
	lag(f.vaults)
	want(6, "when all are slow")
	for i, data := range []int{6, 6, 6, 4, 4, 6} {
		f.vaults[i].refilled.Store(true)
		want(data, fmt.Sprint("with refilled vaults: ", i+1))
	}
	f.vaults[0].standsIn.Store(true)
	want(4, "while an old disk may come back")
}

func TestAWriteIsConfirmedOnlyOnceItCanDoWithoutTheStandIns(t *testing.T) {
	f := newFakeRing(t, 9)
	for _, v := range f.vaults[:4] {
		v.standsIn.Store(true)
	}
	s := &stripe{placement: f.choosePlacement(), outcomes: make([]shardOutcome, 9)}
	for i := range 8 {
		if confirmed, _ := s.note(i, syncedShard); confirmed != (i == 7) {
			t.Errorf("with %d shards, confirmed is %t", i+1, confirmed)
		}
	}
}

// A gateway is ready before its last vault is, and a paced link's first segment can last for a quarter of a minute.
func TestASegmentGivesUpItsDearerCodeOnceTheVaultIsBack(t *testing.T) {
	c := unconnected(t).client
	vaults := c.choosePlacement().vaults
	for _, v := range vaults[1:] {
		v.health.Store(int32(hasSpace))
	}
	s := c.stateAt(c.ring.Load().coded(placement{vaults: vaults}))
	before := s.shouldEnd(c, segmentSize)
	vaults[0].health.Store(int32(hasSpace))
	if after := s.shouldEnd(c, segmentSize); before || !after {
		t.Errorf("with the code %v, it ends before: %t, and after: %t", s.placement.shape, before, after)
	}
}
