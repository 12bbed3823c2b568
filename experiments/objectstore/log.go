package objectstore

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/tapseal/tapseal/core/sleep"
	"github.com/tapseal/tapseal/internal/disk"
	"github.com/tapseal/tapseal/internal/operator/shard"
)

const (
	// A file is sealed, and so can be uploaded, at this age or this size.
	fileAge  = 2 * time.Second
	fileSize = 32 << 20
	// maxBacklog is the bytes not yet in the store at which a buffer refuses writes. They are all kept in memory too.
	maxBacklog = 2 << 30
	// gatherDelay is how long an append waits for others to share its sync, as in the product's vaults.
	gatherDelay = time.Millisecond
	// failurePause is how long new streams are refused after a failed write, as in the product's vaults.
	failurePause = 250 * time.Millisecond
)

// An entry is a shard with its encoding.
type entry struct {
	shard.Shard
	encoded []byte
}

// parseEntries returns the intact shards in b. It skips any damage between them.
func parseEntries(b []byte) (entries []entry) {
	for len(b) > 0 {
		s, size, err := shard.Parse(b)
		if err == nil {
			entries = append(entries, entry{s, b[:size]})
		}
		b = b[max(size, 1):]
	}
	return entries
}

// A logFile is one use of one of the log's files. Once it is sealed it does not change.
type logFile struct {
	name          string
	entries       []entry
	size          int
	begun, sealed time.Time
}

// A writeAheadLog holds the shards that may not be in the store yet. Its files are read only at a start.
//
// A file whose shards have been handed over is overwritten from its beginning. That makes syncs cheaper, since they
// have no new size or blocks to record. Old shards that survive at its end are harmless, as shards never change.
type writeAheadLog struct {
	folder  disk.Disk
	appends chan appendRequest

	// Only commitLoop uses these.
	active   *logFile
	handle   disk.File
	lastName int

	mu       sync.Mutex
	files    []*logFile // oldest first
	spare    []string   // the names of files that may be overwritten
	failedAt time.Time
}

type appendRequest struct {
	entries []entry
	done    func(error)
}

func openLog(dir string) (*writeAheadLog, error) {
	l := &writeAheadLog{folder: disk.Folder(dir), appends: make(chan appendRequest, 256)}
	if err := errors.Join(l.folder.Mkdir(), l.folder.SyncParent()); err != nil {
		return nil, err
	}
	names, err := l.folder.List()
	if err != nil {
		return nil, err
	}
	for _, name := range names {
		number, err := strconv.Atoi(name)
		if err != nil {
			continue
		}
		contents, err := os.ReadFile(filepath.Join(dir, name))
		if err != nil {
			return nil, err
		}
		l.lastName = max(l.lastName, number)
		l.files = append(l.files, &logFile{name: name, entries: parseEntries(contents), size: len(contents), sealed: time.Now()})
	}
	return l, nil
}

