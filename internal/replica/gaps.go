package replica

import (
	"context"
	"maps"
	"time"

	"github.com/tapseal/tapseal/audit"
	"github.com/tapseal/tapseal/internal/replica/kv"
	"github.com/tapseal/tapseal/internal/replica/rules"
)

// A gap is a period in which a link's tap is not recording. When a tap's lane falls silent, the replicas fence the
// lane, so that a majority refuses any more of its records, and record the gap in the ledger. This file has the task
// that does so. rules/gaps.go has the decisions.

// watchLanes returns the task that listens for silent lanes. Every replica listens, so that any can take over
// as coordinator, and so that each has its own measure of a gap. The coordinator explains gaps and fences lanes. If it leaves
// a lane unfenced, as a liar might, the others fence that lane too.
//
// A replica fences a lane first, and records the gap second. If it crashes in between, the fenced lane stays
// silent, so the next coordinator fences it again and records the gap.
func (r *replica) watchLanes() task {
	var nothingToFenceAt time.Duration // the ledger time at which that was last so
	return func(ctx context.Context, state rules.State) error {
		heard, err := r.listen(ctx, state)
		if err != nil {
			return err
		}
		edges, coordinating := state.LanesToFence(heard), r.isCoordinator(state)
		if coordinating {
			if err := r.commit(ctx, append(state.ReportBypasses(), state.ExplainGaps(heard)...)...); err != nil {
				return err
			}
		}
		if len(edges) == 0 || nothingToFenceAt == 0 {
			nothingToFenceAt = state.Now()
		}
		if len(edges) == 0 || !coordinating && state.Now()-nothingToFenceAt < fenceTakeOver {
			return nil
		}
		return r.fence(ctx, state, edges, heard)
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

// fence fences lanes, and records their gaps.
func (r *replica) fence(ctx context.Context, state rules.State, edges []rules.Edge, heard rules.LastHeard) error {
	// Every one of these edges asks for a fence, so taking their heads is what fences the lanes.
	heads, err := r.cut(ctx, edges)
	if err != nil {
		return err
	}
	var txns []kv.Txn
	for _, head := range heads {
		r.self.Log.Info("fenced a lane", "lane", head.Lane, "size", head.Size)
		r.observer.NoteEnd(head)
		txns = append(txns, state.OpenGap(head, heard[head.Lane]))
	}
	return r.commit(ctx, txns...)
}
