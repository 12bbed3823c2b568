package blob

import (
	"errors"
	"slices"

	"github.com/tapseal/tapseal/audit"
)

// Free forgets some blobs ahead of the rest of their epoch, and deletes each pack that has no other.
// It is not durable: after the next Open, whatever is still on the disk is listed again.
func (s *Store) Free(epoch uint64, hashes []audit.Hash) error {
	s.changing.Lock()
	defer s.changing.Unlock()
	var errs []error
	for _, file := range s.forget(epoch, hashes) {
		errs = append(errs, s.removeUnneeded(file))
	}
	return errors.Join(errs...)
}

// forget takes blobs out of the index, and with them the packs that it returns.
func (s *Store) forget(epoch uint64, hashes []audit.Hash) (emptied []string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	e := s.epochs[epoch]
	if e == nil {
		return nil
	}
	for _, hash := range hashes {
		e.freed[hash], e.sum = true, audit.Hash{}
		delete(e.byHash, hash)
	}
	listed := func(it item) bool { _, ok := e.byHash[it.hash]; return ok }
	for file, items := range e.packs {
		if !e.unread[file] && !slices.ContainsFunc(items, listed) {
			emptied = append(emptied, file)
			delete(e.packs, file)
		}
	}
	return emptied
}

// Lacks reports whether a blob is worth copying: the store neither lists it nor has freed it.
func (s *Store) Lacks(epoch uint64, hash audit.Hash) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	e := s.epochs[epoch]
	if e == nil {
		return true
	}
	_, listed := e.byHash[hash]
	return !listed && !e.freed[hash]
}
