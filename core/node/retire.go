package node

import (
	"errors"
	"slices"

	"github.com/tapseal/tapseal/core/wire"
)

// A node that an amendment retires goes on working until the audit has reached a certain point: see [wire.Retirement].
// This file follows that progress, both for the node's own sake and to know which of its peers to admit.

// ErrRetired is the cause with which [Self.Current] ends once this node's retirement is done.
var ErrRetired = errors.New("an amendment has retired this node, and its work is done: do not start it again")

// CheckKey returns an error unless this node works with the holder of a key. Until it has heard how far the audit has got, it
// admits no retired node. Otherwise every restart would let in keys that were retired long ago.
func (s *Self) CheckKey(n wire.Node) error {
	return wire.LiveKeys{Accord: s.Accord(), Progress: s.progress.Load(), Withdrawn: *s.withdrawn.Load()}.Check(n)
}

// SetWithdrawn installs the role's test of whether a key is withdrawn. Every call asks it, so it must be quick.
func (s *Self) SetWithdrawn(test func(wire.Node) bool) { s.withdrawn.Store(&test) }

// Admits reports whether this node works with the named one, under its newest key.
func (s *Self) Admits(name string) bool {
	n, _ := s.Accord().Directory().Node(name)
	return s.CheckKey(n) == nil
}

// Admitted returns the accord's nodes with the given role, followed by the retired ones that this node still admits. One whose key
// is withdrawn keeps its place, like a node that is down.
func (s *Self) Admitted(role wire.Role) []string {
	keys := wire.LiveKeys{Accord: s.Accord(), Progress: s.progress.Load()}
	return slices.DeleteFunc(keys.Accord.Directory().NamesSince(role, 0), func(name string) bool {
		n, _ := keys.Accord.Directory().Node(name)
		return keys.Check(n) != nil
	})
}

// Progress returns what [Self.Advance] has recorded, or nil if it has not been called.
func (s *Self) Progress() *wire.Progress { return s.progress.Load() }

// Awaits reports whether p is news that could end a retirement, so that it is worth confirming and passing to Advance.
func (s *Self) Awaits(p wire.Progress) bool {
	known := s.progress.Load()
	if known == nil {
		return true
	}
	later := p.Sealed > known.Sealed || p.Released > known.Released
	return later && slices.ContainsFunc(s.Accord().Retirements(), func(r wire.Retirement) bool { return r.Admitted(*known) })
}

// Advance records how far the audit has got. That cannot be taken back, so it must not rest on one replica's word. The
// node's accord must already have the amendments that the ledger had by then.
func (s *Self) Advance(p wire.Progress) {
	s.adopting.Lock()
	if known := s.progress.Load(); known != nil {
		p = wire.Progress{Sealed: max(p.Sealed, known.Sealed), Released: max(p.Released, known.Released)}
	}
	s.progress.Store(&p)
	s.adopting.Unlock()

	if r, retired := s.Accord().Retirement(s.Name); retired && r.Done(p) {
		s.supersede(ErrRetired)
	}
	go s.RPC.CloseRetired() // in the background, since closing may wait for the peer
}
