package repair

import (
	"math"
	"slices"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/internal/operator/shard"
)

// This file brings in what the taps know. The disks alone cannot show that a segment is gone from all of them, or whether a
// block with too few shards and no end mark was lost or never confirmed.

// Committed is what the vault has heard from the taps, directly or through its peers.
type Committed struct {
	// Extents are blocks that were confirmed.
	Extents []shard.Extent
	// Complete has the lanes whose taps have just said that they have committed nothing beyond the extents. In any other
	// lane, the planner must guess from the number of a block's shards.
	Complete map[wire.LaneID]bool
	// Uninformed means that this vault does not yet know what it has pruned.
	Uninformed bool
	// Audited, if it is set, returns the lowest exchange of a lane that a draw may need, follow-ups aside.
	Audited func(wire.LaneID) uint64
}

func (c Committed) isAudited(segment shard.Segment, limit uint64) bool {
	return c.Audited != nil && limit <= c.Audited(segment.Stream.Conn.Lane)
}

// SetCommitted gives the planner the taps' word for this round. It must have been heard before Begin.
func (p *Planner) SetCommitted(c Committed) { p.committed = c }

// addExtents adds to the round's items the extents of which this vault should hold a shard, as if a peer had listed them.
// It first forgets those that have expired, since their blocks may have been pruned.
func (p *Planner) addExtents() {
	for segment, item := range p.incomplete {
		if item.confirmed == 0 || !p.expired(segment, item.needed) {
			continue
		}
		item.confirmed, item.missing, item.lost = 0, 0, 0
		if !item.listed && len(item.users) == 0 {
			delete(p.incomplete, segment)
		}
	}
	p.committedBelow = map[shard.Stream]uint64{}
	for _, e := range p.committed.Extents {
		segment, confirmed := e.Header.Segment, e.Header.Block+1
		p.committedBelow[segment.Stream] = max(p.committedBelow[segment.Stream], confirmed)
		item := &repairItem{header: e.Header, confirmed: confirmed, needed: e.Needed}
		item.header.Index = slices.Index(p.conditions.Rings.Homes(e.Header.Placement, e.Header.Shape), p.self)
		known := p.incomplete[segment] != nil && p.incomplete[segment].confirmed >= confirmed
		if item.header.Index < 0 || known || p.expired(segment, e.Needed) {
			continue
		}
		for block := range uint32(confirmed - segment.Start) {
			item.blocks = append(item.blocks, block)
		}
		addItem(p.items, item)
	}
}

// applyCommitted tells an item what the taps say of its stream, before an attempt to rebuild it.
//
// A block beyond the extents may only just have been confirmed. So it is dismissed only from the second attempt on. The
// copies of long answers have no extents, and are never lost, since the frames hold the same text. A shared segment
// can be a source although its own tap never committed it.
func (p *Planner) applyCommitted(item *repairItem) {
	stream := item.header.Segment.Stream
	item.exact, item.uncommitted = p.committed.Complete[stream.Conn.Lane], math.MaxUint64
	item.retried = p.incomplete[item.header.Segment] != nil
	dismissible := stream.Kind != shard.Copies && stream.Kind != shard.Shared
	if item.exact && dismissible && item.retried {
		item.uncommitted = p.committedBelow[stream]
	}
}
