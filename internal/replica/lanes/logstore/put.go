package logstore

import (
	"errors"
	"fmt"

	"github.com/tapseal/tapseal/core/canon"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/internal/disk"
	"github.com/tapseal/tapseal/internal/replica/lanes/tile"
)

// This file adds records to a lane, and reads them out for other replicas. Records always come with a head, the tap's
// signed statement of the lane's size and Merkle root, and are kept only if they provably lead to that root.
// They come either from the tap itself (Append) or from another replica (Offer).

var (
	// ErrFenced reports a batch for a fenced lane, or a head beyond the one at which the lane was closed.
	ErrFenced = errors.New("the lane is fenced")
	// ErrBadRecords reports records that cannot belong to the head that they came with, or whose running totals are wrong.
	// It also reports a head that is not signed.
	ErrBadRecords = errors.New("the records do not fit their head")
)

// A RecordRange is a run of consecutive records, with what a receiver needs to check them against a head.
// The zero RecordRange is empty.
//
// Start is needed when the receiver lacks records before From that the sender has pruned. It holds the Merkle hashes
// that stand for all the records before From (see tile.Tree.Start), so that the receiver can go on without them.
type RecordRange struct {
	From    uint64      // the index of the first record
	Records []byte      // encoded
	Start   []byte      // the compact range at From, if the sender has pruned what the receiver lacks
	Proof   []wire.Hash // a consistency proof from the end of Records to the head, if they stop short of it
}

// An Outcome says what a store made of a head that it was given.
type Outcome struct {
	Held     bool       // the store has the head's records, and will report no lower head from now on
	Have     uint64     // how many records the store has, which is where the sender should go on
	Diverged bool       // the head contradicts the records in the store
	Fork     *wire.Fork // the proof that the tap signed two histories, if there is enough to make one
}

// Append takes a batch from the lane's writer. The caller has checked who that is, but not the head's signature.
func (s *Store) Append(head *wire.Head, from uint64, records []byte) (Outcome, error) {
	l := s.lockUnsettled(head.Lane)
	defer l.mu.Unlock()
	if l.Fenced {
		return Outcome{}, ErrFenced
	}
	run := RecordRange{From: from, Records: records}
	if s.trusts(l, head, from) {
		defer l.noteEarlier(l.Head)
		return s.put(l, head, run)
	}
	if err := s.verify(head); err != nil {
		return Outcome{}, fmt.Errorf("%w: %w", ErrBadRecords, err)
	}
	s.settle(l) // or a signed head could be refused for contradicting an unsigned one
	return s.put(l, head, run)
}

// Offer takes a head from another replica, with a range of its records or with none. Unlike Append, it works
// on a fenced lane. That is how a majority comes to hold the head at which the lane will close.
func (s *Store) Offer(head *wire.Head, run RecordRange) (Outcome, error) {
	l := s.lock(head.Lane)
	defer l.mu.Unlock()
	return s.put(l, head, run)
}

