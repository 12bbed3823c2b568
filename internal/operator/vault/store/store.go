// Package store keeps one vault's shards on its disk.
//
// Shards from all gateways are appended to one file, many to a sync. That sync
// is the commit point: before it a shard may or may not survive a crash, after
// it the shard is acknowledged and readable. A finished file never changes, and
// is removed whole once nothing in it can be drawn any more.
//
// Files hold nothing but shards, so what is intact in a torn or damaged file is
// found again by scanning it, except tiny shards that lean on a damaged header
// (see [shard.HeaderCompressor]); the index beside each file only saves that scan.
// Of a finished file, memory holds a few numbers for each track and each thousand
// blocks, and nothing for a segment or exchange. The store never claims that a shard does not
// exist, only that it has one, so an old or empty disk cannot mislead anyone.
package store

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/tapseal/tapseal/internal/disk"
	"github.com/tapseal/tapseal/internal/operator/shard"
)

const (
	shardsSuffix = ".v2.shards" // a new shard.Version needs a new suffix, or older code would take it for damage
	v1Suffix     = ".shards"
	indexSuffix  = ".index"
)

// Store is safe for concurrent use.
type Store struct {
	disk    disk.Disk
	appends chan appendRequest
	stopped chan struct{}
	gate    sync.RWMutex // held to send on appends, or exclusively to close it
	closed  bool

	// upkeep is held while files are scanned, indexed or removed, which must not hold up appends.
	upkeep sync.Mutex
	judged judged // guarded by upkeep

	// mu is taken by every sync. Nothing done under it may grow with the bytes stored.
	mu      sync.Mutex
	files   []*file                 // in order of number
	holders map[sectionName][]*file // the files whose indexes have each section
	recent  recent
	active  *file  // the one being written, or nil
	next    uint64 // the next file's number
	bytes   int64
	syncs   uint64
	losses  uint64
	returns uint64
	dropped map[shard.Stream]uint64 // segments that start below this are dead; replaced, never changed
}

// file is guarded by Store.mu. Once it is finished, only holders of Store.upkeep change it.
type file struct {
	number uint64
	size   int64
	// spans never shrink, so what the disk fails to give cannot make a file look dead.
	// They are nil, and the file is kept, until it or its index has been read whole.
	spans spans
	index *index
	// unread means that the file is missing, or that the disk would not give all of it. Either may
	// pass. Its index ends where the reading did, so that repair replaces the rest, but is not saved.
	unread bool
}

// name returns the name of the file of shards, or of its index.
func (f *file) name(suffix string) string { return fmt.Sprintf("%012d%s", f.number, suffix) }

// Open opens the store in dir, which may be missing, old or damaged. Appends go
// to a new file, never after a tail that a crash may have torn.
func Open(dir string) (*Store, error) {
	s, err := openOn(disk.Folder(dir))
	if err != nil {
		return nil, fmt.Errorf("the shards in %s: %w", dir, err)
	}
	return s, nil
}

func openOn(d disk.Disk) (*Store, error) {
	if err := d.Mkdir(); err != nil {
		return nil, err
	}
	numbers, err := listFiles(d)
	if err != nil {
		return nil, err
	}
	s := &Store{disk: d, appends: make(chan appendRequest, 1024), stopped: make(chan struct{}), holders: map[sectionName][]*file{}}
	for _, number := range numbers {
		if err := s.adopt(&file{number: number, index: newIndex()}); err != nil {
			return nil, err
		}
	}
	if err := errors.Join(d.SyncNames(), d.SyncParent()); err != nil {
		return nil, err
	}
	go s.commit()
	return s, nil
}

// adopt takes in a file that a start has found. It syncs it first: the file is about to count
// as held, though a killed process or a restore may have left it only in the kernel's memory.
func (s *Store) adopt(f *file) error {
	s.files, s.next = append(s.files, f), f.number+1
	saved, err := readIndex(s.disk, f)
	if err != nil {
		saved = newIndex()
	} else if size, err := s.disk.Size(f.name(shardsSuffix)); err == nil && size == saved.size && s.syncFile(f) == nil {
		f.size, f.spans, s.bytes = saved.size, saved.addTo(spans{}), s.bytes+saved.size
		saved.unload()
		s.setIndex(f, saved)
		return nil
	}
	x, err := s.salvage(f)
	if disk.Classify(err) == disk.Unknown {
		return fmt.Errorf("%w; if the disk has lost this file for good, move it away, and repair will replace it", err)
	}
	if err != nil || x.shards < saved.shards || saved.shards == 0 && x.holes > 0 {
		s.losses++
	}
	if saved.shards > 0 {
		f.spans = saved.addTo(spans{})
	}
	s.reindex(f, x, err)
	return nil
}

// note adds a shard that has been synced to the active file's index. The caller holds mu.
func (s *Store) note(written *shard.Shard, offset int64, size int) {
	f := s.active
	h, began := f.index.add(written, offset, size)
	f.spans.add(written.Segment.Stream, h)
	if began {
		name := sectionOf(written.Segment)
		s.holders[name] = append(s.holders[name], f)
	}
}

