// Package chapter stores one record for each of a run of epochs in a file, and finds it by the epoch's number. So a
// node can keep years of epochs with nothing in memory, and nothing to read at its start.
//
// A file begins with a slot for each epoch, and the records follow in any order. A slot has its record's offset (8
// bytes), size (4) and checksum (4), and then a checksum of its own (4). That one also covers the file's domain and
// name and the epoch, so a sound record in the wrong place reads as damaged. Damage costs only the records that it
// touches.
package chapter

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/tapseal/tapseal/internal/disk"
)

// Epochs is how many epochs a file usually has.
const Epochs = 256

const slotBytes = 20

// A File has the records of the epochs from First to Last. Reads may run beside anything. Two calls of [File.Put]
// that overlap may leave either record damaged, but never wrong.
type File struct {
	Disk        disk.Disk
	Name        string
	Domain      []byte // tells apart the files of different accords
	First, Last uint64
}

// Of returns the file that has an epoch, in a series of files with so many epochs each.
func Of(d disk.Disk, domain []byte, suffix string, epochs, epoch uint64) File {
	first := epoch - (epoch-1)%epochs
	return File{d, fmt.Sprintf("%010d.%s", first, suffix), domain, first, first + epochs - 1}
}

type slot struct {
	offset    int64
	size, sum uint32
}

func (f File) slotAt(epoch uint64) int64 { return int64(epoch-f.First) * slotBytes }

func (f File) encode(epoch uint64, s slot) []byte {
	data := binary.BigEndian.AppendUint64(nil, uint64(s.offset))
	data = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(data, s.size), s.sum)
	place := binary.BigEndian.AppendUint64(slices.Concat(f.Domain, []byte(f.Name)), epoch)
	return binary.BigEndian.AppendUint32(data, disk.Checksum(disk.Checksum(0, place), data))
}

func (f File) decode(epoch uint64, data []byte) (s slot, sound bool) {
	s = slot{int64(binary.BigEndian.Uint64(data)), binary.BigEndian.Uint32(data[8:]), binary.BigEndian.Uint32(data[12:])}
	return s, s.offset > 0 && bytes.Equal(data[:slotBytes], f.encode(epoch, s))
}

// Get returns an epoch's record. If there is none, or it is damaged, the error is a [disk.Loss].
func (f File) Get(epoch uint64) ([]byte, error) {
	front, err := disk.LoadRange(f.Disk, f.Name, f.slotAt(epoch), slotBytes)
	if err != nil {
		return nil, err
	}
	s, sound := f.decode(epoch, front.Bytes)
	if !sound {
		return nil, front.Corrupt(fmt.Sprintf("it does not list epoch %d", epoch))
	}
	record, err := disk.LoadRange(f.Disk, f.Name, s.offset, int(s.size))
	if err != nil {
		return nil, err
	}
	if disk.Checksum(0, record.Bytes) != s.sum {
		return nil, record.Corrupt(fmt.Sprintf("epoch %d is damaged", epoch))
	}
	return record.Bytes, nil
}

// Replace durably writes the whole file, given every epoch's record in order. The commit point is a rename.
func (f File) Replace(records [][]byte) error {
	data := make([]byte, f.slotAt(f.Last+1))
	for i, record := range records {
		epoch, s := f.First+uint64(i), slot{int64(len(data)), uint32(len(record)), disk.Checksum(0, record)}
		copy(data[f.slotAt(epoch):], f.encode(epoch, s))
		data = append(data, record...)
	}
	if err := disk.Make(f.Disk); err != nil {
		return err
	}
	return disk.Replace(f.Disk, f.Name, data)
}

// Put writes one epoch's record, which is durable only after [File.Sync]. The same record again takes no more room.
func (f File) Put(epoch uint64, record []byte) error {
	s, err := f.place(epoch, slot{size: uint32(len(record)), sum: disk.Checksum(0, record)})
	if err == nil {
		err = f.Disk.Write(f.Name, s.offset, record)
	}
	if err != nil {
		return err
	}
	return f.Disk.Write(f.Name, f.slotAt(epoch), f.encode(epoch, s))
}

// place gives a slot the offset that its record had before, or else one beyond every other. That may be beyond the end
// of a file that was cut short.
func (f File) place(epoch uint64, s slot) (slot, error) {
	s.offset = f.slotAt(f.Last + 1)
	size, err := f.Disk.Size(f.Name)
	if disk.Classify(err) == disk.Absent {
		return s, f.Disk.Mkdir()
	} else if err != nil {
		return s, err
	}
	front, err := disk.LoadRange(f.Disk, f.Name, 0, int(min(size, s.offset)))
	s.offset = max(s.offset, size)
	if disk.Classify(err).NeedsRepair() {
		return s, nil
	} else if err != nil {
		return s, err
	}
	for other := f.First; f.slotAt(other+1) <= int64(len(front.Bytes)); other++ {
		held, sound := f.decode(other, front.Bytes[f.slotAt(other):])
		if sound && other == epoch && held.size == s.size && held.sum == s.sum {
			return held, nil
		} else if sound {
			s.offset = max(s.offset, held.offset+int64(held.size))
		}
	}
	return s, nil
}

// Sync makes the records that were put durable. After an error, they must be put again.
func (f File) Sync() error {
	return cmp.Or(f.Disk.Sync(f.Name), f.Disk.SyncNames(), f.Disk.SyncParent())
}
