// Package blob is one replica's durable copy of the blobs. It knows nothing of other replicas.
// Read blob.go first. pack.go has the file format, and scrub.go deals with damage.
//
// A blob is something too large for the ledger, such as an opening or an evidence bundle.
// It is named by its SHA-256, and belongs to an epoch, with which it is deleted. The blobs of one Put
// share an immutable file, called a pack, so that thousands of them cost one fsync. Memory holds an index
// of all blobs, which Open rebuilds from the packs. A blob that is in that index is said to be listed.
//
// Every read is checked against the blob's name. A blob that cannot be read is taken out of the index,
// so that package lanes sees that it is missing, and copies it from another replica. Its pack is set aside
// only if the pack is proven corrupt, and not after a mere I/O error.
package blob

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"

	"github.com/tapseal/tapseal/core/sleep"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/internal/disk"
)

// Permanent is the epoch of blobs that are never deleted.
const Permanent = 0

// ErrDropped reports a blob for an epoch whose blobs are deleted.
var ErrDropped = errors.New("the epoch is finished, and its blobs are deleted")

// A Store holds the blobs of one replica. It is safe for concurrent use.
// A blob is listed in the index only after its pack is durable.
type Store struct {
	disk disk.Disk

	// changing is held while packs are written or deleted. It is taken before mu. The maps below
	// are changed with both held, so either is enough to read them, and readers never wait for the disk.
	changing sleep.Mutex
	aside    map[string]uint64 // guarded by changing; the epoch of each pack that is set aside (aside.go)

	mu      sync.Mutex
	epochs  map[uint64]*epochBlobs
	dropped uint64 // the epoch up to which blobs have been deleted
}

// epochBlobs is the index of one epoch's blobs.
type epochBlobs struct {
	packs      map[string][]item  // by file name
	unreadable map[string]bool    // the packs that gave an I/O error
	byHash     map[wire.Hash]item // the blobs that the store lists
	freed      map[wire.Hash]bool // see Free
	sum        wire.Hash          // the hash of the listed names in order, or zero if it must be computed again
}

// A Summary tells cheaply whether two replicas hold the same blobs of an epoch. Sum is the hash of the blobs' names, in order.
type Summary struct {
	Epoch uint64
	Sum   wire.Hash
}

// Open reads the index of every pack. The problems name packs whose blobs must be copied from other
// replicas. If a read fails in a way that says nothing about the file, Open returns an error and should be retried.
func Open(d disk.Disk) (s *Store, problems []error, err error) {
	files, err := d.List()
	if err != nil {
		return nil, nil, err
	}
	s = &Store{disk: d, epochs: map[uint64]*epochBlobs{}, aside: map[string]uint64{}}
	for _, file := range files {
		var problem error
		switch was, aside := isAside(file); {
		case aside:
			s.noteAside(was)
		case strings.HasSuffix(file, suffix+disk.Draft):
			err = s.removeUnneeded(file) // a Put that was never acknowledged
		case strings.HasSuffix(file, suffix):
			problem, err = s.openPack(file)
		}
		if err != nil {
			return nil, nil, err
		}
		if problem != nil {
			problems = append(problems, problem)
		}
	}
	s.Revive()
	return s, problems, d.SyncNames() // the last process may have died before its own sync
}

// openPack adds a pack that Open has found to the index. A problem means that the pack's blobs must
// be copied from other replicas. An error means that the store cannot be opened now.
func (s *Store) openPack(file string) (problem, err error) {
	epoch, items, err := readIndex(s.disk, file)
	if loss, proven := disk.ProvenLoss(err); proven {
		return loss, s.setAside(file, loss)
	}
	switch disk.Classify(err) {
	case disk.OK:
		s.addPack(epoch, file, items)
		return nil, nil
	case disk.Unreadable:
		fmt.Sscanf(file, "%d.", &epoch) // so that the file is deleted with its epoch
		s.addPack(epoch, file, nil)
		return err, nil
	}
	return nil, err
}

// removeUnneeded deletes a file that holds nothing which the store still lists: its blobs have expired,
// were never acknowledged, or are in other packs. A damaged file is set aside instead.
func (s *Store) removeUnneeded(file string) error { return s.disk.Remove(file) }

// addPack lists the items of a pack. Nil items mean that the pack is unreadable, and is kept for a scrub to retry.
func (s *Store) addPack(epoch uint64, pack string, items []item) {
	s.mu.Lock()
	defer s.mu.Unlock()
	e := s.epochs[epoch]
	if e == nil {
		e = &epochBlobs{packs: map[string][]item{}, unreadable: map[string]bool{}, byHash: map[wire.Hash]item{}, freed: map[wire.Hash]bool{}}
		s.epochs[epoch] = e
	}
	e.packs[pack] = items
	if items == nil {
		e.unreadable[pack] = true
	} else {
		delete(e.unreadable, pack)
	}
	for _, it := range items {
		e.byHash[it.hash], e.sum = it, wire.Hash{}
	}
}

func (s *Store) find(epoch uint64, hash wire.Hash) (it item, ok bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if e := s.epochs[epoch]; e != nil {
		it, ok = e.byHash[hash]
	}
	return it, ok
}

// Has reports whether the store lists a blob.
func (s *Store) Has(epoch uint64, hash wire.Hash) bool {
	_, ok := s.find(epoch, hash)
	return ok
}

// Size returns the size of a blob, or 0 if the store does not list it.
func (s *Store) Size(epoch uint64, hash wire.Hash) int {
	it, _ := s.find(epoch, hash)
	return int(it.size)
}

