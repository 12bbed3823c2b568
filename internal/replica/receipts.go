package replica

import (
	"context"
	"errors"
	"fmt"
	"sort"

	"golang.org/x/sync/errgroup"

	"github.com/tapseal/tapseal/audit"
	"github.com/tapseal/tapseal/internal/ledger"
	"github.com/tapseal/tapseal/internal/replica/kv"
	"github.com/tapseal/tapseal/internal/replica/lanes"
)

// A place is where the ledger puts one record of a lane.
type place struct {
	unopened bool       // there is no such lane
	closedBy uint64     // the epoch that closed the lane short of the record, if any did
	expired  bool       // it was in an epoch that is forgotten
	epoch    uint64     // the epoch that holds it, or 0
	head     audit.Head // of the lane in that epoch, or else in the last
}

// locate finds a record's place. seal is book.seal, or a memory of it.
func (b book) locate(id audit.LaneID, index uint64, seal func(uint64) *audit.Seal) place {
	first, last := b.forgotten()+1, b.sealed()
	if cl := new(closing); b.note(laneKey("closed", id), cl) {
		if index >= cl.size {
			return place{closedBy: cl.epoch}
		}
		last = cl.epoch
		if last < first {
			return place{expired: true}
		}
	} else if !b.has(laneKey("open", id)) {
		return place{unopened: true}
	}
	epoch := first + uint64(sort.Search(int(last+1-first), func(i int) bool { return lastHead(seal(first+uint64(i)), id).Size > index }))
	if epoch > last {
		return place{head: lastHead(seal(last), id)}
	}
	e := seal(epoch).Entry(id)
	return place{expired: index < e.FromSize, epoch: epoch, head: e.Head}
}

// An inquiry is one release being looked up.
type inquiry struct {
	release audit.Release
	place
	standing ledger.ReleaseStatus
	proof    *audit.Proof // of the record in its place, if there is one
}

// inquire looks up releases in a book that was read after they were signed. A tap signs a release only
// once a majority holds its record, so one that the majority's highest head does not cover is missing.
func (r *replica) inquire(ctx context.Context, b book, releases []audit.Release) ([]inquiry, error) {
	seals := map[uint64]*audit.Seal{}
	seal := func(epoch uint64) *audit.Seal {
		if _, ok := seals[epoch]; !ok {
			seals[epoch] = b.seal(epoch)
		}
		return seals[epoch]
	}
	inquiries := make([]inquiry, len(releases))
	unsealed := map[audit.LaneID]int{} // indexes into edges
	var edges []lanes.Edge
	for i, release := range releases {
		q := inquiry{release: release, place: b.locate(release.Lane, release.Index, seal)}
		if _, ok := unsealed[release.Lane]; !ok && q.unsealed() {
			unsealed[release.Lane], edges = len(edges), append(edges, lanes.Edge{Previous: q.head})
		}
		inquiries[i] = q
	}
	var heads []audit.Head
	if len(edges) > 0 {
		var err error
		if heads, err = r.lanes.Cut(ctx, edges); err != nil {
			return nil, err
		}
	}
	published := b.published()
	g, ctx := errgroup.WithContext(ctx)
	g.SetLimit(readers())
	for i := range inquiries {
		q := &inquiries[i]
		if q.unsealed() {
			q.head = heads[unsealed[q.release.Lane]]
		}
		g.Go(func() error { return r.compare(ctx, q, published) })
	}
	return inquiries, g.Wait()
}

func (p *place) unsealed() bool { return !p.unopened && p.closedBy == 0 && !p.expired && p.epoch == 0 }

// compare sets an inquiry's standing from the record in its place.
func (r *replica) compare(ctx context.Context, q *inquiry, published uint64) error {
	q.standing.State = ledger.Missing
	if q.expired {
		q.standing.State = ledger.Expired
	}
	if q.expired || q.release.Index >= q.head.Size {
		return nil
	}
	p, err := r.lanes.Record(ctx, q.head, q.release.Index)
	switch {
	case errors.Is(err, lanes.ErrPruned):
		q.standing.State = ledger.Expired
	case err != nil:
		return err
	case !q.release.Matches(&p.Record):
		q.proof = &p
	case q.epoch > 0 && q.epoch <= published:
		q.standing = ledger.ReleaseStatus{State: ledger.Sealed, Epoch: q.epoch}
	default:
		q.standing.State = ledger.Committed
	}
	return nil
}

// madeUpLane reports whether a tap has a finding for a receipt beyond its latest lane. One is enough:
// whoever holds its key could otherwise fill the ledger with them.
func (b book) madeUpLane(tap string) bool {
	e, ok := b.Last("finding/" + audit.ReceiptMissing.String() + "/" + tap + "/")
	return ok && parse[audit.Finding](e).Lane > b.latestLane(tap)
}

// complain turns a missing release into a finding. If all that is wrong with it is that its lane has
// not come so far, there is no evidence yet: the complaint is noted, which has the lane fenced and closed.
func (r *replica) complain(ctx context.Context, b book, q *inquiry) error {
	id, lack := q.release.Lane, &audit.NonInclusionProof{Release: q.release}
	if b.found(id, audit.ReceiptMissing) || q.unopened && b.madeUpLane(id.Tap) {
		return nil
	}
	switch {
	case q.proof != nil:
		lack.Head, lack.Record, lack.Path = &q.head, q.proof.Record, q.proof.Path
	case q.closedBy > 0 && q.closedBy <= b.published():
		var err error
		if lack.Closing, _, err = r.published(ctx, b, q.closedBy); err != nil {
			return err
		}
	case !q.unopened:
		if b.has(laneKey("complaint", id)) {
			return nil
		}
		return r.commit(ctx, create(kv.Entry{Key: laneKey("complaint", id), Value: audit.Marshal(&q.release)}))
	}
	if err := lack.Verify(b.accord); err != nil {
		return fmt.Errorf("the evidence against lane %s: %w", id, err)
	}
	return r.commit(ctx, b.find(&audit.Finding{Cause: audit.ReceiptMissing, Subject: id.Tap, Lane: id.Number, NonInclusion: lack})...)
}

// pursue is the steward's duty of taking up each noted complaint once its lane is closed.
func (r *replica) pursue(ctx context.Context, b book) error {
	for release := range all[audit.Release](b, "complaint/") {
		if cl := new(closing); !b.note(laneKey("closed", release.Lane), cl) || cl.epoch > b.published() {
			continue
		}
		inquiries, err := r.inquire(ctx, b, []audit.Release{*release})
		if err != nil {
			return err
		}
		if q := &inquiries[0]; q.standing.State == ledger.Missing {
			if err := r.complain(ctx, b, q); err != nil {
				return err
			}
		}
		if err := r.commit(ctx, kv.Txn{DeletePrefix: []string{laneKey("complaint", release.Lane)}}); err != nil {
			return err
		}
	}
	return nil
}

// reportForks is every replica's duty of making findings of the forks that its store has seen.
func (r *replica) reportForks(ctx context.Context, b book) error {
	for key, value := range r.forks.Range {
		id, fork := key.(audit.LaneID), value.(*audit.Fork)
		if err := r.commit(ctx, b.find(&audit.Finding{Cause: audit.LaneForked, Subject: id.Tap, Lane: id.Number, Fork: fork})...); err != nil {
			return err
		}
		r.forks.Delete(id)
	}
	return nil
}
