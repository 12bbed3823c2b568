package lanes

import (
	"context"
	"errors"
	"slices"
	"time"

	pb "github.com/tapseal/tapseal/core/proto/lanepb"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/internal/replica/lanes/logstore"
)

// A fence loses no records, but it ends a lane, which counts as an outage and a restart against the operator. So a
// replica fences nothing on another's word alone. This file has the grounds that it needs:
//
//   - a majority tells it that they have not heard the tap for the policy's Silence;
//   - it holds records of a later lane of the same tap;
//   - it has proof that the tap lied; or
//   - as many replicas as two majorities share tell it that they have fenced the lane (see wire.Accord.Overlap).
//
// A fence may reach only some replicas, if the tap comes back at that moment. lanewriter says what the tap does then.

// ErrMustEnd, from [Hooks].Admit, has the tap told that its lane is fenced, though no majority has fenced it yet.
var ErrMustEnd = errors.New("the tap must go on in a new lane")

// groundsTimeout is how long a replica looks for grounds. It leaves time to answer the question that asked for the fence.
const groundsTimeout = shortTimeout / 2

// checksGrounds reports whether this replica needs grounds of its own for a fence.
func (inc *incarnation) checksGrounds() bool { return inc.SilenceLimit != nil }

// groundlessFences returns the lanes that a survey asks to fence, but that this replica sees no reason to.
func (inc *incarnation) groundlessFences(ctx context.Context, items []*pb.Survey_Item) map[wire.LaneID]bool {
	if !inc.checksGrounds() {
		return nil
	}
	groundless := map[wire.LaneID]bool{}
	var edges []Edge
	for _, item := range items {
		if id := parseID(item.Lane); item.Fence && !inc.isFenced(id) && !inc.isSuperseded(id) {
			groundless[id] = true
			edges = append(edges, Edge{Previous: wire.Head{Lane: id}, Lacks: parseRelease(item.Release)})
		}
	}
	if len(edges) == 0 {
		return nil
	}
	limit := inc.SilenceLimit()
	inc.poll(ctx, survey(0, edges), groundsTimeout, func(replies []reply) bool {
		for i, e := range edges {
			if inc.justifyFence(replies, i, limit) {
				delete(groundless, e.Previous.Lane)
			}
		}
		return len(groundless) == 0
	})
	for _, e := range edges {
		if id := e.Previous.Lane; groundless[id] && inc.TapLied(ctx, id, e.Lacks) {
			delete(groundless, id)
		}
	}
	return groundless
}

// justifyFence reports whether the replies to a survey are grounds for fencing its lane with the given index.
func (inc *incarnation) justifyFence(replies []reply, lane int, limit time.Duration) bool {
	silent, fenced := 0, 0
	for _, r := range replies {
		if time.Duration(r.Lanes[lane].SilentNs) >= limit {
			silent++
		}
		if r.Lanes[lane].Fenced {
			fenced++
		}
	}
	return inc.isMajority(silent) || fenced >= inc.accord().Overlap()
}

// mayBeSilent reports whether a lane has begun, so that its silence can be measured. A liar could otherwise have a
// tap's future lanes found silent, and fenced, before the tap opens them.
func (inc *incarnation) mayBeSilent(id wire.LaneID) bool {
	return !inc.checksGrounds() || inc.logStore.Size(id) > 0 || inc.Claimed(id)
}

func (inc *incarnation) isFenced(id wire.LaneID) bool {
	state, _ := inc.logStore.Lane(id)
	return state.Fenced
}

// isSuperseded reports whether this replica holds records of a later lane of the same tap.
// A claim of a later lane would not do: a liar can get a starting tap to sign several, and keep them for later.
func (inc *incarnation) isSuperseded(id wire.LaneID) bool {
	return slices.ContainsFunc(inc.logStore.Lanes(), func(other wire.LaneID) bool {
		if other.Tap != id.Tap || other.Number <= id.Number {
			return false
		}
		state, _ := inc.logStore.Lane(other)
		return state.Head.Size > 0
	})
}

// copyFences is the part of catching up that restores every confirmed fence which this replica ever acknowledged.
// lists has the lanes in each source's inventory.
//
// As many of the sources as two majorities share acknowledged such a fence too, so the word of fewer is not enough. A source
// that has not caught up counts among them, since it may have lost the fence with its disk. If the sources are only half of the cluster,
// one of them may be all that acknowledged it.
func (inc *incarnation) copyFences(sources []reply, lists [][]logstore.State) {
	fences := make([]map[wire.LaneID]bool, len(sources))
	for i, states := range lists {
		fences[i] = map[wire.LaneID]bool{}
		for _, s := range states {
			fences[i][s.Head.Lane] = s.Fenced
		}
	}
	for _, s := range slices.Concat(lists...) {
		witnesses := 0
		for i, r := range sources {
			if fences[i][s.Head.Lane] || !r.CaughtUp {
				witnesses++
			}
		}
		if s.Fenced && (witnesses >= inc.accord().Overlap() || inc.areOnlyHalf(sources)) {
			inc.logStore.RaiseFlags(s.Head.Lane, logstore.Flags{Fenced: true})
		}
	}
}