// setIndex gives a finished file another index. The caller holds mu.
func (s *Store) setIndex(f *file, x *index) {
	for name := range f.index.sections {
		s.holders[name] = slices.DeleteFunc(s.holders[name], func(g *file) bool { return g == f })
		if len(s.holders[name]) == 0 {
			delete(s.holders, name)
		}
	}
	for name := range x.sections {
		s.holders[name] = append(s.holders[name], f)
	}
	f.index = x
}

func listFiles(d disk.Disk) ([]uint64, error) {
	names, err := d.List()
	var numbers []uint64
	for _, name := range names {
		if digits, ok := strings.CutSuffix(name, shardsSuffix); ok {
			if number, err := strconv.ParseUint(digits, 10, 63); err == nil {
				numbers = append(numbers, number)
			}
		} else if strings.HasSuffix(name, v1Suffix) {
			return nil, fmt.Errorf("%s holds shards in format 1, which this release cannot read: let the earlier release reveal and prune them first", name)
		}
	}
	slices.Sort(numbers)
	return numbers, err
}

// Close finishes the appends that were accepted, and refuses later ones.
func (s *Store) Close() {
	s.gate.Lock()
	s.closed = true
	close(s.appends)
	s.gate.Unlock()
	<-s.stopped
	_ = s.SaveIndexes() // without them the next start scans
}

// salvage indexes what is left of a file, and syncs it. An error means that nothing is known of the rest:
// a wrong owner, a lack of descriptors or a disk that is out of reach must not pass for lost shards,
// or the file would be removed as empty, perhaps on every vault at once.
func (s *Store) salvage(f *file) (*index, error) {
	b, err := disk.ReadPrefix(s.disk, f.name(shardsSuffix))
	if err == nil {
		err = s.syncFile(f)
	}
	return scan(b), err
}

// reindex gives a finished file the index that salvage made, with an error that is nil or unread.
// The caller holds upkeep.
func (s *Store) reindex(f *file, x *index, err error) {
	size, known := x.size, f.spans
	if err == nil {
		_ = s.removeIndex(f) // if it stays, the next start finds the damage again
		known = spans{}
		maps.Copy(known, f.spans)
		x.addTo(known)
		s.judged = judged{}
	} else if disk.Classify(err) == disk.Unreadable {
		size = max(size, f.size)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if x.shards < f.index.shards {
		s.losses++
	} else if x.shards > f.index.shards {
		s.returns++
	}
	s.bytes += size - f.size
	f.size, f.spans, f.unread = size, known, err != nil
	s.setIndex(f, x)
}

// replaceIndex scans a file whose saved index cannot be read, unless somebody else has just done so.
func (s *Store) replaceIndex(f *file, unreadable *index) error {
	s.upkeep.Lock()
	defer s.upkeep.Unlock()
	if f.index != unreadable {
		return nil
	}
	x, err := s.salvage(f)
	if err == nil { // otherwise the saved one may yet come back, and Scrub tells repair
		s.reindex(f, x, nil)
	}
	return err
}

// syncFile makes a finished file durable. It opens the file only for reading, so that a
// vault whose file system has become read-only can still start and serve its shards.
func (s *Store) syncFile(f *file) error {
	handle, err := s.disk.Open(f.name(shardsSuffix), disk.ReadSequential)
	if err != nil {
		return err
	}
	return errors.Join(handle.Sync(), handle.Close())
}

// removeIndex deletes a file's saved index. That loses nothing, since a scan of the file rebuilds it.
func (s *Store) removeIndex(f *file) error { return s.disk.Remove(f.name(indexSuffix)) }

// SaveIndexes writes the indexes of newly finished files, so that they can leave
// memory. They are not synced: one that a crash tears fails its checksum.
func (s *Store) SaveIndexes() error {
	s.upkeep.Lock()
	defer s.upkeep.Unlock()
	for _, f := range s.filter(func(f *file) bool { return !f.index.saved && !f.unread && f != s.active }) {
		if err := disk.WriteUnsynced(s.disk, f.name(indexSuffix), f.index.encode()); err != nil {
			return err
		}
		s.mu.Lock()
		f.index.unload()
		s.mu.Unlock()
	}
	return nil
}

// filter returns the files for which keep, called under mu, is true.
func (s *Store) filter(keep func(*file) bool) []*file {
	s.mu.Lock()
	defer s.mu.Unlock()
	var kept []*file
	for _, f := range s.files {
		if keep(f) {
			kept = append(kept, f)
		}
	}
	return kept
}

// find returns the place of the first file with at least that number. The caller holds mu.
func (s *Store) find(number uint64) (int, bool) {
	return slices.BinarySearchFunc(s.files, number, func(f *file, n uint64) int { return cmp.Compare(f.number, n) })
}

// Stats describes a store at one moment.
type Stats struct {
	Files int
	Bytes int64
	Syncs uint64
	// Losses counts the times that shards once held were found damaged or gone.
	Losses uint64
	// Returns counts the times that a file gave more shards than before. Inventories have missed those.
	Returns uint64
}

// Stats returns the current figures.
func (s *Store) Stats() Stats {
	s.mu.Lock()
	defer s.mu.Unlock()
	return Stats{Files: len(s.files), Bytes: s.bytes, Syncs: s.syncs, Losses: s.losses, Returns: s.returns}
}
