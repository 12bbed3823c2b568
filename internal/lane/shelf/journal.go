package shelf

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"sync"

	"github.com/tapseal/tapseal/internal/canon"
	"github.com/tapseal/tapseal/internal/lane/disk"
)

// A journal makes entries of all lanes durable together: whoever needs a sync while none is
// under way writes everything that is pending, as one frame, and syncs once.
//
// Its generations take turns in two files, which are overwritten in place, because that makes a
// sync much cheaper than growing a file does. Each frame's checksum continues the one before,
// starting from the generation's seed, so what an earlier generation left behind is never taken
// for an entry.
type journal struct {
	disk disk.Disk

	mu             sync.Mutex
	idle           sync.Cond // signalled when writing ends
	pending, spare []byte    // a frame: room for its header, then entries
	added, synced  uint64    // counts of entries
	writing        bool
	at             position
	err            error // once set, what is on disk is unknown, and every sync fails
}

// A position is where the next frame goes.
type position struct {
	generation uint64
	offset     int64
	sum        uint32
}

const frameHeader = 8 // the length of the entries, and their checksum

func journalFile(generation uint64) string { return fmt.Sprintf("journal.%d", generation%2) }

func startOf(generation uint64) position {
	return position{generation: generation, sum: disk.Checksum(0, binary.BigEndian.AppendUint64(nil, generation))}
}

func newJournal(d disk.Disk, generation uint64) *journal {
	j := &journal{disk: d, at: startOf(generation), pending: make([]byte, frameHeader), spare: make([]byte, frameHeader)}
	j.idle.L = &j.mu
	return j
}

// reserve fills both files with zeros up to the given size.
func (j *journal) reserve(size int64) error {
	for generation := range uint64(2) {
		file := journalFile(generation)
		have, err := j.disk.Size(file)
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		if have < size {
			if err := errors.Join(j.disk.Write(file, have, make([]byte, size-have)), j.disk.Sync(file)); err != nil {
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
	p.offset, p.sum = offset+int64(len(frame)), disk.Checksum(p.sum, frame[frameHeader:])
	binary.BigEndian.PutUint32(frame, uint32(len(frame)-frameHeader))
	binary.BigEndian.PutUint32(frame[4:], p.sum)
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
	j.at = startOf(j.at.generation + 1)
	return j.at.generation
}

// length returns the bytes written in this generation.
func (j *journal) length() int64 {
	j.mu.Lock()
	defer j.mu.Unlock()
	return j.at.offset
}

// fail ends the journal unless err is nil, and returns the error that ended it.
func (j *journal) fail(err error) error {
	j.mu.Lock()
	defer j.mu.Unlock()
	if j.err == nil {
		j.err = err
	}
	return j.err
}

// readJournal returns a generation's frames up to the first that is torn, stale or damaged.
// Damage in the middle thus looks like an old disk, which every start assumes anyway.
// It is reported if the next frame shows that the bad one was once whole.
func readJournal(d disk.Disk, generation uint64) (frames [][]byte, damaged bool) {
	data, err := disk.ReadFile(d, journalFile(generation))
	if err != nil {
		return nil, true
	}
	for sum := startOf(generation).sum; len(data) > frameHeader; {
		n, stored := uint64(binary.BigEndian.Uint32(data)), binary.BigEndian.Uint32(data[4:])
		if data = data[frameHeader:]; n == 0 || n > uint64(len(data)) {
			break
		}
		whole := disk.Checksum(sum, data[:n]) == stored
		if damaged {
			return frames, whole
		}
		if damaged = !whole; whole {
			frames = append(frames, data[:n])
		} else if len(frames) == 0 {
			break // most likely an earlier generation, whose frames follow each other too
		}
		sum, data = stored, data[n:]
	}
	return frames, false
}
