package logstore

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"sync"

	"github.com/tapseal/tapseal/core/canon"
	"github.com/tapseal/tapseal/core/overwrite"
	"github.com/tapseal/tapseal/internal/disk"
)

// A journal is the write-ahead log that all lanes share. It does group commit: a caller that needs a sync while
// none is under way writes all pending entries as one group, and syncs once for everybody who is waiting.
//
// A generation is the part of the journal between two snapshots (snapshot.go).
// Generations alternate between two preallocated files, which are overwritten in place, because syncing
// an overwrite is much cheaper than syncing a file that grows.
// Each group carries its generation, so the remains of an earlier generation are never taken for entries.
type journal struct {
	disk disk.Disk
	size int64 // bytes preallocated for each file, which may grow beyond them

	mu              sync.Mutex
	idle            sync.Cond // signalled when writing ends
	pending, reused []byte    // pending collects the next group, behind room for its header; they swap at each write
	added, synced   uint64    // how many entries were ever queued, and how many of those have been written
	writing         bool      // a group is being written, with mu released
	at              position
	err             error // while it is set, what is on disk is unknown, and every sync fails
	stopped         error // once it is set, err is never cleared
}

// A position is where the next group will be written.
type position struct {
	generation      uint64
	offset          int64
	file, syncPoint disk.File      // open from the generation's first group until rotate
	previous        disk.SyncPoint // where the generation before this one ended
}

// A group's header is its generation (8 bytes), the checksum of all that follows (4), and the length of its entries (4).
const groupHeader = 16

// These files each hold a [disk.SyncPoint], whose tag is the generation. There are two because, while a snapshot is being
// written, a start needs all of two generations.
const (
	syncPointFile         = "journal.synced"
	previousSyncPointFile = "journal.ended"
)

func journalFile(generation uint64) string { return fmt.Sprintf("journal.%d", generation%2) }

func newJournal(d disk.Disk, size int64, generation uint64) *journal {
	j := &journal{disk: d, size: size, at: position{generation: generation}, pending: make([]byte, groupHeader), reused: make([]byte, groupHeader)}
	j.idle.L = &j.mu
	return j
}

// reserveStep is how many zeros are written at once. Linux caches a file in pieces as large as the writes that made it,
// and each later write and sync visits every block of its piece. With pieces of 1 MiB, that was a seventh of a sync's CPU.
const reserveStep = 16 << 10

// reserve preallocates both files, by filling them with zeros up to their size.
func (j *journal) reserve() error {
	for generation := range uint64(2) {
		file := journalFile(generation)
		have, err := j.disk.Size(file)
		if err != nil && disk.Classify(err) != disk.Absent {
			return err
		}
		if have >= j.size {
			continue
		}
		zeros := make([]byte, min(j.size-have, reserveStep))
		for err = nil; have < j.size && err == nil; have += int64(len(zeros)) {
			err = j.disk.Write(file, have, zeros[:min(int64(len(zeros)), j.size-have)])
		}
		if err := errors.Join(err, j.disk.Sync(file)); err != nil {
			return err
		}
	}
	return nil
}

// add queues an entry for the next sync.
func (j *journal) add(e *entry) {
	j.mu.Lock()
	defer j.mu.Unlock()
	j.pending = canon.Append(j.pending, e.code)
	j.added++
}

// sync returns once every entry added so far is durable.
func (j *journal) sync() error { return j.syncTo(j.count()) }

// count returns how many entries have been added.
func (j *journal) count() uint64 {
	j.mu.Lock()
	defer j.mu.Unlock()
	return j.added
}

// syncTo returns once so many entries are durable.
func (j *journal) syncTo(want uint64) error {
	j.mu.Lock()
	defer j.mu.Unlock()
	for j.err == nil && j.synced < want {
		if j.writing {
			j.idle.Wait()
			continue
		}
		group, at, added := j.pending, j.at, j.added
		j.pending, j.writing = j.reused[:groupHeader], true
		j.mu.Unlock()
		err := at.write(j.disk, j.size, group)
		j.mu.Lock()
		j.reused, j.at, j.synced, j.writing = group, at, added, false
		if j.err == nil {
			j.err = err
		}
		j.idle.Broadcast()
	}
	return j.err
}

