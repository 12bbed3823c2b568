package blob

import (
	"cmp"
	"errors"
	"maps"
	"slices"

	"github.com/tapseal/tapseal/core/wire"
)

// Free gives up some blobs early, before Drop deletes the rest of their epoch, to make room on a full disk.
// Permanent blobs are freed once they are stored elsewhere.
// It takes them out of the index, and deletes each pack (file of blobs) that has no other blob in the index.
// It also remembers them, so that Lacks does not ask for them to be copied back.
//
// Free is not durable: the next Open lists whatever is still on the disk.
func (s *Store) Free(epoch uint64, hashes []wire.Hash) error {
	s.changing.Lock()
	defer s.changing.Unlock()
	var errs []error
	for _, file := range s.unlist(epoch, hashes) {
		errs = append(errs, s.removeUnneeded(file))
	}
	if epoch == Permanent {
		errs = append(errs, s.repack())
	}
	return errors.Join(errs...)
}

// mostFreed is how many permanent blobs are remembered as freed. Another replica frees the same ones soon after.
const mostFreed = 1 << 13

// repack writes each permanent pack again that has a freed blob beside listed ones, so that Open lists what is listed
// now. The caller holds changing.
func (s *Store) repack() (err error) {
	e := s.epochs[Permanent]
	if e == nil {
		return nil
	}
	freed := func(it item) bool { _, listed := e.byHash[it.hash]; return e.freed[it.hash] && !listed }
	for _, file := range slices.Sorted(maps.Keys(e.packs)) {
		if items := e.packs[file]; slices.ContainsFunc(items, freed) && !e.unreadable[file] {
			err = cmp.Or(err, s.salvage(e, Pack{Permanent, file}, slices.DeleteFunc(slices.Clone(items), freed)))
		}
	}
	return err
}

// unlist takes blobs out of the index. It returns the packs that this has emptied, which it also takes out.
func (s *Store) unlist(epoch uint64, hashes []wire.Hash) (emptied []string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	e := s.epochs[epoch]
	if e == nil {
		return nil
	}
	if epoch == Permanent && len(e.freed) > mostFreed {
		clear(e.freed)
	}
	for _, hash := range hashes {
		e.freed[hash], e.sum = true, wire.Hash{}
		delete(e.byHash, hash)
	}
	listed := func(it item) bool { _, ok := e.byHash[it.hash]; return ok }
	for file, items := range e.packs {
		if !e.unreadable[file] && !slices.ContainsFunc(items, listed) {
			emptied = append(emptied, file)
			delete(e.packs, file)
		}
	}
	return emptied
}

// Lacks reports whether a blob is worth copying: the store neither lists it nor has freed it.
func (s *Store) Lacks(epoch uint64, hash wire.Hash) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	e := s.epochs[epoch]
	if e == nil {
		return true
	}
	_, listed := e.byHash[hash]
	return !listed && !e.freed[hash]
}
