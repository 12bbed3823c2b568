// Package logstore is one replica's durable copy of the lanes. It knows nothing of other replicas.
// Read store.go first, then put.go for how records are checked and snapshot.go for recovery.
//
// A lane is one tap's append-only Merkle log of records, and a head is the tap's signed statement of the lane's size
// and root. To raise a value is to merge another into it, so that it can grow but never shrink.
//
// A change takes effect in memory at once, and becomes durable when [Store.Sync] returns. That is the
// commit point: nothing that was read from a store may be told to another node until a later Sync has succeeded.
//
// The disk holds three kinds of file:
//
//   - The journal is a write-ahead log that all lanes share, so that one fsync commits them all.
//   - Tiles hold each lane's records, 256 at a time (see package tile). A tile is written when it is full,
//     but synced only by the next snapshot. Until then, the journal can recreate it.
//   - The snapshot holds everything else: each lane's head, flags and last partial tile, and the metadata.
//     Once it is in place, the journal before it is no longer needed.
//
// Memory holds each lane's last tile, and the tiles that were filled since the last snapshot.
//
// After any failed write, Sync fails until [Store.Repair] has made the disk match memory again.
package logstore

import (
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/tapseal/tapseal/core/sleep"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/internal/disk"
	"github.com/tapseal/tapseal/internal/replica/lanes/tile"
)

// Metadata is what a store remembers apart from the lanes. While the store is open, Genesis and Dropped only ever rise.
type Metadata struct {
	// Genesis means that the store can vouch for what the replica has acknowledged: it was
	// made by Create or has caught up from other replicas, and no Open since then has found a loss.
	Genesis bool
	// Incarnations has the latest incarnation number known of each replica, by the replica's index. A replica takes
	// a higher number each time it catches up (see package lanes). The slice is replaced, never changed in place.
	Incarnations []uint64
	// Dropped is the epoch up to which blobs have been deleted.
	Dropped uint64
}

// Flags are what has been decided about a lane. Each field only ever rises, so flags from different
// replicas can be merged in any order.
type Flags struct {
	Fenced bool       // no more batches are taken from the lane's writer
	End    *wire.Head // the head at which a seal closed the lane, or nil; never changed in place
	Pruned uint64     // the records with a lower index have expired
}

// Gone reports whether the lane is closed and all of its records have expired.
func (m Flags) Gone() bool { return m.End != nil && m.Pruned >= m.End.Size }

// A State is what a store has of one lane.
type State struct {
	Head wire.Head // the highest head whose records the store holds; never beyond End
	Flags

	// Released is how many records the tap has said that it may have released the text of. It only rises.
	Released uint64
}

// A Store holds the lanes of one replica. It is safe for concurrent use.
// Locks are taken in the order snapshotting, lane.mu, Store.mu, journal.mu.
type Store struct {
	disk    disk.Disk
	accord  wire.Hash
	verify  Verifier
	journal *journal // nil while load replays the entries on the disk

	openedAs wire.Hash // see OpenedAs

	pastLevel1 atomic.Bool // see SetLevel

	snapshotting sleep.Mutex
	written      wire.Hash // the digest of the last snapshot; guarded by snapshotting

	mu       sync.Mutex
	lanes    map[wire.LaneID]*lane
	retired  map[string]uint64 // for each tap, the number up to which its lanes are gone and forgotten
	metadata Metadata
	unused   bool // see IsUnused
}

// A lane is the store's copy of one lane. Its mutex guards every field but id.
type lane struct {
	id wire.LaneID

	mu sync.Mutex
	State
	// tree may have more records than Head covers. That happens in the middle of a copy from
	// another replica, and when the lane was closed below its size. Such records are never served.
	tree  tile.Tree
	draft tile.Tree // put's copy of tree, kept here since it is large

	// unsynced holds the tiles written since the last snapshot, in order. After any failed write, Repair writes them again.
	unsynced []tile.Saved

	earlier []wire.Head // the heads before Head, back to one that is verified; empty if Head is (unverified.go)
	suspect bool        // its tap has sent an unsigned head
	glanced uint64      // the size of Head at the last call of Glance

	recent [2 * maxUnverified]recentHead // a ring of the last values of Head
	heads  uint64                        // how many have gone into it
}

