package retention

import (
	"errors"
	"hash/maphash"
	"iter"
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
//  1. Each key, and each link, is charged for what is stored for it, and is refused by the rule of package room. An open exchange
//     also has room set aside for storing its prompt again: see renew.go. If renewals fill the vaults all the same, the answers
//     of the client that holds most are cut, and nobody else's.
//  2. A prompt that gets no output can never be drawn, so storing it is a waste. Anybody can send those, under any number
//     of made-up keys. While the waste is over its allowance, or if one prompt could take all of that, a prompt that its
//     key's credit does not cover is stored only when its answer begins. That answer then waits for the vaults a little longer.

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
	aside   int64                  // of what is free, for the renewals of open exchanges
	recent  [2]int64               // the charges of this tick and the last: a vault takes a tick to measure its disk, and another to tell
	lasting map[*exchange]struct{} // open exchanges that are large, or have been renewed. Their charges do not age.
	epoch   uint64                 // the oldest unsettled one, when the charges were last aged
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
	r, size := &w.client.rations, int64(len(request.Prompt))
	if request.Idle() || size <= forWaste.burst && r.waste.take(forWaste, 0, r.answered.Load()) {
		return false
	}
	who := w.ClientOf(request)
	r.mu.Lock()
	defer r.mu.Unlock()
	c := r.creditOf(who)
	return c.key != who.Key || c.bytes < size
}

// ended accounts for an exchange that has had its last piece, and so many bytes of output. The caller holds framesMu.
func (r *rations) ended(x *exchange, output int) {
	if x == nil || x.request.Idle() {
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.close(x)
	if !x.isRetained() {
		return
	}
	prompt := int64(len(x.request.Prompt))
	if output > 0 {
		r.answered.Add(prompt)
	}
	r.chargeLocked(x.client, int64(output))
	switch c := r.creditOf(x.client); {
	case output > 0 && c.key != x.client.Key:
		*c = credit{x.client.Key, min(creditFactor*prompt, maxUnconfirmed)}
	case output > 0:
		c.bytes = min(c.bytes+creditFactor*prompt, maxUnconfirmed)
	case c.key == x.client.Key && c.bytes >= prompt:
		c.bytes -= prompt
	default:
		r.waste.spend(prompt)
	}
}

func (r *rations) creditOf(c room.Client) *credit { return &r.credits[c.Key%uint64(len(r.credits))] }

// ClientOf returns who is charged for a request: its key, and its link.
func (w *Writer) ClientOf(request *link.Exchange) room.Client {
	return room.Client{Key: maphash.String(clientSeed, tenant.Key(&request.Headers)), Group: maphash.String(clientSeed, w.conn.Lane.Tap)}
}

// admit returns ErrShare unless an exchange's client has room for its prompt. If charge is set, it also charges for that.
//
// A charge goes by the text before compression. So nobody is taken to hold more than the vaults do.
func (r *rations) admit(x *exchange, charge bool) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.known && !r.shares.Fits(x.client, int64(len(x.request.Prompt)), r.free-r.aside, r.used) {
		return ErrShare
	}
	if charge {
		r.openLocked(x)
	}
	return nil
}

// open charges for a prompt that is stored, and sets as much aside for its renewal.
func (r *rations) open(x *exchange) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.openLocked(x)
}

func (r *rations) openLocked(x *exchange) {
	prompt := int64(len(x.request.Prompt))
	r.chargeLocked(x.client, prompt)
	if !x.over {
		x.aside, r.aside = prompt, r.aside+prompt
	}
}

// close gives up the room that is set aside for an exchange, and lets its charges age. The caller holds r.mu.
func (r *rations) close(x *exchange) {
	r.takeAside(x, x.aside)
	x.over = true
	if x.stored > 0 {
		delete(r.lasting, x)
	}
}

// takeAside gives up so much of the room that is set aside for an exchange, or all that is left. The caller holds r.mu.
func (r *rations) takeAside(x *exchange, bytes int64) {
	bytes = min(bytes, x.aside)
	x.aside, r.aside = x.aside-bytes, r.aside-bytes
}

// abandon gives up the room of exchanges whose connection has ended.
func (r *rations) abandon(all iter.Seq[*exchange]) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for x := range all {
		r.close(x)
	}
}

// storedAlone charges for bytes that a large write stores, beyond those that were charged on its request's arrival.
func (r *rations) storedAlone(l *largeWrite, bytes, charged, size int64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	x := l.exchange
	r.chargeLocked(x.client, bytes-charged)
	if l.renewal {
		r.takeAside(x, bytes)
	}
	if !x.over && bytes > 0 {
		if r.lasting == nil {
			r.lasting = map[*exchange]struct{}{}
		}
		x.stored, r.lasting[x] = min(x.stored+bytes, 2*size), struct{}{} // Older copies are on their way to being pruned.
	}
}

// fills reports whether an exchange has used up the room that was set aside for it, and its client is both over its share and holds
// over a quarter of what is used. pending bytes have yet to be charged.
func (r *rations) fills(x *exchange, pending int) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.known && 2*x.aside < int64(x.size()) && !r.shares.Fits(x.client, 0, max(r.free-r.aside-int64(pending), r.used/16), r.used)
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
		kept = math.Pow(kept, float64(epoch-r.epoch))
		r.shares.Age(kept)
		for x := range r.lasting {
			r.shares.Add(x.client, int64((1-kept)*float64(x.stored)))
		}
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
