package logstore

import (
	"errors"
	"slices"

	"github.com/tapseal/tapseal/audit"
	"github.com/tapseal/tapseal/internal/disk"
	"github.com/tapseal/tapseal/internal/replica/lanes/tile"
)

var (
	// ErrFenced reports a batch for a fenced lane, or a head beyond its close.
	ErrFenced = errors.New("the lane is fenced")
	// ErrBadRecords reports records that cannot belong to the head that they came with, or that count falsely.
	ErrBadRecords = errors.New("the records do not fit their head")
)

// An RecordRange is a run of records on the way to some head. The zero Excerpt is empty.
type RecordRange struct {
	From    uint64
	Records []byte
	Start   []byte       // the compact range at From, if the sender has pruned what the receiver lacks
	Proof   []audit.Hash // from the end of Records to the head, if they stop short of it
}

// An Outcome says what became of a head.
type Outcome struct {
	Held     bool        // the shelf has its records, and reports no lower head from now on
	Have     uint64      // the lane's size here
	Diverged bool        // the head is not of the history here
	Fork     *audit.Fork // the proof of that, if there is enough to make one
}

// Append takes a batch from the lane's writer, whose signature the caller has checked.
func (s *Store) Append(head *audit.Head, from uint64, records []byte) (Outcome, error) {
	l := s.lock(head.Lane)
	defer l.mu.Unlock()
	if l.Fenced {
		return Outcome{}, ErrFenced
	}
	return s.put(l, head, RecordRange{From: from, Records: records})
}

// Offer takes a head from another replica, with an excerpt of its records or none. A fence does
// not stop it: that is how a majority comes to hold the head at which a lane will close.
func (s *Store) Offer(head *audit.Head, p RecordRange) (Outcome, error) {
	l := s.lock(head.Lane)
	defer l.mu.Unlock()
	return s.put(l, head, p)
}

