package lanewriter

import (
	"context"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io/fs"
	"iter"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tapseal/tapseal/core/canon"
	"github.com/tapseal/tapseal/core/node"
	"github.com/tapseal/tapseal/core/sleep"
	"github.com/tapseal/tapseal/core/wire"
)

// UnsealedFile is the file, in a tap's data folder, of its unsealed records. It is a series of entries, each with its
// length and checksum.
const UnsealedFile = "unsealed"

// An entry is the start of a run, or else a batch.
type entry struct {
	start         *runStart
	head, records []byte
}

func (e *entry) count() uint64 { return uint64(len(e.records) / wire.RecordSize) }

func (e *entry) code(c *canon.Coder) {
	canon.Optional(c, &e.start, func(s *runStart, c *canon.Coder) {
		c.Nested(func() []byte { return wire.Marshal(&s.claim) },
			func(data []byte) error { return wire.Unmarshal(data, &s.claim) })
		c.U64(&s.from)
		c.U64(&s.previous)
	})
	c.Bytes(&e.head)
	c.Bytes(&e.records)
}

const entryHeader = 8

func appendEntry(data []byte, e *entry) []byte {
	at := len(data)
	data = canon.Append(append(data, make([]byte, entryHeader)...), e.code)
	body := data[at+entryHeader:]
	binary.BigEndian.PutUint32(data[at:], uint32(len(body)))
	binary.BigEndian.PutUint32(data[at+4:], crc32.ChecksumIEEE(body))
	return data
}

// Entries yields each entry of an [UnsealedFile] with its length, up to the first that is torn or damaged.
func Entries(data []byte) iter.Seq2[*entry, int64] {
	return func(yield func(*entry, int64) bool) {
		for len(data) >= entryHeader {
			e, end := new(entry), entryHeader+int64(binary.BigEndian.Uint32(data))
			if end > int64(len(data)) || crc32.ChecksumIEEE(data[entryHeader:end]) != binary.BigEndian.Uint32(data[4:]) {
				return
			}
			if canon.Decode(data[entryHeader:end], e.code) != nil || !yield(e, end) {
				return
			}
			data = data[end:]
		}
	}
}

func (u *Unsealed) path() string { return filepath.Join(u.self.Dir, UnsealedFile) }

// LoadUnsealed returns what the tap's earlier runs kept. The caller must run it.
func LoadUnsealed(self *node.Self) *Unsealed {
	u := &Unsealed{self: self, changed: make(chan struct{}, 1), stale: true} // The file's end may be torn.
	data, err := self.Machine.ReadFile(u.path())
	if err == nil {
		u.file, err = self.Machine.OpenFile(u.path())
	}
	if err != nil {
		if !errors.Is(err, fs.ErrNotExist) {
			self.Log.Warn("cannot read the records that were unsealed when the tap stopped", "err", err)
		}
		return u
	}
	var offset int64
	for e, length := range Entries(data) {
		if s := e.start; s != nil && s.claim.Lane.Tap == self.Name && s.claim.Verify(self.Accord()) == nil {
			u.runs = append(u.runs, &run{runStart: *s, size: s.from, offset: offset})
		} else if s != nil || len(u.runs) == 0 { // The folder was another tap's, or another accord's.
			break
		}
		r := u.runs[len(u.runs)-1]
		r.size, r.written, offset = r.size+e.count(), r.written+length, offset+length
	}
	return u
}

// content returns a run's entries. The caller holds u.using.
func (u *Unsealed) content(r runCopy) ([]byte, error) {
	data := make([]byte, r.written, r.written+int64(len(r.tail)))
	if r.written > 0 {
		if _, err := u.file.ReadAt(data, r.offset); err != nil {
			return nil, err
		}
	}
	return append(data, r.tail...), nil
}

// Run keeps the file up to date until ctx ends.
func (u *Unsealed) Run(ctx context.Context) {
	var syncing sync.WaitGroup
	var latest atomic.Pointer[written]
	unsynced := make(chan struct{}, 1)
	syncing.Go(func() { // A slow sync must not hold up the writes, which outlive a crash of the process without it.
		var spoiled node.File // Once a sync has failed, a later one proves nothing.
		for range unsynced {
			if w := latest.Load(); w.file != spoiled && !u.sync(w) {
				spoiled = w.file
			}
		}
	})
	for failing, running := false, true; running; {
		select {
		case <-u.changed:
		case <-ctx.Done():
			running = false
		}
		w, err := u.write()
		if err != nil && !failing {
			u.self.Log.Warn("cannot save the unsealed records, so only memory has them", "err", err)
		}
		failing = err != nil
		if failing {
			sleep.For(ctx, time.Second)
			sleep.Wake(u.changed)
		} else {
			latest.Store(w)
			sleep.Wake(unsynced)
		}
	}
	close(unsynced)
	syncing.Wait()
	if u.file != nil {
		u.file.Close()
	}
}

// written says how far a file had all that was kept at some moment.
type written struct {
	file node.File
	upTo runStart
}

func (u *Unsealed) sync(w *written) bool {
	began, err := time.Now(), w.file.Sync()
	if err != nil {
		u.using.Lock()
		defer u.using.Unlock()
	}
	u.mu.Lock()
	defer u.mu.Unlock()
	if err != nil {
		u.stale = u.stale || u.file == w.file // Otherwise it has just been replaced, and closed.
		return false
	}
	if w.upTo == u.next {
		began = time.Time{}
	}
	u.synced, u.unsynced = w.upTo, began
	u.progress.Broadcast()
	return true
}

// write moves the runs' tails to the file.
func (u *Unsealed) write() (*written, error) {
	u.mu.Lock()
	stale, first := u.stale, len(u.runs)
	for first > 0 && (stale || len(u.runs[first-1].tail) > 0) {
		first--
	}
	var end int64
	if first > 0 {
		end = u.runs[first-1].offset + u.runs[first-1].written
	}
	runs, w := copiesOf(u.runs[first:]), &written{upTo: u.next}
	u.stale = false
	u.mu.Unlock()

	var err error
	if stale {
		u.using.Lock()
		defer u.using.Unlock()
		runs, err = u.replace(runs)
	}
	for i, r := range runs {
		if !stale && err == nil {
			_, err = u.file.WriteAt(r.tail, end+r.written)
		}
		runs[i].offset, end = end, end+r.written+int64(len(r.tail))
	}

	u.mu.Lock()
	defer u.mu.Unlock()
	if err != nil {
		u.stale = u.stale || stale
		return nil, err
	}
	for _, r := range runs {
		if n := len(r.tail); n <= len(r.live.tail) { // or it has been dropped
			r.live.offset, r.live.written = r.offset, r.written+int64(n)
			r.live.tail, u.unwritten = append([]byte(nil), r.live.tail[n:]...), u.unwritten-n
		}
	}
	w.file = u.file
	return w, nil
}

// replace writes a new file with those of some runs that can be read, and returns them. The caller holds u.using.
// After an error, the file that is open is still the old one.
func (u *Unsealed) replace(runs []runCopy) (kept []runCopy, _ error) {
	var all []byte
	for _, r := range runs {
		if data, err := u.content(r); err == nil {
			all, kept = append(all, data...), append(kept, r)
		} else {
			u.mu.Lock()
			u.drop(func(other *run) bool { return other == r.live })
			u.mu.Unlock()
		}
	}
	if err := u.self.Machine.ReplaceFile(u.path(), all); err != nil {
		return nil, err
	}
	file, err := u.self.Machine.OpenFile(u.path())
	if err != nil {
		return nil, err
	}
	if u.file != nil {
		u.file.Close()
	}
	u.file = file
	return kept, nil
}
