package store

import (
	"math"
	"slices"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/internal/operator/shard"
	"github.com/tapseal/tapseal/proto/vaultpb"
)

// This file has a store's part in the three rules that keep shared segments (see shard/shared.go).

// A floor says which shared segments stay although their own exchanges have expired. Store.mu guards it.
type floor struct {
	born    uint64 // those stay that were born in this epoch or later; it is 0 until RaiseFloor is called
	highest uint64 // that born has been
	falls   uint64 // see Stats
	arrived uint64 // the lowest Needs of the recipes that were indexed since RaiseFloor last began
	oldest  func(wire.LaneID) uint64
}

// heed lowers the floor to what a newly indexed segment needs, unless that has expired.
func (l *floor) heed(stream shard.Stream, h *vaultpb.IndexEntry) {
	if h.Needs == 0 || l.oldest == nil || h.Limit <= l.oldest(stream.Conn.Lane) {
		return
	}
	l.arrived = min(l.arrived, h.Needs)
	if h.Needs < l.born {
		l.born = h.Needs
		l.falls++
	}
}

// RaiseFloor lets [Store.Prune] remove the shared segments that were born before an epoch, as far as no unexpired
// recipe may need them. oldest is as for Prune. The store goes on calling it afterwards, from any goroutine.
func (s *Store) RaiseFloor(horizon uint64, oldest func(wire.LaneID) uint64) {
	s.maintenance.Lock()
	defer s.maintenance.Unlock()
	s.mu.Lock()
	s.floor.arrived, s.floor.oldest = math.MaxUint64, oldest
	files, was := slices.Clone(s.files), s.floor.born
	s.mu.Unlock()
	for i, born := 0, uint64(0); i < len(files) && horizon > was; i++ {
		horizon = min(horizon, s.needsOf(files[i], oldest, &born))
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.floor.born = max(s.floor.born, min(horizon, s.floor.arrived))
	s.floor.highest = max(s.floor.highest, s.floor.born)
}

// needsOf returns at most the lowest Needs of a file's unexpired recipes. born is the highest Born in the files before
// it, and is raised to cover this one.
func (s *Store) needsOf(f *file, oldest func(wire.LaneID) uint64, born *uint64) uint64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	lowest := uint64(math.MaxUint64)
	if s.mayHideShards(f) && *born > 0 { // A hidden recipe came after those files, from a gateway that may have lagged.
		lowest = *born - min(*born, shard.MaxLife+1)
	}
	for stream, span := range f.spans {
		*born = max(*born, span.born)
		if len(span.needs) == 0 {
			continue
		}
		watermark := oldest(stream.Conn.Lane)
		for _, n := range span.needs {
			if n.limit > watermark {
				lowest = min(lowest, n.born)
			}
		}
	}
	return lowest
}

// Holds reports whether the store has a shard of each of some shared segments. Call it once a recipe that needs them
// has been stored, and they will stay for as long as the recipe does. It reads nothing from the disk.
func (s *Store) Holds(sources []shard.Segment) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	var files []fileSection // with the section of the latest source, which is usually that of the next
	for i, source := range sources {
		if name := sectionOf(source); i == 0 || name != sectionOf(sources[i-1]) {
			files = s.filesBySection[name]
		}
		holds := func(f fileSection) bool { return f.section.blocks.has(source.Start) && f.dependable() }
		if !slices.ContainsFunc(files, holds) {
			return false
		}
	}
	return true
}