// put keeps those records of p that are new, if they provably lead to head.
func (s *Store) put(l *lane, head *audit.Head, p RecordRange) (Outcome, error) {
	count := uint64(len(p.Records) / audit.RecordSize)
	switch {
	case head.Size > tile.MaxSize || len(p.Records)%audit.RecordSize != 0 || p.From > head.Size || count > head.Size-p.From:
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

	tree, skip := l.tree, len(p.Start) > 0 && p.From > l.tree.Size()
	if skip {
		var err error
		if tree, err = tree.Resume(p.From/tile.Records, p.Start); err != nil {
			return Outcome{}, err
		}
		tree.Base = p.From / tile.Records * tile.Records
	}
	grow := entry{kind: recordsEntry, lane: l.id, at: tree.Size()}
	if p.From <= grow.at && grow.at < p.From+count {
		grow.data = p.Records[(grow.at-p.From)*audit.RecordSize:]
		tree.Extend(grow.data)
	}

	held, fits := tree.Size() >= head.Size, false
	switch {
	case held:
		root, err := tree.RootAt(head.Size)
		if err != nil {
			return Outcome{}, err
		}
		fits = root == head.Root
	case len(grow.data) > 0:
		fits = audit.CheckPrefix(tree.Size(), tree.Root(), head, p.Proof) == nil
	default:
		return Outcome{Have: l.tree.Size()}, nil
	}
	if !fits {
		out := Outcome{Have: l.tree.Size(), Diverged: true, Fork: l.fork(head, p)}
		if l.End != nil && *l.End == *head {
			s.forget(l) // the seal chose the other history
		}
		return out, nil
	}

	if err := l.checkTotals(&tree, &grow, head); err != nil {
		return Outcome{}, err
	}

	if skip {
		marks := l.Flags
		marks.Pruned = max(marks.Pruned, p.From)
		s.change(l, &entry{kind: marksEntry, marks: marks})
		s.change(l, &entry{kind: tailEntry, at: p.From / tile.Records, data: p.Start})
	}
	if held && head.Size > l.Head.Size {
		grow.head = head
	}
	if len(grow.data) > 0 || grow.head != nil {
		// This is change, without hashing the records a second time.
		if err := s.keep(l, tree, grow.head); err != nil {
			return Outcome{}, s.journal.fail(err)
		}
		s.journal.add(&grow)
	}
	return Outcome{Held: held, Have: l.tree.Size()}, nil
}

// maxOutput bounds what one record may count, so that an epoch's totals cannot overflow. No frame is larger.
const maxOutput = 64 << 20

// checkTotals requires that the new records of a tree, and head if it has been reached, count truly.
// One false total under a tap's key would otherwise stop every later seal, or every later draw.
func (l *lane) checkTotals(tree *tile.Tree, grow *entry, head *audit.Head) error {
	totals, known, err := l.totalsAt(tree, grow.at)
	if err != nil {
		return err
	}
	for data := range slices.Chunk(grow.data, audit.RecordSize) {
		r, err := audit.ParseRecord(data)
		if err != nil || r.Size > maxOutput || known && r.Totals != totals.After(&r) {
			return ErrBadRecords
		}
		totals, known = r.Totals, true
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

// totalsAt returns the totals at a size. They are unknown only where another replica has pruned,
// after it checked them.
func (l *lane) totalsAt(tree *tile.Tree, size uint64) (_ audit.Totals, known bool, err error) {
	switch size {
	case 0:
		return audit.Totals{}, true, nil
	case l.Head.Size:
		return l.Head.Counters.Totals, true, nil
	case tree.Base:
		return audit.Totals{}, false, nil
	}
	data, err := tree.Range(size-1, size)
	if err != nil {
		return audit.Totals{}, false, err
	}
	r, err := audit.ParseRecord(data)
	return r.Totals, err == nil, err
}

// fork tries to prove that head contradicts the lane's own. That takes the longer one's records
// back to where the two part.
func (l *lane) fork(head *audit.Head, p RecordRange) *audit.Fork {
	f, tree := &audit.Fork{Short: *head, Long: l.Head}, l.tree
	var err error
	if head.Size > l.Head.Size {
		if p.From > tree.Size() {
			return nil
		}
		if tree, err = tree.Prefix(p.From); err != nil {
			return nil
		}
		tree.Extend(p.Records)
		f.Short, f.Long = f.Long, f.Short
	}
	if f.Root, err = tree.RootAt(f.Short.Size); err != nil || f.Root == f.Short.Root {
		return nil
	}
	if f.Proof, err = tree.Consistency(f.Short.Size, f.Long.Size); err != nil || audit.CheckPrefix(f.Short.Size, f.Root, &f.Long, f.Proof) != nil {
		return nil
	}
	return f
}

// Forget drops all of a lane's records, and keeps its flags. The caller must have
// proof that one of the lane's tiles is lost, and must know that no other replica has that tile.
func (s *Store) Forget(id audit.LaneID, proof disk.Loss) {
	proof.Require()
	l := s.lock(id)
	defer l.mu.Unlock()
	s.forget(l)
}

func (s *Store) forget(l *lane) {
	empty := tile.New(s.disk, l.id)
	s.change(l, &entry{kind: tailEntry, data: empty.Tail(), head: &audit.Head{Lane: l.id}})
	s.Sync() // before other records can overwrite its tiles; after a failure, none are taken until the repair
}

// ReadRange returns at most limit records towards head, for a replica that has those below from.
// It returns an empty excerpt unless the shelf holds that head.
func (s *Store) ReadRange(head *audit.Head, from, limit uint64) (p RecordRange, err error) {
	state, tree := s.Lane(head.Lane)
	if from >= head.Size || head.Size > min(state.Head.Size, tree.Size()) || head.Size < tree.Base {
		return RecordRange{}, nil
	}
	p.From = max(from, tree.Base)
	if p.From > from {
		if p.Start, err = tree.Start(); err != nil {
			return RecordRange{}, err
		}
	}
	to := min(head.Size, p.From+limit)
	if p.Records, err = tree.Range(p.From, to); err == nil && to < head.Size {
		p.Proof, err = tree.Consistency(to, head.Size)
	}
	if err != nil {
		return RecordRange{}, err
	}
	return p, nil
}

// RepairTile replaces a damaged tile by another replica's copy, and reports whether the copy fitted.
func (s *Store) RepairTile(d tile.Damage, data []byte) (bool, error) {
	l := s.lock(d.Lane)
	defer l.mu.Unlock()
	if err := s.Err(); err != nil {
		return false, err
	}
	fitted, err := l.tree.RepairTile(d.Tile, data)
	if err != nil {
		s.journal.stop(err) // Repair could not write the tile again, since it is not kept in memory
	}
	return fitted, err
}
