package repair

import (
	"cmp"
	"maps"
	"math/bits"
	"slices"

	"github.com/tapseal/tapseal/internal/operator/shard"
	"github.com/tapseal/tapseal/proto/vaultpb"
)

// A batch is fetched with one call to each peer, and stored with one sync. It ends
// at so many segments, or once it has so many blocks, each of which costs a peer a read.
const (
	BatchSegments = 16
	BatchBlocks   = 256
)

// repairItem is what this vault should hold of a segment, judging by its peers, and does not.
type repairItem struct {
	header shard.Shard // with the index that belongs here, and the lowest limit seen
	blocks []uint32    // less the segment's start
	// end is one past the segment's last block, if a peer has its end mark. A gateway sends that mark only once
	// all of the segment is confirmed, so it proves that the blocks existed even when no shard of them is left.
	end    uint64
	marked bool // the end mark is on this vault's disk

	// These describe the last attempt to rebuild the blocks.
	waiting    bool     // some may yet be rebuilt, when absent peers return or the disk has room
	missing    int      // so many may have been confirmed, and have too few shards even counting the absent peers
	failures   int      // how many attempts in a row found some missing
	responders []string // the peers that answered
	lost       int      // so many were missing, and had not been pruned
}

// torn reports whether the last attempt showed that the remaining blocks belong to a write that was never confirmed.
func (d *repairItem) torn() bool { return !d.waiting && d.missing == 0 }

// addItem adds d to dues.
func addItem(items map[shard.Segment]*repairItem, d *repairItem) {
	if existing := items[d.header.Segment]; existing != nil {
		existing.merge(d)
	} else {
		items[d.header.Segment] = d
	}
}

// merge adds what another peer has of the same segment.
func (d *repairItem) merge(other *repairItem) {
	d.header.Limit, d.end = min(d.header.Limit, other.header.Limit), max(d.end, other.end)
	if !slices.Equal(d.blocks, other.blocks) {
		d.blocks = append(d.blocks, other.blocks...)
		slices.Sort(d.blocks)
		d.blocks = slices.Compact(d.blocks)
	}
}

// subtract takes from d what is here already, and reports whether anything is left.
func (d *repairItem) subtract(held []uint32, ended bool) bool {
	if start := d.header.Segment.Start; d.end != 0 && start != shard.AfterAll {
		d.blocks = d.blocks[:0]
		for block := range uint32(d.end - start) {
			d.blocks = append(d.blocks, block)
		}
	}
	d.blocks = slices.DeleteFunc(d.blocks, func(b uint32) bool {
		_, ok := slices.BinarySearch(held, b)
		return ok
	})
	d.marked = ended
	return len(d.blocks) > 0 || d.end != 0 && !d.marked
}

// outcome is what an attempt to rebuild a segment left undone.
type outcome struct {
	short         []uint32 // the blocks with too few shards
	unrecoverable int      // how many of those would have too few even with a shard from each peer that did not answer
	missing       int      // how many of those may have been confirmed
}

func (d *repairItem) record(o outcome, answered map[string]bool) {
	d.blocks, d.waiting, d.missing = o.short, len(o.short) > o.unrecoverable, o.missing
	d.responders = slices.Sorted(maps.Keys(answered))
	d.failures++
	if d.missing == 0 {
		d.failures = 0
	}
}

// A Batch is some segments of one track that lie on the same vaults. The vault sends Request to the first Needed
// of Sources, and to the rest if those fall short. It passes the answers to Add, and stores what Rebuild returns.
// Different batches may be worked on at once, and beside calls of the planner.
type Batch struct {
	Sources []string // the other homes of the stripes, the most promising first
	Needed  int

	items     []*repairItem
	refilling int                      // how many of the homes may have lost a shard that they acknowledged
	stripes   map[uint64][]shard.Shard // by block
	answered  map[string]bool          // the sources that gave all that they have
	outcomes  []outcome                // for each due, once Rebuild has run
}

// batches divides dues, which are in order of segment.
func (p *Planner) batches(items []*repairItem) (batches []*Batch) {
	for len(items) > 0 {
		b := &Batch{items: firstBatch(items), stripes: map[uint64][]shard.Shard{}, answered: map[string]bool{}}
		items = items[len(b.items):]
		header := b.items[0].header
		b.Sources, b.Needed = p.sources(header, len(batches)), header.Shape.Data
		for _, name := range p.conditions.Rings.Homes(header.Placement, header.Shape) {
			if p.pages[name].GetRefilling() || name == p.self && p.store.Refilling() {
				b.refilling++
			}
		}
		batches = append(batches, b)
	}
	return batches
}

// firstBatch returns the leading dues that can be fetched together.
func firstBatch(items []*repairItem) []*repairItem {
	first, blocks := items[0].header, 0
	if first.Segment.Stream.Kind == shard.Bulk {
		return items[:1] // which is large enough
	}
	for n, d := range items {
		alike := d.header.Segment.Stream == first.Segment.Stream && d.header.Placement == first.Placement && d.header.Shape == first.Shape
		if n == BatchSegments || blocks >= BatchBlocks || !alike {
			return items[:n]
		}
		blocks += len(d.blocks)
	}
	return items
}

// sources orders a stripe's other homes: those that are caught up, those that at least
// answered in this round, and the rest. Equals take turns, to spread the reading.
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

// Request returns what to ask the sources.
func (b *Batch) Request() *vaultpb.ReadRequest {
	request := &vaultpb.ReadRequest{Stream: b.items[0].header.Segment.Stream.Append(nil)}
	for _, d := range b.items {
		if len(d.blocks) > 0 {
			request.Blocks = append(request.Blocks, d.header.Segment.Start+uint64(slices.Max(d.blocks)))
		}
	}
	return request
}

// Add takes in the encoded shards that a source gave. complete says that its answer was not cut short.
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
	for _, d := range b.items {
		for _, block := range d.blocks {
			if !shard.Enough(b.stripes[d.header.Segment.Start+uint64(block)]) {
				return false
			}
		}
	}
	return true
}

// Rebuild returns the encoded shards and end marks that can be stored. An end mark is
// stored even if its blocks cannot be, since it may become the only record that they existed.
func (b *Batch) Rebuild() (shards, marks [][]byte) {
	absent := len(b.Sources) - len(b.answered)
	b.outcomes = make([]outcome, len(b.items))
	for i, d := range b.items {
		o := &b.outcomes[i]
		for _, block := range d.blocks {
			stripe := b.stripes[d.header.Segment.Start+uint64(block)]
			if s, err := shard.Rebuild(stripe, d.header.Index); err == nil {
				shards = append(shards, s)
				continue
			}
			o.short = append(o.short, block)
			possible := distinct(stripe) + absent
			if possible >= d.header.Shape.Data {
				continue
			}
			o.unrecoverable++
			// A gateway that dies leaves its last segment without an end mark. A block of that one cannot have
			// been confirmed, unless the vaults that have lost shards could have made up its quorum.
			if d.end != 0 || possible+b.refilling >= d.header.Shape.Quorum() {
				o.missing++
			}
		}
		if d.end != 0 && !d.marked {
			mark := d.header
			mark.Block = d.end - 1
			marks = append(marks, mark.Append(nil))
		}
	}
	b.stripes = nil // a round has many batches, and only those being worked on may hold their data
	return shards, marks
}

func distinct(stripe []shard.Shard) int {
	var indexes uint
	for _, s := range stripe {
		indexes |= 1 << s.Index
	}
	return bits.OnesCount(indexes)
}
