package store

import (
	"errors"
	"io/fs"
	"slices"

	"github.com/tapseal/tapseal/core/sleep"
	"github.com/tapseal/tapseal/internal/disk"
	"github.com/tapseal/tapseal/internal/operator/shard"
)

// This file writes shards. They are appended to the active file of their series, and appends that arrive together share
// one fsync. To finish the active file is to close it for good. The next append then creates another.

const (
	// A file is finished when it reaches an eighth of the store's size, within these bounds. Only whole files are
	// deleted, so small files let a small store free its expired data soon. Large files keep the number of files low
	// in a large store.
	minFileSize = 256 << 10
	maxFileSize = 64 << 20
	// maxFileShards bounds a file's index when shards are tiny.
	maxFileShards = 1 << 16
	// maxGroup is the size at which a group commit takes no further appends.
	maxGroup = 4 << 20
)

// zeros are written ahead of the shards, once the active file is larger than minFileSize. An fdatasync after
// overwriting them has no new size or blocks to record, so it waits for the disk twice instead of four times.
var zeros [512 << 10]byte

// A Write is some checked shards, on their way to the disk.
type Write struct {
	encoded [][]byte
	shards  []shard.Shard
	done    func(error)
}

// NewWrite checks encoded shards. Whoever commits them calls done, with nil once they are synced or with an error if
// the write failed. done must not block. After an error the shards may or may not be on disk; storing a shard twice
// does no harm. The first shard's kind chooses the series.
func NewWrite(encoded [][]byte, done func(error)) (Write, error) {
	shards := make([]shard.Shard, len(encoded))
	for i, b := range encoded {
		var size int
		var err error
		if shards[i], size, err = shard.Parse(b); err != nil || size != len(b) {
			return Write{}, shard.ErrDamaged
		}
	}
	return Write{encoded, shards, done}, nil
}

// Large reports whether the shards are of large requests, which are synced apart from the others.
func (w Write) Large() bool { return len(w.shards) > 0 && w.shards[0].Segment.Stream.Kind.Large() }

// Size returns the bytes of the shards.
func (w Write) Size() (size int) {
	for _, b := range w.encoded {
		size += len(b)
	}
	return size
}

// Commit stores writes in the series of the first, with as few fsyncs as it can. It tells each of its outcome, in
// order.
func (s *Store) Commit(writes []Write) {
	a := s.appenders[small]
	if writes[0].Large() {
		a = s.appenders[large]
	}
	for len(writes) > 0 {
		n, err := a.commit(writes)
		for _, w := range writes[:n] {
			w.done(err)
		}
		writes = writes[n:]
	}
}

// Put stores encoded shards, and returns the outcome.
func (s *Store) Put(encoded ...[]byte) (outcome error) {
	w, err := NewWrite(encoded, func(err error) { outcome = err })
	if err != nil {
		return err
	}
	s.Commit([]Write{w})
	return outcome
}

// FinishFiles makes the next appends start new files.
func (s *Store) FinishFiles() {
	for which := range seriesCount {
		s.finishActive(which)
	}
}

// finishActive finishes an active file. The next append starts a new file.
func (s *Store) finishActive(which series) {
	a := s.appenders[which]
	a.writing.Lock()
	defer a.writing.Unlock()
	a.finish()
}

// commit stores the first n writes with one fsync.
func (a *appender) commit(writes []Write) (n int, _ error) {
	a.writing.Lock()
	defer a.writing.Unlock()
	if a.closed {
		return len(writes), fs.ErrClosed
	}
	a.buf, a.sizes = a.buf[:0], a.sizes[:0]
	for ; n < len(writes) && len(a.buf) < maxGroup; n++ {
		a.buf = a.append(a.buf, writes[n])
	}
	err := a.write(writes[:n], a.buf)
	if a.full {
		a.finish()
	}
	return n, err
}

// close finishes the active file, and makes later commits fail.
func (a *appender) close() {
	a.writing.Lock()
	defer a.writing.Unlock()
	a.closed = true
	a.finish()
}

