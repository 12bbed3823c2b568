package replica

import (
	"cmp"
	"context"
	"maps"
	"math"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tapseal/tapseal/audit"
	"github.com/tapseal/tapseal/internal/replica/kv"
	"github.com/tapseal/tapseal/internal/replica/rules"
)

// A gap is a period in which a link's tap is not recording. When a tap's lane falls silent, the replicas fence the
// lane, so that a majority refuses any more of its records, and record the gap in the ledger. This file has the task
// that does so. rules/gaps.go has the decisions.

// watchLanes returns the task that listens for silent lanes. Every replica listens, so that any can take over
// as coordinator, and so that each has its own measure of a gap. The coordinator clears gaps and fences lanes. If it leaves
// a lane unfenced, as a liar might, the others fence that lane too.
//
// A replica fences a lane first, and records the gap second. If it crashes in between, the fenced lane stays
// silent, so the next coordinator fences it again and records the gap.
func (r *replica) watchLanes() task {
	var nothingToFenceAt time.Duration // the ledger time at which that was last so
	var dueSince map[audit.LaneID]time.Duration
	return func(ctx context.Context, state rules.State) error {
		heard, err := r.listen(ctx, state)
		if err != nil {
			return err
		}
		edges, coordinating := state.LanesToFence(heard), r.isCoordinator(state)
		if coordinating {
			if err := r.commit(ctx, state.ClearGaps()...); err != nil {
				return err
			}
		}
		due := map[audit.LaneID]time.Duration{}
		for _, e := range edges {
			due[e.Previous.Lane] = cmp.Or(dueSince[e.Previous.Lane], state.Now())
		}
		dueSince = due
		if len(edges) == 0 || nothingToFenceAt == 0 {
			nothingToFenceAt = state.Now()
		}
		if len(edges) == 0 || !coordinating && state.Now()-nothingToFenceAt < fenceTakeOver {
			return nil
		}
		return r.fence(ctx, state, edges, heard, dueSince)
	}
}

// fenceTakeOver is for how much ledger time the other replicas leave it to the coordinator to fence a lane.
const fenceTakeOver = 3 * time.Second

// listen asks a majority how long each open lane has been silent, and returns when the live ones were last heard.
func (r *replica) listen(ctx context.Context, state rules.State) (rules.LastHeard, error) {
	ids := state.OpenLanes() // Those with a gap too, since a liar may have made that up.
	silences, err := r.lanes.Silence(ctx, ids)
	if err != nil {
		return nil, err
	}
	r.observer.Hear(state, ids, silences)
	heard := state.UpdateLastHeard(*r.lastHeard.Load(), ids, silences)
	maps.DeleteFunc(heard, func(id audit.LaneID, _ time.Duration) bool { return state.HasGap(id) })
	r.lastHeard.Store(&heard)
	return heard, nil
}

// claimed is the hook that tells the lane store whether a lane has begun: see [lanes.Hooks].
func (r *replica) claimed(id audit.LaneID) bool {
	defer r.haltOnPanic(nil)
	return r.observer.SawClaim(r.local(), id)
}

// silenceLimit is the hook that tells the lane store how long a tap may go unheard: see [lanes.Hooks].
func (r *replica) silenceLimit() (limit time.Duration) {
	defer r.haltOnPanic(nil)
	limit = math.MaxInt64 // in case the ledger is wrecked
	return r.local().OpenPolicy().Silence.Duration
}

// fence fences lanes, and records their gaps. dueSince has the ledger time since which each lane should have been fenced.
func (r *replica) fence(ctx context.Context, state rules.State, edges []rules.Edge, heard rules.LastHeard, dueSince map[audit.LaneID]time.Duration) error {
	// Every one of these edges asks for a fence, so taking their heads is what fences the lanes.
	heads, err := r.cut(ctx, edges)
	if err != nil && len(edges) > 1 {
		// The others may see no grounds for one of the fences, which must not hold up the rest.
		var each errgroup.Group
		each.SetLimit(readers())
		for i := range edges {
			each.Go(func() error {
				return r.guard(func() error { return r.fence(ctx, state, edges[i:i+1], heard, dueSince) })
			})
		}
		return each.Wait()
	}
	if err != nil {
		id := edges[0].Previous.Lane
		own, fenced := r.lanes.FencedHead(id)
		if !fenced || state.Now()-dueSince[id] < fenceSpoiledAfter {
			return err
		}
		heads = []audit.Head{own}
	}
	var txns []kv.Txn
	for _, head := range heads {
		r.self.Log.Info("fenced a lane", "lane", head.Lane, "size", head.Size)
		txns = append(txns, state.OpenGap(head.Lane, heard[head.Lane]))
	}
	return r.commit(ctx, txns...)
}

// fenceSpoiledAfter is for how much ledger time a replica tries to get a majority's fence and head for a lane. A liar can
// spoil every attempt, for example with a head whose records it does not hand over. So a replica that has fenced the lane
// itself then records the gap with its own head. That is safe, since the seal that closes the lane takes its own cut.
const fenceSpoiledAfter = 2 * fenceTakeOver