// put keeps the new records in run, if they provably lead to head. It extends a copy of the
// lane's tree, and installs the copy only after every check has passed. The caller holds l.mu.
func (s *Store) put(l *lane, head *wire.Head, run RecordRange) (Outcome, error) {
	count := uint64(len(run.Records) / wire.RecordSize)
	withinHead := run.From <= head.Size && count <= head.Size-run.From
	switch {
	case head.Size > tile.MaxSize || len(run.Records)%wire.RecordSize != 0 || !withinHead:
		return Outcome{}, ErrBadRecords
	case head.Size == 0 || *head == l.Head:
		return Outcome{Held: true, Have: l.tree.Size()}, nil
	case l.End != nil && head.Size > l.End.Size:
		return Outcome{}, ErrFenced
	case l.Gone() || head.Size < l.tree.Base:
		return Outcome{Have: l.tree.Size()}, nil // too old to check
	}

	if err := s.Err(); err != nil && count > 0 {
		return Outcome{Have: l.tree.Size()}, err // so that records do not pile up in memory until the repair
	}

	// If the sender has pruned the records that this store lacks, the lane skips ahead to the sender's first tile.
	skip := len(run.Start) > 0 && run.From > l.tree.Size()
	tree := &l.draft
	*tree = l.tree
	if skip {
		var err error
		if *tree, err = tree.Resume(run.From/tile.Records, run.Start); err != nil {
			return Outcome{}, err
		}
		tree.Base = run.From / tile.Records * tile.Records
	}
	// grow is the journal entry for those records in run that the tree does not have yet.
	grow := entry{kind: recordsEntry, lane: l.id, at: tree.Size()}
	if run.From <= grow.at && grow.at < run.From+count {
		grow.data = run.Records[(grow.at-run.From)*wire.RecordSize:]
		tree.Extend(grow.data)
	}

	// If the tree reaches the head, their roots must be equal. Otherwise the proof must link them.
	held, fits := tree.Size() >= head.Size, false
	switch {
	case held:
		root, err := tree.RootAt(head.Size)
		if err != nil {
			return Outcome{}, err
		}
		fits = root == head.Root
	case len(grow.data) > 0:
		fits = wire.CheckPrefix(tree.Size(), tree.Root(), head, run.Proof) == nil
	default:
		return Outcome{Have: l.tree.Size()}, nil
	}
	if !fits {
		out := Outcome{Have: l.tree.Size(), Diverged: true, Fork: l.fork(head, run)}
		if l.End != nil && *l.End == *head {
			s.forget(l) // the seal chose the other history
		}
		return out, nil
	}

	if err := l.checkTotals(tree, &grow, head); err != nil {
		return Outcome{}, err
	}

	if skip {
		flags := l.Flags
		flags.Pruned = max(flags.Pruned, run.From)
		s.change(l, &entry{kind: flagsEntry, flags: flags})
		s.change(l, &entry{kind: tailEntry, at: run.From / tile.Records, data: run.Start})
	}
	if held && head.Size > l.Head.Size {
		grow.head = head
	}
	if len(grow.data) > 0 || grow.head != nil {
		// This does what s.change would, without hashing the records a second time.
		if err := s.setTree(l, *tree, grow.head); err != nil {
			return Outcome{}, s.journal.fail(err)
		}
		s.journal.add(&grow)
	}
	return Outcome{Held: held, Have: l.tree.Size()}, nil
}

// maxOutput bounds the bytes that one record may count, so that an epoch's totals cannot overflow. No frame is larger.
const maxOutput = 64 << 20

// checkTotals checks that each new record's running totals, of the lane's exchanges and bytes, follow from those of the
// record before it. If the tree has reached head, it also checks the totals in head. Without these checks,
// one false total that a tap had signed would stop every later seal or draw.
func (l *lane) checkTotals(tree *tile.Tree, grow *entry, head *wire.Head) error {
	totals, known, err := l.totalsAt(tree, grow.at)
	if err != nil {
		return err
	}
	check := func(c *canon.Coder) {
		for r := new(wire.Record); c.More(); totals, known = r.Totals, true {
			*r = wire.Record{}
			r.Code(c)
			c.Require(r.Size <= maxOutput && (!known || r.Totals == totals.After(r)), "wrong totals")
		}
	}
	if canon.Decode(grow.data, check) != nil {
		return ErrBadRecords
	}
	if head.Size > tree.Size() {
		return nil
	}
	if head.Size < tree.Size() {
		totals, known, err = l.totalsAt(tree, head.Size)
	}
	if known && totals != head.Counters.Totals {
		return ErrBadRecords
	}
	return err
}

// totalsAt returns the running totals after the first size records. They are unknown only if the record
// that has them is pruned, and then the replica that pruned it has checked them.
func (l *lane) totalsAt(tree *tile.Tree, size uint64) (_ wire.Totals, known bool, err error) {
	switch size {
	case 0:
		return wire.Totals{}, true, nil
	case l.Head.Size:
		return l.Head.Counters.Totals, true, nil
	case tree.Base:
		return wire.Totals{}, false, nil
	}
	data, err := tree.Range(size-1, size)
	if err != nil {
		return wire.Totals{}, false, err
	}
	r, err := tile.ParseRecord(data)
	return r.Totals, err == nil, err
}

