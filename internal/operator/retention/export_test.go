package retention

import (
	"time"

	"github.com/tapseal/tapseal/internal/operator/shard"
)

// A Valve intercepts the blocks that writers send to a ring of one vault, so that a test decides the outcome of
// each.
type Valve struct {
	Client *Client // for the writers
	real   *Client
	queue  *vaultQueue
}

// A Held is a block that a Valve has intercepted.
type Held struct {
	Header shard.Shard
	valve  *Valve
	queuedShard
}

// NewValve returns a valve in front of a client.
func NewValve(real *Client) *Valve {
	c := &Client{ctx: real.ctx, self: real.self}
	v := &Valve{Client: c, real: real, queue: &vaultQueue{client: c, ctx: real.ctx}}
	v.queue.health.Store(int32(hasSpace))
	c.refusal.Store(new(error))
	c.ring.Store(&ring{accord: c.self.Accord(), codes: shard.CodesFor(1, false), vaults: []*vaultQueue{v.queue}})
	return v
}

// Take returns the blocks that have been queued since the last call.
func (v *Valve) Take() (blocks []Held) {
	v.queue.mu.Lock()
	defer v.queue.mu.Unlock()
	for _, p := range v.queue.queued {
		s, _, _ := shard.Parse(p.shard)
		blocks = append(blocks, Held{s, v, p})
	}
	v.queue.queued, v.queue.queuedBytes = nil, 0
	return blocks
}

// CopiesPending returns how many blocks of copies have been started and have no outcome yet.
func (v *Valve) CopiesPending() int { return int(v.Client.copying.Load()) }

// Store passes the block to the vault, and waits until it is there. The writer is not told.
func (h Held) Store() error {
	c, conf := h.valve.real, new(sequence).add()
	c.queue(c.choosePlacement(), [][]byte{h.shard}, conf)
	c.Flush()
	return conf.Wait(c.ctx)
}

// Resolve tells the writer the block's outcome.
func (h Held) Resolve(err error) { h.stripe.resolve(err) }

// Delays returns what each vault last said of how long gateways wait for it.
func (c *Client) Delays() (delays []time.Duration) {
	for _, v := range c.ring.Load().vaults {
		delays = append(delays, time.Duration(v.delayMicros.Load())*time.Microsecond)
	}
	return delays
}
