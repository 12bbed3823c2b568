package replica

import (
	"cmp"
	"context"
	"maps"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/internal/replica/kv"
	"github.com/tapseal/tapseal/internal/replica/lanes"
	"github.com/tapseal/tapseal/internal/replica/rules"
)

// A gap is a period in which a link's tap is not recording. When a tap's lane falls silent, the replicas fence the
// lane, so that a majority refuses any more of its records, and each notes the gap.

// A fencer does that. rules/gaps.go has the decisions.
type fencer struct {
	*base
	observer *rules.Observer

	heard atomic.Pointer[rules.LastHeard] // replaced by watchLanes, and never modified
}

func (f *fencer) start(t *tasks) { t.repeat("watching lanes", rules.TickEvery, f.watchLanes()) }

// lastHeard returns when each live lane was last heard. The caller must not change that.
func (f *fencer) lastHeard() rules.LastHeard { return *cmp.Or(f.heard.Load(), new(rules.LastHeard)) }

// watchLanes returns the task that listens for silent lanes, and fences them. Every replica runs it, so that each has its own
// measure of a gap.
func (f *fencer) watchLanes() task {
	var dueSince map[wire.LaneID]time.Duration
	listener := f.lanes.Listener()
	return func(ctx context.Context, state rules.State) error {
		heard, err := f.listen(ctx, state, listener)
		if err != nil || state.TimeIsOld {
			return err
		}
		f.change(rules.State.ClearGaps)
		edges, due := state.LanesToFence(heard), map[wire.LaneID]time.Duration{}
		for _, e := range edges {
			due[e.Previous.Lane] = cmp.Or(dueSince[e.Previous.Lane], state.Now())
		}
		dueSince = due
		if len(edges) == 0 {
			return nil
		}
		return f.fence(ctx, state, edges, heard, dueSince)
	}
}

// listen finds out how long each open lane has been silent, and returns when the live ones were last heard.
func (f *fencer) listen(ctx context.Context, state rules.State, l *lanes.Listener) (rules.LastHeard, error) {
	ids := state.OpenLanes()
	silences, atMost, err := l.Silence(ctx, ids)
	if err != nil {
		return nil, err
	}
	f.observer.Hear(state, ids, atMost)
	heard := state.UpdateLastHeard(f.lastHeard(), ids, silences)
	maps.DeleteFunc(heard, func(id wire.LaneID, _ time.Duration) bool { return state.HasGap(id) })
	f.heard.Store(&heard)
	return heard, nil
}

// fence fences lanes, and records their gaps. dueSince has the ledger time since which each lane should have been fenced.
func (f *fencer) fence(
	ctx context.Context, state rules.State, edges []rules.Edge, heard rules.LastHeard,
	dueSince map[wire.LaneID]time.Duration,
) error {
	// Every one of these edges asks for a fence, so taking their heads is what fences the lanes.
	heads, err := f.cut(ctx, edges)
	if err != nil && len(edges) > 1 {
		// The others may see no grounds for one of the fences, which must not hold up the rest.
		var each errgroup.Group
		each.SetLimit(readers())
		for i := range edges {
			each.Go(func() error { return f.fence(ctx, state, edges[i:i+1], heard, dueSince) })
		}
		return each.Wait()
	}
	if err != nil {
		id := edges[0].Previous.Lane
		own, fenced := f.lanes.FencedHead(id)
		if !fenced || state.Now()-dueSince[id] < fenceSpoiledAfter {
			return err
		}
		heads = []wire.Head{own}
	}
	for _, head := range heads {
		f.self.Log.Info("fenced a lane", "lane", head.Lane, "size", head.Size)
		f.change(func(state rules.State) kv.Txn { return state.OpenGap(head.Lane, heard[head.Lane]) })
	}
	return nil
}

// fenceSpoiledAfter is for how much ledger time a replica tries to get a majority's fence and head for a lane. A liar can
// spoil every attempt, for example with a head whose records it does not hand over. So a replica that has fenced the lane
// itself then records the gap with its own head. That is safe, since the seal that closes the lane takes its own cut.
const fenceSpoiledAfter = 6 * time.Second
