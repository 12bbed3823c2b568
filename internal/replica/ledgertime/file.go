package ledgertime

import (
	"encoding/binary"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/internal/disk"
)

// The file has two slots, each with a count and a checksum that also covers the accord. They are overwritten in turn, and are
// a block apart, so a crash during a write leaves the count before it. Overwriting needs no free space, and no change to
// the file system's journal.
const (
	fileName  = "ticks"
	slotBytes = 8 + 4
	slotGap   = 4096
)

type file struct {
	disk   disk.Disk
	accord wire.Hash

	loaded bool
	count  uint64    // the highest that was read
	handle disk.File // nil until the first write, and after a failure
	slot   int64     // the next to overwrite
}

func (f *file) encode(count uint64) []byte {
	slot := binary.BigEndian.AppendUint64(nil, count)
	return binary.BigEndian.AppendUint32(slot, disk.Checksum(disk.Checksum(0, f.accord[:]), slot))
}

// load returns the count that the file had when this process started. That is 0 if it is missing or damaged, and the
// replica then catches up with the others.
func (f *file) load() (uint64, error) {
	if f.loaded {
		return f.count, nil
	}
	data, err := disk.ReadFile(f.disk, fileName)
	if err != nil && disk.Classify(err) != disk.Absent {
		return 0, err
	}
	f.count, _ = Decode(data, f.accord)
	f.loaded = true
	return f.count, nil
}

// Decode returns the count in the file's content, if either slot is sound.
func Decode(data []byte, accord wire.Hash) (highest uint64, sound bool) {
	f := file{accord: accord}
	for at := 0; at+slotBytes <= len(data); at += slotGap {
		if count := binary.BigEndian.Uint64(data[at:]); string(f.encode(count)) == string(data[at:][:slotBytes]) {
			highest, sound = max(highest, count), true
		}
	}
	return highest, sound
}

// store makes a count durable.
func (f *file) store(count uint64) (err error) {
	if f.handle == nil {
		if err := disk.Replace(f.disk, fileName, append(make([]byte, slotGap), f.encode(count)...)); err != nil {
			return err
		}
		f.slot = 0
		f.handle, err = f.disk.Open(fileName, disk.WriteExisting)
		return err
	}
	if _, err = f.handle.WriteAt(f.encode(count), f.slot*slotGap); err == nil {
		err = f.handle.SyncData()
	}
	f.slot = 1 - f.slot
	if err != nil {
		f.close()
	}
	return err
}

func (f *file) close() {
	if f.handle != nil {
		f.handle.Close()
	}
	f.handle = nil
}
