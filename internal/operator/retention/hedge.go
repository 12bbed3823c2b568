package retention

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tapseal/tapseal/internal/operator/shard"
)

// This file hedges a segment's writes. If too many of its vaults are late, it writes the waiting blocks to other vaults
// as well, and whichever write has a quorum first confirms them. [shard.Tally] has the rules, and this adds the clock
// and the queues. A ring that is no wider than a stripe has no other vaults, and is hedged only with a sturdier code.

const (
	// A vault is late once it has left a shard unacknowledged for lateFactor times as long as a confirmation usually
	// takes, and for leastLateAfter at least. So when all vaults slow down, they are not given twice the work.
	leastLateAfter = 10 * time.Millisecond
	lateFactor     = 3
)

// confirmationTime is a moving average of how long blocks wait for their confirmation. It is updated without a lock,
// since a race loses only one measurement.
type confirmationTime struct {
	mean  atomic.Int64
	least atomic.Int64 // see [Client.DelayHedging]
}

// DelayHedging has the client wait at least so long before it takes a vault to be late.
func (c *Client) DelayHedging(d time.Duration) { c.confirmationTime.least.Store(int64(d)) }

// observe adds a measurement. It caps a long one, so that a single pause does not delay the next hedge.
func (c *confirmationTime) observe(took time.Duration) {
	mean := time.Duration(c.mean.Load())
	c.mean.Store(int64(mean + (min(took, c.lateAfter())-mean)/32))
}

func (c *confirmationTime) lateAfter() time.Duration {
	return max(leastLateAfter, time.Duration(c.least.Load()), lateFactor*time.Duration(c.mean.Load()))
}

// lateAfter returns how long a vault may take over a shard. Those of large requests may take longer.
func (c *Client) lateAfter(large bool) time.Duration {
	return max(c.confirmationTime.lateAfter(), c.timeOf(large).lateAfter())
}

func (c *Client) timeOf(large bool) *confirmationTime {
	if large {
		return &c.largeTime
	}
	return &c.confirmationTime
}

// wide reports whether the ring has more vaults than a stripe uses.
func (r *ring) wide() bool { return len(r.vaults) > shard.Widest }

// hasTwins reports whether a ring has other vaults or a sturdier code for a twin. Writers and readers must agree on it.
func hasTwins(vaults int, c shard.Codes) bool { return vaults > shard.Widest || c.Sturdiest != c.Usual }

// prompt reports whether the vault has space and is not late.
func (v *vaultQueue) prompt() bool {
	v.mu.Lock()
	defer v.mu.Unlock()
	late := len(v.sent) > 0 && time.Since(v.sent[0].sentAt) > v.client.lateAfter(v.large == nil)
	return !late && v.state() == hasSpace
}

// A hedge sends one segment's blocks to the vaults, and begins the segment's twin if they are late. It outlives the
// [segment], until every write has its outcome. It is safe for concurrent use.
type hedge struct {
	client  *Client
	hasTwin atomic.Bool

	// sending is held while blocks are queued, which keeps them in order. It guards twinCoder, and is taken before mu.
	sending   sync.Mutex
	twinCoder *shard.Coder

	// mu guards the rest. Failures arrive under a vaultQueue's lock, so no such lock may be taken while mu is held.
	mu      sync.Mutex
	sides   [2]hedgeSide // by shard.Side; changed only while sending is held too
	tally   *shard.Tally
	waiting []waitingBlock // the blocks that are not confirmed, oldest first
	watched bool           // it is in the client's watch
	last    uint64         // the latest block
	limit   uint64         // the exact limit, once the segment has ended
}

type hedgeSide struct {
	header    shard.Shard
	placement placement
}

type waitingBlock struct {
	number uint64
	shards [][]byte // the original's
	size   int      // compressed
	conf   *Confirmation
	since  time.Time
}

// newHedge returns the hedge of a segment that has no blocks yet.
func (c *Client) newHedge(header shard.Shard, p placement) *hedge {
	return &hedge{client: c, tally: shard.NewTally(header.Segment.Start), sides: [2]hedgeSide{{header, p}}}
}

// write queues the segment's next block, given its bytes and the original's shards of them. It keeps only the shards.
func (h *hedge) write(data []byte, shards [][]byte, conf *Confirmation) {
	h.sending.Lock()
	defer h.sending.Unlock()
	h.mu.Lock()
	h.last = h.tally.Add()
	b := waitingBlock{number: h.last, shards: shards, size: len(data), conf: conf, since: time.Now()}
	h.waiting = append(h.waiting, b)
	if !h.watched && !h.hasTwin.Load() {
		h.watched = true
		h.client.watch.add(h, h.dueAt())
	}
	h.mu.Unlock()

	h.client.queue(h.sides[shard.Original].placement, shards, hedgedWrite{h, shard.Original, b.number})
	if h.hasTwin.Load() {
		h.writeTwin(b.number, data)
	}
}

// writeTwin queues a block for the twin. The caller holds sending.
func (h *hedge) writeTwin(number uint64, data []byte) {
	twin := h.sides[shard.Twin]
	twin.header.Block = number
	if number == twin.header.Segment.Start {
		data = slices.Concat(shard.TwinPrefix(h.sides[shard.Original].header.Segment), data)
	}
	h.client.queue(twin.placement, h.twinCoder.Split(twin.header, data), hedgedWrite{h, shard.Twin, number})
}

// dueAt returns when the oldest waiting block is overdue. The caller holds mu.
func (h *hedge) dueAt() time.Time {
	return h.waiting[0].since.Add(min(h.client.lateAfter(h.sides[shard.Original].placement.large), h.client.leastSilence()))
}

