// Package logstore is one replica's durable copy of the lanes. It knows nothing of other replicas.
//
// A change takes effect in memory at once, and is durable when Sync returns: that is the commit
// point, and nothing read from a shelf may be told to another node before it. A change goes to
// one journal that all lanes share, and later into each lane's tiles and a
// snapshot of the rest. Memory holds each lane's last tile, and the tiles filled since the last snapshot.
//
// After any failed write, Sync fails until Repair has made the disk match memory again.
package logstore

import (
	"maps"
	"slices"
	"sync"

	"github.com/tapseal/tapseal/audit"
	"github.com/tapseal/tapseal/internal/disk"
	"github.com/tapseal/tapseal/internal/replica/lanes/tile"
)

// Metadata are what a shelf remembers apart from lanes. Each only ever rises while the shelf is open.
type Metadata struct {
	Genesis      bool     // the shelf descends from the cluster's creation, and has not been found damaged since it last caught up
	Incarnations []uint64 // the highest boot id known of each replica; never changed in place
	Dropped      uint64   // the epoch up to which blobs are deleted
}

// Flags are what has been decided about a lane. Each only ever rises.
type Flags struct {
	Fenced bool        // the writer is refused
	End    *audit.Head // where a seal closed the lane; never changed in place
	Pruned uint64      // the records below this have expired
}

// Gone reports whether the lane is closed and wholly expired.
func (m Flags) Gone() bool { return m.End != nil && m.Pruned >= m.End.Size }

// A State is what a shelf has of one lane.
type State struct {
	Head audit.Head // the highest whose records it holds; never beyond End
	Flags
}

// A Store is safe for concurrent use. Locks are taken in the order lane, shelf, journal.
type Store struct {
	disk    disk.Disk
	accord  audit.Hash
	journal *journal // nil during replay

	openedAs audit.Hash // see OpenedAs

	snapshotting sync.Mutex
	written      audit.Hash // the digest of the last snapshot; guarded by snapshotting

	mu      sync.Mutex
	lanes   map[audit.LaneID]*lane
	retired map[string]uint64 // for each tap, the number up to which its lanes are gone and forgotten
	notes   Metadata
}

type lane struct {
	id audit.LaneID

	mu sync.Mutex
	State
	tree tile.Tree // may run past Head: in the middle of a copy, or beyond End, where it is never served

	unsynced []tile.Saved // written since the last snapshot, in order, and kept in case their sync fails
}

// Sync returns once every change made so far is durable.
func (s *Store) Sync() error { return s.journal.sync() }

// Err returns the error with which Sync now fails, if any.
func (s *Store) Err() error { return s.journal.fail(nil) }

// Stop fails the shelf for good, and returns when no sync or snapshot is under way.
func (s *Store) Stop(why error) {
	s.journal.stop(why)
	s.snapshotting.Lock()
	defer s.snapshotting.Unlock()
	s.journal.rotate()
}

// lock returns a lane, locked. A retired one comes back as closed and empty, and is not kept.
func (s *Store) lock(id audit.LaneID) *lane {
	s.mu.Lock()
	l := s.lanes[id]
	if l == nil {
		l = &lane{id: id, State: State{Head: audit.Head{Lane: id}}, tree: tile.New(s.disk, id)}
		if id.Number > s.retired[id.Tap] {
			s.lanes[id] = l
		} else {
			l.Flags = Flags{Fenced: true, End: &audit.Head{Lane: id}, Pruned: tile.MaxSize}
		}
	}
	s.mu.Unlock()
	l.mu.Lock()
	return l
}

// Lane returns a lane's state and its tree, as they are now.
func (s *Store) Lane(id audit.LaneID) (State, tile.Tree) {
	l := s.lock(id)
	defer l.mu.Unlock()
	return l.State, l.tree
}

// Lanes returns, in order, the lanes that are not retired.
func (s *Store) Lanes() []audit.LaneID {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.SortedFunc(maps.Keys(s.lanes), audit.LaneID.Compare)
}

// Retired returns, in order, the last retired lane of each tap. Call it after Lanes to miss none.
func (s *Store) Retired() (last []audit.LaneID) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, tap := range slices.Sorted(maps.Keys(s.retired)) {
		last = append(last, audit.LaneID{Tap: tap, Number: s.retired[tap]})
	}
	return last
}

