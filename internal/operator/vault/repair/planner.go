// Package repair decides what a vault must rebuild, and what it may say about the stored data. It does no I/O and
// reads no clock: package vault sends its requests to the peers, and brings the answers back. Read planner.go
// first. committed.go adds what the taps know, and sources.go what the recipes know. batch.go rebuilds shards, and
// state.go turns a round's findings into readiness.
//
// Repair works in rounds. In each round a vault reads its peers' inventories, which list what they have stored, from
// where it stopped in the last round. It then rebuilds the shards that belong on it and that it does not have. The
// loop is the same whether one shard is missing or all are. After a start, a loss on the disk, a fall of its floor or
// a change of the ring (the accord's list of vaults), the vault reads the peers' inventories from the beginning.
//
// Four rules make repair safe:
//
//   - A vault rebuilds only the shard that the stripe's recorded placement assigns to it (see [shard.Rings]). That
//     does not depend on what other vaults hold or on whether they answer, so no shard is rebuilt in two places.
//   - Repair never moves or deletes a shard.
//   - A vault is caught up only after a recent round in which it found nothing missing. In that round it must have
//     heard from so many peers that every readable stripe has a shard on one of them.
//   - A block is reported as lost only if three things hold: it could not be read even if each vault that did not
//     answer has a shard, the vaults that did answer have not pruned it, and it may have been confirmed. A write
//     that was never confirmed, because its gateway died, is called torn, and is not a loss.
package repair

import (
	"maps"
	"math"
	"slices"
	"time"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/internal/operator/shard"
	"github.com/tapseal/tapseal/proto/vaultpb"
)

const (
	// maxIncomplete bounds the segments that are remembered because they cannot be rebuilt yet. If there are more,
	// the planner finds them again by reading the peers' inventories from the beginning.
	maxIncomplete = 4096
	// retryEvery is the time between attempts to rebuild the remembered segments.
	retryEvery = 2 * time.Second
)

// A Store is what the planner needs to know of the vault's own disk.
type Store interface {
	// Held returns the blocks of a segment for which the vault has the shard with that index, as sorted offsets
	// from the segment's start. ended reports whether the vault has the segment's end mark.
	Held(segment shard.Segment, index int) (blocks []uint32, ended bool)
	// Covers reports cheaply whether the vault has a shard of all that a peer's entry shows. It may wrongly say no.
	Covers(*shard.Entry) bool
	// Prunable reports whether no draw can need a segment with that limit any more.
	Prunable(segment shard.Segment, limit uint64) bool
	// Floor returns the epoch from which shared segments are kept even if they are prunable. The vault has pruned none
	// that was born in the epoch swept or later.
	Floor() (floor, swept uint64)
	// Pins reports whether the shared segments that were born in an epoch below the floor are kept too.
	Pins(born uint64) bool
	// Refilling reports whether the vault began with an empty disk or has lost shards, and has not caught up since.
	Refilling() bool
}

// Conditions are the facts that a round's findings depend on. If Rings, Losses or Falls changes, the findings of
// earlier rounds no longer hold.
type Conditions struct {
	Rings  *shard.Rings
	Losses uint64 // counts the times that the vault's disk lost shards
	Falls  uint64 // counts the times that its floor fell, so that it needs shared segments which it had no use for
	// Outlived is an epoch such that no draw can need an exchange that was admitted before its cut.
	Outlived uint64
	// Resumed is when the vault's process last resumed from a pause, during which it may have missed writes.
	Resumed time.Time
	// Unfit, if it is not nil, says why the vault cannot be counted on, whatever its index lists.
	Unfit error
	// Unfinished is likewise, but is worth saying only once the vault has all its shards.
	Unfinished error
}

// same reports whether findings that were made under other still hold under c, pauses aside.
func (c Conditions) same(other Conditions) bool {
	sameRing := other.Rings != nil && c.Rings.Current() == other.Rings.Current()
	return sameRing && c.Losses == other.Losses && c.Falls == other.Falls
}