// An appender writes the active file of one series.
type appender struct {
	*Store
	series series

	writing      sleep.Mutex // guards the rest
	closed       bool
	handle       disk.File
	size         int64 // of the shards that have been synced
	length       int64 // of the file, with its preallocated zeros
	limit        int64 // the size at which it is full
	full         bool
	parentSynced bool // the folder's own name is durable

	compressor shard.HeaderCompressor
	buf        []byte
	sizes      []int // of the group's shards, as written
}

// append adds a request's shards to buf, with their headers compressed as they will be in the active file.
func (a *appender) append(buf []byte, r Write) []byte {
	for i, b := range r.encoded {
		at := len(buf)
		buf = a.compressor.Append(buf, &r.shards[i], b)
		a.sizes = append(a.sizes, len(buf)-at)
	}
	return buf
}

// write makes a group's shards durable, and then adds them to the index. buf holds the shards as append encoded them.
func (a *appender) write(group []Write, buf []byte) error {
	if len(buf) == 0 {
		return nil
	}
	if a.handle == nil {
		if err := a.create(); err != nil {
			a.finish()
			return err
		}
	}
	_, err := a.handle.WriteAt(buf, a.size)
	if err == nil {
		if len(buf) < len(zeros)/8 { // Larger writes are bound by the disk's bandwidth, which zeros would halve.
			a.preallocate(int64(len(buf)))
		}
		err = a.handle.SyncData()
	}
	if err != nil {
		// After a failed sync, the kernel may report success for a later one although it has
		// dropped the data. So nothing more is written to this file.
		_ = a.handle.Truncate(a.size)
		a.finish()
		return err
	}

	a.mu.Lock()
	defer a.mu.Unlock()
	f, sizes := a.active[a.series], a.sizes
	for _, r := range group {
		for i := range r.shards {
			a.indexShard(f, &r.shards[i], a.size, sizes[0])
			a.size, sizes = a.size+int64(sizes[0]), sizes[1:]
		}
	}
	f.size = a.size
	a.bytes += int64(len(buf))
	a.syncs++
	a.limit = min(max(a.bytes/8, minFileSize), maxFileSize)
	a.full = f.size >= a.limit || f.index.shards >= maxFileShards
	return nil
}

// preallocate writes more zeros if the shards have used up those written earlier. They last for some
// dozens of writes like the one just made, so a quiet vault has few. If that fails, syncs are only slower.
func (a *appender) preallocate(written int64) {
	end := a.size + written
	ahead := min(int64(len(zeros)), end/2, a.limit-end, max(end/16, 64*written))
	if end > a.length && end > minFileSize && ahead > 0 {
		_, _ = a.handle.WriteAt(zeros[:ahead], end)
		a.length = end + ahead
	}
}

// create starts a file, and makes its name durable before anything in it is acknowledged.
func (a *appender) create() error {
	a.mu.Lock()
	f := &file{number: a.next[a.series], spans: spans{}, index: newIndex()}
	a.next[a.series]++
	a.mu.Unlock()

	if err := a.disk.Mkdir(); err != nil {
		return err
	}
	_ = a.removeIndex(f) // an old copy of the disk may have left one
	handle, err := a.disk.Open(f.name(shardsSuffix), disk.CreateNew)
	if err != nil {
		return err
	}
	err = a.disk.SyncNames()
	if err == nil && !a.parentSynced {
		err = a.disk.SyncParent()
	}
	if err != nil {
		return errors.Join(err, handle.Close(), a.disk.Remove(f.name(shardsSuffix)))
	}
	a.handle, a.size, a.length, a.parentSynced = handle, 0, 0, true

	a.mu.Lock()
	defer a.mu.Unlock()
	at, _ := a.find(f.number)
	a.files, a.active[a.series] = slices.Insert(a.files, at, f), f
	return nil
}

// finish closes the active file, if there is one.
func (a *appender) finish() {
	a.compressor = shard.HeaderCompressor{} // no header may refer to another file, or to a write that failed
	if a.handle == nil {
		return
	}
	if a.length > a.size {
		_ = a.handle.Truncate(a.size) // zeros that stay do no harm
	}
	_ = a.handle.Close() // all that was acknowledged is synced
	a.handle, a.full = nil, false
	a.mu.Lock()
	defer a.mu.Unlock()
	a.active[a.series] = nil
}