// append queues shards, and later calls done with the outcome of their sync. Calls of done keep their order.
func (l *writeAheadLog) append(ctx context.Context, encoded [][]byte, done func(error)) error {
	r := appendRequest{done: done}
	for _, b := range encoded {
		s, size, err := shard.Parse(b)
		if err != nil || size != len(b) {
			return shard.ErrDamaged
		}
		if len(s.Data) > 0 { // End marks serve only pruning and repair.
			r.entries = append(r.entries, entry{s, b})
		}
	}
	select {
	case l.appends <- r:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// commitLoop does group commit until ctx ends.
func (l *writeAheadLog) commitLoop(ctx context.Context) {
	defer l.seal()
	idle := time.NewTicker(fileAge / 8)
	defer idle.Stop()
	var group []appendRequest
	var buf []byte
	for {
		select {
		case <-ctx.Done():
			return
		case <-idle.C:
		case first := <-l.appends:
			if len(group) > 1 && len(l.appends) == 0 {
				sleep.Precisely(gatherDelay)
			}
			group, buf = append(group[:0], first), buf[:0]
			for range len(l.appends) {
				group = append(group, <-l.appends)
			}
			buf = l.commit(group, buf)
		}
		if f := l.active; f != nil && (f.size >= fileSize || time.Since(f.begun) >= fileAge) {
			l.seal()
		}
	}
}

// commit syncs a group, and tells each of its requests the outcome. buf is scratch space, which it returns.
func (l *writeAheadLog) commit(group []appendRequest, buf []byte) []byte {
	var entries []entry
	for _, r := range group {
		entries = append(entries, r.entries...)
	}
	for _, e := range entries {
		buf = append(buf, e.encoded...)
	}
	err := l.write(buf)
	l.mu.Lock()
	if err == nil {
		l.active.entries, l.active.size = append(l.active.entries, entries...), l.active.size+len(buf)
	} else {
		l.failedAt = time.Now()
	}
	l.mu.Unlock()
	if err != nil {
		l.seal() // After a failed sync, a later one on the same handle proves nothing.
	}
	for _, r := range group {
		r.done(err)
	}
	return buf
}

var errRefusing = errors.New("the buffer is full, or its disk refuses writes")

func (l *writeAheadLog) write(buf []byte) error {
	if l.backlog() > maxBacklog {
		return errRefusing
	}
	if l.active == nil {
		if err := l.begin(); err != nil {
			return err
		}
	}
	if _, err := l.handle.WriteAt(buf, int64(l.active.size)); err != nil {
		return err
	}
	return l.handle.SyncData()
}

// begin makes a spare file the active one, or else a new file.
func (l *writeAheadLog) begin() error {
	f := &logFile{begun: time.Now()}
	l.mu.Lock()
	if n := len(l.spare); n > 0 {
		f.name, l.spare = l.spare[n-1], l.spare[:n-1]
	}
	l.mu.Unlock()
	if f.name == "" {
		l.lastName++
		f.name = strconv.Itoa(l.lastName)
		if err := errors.Join(disk.WriteUnsynced(l.folder, f.name, nil), l.folder.SyncNames()); err != nil {
			return err
		}
	}
	handle, err := l.folder.Open(f.name, disk.WriteExisting)
	if err != nil {
		return err
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.active, l.handle, l.files = f, handle, append(l.files, f)
	return nil
}

func (l *writeAheadLog) seal() {
	if l.active == nil {
		return
	}
	_ = l.handle.Close() // all that was acknowledged is synced
	l.mu.Lock()
	defer l.mu.Unlock()
	l.active.sealed, l.active = time.Now(), nil
}

// refusal returns an error for a short time after a write has failed.
func (l *writeAheadLog) refusal() error {
	l.mu.Lock()
	defer l.mu.Unlock()
	if time.Since(l.failedAt) < failurePause {
		return errRefusing
	}
	return nil
}

// backlog returns the bytes that the log still holds.
func (l *writeAheadLog) backlog() (size int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, f := range l.files {
		size += f.size
	}
	return size
}

func (l *writeAheadLog) sealedFiles() []*logFile {
	l.mu.Lock()
	defer l.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(l.files), func(f *logFile) bool { return f.sealed.IsZero() })
}

// recycle forgets a sealed file's shards, which must all be in the store.
func (l *writeAheadLog) recycle(f *logFile) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.files = slices.DeleteFunc(l.files, func(other *logFile) bool { return other == f })
	l.spare = append(l.spare, f.name)
}

// read returns the log's shards up to a block, of the last segment that begins at or before that block.
func (l *writeAheadLog) read(stream shard.Stream, block uint64) (found []entry) {
	var held [][]entry
	l.mu.Lock()
	for _, f := range l.files {
		held = append(held, f.entries)
	}
	l.mu.Unlock()
	var start uint64
	for _, entries := range held {
		for i := range entries {
			e := &entries[i]
			if e.Block > block || e.Segment.Start < start || e.Segment.Stream != stream {
				continue
			}
			if e.Segment.Start > start {
				start, found = e.Segment.Start, nil
			}
			found = append(found, *e)
		}
	}
	return found
}
