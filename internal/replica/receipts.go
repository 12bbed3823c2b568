package replica

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "github.com/tapseal/tapseal/core/proto/replicapb"
	"github.com/tapseal/tapseal/core/rpc"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/ledger"
	"github.com/tapseal/tapseal/internal/replica/kv"
	"github.com/tapseal/tapseal/internal/replica/lanes"
	"github.com/tapseal/tapseal/internal/replica/rules"
)

// This file checks clients' receipts against the lanes. A receipt holds a release: a tap's signed statement that a
// certain record is at a certain index of its lane. If the record is not there, the tap let out text that the audit
// cannot see, and the replicas save the proof. rules/receipts.go explains what counts as proof.

// receipts is the part that looks releases up, and makes exhibits against taps.
type receipts struct {
	*base
	guard    *guard
	copier   *copier
	bundler  *bundler
	observer *rules.Observer

	forks sync.Map // from wire.LaneID to a *wire.Fork that is not yet saved
}

func (r *receipts) start(t *tasks) {
	t.repeat("saving forks", rules.TickEvery, r.saveForks)
	t.repeat("pursuing complaints", time.Second, r.pursue)
}

// Vouch signs the tag of a lane whose claim this replica has saved, for the tap to show to its clients.
func (s *service) Vouch(ctx context.Context, req *pb.Data) (*pb.Data, error) {
	if err := s.guard.checkReady(); err != nil {
		return nil, toStatus(err)
	}
	claim := new(wire.LaneClaim)
	if wire.Unmarshal(req.Data, claim) != nil || claim.Lane.Tap != rpc.Caller(ctx).Name {
		return nil, toStatus(rejected(errors.New("that is no claim of the caller's")))
	}
	if state := s.local(); !state.HasClaim(claim) || state.IsSkipped(claim.Lane) {
		return nil, status.Error(codes.Unavailable, "this replica has not saved that claim")
	}
	if err := s.store.Sync(); err != nil {
		return nil, toStatus(err)
	}
	voucher := &wire.Voucher{Lane: claim.Lane, Tag: claim.Tag()}
	s.self.Sign(voucher)
	return &pb.Data{Data: wire.Marshal(voucher)}, nil
}

// A releaseLookup is the search for one release's record.
type releaseLookup struct {
	release wire.Release
	claim   *wire.LaneClaim // of its lane, if it is masked
	index   uint64          // of its record
	rules.Location
	status ledger.ReleaseStatus
	proof  *wire.Proof // set if the lane has a different record at the release's index

	included *wire.Proof // of the release's own record; set if the status is Sealed

	keyReplaced bool // before anybody complained
}

// lookUp finds what became of each release. state must come from a quorum read that began after the releases were
// signed, or an honest release could seem to be from a lane that was never opened.
//
// For a record that no seal covers yet, it asks a majority for the lane's highest head. A tap signs
// a release only once a majority holds the record, so a record beyond that head is missing, and not just slow.
func (r *receipts) lookUp(ctx context.Context, state rules.State, releases []wire.Release) ([]releaseLookup, error) {
	seals := map[uint64]*wire.Seal{}
	seal := func(epoch uint64) *wire.Seal {
		if _, ok := seals[epoch]; !ok {
			seals[epoch] = state.Seal(epoch)
		}
		return seals[epoch]
	}
	lookups := make([]releaseLookup, len(releases))
	unsealed := map[wire.LaneID]int{} // each lane's index in edges
	var edges []rules.Edge
	for i, release := range releases {
		lookup := releaseLookup{release: release}
		if release.Masked() {
			lookup.claim = state.MaskingClaim(&release)
		}
		lookup.index = release.IndexWith(lookup.claim)
		lookup.Location = state.Locate(release.Lane, lookup.index, seal)
		if _, ok := unsealed[release.Lane]; !ok && lookup.Unsealed() {
			unsealed[release.Lane] = len(edges)
			edges = append(edges, rules.Edge{Previous: lookup.Head})
		}
		lookups[i] = lookup
	}
	var heads []wire.Head
	if len(edges) > 0 {
		var err error
		if heads, err = r.cut(ctx, edges); err != nil {
			return nil, err
		}
	}
	g, ctx := errgroup.WithContext(ctx)
	g.SetLimit(readers())
	for i := range lookups {
		lookup := &lookups[i]
		if lookup.Unsealed() {
			lookup.Head = heads[unsealed[lookup.release.Lane]]
		}
		g.Go(func() error { return r.compare(ctx, lookup) })
	}
	return lookups, g.Wait()
}

