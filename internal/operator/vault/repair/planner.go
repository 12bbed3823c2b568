// Package repair decides what a vault must rebuild, and what it may claim about the stored data.
// It does no I/O and reads no clock: the vault carries its questions to the peers, and brings the answers back.
//
// Repair works in rounds. In each, a vault reads what its peers have stored since the last round, and rebuilds
// the shards whose home it is and which it lacks. It is the same loop whether one shard is missing or all are.
// After a start, a loss or a change of the ring, it reads the peers' inventories from the beginning.
//
// Four rules make it safe:
//
//   - A vault rebuilds only the shard that the stripe's recorded placement gives it (see [shard.Rings]). What other
//     vaults hold, and whether they answer, has no say in that, so no shard is ever rebuilt in two places.
//   - Repair never moves or deletes a shard.
//   - A vault is caught up only after a recent round in which it lacked nothing, and heard from so many peers
//     that one of them must hold each stripe that can still be read.
//   - Data is called lost only if it could not be read even with the vaults that did not answer, if those that did
//     answer say that they have not pruned it, and if it is not the torn end of a write that was never confirmed.
package repair

import (
	"maps"
	"slices"
	"time"

	"github.com/tapseal/tapseal/audit"
	"github.com/tapseal/tapseal/internal/operator/shard"
	"github.com/tapseal/tapseal/proto/vaultpb"
)

const (
	// maxIncomplete bounds the segments remembered as not yet repairable. The rest are found again by another pass.
	maxIncomplete = 4096
	// retryEvery is the time between attempts at those segments.
	retryEvery = 2 * time.Second
)

// A Store is what the planner needs to know of the vault's own disk.
type Store interface {
	// Held returns, in order and less the segment's start, the blocks of which the vault
	// has the shard with that index, and whether it has the segment's end mark.
	Held(segment shard.Segment, index int) (blocks []uint32, ended bool)
	// Dead reports whether no draw can need a segment with that limit any more.
	Prunable(segment shard.Segment, limit uint64) bool
	// Refilling reports whether the vault began with an empty disk or has lost shards, and has not caught up since.
	Refilling() bool
}

// Conditions are the facts that a round depends on. If Rings or Losses changes, what earlier rounds found no longer holds.
type Conditions struct {
	Rings  *shard.Rings
	Losses uint64 // counts the times that the vault's disk lost shards
	// Resumed is when the vault's process last came back from a pause. It may have missed writes that no earlier round knows of.
	Resumed time.Time
}

func (c Conditions) same(other Conditions) bool {
	return other.Rings != nil && c.Rings.Current() == other.Rings.Current() && c.Losses == other.Losses
}

// A Planner is one vault's repair, from its start. It is not safe for concurrent use.
// A round is Begin; Request and Heard for each page of each peer; Plan; Finish for each batch; and End.
type Planner struct {
	self  string
	store Store

	conditions   Conditions
	peers        []string
	cursors      map[string]*vaultpb.Cursor    // everything before these is held here, dead, or in owed
	incomplete   map[shard.Segment]*repairItem // the segments that could not be completed
	overflowed   bool                          // since the cursors were reset, some segment did not fit in owed
	sawLaterRing bool                          // since then, a peer has listed a stripe of a ring that is unknown here
	oldSegments  map[oldStream]shard.Shard     // the latest live segment of each, to know which old placements still matter
	retried      time.Time
	state        State

	// These describe the round in progress.
	began          time.Time
	pages          map[string]*vaultpb.InventoryPage // each peer's last
	items          map[shard.Segment]*repairItem
	peerWatermarks map[audit.LaneID]uint64 // the highest horizon of any peer, for the lanes in owed
	rebuilt        bool
}

// oldStream names the segments of a track that were placed alike, on an earlier ring.
type oldStream struct {
	layout
	stream shard.Stream
}

// New returns the planner of the named vault.
func New(self string, store Store) *Planner {
	return &Planner{self: self, store: store, incomplete: map[shard.Segment]*repairItem{}, state: State{self: self}}
}

// Begin starts a round, and returns the peers to ask.
func (p *Planner) Begin(now time.Time, c Conditions) (peers []string) {
	if !c.same(p.conditions) {
		p.conditions, p.peers = c, c.Rings.Peers(p.self)
		p.state.caughtUpAt, p.state.toRebuild = time.Time{}, errComparing
		p.resetCursors()
	}
	p.began, p.rebuilt = now, false
	p.pages, p.items, p.peerWatermarks = map[string]*vaultpb.InventoryPage{}, map[shard.Segment]*repairItem{}, map[audit.LaneID]uint64{}
	return p.peers
}

func (p *Planner) resetCursors() {
	p.cursors, p.oldSegments = map[string]*vaultpb.Cursor{}, map[oldStream]shard.Shard{}
	p.overflowed, p.sawLaterRing = false, false
}

