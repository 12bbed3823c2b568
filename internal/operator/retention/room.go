package retention

import (
	"errors"
	"hash/maphash"
	"math"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/room"
	"github.com/tapseal/tapseal/internal/tenant"
)

// This file keeps clients from filling the vaults. It has two rules.
//
//  1. Each key, and each link, is charged for what is stored for it, and is refused by the rule of package room.
//  2. A prompt that gets no output can never be drawn, so storing it is a waste. Anybody can send those, under any number
//     of made-up keys. Once the waste is over its allowance, a key that has earned no credit has its prompts stored only
//     when their answers begin. Those answers then wait for the vaults a little longer.

// ErrShare means that a request's key, or its link, holds too much of the vaults' space.
var ErrShare = errors.New("the client has used up its share of the vaults")

// forWaste is the allowance of the second rule.
var forWaste = allowance{oneIn: 16, rate: 16 << 10, burst: 4 << 20}

// creditFactor is how many bytes a key may waste for each that was answered. So an overload, in which most requests get
// no output, does not send ordinary customers the slow way.
const creditFactor = 8

// rations is a gateway's account of the vaults' space. It is safe for concurrent use. Its zero value limits nothing.
type rations struct {
	waste    budget
	answered atomic.Int64 // bytes of the prompts that have had output, which earn that allowance

	mu      sync.Mutex
	shares  room.Shares
	known   bool  // enough vaults have said how much space they have
	free    int64 // as the vaults last said, less recent charges; both are in bytes before erasure coding
	used    int64
	recent  [2]int64 // the charges of this tick and the last: a vault takes a tick to measure its disk, and another to tell
	epoch   uint64   // the oldest unsettled one, when the charges were last aged
	credits [1 << 13]credit
}

// A credit is what one key may waste. Only a key that gets an answer takes another's place, so made-up keys take none.
type credit struct {
	key   uint64
	bytes int64
}

var clientSeed = maphash.MakeSeed()

// Doubts reports whether the second rule applies to a request, which should then go to [Writer.RequestLater].
func (w *Writer) Doubts(request *link.Exchange) bool {
	r := &w.client.rations
	if request.Idle() || r.waste.take(forWaste, 0, r.answered.Load()) {
		return false
	}
	who := w.clientOf(request)
	r.mu.Lock()
	defer r.mu.Unlock()
	c := r.creditOf(who)
	return c.key != who.Key || c.bytes <= 0
}

// ended accounts for an exchange that has had its last piece, and so many bytes of output. The caller holds framesMu.
func (r *rations) ended(x *exchange, output int) {
	if x == nil || x.request.Idle() || !x.isRetained() {
		return
	}
	prompt := int64(len(x.request.Prompt))
	if output == 0 {
		r.waste.spend(forWaste, prompt)
	} else {
		r.answered.Add(prompt)
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.chargeLocked(x.client, int64(output))
	switch c := r.creditOf(x.client); {
	case output > 0 && c.key != x.client.Key:
		*c = credit{x.client.Key, min(creditFactor*prompt, maxUnconfirmed)}
	case output > 0:
		c.bytes = min(c.bytes+creditFactor*prompt, maxUnconfirmed)
	case c.key == x.client.Key:
		c.bytes = max(c.bytes-prompt, 0)
	}
}

func (r *rations) creditOf(c room.Client) *credit { return &r.credits[c.Key%uint64(len(r.credits))] }

func (w *Writer) clientOf(request *link.Exchange) room.Client {
	return room.Client{Key: maphash.String(clientSeed, tenant.Key(&request.Headers)), Group: maphash.String(clientSeed, w.conn.Lane.Tap)}
}

// admit returns ErrShare unless a client has room for a prompt. If charge is set, it also charges for it.
//
// A charge goes by the text before compression. So nobody is taken to hold more than the vaults do.
func (r *rations) admit(c room.Client, prompt int, charge bool) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.known && !r.shares.Fits(c, int64(prompt), r.free, r.used) {
		return ErrShare
	}
	if charge {
		r.chargeLocked(c, int64(prompt))
	}
	return nil
}

// charge counts bytes that are stored for a client, or gives some back.
func (r *rations) charge(c room.Client, bytes int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.chargeLocked(c, int64(bytes))
}

func (r *rations) chargeLocked(c room.Client, bytes int64) {
	r.shares.Add(c, bytes)
	r.free, r.used, r.recent[0] = r.free-bytes, r.used+bytes, r.recent[0]+bytes
}

// updateRations takes in what the vaults have last said of their space, and ages the charges as they prune. It is called
// once a tick.
func (c *Client) updateRations() {
	ring, r := c.ring.Load(), &c.rations
	var free, used []int64
	for _, v := range ring.vaults {
		if v.overall() >= nearlyFull {
			free, used = append(free, v.free.Load()), append(used, v.used.Load())
		}
	}
	epoch := c.born()
	kept := 1 - 1/float64(c.self.Accord().InForce(epoch).Policy.Hold+2) // Text stays for its epoch, its audit and the hold.
	r.mu.Lock()
	defer r.mu.Unlock()
	r.known = len(free) >= ring.codes.Sturdiest.Quorum() // With fewer, requests are refused anyway.
	if r.known {
		unreported := max(r.recent[0]+r.recent[1], 0)
		r.free, r.used = ring.capacity(free)-unreported, ring.capacity(used)+unreported
	}
	r.recent = [...]int64{0, r.recent[0]}
	if epoch > r.epoch {
		r.shares.Age(math.Pow(kept, float64(epoch-r.epoch)))
		r.epoch = epoch
	}
}

// capacity returns how much text fits in so many bytes of each vault. Writes need a quorum, so what a few vaults have
// beyond the others is of no use.
func (r *ring) capacity(bytes []int64) int64 {
	quorum := r.codes.Sturdiest.Quorum()
	slices.Sort(bytes)
	var sum int64
	for _, n := range bytes {
		sum += min(n, bytes[len(bytes)-quorum])
	}
	return sum / int64(r.codes.Usual.Width()) * int64(r.codes.Usual.Data)
}
