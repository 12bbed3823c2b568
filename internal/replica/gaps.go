package replica

import (
	"context"

	"github.com/tapseal/tapseal/internal/replica/kv"
	"github.com/tapseal/tapseal/internal/replica/rules"
)

// A gap is a period in which a link's tap is not recording. When a tap's lane falls silent, the replicas fence the
// lane, so that a majority refuses any more of its records, and record the gap in the ledger. This file has the task
// that does so. rules/gaps.go has the decisions.

// watchLanes is the task that listens for silent lanes. Every replica listens, so that any can take over
// as coordinator, but only the coordinator explains gaps and fences lanes.
//
// The coordinator fences a lane first, and records the gap second. If it crashes in between, the fenced lane stays
// silent, so the next coordinator fences it again and records the gap.
func (r *replica) watchLanes(ctx context.Context, state rules.State) error {
	ids := state.LiveLanes()
	silences, err := r.lanes.Silence(ctx, ids)
	if err != nil {
		return err
	}
	heard := state.UpdateLastHeard(*r.lastHeard.Load(), ids, silences)
	r.lastHeard.Store(&heard)
	if !r.isCoordinator(state) {
		return nil
	}
	if err := r.commit(ctx, append(state.ReportBypasses(), state.ExplainGaps(heard)...)...); err != nil {
		return err
	}
	edges := state.LanesToFence(heard)
	if len(edges) == 0 {
		return nil
	}
	// Every one of these edges asks for a fence, so taking their heads is what fences the lanes.
	heads, err := r.cut(ctx, edges)
	if err != nil {
		return err
	}
	var txns []kv.Txn
	for _, head := range heads {
		r.self.Log.Info("fenced a lane", "lane", head.Lane, "size", head.Size)
		txns = append(txns, state.OpenGap(head, heard[head.Lane]))
	}
	return r.commit(ctx, txns...)
}
