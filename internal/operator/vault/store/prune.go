package store

import (
	"errors"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/tapseal/tapseal/core/failpoint"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/internal/disk"
	"github.com/tapseal/tapseal/internal/operator/shard"
)

// This file deletes the files that no draw can need any more. A segment has expired once all its exchanges are older
// than the oldest that may still be drawn. Pruning has two steps. First, updateDropped works out from the files'
// spans (see span.go) how far each stream has expired, and records that in Store.dropped. Then Prune removes each
// file that holds only expired segments. A shared segment must also be below the floor (see floor.go).

// An fsync waits while the file system frees space, and an epoch's files expire at the same instant on every
// vault. So a file is truncated a step at a time, with pauses, and one call to Prune stops after about a second.
const (
	freeStep  = 4 << 20         // the most bytes that one truncation frees
	pruneStep = 2 * maxFileSize // one Prune starts on no further file after this many bytes
)

// freeRate returns how many bytes to free in a second. It grows with the store, so that pruning speeds up if it falls behind.
func (s *Store) freeRate() int64 { return min(max(s.Stats().Bytes/2, 10<<20), 512<<20) }

// Prune removes the files in which every segment has expired, oldest first. It may stop early, and reports whether it
// has removed all such files. For each lane, oldest gives the lowest exchange number that may still be drawn, or 0 if
// it does not know.
func (s *Store) Prune(oldest func(wire.LaneID) uint64) (all bool, err error) {
	defer hideKeys(&err)
	s.maintenance.Lock()
	defer s.maintenance.Unlock()
	s.updateDropped(oldest)
	for _, f := range s.selectFiles(func(f *file) bool { return s.isActive(f) && s.shouldFinish(f) }) {
		s.finishActive(seriesOf(f.number))
	}
	var removed int64
	for _, f := range s.selectFiles(func(f *file) bool { return !s.isActive(f) }) {
		if !s.condemn(f) {
			continue
		}
		if removed >= min(s.freeRate(), pruneStep) {
			return false, err
		}
		failpoint.At("drop")
		freed, removeErr := s.remove(f)
		if removeErr != nil {
			err = removeErr // go on, or one file that cannot be removed would let the disk fill up
		}
		removed += freed
	}
	return err == nil, errors.Join(err, s.freeSpares(min(s.freeRate(), pruneStep)-removed))
}

// condemn reports whether a file has expired. If so, no recipe can count on it from now on.
func (s *Store) condemn(f *file) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	f.condemned = s.expired(f)
	return f.condemned
}