// A Planner plans one vault's repair for one run of its process. It is not safe for concurrent use.
//
// A round is a call of SetCommitted and of Begin; Request and AddPage for each page of each peer's inventory; Plan; Finish for each
// batch; and End.
//
// The planner keeps this invariant between rounds. Take any segment that a peer has listed so far, and of which this
// vault should hold a shard. Then the shards are held here, or the segment is prunable, or it is in incomplete, or it
// is a torn copy or shared segment, which Finish may forget. If none of these is true, overflowed is set.
type Planner struct {
	self  string
	store Store

	conditions    Conditions
	peers         []string
	cursors       map[string]*vaultpb.Cursor    // how far each peer's inventory has been read
	incomplete    map[shard.Segment]*repairItem // the segments that could not be rebuilt in full
	overflowed    bool                          // since the cursors were reset, some segment did not fit in incomplete
	sawLaterRing  bool                          // since the cursors were reset, a peer has listed a ring that is unknown here
	oldSegments   map[oldStream]shard.Shard     // the header of each oldStream's latest segment, until that is prunable
	retried       time.Time                     // when the incomplete segments were last retried
	state         State
	doubts        uint64 // see Doubts
	recipesUnread bool   // see RecipesRead

	// These cover the doubted segments, and those of them that Finish has forgotten.
	doubtedBorn, forgottenBorn highestBorn

	// These describe the round in progress.
	began          time.Time
	pages          map[string]*vaultpb.InventoryPage // the last page from each peer that has answered
	items          map[shard.Segment]*repairItem     // what the peers have listed for this vault
	peerWatermarks map[wire.LaneID]uint64            // the highest that any peer has, for the lanes in incomplete
	rebuilt        bool                              // some shard has been rebuilt
	floor, swept   uint64                            // as in Store.Floor
	committed      Committed
	committedBelow map[shard.Stream]uint64 // one past the last block of each stream's extents
}

// An oldStream names those segments of a stream that have the same placement on an earlier ring. They were written
// before an amendment changed the vaults. While any of them is unpruned, their placement counts in [Report.Margin].
type oldStream struct {
	layout
	stream shard.Stream
}

// New returns the planner of the named vault.
func New(self string, store Store) *Planner {
	return &Planner{
		self: self, store: store, state: State{self: self},
		incomplete: map[shard.Segment]*repairItem{}, forgottenBorn: highestBorn{},
	}
}

// Begin starts a round, and returns the peers to ask.
func (p *Planner) Begin(now time.Time, c Conditions) (peers []string) {
	if p.conditions.Rings == nil || c.Losses != p.conditions.Losses {
		p.recipesUnread, p.doubts = true, p.doubts+1
	}
	p.conditions.Outlived = c.Outlived
	if !c.same(p.conditions) {
		p.conditions, p.peers = c, c.Rings.Peers(p.self)
		p.state.caughtUpAt, p.state.behind = time.Time{}, errComparing
		p.resetCursors()
	}
	p.began, p.rebuilt = now, false
	p.pages, p.items, p.peerWatermarks = map[string]*vaultpb.InventoryPage{}, map[shard.Segment]*repairItem{}, map[wire.LaneID]uint64{}
	return p.peers
}

// resetCursors makes the next round read the peers' inventories from the beginning.
func (p *Planner) resetCursors() {
	p.cursors, p.oldSegments = map[string]*vaultpb.Cursor{}, map[oldStream]shard.Shard{}
	p.overflowed, p.sawLaterRing = false, false
}

// Request returns what to ask a peer next.
func (p *Planner) Request(peer string) *vaultpb.InventoryRequest {
	request := &vaultpb.InventoryRequest{From: p.cursors[peer], Home: p.self, Ring: p.conditions.Rings.Current()}
	lanes := map[wire.LaneID]bool{}
	maps.Copy(lanes, p.state.IncompleteLanes)
	for _, item := range p.incomplete { // A recipe on an old disk may have expired, and its sources with it.
		for user := range item.users {
			lanes[user.Stream.Conn.Lane] = true
		}
	}
	for lane := range lanes {
		request.Lanes = append(request.Lanes, &vaultpb.Watermark{Tap: lane.Tap, Lane: lane.Number})
	}
	return request
}

// AddPage adds a peer's answer to Request.
func (p *Planner) AddPage(peer string, page *vaultpb.InventoryPage) {
	p.pages[peer], p.cursors[peer] = page, page.Next
	for _, e := range page.Watermarks {
		lane := wire.LaneID{Tap: e.Tap, Number: e.Lane}
		p.peerWatermarks[lane] = max(p.peerWatermarks[lane], e.Oldest)
	}
	for e := range shard.Entries(page.Listing) {
		p.addEntry(e)
	}
}

// Wants reports whether the answer to a request must list a segment, by what the answering vault knows of the rings.
func Wants(request *vaultpb.InventoryRequest, rings *shard.Rings, h *shard.Shard) bool {
	if request.Home == "" || request.Ring != rings.Current() || h.Segment.Start == shard.AfterAll {
		return true
	}
	homes := rings.Homes(h.Placement, h.Shape)
	return homes == nil || slices.Contains(homes, request.Home)
}