// Passing returns the bytes of all the listed blobs that are not permanent.
func (s *Store) Passing() (bytes uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for epoch, e := range s.epochs {
		if epoch == Permanent {
			continue
		}
		for _, it := range e.byHash {
			bytes += uint64(it.size)
		}
	}
	return bytes
}

// Put returns once the blobs are durable. The commit point is the rename of their pack,
// so a crash leaves all of them or none. Blobs that the store already has are not stored again.
func (s *Store) Put(epoch uint64, blobs [][]byte) error {
	hashes := make([]wire.Hash, len(blobs))
	for i, b := range blobs {
		hashes[i] = sha256.Sum256(b)
	}
	s.changing.Lock()
	defer s.changing.Unlock()
	if epoch != Permanent && epoch <= s.dropped {
		return ErrDropped
	}
	var p pack
	for i, hash := range hashes {
		if !s.Has(epoch, hash) {
			p.add(hash, blobs[i])
		}
	}
	return s.writePack(epoch, &p)
}

// writePack makes a pack durable and lists its blobs. The caller holds changing.
func (s *Store) writePack(epoch uint64, p *pack) error {
	if len(p.items) == 0 {
		return nil
	}
	file, err := p.write(s.disk, epoch)
	if err == nil {
		s.addPack(epoch, file, p.items)
	}
	return err
}

// Get returns a blob, if the store has an intact copy of it. If the read fails, Get also scrubs the blob's pack.
func (s *Store) Get(epoch uint64, hash wire.Hash) ([]byte, bool) {
	// If the first attempt fails, a scrub may move the blob to a new pack, or find that an unreadable
	// pack can be read again. If the scrub itself fails, the periodic one will retry.
	for range 2 {
		it, listed := s.find(epoch, hash)
		if !listed {
			for _, file := range s.unreadablePacks(epoch) {
				s.Scrub(Pack{epoch, file})
			}
			continue
		}
		if data, err := it.read(s.disk); err == nil {
			return data, true
		}
		s.Scrub(Pack{epoch, it.pack})
	}
	return nil, false
}

// MayHave reports whether a blob that Get did not return may yet be here, in a file that cannot be read now.
func (s *Store) MayHave(epoch uint64, hash wire.Hash) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	e := s.epochs[epoch]
	if e == nil {
		return false
	}
	_, listed := e.byHash[hash]
	return listed || len(e.unreadable) > 0
}

// unreadablePacks lists an epoch's packs that gave an I/O error, and are kept in case they can be read again.
func (s *Store) unreadablePacks(epoch uint64) []string {
	s.mu.Lock()
	defer s.mu.Unlock()
	if e := s.epochs[epoch]; e != nil {
		return slices.Sorted(maps.Keys(e.unreadable))
	}
	return nil
}

// Summaries returns one summary for each epoch that has blobs, in order.
func (s *Store) Summaries() (all []Summary) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, epoch := range slices.Sorted(maps.Keys(s.epochs)) {
		e := s.epochs[epoch]
		if e.sum == (wire.Hash{}) {
			// A running exclusive or would be cheaper, but a vault could choose blobs whose names cancel.
			h := sha256.New()
			for _, name := range inOrder(slices.Collect(maps.Keys(e.byHash))) {
				h.Write(name[:])
			}
			h.Sum(e.sum[:0])
		}
		all = append(all, Summary{epoch, e.sum})
	}
	return all
}

// List returns the names of an epoch's blobs, in order.
func (s *Store) List(epoch uint64) (hashes []wire.Hash) {
	s.mu.Lock()
	if e := s.epochs[epoch]; e != nil {
		hashes = slices.Collect(maps.Keys(e.byHash))
	}
	s.mu.Unlock()
	return inOrder(hashes)
}

func inOrder(hashes []wire.Hash) []wire.Hash {
	slices.SortFunc(hashes, func(a, b wire.Hash) int { return bytes.Compare(a[:], b[:]) })
	return hashes
}

// Drop deletes the blobs of every epoch up to the given one, and refuses more of them.
func (s *Store) Drop(through uint64) error {
	s.changing.Lock()
	defer s.changing.Unlock()
	if through <= s.dropped {
		return nil
	}
	var files []string
	s.mu.Lock()
	s.dropped = through
	for epoch, e := range s.epochs {
		if epoch != Permanent && epoch <= through {
			files = slices.AppendSeq(files, maps.Keys(e.packs))
			delete(s.epochs, epoch)
		}
	}
	s.mu.Unlock()
	files = append(files, s.dropAside()...)
	slices.Sort(files)
	for _, file := range files {
		if err := s.removeUnneeded(file); err != nil {
			return err
		}
	}
	return nil
}

// A Pack names one file of blobs.
type Pack struct {
	Epoch uint64
	File  string
}

// Packs lists the packs, latest epoch first, so the permanent ones come last. Within an epoch they are not in order of age.
func (s *Store) Packs() (packs []Pack) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for epoch, e := range s.epochs {
		for file := range e.packs {
			packs = append(packs, Pack{epoch, file})
		}
	}
	slices.SortFunc(packs, func(a, b Pack) int { return strings.Compare(b.File, a.File) })
	return packs
}

// CheckPresent fails unless the file of every pack has its index and its full size. It skips the packs that are known
// to be unreadable. It is for use after a failed write, and need not rehash the blobs: a pack is synced before it is
// listed and never changes, so a later write that fails cannot harm its content.
func (s *Store) CheckPresent() error {
	s.changing.Lock()
	defer s.changing.Unlock()
	for _, p := range s.Packs() {
		if slices.Contains(s.unreadablePacks(p.Epoch), p.File) {
			continue
		}
		if _, _, err := readIndex(s.disk, p.File); err != nil {
			return err
		}
	}
	return nil
}
