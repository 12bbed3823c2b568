package repair

import (
	"cmp"
	"maps"
	"math/bits"
	"slices"

	"github.com/tapseal/tapseal/internal/operator/shard"
	"github.com/tapseal/tapseal/proto/vaultpb"
)

// A stripe's homes are the vaults that should hold its shards. When this vault tries to rebuild its own shard of a
// block and cannot, the block is in one or more of these classes. Each is a subset of the one before:
//
//	short          the peers sent too few shards
//	unrecoverable  there would be too few even if every peer that did not answer had one, or no tap has committed it
//	missing        it may have been confirmed to its gateway, so it is not just a torn write
//	lost           it cannot have been pruned either, so the vault raises the alarm (see confirmLoss)

// A batch is fetched with one call to each peer, and stored with one fsync. It is full at BatchSegments segments or
// at BatchBlocks blocks, each of which costs a peer a read.
const (
	BatchSegments = 16
	BatchBlocks   = 256
)

// A repairItem is what this vault should hold of one segment, judging by its peers' inventories, and does not hold.
type repairItem struct {
	header shard.Shard // Index is that of this vault's shard; Limit, which says when to prune, is the lowest seen
	blocks []uint32    // the blocks to rebuild, as offsets from the segment's start
	// end is one past the segment's last block if a peer has the end mark, and otherwise 0. A gateway sends that
	// mark only after the whole segment is confirmed, so it proves that the blocks existed even if no shard of them
	// is left.
	end    uint64
	marked bool // the end mark is on this vault's disk
	listed bool // a peer has listed the segment
	swept  uint // see Planner.noteSwept

	// These are of shared segments: see sources.go.
	doubted bool
	users   map[shard.Segment]uint64 // the unexpired recipes that are known to name it, with their limits

	// These come from the taps: see committed.go.
	confirmed   uint64 // an extent covers the blocks below this one
	needed      uint64 // of that extent
	retried     bool   // this is not the first attempt, so its shards have had time to arrive
	exact       bool   // only an extent or an end mark shows that a block was confirmed
	uncommitted uint64 // no draw can need the blocks from this one on, unless they have an end mark

	// The remaining fields describe the last attempt to rebuild the blocks.
	waiting    bool     // some blocks may yet be rebuilt, when absent peers return or the disk has space
	missing    int      // how many blocks are missing, in the sense above
	lacking    int      // the most homes that gave no shard of one block
	failures   int      // consecutive attempts that found blocks missing
	responders []string // the peers that answered in full
	lost       int      // how many blocks are lost
}

// torn reports whether the last attempt showed that the remaining blocks belong to a write that was never confirmed.
func (item *repairItem) torn() bool { return !item.waiting && item.missing == 0 }

// certain reports whether some block that the item lacks is known to have been confirmed.
func (item *repairItem) certain() bool {
	return len(item.blocks) > 0 && item.wasConfirmed(item.header.Segment.Start+uint64(slices.Min(item.blocks)))
}

// wasConfirmed reports whether one of the segment's blocks is known to have been confirmed.
func (item *repairItem) wasConfirmed(block uint64) bool {
	return item.end != 0 || block < item.confirmed || len(item.users) > 0
}

// stuck reports whether the last attempt fell short although most peers answered.
func (item *repairItem) stuck() bool {
	most := min(max(1, item.header.Shape.Data-1), item.header.Shape.Width()-1)
	return len(item.blocks) > 0 && !item.torn() && len(item.responders) >= most
}

// addItem adds item to items, merging it with any item for the same segment.
func addItem(items map[shard.Segment]*repairItem, item *repairItem) {
	if existing := items[item.header.Segment]; existing != nil {
		existing.merge(item)
	} else {
		items[item.header.Segment] = item
	}
}

// merge adds what another inventory entry says about the same segment.
func (item *repairItem) merge(other *repairItem) {
	if other.listed {
		item.header.Born, item.header.Needs = other.header.Born, other.header.Needs
	}
	item.header.Limit, item.end = min(item.header.Limit, other.header.Limit), max(item.end, other.end)
	item.confirmed, item.needed, item.listed = max(item.confirmed, other.confirmed), max(item.needed, other.needed), item.listed || other.listed
	if !slices.Equal(item.blocks, other.blocks) {
		item.blocks = append(item.blocks, other.blocks...)
		slices.Sort(item.blocks)
		item.blocks = slices.Compact(item.blocks)
	}
}

