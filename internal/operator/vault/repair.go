package vault

import (
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"github.com/tapseal/tapseal/audit"
	"github.com/tapseal/tapseal/internal/node"
	"github.com/tapseal/tapseal/internal/operator/retention"
	"github.com/tapseal/tapseal/internal/operator/shard"
	"github.com/tapseal/tapseal/proto/vaultpb"
)

const (
	// inFlight is the wait between seeing a shard at a peer and missing its
	// sibling here, which is most likely on its way.
	inFlight = 500 * time.Millisecond
	// peerPatience bounds the wait for a peer in one step.
	peerPatience = 2 * time.Second
	// stragglers bounds the wait for the peers that were not needed to rebuild a stripe.
	stragglers = 250 * time.Millisecond
	// A batch is fetched with one call to each peer, and stored with one sync. It ends
	// at so many segments, or once it has so many blocks, each of which costs a peer a read.
	batchSegments = 16
	batchBlocks   = 256
	// menders is how many batches are rebuilt at once. Each mostly waits, for peers and then for a sync.
	menders = 3
	// repairRate is the most bytes a second that a vault rebuilds. Its peers read and send six times that.
	repairRate = 24 << 20
	// roundSize bounds the holdings taken from one peer in one round.
	roundSize = 4096
	// maxOwed bounds the segments remembered as not yet repairable, and
	// retryEvery is how many rounds pass between attempts at them.
	maxOwed    = 4096
	retryEvery = 8
)

// repair follows what each peer stores, and rebuilds the siblings that belong
// here and are missing. It is the same loop whether one shard is missing or all
// are, and it always runs: after a start, a loss, or a change of the ring, which may have
// taken a vault from stripes that now reach this one, it just begins at the beginning.
type repair struct {
	*Vault
	cursors map[string]*vaultpb.Cursor // how far each peer has been dealt with
	reached map[string]*vaultpb.Cursor // how far this round's survey got, with those that answered
	losses  uint64
	pace    *rate.Limiter
	ring    []string
	// owed has the segments of which too few shards could be found. Some never
	// will be, since a gateway died before they were confirmed; they go when pruned.
	owed map[shard.Segment]*due

	rebuilt, backlog, caughtUp atomic.Int64
}

// due is what this vault should hold of a segment, judging by its peers.
type due struct {
	header shard.Shard // with the index that belongs here, and the lowest limit seen
	blocks []uint32    // less the segment's start
	end    uint64
}

func newRepair(v *Vault) *repair {
	r := &repair{Vault: v, cursors: map[string]*vaultpb.Cursor{}, owed: map[shard.Segment]*due{}, pace: rate.NewLimiter(repairRate, repairRate/4)}
	gauge := func(name, help string, n *atomic.Int64) {
		v.self.Gauge("vault_repair_"+name, help, func() float64 { return float64(n.Load()) })
	}
	gauge("shards", "Shards rebuilt since the start.", &r.rebuilt)
	gauge("backlog", "Segments known to lack shards here.", &r.backlog)
	gauge("rounds", "Rounds that compared all that the answering peers had, and rebuilt what could be.", &r.caughtUp)
	return r
}

func (r *repair) run(ctx context.Context) {
	for round := 1; ; round++ {
		losses, ring := r.store.Stats().Losses, r.self.Accord().Names(audit.Vault)
		if losses != r.losses || !slices.Equal(ring, r.ring) {
			r.losses, r.ring = losses, ring
			clear(r.cursors)
		}
		dues := map[shard.Segment]*due{}
		if round%retryEvery == 0 {
			dues, r.owed = r.owed, dues
		}
		var more bool
		r.reached, more = r.survey(ctx, dues)
		for segment := range dues {
			if d := r.owed[segment]; d != nil { // an end mark may say that it is dead
				add(dues, d)
				delete(r.owed, segment)
			}
		}
		if !node.Sleep(ctx, inFlight) {
			return
		}
		r.mend(ctx, dues)
		if len(r.owed) > maxOwed { // most peers are away, or the disk is full: come this way again
			clear(r.owed)
			clear(r.cursors)
			node.Sleep(ctx, retryEvery*inFlight)
			continue
		}
		if maps.Copy(r.cursors, r.reached); !more && len(r.reached) > 0 {
			r.caughtUp.Add(1)
		}
	}
}