// addEntry adds a peer's entry to the round's items, if this vault is the home of one of the segment's shards and
// may lack it.
func (p *Planner) addEntry(e *shard.Entry) {
	header, rings := e.Header, p.conditions.Rings
	start, ring := header.Segment.Start, header.Placement.Ring
	if tooLong := e.End != 0 && e.End-start > shard.MaxBlocks; tooLong || !header.Shape.Valid() {
		return
	}
	// Nearly all segments are of these two kinds. On the current ring, a vault has only ever had one index of each.
	brief := header.Segment.Stream.Kind == shard.Shared || header.Segment.Stream.Kind == shard.Copies
	if brief && ring == rings.Current() && p.incomplete[header.Segment] == nil && p.store.Covers(e) {
		return
	}
	item := &repairItem{header: header, blocks: slices.Clone(e.Blocks), end: e.End, listed: true}
	if start == shard.AfterAll { // This mark has no placement: every vault needs it in order to prune.
		addItem(p.items, item)
		return
	}
	p.sawLaterRing = p.sawLaterRing || ring > rings.Current()
	item.header.Index = slices.Index(rings.Homes(header.Placement, header.Shape), p.self)
	if item.header.Index < 0 {
		return
	}
	addItem(p.items, item)
	if ring < rings.Current() {
		name := oldStream{layout{header.Placement, header.Shape}, header.Segment.Stream}
		latest, ok := p.oldSegments[name]
		lowerLimit := start == latest.Segment.Start && header.Limit < latest.Limit
		if !ok || start > latest.Segment.Start || lowerLimit {
			p.oldSegments[name] = header
		}
	}
}

// SomePeerCaughtUp reports whether any peer has said in this round that it is caught up.
func (p *Planner) SomePeerCaughtUp() bool {
	for _, page := range p.pages {
		if page.CaughtUp && page.Ring == p.conditions.Rings.Current() {
			return true
		}
	}
	return false
}

// Idle reports whether the peers have listed nothing in this round that this vault may lack.
func (p *Planner) Idle() bool { return len(p.items) == 0 }

// Plan returns what to rebuild in this round. This vault's shards of the stripes that the peers listed may still be
// on their way from a gateway, so unless the round is Idle, the vault should wait a little before it calls Plan.
func (p *Planner) Plan(now time.Time) []*Batch {
	retry := now.Sub(p.retried) >= retryEvery
	if retry {
		p.retried = now
	}
	p.floor, p.swept = p.store.Floor()
	p.expireUsers()
	p.addExtents()
	for segment, item := range p.incomplete {
		if listed := p.items[segment]; listed != nil {
			item.merge(listed)
			p.items[segment] = item
		} else if retry || p.prunable(item) {
			p.items[segment] = item
		}
	}
	var toRebuild []*repairItem
	for _, segment := range slices.SortedFunc(maps.Keys(p.items), shard.Segment.Compare) {
		item := p.items[segment]
		if p.prunable(item) || !item.subtract(p.store.Held(segment, item.header.Index)) {
			delete(p.incomplete, segment)
			continue
		}
		if len(item.blocks) > 0 && p.incomplete[segment] == nil {
			p.state.behind = errRebuilding
		}
		p.applyCommitted(item)
		p.noteSwept(item)
		toRebuild = append(toRebuild, item)
	}
	for _, item := range p.incomplete {
		p.confirmLoss(item)
	}
	p.state.Backlog = len(p.incomplete)
	for _, item := range toRebuild {
		if p.incomplete[item.header.Segment] == nil {
			p.state.Backlog++
		}
	}
	return p.batches(toRebuild)
}

// prunable reports whether this vault or a peer knows that no draw can need the item's segment.
func (p *Planner) prunable(item *repairItem) bool {
	h := &item.header // Only this vault's own floor counts, since a peer may lack the recipe that needs the segment.
	return p.expired(h.Segment, h.Limit) && (h.Segment.Stream.Kind != shard.Shared || p.belowFloor(h.Born))
}

func (p *Planner) belowFloor(born uint64) bool { return born < p.floor && !p.store.Pins(born) }

// noteSwept gives an expired shared segment a bit in swept for each shard whose absence is no proof of a loss. Floors
// differ, and keep more than recipes need, so those are the shards whose homes may rightly have pruned them. They are
// all, if nothing shows that the segment was confirmed, and none, if a recipe is known to need it.
func (p *Planner) noteSwept(item *repairItem) {
	h := &item.header
	if len(item.users) > 0 {
		item.swept = 0
		return
	} else if h.Segment.Stream.Kind != shard.Shared || !p.expired(h.Segment, h.Limit) {
		return
	}
	var swept uint
	for i, home := range p.conditions.Rings.Homes(h.Placement, h.Shape) {
		if item.end == 0 || h.Born < p.pages[home].GetSwept() || home == p.self && h.Born < p.swept {
			swept |= 1 << i
		}
	}
	if swept&^item.swept != 0 { // The last attempt did not allow for that.
		item.missing, item.lost = 0, 0
	}
	item.swept = swept
}