// compare reads the record at a release's index, and sets the lookup's status.
func (r *receipts) compare(ctx context.Context, lookup *releaseLookup) error {
	lookup.status.State = ledger.Missing
	if lookup.Expired {
		lookup.status.State = ledger.Expired
	}
	if lookup.Expired || lookup.index >= lookup.Head.Size {
		return nil
	}
	p, err := r.lanes.Record(ctx, lookup.Head, lookup.index)
	switch {
	case errors.Is(err, lanes.ErrPruned):
		lookup.status.State = ledger.Expired
	case err != nil:
		return err
	case !evidence.Promised(&lookup.release, &p.Record):
		lookup.proof = &p
	case lookup.Epoch > 0:
		lookup.status, lookup.included = ledger.ReleaseStatus{State: ledger.Sealed, Epoch: lookup.Epoch}, &p
	default:
		lookup.status.State = ledger.Committed
	}
	return nil
}

// takeComplaint acts on a new complaint about a missing release.
//
// If the release's key has been replaced, whoever stole that key may have signed it since. So it cannot convict. But nor may a
// change of key void a true receipt. It leaves coverage in doubt, if it is of a lane of that key whose receipt window is not over.
func (r *receipts) takeComplaint(ctx context.Context, state rules.State, lookup *releaseLookup) error {
	err := evidence.VerifyReleaseIn(&lookup.release, state.Accord, state.LastSealed()+1)
	if state.Disowned(&lookup.release) {
		err = wire.ErrKeyWithdrawn
	}
	if err == nil {
		return r.complain(ctx, state, lookup)
	}
	forgotten := lookup.ClosedBy > 0 && lookup.ClosedBy <= state.LastForgotten()
	if forgotten || !state.ByLanesKey(lookup.release.Lane, &lookup.release) {
		return rejected(err)
	}
	if lookup.proof == nil && lookup.ClosedBy == 0 && state.Fences(lookup.release.Lane) == nil {
		return fmt.Errorf("%w: no seal has closed lane %s", rules.ErrNotYet, lookup.release.Lane)
	}
	lookup.keyReplaced = true
	return r.complain(ctx, state, lookup)
}

// complain turns a missing release into an exhibit. If the lane is still open and merely too short, there is no
// evidence yet. The release is then recorded as a complaint, which gets the lane fenced and closed.
func (r *receipts) complain(ctx context.Context, state rules.State, lookup *releaseLookup) error {
	id, known := lookup.release.Lane, &evidence.NonInclusionProof{Release: lookup.release, Claim: lookup.claim}
	earlier := state.LaneExhibit(id, evidence.ReceiptMissing)
	if lookup.Unopened {
		earlier = cmp.Or(earlier, state.UnopenedLaneExhibit(&lookup.release, evidence.ReceiptMissing))
		// An exhibit that proves less may not stand for one that would prove more. Among three or five replicas it may have to.
		if lookup.keyReplaced || state.InDoubt(known) || state.Accord.Majority() < evidence.ConclusiveReports(state.Accord) {
			earlier = cmp.Or(earlier, state.UnopenedLaneExhibit(&lookup.release, evidence.ReceiptUnproven))
		}
	}
	if earlier != nil {
		return r.complainAgain(earlier, lookup)
	}
	switch {
	case lookup.proof != nil:
		known.Head, known.Record, known.Path = &lookup.Head, lookup.proof.Record, lookup.proof.Path
	case lookup.ClosedBy > 0:
		var err error
		if known.Closing, _, err = r.bundler.published(ctx, state, lookup.ClosedBy); err != nil {
			return err
		}
	case state.Fences(id) != nil: // The seal that closes it may be a day away.
		known.Fences = state.Fences(id)
		if lookup.keyReplaced {
			break
		}
		if err := r.saveComplaint(&lookup.release); err != nil { // That seal may prove more.
			return err
		}
	case !lookup.Unopened:
		return r.saveComplaint(&lookup.release)
	default:
		// No seal will close a lane that was never opened, so have the replicas sign that they fenced it.
		var err error
		edge, anyReport := lanes.Edge{Previous: wire.Head{Lane: id}, Fence: true, Lacks: &lookup.release}, func(*wire.HeadReport) bool { return true }
		if _, known.Fences, err = r.lanes.CutForSeal(ctx, state.LastSealed()+1, []lanes.Edge{edge}, anyReport); err != nil {
			return err
		}
	}
	if err := known.Verify(state.Accord); err != nil {
		return fmt.Errorf("the evidence against lane %s: %w", id, err)
	}
	if err := r.guard.learnColdNotes(ctx); err != nil {
		return err
	}
	cause := known.Cause(state.Accord)
	if lookup.keyReplaced || r.local().InDoubt(known) {
		cause = evidence.ReceiptUnproven
	}
	if earlier := r.local().LaneExhibit(id, cause); earlier != nil {
		return r.complainAgain(earlier, lookup)
	}
	return r.saveExhibit(&evidence.Exhibit{Topic: evidence.Topic{Cause: cause, Subject: id.Tap, Number: id.Number}, NonInclusion: known})
}

