package blob

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/tapseal/tapseal/internal/disk"
)

// Storage can return wrong bytes for a moment, and to every replica at once. So a pack that reads as corrupt is not deleted, but
// set aside until its epoch is dropped, and is listed again if it ever reads as sound.

// setAside takes a corrupt pack out of use. The caller holds changing, or is Open.
func (s *Store) setAside(file string, loss disk.Loss) error {
	s.noteAside(file)
	return disk.SetAside(s.disk, loss)
}

// noteAside remembers a pack that is set aside, by the name that it had.
func (s *Store) noteAside(file string) {
	var epoch uint64
	fmt.Sscanf(file, "%d.", &epoch)
	s.aside[file] = epoch
}

// Revive lists the blobs of each pack that was set aside, and now reads as sound.
func (s *Store) Revive() {
	s.changing.Lock()
	defer s.changing.Unlock()
	for _, file := range slices.Sorted(maps.Keys(s.aside)) {
		items, _, err := checkPack(s.disk, file+disk.Damaged)
		if disk.Classify(err) == disk.Absent {
			delete(s.aside, file)
		}
		if err != nil || s.disk.Rename(file+disk.Damaged, file) != nil || s.disk.SyncNames() != nil {
			continue
		}
		for i := range items {
			items[i].pack = file
		}
		s.addPack(s.aside[file], file, items)
		delete(s.aside, file)
	}
}

// dropAside forgets the packs of dropped epochs that are set aside, and returns their files. The caller holds changing.
func (s *Store) dropAside() (files []string) {
	for file, epoch := range s.aside {
		if epoch != Permanent && epoch <= s.dropped {
			files = append(files, file+disk.Damaged)
			delete(s.aside, file)
		}
	}
	return files
}

// isAside returns the name that a file had, if it is a pack that is set aside.
func isAside(file string) (was string, ok bool) {
	was, ok = strings.CutSuffix(file, disk.Damaged)
	return was, ok && strings.HasSuffix(was, suffix)
}