// survey adds to dues what the peers that can share a stripe with this vault have stored since their cursors.
func (r *repair) survey(ctx context.Context, dues map[shard.Segment]*due) (cursors map[string]*vaultpb.Cursor, more bool) {
	ctx, cancel := context.WithTimeout(ctx, peerPatience)
	defer cancel()
	ring := r.self.Accord().Names(audit.Vault)
	here := slices.Index(ring, r.self.Name)
	cursors = map[string]*vaultpb.Cursor{}
	var mu sync.Mutex
	var peers sync.WaitGroup
	for there, name := range ring {
		behind := (here - there + len(ring)) % len(ring)
		if here < 0 || behind == 0 || min(behind, len(ring)-behind) >= shard.Widest {
			continue
		}
		peers.Go(func() {
			peer := vaultpb.NewVaultClient(r.self.Dial(name))
			page := &vaultpb.InventoryPage{Next: r.cursors[name], More: true}
			for taken := 0; page.More && taken < roundSize; taken += len(page.Holdings) {
				next, err := peer.Inventory(ctx, &vaultpb.InventoryRequest{From: page.Next})
				if err != nil {
					break
				}
				page = next
				mu.Lock()
				for _, h := range page.Holdings {
					note(dues, h, (int(h.Index)+behind)%len(ring))
				}
				cursors[name] = page.Next
				mu.Unlock()
			}
			mu.Lock()
			defer mu.Unlock()
			more = more || page.More && cursors[name] != nil
		})
	}
	peers.Wait()
	return cursors, more
}

// note adds a peer's holding to dues, if its stripes reach this vault. They lie
// on neighbours in the ring, so a peer's index gives this vault's.
func note(dues map[shard.Segment]*due, h *vaultpb.Holding, index int) {
	track, err := shard.ParseTrack(h.Track)
	shape := shard.Shape{Data: int(h.Data), Parity: int(h.Parity)}
	if err != nil || !shape.Valid() || index >= shape.Width() {
		return
	}
	segment := shard.Segment{Track: track, Start: h.Start}
	add(dues, &due{shard.Shard{Segment: segment, Limit: h.Limit, Shape: shape, Index: index}, h.Blocks, h.End})
}

// add merges d into dues.
func add(dues map[shard.Segment]*due, d *due) {
	sum := dues[d.header.Segment]
	if sum == nil {
		dues[d.header.Segment] = d
		return
	}
	sum.header.Limit, sum.end = min(sum.header.Limit, d.header.Limit), max(sum.end, d.end)
	if !slices.Equal(sum.blocks, d.blocks) {
		sum.blocks = append(sum.blocks, d.blocks...)
		slices.Sort(sum.blocks)
		sum.blocks = slices.Compact(sum.blocks)
	}
}

// mend rebuilds what is missing of dues. It works on few batches at a time, each
// one small append, so that gateways' writes never queue behind much of it.
func (r *repair) mend(ctx context.Context, dues map[shard.Segment]*due) {
	var lacking []*due
	for _, segment := range slices.SortedFunc(maps.Keys(dues), shard.Segment.Compare) {
		if d := dues[segment]; !r.dead(d) && d.subtract(r.store.Held(segment)) {
			lacking = append(lacking, d)
		}
	}
	r.backlog.Store(int64(len(lacking) + len(r.owed)))
	var mu sync.Mutex
	var workers errgroup.Group
	workers.SetLimit(menders)
	for len(lacking) > 0 {
		batch := firstBatch(lacking)
		lacking = lacking[len(batch):]
		workers.Go(func() error {
			incomplete := r.rebuild(ctx, slices.DeleteFunc(slices.Clone(batch), r.dead))
			r.backlog.Add(int64(len(incomplete) - len(batch)))
			mu.Lock()
			defer mu.Unlock()
			for _, d := range incomplete {
				add(r.owed, d)
			}
			return nil
		})
	}
	_ = workers.Wait() // they return no errors
	lanes := map[audit.LaneID]bool{}
	for segment := range r.owed {
		lanes[segment.Track.Conn.Lane] = true
	}
	r.owedLanes.Store(&lanes)
	r.backlog.Store(int64(len(r.owed)))
}

func (r *repair) dead(d *due) bool {
	return d.header.Limit <= r.horizon.oldest(d.header.Segment.Track.Conn.Lane) || r.store.Dropped(d.header.Segment)
}

// subtract takes from d what is here already, and reports whether anything is left.
func (d *due) subtract(held []uint32, ended bool) bool {
	d.blocks = slices.DeleteFunc(d.blocks, func(b uint32) bool {
		_, ok := slices.BinarySearch(held, b)
		return ok
	})
	if ended {
		d.end = 0
	}
	return len(d.blocks) > 0 || d.end != 0
}