// complainAgain takes a complaint that gets no exhibit of its own. It must still keep the present period from passing.
func (r *receipts) complainAgain(earlier *evidence.Exhibit, lookup *releaseLookup) error {
	if lookup.keyReplaced || earlier.NonInclusion.Release == lookup.release {
		return nil
	}
	var facts []wire.Fact
	for _, m := range r.observer.MeasureAgain(r.local(), earlier) {
		facts = append(facts, m)
	}
	return r.saveOwn(facts...)
}

// saveComplaint syncs a complaint, which the task pursue then follows up.
func (r *receipts) saveComplaint(release *wire.Release) error {
	r.change(func(state rules.State) kv.Txn { return state.SaveComplaint(release) })
	return r.store.Sync()
}

// pursue is the task that looks up each complaint that this replica has heard, until it is an exhibit or its record turns up.
func (r *receipts) pursue(ctx context.Context, state rules.State) error {
	complaints := slices.Collect(state.SavedComplaints())
	errs := make([]error, len(complaints))
	for _, i := range rand.Perm(len(complaints)) { // One that keeps failing, however slowly, must hold up no other.
		errs[i] = r.pursueOne(ctx, complaints[i])
	}
	return errors.Join(errs...)
}

func (r *receipts) pursueOne(ctx context.Context, release *wire.Release) error {
	state, err := r.copier.fresh(ctx)
	if err != nil {
		return err
	}
	lookups, err := r.lookUp(ctx, state, []wire.Release{*release})
	if err != nil {
		return err
	}
	missing := lookups[0].status.State == ledger.Missing
	if missing {
		if err := r.complain(ctx, state, &lookups[0]); err != nil {
			return err
		}
	}
	// While the lane is open, an exhibit that claims less may be a liar's, and the complaint may yet prove more.
	if !missing || state.HasExhibit(release.Lane, evidence.ReceiptMissing) || !lookups[0].Unsealed() && state.HasExhibit(release.Lane, evidence.ReceiptUnproven) {
		r.change(func(rules.State) kv.Txn { return rules.DropComplaint(release.Lane) })
	}
	return nil
}

// tapLied is the hook by which the lane store asks for grounds to fence a lane: see [lanes.Hooks]. It looks up the release
// that it is shown. If that is missing, this replica takes up the complaint too.
func (r *receipts) tapLied(ctx context.Context, id wire.LaneID, shown *wire.Release) bool {
	if r.local().MustEnd(id) {
		return true
	}
	if shown == nil || shown.Lane != id || shown.Verify(r.self.Accord()) != nil || !r.local().InForce(shown) {
		return false
	}
	state, err := r.copier.fresh(ctx)
	if err != nil {
		return false
	}
	lookups, err := r.lookUp(ctx, state, []wire.Release{*shown})
	missing := err == nil && lookups[0].status.State == ledger.Missing
	if missing && !lookups[0].Unopened {
		_ = r.saveComplaint(shown) // The replica that asked has it already.
	}
	return missing
}

func (r *receipts) noteFork(f *wire.Fork) { r.forks.LoadOrStore(f.Short.Lane, f) }

// saveForks is the task that makes an exhibit of each fork that this replica's lane store has seen. A fork is a pair
// of heads, both signed by the tap, that give one lane two different histories.
func (r *receipts) saveForks(ctx context.Context, state rules.State) error {
	for key, value := range r.forks.Range {
		id, fork := key.(wire.LaneID), value.(*wire.Fork)
		if state := r.local(); !state.InForce(&fork.Short) || !state.InForce(&fork.Long) { // Whoever stole the key may have made it since.
			r.forks.Delete(id)
			continue
		}
		if err := r.saveExhibit(&evidence.Exhibit{Topic: evidence.Topic{Cause: evidence.LaneForked, Subject: id.Tap, Number: id.Number}, Fork: fork}); err != nil {
			return err
		}
		r.forks.Delete(id)
	}
	return nil
}