// Sync returns once every change made so far is durable.
func (s *Store) Sync() error { return s.journal.sync() }

// Err returns the error with which Sync now fails, if any.
func (s *Store) Err() error { return s.journal.fail(nil) }

// Stop makes the store fail permanently, and returns once no sync or snapshot is under way.
func (s *Store) Stop(why error) {
	s.journal.stop(why)
	s.snapshotting.Lock()
	defer s.snapshotting.Unlock()
	s.journal.rotate() // which waits for a write in progress
}

// lockUnsettled returns a lane with its mutex held, and creates the lane if it is new.
// For a lane that Retire has forgotten, it returns a temporary one that is closed and empty.
func (s *Store) lockUnsettled(id wire.LaneID) *lane {
	s.mu.Lock()
	l := s.lanes[id]
	if l == nil {
		l = &lane{id: id, State: State{Head: wire.Head{Lane: id}}, tree: tile.New(s.disk, id)}
		if id.Number > s.retired[id.Tap] {
			s.lanes[id] = l
		} else {
			l.Flags = Flags{Fenced: true, End: &wire.Head{Lane: id}, Pruned: tile.MaxSize}
		}
	}
	s.mu.Unlock()
	l.mu.Lock()
	return l
}

// Lane returns a lane's state and its tree, as they are now. A lane that the store has never heard of is added, empty.
func (s *Store) Lane(id wire.LaneID) (State, tile.Tree) {
	l := s.lock(id)
	defer l.mu.Unlock()
	return l.State, l.tree
}

// Lanes returns, in order, the lanes that are not retired.
func (s *Store) Lanes() []wire.LaneID {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.SortedFunc(maps.Keys(s.lanes), wire.LaneID.Compare)
}

// Retired returns, in order, the last lane of each tap that Retire has forgotten. A caller that needs both
// must call Lanes before Retired, or it may miss a lane that is retired in between.
func (s *Store) Retired() (last []wire.LaneID) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, tap := range slices.Sorted(maps.Keys(s.retired)) {
		last = append(last, wire.LaneID{Tap: tap, Number: s.retired[tap]})
	}
	return last
}

// Metadata returns the store's metadata.
func (s *Store) Metadata() Metadata {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.metadata
}

// IsUnused reports whether the store is a genesis whose replica has never caught up.
func (s *Store) IsUnused() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.unused
}

// NoteUsed ends that.
func (s *Store) NoteUsed() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.unused {
		s.unused = false
		s.journal.add(&entry{kind: unusedEntry})
	}
}

// RaiseMetadata raises Genesis and Dropped to at least those of n.
func (s *Store) RaiseMetadata(n Metadata) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if was := s.metadata; n.Genesis && !was.Genesis || n.Dropped > was.Dropped {
		s.metadata.Genesis, s.metadata.Dropped = was.Genesis || n.Genesis, max(was.Dropped, n.Dropped)
		s.journal.add(&entry{kind: metadataEntry, metadata: s.metadata})
	}
}

// SetIncarnation sets one replica's incarnation number. If the list is too short for that, it grows with zeros.
func (s *Store) SetIncarnation(replica int, number uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	was := s.metadata.Incarnations
	if replica < len(was) && was[replica] == number {
		return
	}
	numbers := make([]uint64, max(len(was), replica+1))
	copy(numbers, was)
	numbers[replica] = number
	s.metadata.Incarnations = numbers
	s.journal.add(&entry{kind: metadataEntry, metadata: s.metadata})
}

// Touch journals an entry that changes nothing, so that the next Sync tests whether the disk can still be written.
func (s *Store) Touch() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.journal.add(&entry{kind: metadataEntry, metadata: s.metadata})
}