// firstBatch returns the leading dues that lie on the same vaults, and can be fetched together.
func firstBatch(dues []*due) []*due {
	first, blocks := dues[0].header, 0
	if first.Segment.Track.Kind == shard.Bulk {
		return dues[:1] // which is large enough
	}
	for n, d := range dues {
		if n == batchSegments || blocks >= batchBlocks || d.header.Segment.Track != first.Segment.Track || d.header.Index != first.Index {
			return dues[:n]
		}
		blocks += len(d.blocks)
	}
	return dues
}

// rebuild stores as much of a batch as it can, and returns the dues that it could not complete.
func (r *repair) rebuild(ctx context.Context, batch []*due) (incomplete []*due) {
	if room(r.room.Load()) == full || ctx.Err() != nil {
		return batch
	}
	stripes := r.gather(ctx, batch)
	var shards, marks [][]byte
	var size int
	for _, d := range batch {
		complete := true
		for _, b := range d.blocks {
			stripe := stripes[d.header.Segment.Start+uint64(b)]
			if index, ok := vacancy(stripe, d.header); !ok {
				continue
			} else if s, err := shard.Rebuild(stripe, index); err == nil {
				shards, size = append(shards, s), size+len(s)
			} else {
				complete = false
			}
		}
		if !complete {
			incomplete = append(incomplete, d)
		}
		if d.end != 0 {
			mark := d.header
			mark.Block = d.end - 1
			marks = append(marks, mark.Append(nil))
		}
	}
	if err := r.store.Put(append(shards, marks...)...); err != nil {
		r.writeFailed(err)
		return batch
	}
	r.rebuilt.Add(int64(len(shards)))
	_ = r.pace.WaitN(ctx, min(size, r.pace.Burst())) // it fails only when ctx ends
	return incomplete
}

// gather fetches enough of each stripe to rebuild it. If the ring has ever changed, the stripes may have
// been laid on another, and the batch's index may be a neighbour's: so then it asks every vault, and
// waits a little for those that it does not need, to see.
func (r *repair) gather(ctx context.Context, batch []*due) retention.Stripes {
	var search retention.Search
	var wanted []uint64
	for _, d := range batch {
		for _, b := range d.blocks {
			wanted = append(wanted, d.header.Segment.Start+uint64(b))
		}
		if len(d.blocks) > 0 {
			search.Blocks = append(search.Blocks, d.header.Segment.Start+uint64(slices.Max(d.blocks)))
		}
	}
	if len(wanted) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, peerPatience)
	defer cancel()
	a := r.self.Accord()
	changed := slices.ContainsFunc(a.Amendments(), func(m audit.Amendment) bool {
		return !slices.Equal(a.At(m.From-1).Names(audit.Vault), a.Names(audit.Vault))
	})
	if search.Track = batch[0].header.Segment.Track; !changed {
		search.Likely = r.siblings(a.Names(audit.Vault), batch[0].header)
	}
	waitALittle := sync.OnceFunc(func() { time.AfterFunc(stragglers, cancel) })
	search.Enough = func(s retention.Stripes) bool {
		enough := !slices.ContainsFunc(wanted, func(block uint64) bool { return !shard.Enough(s[block]) })
		if enough && changed {
			waitALittle()
		}
		return enough && !changed
	}
	return search.Gather(ctx, r.self)
}

// siblings picks at random just enough of the peers that share a stripe with own, and answered in this round.
func (r *repair) siblings(ring []string, own shard.Shard) (names []string) {
	first := slices.Index(ring, r.self.Name) - own.Index
	for _, i := range rand.Perm(own.Shape.Width()) {
		if name := ring[(first+i+own.Shape.Width()*len(ring))%len(ring)]; r.reached[name] != nil && len(names) < own.Shape.Data {
			names = append(names, name)
		}
	}
	return names
}

// vacancy returns the index that a stripe lacks: the expected one, or else the nearest.
func vacancy(stripe []shard.Shard, expected shard.Shard) (index int, ok bool) {
	for distance := range expected.Shape.Width() {
		for _, i := range []int{expected.Index - distance, expected.Index + distance} {
			if 0 <= i && i < expected.Shape.Width() && !slices.ContainsFunc(stripe, func(s shard.Shard) bool { return s.Index == i }) {
				return i, true
			}
		}
	}
	return 0, false
}
