// Package retention puts exchanges into the operator's vaults, and gets them back.
//
// A gateway has one [Client], and a [Writer] for each connection from a tap.
// Each write is compressed, encrypted and erasure-coded once, here, and is
// confirmed when enough vaults have synced it that it can lose one more and
// still be read. The other vaults are never waited for; they repair themselves.
//
// The guarantee: once a frame is confirmed, an [Opener] can open every exchange
// in it, up to that frame, whatever becomes of the gateway. Only confirmed
// frames are sent to a tap, so nothing else can ever be drawn.
package retention

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tapseal/tapseal/audit"
	"github.com/tapseal/tapseal/internal/node"
	"github.com/tapseal/tapseal/internal/operator/shard"
)

// Time is counted in ticks that the gateway lived through, so that a pause of
// its own is not held against the vaults.
const (
	tick        = 250 * time.Millisecond
	idleTicks   = 4  // without a write, after which a writer ends its segments
	stallTicks  = 8  // without progress, after which a vault is not counted on
	rotateTicks = 40 // after which new segments go to other vaults
	failTicks   = 24 // without a quorum, after which a write fails
)

var (
	// ErrTooFewVaults means that a write cannot be made safe.
	ErrTooFewVaults = errors.New("too few vaults are storing writes")
	// ErrNearlyFull means that the vaults keep their last room for exchanges under way.
	ErrNearlyFull = errors.New("the vaults are nearly full: add vaults, or find out why epochs are not being revealed")
)

// Client is a gateway's connection to all vaults. It is safe for concurrent use.
type Client struct {
	ctx      context.Context
	self     *node.Self
	shapeFor func(vaults int) shard.Shape
	seed     uint64 // of the places that this gateway picks

	ring      atomic.Pointer[ring]
	refusal   atomic.Pointer[error]
	refusalMu sync.Mutex // orders the updates of refusal
	now       atomic.Int64

	encoding atomic.Int32 // frames being worked on
	busy     atomic.Bool  // the last tick's text came faster than quietRate

	unconfirmed, copying, copyBlocks, textBytes, shardBytes atomic.Int64
}

// NewClient starts connecting to the accord's vaults. The client lasts until ctx ends.
func NewClient(ctx context.Context, self *node.Self) (*Client, error) {
	return NewClientWithCode(ctx, self, shard.ShapeFor)
}

// NewClientWithCode is NewClient with another choice of code. Shards name their
// own shape, so vaults and readers need not be told. None may be wider than [shard.Widest].
func NewClientWithCode(ctx context.Context, self *node.Self, shapeFor func(vaults int) shard.Shape) (*Client, error) {
	if self.Secrets.Retention == (audit.Key{}) {
		return nil, errors.New("this node's secrets have no retention key")
	}
	c := &Client{ctx: ctx, self: self, shapeFor: shapeFor, seed: rand.Uint64()}
	c.refusal.Store(&ErrTooFewVaults)
	c.ring.Store(new(ring))
	c.followAccord()
	go c.run()

	gauge := func(name, help string, v *atomic.Int64) {
		self.Gauge("retention_"+name, help, func() float64 { return float64(v.Load()) })
	}
	gauge("unconfirmed_blocks", "Blocks sent to vaults that lack a quorum so far.", &c.unconfirmed)
	gauge("copies_pending", "Blocks of long answers' copies that are waiting to be compressed or confirmed.", &c.copying)
	gauge("copy_blocks", "Blocks of long answers' copies begun since the start.", &c.copyBlocks)
	gauge("text_bytes", "Prompt and answer text retained since the start.", &c.textBytes)
	gauge("shard_bytes", "Shards made of that text and its metadata.", &c.shardBytes)
	self.Gauge("retention_vaults_storing", "Vaults that are connected and keeping up.", func() float64 {
		return float64(count(c.ring.Load().vaults, nearlyFull))
	})
	return c, nil
}

// Err returns nil if the gateway may admit a request, and otherwise why it must refuse.
func (c *Client) Err() error { return *c.refusal.Load() }

func (c *Client) run() {
	ticker := time.NewTicker(tick)
	defer ticker.Stop()
	for text := int64(0); ; {
		select {
		case <-c.ctx.Done():
			return
		case <-ticker.C:
		}
		now, before := c.now.Add(1), text
		text = c.textBytes.Load()
		c.busy.Store(float64(text-before) > quietRate*tick.Seconds())
		for _, v := range c.ring.Load().vaults {
			v.expire(now)
		}
		c.flush() // what no frame is waiting for
		c.followAccord()
		c.updateRefusal()
	}
}

// ring is the vaults in the accord's order. A segment's shards go to neighbours on it.
type ring struct {
	accord *audit.Accord
	number uint32 // in the accord's history of rings
	shape  shard.Shape
	vaults []*vaultQueue
}

