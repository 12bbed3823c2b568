package replica

import (
	"context"
	"errors"
	"fmt"

	"golang.org/x/sync/errgroup"

	"github.com/tapseal/tapseal/audit"
	"github.com/tapseal/tapseal/internal/ledger"
	"github.com/tapseal/tapseal/internal/replica/lanes"
	"github.com/tapseal/tapseal/internal/replica/rules"
)

// A releaseLookup is the search for one release's record.
type releaseLookup struct {
	release audit.Release
	rules.Location
	status ledger.ReleaseStatus
	proof  *audit.Proof // set if the lane has a different record at the release's index
}

// lookUp finds what became of each release. The state must have been read after the releases were signed.
//
// For a record that no seal covers yet, it asks a majority for the lane's highest head. A tap signs
// a release only once a majority holds the record, so a record beyond that head is missing, and not just slow.
func (r *replica) lookUp(ctx context.Context, state rules.State, releases []audit.Release) ([]releaseLookup, error) {
	seals := map[uint64]*audit.Seal{}
	seal := func(epoch uint64) *audit.Seal {
		if _, ok := seals[epoch]; !ok {
			seals[epoch] = state.Seal(epoch)
		}
		return seals[epoch]
	}
	lookups := make([]releaseLookup, len(releases))
	unsealed := map[audit.LaneID]int{} // each lane's index in edges
	var edges []rules.Edge
	for i, release := range releases {
		q := releaseLookup{release: release, Location: state.Locate(release.Lane, release.Index, seal)}
		if _, ok := unsealed[release.Lane]; !ok && q.Unsealed() {
			unsealed[release.Lane] = len(edges)
			edges = append(edges, rules.Edge{Previous: q.Head})
		}
		lookups[i] = q
	}
	var heads []audit.Head
	if len(edges) > 0 {
		var err error
		if heads, err = r.cut(ctx, edges); err != nil {
			return nil, err
		}
	}
	published := state.LastPublished()
	g, ctx := errgroup.WithContext(ctx)
	g.SetLimit(readers())
	for i := range lookups {
		q := &lookups[i]
		if q.Unsealed() {
			q.Head = heads[unsealed[q.release.Lane]]
		}
		g.Go(func() error { return r.compare(ctx, q, published) })
	}
	return lookups, g.Wait()
}

// compare reads the record at a release's index, and sets the lookup's status.
func (r *replica) compare(ctx context.Context, q *releaseLookup, published uint64) error {
	q.status.State = ledger.Missing
	if q.Expired {
		q.status.State = ledger.Expired
	}
	if q.Expired || q.release.Index >= q.Head.Size {
		return nil
	}
	p, err := r.lanes.Record(ctx, q.Head, q.release.Index)
	switch {
	case errors.Is(err, lanes.ErrPruned):
		q.status.State = ledger.Expired
	case err != nil:
		return err
	case !q.release.Matches(&p.Record):
		q.proof = &p
	case q.Epoch > 0 && q.Epoch <= published:
		q.status = ledger.ReleaseStatus{State: ledger.Sealed, Epoch: q.Epoch}
	default:
		q.status.State = ledger.Committed
	}
	return nil
}

// complain turns a missing release into a finding. If the lane is still open and merely too short, there is no
// evidence yet. The release is then recorded as a complaint, which gets the lane fenced and closed.
func (r *replica) complain(ctx context.Context, state rules.State, q *releaseLookup) error {
	id, evidence := q.release.Lane, &audit.NonInclusionProof{Release: q.release}
	if state.HasFinding(id, audit.ReceiptMissing) || q.Unopened && state.HasUnopenedLaneFinding(id.Tap) {
		return nil
	}
	switch {
	case q.proof != nil:
		evidence.Head, evidence.Record, evidence.Path = &q.Head, q.proof.Record, q.proof.Path
	case q.ClosedBy > 0 && q.ClosedBy <= state.LastPublished():
		var err error
		if evidence.Closing, _, err = r.published(ctx, state, q.ClosedBy); err != nil {
			return err
		}
	case !q.Unopened:
		return r.commit(ctx, state.Complain(&q.release)...)
	}
	if err := evidence.Verify(state.Accord); err != nil {
		return fmt.Errorf("the evidence against lane %s: %w", id, err)
	}
	return r.commit(ctx, state.Report(&audit.Finding{Cause: audit.ReceiptMissing, Subject: id.Tap, Lane: id.Number, NonInclusion: evidence})...)
}

// pursueComplaints is the coordinator's task that looks each complaint up again once its lane is closed.
// It deletes the complaint only after making the finding, so a crash in between loses nothing.
func (r *replica) pursueComplaints(ctx context.Context, state rules.State) error {
	for release := range state.ProvableComplaints() {
		lookups, err := r.lookUp(ctx, state, []audit.Release{*release})
		if err != nil {
			return err
		}
		if q := &lookups[0]; q.status.State == ledger.Missing {
			if err := r.complain(ctx, state, q); err != nil {
				return err
			}
		}
		if err := r.commit(ctx, rules.DropComplaint(release.Lane)); err != nil {
			return err
		}
	}
	return nil
}

// reportForks is the task that makes a finding of each fork that this replica's store has seen.
func (r *replica) reportForks(ctx context.Context, state rules.State) error {
	for key, value := range r.forks.Range {
		id, fork := key.(audit.LaneID), value.(*audit.Fork)
		if err := r.commit(ctx, state.Report(&audit.Finding{Cause: audit.LaneForked, Subject: id.Tap, Lane: id.Number, Fork: fork})...); err != nil {
			return err
		}
		r.forks.Delete(id)
	}
	return nil
}