// check begins the twin if a block is overdue, the segment lacks a quorum of prompt vaults, and another placement has one.
// Unless the hedge need no longer be watched, it returns when to call it again.
func (h *hedge) check() (next time.Time, watched bool) {
	h.mu.Lock()
	h.watched = len(h.waiting) > 0 && !h.hasTwin.Load()
	if !h.watched {
		h.mu.Unlock()
		return time.Time{}, false
	}
	due, size := h.dueAt(), 0
	for _, b := range h.waiting {
		size += b.size
	}
	h.mu.Unlock()
	if time.Now().Before(due) {
		return due, true
	}
	if p, ok := h.client.insteadOf(h.sides[shard.Original].placement, size); ok {
		h.sending.Lock()
		defer h.sending.Unlock()
		h.beginTwin(p)
	}
	return due, true
}

// insteadOf is [ring.insteadOf] for a write of some size. A large request whose vaults are late, but not silent, gets
// another place only within the allowance for that.
func (c *Client) insteadOf(original placement, size int) (p placement, ok bool) {
	p, ok = c.ring.Load().insteadOf(original)
	if ok && original.large && original.has((*vaultQueue).punctual) {
		ok = c.lateness.take(forLateness, size, c.textBytes.Load())
	}
	return p, ok
}

// insteadOf returns where to write a twin, if the original's vaults are late and that would help.
//
// A segment gets only one twin, and the gateway may have seen only the start of a rack's failure. So a twin has the
// sturdiest code. With racks, that is too dear for a large request whose vaults are merely late.
func (r *ring) insteadOf(original placement) (p placement, ok bool) {
	p, ok = r.aroundSilence(original)
	if !ok && !(original.large && r.racked()) {
		p, ok = r.aroundLateness(original)
	}
	return r.sturdiest(p), ok
}

// aroundLateness returns a placement that has a quorum of prompt vaults, if the original lacks one.
func (r *ring) aroundLateness(original placement) (_ placement, ok bool) {
	prompt := func(v *vaultQueue) bool { return v.prompt() && v.queueFor(original.large).prompt() }
	if !r.wide() || countFunc(original.vaults, prompt) >= original.shape.Quorum() {
		return placement{}, false
	}
	// Look on the far side of the ring first. Neighbours of the late vaults may have paused with them, and the
	// gateway cannot know that of a vault to which it has sent nothing.
	p, found := r.chooseFunc(int(original.recorded.First)+len(r.vaults)/2, r.codes.Usual.Width(), prompt)
	p.large = original.large
	return p, found >= r.codes.Sturdiest.Quorum() && p.recorded != original.recorded
}

// beginTwin sends the waiting blocks, if there are any, to another placement. The caller holds sending.
func (h *hedge) beginTwin(p placement) {
	h.mu.Lock()
	start, ok := h.tally.BeginTwin()
	if !ok {
		h.mu.Unlock()
		return
	}
	header := h.sides[shard.Original].header
	header.Segment = shard.Segment{Stream: header.Segment.Stream.Twin(), Start: start}
	header.Shape, header.Placement = p.shape, p.recorded
	h.sides[shard.Twin] = hedgeSide{header, p}
	h.hasTwin.Store(true)
	waiting := slices.Clone(h.waiting)
	h.mu.Unlock()

	h.twinCoder = shard.NewCoder(h.client.self.Secrets.Retention[:], header.Segment)
	original := shard.NewCoder(h.client.self.Secrets.Retention[:], h.sides[shard.Original].header.Segment)
	for _, b := range waiting {
		h.writeTwin(b.number, original.Unsplit(b.shards))
	}
	h.client.twins.Add(1)
	h.client.Flush()
	h.client.flushLarge()
}

// A hedgedWrite is the write of one block to one side.
type hedgedWrite struct {
	*hedge
	side  shard.Side
	block uint64
}

// resolve records the write's outcome, and resolves the blocks that are now confirmed, or never will be.
func (w hedgedWrite) resolve(err error) {
	w.mu.Lock()
	w.tally.Resolve(w.side, w.block, err == nil)
	confirmed, done := w.tally.Confirmed(), make([]waitingBlock, 0, 2)
	for _, b := range w.waiting {
		if b.number < confirmed {
			w.client.timeOf(w.sides[w.side].placement.large).observe(time.Since(b.since))
			b.conf.extent.Header = w.sides[w.side].header // It is this side that has just confirmed the block.
			b.conf.extent.Header.Block = b.number
		} else if !w.tally.Failed() {
			break
		}
		done = append(done, b)
	}
	w.waiting = slices.Delete(w.waiting, 0, len(done))
	w.sendMarks()
	w.mu.Unlock()
	for _, b := range done { // Their sequence keeps them in order, should another goroutine overtake this one.
		if b.number < confirmed {
			b.conf.resolve(nil)
		} else {
			b.conf.resolve(cmp.Or(err, ErrTooFewVaults))
		}
	}
}

// end notes that the segment has ended, with that exact limit.
func (h *hedge) end(limit uint64) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.limit = limit
	h.tally.End()
	h.sendMarks()
}

// sendMarks queues the end marks that are due, in the background. The caller holds mu.
func (h *hedge) sendMarks() {
	send := func(side hedgeSide, last uint64) {
		side.header.Block, side.header.Limit = last, h.limit
		go h.client.queue(side.placement, shard.EndMarks(side.header), nil)
	}
	for _, which := range h.tally.DueMarks() {
		send(h.sides[which], h.last)
	}
	if last, due := h.tally.DueCut(); due {
		send(h.sides[shard.Original], last)
	}
}
