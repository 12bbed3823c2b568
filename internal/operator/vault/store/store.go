// Package store keeps one vault's shards on its disk. Read store.go first, then append.go and read.go.
//
// There are two series of files: one for large requests, and one for all else. In each,
// shards from all gateways are appended to one active file, with group commit. The fsync is the commit
// point: before it a shard may or may not survive a crash, and after it the shard is acknowledged and readable.
// When the active file is large enough it is finished, and takes no more. It is deleted whole once
// all of its segments have expired, which means that none of their exchanges can be drawn any more. A busy store
// writes over it instead (see reuse.go). A file in which only some have expired is soon copied without them (see sift.go).
//
// A file holds little but shards, and each shard has its own checksum. So a scan finds whatever is intact in
// a torn or damaged file, except tiny shards whose compressed header refers to a damaged one (see
// [shard.HeaderCompressor]). The index beside each finished file is only a cache of that scan. Once an index is
// saved, memory holds a few numbers for each stream and each thousand blocks, and nothing for a single segment.
//
// The store only ever claims that it has a shard, never that a shard does not exist. So an old or empty disk cannot
// mislead anyone. Package shard defines the words stream, segment, block, end mark and limit.
package store

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/tapseal/tapseal/core/sleep"
	"github.com/tapseal/tapseal/internal/disk"
	"github.com/tapseal/tapseal/internal/operator/shard"
)

// A Store holds the shards of one vault. It is safe for concurrent use.
// Locks are taken in the order maintenance, appender.writing, mu.
type Store struct {
	disk      disk.Disk
	appenders [seriesCount]*appender
	// leastReused is the constant, except in tests.
	leastReused int64
	heads       atomic.Bool // see UseHeads

	// maintenance is held while files are scanned, indexed or deleted. Appends never wait for it.
	maintenance sleep.Mutex
	expiry      expiryProgress // guarded by maintenance

	// mu guards the fields below. Every commit takes it, so no work under it may grow with the bytes stored.
	mu             sync.Mutex
	files          []*file                       // in order of number
	filesBySection map[sectionName][]fileSection // the files whose indexes have each section (see index.go)
	cache          sectionCache
	active         [seriesCount]*file  // the one being written, or nil
	next           [seriesCount]uint64 // the next file's number
	floor          floor
	spares         spares
	bytes          int64
	syncs          atomic.Uint64
	losses         uint64                  // see Stats
	returns        uint64                  // see Stats
	unverified     int                     // see Stats
	outlived       uint64                  // see Outlive
	dropped        map[shard.Stream]uint64 // a stream's segments that start below this have expired; replaced, never changed in place
}

// A series is the files of small writes, or those of large requests (see [shard.Kind.Large]).
type series int

const (
	small series = iota
	large
	seriesCount

	// FirstLarge is the number of the first file of large requests.
	FirstLarge = 500_000_000_000
)

func seriesOf(file uint64) series { return series(min(file/FirstLarge, uint64(large))) }

// isActive reports whether a file is still being written. The caller holds mu.
func (s *Store) isActive(f *file) bool { return f == s.active[seriesOf(f.number)] }