func (p *Planner) expired(segment shard.Segment, limit uint64) bool {
	return limit <= p.peerWatermarks[segment.Stream.Conn.Lane] || p.store.Prunable(segment, limit)
}

// confirmLoss declares an item's missing blocks lost, if they cannot have been pruned. The top of batch.go defines
// missing and lost.
//
// A vault that has pruned a segment looks just like one that has lost it. So each peer that answered the last attempt
// must have sent its GC watermarks, which say what it may have pruned, in this round. It must also be informed, which
// means that it has read the settled seals since it started. If one of those watermarks covered the segment, Plan
// would have dropped the item before calling confirmLoss.
func (p *Planner) confirmLoss(item *repairItem) {
	p.noteSwept(item)
	informed := !slices.ContainsFunc(item.responders, func(peer string) bool { return !p.pages[peer].GetInformed() })
	informed = informed && !(len(item.responders) == 0 && p.committed.Uninformed) // the only vault of its ring
	// Without an end mark, the blocks may only have been slow to arrive, which a second attempt shows.
	if item.missing > 0 && informed && (item.end != 0 || item.failures > 1) {
		item.lost = item.missing
	}
}

// Finish records the outcome of a batch. stored says whether the shards that its Rebuild returned are on disk.
func (p *Planner) Finish(b *Batch, stored bool) {
	for i, item := range b.items {
		segment := item.header.Segment
		_, remembered := p.incomplete[segment]
		if stored {
			p.rebuilt = p.rebuilt || len(b.outcomes[i].short) < len(item.blocks)
			p.state.Tried = p.state.Tried || len(item.blocks) > 0
			item.record(b.outcomes[i], b.answered)
			p.noteShort(item)
		} else {
			item.waiting = true
		}
		if len(item.blocks) > 0 && item.torn() && segment.Stream.Kind == shard.Shared {
			p.doubt(item)
		}
		// A gateway that dies can leave thousands of copies of long answers torn, each in a segment of its own.
		// Remembering them all would overflow the list, and the vault would not be ready until their epoch was
		// settled. Forgetting one is safe: it can be rebuilt only after some peer has gained a shard of it, and that
		// peer will then list it. The same goes for shared segments that some peers have pruned.
		tornCopy := item.torn() && (segment.Stream.Kind == shard.Copies || item.swept != 0)
		switch {
		case stored && len(item.blocks) == 0, tornCopy && len(p.incomplete) >= maxIncomplete/4:
			delete(p.incomplete, segment)
			p.state.Backlog--
			if len(item.blocks) > 0 {
				p.forgottenBorn.cover(item)
			}
		case remembered || len(p.incomplete) < maxIncomplete:
			p.incomplete[segment] = item
		default:
			p.overflowed = true
		}
	}
}

// noteShort adds an item to [State.Stuck] and [State.Missing], or else to [State.HeldShort].
func (p *Planner) noteShort(item *repairItem) {
	audited := p.committed.isAudited(item.header.Segment, item.header.Limit)
	for recipe, limit := range item.users {
		audited = audited && p.committed.isAudited(recipe, limit)
	}
	s := &p.state
	stuck, missing := item.stuck(), item.missing > 0 && item.certain()
	if audited && item.lacking < item.header.Shape.Width() {
		s.HeldShort = s.HeldShort || stuck || missing
	} else {
		s.Stuck, s.Missing = s.Stuck || stuck, s.Missing || missing
	}
}

