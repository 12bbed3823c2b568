package logstore

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"sync"

	"github.com/tapseal/tapseal/internal/canon"
	"github.com/tapseal/tapseal/internal/disk"
)

// A journal makes entries of all lanes durable together: whoever needs a sync while none is
// under way writes everything that is pending, as one frame, and syncs once.
//
// Its generations take turns in two files, which are overwritten in place, because that makes a
// sync much cheaper than growing a file does. Each frame names its generation, so what an
// earlier one left behind is never taken for an entry.
type journal struct {
	disk disk.Disk
	size int64 // reserved for each file

	mu             sync.Mutex
	idle           sync.Cond // signalled when writing ends
	pending, spare []byte    // a frame: room for its header, then entries
	added, synced  uint64    // counts of entries
	writing        bool
	at             position
	err            error // while it is set, what is on disk is unknown, and every sync fails
	stopped        error // once it is set, err is never cleared
}

// A position is where the next frame goes.
type position struct {
	generation uint64
	offset     int64
}

const frameHeader = 16 // the generation, the checksum of the rest, and the length of the entries

func journalFile(generation uint64) string { return fmt.Sprintf("journal.%d", generation%2) }

func newJournal(d disk.Disk, size int64, generation uint64) *journal {
	j := &journal{disk: d, size: size, at: position{generation: generation}, pending: make([]byte, frameHeader), spare: make([]byte, frameHeader)}
	j.idle.L = &j.mu
	return j
}

// reserve fills both files with zeros up to their size.
func (j *journal) reserve() error {
	for generation := range uint64(2) {
		file := journalFile(generation)
		have, err := j.disk.Size(file)
		if err != nil && disk.Classify(err) != disk.Absent {
			return err
		}
		if have < j.size {
			if err := errors.Join(j.disk.Write(file, have, make([]byte, j.size-have)), j.disk.Sync(file)); err != nil {
				return err
			}
		}
	}
	return nil
}

func (j *journal) add(e *entry) {
	j.mu.Lock()
	defer j.mu.Unlock()
	j.pending = canon.Append(j.pending, e.code)
	j.added++
}

// sync returns once every entry added so far is durable.
func (j *journal) sync() error {
	j.mu.Lock()
	defer j.mu.Unlock()
	for want := j.added; j.err == nil && j.synced < want; {
		if j.writing {
			j.idle.Wait()
			continue
		}
		frame, at, added := j.pending, j.at, j.added
		j.pending, j.writing = j.spare[:frameHeader], true
		j.mu.Unlock()
		err := at.write(j.disk, frame)
		j.mu.Lock()
		j.spare, j.at, j.synced, j.writing = frame, at, added, false
		if j.err == nil {
			j.err = err
		}
		j.idle.Broadcast()
	}
	return j.err
}

func (p *position) write(d disk.Disk, frame []byte) error {
	file, offset := journalFile(p.generation), p.offset
	p.offset += int64(len(frame))
	binary.BigEndian.PutUint64(frame, p.generation)
	binary.BigEndian.PutUint32(frame[12:], uint32(len(frame)-frameHeader))
	binary.BigEndian.PutUint32(frame[8:], disk.Checksum(0, frame[12:]))
	if err := d.Write(file, offset, frame); err != nil {
		return err
	}
	return d.Sync(file)
}

// rotate starts the next generation. It overwrites the one before the current.
func (j *journal) rotate() (generation uint64) {
	j.mu.Lock()
	defer j.mu.Unlock()
	for j.writing {
		j.idle.Wait()
	}
	j.at = position{generation: j.at.generation + 1}
	return j.at.generation
}

// length returns the bytes written in this generation.
func (j *journal) length() int64 {
	j.mu.Lock()
	defer j.mu.Unlock()
	return j.at.offset
}

// fail makes every sync fail unless err is nil, and returns the error with which they do.
func (j *journal) fail(err error) error {
	j.mu.Lock()
	defer j.mu.Unlock()
	if j.err == nil {
		j.err = err
	}
	return j.err
}

// stop is fail for good.
func (j *journal) stop(why error) {
	j.mu.Lock()
	defer j.mu.Unlock()
	j.err, j.stopped = cmp.Or(j.err, why), cmp.Or(j.stopped, why)
}

// abandon gives up all that a failed journal holds, and starts a new generation. The caller must
// put a snapshot for that generation in place before it calls resume.
func (j *journal) abandon() (generation uint64, err error) {
	generation = j.rotate()
	j.mu.Lock()
	defer j.mu.Unlock()
	j.pending, j.synced = j.pending[:frameHeader], j.added
	return generation, j.beyondRepair()
}

// resume lets syncs succeed again.
func (j *journal) resume() error {
	j.mu.Lock()
	defer j.mu.Unlock()
	if j.stopped == nil {
		j.err = nil
	}
	return j.beyondRepair()
}

// beyondRepair returns an error if the journal is stopped. The caller holds mu.
func (j *journal) beyondRepair() error {
	if j.stopped == nil {
		return nil
	}
	return fmt.Errorf("%w: %w", ErrBeyondRepair, j.stopped)
}

// parseJournal returns the entries of a generation's frames, up to the first that is torn, stale or damaged.
// Damage thus looks like an old disk, which every start assumes anyway. It is reported if a later frame
// follows, since that is written only once the one before is synced.
func parseJournal(data []byte, generation uint64) (frames [][]byte, damaged bool) {
	tag := binary.BigEndian.AppendUint64(nil, generation)
	for len(data) > frameHeader {
		end := frameHeader + int(binary.BigEndian.Uint32(data[12:]))
		if !bytes.HasPrefix(data, tag) || end > len(data) || disk.Checksum(0, data[12:end]) != binary.BigEndian.Uint32(data[8:]) {
			return frames, bytes.Contains(data[1:], tag)
		}
		frames, data = append(frames, data[frameHeader:end]), data[end:]
	}
	return frames, false
}
