package store

import (
	"errors"
	"io/fs"
	"time"

	"github.com/tapseal/tapseal/internal/disk"
	"github.com/tapseal/tapseal/internal/operator/shard"
	"github.com/tapseal/tapseal/internal/sleep"
)

const (
	// A file is finished at an eighth of the store's size, within these bounds.
	// Pruning then wastes little of a small store, and a large one has few files.
	minFileSize = 256 << 10
	maxFileSize = 64 << 20
	// maxFileShards bounds a file's index when shards are tiny.
	maxFileShards = 1 << 16
	// maxGroup is the size at which a sync takes no further appends.
	maxGroup = 4 << 20
	// gather is how long an append waits for the rest of its round, when several gateways are busy.
	gather = time.Millisecond
)

// zeros are written ahead of a busy file's shards. A sync that only overwrites has no size or
// blocks to record, and so waits for the disk twice, not four times.
var zeros [512 << 10]byte

// appendRequest with a nil done only asks that the active file be finished.
type appendRequest struct {
	encoded [][]byte
	shards  []shard.Shard
	done    func(error)
}

// Append checks encoded shards and queues them. It later calls done, which must
// not block, with nil once they are synced. Calls to done keep the order of the
// appends. After an error the shards may or may not be on disk; storing a shard
// twice does no harm.
func (s *Store) Append(encoded [][]byte, done func(error)) error {
	shards := make([]shard.Shard, len(encoded))
	for i, b := range encoded {
		var size int
		var err error
		if shards[i], size, err = shard.Parse(b); err != nil || size != len(b) {
			return shard.ErrDamaged
		}
	}
	return s.submit(appendRequest{encoded, shards, done})
}

func (s *Store) submit(r appendRequest) error {
	s.gate.RLock()
	defer s.gate.RUnlock()
	if s.closed {
		return fs.ErrClosed
	}
	s.appends <- r
	return nil
}

// Put is Append, and waits for the outcome.
func (s *Store) Put(encoded ...[]byte) error {
	outcome := make(chan error, 1)
	if err := s.Append(encoded, func(err error) { outcome <- err }); err != nil {
		return err
	}
	return <-outcome
}

// finishActive returns once the file that was being written no longer is.
func (s *Store) finishActive() {
	_ = s.submit(appendRequest{}) // if the store is closed, the file is finished already
	_ = s.Put()
}

// commit writes whatever arrived during one sync with the next. Gateways do the batching, and
// cut their frames at the same instants. So if the last append had company, the next will too.
func (s *Store) commit() {
	defer close(s.stopped)
	out := output{Store: s}
	defer out.finish()
	var group []appendRequest
	var buf []byte
	var company bool
	for first := range s.appends {
		if company && len(s.appends) == 0 {
			sleep.Precisely(gather)
		}
		group, buf, out.sizes = append(group[:0], first), buf[:0], out.sizes[:0]
		for i := 0; i < len(group); i++ {
			buf = out.append(buf, group[i])
			if len(s.appends) > 0 && len(buf) < maxGroup {
				group = append(group, <-s.appends)
			}
		}
		err := out.write(group, buf)
		company = len(group)+len(s.appends) > 1
		for _, r := range group {
			if r.done == nil {
				out.finish()
			} else {
				r.done(err)
			}
		}
		clear(group)
		if out.full {
			out.finish()
		}
	}
}

// output is the commit goroutine's handle on the active file.
type output struct {
	*Store
	handle disk.File
	size   int64
	length int64 // of the file, with its zeros
	limit  int64 // the size at which it is full
	full   bool
	rooted bool // the folder's own name is durable

	abridger shard.HeaderCompressor
	sizes    []int // of the group's shards, as written
}

// append appends a request's shards in the form that they take in the active file.
func (o *output) append(buf []byte, r appendRequest) []byte {
	for i, b := range r.encoded {
		at := len(buf)
		buf = o.abridger.Append(buf, &r.shards[i], b)
		o.sizes = append(o.sizes, len(buf)-at)
	}
	return buf
}

func (o *output) write(group []appendRequest, buf []byte) error {
	if len(buf) == 0 {
		return nil
	}
	if o.handle == nil {
		if err := o.create(); err != nil {
			o.finish()
			return err
		}
	}
	_, err := o.handle.WriteAt(buf, o.size)
	if err == nil {
		o.extend(o.size + int64(len(buf)))
		err = o.handle.SyncData()
	}
	if err != nil {
		// After a failed sync the kernel may call a later one good: leave this file.
		_ = o.handle.Truncate(o.size)
		o.finish()
		return err
	}

	o.mu.Lock()
	defer o.mu.Unlock()
	f, sizes := o.active, o.sizes
	for _, r := range group {
		for i := range r.shards {
			o.note(&r.shards[i], o.size, sizes[0])
			o.size, sizes = o.size+int64(sizes[0]), sizes[1:]
		}
	}
	f.size = o.size
	o.bytes += int64(len(buf))
	o.syncs++
	o.limit = min(max(o.bytes/8, minFileSize), maxFileSize)
	o.full = f.size >= o.limit || f.index.shards >= maxFileShards
	return nil
}

// extend writes more zeros once the shards have passed the last. If that fails, syncs are only slower.
func (o *output) extend(end int64) {
	if ahead := min(int64(len(zeros)), end/2, o.limit-end); end > o.length && end > minFileSize && ahead > 0 {
		_, _ = o.handle.WriteAt(zeros[:ahead], end)
		o.length = end + ahead
	}
}

// create starts a file, and makes its name durable before anything in it is acknowledged.
func (o *output) create() error {
	o.mu.Lock()
	f := &file{number: o.next, spans: spans{}, index: newIndex()}
	o.next++
	o.mu.Unlock()

	if err := o.disk.Mkdir(); err != nil {
		return err
	}
	_ = o.removeIndex(f) // an old copy of the disk may have left one
	handle, err := o.disk.Open(f.name(shardsSuffix), disk.CreateNew)
	if err != nil {
		return err
	}
	err = o.disk.SyncNames()
	if err == nil && !o.rooted {
		err = o.disk.SyncParent()
	}
	if err != nil {
		return errors.Join(err, handle.Close(), o.disk.Remove(f.name(shardsSuffix)))
	}
	o.handle, o.size, o.length, o.rooted = handle, 0, 0, true

	o.mu.Lock()
	defer o.mu.Unlock()
	o.files, o.active = append(o.files, f), f
	return nil
}

func (o *output) finish() {
	o.abridger = shard.HeaderCompressor{} // no shard leans on another file, or on a write that failed
	if o.handle == nil {
		return
	}
	if o.length > o.size {
		_ = o.handle.Truncate(o.size) // zeros that stay do no harm
	}
	_ = o.handle.Close() // all that was acknowledged is synced
	o.handle, o.full = nil, false
	o.mu.Lock()
	defer o.mu.Unlock()
	o.active = nil
}
