package logstore

import (
	"slices"

	"github.com/tapseal/tapseal/core/build"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/internal/replica/lanes/tile"
)

// This file puts off checking the signatures of a tap's heads, which would be most of what a batch costs. The tap's
// connection has proved its key, so a signature matters only once a head is shown to somebody else, and most heads
// are replaced before that. Whatever reads a lane first calls settle, so no caller ever sees an unverified head.
//
// If a head turns out to be unsigned, the lane goes back to the last that is signed. Only a tap that breaks the
// protocol can thus lose acknowledged records, and such a tap could as well release text without any.

const (
	// maxUnverified is how many heads in a row may be taken on trust. A tap seldom sends so many before the replica's watch
	// over the lanes has verified one, off the request's path. Otherwise every busy lane would fall due in the same round.
	maxUnverified = 128
	// level1Unverified is as many as a release of level 1 looks back over, when it replays the journal.
	level1Unverified = 32
)

// SetLevel tells the store the accord's level. Until then it writes only what level 1 can read.
func (s *Store) SetLevel(level build.Level) { s.pastLevel1.Store(level > 1) }

// A Verifier returns nil if a head is signed by its lane's tap.
type Verifier func(*wire.Head) error

// trusts reports whether a batch may be taken before its head is verified. It must simply continue a lane that has
// a signed head to go back to.
func (s *Store) trusts(l *lane, head *wire.Head, from uint64) bool {
	inRow := len(l.earlier) < level1Unverified || len(l.earlier) < maxUnverified && s.pastLevel1.Load()
	continues := from == l.Head.Size && from == l.tree.Size() && from < head.Size
	return continues && from > 0 && from >= l.Pruned && inRow && !l.suspect
}

// noteEarlier notes the head that an unverified one has just replaced, if one has.
func (l *lane) noteEarlier(was wire.Head) {
	if was.Size > 0 && was.Size < l.Head.Size {
		l.earlier = append(l.earlier[max(0, len(l.earlier)-maxUnverified):], was)
	}
}

// verifyHead verifies a locked lane's head. If that is unsigned, it returns the entry that takes the lane back.
//
// One of the earlier heads was verified when it came. So if none passes, it is the verifier that lacks the tap's key,
// as after a start with old amendments. That proves nothing, and the lane stays as it is.
func (l *lane) verifyHead(verify Verifier) (*entry, error) {
	earlier := l.earlier
	l.earlier = earlier[:0]
	if len(earlier) == 0 || verify(&l.Head) == nil {
		return nil, nil
	}
	l.suspect = true
	for _, head := range slices.Backward(earlier) {
		if verify(&head) == nil && verify(&l.Head) != nil { // again, since the key may just have come
			tree, err := l.tree.Prefix(head.Size)
			return &entry{kind: tailEntry, at: head.Size / tile.Records, data: tree.Tail(), head: &head}, err
		}
	}
	return nil, nil
}

// settle leaves a locked lane with a verified head.
func (s *Store) settle(l *lane) {
	if back, err := l.verifyHead(s.verify); err != nil {
		s.journal.stop(err) // so that the head is never reported; the next start tries again
	} else if back != nil {
		s.cutBack(l, back)
	}
}

// lock is lockUnsettled, followed by settle.
func (s *Store) lock(id wire.LaneID) *lane {
	l := s.lockUnsettled(id)
	s.settle(l)
	return l
}

// Size returns how many records a lane has. Unlike the size of its head, that may yet fall.
func (s *Store) Size(id wire.LaneID) uint64 {
	l := s.lockUnsettled(id)
	defer l.mu.Unlock()
	return l.Head.Size
}

// Tree returns a lane's tree, without verifying its head. So the last records may yet be taken back.
func (s *Store) Tree(id wire.LaneID) tile.Tree {
	l := s.lockUnsettled(id)
	defer l.mu.Unlock()
	return l.tree
}

// Glance is like [Store.Lane], but verifies nothing while the lane is growing. It then gives the last head that was verified.
func (s *Store) Glance(id wire.LaneID) State {
	l := s.lockUnsettled(id)
	defer l.mu.Unlock()
	if l.Head.Size == l.glanced {
		s.settle(l)
	}
	l.glanced = l.Head.Size
	state := l.State
	if len(l.earlier) > 0 {
		state.Head = l.earlier[0]
	}
	return state
}

// Covers reports whether it is plain at a glance that another replica's state of a lane has nothing that this one lacks.
func (s *Store) Covers(other *State) bool {
	l := s.lockUnsettled(other.Head.Lane)
	defer l.mu.Unlock()
	size := other.Head.Size
	had := 0 < size && size <= l.Head.Size && slices.Contains(l.recent[:], recentHead{size, other.Head.Root})
	return had && !l.suspect && other.End == nil && !other.Fenced && other.Pruned <= l.Pruned
}

// A recentHead is one that a lane has lately had. A busy lane has moved on by the time that another replica lists it.
type recentHead struct {
	size uint64
	root wire.Hash
}