// End ends the round and updates the state. It reports whether the round was thorough: it read the whole inventory
// of every peer that answered, and no segment had to be left for another pass.
func (p *Planner) End() (thorough bool) {
	thorough = len(p.pages) > 0
	for _, page := range p.pages {
		thorough = thorough && !page.More
	}
	maps.DeleteFunc(p.oldSegments, func(_ oldStream, latest shard.Shard) bool { return p.store.Prunable(latest.Segment, latest.Limit) })

	s := &p.state
	s.conditions, s.layouts, s.peerCaughtUp = p.conditions, p.layouts(), map[string]bool{}
	s.PeersReleased, s.PeerHeldShort, s.PeerCovered = 0, false, false
	for peer, page := range p.pages {
		s.peerCaughtUp[peer] = page.CaughtUp && page.Ring == p.conditions.Rings.Current()
		s.PeersReleased, s.PeerHeldShort = max(s.PeersReleased, page.Released), s.PeerHeldShort || page.HeldShort
		s.PeerCovered = s.PeerCovered || page.Covered
		if !page.Informed {
			s.PeersReleased = math.MaxUint64
		}
	}
	s.recipesRead, s.SourcesUnchecked = !p.recipesUnread, p.recipesUnread && slices.ContainsFunc(s.layouts, p.noPeerHasRead)
	s.Backlog, s.lost, s.IncompleteLanes = len(p.incomplete), 0, map[wire.LaneID]bool{}
	s.Unconfirmed, s.Tried, s.Stuck, s.Missing, s.Began = 0, true, false, false, p.began
	s.HeldShort = false
	lostStreams := map[shard.Segment]bool{}
	for segment, item := range p.incomplete {
		if item.torn() {
			s.Unconfirmed++
		}
		p.noteShort(item)
		lost := min(item.lost, len(item.blocks))
		s.lost += lost
		if lost > 0 && item.certain() {
			lostStreams[shard.Segment{Stream: segment.Stream}] = true
		}
		s.IncompleteLanes[segment.Stream.Conn.Lane] = true
	}
	s.LostStreams = nil
	for _, segment := range slices.SortedFunc(maps.Keys(lostStreams), shard.Segment.Compare) {
		s.LostStreams = append(s.LostStreams, segment.Stream)
	}
	s.behind = p.whyBehind()
	if s.behind == nil {
		s.caughtUpAt = p.began
	}

	if thorough && p.overflowed {
		p.resetCursors()
		return false
	}
	return thorough
}

// layouts returns the placements that assign this vault a shard, each with its erasure code. These are all such
// placements on the current ring, and those on earlier rings that still have unpruned data.
func (p *Planner) layouts() []layout {
	rings := p.conditions.Rings
	found := map[layout]bool{}
	for first := range rings.Vaults() {
		placement := shard.Placement{Ring: rings.Current(), First: uint32(first)}
		l := layout{placement, rings.Shape(placement)}
		if slices.Contains(l.homes(rings), p.self) {
			found[l] = true
		}
	}
	for name := range p.oldSegments {
		found[name.layout] = true
	}
	return slices.Collect(maps.Keys(found))
}

// whyBehind returns nil if this round shows that the vault holds its shard of every stripe that was confirmed
// before the round began. Otherwise it returns the reason why the vault is not caught up.
func (p *Planner) whyBehind() error {
	ahead := p.sawLaterRing
	for _, page := range p.pages {
		ahead = ahead || page.Ring > p.conditions.Rings.Current()
	}
	if ahead {
		return errAmendment
	}
	for _, item := range p.incomplete {
		if !item.torn() {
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

// heardEnough reports whether every readable stripe must have a shard on a peer whose whole inventory has been
// read. For example, a readable stripe of nine has six shards, so at most five of its other homes may be unheard.
//
// With four vaults or fewer, each shard alone is enough to read its block, so a single silent peer would keep every
// other vault from being caught up. A vault that has been caught up without a break may therefore ignore one silent
// peer: any write that the vault missed was confirmed on two others. A vault that has just started may not.
//
// A stripe of a sturdier code may be readable from the silent vaults alone. But it was confirmed on more
// vaults than that, so it can be hidden only if all the others have lost their shards, and those would be refilling.
func (p *Planner) heardEnough() bool {
	keptUp := p.began.Sub(p.state.caughtUpAt) <= MaxLag
	// An old placement may be in use without this vault having heard of it, so every ring counts until it is outlived.
	rings := p.conditions.Rings
	for placement := range rings.Placements() {
		shape := rings.Shape(placement)
		homes, unheard, refilling := rings.Homes(placement, shape), 0, 0
		if !slices.Contains(homes, p.self) || rings.EndedBefore(placement.Ring, p.conditions.Outlived) {
			continue
		}
		for _, name := range homes {
			if page := p.pages[name]; name != p.self && (page == nil || page.More) {
				unheard++
			} else if page.GetRefilling() || name == p.self && p.store.Refilling() {
				refilling++
			}
		}
		sturdiest := rings.Sturdiest(placement)
		if sturdiest != shape && unheard >= sturdiest.Data && unheard+refilling >= sturdiest.Quorum() {
			return false
		}
		if unheard >= shape.Data && (unheard > 1 || !keptUp) {
			return false
		}
	}
	return true
}

// State returns what the vault knows so far. Later calls of the planner do not change it.
func (p *Planner) State() State { return p.state }