// A file describes one file of shards. It is guarded by Store.mu. A finished file
// is changed only with Store.maintenance held too, so either lock is enough to read one.
type file struct {
	number uint64
	stem   string // of its names, or "" if that is just the number
	mask   mask   // if its name has the key; see maskIn for all files
	plain  bool   // this process created it without a mask
	reused bool   // it was a spare, so noise follows its shards until it is finished
	size   int64
	// spans say when the file expires (see span.go). They never shrink, so a read that returns too little cannot make
	// the file look expired. They are nil until the file or its index has been read in full.
	spans spans
	index *index
	// unreadable means that the file is missing or gave an I/O error, either of which may be temporary. Its index
	// then ends where the reading did, so that repair replaces the rest. Such an index is never saved.
	unreadable bool
	absent     bool // of those two, it is missing
	// doubtful means that the file may hold shards that its spans lack, because the store has never seen all of it. It is
	// kept until the epoch finishedBy is outlived.
	doubtful bool
	// finishedBy is an epoch that was cut after a doubtful file's last write, or 0. It is saved with the index.
	finishedBy uint64
	// unverified means that only the saved index has been read since the store was opened, and not the shards.
	unverified bool
	// suspect means that a read has just failed to find an indexed shard, and that no scan has followed yet. shrunk means that
	// a scan found fewer shards than the index had.
	suspect, shrunk bool
	// rereads counts the calls of [Store.Reread] for which its gap has stayed as it is.
	rereads int
	tallied int // see tally.go
	// trimmed means that zeros or noise were cut off its end when it was finished.
	trimmed bool
	// condemned means that Prune has begun to remove the file.
	condemned bool
	// partlyExpired is the epoch in which [Store.Sift] first saw that some of it may have expired, or 0. sifted means that
	// its shards may have moved since the store was opened, and sifting that they are moving. mu alone guards these.
	partlyExpired   uint64
	sifted, sifting bool
}

// Open opens the store in a folder, which may be missing, old or damaged. Appends go
// to a new file, never after a tail that a crash may have torn.
func Open(d disk.Disk) (_ *Store, err error) {
	defer hideKeys(&err)
	if err := d.Mkdir(); err != nil {
		return nil, err
	}
	files, err := listFiles(d)
	if err != nil {
		return nil, err
	}
	s := &Store{disk: d, leastReused: leastReused, next: [...]uint64{large: FirstLarge}, filesBySection: map[sectionName][]fileSection{}}
	for _, f := range files {
		if err := s.adopt(f); err != nil {
			return nil, err
		}
	}
	names, _ := d.List() // If that fails, the next start tries again.
	s.dropOrphanIndexes(names)
	s.findSpares(names)
	if err := errors.Join(d.SyncNames(), d.SyncParent()); err != nil {
		return nil, err
	}
	for which := range seriesCount {
		s.appenders[which] = &appender{Store: s, series: which}
	}
	return s, nil
}

// dropOrphanIndexes counts each index whose file is gone as a loss, and removes it. Nothing else ever would, and a later
// file may get its number.
func (s *Store) dropOrphanIndexes(names []string) {
	for _, name := range names {
		if strings.HasSuffix(name, tallySuffix) || strings.HasSuffix(name, disk.Draft) { // No file is active now.
			_ = s.disk.Remove(name)
		}
		stem, isIndex := strings.CutSuffix(name, indexSuffix)
		if _, held := slices.BinarySearch(names, stem+shardsSuffix); isIndex && !held && fileNamed(stem) != nil {
			s.losses++
			_ = s.disk.Remove(name)
		}
	}
}

// adopt adds a file that Open has found. It uses the saved index, until [Store.Verify], if that is for a file of the
// same length, and otherwise scans the file. Either way it syncs the file first: the shards are about to count as held,
// and a killed process or a restore from backup may have left them only in the page cache.
func (s *Store) adopt(f *file) error {
	s.files, s.next[seriesOf(f.number)] = append(s.files, f), f.number+1
	saved, err := readIndex(s.disk, f)
	if err != nil {
		saved = newIndex()
	} else if size, err := s.disk.Size(f.name(shardsSuffix)); err == nil && size == saved.size && s.syncFile(f) == nil {
		f.size, f.spans, s.bytes = saved.size, saved.addTo(spans{}), s.bytes+saved.size
		f.doubtful, f.unverified, s.unverified = saved.gap != nil, true, s.unverified+1
		f.finishedBy = saved.finishedBy
		saved.unload()
		s.setIndex(f, saved)
		return nil
	}
	x, err := s.scanFile(f)
	if disk.Classify(err) == disk.Unknown {
		return fmt.Errorf("%w; if the disk has lost this file for good, move it away, and repair will replace it", err)
	}
	if x.headSpoilt {
		_ = s.mendHead(f, x.mask) // Otherwise Scrub tries again.
	}
	fewerThanIndexed := x.shards < saved.shards
	holesWithoutIndex := saved.shards == 0 && (x.holes > 0 || x.blank && !f.reused || x.leading < readTally(s.disk, f))
	if err != nil || fewerThanIndexed || holesWithoutIndex {
		s.losses++
	}
	if saved.shards > 0 {
		f.spans = saved.addTo(spans{})
	}
	x.expect(saved.shards)
	f.doubtful = err != nil || x.gap != nil
	s.reindex(f, x, err)
	return nil
}

