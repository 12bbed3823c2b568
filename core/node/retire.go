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

// Admits reports whether this node works with the named one. Until it has heard how far the audit has got, it admits no
// retired node. Otherwise every restart would let in keys that were retired long ago.
func (s *Self) Admits(name string) bool {
	r, retired := s.Accord().Retirement(name)
	known := s.progress.Load()
	return (!retired || known != nil && r.Admitted(*known)) && !s.isCutOff(name)
}

// CutOff has this node treat whoever has one of some keys like a node whose retirement is complete. It replaces the last call's keys.
func (s *Self) CutOff(keys []wire.Key) {
	before := s.cutOff.Swap(&keys)
	if len(keys) > 0 && (before == nil || !slices.Equal(*before, keys)) {
		go s.RPC.CloseRetired()
	}
}

func (s *Self) isCutOff(name string) bool {
	keys := s.cutOff.Load()
	if keys == nil || len(*keys) == 0 || name == s.Name {
		return false
	}
	n, _ := s.Accord().Directory().Node(name)
	return slices.Contains(*keys, n.Key)
}

// Admitted returns the accord's nodes with the given role, followed by the retired ones that this node still admits.
func (s *Self) Admitted(role wire.Role) []string {
	return slices.DeleteFunc(s.Accord().Directory().NamesSince(role, 0), func(name string) bool { return !s.Admits(name) })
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