// Request returns what to ask a peer next.
func (p *Planner) Request(peer string) *vaultpb.InventoryRequest {
	request := &vaultpb.InventoryRequest{From: p.cursors[peer]}
	for lane := range p.state.IncompleteLanes {
		request.Lanes = append(request.Lanes, &vaultpb.Watermark{Tap: lane.Tap, Lane: lane.Number})
	}
	return request
}

// AddPage takes in a peer's answer to Request.
func (p *Planner) AddPage(peer string, page *vaultpb.InventoryPage) {
	p.pages[peer], p.cursors[peer] = page, page.Next
	for _, h := range page.Watermarks {
		lane := audit.LaneID{Tap: h.Tap, Number: h.Lane}
		p.peerWatermarks[lane] = max(p.peerWatermarks[lane], h.Oldest)
	}
	for _, h := range page.Entries {
		p.addEntry(h)
	}
}

// addEntry adds a peer's holding to the round's dues, if this vault is home to one of its shards.
func (p *Planner) addEntry(h *vaultpb.IndexEntry) {
	stream, err := shard.ParseStream(h.Stream)
	header := shard.Shard{
		Segment: shard.Segment{Stream: stream, Start: h.Start}, Limit: h.Limit,
		Shape: shard.Shape{Data: int(h.Data), Parity: int(h.Parity)}, Placement: shard.Placement{Ring: h.Ring, First: h.First},
	}
	if err != nil || !header.Shape.Valid() || h.End != 0 && h.End-h.Start > shard.MaxBlocks {
		return
	}
	d := &repairItem{header: header, blocks: slices.Clone(h.Blocks), end: h.End}
	if h.Start == shard.AfterAll { // it has no blocks, and every vault needs it to prune
		addItem(p.items, d)
		return
	}
	rings := p.conditions.Rings
	p.sawLaterRing = p.sawLaterRing || h.Ring > rings.Current()
	d.header.Index = slices.Index(rings.Homes(header.Placement, header.Shape), p.self)
	if d.header.Index < 0 {
		return
	}
	addItem(p.items, d)
	if h.Ring < rings.Current() {
		name := oldStream{layout{header.Placement, header.Shape}, stream}
		latest, ok := p.oldSegments[name]
		if !ok || h.Start > latest.Segment.Start || h.Start == latest.Segment.Start && h.Limit < latest.Limit {
			p.oldSegments[name] = header
		}
	}
}

// Idle reports whether the peers have listed nothing for this vault in this round.
func (p *Planner) Idle() bool { return len(p.items) == 0 }

// Plan returns what to rebuild in this round. Shards that the peers listed may still be on
// their way from a gateway, so unless the round is Idle the vault should first wait a little.
func (p *Planner) Plan(now time.Time) []*Batch {
	retry := now.Sub(p.retried) >= retryEvery
	if retry {
		p.retried = now
	}
	for segment, d := range p.incomplete {
		if listed := p.items[segment]; listed != nil {
			d.merge(listed)
			p.items[segment] = d
		} else if retry || p.prunable(d) {
			p.items[segment] = d
		}
	}
	var toRebuild []*repairItem
	for _, segment := range slices.SortedFunc(maps.Keys(p.items), shard.Segment.Compare) {
		d := p.items[segment]
		if p.prunable(d) || !d.subtract(p.store.Held(segment, d.header.Index)) {
			delete(p.incomplete, segment)
			continue
		}
		if len(d.blocks) > 0 && p.incomplete[segment] == nil {
			p.state.toRebuild = errRebuilding
		}
		toRebuild = append(toRebuild, d)
	}
	for _, d := range p.incomplete {
		p.confirmLoss(d)
	}
	p.state.Backlog = len(p.incomplete)
	for _, d := range toRebuild {
		if p.incomplete[d.header.Segment] == nil {
			p.state.Backlog++
		}
	}
	return p.batches(toRebuild)
}

func (p *Planner) prunable(d *repairItem) bool {
	segment, limit := d.header.Segment, d.header.Limit
	return limit <= p.peerWatermarks[segment.Stream.Conn.Lane] || p.store.Prunable(segment, limit)
}

// confirmLoss declares lost the blocks that an earlier round found beyond repair. A vault that has pruned a segment looks just like
// one that has lost it, so each vault that had nothing to give must since have said that it knows of no seal that frees it.
func (p *Planner) confirmLoss(d *repairItem) {
	informed := !slices.ContainsFunc(d.responders, func(peer string) bool { return !p.pages[peer].GetInformed() })
	// Without an end mark, the blocks may only have been slow to arrive, which a second attempt shows.
	if d.missing > 0 && informed && (d.end != 0 || d.failures > 1) {
		d.lost = d.missing
	}
}

