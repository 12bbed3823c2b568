package replica

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/tapseal/tapseal/audit"
	"github.com/tapseal/tapseal/internal/failpoint"
	"github.com/tapseal/tapseal/internal/replica/kv"
	"github.com/tapseal/tapseal/internal/replica/lanes"
	"github.com/tapseal/tapseal/internal/sleep"
)

const (
	deputyAfter = 2 * time.Second // how late a seal must be for a replica other than the steward to make it
	heldUp      = time.Second     // a cut or a commit that takes longer than this adds to the length of an epoch
)

// edges returns what the next cut starts from: every open lane, where the last seal left it.
// Those with a gap are to be closed, so their heads must come from a fence.
func (b book) edges() []lanes.Edge {
	previous, ids := b.seal(b.sealed()), b.openLanes()
	slices.SortFunc(ids, audit.LaneID.Compare)
	edges := make([]lanes.Edge, len(ids))
	for i, id := range ids {
		edges[i] = lanes.Edge{Previous: lastHead(previous, id), Fence: b.has(laneKey("gap", id))}
	}
	return edges
}

// lastHead returns a lane's head in a seal, which may be nil, or else its empty head.
func lastHead(s *audit.Seal, id audit.LaneID) audit.Head {
	if s != nil {
		if e := s.Entry(id); e != nil {
			return e.Head
		}
	}
	return audit.Head{Lane: id}
}

// nextSeal seals the open epoch at heads that a majority holds. The epoch is age old, and
// this replica saw the one before it stay open for before, if it saw both its ends.
// Creating the seal is the commit point: of any rivals, one is written and the rest vanish.
func (b book) nextSeal(edges []lanes.Edge, heads []audit.Head, age, before time.Duration) (kv.Txn, error) {
	policy, previous := b.openPolicy(), b.seal(b.sealed())
	s := &audit.Seal{
		Epoch: b.sealed() + 1, Previous: b.accord.ID(), UnixTime: uint64(b.wall.Unix()),
		Length: min(age, serviceLimit(policy)), // nothing was served after that
	}
	t := unfrozen(s.Epoch, kv.Txn{Create: []kv.Entry{noteEntry(epochKey("sealed", s.Epoch), &stamp{b.now()})}})
	var findings []*audit.Finding
	overdue := func(epoch uint64, length time.Duration) {
		f := &audit.Finding{Cause: audit.SealOverdue, Subject: "replicas", Epoch: epoch, Length: length}
		if length > serviceLimit(b.accord.At(epoch).Policy) && !b.has(f.Key()) {
			findings = append(findings, f)
		}
	}
	if previous != nil {
		s.Previous = previous.Root()
		// If the last seal was held up between its cut and its commit, what was served meanwhile is in this epoch.
		if held := min(before, serviceLimit(b.accord.At(previous.Epoch).Policy)) - previous.Length; held > heldUp {
			s.Length += held
		}
		overdue(previous.Epoch, before)
	}
	overdue(s.Epoch, age)
	for i, edge := range edges {
		was, id := edge.Previous, edge.Previous.Lane
		s.Cut = append(s.Cut, audit.Entry{Head: heads[i], FromSize: was.Size, From: was.Counters.Totals, Closed: edge.Fence})
		if edge.Fence {
			opened, _ := b.openedAt(id)
			t.Create = append(t.Create, noteEntry(laneKey("closed", id), &closing{stamp{opened}, s.Epoch, heads[i].Size}))
			t.DeletePrefix = append(t.DeletePrefix, laneKey("open", id))
		}
	}
	t.Create = append(t.Create, b.signed(s))
	if err := b.checkSeal(s); err != nil {
		return t, err
	}
	for _, f := range append(findings, b.overBudget(s, previous)...) {
		f.Epoch, f.Time = cmp.Or(f.Epoch, s.Epoch), b.wall
		t.Create = append(t.Create, b.signed(f))
	}
	return t, nil
}

// serviceLimit is the age of an unsealed epoch at which replicas refuse taps' appends,
// so that stalling the audit is no way to serve unaudited.
func serviceLimit(p audit.Policy) time.Duration { return p.Epoch.Duration + p.Overdue.Duration }

func (b book) checkSeal(s *audit.Seal) error {
	if err := s.Verify(b.accord); err != nil {
		return err
	}
	return s.Follows(b.seal(s.Epoch - 1))
}

// cosignatures checks and cosigns, in order, the seals that the named replica has not.
func (b book) cosignatures(name string) (txns []kv.Txn, _ error) {
	from, frozen := b.sealed(), b.frozen()
	for from > frozen && !b.has(epochKey("seal", from)+"/"+name) {
		from--
	}
	for epoch := from + 1; epoch <= b.sealed(); epoch++ {
		s := b.seal(epoch)
		if err := b.checkSeal(s); err != nil {
			return txns, fmt.Errorf("refusing to cosign epoch %d: %w", epoch, err)
		}
		txns = append(txns, unfrozen(epoch, create(b.signed(&audit.Cosignature{Epoch: epoch, Root: s.Root()}))))
	}
	return txns, nil
}

// A sighting is when this process first saw that an epoch was open, by its monotonic clock.
type sighting struct {
	sealed uint64
	at     time.Time
	before time.Duration // since it first saw the epoch before open, or 0 if it never did
}

// age returns how long the open epoch has lasted. Ledger time is a
// lower bound on that, and unlike the monotonic clock it outlives restarts.
func (r *replica) age(b book) time.Duration {
	if b.now() == 0 && b.Count("open/") == 0 {
		return 0 // the first epoch has not begun: parties may first start their replicas days apart
	}
	if r.sighting.Load() == nil {
		r.sighting.CompareAndSwap(nil, &sighting{sealed: b.sealed(), at: time.Now()})
	}
	sealed, seen := b.sealed(), r.sighting.Load()
	for seen.sealed < sealed {
		next := &sighting{sealed: sealed, at: time.Now()}
		if seen.sealed+1 == sealed {
			next.before = next.at.Sub(seen.at)
		}
		r.sighting.CompareAndSwap(seen, next)
		seen = r.sighting.Load()
	}
	return max(time.Since(seen.at), b.now()-b.sealedAt(sealed))
}

// seal waits a little for the open epoch to fall due, and seals it if it does.
func (r *replica) seal(ctx context.Context, b book) error {
	wait := b.openPolicy().Epoch.Duration - r.age(b)
	if !r.isSteward(b) {
		wait += deputyAfter
	}
	if wait > 0 {
		sleep.For(ctx, min(wait, tickEvery))
		return nil
	}
	age, edges := r.age(b), b.edges()
	heads, err := r.lanes.Cut(ctx, edges)
	if err != nil {
		return err
	}
	failpoint.At("seal")
	if later := r.age(b); later-age > heldUp {
		age = later
	}
	t, err := b.nextSeal(edges, heads, age, r.sighting.Load().before)
	if err != nil {
		return err
	}
	return r.commit(ctx, t)
}

// cosign cosigns what there is to, and then waits for another seal.
func (r *replica) cosign(ctx context.Context, b book) error {
	r.age(b) // so that a seal is sighted as it arrives
	select {
	case <-r.mayCosign:
	case <-b.Changed():
		return nil
	case <-ctx.Done():
		return nil
	}
	txns, refusal := b.cosignatures(r.self.Name)
	if len(txns) > 0 {
		failpoint.At("cosign")
	}
	if err := r.commit(ctx, txns...); err != nil {
		return err
	}
	if refusal == nil {
		r.await(ctx, b, func(later book) bool { return later.sealed() != b.sealed() })
	}
	return refusal
}
