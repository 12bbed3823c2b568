package disk

import (
	"encoding/binary"
)

// A log alone cannot show that its end is missing: a file that was cut short looks like one whose last write a crash
// interrupted. So after each sync, a store notes in a second file how far the log reaches. It does not sync that note.
// The note can thus be behind or torn after a loss of power, but never ahead, and a log that falls short of it is
// damaged.

// A SyncPoint says that a log was once synced up to a size. The store chooses what Tag means.
type SyncPoint struct {
	Size int64
	Tag  uint64
}

const syncPointSize = 20

// WriteSyncPoint notes a sync point in the named file. It ignores a failure, which leaves an earlier sync point or
// none.
func WriteSyncPoint(d Disk, name string, m SyncPoint) { _ = d.Write(name, 0, m.Encode()) }

// Encode returns the content of a sync point's file.
func (m SyncPoint) Encode() []byte {
	data := binary.BigEndian.AppendUint64(make([]byte, 0, syncPointSize), uint64(m.Size))
	data = binary.BigEndian.AppendUint64(data, m.Tag)
	return binary.BigEndian.AppendUint32(data, Checksum(0, data))
}

// ReadSyncPoint returns the zero SyncPoint if the file is missing or torn. An error is a read that proved nothing.
func ReadSyncPoint(d Disk, name string) (SyncPoint, error) {
	data, err := ReadFile(d, name)
	if err != nil && Classify(err) != Absent {
		return SyncPoint{}, err
	}
	if len(data) != syncPointSize || Checksum(0, data[:16]) != binary.BigEndian.Uint32(data[16:]) {
		return SyncPoint{}, nil
	}
	return SyncPoint{int64(binary.BigEndian.Uint64(data)), binary.BigEndian.Uint64(data[8:])}, nil
}