// Finish takes in what became of a batch. stored says whether the shards that its Rebuild returned are on disk.
func (p *Planner) Finish(b *Batch, stored bool) {
	for i, d := range b.items {
		segment := d.header.Segment
		_, remembered := p.incomplete[segment]
		if stored {
			p.rebuilt = p.rebuilt || len(b.outcomes[i].short) < len(d.blocks)
			d.record(b.outcomes[i], b.answered)
		} else {
			d.waiting = true
		}
		// A gateway that dies can leave thousands of copies torn, each in a segment of its own. Remembering them all
		// would overflow the list, and the vault would not be ready until their epoch was settled. Forgetting one is
		// safe: it can be rebuilt only after some peer has gained a shard of it, and that peer will then list it.
		tornCopy := d.torn() && segment.Stream.Kind == shard.Copies
		switch {
		case stored && len(d.blocks) == 0, tornCopy && len(p.incomplete) >= maxIncomplete/4:
			delete(p.incomplete, segment)
			p.state.Backlog--
		case remembered || len(p.incomplete) < maxIncomplete:
			p.incomplete[segment] = d
		default:
			p.overflowed = true
		}
	}
}

// End ends the round. It reports whether the round read to the end of the inventory of every peer that answered.
func (p *Planner) End() (thorough bool) {
	thorough = len(p.pages) > 0
	for _, page := range p.pages {
		thorough = thorough && !page.More
	}
	maps.DeleteFunc(p.oldSegments, func(_ oldStream, latest shard.Shard) bool { return p.store.Prunable(latest.Segment, latest.Limit) })

	s := &p.state
	s.conditions, s.layouts, s.peerCaughtUp = p.conditions, p.layouts(), map[string]bool{}
	for peer, page := range p.pages {
		s.peerCaughtUp[peer] = page.CaughtUp && page.Ring == p.conditions.Rings.Current()
	}
	s.Backlog, s.lost, s.IncompleteLanes = len(p.incomplete), 0, map[audit.LaneID]bool{}
	for segment, d := range p.incomplete {
		s.lost += min(d.lost, len(d.blocks))
		s.IncompleteLanes[segment.Stream.Conn.Lane] = true
	}
	s.toRebuild = p.toRebuild()
	if s.toRebuild == nil {
		s.caughtUpAt = p.began
	}

	if thorough && p.overflowed {
		p.resetCursors()
		return false
	}
	return thorough
}

// layouts returns the placements that give this vault a shard: all on the current ring, and the older ones that are still in use.
func (p *Planner) layouts() []layout {
	rings := p.conditions.Rings
	found := map[layout]bool{}
	for first := range rings.Vaults() {
		l := layout{shard.Placement{Ring: rings.Current(), First: uint32(first)}, shard.ShapeFor(len(rings.Vaults()))}
		if slices.Contains(l.homes(rings), p.self) {
			found[l] = true
		}
	}
	for name := range p.oldSegments {
		found[name.layout] = true
	}
	return slices.Collect(maps.Keys(found))
}

// toRebuild returns nil if this round shows that the vault holds every shard that was confirmed before the round began.
func (p *Planner) toRebuild() error {
	ahead := p.sawLaterRing
	for _, page := range p.pages {
		ahead = ahead || page.Ring > p.conditions.Rings.Current()
	}
	if ahead {
		return errAmendment
	}
	for _, d := range p.incomplete {
		if !d.torn() {
			return errWaiting
		}
	}
	if p.rebuilt || p.overflowed {
		return errRebuilding
	}
	if !p.heardEnough() {
		return errComparing
	}
	return nil
}

// heardEnough reports whether every stripe that can be read must have a shard on a peer whose inventory was read to its end.
//
// With four vaults or fewer, one shard is a whole copy, and one silent peer would make all the others unsure. So a vault
// that has kept up without a break overlooks one: a write that it missed was confirmed on two others. After a start it cannot.
func (p *Planner) heardEnough() bool {
	keptUp := p.began.Sub(p.state.caughtUpAt) <= MaxLag
	// An old placement may be in use without this vault having heard of it, so every ring counts.
	rings := p.conditions.Rings
	for placement := range rings.Placements() {
		shape := rings.Shape(placement)
		homes, unheard := rings.Homes(placement, shape), 0
		if !slices.Contains(homes, p.self) {
			continue
		}
		for _, name := range homes {
			if page := p.pages[name]; name != p.self && (page == nil || page.More) {
				unheard++
			}
		}
		if unheard >= shape.Data && (unheard > 1 || !keptUp) {
			return false
		}
	}
	return true
}

// State returns what the vault knows so far. Later calls of the planner do not change it.
func (p *Planner) State() State { return p.state }
