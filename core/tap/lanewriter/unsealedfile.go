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
	"time"

	"github.com/tapseal/tapseal/core/canon"
	"github.com/tapseal/tapseal/core/node"
	"github.com/tapseal/tapseal/core/nonblock"
	"github.com/tapseal/tapseal/core/overwrite"
	"github.com/tapseal/tapseal/core/sleep"
	"github.com/tapseal/tapseal/core/wire"
)

// UnsealedFile is the file, in a tap's data folder, of its unsealed records. It is a series of entries, each with its
// length and checksum, and then perhaps zeros. A file is only appended to or replaced, and each run of the tap replaces it,
// so it never has old bytes after its end.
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
	self.Gauge("tap_disk_failing", "1 while answers do not wait for the tap's own copy of their records.", func() float64 {
		if _, failing := u.progress(wire.LaneID{}); failing {
			return 1
		}
		return 0
	})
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
//
// One goroutine at a time writes and syncs. The other only writes, and only while the disk is failing, since what is
// written outlives a crash of the process without a sync.
func (u *Unsealed) Run(ctx context.Context) {
	var workers sync.WaitGroup
	for range 2 {
		workers.Go(func() {
			for running := true; running; {
				select {
				case <-u.changed:
				case <-ctx.Done():
					running = false
				}
				if u.beginSave() {
					u.save(ctx)
				} else if _, _, err := u.write(); err != nil {
					sleep.For(ctx, sleep.AfterFailure)
				}
			}
		})
	}
	workers.Wait()
	if u.file == nil {
		return
	}
	u.mu.Lock()
	whole := !u.stale && !u.failing
	u.mu.Unlock()
	if whole && u.file.Sync() == nil {
		_, _ = u.file.WriteAt([]byte(StopMark), u.end.End+StopGap)
	}
	u.file.Close()
}

// A tap that stops with all its entries synced writes StopMark, StopGap bytes after them. It shows "tapseal fsck" that no write was torn.
const StopMark, StopGap = "the tap has stopped\n", 1024

// beginSave reports false if another goroutine is saving.
func (u *Unsealed) beginSave() bool {
	u.mu.Lock()
	defer u.mu.Unlock()
	if !u.began.IsZero() {
		return false
	}
	u.began, u.unsaved = time.Now(), false
	return true
}

// save writes and syncs until nothing is unsaved.
func (u *Unsealed) save(ctx context.Context) {
	for again, warned := true, false; again; {
		file, upTo, err := u.write()
		if err == nil {
			err = u.sync(file)
		}
		u.mu.Lock()
		if err == nil {
			u.synced = upTo
		}
		u.failing = err != nil || time.Since(u.began) > diskPatience
		again = u.unsaved || err != nil && ctx.Err() == nil
		u.began, u.unsaved = time.Time{}, false
		if again {
			u.began = time.Now()
		}
		report := u.onSynced
		u.mu.Unlock()
		if report != nil {
			report()
		}
		if err != nil && !warned {
			u.self.Log.Warn("cannot save the unsealed records, so only memory has them", "err", err)
		}
		warned = err != nil
		if err != nil {
			sleep.For(ctx, sleep.AfterFailure)
		}
	}
}

// sync has a file replaced if it cannot be synced, since a later sync would prove nothing.
func (u *Unsealed) sync(file node.File) error {
	err := file.Sync()
	if err != nil {
		u.writing.Lock()
		defer u.writing.Unlock()
		u.mu.Lock()
		defer u.mu.Unlock()
		u.stale = u.stale || u.file == file // Otherwise it has just been replaced, and closed.
	}
	return err
}

// write moves the runs' tails to the file. It returns that, and how far it has all that is kept.
func (u *Unsealed) write() (_ node.File, upTo runStart, _ error) {
	u.writing.Lock()
	defer u.writing.Unlock()
	u.mu.Lock()
	stale, first := u.stale, len(u.runs)
	for first > 0 && (stale || len(u.runs[first-1].tail) > 0) {
		first--
	}
	runs, upTo := copiesOf(u.runs[first:]), u.next
	if stale {
		u.stale, u.sealed = false, 0
	}
	u.mu.Unlock()

	var end int64 // at first, where the file has the first of the runs
	var err error
	if stale {
		u.using.Lock()
		defer u.using.Unlock()
		runs, err = u.replace(runs)
	} else if len(runs) > 0 {
		for _, r := range runs {
			u.buffer = append(u.buffer, r.tail...)
		}
		end = u.end.End - runs[0].written
		err = u.end.Append(u.buffer)
		u.buffer = nonblock.Emptied(u.buffer)
	}
	for i, r := range runs {
		runs[i].offset, end = end, end+r.written+int64(len(r.tail))
	}

	u.mu.Lock()
	defer u.mu.Unlock()
	if err != nil {
		u.stale = u.stale || stale
		return nil, upTo, err
	}
	for _, r := range runs {
		if n := len(r.tail); n <= len(r.live.tail) { // or it has been dropped
			r.live.offset, r.live.written = r.offset, r.written+int64(n)
			r.live.tail, u.unwritten = append([]byte(nil), r.live.tail[n:]...), u.unwritten-n
		}
	}
	return u.file, upTo, nil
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
		go u.file.Close() // which frees its blocks, and that takes long if there are many
	}
	u.file, u.end = file, overwrite.Tail{File: file, End: int64(len(all)), Length: int64(len(all))}
	return kept, nil
}