// A fileSection is a file with one section of its present index.
type fileSection struct {
	*file
	section *section
}

// indexShard adds a shard that has been synced to an active file's index. The caller holds mu.
func (s *Store) indexShard(f *file, written *shard.Shard, offset int64, size int) {
	h, began := f.index.add(written, offset, size)
	f.spans.add(written.Segment.Stream, h)
	s.floor.heed(written.Segment.Stream, h)
	if began {
		name := sectionOf(written.Segment)
		s.filesBySection[name] = append(s.filesBySection[name], fileSection{f, f.index.sections[name]})
	}
}

// setIndex gives a finished file another index. The caller holds mu.
func (s *Store) setIndex(f *file, x *index) {
	isOfFile := func(g fileSection) bool { return g.file == f }
	for name := range f.index.sections {
		s.filesBySection[name] = slices.DeleteFunc(s.filesBySection[name], isOfFile)
		if len(s.filesBySection[name]) == 0 {
			delete(s.filesBySection, name)
		}
	}
	for name, sec := range x.sections {
		s.filesBySection[name] = append(s.filesBySection[name], fileSection{f, sec})
		for _, h := range sec.entries {
			s.floor.heed(name.stream, h)
		}
	}
	f.index = x
}

// Close finishes the commits that are under way, and refuses later ones.
func (s *Store) Close() {
	for _, a := range s.appenders {
		a.close()
	}
	_ = s.SaveIndexes() // if this fails, the next start scans the files
}

// scanFile indexes the intact shards of a file, and syncs it. With an error, the index covers only what was read,
// and nothing is known of the rest. The caller must not take such an index for the file's content:
// the file would be pruned as empty, perhaps on every vault at once.
func (s *Store) scanFile(f *file) (*index, error) {
	b, err := disk.ReadPrefix(s.disk, f.name(shardsSuffix))
	if err == nil {
		err = s.syncFile(f)
	}
	return f.scan(b), err
}

