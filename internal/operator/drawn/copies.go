package drawn

import (
	"cmp"
	"errors"
	"maps"
	"slices"
)

// This file is what vaults need in order to copy each other's cases.

// A Name identifies a case by its first challenge.
type Name struct {
	Epoch uint64
	Index uint32
}

// Compare orders names from the oldest to the newest.
func (n Name) Compare(other Name) int {
	return cmp.Or(cmp.Compare(n.Epoch, other.Epoch), cmp.Compare(n.Index, other.Index))
}

// Listed is what a store says of one case.
type Listed struct {
	Size     int64 // how much of a store's limit it takes
	Exchange ExchangeID
}

// A Group is some of a store's readable cases.
type Group map[Name]Listed

// Groups returns the cases that have failed, the others that have an encrypted opening, and those that were erased.
func (s *Store) Groups() (failures, waiting, erased Group) {
	s.mu.Lock()
	defer s.mu.Unlock()
	failures, waiting, erased = Group{}, Group{}, Group{}
	for _, e := range s.files {
		var g Group
		switch {
		case e.erased:
			g = erased
		case e.unreadable:
		case e.failed():
			g = failures
		case e.posted:
			g = waiting
		}
		if g != nil {
			g[Name{e.epoch, e.challenges[0].Index}] = Listed{e.size, e.exchange}
		}
	}
	return failures, waiting, erased
}

// Wanted returns those of a peer's cases that the store should copy, newest first. own is its group of the same kind.
//
// Each kind has half of the limit (see victim), and whatever else is free. A case is wanted if it fits there beside all
// newer ones. So a new failure displaces old ones, and one that was evicted is not fetched again.
func (s *Store) Wanted(own, offered Group) (wanted []Name) {
	both := Group{}
	maps.Copy(both, offered)
	maps.Copy(both, own)
	s.mu.Lock()
	room := s.limit - s.bytes
	s.mu.Unlock()
	for _, listed := range own {
		room += listed.Size
	}
	room = max(room, s.limit/2)
	for _, name := range slices.Backward(slices.SortedFunc(maps.Keys(both), Name.Compare)) {
		_, held := own[name]
		if !held && both[name].Size > room {
			continue
		}
		room -= both[name].Size
		if !held {
			wanted = append(wanted, name)
		}
	}
	return wanted
}

// ErrNoRoom means that cases without a verdict have filled their half of the store.
var ErrNoRoom = errors.New("too many samples await their verdicts")

// KeepCopy is Keep for the file of a case that another vault is revealing. It evicts no other that awaits a verdict, of
// which this may be the last copy.
func (s *Store) KeepCopy(file []byte) error {
	s.copying.Lock()
	defer s.copying.Unlock()
	k, _, err := Decrypt(s.secrets, file)
	if err != nil {
		return err
	}
	taken, held := int64(len(file)), false
	s.mu.Lock()
	for _, e := range s.files {
		lacks := func(ch Challenge) bool { return !e.has(ch.Index) }
		if e.epoch == k.Epoch && !e.unreadable && !slices.ContainsFunc(k.Challenges, lacks) {
			held = held || len(k.Posted) == 0 || !e.waits()
		} else if !e.failed() {
			taken += e.size
		}
	}
	s.mu.Unlock()
	if held {
		return nil
	}
	if taken > s.limit/2 {
		return ErrNoRoom
	}
	return s.Keep(k)
}
