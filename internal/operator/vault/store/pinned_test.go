package store

import (
	"errors"
	"os"
	"slices"
	"testing"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/internal/operator/shard"
)

func TestAnIndexWhoseFileIsGoneIsALossAndDoesNotStay(t *testing.T) {
	dir := t.TempDir()
	s, h := open(t, dir), shard.Shard{Limit: 1, Shape: shard.ShapeFor(9), Data: []byte("text")}
	err := s.Put(h.Append(nil))
	s.Close()
	if err := errors.Join(err, os.Remove(s.path(s.files[0], shardsSuffix))); err != nil {
		t.Fatal(err)
	}
	losses := open(t, dir).Stats().Losses
	if report, err := Check(dir); err != nil || len(report.Damage) > 0 || losses != 1 {
		t.Errorf("it counts %d losses, and the check gives %v, %v", losses, report.Damage, err)
	}
}

func TestARecipeThatNeverExpiresPinsOnlyItsSources(t *testing.T) {
	s, stalled := open(t, t.TempDir()), wire.LaneID{Tap: "stalled", Number: 1}
	for block, h := range []shard.Shard{{Born: 1}, {Born: 3}, {Born: 4, Needs: 3}, {Born: 10}, {Born: 20}} {
		h.Block, h.Limit, h.Shape, h.Data = uint64(block), 1, shard.ShapeFor(9), []byte("text")
		h.Segment = shard.Segment{Stream: shard.Stream{Conn: stream.Conn, Kind: shard.Shared}, Start: h.Block}
		if h.Needs > 0 {
			h.Segment.Stream.Conn.Lane = stalled
		}
		if err := s.Put(h.Append(nil)); err != nil {
			t.Fatal(err)
		}
		s.FinishFiles()
	}
	oldest := func(lane wire.LaneID) uint64 { return map[bool]uint64{false: 9}[lane == stalled] }
	s.RaiseFloor(15, oldest)
	_, err := s.Prune(oldest)
	var left []uint64
	for _, f := range s.files {
		left = append(left, f.number-FirstLarge)
	}
	if err != nil || !slices.Equal(left, []uint64{1, 2, 4}) {
		t.Errorf("the files %v are left: %v", left, err)
	}
}
