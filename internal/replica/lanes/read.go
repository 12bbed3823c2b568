package lanes

import (
	"context"
	"errors"
	"fmt"

	pb "github.com/tapseal/tapseal/core/proto/lanepb"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/internal/replica/lanes/logstore"
	"github.com/tapseal/tapseal/internal/replica/lanes/tile"
)

// This file finds one record of a lane and proves that it is under a given head, for Store.Record and Store.Find.
//
// Each record carries its lane's running totals of exchanges and of bytes, up to and including itself. So the record
// that holds a given exchange or byte is found by binary search, and can be recognised without its neighbours.

// A query names one record under a head: the k-th record, or the one that holds the k-th exchange, byte or
// microsecond of credit. All are counted from 0.
type query struct {
	head *wire.Head
	by   pb.Prove_By
	k    uint64

	cache *tile.Cache // shared with the queries before it, or nil
}

// counted returns the running total that a query by exchange, byte, credit or work refers to.
func (q query) counted(t wire.Totals) uint64 {
	switch q.by {
	case pb.Prove_BYTE:
		return t.Bytes
	case pb.Prove_CREDIT:
		return t.Credit
	case pb.Prove_WORK:
		return t.Work
	}
	return t.Exchanges
}

// check returns an error if k is beyond what the head covers.
func (q query) check() error {
	end := q.head.Size
	if q.by != pb.Prove_INDEX {
		end = q.counted(q.head.Counters.Totals)
	}
	if q.k >= end {
		return fmt.Errorf("lane %s at size %d has no %s %d", q.head.Lane, q.head.Size, q.by, q.k)
	}
	return nil
}

// matches reports whether r, at the given index, is the record that the query names.
// For example, a record of 30 bytes whose running total is 100 holds the bytes 70 to 99.
func (q query) matches(index uint64, r *wire.Record) bool {
	if q.by == pb.Prove_INDEX {
		return index == q.k
	}
	after, own := q.counted(r.Totals), q.counted(wire.Totals{}.After(r))
	return after-own <= q.k && q.k < after
}

// verify checks a result of lookUp against the query and its signed head, so that damage can never become a wrong answer.
func (q query) verify(p logstore.RecordRange) (wire.Proof, error) {
	record, err := tile.ParseRecord(p.Records)
	if err == nil && !q.matches(p.From, &record) {
		err = errors.New("it is another record than was asked for")
	}
	if err == nil {
		err = wire.CheckPath(wire.LeafHash(p.Records), p.From, q.head.Size, p.Proof, q.head.Root)
	}
	return wire.Proof{Index: p.From, Record: record, Path: p.Proof}, err
}

// prove answers a query from this replica's records, or else from another's.
func (inc *incarnation) prove(ctx context.Context, q query) (wire.Proof, error) {
	if err := q.check(); err != nil {
		return wire.Proof{}, err
	}
	p, err := inc.lookUp(q)
	if errors.Is(inc.noteDamage(err), ErrPruned) || errors.Is(err, ErrFenced) {
		return wire.Proof{}, err
	}
	if proof, err := q.verify(p); err == nil {
		return proof, nil
	}
	question := &pb.Question{Kind: &pb.Question_Prove{Prove: &pb.Prove{Head: wire.Marshal(q.head), By: q.by, K: q.k}}}
	for r := range inc.ask(ctx, inc.others(), question, shortTimeout) {
		if r.Pruned && inc.believePruned(q.head.Lane, q.head.Size) == q.head.Size {
			return wire.Proof{}, ErrPruned
		}
		for _, p := range r.Ranges {
			if proof, err := q.verify(parseRange(p)); err == nil {
				return proof, nil
			}
		}
	}
	return wire.Proof{}, fmt.Errorf("no replica in reach has lane %s up to %d: %w", q.head.Lane, q.head.Size, ErrNoMajority)
}

// lookUp answers a query from this replica's records. The result is a range of one record, whose Proof is
// the record's inclusion path under the query's head. The caller must verify the result.
func (inc *incarnation) lookUp(q query) (p logstore.RecordRange, err error) {
	state, tree := inc.logStore.Lane(q.head.Lane)
	tree = tree.Cached(q.cache)
	lacking := state.End != nil && q.head.Size > min(state.End.Size, tree.Size())
	switch {
	case q.head.Size <= state.Pruned:
		return p, ErrPruned
	case lacking && inc.Proved != nil && q.head.Size <= inc.Proved().Expired(q.head.Lane):
		return p, ErrPruned // the end of a lane that has wholly expired is taken on any peer's word, so it may be false
	case state.End != nil && q.head.Size > state.End.Size:
		return p, ErrFenced
	case q.head.Size > tree.Size():
		return p, errors.New("this replica lags")
	}
	p.From = q.k
	if q.by != pb.Prove_INDEX {
		if p.From, err = tree.Search(q.head.Size, func(r *wire.Record) bool { return q.counted(r.Totals) > q.k }); err != nil {
			return p, err
		}
	}
	if p.From < state.Pruned {
		return p, ErrPruned
	}
	if p.From >= q.head.Size {
		return p, fmt.Errorf("the totals of lane %s fall short of its head", q.head.Lane)
	}
	if p.Records, err = tree.Range(p.From, p.From+1); err != nil {
		return p, err
	}
	if record, err := tile.ParseRecord(p.Records); err == nil && p.From == state.Pruned && p.From > 0 && !q.matches(p.From, &record) {
		return p, ErrPruned // the search stopped at the oldest record that is kept, and the one wanted is older
	}
	p.Proof, err = tree.Path(p.From, q.head.Size)
	return p, err
}

// serveProof answers another replica's query from this replica's records.
func (inc *incarnation) serveProof(question *pb.Prove, a *pb.Answer) error {
	head, err := parseHead(question.Head)
	if err != nil {
		return err
	}
	p, err := inc.lookUp(query{head: head, by: question.By, k: question.K})
	if errors.Is(err, ErrPruned) {
		a.Pruned = true
		return nil
	}
	a.Ranges = []*pb.RecordRange{wireRange(p)}
	return err
}
