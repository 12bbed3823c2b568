package store

import (
	"encoding/binary"

	"github.com/tapseal/tapseal/internal/disk"
)

// An active file has no index, so after a crash nothing would show that it has lost shards. Beside each there is
// therefore a tally, which says how many shards it had a moment ago. A hole before the last of those is damage, and no torn
// write. It is not synced, since an
// old or torn tally only claims less.

// saveTallies writes the tallies of the active files that have grown. The caller holds maintenance.
func (s *Store) saveTallies() {
	for _, f := range s.selectFiles(func(f *file) bool { return s.isActive(f) && f.index.shards != f.tallied }) {
		s.mu.Lock()
		f.tallied = f.index.shards
		s.mu.Unlock()
		tally := binary.BigEndian.AppendUint32(nil, uint32(f.tallied))
		// It is written in place, since ext4 sends a file to the disk at once if that was emptied first.
		_ = s.disk.Write(f.name(tallySuffix), 0, binary.BigEndian.AppendUint32(tally, disk.Checksum(0, tally)))
	}
}

// removeTally removes a file's tally, if it has one. The caller holds maintenance.
func (s *Store) removeTally(f *file) error {
	if f.tallied == 0 {
		return nil
	}
	return s.disk.Remove(f.name(tallySuffix))
}

// readTally returns a file's tally, or 0.
func readTally(d disk.Disk, f *file) int {
	b, err := disk.ReadFile(d, f.name(tallySuffix))
	if err != nil || len(b) != 8 || disk.Checksum(0, b[:4]) != binary.BigEndian.Uint32(b[4:]) {
		return 0
	}
	return int(binary.BigEndian.Uint32(b))
}
