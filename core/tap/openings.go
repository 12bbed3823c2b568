package tap

import (
	"math"
	"sync"

	"github.com/tapseal/tapseal/core/room"
	"github.com/tapseal/tapseal/core/tap/relay"
	"github.com/tapseal/tapseal/core/wire"
)

// This file keeps clients from filling the replicas with openings, by the rule of package room.
//
// Any exchange may be drawn, and its opening has its prompt and its answer's metadata. The replicas have room for every
// sample to be of an ordinary size. What an exchange has beyond that is charged to its client: the prompt at once, and
// the answer when it ends. Most requests cannot exceed that size, and take no lock here.

// openings holds those charges. Its zero value is ready, and it is safe for concurrent use.
type openings struct {
	mu     sync.Mutex
	shares room.Shares
	freed  uint64 // see [relay.Room]
}

// A charge is what a prompt was charged, and how many epochs the replicas had freed by then.
type charge struct {
	bytes int64
	freed uint64
}

// paddedPrompt and paddedMetadata return what each takes in an opening. Up to 1 KiB besides the prompt is not counted.
func paddedPrompt(size int) int64   { return int64(wire.PowerOfTwo(uint64(max(size, wire.ShortPrompt)))) }
func paddedMetadata(size int) int64 { return int64(wire.PowerOfTwo(uint64(size))) &^ (2<<10 - 1) }

// beyond returns by how much an opening's size exceeds the ordinary.
func beyond(r *relay.Room, size int64) int64 { return max(size-max(r.Ordinary, wire.SmallBody), 0) }

// admit reports whether there is room for an exchange whose answer may have so much metadata. If so, it charges for
// the prompt, and returns that charge.
func (o *openings) admit(r *relay.Room, who room.Client, prompt, metadata int64) (charged charge, ok bool) {
	if beyond(r, prompt+metadata) == 0 {
		return charge{}, true
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	o.age(r)
	charged = charge{beyond(r, prompt), o.freed}
	if !o.shares.Fits(who, charged.bytes, r.Beyond-o.shares.Total(), math.MaxInt64) {
		return charge{}, false
	}
	o.shares.Add(who, charged.bytes)
	return charged, true
}

// settle replaces the charge of an exchange that has ended by what an opening of some size takes.
func (o *openings) settle(r *relay.Room, who room.Client, charged charge, size int64) {
	if more := beyond(r, size) - charged.bytes; more != 0 {
		o.mu.Lock()
		defer o.mu.Unlock()
		o.age(r)
		if more < 0 { // a refund has been halved as often as the charge
			more = -(-more >> (o.freed - charged.freed))
		}
		o.shares.Add(who, more)
	}
}

// age halves the charges for each epoch that the replicas have freed. The caller holds o.mu.
func (o *openings) age(r *relay.Room) {
	if r.Freed > o.freed {
		o.shares.Age(math.Pow(0.5, float64(r.Freed-o.freed)))
		o.freed = r.Freed
	}
}

// settleOpening is [openings.settle] for an exchange that is getting its record. One with no output cannot be drawn.
func (s *session) settleOpening(x *exchange) {
	size := int64(0)
	if x.size > 0 {
		size = paddedPrompt(int(x.prompt)) + paddedMetadata(int(x.transcript.Extent().Metadata))
	}
	if size > wire.SmallBody || x.charged.bytes > 0 {
		s.openings.settle(s.relay.Room(), x.call.Client, x.charged, size)
		x.charged = charge{}
	}
}
