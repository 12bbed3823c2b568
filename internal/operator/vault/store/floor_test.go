package store

import (
	"os"
	"testing"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/internal/operator/shard"
)

func TestAHiddenRecipeKeepsItsSourceUntilItsFileIsOutlived(t *testing.T) {
	dir, packs := t.TempDir(), shard.Stream{Conn: stream.Conn, Kind: shard.Shared}
	var s *Store
	for block, h := range []shard.Shard{{Born: 1}, {Born: 6}, {Born: 10}, {Born: 10, Needs: 6}} {
		h.Block, h.Limit, h.Shape, h.Data = uint64(block), uint64(block+1), shard.ShapeFor(9), []byte("text")
		h.Segment, s = shard.Segment{Stream: packs, Start: h.Block}, open(t, dir)
		if err := s.Put(h.Append(nil)); err != nil {
			t.Fatal(err)
		}
		s.Close()
	}
	if err := os.WriteFile(s.path(s.files[3], shardsSuffix), make([]byte, 1000), 0o600); err != nil {
		t.Fatal(err)
	}
	for run, want := range []int{3, 3, 0} {
		s = open(t, dir)
		s.OpenedBefore(uint64(22 + run))
		s.Outlive(uint64(20 + run))
		s.RaiseFloor(17, func(wire.LaneID) uint64 { return 3 })
		if err := prune(s, 3); err != nil || s.Stats().Files != want {
			t.Errorf("run %d leaves %d files, and not %d: %v", run, s.Stats().Files, want, err)
		}
		s.Close()
	}
}

// Repair may bring recipes in any order.
func TestTheFloorFollowsEachRecipeOfAFile(t *testing.T) {
	dir, packs := t.TempDir(), shard.Stream{Conn: stream.Conn, Kind: shard.Shared}
	s, needs := open(t, dir), []uint64{2, 4, 2, 3, 6, 0}
	for _, block := range []uint64{2, 5, 0, 4, 1, 3} {
		h := shard.Shard{Segment: shard.Segment{Stream: packs, Start: block}, Block: block, Limit: block + 1}
		h.Born, h.Needs, h.Shape, h.Data = 6, needs[block], shard.ShapeFor(9), []byte("text")
		if err := s.Put(h.Append(nil)); err != nil {
			t.Fatal(err)
		}
	}
	wantFloors := func(s *Store) {
		defer s.Close()
		for oldest, want := range []uint64{2, 2, 2, 3, 6, 9} {
			s.RaiseFloor(9, func(wire.LaneID) uint64 { return uint64(oldest) })
			if floor := s.Stats().Floor; floor != want {
				t.Errorf("from exchange %d on, the floor is %d, and not %d", oldest, floor, want)
			}
		}
	}
	wantFloors(s)
	wantFloors(open(t, dir))
}

// Repair would otherwise write the mark again, and so list it to the peers again, without end.
func TestASharedSegmentsEndMarkCountsInALaterFile(t *testing.T) {
	dir, segment := t.TempDir(), shard.Segment{Stream: shard.Stream{Conn: stream.Conn, Kind: shard.Shared}}
	for _, data := range [][]byte{[]byte("text"), nil} {
		s, h := open(t, dir), shard.Shard{Segment: segment, Limit: 1, Born: 1, Shape: shard.ShapeFor(9), Data: data}
		if err := s.Put(h.Append(nil)); err != nil {
			t.Fatal(err)
		}
		if blocks, ended := s.Held(segment, 0); len(blocks) != 1 || ended != (data == nil) {
			t.Errorf("with %d files, it holds the blocks %v, and the mark (%t)", s.Stats().Files, blocks, ended)
		}
		s.Close()
	}
}
