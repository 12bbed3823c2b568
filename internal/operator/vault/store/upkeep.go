package store

import (
	"errors"
	"fmt"
	"io/fs"
	"math"
	"os"
	"syscall"

	"github.com/tapseal/tapseal/audit"
	"github.com/tapseal/tapseal/internal/moment"
	"github.com/tapseal/tapseal/internal/operator/shard"
)

// Prune removes the files in which every segment is dead. For each lane, oldest
// gives the lowest exchange number that may still be drawn, or 0 if it does not know.
func (s *Store) Prune(oldest func(audit.LaneID) uint64) error {
	s.upkeep.Lock()
	defer s.upkeep.Unlock()

	s.mu.Lock()
	dropped := map[shard.Track]uint64{}
	for track, below := range s.dropped {
		// Only this says that a dead writer's last segment need not be repaired, until its lane closes.
		if below > shard.AfterAll && oldest(track.Conn.Lane) < math.MaxUint64 {
			dropped[track] = below
		}
	}
	for _, f := range s.files {
		for track, span := range f.spans {
			dropped[track] = max(dropped[track], s.dropped[track], span.deadBelow(oldest(track.Conn.Lane)))
		}
	}
	s.dropped = dropped
	stale := s.active != nil && s.stale(s.active)
	s.mu.Unlock()

	if stale {
		s.finishActive()
	}
	for _, f := range s.filter(func(f *file) bool { return f != s.active && s.dead(f) }) {
		moment.At("drop")
		if err := s.remove(f); err != nil {
			return err
		}
	}
	return nil
}

// Dropped reports whether the store has found a segment to be dead. It may forget that.
func (s *Store) Dropped(segment shard.Segment) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return segment.Start < s.dropped[segment.Track]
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

// dead is called under mu.
func (s *Store) dead(f *file) bool {
	for track, span := range f.spans {
		if span.last >= s.dropped[track] {
			return false
		}
	}
	return true
}

// Lanes returns the lanes of which the store holds anything.
func (s *Store) Lanes() map[audit.LaneID]bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	lanes := map[audit.LaneID]bool{}
	for _, f := range s.files {
		for track := range f.spans {
			lanes[track.Conn.Lane] = true
		}
	}
	return lanes
}

// Scrub reads the first file numbered from or higher, and forgets any shard in
// it that is damaged or gone, so that repair replaces it. It returns how many
// bytes it read and where to go on, which is 0 after the last file.
func (s *Store) Scrub(from uint64) (read int64, next uint64, err error) {
	s.upkeep.Lock()
	defer s.upkeep.Unlock()
	s.mu.Lock()
	i, _ := s.find(from)
	if i == len(s.files) {
		s.mu.Unlock()
		return 0, 0, nil
	}
	f := s.files[i]
	size, shards := f.size, f.shards
	s.mu.Unlock()

	b, err := salvage(s.path(f, shardsSuffix))
	walk(b[:min(int64(len(b)), size)], func(*shard.Shard, int, int) { shards-- })
	if err == nil && shards > 0 {
		err = s.forgetDamage(f)
	}
	return size, f.number + 1, err
}

// forgetDamage indexes a file afresh. The caller holds upkeep.
func (s *Store) forgetDamage(f *file) error {
	s.finishActive()
	x, err := s.rescan(f)
	if err != nil {
		return err
	}
	_ = os.Remove(s.path(f, indexSuffix)) // if it stays, the next start finds the damage again
	s.mu.Lock()
	defer s.mu.Unlock()
	s.bytes += x.size - f.size
	f.size, f.shards, f.spans, f.index, f.saved = x.size, x.shards, x.spans(), x, false
	s.losses++
	return nil
}

// Free returns the bytes left on the store's file system, and its size.
func (s *Store) Free() (free, total int64, err error) {
	var stat syscall.Statfs_t
	if err = os.MkdirAll(s.dir, 0o700); err == nil {
		err = syscall.Statfs(s.dir, &stat)
	}
	return int64(stat.Bavail) * int64(stat.Bsize), int64(stat.Blocks) * int64(stat.Bsize), err
}

// Report is what Check found in a store's folder.
type Report struct {
	Files, Shards int
	Bytes         int64
	Damage        []string // a line for each damaged file
}

// Check reads every shard in a store's folder, and changes nothing. The end of a
// file that has no index yet is not held against it: a crash may have torn it.
func Check(dir string) (Report, error) {
	var r Report
	numbers, err := listFiles(dir)
	if err != nil {
		return r, err
	}
	s := Store{dir: dir}
	for _, number := range numbers {
		f := &file{number: number}
		path := s.path(f, shardsSuffix)
		saved, noIndex := readIndex(s.path(f, indexSuffix)) // first, as a running vault writes it last
		b, err := os.ReadFile(path)
		if errors.Is(err, fs.ErrNotExist) {
			continue // a running vault pruned it
		} else if err != nil {
			return r, err
		}
		found := scan(b)
		r.Files, r.Shards, r.Bytes = r.Files+1, r.Shards+found.shards, r.Bytes+int64(len(b))
		if noIndex == nil && found.shards < saved.shards {
			r.Damage = append(r.Damage, fmt.Sprintf("%s: %d of %d shards are damaged or gone", path, saved.shards-found.shards, saved.shards))
		} else if noIndex != nil && found.holes > 0 {
			r.Damage = append(r.Damage, fmt.Sprintf("%s: %d bytes between its shards are damaged", path, found.holes))
		}
	}
	return r, nil
}