// subtract removes the blocks that the vault holds already, and reports whether any block or the end mark is still
// needed. If the end mark is known, every block up to it is needed, including those that no peer has listed.
// The exception is the pseudo-segment at shard.AfterAll, which has an end mark and no blocks.
func (item *repairItem) subtract(held []uint32, ended bool) bool {
	if start := item.header.Segment.Start; item.end != 0 && start != shard.AfterAll {
		item.blocks = item.blocks[:0]
		for block := range uint32(item.end - start) {
			item.blocks = append(item.blocks, block)
		}
	}
	item.blocks = slices.DeleteFunc(item.blocks, func(b uint32) bool {
		_, ok := slices.BinarySearch(held, b)
		return ok
	})
	item.marked = ended
	return len(item.blocks) > 0 || item.end != 0 && !item.marked
}

// An outcome is what an attempt to rebuild a segment left undone.
type outcome struct {
	short         []uint32 // the blocks with too few shards
	unrecoverable int      // how many of the short blocks are unrecoverable
	missing       int      // how many of the unrecoverable blocks are missing
	lacking       int      // as in repairItem
}

// record updates the item with the outcome of an attempt, and with the peers that answered.
func (item *repairItem) record(o outcome, answered map[string]bool) {
	item.blocks, item.waiting, item.missing = o.short, len(o.short) > o.unrecoverable, o.missing
	item.lacking = o.lacking
	item.responders = slices.Sorted(maps.Keys(answered))
	item.failures++
	if item.missing == 0 {
		item.failures, item.lost = 0, 0
	}
}

// A Batch is some segments of one stream that lie on the same vaults. The vault that repairs them takes these steps:
//
//   - It sends the result of Request to the first b.Needed vaults of b.Sources.
//   - It passes their answers to Add.
//   - If Enough is still false, it asks the remaining sources too.
//   - It stores what Rebuild returns.
//
// Different batches may be worked on concurrently, with each other and with calls of the planner.
type Batch struct {
	Sources []string // the other homes of the stripes, the most promising first
	Needed  int      // how many shards rebuild a stripe

	items     []*repairItem
	refilling int                      // how many of the homes may have lost a shard that they acknowledged
	stripes   map[uint64][]shard.Shard // by block
	answered  map[string]bool          // the sources that gave all that they have
	outcomes  []outcome                // for each item, once Rebuild has run
}

// batches divides items, which must be sorted by segment, into batches.
func (p *Planner) batches(items []*repairItem) (batches []*Batch) {
	slices.SortStableFunc(items, func(a, b *repairItem) int { return cmp.Compare(a.group(), b.group()) })
	for len(items) > 0 {
		b := &Batch{items: firstBatch(items), stripes: map[uint64][]shard.Shard{}, answered: map[string]bool{}}
		items = items[len(b.items):]
		header := b.items[0].header
		b.Sources, b.Needed = p.sources(header, len(batches)), header.Shape.Data
		for _, name := range p.conditions.Rings.Homes(header.Placement, header.Shape) {
			// p.pages has what each peer said of itself in this round's inventory.
			if p.pages[name].GetRefilling() || name == p.self && p.store.Refilling() {
				b.refilling++
			}
		}
		batches = append(batches, b)
	}
	return batches
}

// group is the same for all items but those of shared segments, whose neighbours are other tenants' and lie on other
// vaults.
func (item *repairItem) group() uint64 {
	if item.header.Segment.Stream.Kind != shard.Shared {
		return 0
	}
	return 1 + uint64(item.header.Placement.First)
}

// firstBatch returns the leading items that can be fetched together.
func firstBatch(items []*repairItem) []*repairItem {
	first, blocks := items[0].header, 0
	if first.Segment.Stream.Kind.Original() == shard.Bulk {
		return items[:1] // One large request is enough for a batch.
	}
	for n, item := range items {
		alike := item.header.Segment.Stream == first.Segment.Stream && item.header.Placement == first.Placement && item.header.Shape == first.Shape
		if n == BatchSegments || blocks >= BatchBlocks || !alike {
			return items[:n]
		}
		blocks += len(item.blocks)
	}
	return items
}