// Metadata returns the shelf's notes.
func (s *Store) Metadata() Metadata {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.notes
}

// RaiseMetadata merges n into the notes by maximum, and returns them as they were.
func (s *Store) RaiseMetadata(n Metadata) (was Metadata) {
	s.mu.Lock()
	defer s.mu.Unlock()
	was = s.notes
	n = Metadata{was.Genesis || n.Genesis, MergeIncarnations(was.Incarnations, n.Incarnations), max(was.Dropped, n.Dropped)}
	if n.Genesis != was.Genesis || n.Dropped != was.Dropped || !slices.Equal(n.Incarnations, was.Incarnations) {
		s.notes = n
		s.journal.add(&entry{kind: notesEntry, notes: n})
	}
	return was
}

// MergeIncarnations merges two lists of boot ids by maximum, into a new one.
func MergeIncarnations(a, b []uint64) []uint64 {
	if len(a) < len(b) {
		a, b = b, a
	}
	merged := slices.Clone(a)
	for i, id := range b {
		merged[i] = max(merged[i], id)
	}
	return merged
}

// Touch makes the next Sync write to the disk, to show that it can.
func (s *Store) Touch() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.journal.add(&entry{kind: notesEntry, notes: s.notes})
}

// Retire forgets a lane and all the earlier ones of its tap, which must be gone.
func (s *Store) Retire(last audit.LaneID) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if last.Number <= s.retired[last.Tap] {
		return
	}
	s.retired[last.Tap] = last.Number
	maps.DeleteFunc(s.lanes, func(id audit.LaneID, _ *lane) bool { return id.Tap == last.Tap && id.Number <= last.Number })
	if s.journal != nil {
		s.journal.add(&entry{kind: retireEntry, lane: last})
	}
}

// RaiseFlags merges m into a lane's marks, and returns its state from the same step.
func (s *Store) RaiseFlags(id audit.LaneID, m Flags) State {
	l := s.lock(id)
	defer l.mu.Unlock()
	if l.End != nil {
		m.End = l.End
	}
	m.Fenced, m.Pruned = m.Fenced || l.Fenced || m.End != nil, max(m.Pruned, l.Pruned)
	if m != l.Flags {
		s.change(l, &entry{kind: marksEntry, marks: m})
		if m.End != nil && !m.Gone() {
			s.put(l, m.End, RecordRange{}) // if this fails, the next offer of the end will say so
		}
	}
	return l.State
}

// change applies an entry to a locked lane, and journals it.
func (s *Store) change(l *lane, e *entry) {
	e.lane = l.id
	if err := s.apply(l, e); err != nil {
		s.journal.fail(err)
	}
	s.journal.add(e)
}

// apply makes an entry's change in memory and in the tiles. A snapshot may be ahead of the start of
// its journal, so records that do not go on from the lane's size are skipped: it has them already.
func (s *Store) apply(l *lane, e *entry) error {
	tree := l.tree
	switch e.kind {
	case marksEntry:
		l.Flags = e.marks
		if l.Gone() {
			l.Head, tree = *l.End, tile.New(s.disk, l.id)
		} else if l.End != nil && l.Head.Size >= l.End.Size && l.Head != *l.End {
			l.Head = audit.Head{Lane: l.id}
		}
	case tailEntry:
		var err error
		if tree, err = tree.Resume(e.at, e.data); err != nil {
			return err
		}
	case recordsEntry:
		if e.at != tree.Size() {
			return nil
		}
		tree.Extend(e.data)
	}
	return s.keep(l, tree, e.head)
}

// keep makes tree the lane's tree, and head, if there is one, its head.
func (s *Store) keep(l *lane, tree tile.Tree, head *audit.Head) error {
	tree.Base = min(l.Pruned, tree.Size()) / tile.Records * tile.Records
	saved, err := tree.Save()
	if err != nil {
		return err
	}
	l.tree = tree
	if head != nil {
		l.Head = *head
	}
	l.unsynced = append(l.unsynced, saved...)
	return nil
}
