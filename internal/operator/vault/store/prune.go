package store

import (
	"maps"
	"math"
	"slices"
	"time"

	"github.com/tapseal/tapseal/audit"
	"github.com/tapseal/tapseal/internal/disk"
	"github.com/tapseal/tapseal/internal/failpoint"
	"github.com/tapseal/tapseal/internal/operator/shard"
)

// Syncs wait while a file system frees space, and an epoch's files come due at the same instant on every
// vault. So a file is freed a step at a time, with rests, and one Prune stops after about a second's worth.
const (
	freeStep  = 4 << 20 // at most
	pruneStep = 2 * maxFileSize
)

// freeRate is the bytes to free in a second. It follows the store's size, so that pruning which falls behind speeds up.
func (s *Store) freeRate() int64 { return min(max(s.Stats().Bytes/2, 10<<20), 512<<20) }

// Prune removes the oldest files in which every segment is dead, and reports whether that was all of them.
// For each lane, oldest gives the lowest exchange number that may still be drawn, or 0 if it does not know.
func (s *Store) Prune(oldest func(audit.LaneID) uint64) (all bool, err error) {
	s.upkeep.Lock()
	defer s.upkeep.Unlock()
	if s.judge(oldest) {
		s.finishActive()
	}
	var removed int64
	for _, f := range s.filter(func(f *file) bool { return f != s.active }) {
		if !s.dead(f) {
			continue
		}
		if removed >= min(s.freeRate(), pruneStep) {
			return false, err
		}
		failpoint.At("drop")
		if stuck := s.remove(f); stuck != nil {
			err = stuck // one such file must not keep the rest, and fill the disk
		} else {
			removed += f.size
		}
	}
	return err == nil, err
}

// remove deletes a finished file. The caller holds upkeep. The index goes first,
// so that a crash cannot leave one behind for a later file of the same number.
func (s *Store) remove(f *file) error {
	// An open handle keeps the file's blocks allocated after its name has gone, so that they can be freed
	// in steps. If there is no handle, they are all freed at once.
	handle, openErr := s.disk.Open(f.name(shardsSuffix), disk.WriteExisting)
	if openErr == nil {
		defer handle.Close()
	}
	if err := s.removeIndex(f); err != nil {
		return err
	}
	if err := s.disk.Remove(f.name(shardsSuffix)); err != nil {
		return err
	}
	for size, rate := f.size, s.freeRate(); size > 0 && openErr == nil; {
		step := min(size, rate/40, freeStep)
		size -= step
		if handle.Truncate(size) != nil {
			break
		}
		time.Sleep(time.Duration(step) * time.Second / time.Duration(rate))
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if i, ok := s.find(f.number); ok {
		s.files = slices.Delete(s.files, i, i+1)
		s.bytes -= f.size
	}
	s.setIndex(f, newIndex())
	return nil
}

// judged is how far Store.dropped is up to date. What a finished file says changes
// only with a lane's oldest exchange, which is once an epoch.
type judged struct {
	oldest map[audit.LaneID]uint64 // for every lane that has been asked about
	below  uint64                  // the files numbered below this have been taken into account
}

// judge brings dropped up to date, and reports whether the active file is stale. The caller holds upkeep.
func (s *Store) judge(oldest func(audit.LaneID) uint64) (stale bool) {
	j, moved := &s.judged, s.judged.oldest == nil
	for lane, was := range j.oldest {
		moved = moved || oldest(lane) != was
	}
	ask := func(lane audit.LaneID) uint64 {
		if _, ok := j.oldest[lane]; !ok {
			j.oldest[lane] = oldest(lane)
		}
		return j.oldest[lane]
	}
	dropped := maps.Clone(s.dropped)
	if moved { // start again, and so forget the tracks that have no files left
		*j, dropped = judged{oldest: map[audit.LaneID]uint64{}}, map[shard.Stream]uint64{}
		for track, below := range s.dropped {
			// Only this says that a dead writer's last segment need not be repaired, until its lane closes.
			if below > shard.AfterAll && ask(track.Conn.Lane) < math.MaxUint64 {
				dropped[track] = below
			}
		}
	}
	takeIn := func(f *file) {
		for track, span := range f.spans {
			dropped[track] = max(dropped[track], s.dropped[track], span.deadBelow(ask(track.Conn.Lane)))
		}
	}
	for _, f := range s.filter(func(f *file) bool { return f.number >= j.below && f != s.active }) {
		takeIn(f)
		j.below = f.number + 1
	}

	s.mu.Lock()
	defer s.mu.Unlock()
	if s.active != nil {
		takeIn(s.active)
	}
	s.dropped = dropped
	return s.active != nil && s.stale(s.active)
}

// Dropped reports whether the store has found a segment to be dead. It may forget that.
func (s *Store) Dropped(segment shard.Segment) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return segment.Start < s.dropped[segment.Stream]
}

// stale reports whether the active file should be finished so that it can go, now or in an epoch
// or two. A trickle of probes would otherwise keep what came before them. It is called under mu.
func (s *Store) stale(f *file) bool {
	for track, span := range f.spans {
		if f.size >= minFileSize/8 && span.first < s.dropped[track] {
			return true
		}
	}
	return f.size > 0 && s.dead(f)
}

// dead is called under mu, or under upkeep for a finished file.
func (s *Store) dead(f *file) bool {
	for track, span := range f.spans {
		if span.last >= s.dropped[track] {
			return false
		}
	}
	return f.spans != nil
}

// Lanes returns the lanes of which the store holds anything.
func (s *Store) Lanes() map[audit.LaneID]bool {
	lanes := map[audit.LaneID]bool{}
	for _, f := range s.filter(func(*file) bool { return true }) {
		s.mu.Lock()
		for track := range f.spans {
			lanes[track.Conn.Lane] = true
		}
		s.mu.Unlock()
	}
	return lanes
}

// Free returns the bytes left on the store's file system, and its size.
func (s *Store) Free() (free, total int64, err error) {
	if err := s.disk.Mkdir(); err != nil {
		return 0, 0, err
	}
	available, size, err := s.disk.Space()
	return int64(available), int64(size), err
}