// sources returns a stripe's other homes, the most promising first: those that are caught up, then those that at
// least answered in this round, and then the rest. turn is the batch's number. Equally good homes come in
// a different order for each turn, to spread the reads.
func (p *Planner) sources(header shard.Shard, turn int) []string {
	homes := p.conditions.Rings.Homes(header.Placement, header.Shape)
	turn %= max(len(homes), 1)
	sources := slices.DeleteFunc(slices.Concat(homes[turn:], homes[:turn]), func(name string) bool { return name == p.self })
	rank := func(name string) int {
		switch page := p.pages[name]; {
		case page == nil:
			return 2
		case !page.CaughtUp:
			return 1
		}
		return 0
	}
	slices.SortStableFunc(sources, func(a, b string) int { return cmp.Compare(rank(a), rank(b)) })
	return sources
}

// Request returns what to ask the sources. It names one block of each segment, because a vault answers with all
// its shards of that block's segment.
func (b *Batch) Request() *vaultpb.ReadRequest {
	request := &vaultpb.ReadRequest{Stream: b.items[0].header.Segment.Stream.Append(nil)}
	for _, item := range b.items {
		if len(item.blocks) > 0 {
			request.Blocks = append(request.Blocks, item.header.Segment.Start+uint64(slices.Max(item.blocks)))
		}
	}
	return request
}

// Add adds the encoded shards that a source sent. complete says that the source sent everything that it has.
func (b *Batch) Add(source string, encoded [][]byte, complete bool) {
	for _, e := range encoded {
		s, _, err := shard.Parse(e)
		if err == nil && len(s.Data) > 0 && s.Segment.Stream == b.items[0].header.Segment.Stream {
			b.stripes[s.Block] = append(b.stripes[s.Block], s)
		}
	}
	if complete {
		b.answered[source] = true
	}
}

// Enough reports whether every block can be rebuilt from what has been added.
func (b *Batch) Enough() bool {
	for _, item := range b.items {
		for _, block := range item.blocks {
			if !shard.Enough(b.stripes[item.header.Segment.Start+uint64(block)]) {
				return false
			}
		}
	}
	return true
}

// Rebuild returns the encoded shards and end marks that the vault should store. An end mark is returned even if its
// blocks cannot be rebuilt, since it may become the only evidence that they existed.
func (b *Batch) Rebuild() (shards, marks [][]byte) {
	absent := len(b.Sources) - len(b.answered)
	b.outcomes = make([]outcome, len(b.items))
	for i, item := range b.items {
		o := &b.outcomes[i]
		for _, block := range item.blocks {
			stripe := b.stripes[item.header.Segment.Start+uint64(block)]
			if s, err := shard.Rebuild(stripe, item.header.Index); err == nil {
				shards = append(shards, s)
				continue
			}
			o.short, o.lacking = append(o.short, block), max(o.lacking, item.header.Shape.Width()-distinct(stripe))
			number, possible := item.header.Segment.Start+uint64(block), distinct(stripe)+absent
			confirmed := item.wasConfirmed(number)
			// No tap can dismiss a shared segment. But one that cannot have had a quorum is only doubted: see sources.go.
			noQuorum := item.retried && item.header.Segment.Stream.Kind == shard.Shared &&
				possible+b.refilling < item.header.Shape.LeastQuorum()
			if possible >= item.header.Shape.Data && (confirmed || number < item.uncommitted && !noQuorum) {
				continue
			}
			o.unrecoverable++
			if bits.OnesCount(indexes(stripe)|item.swept)+absent >= item.header.Shape.Data && item.swept != 0 {
				continue
			}
			// A block that is not known to be confirmed may be the torn last write of a dead gateway. If its tap cannot
			// say, the planner guesses. A confirmed block had a quorum of shards, and a vault that is refilling, after an
			// empty disk or damage, may have lost one. For example, with a quorum of seven, a block that has five shards
			// counts only if at least two of its homes are refilling.
			if confirmed || !item.exact && possible+b.refilling >= item.header.Shape.LeastQuorum() {
				o.missing++
			}
		}
		if item.end != 0 && !item.marked {
			mark := item.header
			mark.Block = item.end - 1 // an end mark bears the number of the segment's last block
			marks = append(marks, mark.Append(nil))
		}
	}
	b.stripes = nil // A round has many batches, and they must not all hold their data until it ends.
	return shards, marks
}

// distinct counts the different shards among some of one stripe.
func distinct(stripe []shard.Shard) int { return bits.OnesCount(indexes(stripe)) }

// indexes returns a bit for the index of each of some shards.
func indexes(stripe []shard.Shard) (set uint) {
	for _, s := range stripe {
		set |= 1 << s.Index
	}
	return set
}