// fork tries to prove that head contradicts the lane's own head. The proof shows that the longer history, cut back
// to the shorter head's size, has another root than that head. It needs the records of the longer history back to
// where the two diverge. If they are not at hand, fork returns nil.
func (l *lane) fork(head *wire.Head, run RecordRange) *wire.Fork {
	f, tree := &wire.Fork{Short: *head, Long: l.Head}, l.tree
	var err error
	if head.Size > l.Head.Size {
		if run.From > tree.Size() {
			return nil
		}
		if tree, err = tree.Prefix(run.From); err != nil {
			return nil
		}
		tree.Extend(run.Records)
		f.Short, f.Long = f.Long, f.Short
	}
	if f.Root, err = tree.RootAt(f.Short.Size); err != nil || f.Root == f.Short.Root {
		return nil
	}
	if f.Proof, err = tree.Consistency(f.Short.Size, f.Long.Size); err != nil || wire.CheckPrefix(f.Short.Size, f.Root, &f.Long, f.Proof) != nil {
		return nil
	}
	return f
}

// Forget drops all of a lane's records, and keeps its flags. The caller must have
// proof that one of the lane's tiles is lost, and must know that no other replica has that tile.
func (s *Store) Forget(id wire.LaneID, proof disk.Loss) {
	proof.Require()
	l := s.lock(id)
	defer l.mu.Unlock()
	s.forget(l)
}

// Discard fences a lane, and drops its records. The caller must have proof that a seal has chosen another history.
func (s *Store) Discard(id wire.LaneID) {
	s.RaiseFlags(id, Flags{Fenced: true})
	l := s.lock(id)
	defer l.mu.Unlock()
	s.forget(l)
}

func (s *Store) forget(l *lane) {
	empty := tile.New(s.disk, l.id)
	s.cutBack(l, &entry{kind: tailEntry, data: empty.Tail(), head: &wire.Head{Lane: l.id}})
}

// cutBack applies a tailEntry that shortens a lane.
func (s *Store) cutBack(l *lane, e *entry) {
	s.change(l, e)
	// This must be durable before other records overwrite the lane's tiles.
	// If the sync fails, put takes no records until Repair has succeeded.
	s.Sync()
}

// ReadRange returns at most limit records towards head, for a replica that already has the records below from.
// The range is empty if the store's own head is lower than head, or if it has pruned past head. ReadRange does not
// check that the records lead to head's root, since the receiver does.
func (s *Store) ReadRange(head *wire.Head, from, limit uint64) (run RecordRange, err error) {
	state, tree := s.Lane(head.Lane)
	if from >= head.Size || head.Size > min(state.Head.Size, tree.Size()) || head.Size < tree.Base {
		return RecordRange{}, nil
	}
	run.From = max(from, tree.Base)
	if run.From > from {
		if run.Start, err = tree.Start(); err != nil {
			return RecordRange{}, err
		}
	}
	to := min(head.Size, run.From+limit)
	if run.Records, err = tree.Range(run.From, to); err == nil && to < head.Size {
		run.Proof, err = tree.Consistency(to, head.Size)
	}
	if err != nil {
		return RecordRange{}, err
	}
	return run, nil
}

// RepairTile replaces a damaged tile by another replica's copy, and reports whether it took the copy.
func (s *Store) RepairTile(d tile.Damage, data []byte) (bool, error) {
	l := s.lock(d.Lane)
	defer l.mu.Unlock()
	if err := s.Err(); err != nil {
		return false, err
	}
	fitted, err := l.tree.RepairTile(d.Tile, data)
	if err != nil {
		s.journal.stop(err) // a mere fail would not do: the tile is not kept in memory, so Store.Repair could not write it again
	}
	return fitted, err
}