// reindex gives a finished file the index and the error that scanFile returned. The error must say something about
// the file, so [disk.Classify] must not call it Unknown. Only a complete scan can extend the file's spans. The caller
// holds maintenance, unless the store is still being opened.
func (s *Store) reindex(f *file, x *index, err error) {
	size, known := x.size, f.spans
	x.expect(f.index.shards)
	if err == nil {
		_ = s.removeIndex(f) // if this fails, a later scrub finds the damage again
		known = spans{}
		maps.Copy(known, f.spans)
		x.addTo(known)
		s.expiry = expiryProgress{} // the spans have changed, so the next Prune must look at every file again
	} else if disk.Classify(err) == disk.Unreadable {
		size = max(size, f.size)
	} else {
		_ = s.removeTally(f) // Repair now knows of the loss, so Check must stop reporting it.
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	f.shrunk = x.shards < f.index.shards || f.shrunk && (err != nil || x.gap != nil)
	if x.shards < f.index.shards {
		s.losses++
	} else if x.shards > f.index.shards {
		s.returns++
	}
	s.bytes += size - f.size
	f.size, f.spans, f.unreadable = size, known, err != nil
	f.absent, f.rereads = disk.Classify(err) == disk.Absent, 0
	f.doubtful = f.doubtful && (err != nil || x.gap != nil)
	s.setIndex(f, x)
}

// replaceIndex scans a file whose saved index cannot be read, unless another goroutine has just replaced that index.
func (s *Store) replaceIndex(f *file, unreadable *index) error {
	s.maintenance.Lock()
	defer s.maintenance.Unlock()
	if f.index != unreadable {
		return nil
	}
	x, err := s.scanFile(f)
	if err == nil { // otherwise the saved index may become readable again; if not, Scrub will report the loss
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

// SaveIndexes writes the indexes of newly finished files, so that their entries can leave memory.
// Most indexes are not synced. One that a crash tears fails its checksum, and the file is scanned instead.
func (s *Store) SaveIndexes() (err error) {
	defer hideKeys(&err)
	s.maintenance.Lock()
	defer s.maintenance.Unlock()
	s.saveTallies()
	needsSaving := func(f *file) bool { return !f.index.saved && !f.unreadable && !s.isActive(f) }
	for _, f := range s.selectFiles(needsSaving) {
		f.index.finishedBy = f.finishedBy
		if err := s.saveIndex(f); err != nil {
			return err
		}
		_ = s.removeTally(f) // Otherwise it goes with the file.
		sections := slices.Collect(maps.Values(f.index.sections))
		slices.SortFunc(sections, func(a, b *section) int { return cmp.Compare(a.newest, b.newest) })
		s.mu.Lock()
		for _, sec := range sections {
			s.cache.add(sec, sec.entries) // The peers are about to ask for the newest of them.
		}
		f.index.unload()
		s.mu.Unlock()
	}
	return nil
}

// saveIndex writes a finished file's index. [Check] takes a torn index beside a file with a gap for damage, so no loss of
// power may leave both.
func (s *Store) saveIndex(f *file) error {
	if f.index.gap != nil {
		return disk.Replace(s.disk, f.name(indexSuffix), f.index.encode())
	}
	if f.trimmed {
		_ = s.syncFile(f) // If that fails, only Check may be misled.
	}
	return disk.WriteUnsynced(s.disk, f.name(indexSuffix), f.index.encode())
}

// selectFiles returns the files for which keep is true. It calls keep with mu held.
func (s *Store) selectFiles(keep func(*file) bool) []*file {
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

// find returns the position in s.files of the first file with at least the given number. The caller holds mu.
func (s *Store) find(number uint64) (int, bool) {
	return slices.BinarySearchFunc(s.files, number, func(f *file, n uint64) int { return cmp.Compare(f.number, n) })
}

// Stats describes a store at one moment.
type Stats struct {
	Files int
	Bytes int64
	Spare int64 // further bytes, in files that wait to be written over
	Syncs uint64
	// Losses counts the times that shards which the store once held were found damaged, missing or unreadable.
	Losses uint64
	// Returns counts the times that a scan found more shards in a file than it was known to have. That happens when a
	// file which was missing or unreadable comes back. A peer that read the Inventory in the meantime has missed
	// those shards.
	Returns uint64
	// Unverified is how many files have not been read back since the store was opened. Their shards count as held, but may
	// be damaged.
	Unverified int
	// Floor is the epoch from which shared segments are kept, and HighestFloor the highest that it has been. Falls counts
	// the times that the store came to need such segments that it may have pruned, or left out of its Inventory.
	Floor, HighestFloor, Falls uint64
}

// Stats returns the current figures.
func (s *Store) Stats() Stats {
	s.mu.Lock()
	defer s.mu.Unlock()
	return Stats{
		Files: len(s.files), Bytes: s.bytes, Spare: s.spares.bytes, Syncs: s.Syncs(), Losses: s.losses, Returns: s.returns,
		Unverified: s.unverified, Floor: s.floor.born, HighestFloor: s.floor.highest, Falls: s.floor.falls,
	}
}

// Syncs returns how many groups of shards have been synced. It never waits.
func (s *Store) Syncs() uint64 { return s.syncs.Load() }