// followAccord takes up the vaults that an amendment added or removed.
func (c *Client) followAccord() {
	old, accord := c.ring.Load(), c.self.Accord()
	if old.accord == accord {
		return
	}
	unlisted := map[string]*vaultQueue{}
	for _, v := range old.vaults {
		unlisted[v.name] = v
	}
	r := &ring{accord: accord, number: shard.RingsOf(accord).Current()}
	for _, name := range accord.Names(audit.Vault) {
		v := unlisted[name]
		delete(unlisted, name)
		if v == nil {
			v = c.connect(name)
		}
		r.vaults = append(r.vaults, v)
	}
	r.shape = c.shapeFor(len(r.vaults))
	c.ring.Store(r)
	for _, v := range unlisted {
		v.stop()
	}
}

// placement is where a segment's stripes go: shard i to vaults[i].
type placement struct {
	recorded shard.Placement // the record of that, which each shard carries
	shape    shard.Shape
	vaults   []*vaultQueue
}

func (p placement) usable() bool { return count(p.vaults, nearlyFull) >= p.shape.Quorum() }

// choose returns the first place from the given vault on that has a vault to spare, or else the best there
// is. It counts only vaults of at least the given health.
func (r *ring) choose(first int, least health) (best placement, healthy int) {
	n, width := len(r.vaults), r.shape.Width()
	twice := append(r.vaults[:n:n], r.vaults...)
	healthy = -1
	for i := 0; i < n && healthy < min(r.shape.Quorum()+1, width); i++ {
		start := (first + i) % n
		vaults := twice[start:][:width]
		if found := count(vaults, least); found > healthy {
			best, healthy = placement{shard.Placement{Ring: r.number, First: uint32(start)}, r.shape, vaults}, found
		}
	}
	return best, healthy
}

// choosePlacement chooses where a new segment goes. Segments that begin at about the same time
// go to the same vaults, so that a frame and its requests share their messages.
func (c *Client) choosePlacement() placement {
	r := c.ring.Load()
	var seed rand.PCG
	seed.Seed(c.seed, uint64(c.now.Load()/rotateTicks))
	first := int(seed.Uint64() >> 34)
	p, healthy := r.choose(first, hasSpace)
	if healthy < r.shape.Quorum() {
		p, _ = r.choose(first, nearlyFull)
	}
	return p
}

func (c *Client) updateRefusal() {
	c.refusalMu.Lock()
	defer c.refusalMu.Unlock()
	r := c.ring.Load()
	var refusal error
	if _, storing := r.choose(0, nearlyFull); storing < r.shape.Quorum() {
		refusal = ErrTooFewVaults
	} else if _, withSpace := r.choose(0, hasSpace); withSpace < r.shape.Quorum() {
		refusal = ErrNearlyFull
	}
	if was := *c.refusal.Swap(&refusal); was != refusal && refusal != nil && c.ctx.Err() == nil {
		c.self.Log.Warn("refusing requests", "reason", refusal)
	}
}

// beginFrame begins the work on a frame, and returns the function that ends it. What frames that
// are cut together have queued goes out when the last of them ends, in one message to each
// vault and so under one sync. None waits longer than a moment for a larger one.
func (c *Client) beginFrame() (end func()) {
	c.encoding.Add(1)
	return func() {
		if c.encoding.Add(-1) == 0 {
			c.flush()
		} else {
			time.AfterFunc(time.Millisecond, c.flush)
		}
	}
}

// flush sends what is queued.
func (c *Client) flush() {
	for _, v := range c.ring.Load().vaults {
		v.flush()
	}
}

// queue readies a stripe for the next flush, and settles conf once it has a quorum or has timed out.
func (c *Client) queue(p placement, shards [][]byte, conf *Confirmation) {
	s := &stripe{client: c, conf: conf, queuedAt: c.now.Load()}
	s.needed.Store(int32(p.shape.Quorum()))
	s.spare.Store(int32(len(p.vaults) - p.shape.Quorum()))
	c.unconfirmed.Add(1)
	c.shardBytes.Add(int64(len(shards) * len(shards[0])))
	for i, v := range p.vaults {
		v.enqueue(queuedShard{shards[i], s})
	}
}

// stripe counts the vaults that have synced one block.
type stripe struct {
	client   *Client
	conf     *Confirmation // nil for end marks, which nobody waits for
	queuedAt int64
	needed   atomic.Int32
	spare    atomic.Int32 // how many more of its vaults may leave the accord
	resolved atomic.Bool
}

func (s *stripe) synced() {
	if s.needed.Add(-1) == 0 {
		s.resolve(nil)
	}
}

func (s *stripe) resolve(err error) {
	if s.resolved.CompareAndSwap(false, true) {
		s.client.unconfirmed.Add(-1)
		if s.conf != nil {
			s.conf.resolve(err)
		}
	}
}
