package blob

import (
	"errors"
	"fmt"
	"slices"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/internal/disk"
)

// Scrub rehashes a pack (one file of blobs), and returns how many bytes it read and whether the pack needed repair.
//
// The intact blobs of a damaged pack move to a new pack. The others are unlisted, that is, taken out of the index,
// so that package lanes copies them from another replica. The damaged file is set aside only if each of the unlisted
// blobs is proven to be lost (see disk.Loss).
// After an I/O error the file is kept, and a later scrub that can read it lists its blobs again.
func (s *Store) Scrub(p Pack) (read int64, damaged bool, err error) {
	items, read, checkErr := checkPack(s.disk, p.File)
	outcome := disk.Classify(checkErr)
	wasUnreadable := slices.Contains(s.unreadablePacks(p.Epoch), p.File)
	if outcome == disk.Unknown || outcome == disk.OK && !wasUnreadable {
		return read, false, checkErr
	}

	s.changing.Lock()
	defer s.changing.Unlock()
	e := s.epochs[p.Epoch]
	if e == nil {
		return 0, false, nil // the epoch was dropped meanwhile
	}
	known, listed := e.packs[p.File]
	if !listed {
		return 0, false, nil
	}
	if outcome == disk.OK {
		s.addPack(p.Epoch, p.File, items)
		return read, false, nil
	}
	if items == nil {
		items = known // the index on the disk is bad, but memory may still have it
	}
	if items == nil {
		return read, true, s.retirePack(e, p.File, nil, checkErr)
	}
	return read, true, s.salvage(e, p, items)
}

// salvage moves the intact blobs of a damaged pack to a new one, and retires the pack. The caller holds changing.
func (s *Store) salvage(e *epochBlobs, p Pack, items []item) error {
	var intact pack
	var missing []wire.Hash
	var failures []error
	for _, it := range items {
		if held, ok := e.byHash[it.hash]; ok && held.pack != p.File {
			continue // another pack has this blob
		}
		data, err := it.read(s.disk)
		switch disk.Classify(err) {
		case disk.OK:
			intact.add(it.hash, data)
		case disk.Unknown:
			return err
		default:
			missing, failures = append(missing, it.hash), append(failures, err)
		}
	}
	if err := s.writePack(p.Epoch, &intact); err != nil {
		return fmt.Errorf("saving what is left of %s: %w", p.File, err)
	}
	if len(intact.items) > 0 && intact.items[0].pack == p.File {
		return nil // every blob was intact, so the new pack has the old one's name, and has replaced it
	}
	return s.retirePack(e, p.File, missing, errors.Join(failures...))
}

// retirePack unlists the blobs that a damaged pack could not give, and deletes the pack if that loses nothing.
// readErr says why those blobs could not be read. It is nil if all of the pack's blobs are safe in other packs.
// The caller holds changing.
func (s *Store) retirePack(e *epochBlobs, file string, missing []wire.Hash, readErr error) error {
	loss, proven := disk.ProvenLoss(readErr)
	mayReadAgain := readErr != nil && !proven

	s.mu.Lock()
	for _, hash := range missing {
		e.sum = wire.Hash{}
		delete(e.byHash, hash)
	}
	if mayReadAgain {
		e.unreadable[file] = true
	} else {
		delete(e.unreadable, file)
		delete(e.packs, file)
	}
	s.mu.Unlock()

	switch {
	case mayReadAgain:
		return nil
	case proven:
		return s.setAside(file, loss)
	}
	return s.removeUnneeded(file)
}
