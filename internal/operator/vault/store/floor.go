package store

import (
	"cmp"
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
	// pinned are kept although they begin below born. So one lane whose recipes never expire pins only their sources.
	pinned  []births
	arrived []births // what the recipes need that were indexed since RaiseFloor last began
	oldest  func(wire.LaneID) uint64
}

// births are the epochs from first to last, as values of Born.
type births struct{ first, last uint64 }

// bornLater is by how many epochs a source may be younger than a recipe of data format 4, whose gateway lagged.
const bornLater = 2

// keeps reports whether the segments of any of some epochs stay.
func (l *floor) keeps(b births) bool {
	overlaps := func(p births) bool { return p.first <= b.last && b.first <= p.last }
	return b.last >= l.born || slices.ContainsFunc(l.pinned, overlaps)
}

// Keeps reports whether the shared segments that were born in an epoch stay although their exchanges have expired.
func (s *Store) Keeps(born uint64) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.floor.keeps(births{born, born})
}

// joined returns the same epochs in order, and in as few ranges as possible.
func joined(ranges []births) (all []births) {
	slices.SortFunc(ranges, func(a, b births) int { return cmp.Compare(a.first, b.first) })
	for _, b := range ranges {
		if n := len(all) - 1; n >= 0 && max(b.first, 1)-1 <= all[n].last {
			all[n].last = max(all[n].last, b.last)
		} else {
			all = append(all, b)
		}
	}
	return all
}

// heed lowers the floor to what a newly indexed segment needs, unless that has expired.
func (l *floor) heed(stream shard.Stream, h *vaultpb.IndexEntry) {
	if h.Needs == 0 || l.oldest == nil || h.Limit <= l.oldest(stream.Conn.Lane) {
		return
	}
	needed := births{h.Needs, max(h.Needs, h.Born) + bornLater}
	covers := func(p births) bool { return p.first <= needed.first && needed.last <= p.last }
	if !slices.ContainsFunc(l.arrived, covers) {
		l.arrived = append(l.arrived, needed)
	}
	if slices.ContainsFunc(l.pinned, covers) {
		return
	}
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
	s.floor.arrived, s.floor.oldest = nil, oldest
	files, settled := slices.Clone(s.files), horizon <= s.floor.born && len(s.floor.pinned) == 0
	s.mu.Unlock()
	if settled {
		return
	}
	var needed []births
	var born uint64
	for _, f := range files {
		needed = joined(append(needed, s.needsOf(f, oldest, &born)...))
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	horizon = max(horizon, s.floor.born)
	needed = joined(slices.Concat(needed, s.floor.arrived, []births{{horizon, math.MaxUint64}}))
	s.floor.born = max(s.floor.born, needed[len(needed)-1].first)
	s.floor.pinned = slices.DeleteFunc(needed, func(b births) bool { return b.first >= s.floor.born })
	s.floor.highest = max(s.floor.highest, s.floor.born)
}

// needsOf returns at least what a file's unexpired recipes need. born is the highest Born in the files before it, and
// is raised to cover this one.
func (s *Store) needsOf(f *file, oldest func(wire.LaneID) uint64, born *uint64) (needed []births) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.mayHideShards(f) && *born > 0 { // A hidden recipe came after those files, from a gateway that may have lagged.
		needed = append(needed, births{*born - min(*born, shard.MaxLife+1), math.MaxUint64})
	}
	for stream, span := range f.spans {
		*born = max(*born, span.born)
		if len(span.needs) == 0 {
			continue
		}
		watermark := oldest(stream.Conn.Lane)
		for _, n := range span.needs {
			if n.limit > watermark {
				needed = append(needed, births{n.born, max(n.born, span.born) + bornLater})
			}
		}
	}
	return needed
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
		holds := func(f fileSection) bool { return f.section.blocks.has(source.Start) && f.dependable() && !f.sifting }
		if !slices.ContainsFunc(files, holds) {
			return false
		}
	}
	return true
}