// remove deletes a finished file that has expired, or makes it a spare. The caller holds maintenance. The index goes first,
// so that a crash cannot leave an index behind for a later file of the same number.
func (s *Store) remove(f *file) (freed int64, _ error) {
	if err := errors.Join(s.removeIndex(f), s.removeTally(f)); err != nil {
		return 0, err
	}
	if !s.keepAsSpare(f) {
		if err := s.free(f.name(shardsSuffix), f.size); err != nil {
			return 0, err
		}
		freed = f.size
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if i, ok := s.find(f.number); ok {
		s.files = slices.Delete(s.files, i, i+1)
		s.bytes -= f.size
	}
	if !s.expired(f) { // The floor fell meanwhile, and repair may have found the file's shards still here.
		s.floor.falls++
	}
	s.setIndex(f, newIndex())
	s.markVerified(f)
	return freed, nil
}

// free deletes a file of some size.
func (s *Store) free(name string, size int64) error {
	// An open handle keeps the file's blocks allocated after its name has gone, so that they can be freed
	// in steps. If there is no handle, they are all freed at once.
	handle, openErr := s.disk.Open(name, disk.WriteExisting)
	err := s.disk.Remove(name)
	if openErr == nil {
		defer handle.Close()
	}
	if openErr == nil && err == nil {
		s.shorten(handle, size, 0)
	}
	return err
}

// shorten truncates a file from one size to another, in steps. If that fails, the rest stays.
func (s *Store) shorten(handle disk.File, size, to int64) {
	for rate := s.freeRate(); size > to; {
		step := min(size-to, rate/40, freeStep)
		size -= step
		if handle.Truncate(size) != nil {
			return
		}
		time.Sleep(time.Duration(step) * time.Second / time.Duration(rate))
	}
}

// expiryProgress records how far Store.dropped is up to date. What a finished file contributes changes only
// when a lane's oldest exchange does, which is once an epoch, so most calls to Prune look only at new files.
type expiryProgress struct {
	oldest map[wire.LaneID]uint64 // for every lane that has been asked about
	below  [seriesCount]uint64    // the files numbered below this have been taken into account
}

// updateDropped brings Store.dropped up to date. The caller holds maintenance.
func (s *Store) updateDropped(oldest func(wire.LaneID) uint64) {
	progress := &s.expiry
	moved := progress.oldest == nil // whether any lane's oldest exchange has changed
	for lane, was := range progress.oldest {
		moved = moved || oldest(lane) != was
	}
	oldestOf := func(lane wire.LaneID) uint64 {
		if _, ok := progress.oldest[lane]; !ok {
			progress.oldest[lane] = oldest(lane)
		}
		return progress.oldest[lane]
	}
	dropped := maps.Clone(s.dropped)
	if moved { // start again, which also forgets the streams that have no files left
		*progress, dropped = expiryProgress{oldest: map[wire.LaneID]uint64{}}, map[shard.Stream]uint64{}
		for stream, below := range s.dropped {
			// Keep a stream that has expired in full, which its shard.AfterAll mark shows, until its lane is closed.
			// If the gateway died, nothing else says that the stream's last segment needs no repair.
			if below > shard.AfterAll && oldestOf(stream.Conn.Lane) < math.MaxUint64 {
				dropped[stream] = below
			}
		}
	}
	include := func(f *file) {
		for stream, span := range f.spans {
			dropped[stream] = max(dropped[stream], s.dropped[stream], span.expiredBelow(oldestOf(stream.Conn.Lane)))
		}
	}
	isNew := func(f *file) bool { return f.number >= progress.below[seriesOf(f.number)] && !s.isActive(f) }
	for _, f := range s.selectFiles(isNew) {
		include(f)
		progress.below[seriesOf(f.number)] = f.number + 1
	}

	s.mu.Lock()
	defer s.mu.Unlock()
	for _, f := range s.active {
		if f != nil {
			include(f)
		}
	}
	s.dropped = dropped
}

// Dropped reports whether the store knows that a segment has expired. It may forget that once the stream's files are gone.
func (s *Store) Dropped(segment shard.Segment) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return segment.Start < s.dropped[segment.Stream]
}

// shouldFinish reports whether the active file should be finished early, so that it can be pruned now or in an epoch
// or two. Otherwise a trickle of requests, such as the checkers' probes, would keep the file active for a long time,
// and its expired shards on the disk. The caller holds mu.
func (s *Store) shouldFinish(f *file) bool {
	for stream, span := range f.spans {
		if f.size >= minFileSize/8 && span.first < s.dropped[stream] {
			return true
		}
	}
	return f.size > 0 && s.expired(f)
}

// expired reports whether every segment in a file has expired. The caller holds mu.
func (s *Store) expired(f *file) bool {
	for stream, span := range f.spans {
		if span.last >= s.dropped[stream] || stream.Kind == shard.Shared && s.floor.keeps(births{span.firstBorn, span.born}) {
			return false
		}
	}
	return !s.mayHideShards(f)
}

// mayHideShards reports whether a file may have unexpired shards that its spans lack. The caller holds mu.
func (s *Store) mayHideShards(f *file) bool {
	return f.doubtful && (f.finishedBy == 0 || f.finishedBy > s.outlived)
}

// OpenedBefore tells the store of an epoch whose cut comes after its opening. That dates the files which could not be
// read in full. A file keeps its first date, so that further crashes do not put off its removal.
func (s *Store) OpenedBefore(epoch uint64) {
	s.maintenance.Lock()
	defer s.maintenance.Unlock()
	undated := func(f *file) bool { return f.doubtful && (f.finishedBy == 0 || f.finishedBy > epoch) }
	for _, f := range s.selectFiles(undated) {
		x, err := readIndex(s.disk, f)
		s.mu.Lock()
		f.finishedBy = epoch
		if err == nil && f.index.saved {
			s.setIndex(f, x) // which SaveIndexes then writes again
		}
		s.mu.Unlock()
	}
}

// Outlive tells the store that no draw can need anything that was stored before the cut of an epoch. That is the only
// way to know it of a file that could not be read in full.
func (s *Store) Outlive(epoch uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.outlived = epoch
}

// Free returns the bytes left on the store's file system, and its size. The spares count as left.
func (s *Store) Free() (free, total int64, err error) {
	if err := s.disk.Mkdir(); err != nil {
		return 0, 0, err
	}
	available, size, err := s.disk.Space()
	return int64(available) + s.Stats().Spare, int64(size), err
}