// Retire forgets a lane and all earlier lanes of its tap, which must all be gone (see [Flags.Gone]).
// Only the last lane's number is kept, so the store does not grow with the number of times that a tap has started.
func (s *Store) Retire(last wire.LaneID) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if last.Number <= s.retired[last.Tap] {
		return
	}
	s.retired[last.Tap] = last.Number
	maps.DeleteFunc(s.lanes, func(id wire.LaneID, _ *lane) bool { return id.Tap == last.Tap && id.Number <= last.Number })
	if s.journal != nil {
		s.journal.add(&entry{kind: retireEntry, lane: last})
	}
}

// RaiseFlags merges m into a lane's flags, and returns the lane's state as of the same instant.
// So when m fences the lane, no batch from the writer can have been taken after the head that is returned.
func (s *Store) RaiseFlags(id wire.LaneID, m Flags) State {
	l := s.lock(id)
	defer l.mu.Unlock()
	if l.End != nil {
		m.End = l.End
	}
	m.Fenced = m.Fenced || l.Fenced || m.End != nil
	m.Pruned = max(m.Pruned, l.Pruned)
	if m != l.Flags {
		s.change(l, &entry{kind: flagsEntry, flags: m})
		if m.End != nil && !m.Gone() {
			// If the store has the records up to End, End becomes the head. An error can be ignored here,
			// because the next Offer of End makes the same check and reports it.
			s.put(l, m.End, RecordRange{})
		}
	}
	return l.State
}

// RaiseReleased raises a lane's [State.Released].
func (s *Store) RaiseReleased(id wire.LaneID, released uint64) {
	l := s.lockUnsettled(id)
	defer l.mu.Unlock()
	if released > l.Released && l.End == nil {
		s.change(l, &entry{kind: releasedEntry, at: released})
	}
}

// change applies an entry (entry.go) to a locked lane, and journals it.
func (s *Store) change(l *lane, e *entry) {
	e.lane = l.id
	if err := s.apply(l, e); err != nil {
		s.journal.fail(err)
	}
	s.journal.add(e)
}

// apply makes an entry's change in memory and in the tiles. It is used both by a running store and at a start.
// A snapshot may already include the first entries of the journal that follows it, so a start may meet records that
// the lane has already. That is why apply skips records that do not start exactly at the end of the lane.
func (s *Store) apply(l *lane, e *entry) error {
	tree := l.tree
	switch e.kind {
	case releasedEntry:
		l.Released = max(l.Released, e.at)
		return nil
	case flagsEntry:
		l.Flags = e.flags
		if l.Gone() {
			l.Head, tree = *l.End, tile.New(s.disk, l.id)
		} else if l.End != nil && l.Head.Size >= l.End.Size && l.Head != *l.End {
			l.Head = wire.Head{Lane: l.id} // no head may pass End, and End has yet to be checked against the records
		}
	case tailEntry:
		clear(l.recent[:])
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
	return s.setTree(l, tree, e.head)
}

// setTree writes the newly filled tiles of tree, and makes it the lane's tree. If head is not nil,
// it becomes the lane's head. If a write fails, the lane is left as it was.
func (s *Store) setTree(l *lane, tree tile.Tree, head *wire.Head) error {
	tree.Base = min(l.Pruned, tree.Size()) / tile.Records * tile.Records
	saved, err := tree.Save()
	if err != nil {
		return err
	}
	l.tree = tree
	if head != nil {
		l.Head = *head
		l.recent[l.heads%uint64(len(l.recent))] = recentHead{head.Size, head.Root}
		l.heads++
	}
	l.unsynced = append(l.unsynced, saved...)
	return nil
}

// Changes returns how many changes have been made, for [Store.SyncTo].
func (s *Store) Changes() uint64 { return s.journal.count() }

// SyncTo is like [Store.Sync], but waits for no later change than the given one.
func (s *Store) SyncTo(change uint64) error { return s.journal.syncTo(change) }

// AwaitsSync reports whether [Store.SyncTo] would wait.
func (s *Store) AwaitsSync(change uint64) bool {
	j := s.journal
	j.mu.Lock()
	defer j.mu.Unlock()
	return j.err == nil && j.synced < change
}