// write fills in the group's header, makes the group durable at p, and advances p.
func (p *position) write(d disk.Disk, reserved int64, group []byte) (err error) {
	offset := p.offset
	p.offset += int64(len(group))
	binary.BigEndian.PutUint64(group, p.generation)
	binary.BigEndian.PutUint32(group[12:], uint32(len(group)-groupHeader))
	binary.BigEndian.PutUint32(group[8:], disk.Checksum(0, group[12:]))
	if p.file == nil {
		if p.file, err = d.Open(journalFile(p.generation), disk.WriteNamed); err != nil {
			return err
		}
	}
	tail := overwrite.Tail{File: p.file, End: offset, Length: reserved, Exact: true}
	if err := tail.Append(group); err != nil {
		return err
	}
	if err := p.file.SyncData(); err != nil {
		return err
	}
	if syncPoint := (disk.SyncPoint{Size: p.offset, Tag: p.generation}); p.syncPoint != nil {
		_, _ = p.syncPoint.WriteAt(syncPoint.Encode(), 0)
	} else { // A sync point that cannot be written is only behind.
		disk.WriteSyncPoint(d, previousSyncPointFile, p.previous)
		disk.WriteSyncPoint(d, syncPointFile, syncPoint)
		p.syncPoint, _ = d.Open(syncPointFile, disk.WriteExisting)
	}
	return nil
}

// rotate waits for any write in progress, and starts the next generation. For example, generation 8 will overwrite
// the file of generation 6. So before anything is synced into 8, the snapshot that began 7 must be in place.
func (j *journal) rotate() (generation uint64) {
	j.mu.Lock()
	defer j.mu.Unlock()
	for j.writing {
		j.idle.Wait()
	}
	for _, f := range []disk.File{j.at.file, j.at.syncPoint} {
		if f != nil {
			_ = f.Close() // All that counts is synced.
		}
	}
	j.at = position{generation: j.at.generation + 1, previous: disk.SyncPoint{Size: j.at.offset, Tag: j.at.generation}}
	return j.at.generation
}

// length returns the bytes written in this generation.
func (j *journal) length() int64 {
	j.mu.Lock()
	defer j.mu.Unlock()
	return j.at.offset
}

// fail makes every later sync fail with err, and returns the first error with which the journal has failed.
// With a nil err it only returns that error.
func (j *journal) fail(err error) error {
	j.mu.Lock()
	defer j.mu.Unlock()
	if j.err == nil {
		j.err = err
	}
	return j.err
}

// stop is like fail, but resume cannot undo it.
func (j *journal) stop(why error) {
	j.mu.Lock()
	defer j.mu.Unlock()
	j.err, j.stopped = cmp.Or(j.err, why), cmp.Or(j.stopped, why)
}

// abandon drops the pending entries of a failed journal, and starts a new generation. The caller must
// put a snapshot for that generation in place before it calls resume.
func (j *journal) abandon() (generation uint64, err error) {
	generation = j.rotate()
	j.mu.Lock()
	defer j.mu.Unlock()
	j.pending, j.synced = j.pending[:groupHeader], j.added
	return generation, j.stoppedError()
}

// resume lets syncs succeed again.
func (j *journal) resume() error {
	j.mu.Lock()
	defer j.mu.Unlock()
	if j.stopped == nil {
		j.err = nil
	}
	return j.stoppedError()
}

// stoppedError returns ErrBeyondRepair if the journal is stopped. The caller holds mu.
func (j *journal) stoppedError() error {
	if j.stopped == nil {
		return nil
	}
	return fmt.Errorf("%w: %w", ErrBeyondRepair, j.stopped)
}

// parseJournal returns the entries of a generation's groups, up to the first group that is torn, stale or corrupt.
//
// A bad last group is what a crash leaves, so it is not reported. Only the sync point can show that it had been synced.
//
// A bad group with a later one after it is reported as damaged. A crash cannot leave that, because a group
// is written only once the one before it has been synced.
func parseJournal(data []byte, generation uint64) (groups [][]byte, damaged bool) {
	tag := binary.BigEndian.AppendUint64(nil, generation)
	for len(data) > groupHeader {
		end := groupHeader + int(binary.BigEndian.Uint32(data[12:]))
		complete := bytes.HasPrefix(data, tag) && end <= len(data)
		if !complete || disk.Checksum(0, data[12:end]) != binary.BigEndian.Uint32(data[8:]) {
			return groups, bytes.Contains(data[1:], tag)
		}
		groups, data = append(groups, data[groupHeader:end]), data[end:]
	}
	return groups, false
}
