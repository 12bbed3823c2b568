package link

import (
	"sync"

	"github.com/tapseal/tapseal/core/sha"
	"github.com/tapseal/tapseal/core/wire"
)

// A Hasher does for many exchanges together what the methods of [Transcript] and [Sent] do for one, in half the time.
// Only a tap needs that. Whoever checks its work uses those methods.
//
// Its calls take effect by Close. Until then, change none of what they were given, read no result, and add to no hash
// after asking for its digest or leaf. A Hasher takes no [Exchange.Legacy] exchange.
type Hasher struct {
	batch   sha.Batch
	ending  [2 + wire.UsageSize]byte
	asked   [16]askedSum
	waiting int // how many of those
}

// An askedSum waits for others, since the steps of one exchange depend on each other, and those of two do not.
type askedSum struct {
	sum *wire.Hash

	transcript *Transcript // for a digest
	nonce      wire.Nonce

	sent   *Sent // for a leaf
	suffix []byte
}

var hashers = sync.Pool{New: func() any { return new(Hasher) }}

// NewHasher returns a Hasher, which the caller must close.
func NewHasher() *Hasher { return hashers.Get().(*Hasher) }

// Begin makes t what [NewTranscript] returns.
func (h *Hasher) Begin(t *Transcript, a *wire.Accord, x *Exchange) {
	h.batch.Write(t.begin(a, x), x.Prompt)
}

// BeginSent makes s what [NewSent] returns.
func (h *Hasher) BeginSent(s *Sent, request []byte) { h.batch.Write(&s.state, s.begin(request)) }

// Add is [Transcript.Add].
func (h *Hasher) Add(t *Transcript, p *Piece) {
	if profile := t.count(p); profile != nil {
		h.batch.Write(&t.meta, profile)
	}
	h.batch.Write(&t.text, p.Text)
	h.batch.Write(&t.meta, p.Metadata)
	if p.Finish != wire.Open {
		h.batch.Write(&t.text, appendEnding(h.ending[:0], p.Finish, p.Usage))
	}
}

// AddSent is [Sent.Add]. Length is up to date at once.
func (h *Hasher) AddSent(s *Sent, response []byte) {
	s.Length += uint64(len(response))
	h.batch.Write(&s.state, response)
}

// Digest is [Transcript.Digest].
func (h *Hasher) Digest(digest *wire.Hash, t *Transcript, nonce wire.Nonce) {
	q := h.ask()
	q.sum, q.transcript, q.nonce = digest, t, nonce
}

// Leaf is [Sent.Leaf]. It is done with preamble and c when it returns.
func (h *Hasher) Leaf(leaf *wire.Hash, s *Sent, preamble *wire.Hash, c *wire.Coverage) {
	q := h.ask()
	q.sum, q.sent, q.suffix = leaf, s, appendLeafSuffix(q.suffix[:0], preamble, c)
}

func (h *Hasher) ask() *askedSum {
	if h.waiting == len(h.asked) {
		h.flush()
	}
	h.waiting++
	return &h.asked[h.waiting-1]
}

func (h *Hasher) flush() {
	asked := h.asked[:h.waiting]
	for i := range asked {
		if q := &asked[i]; q.sent != nil {
			h.batch.Sum((*[32]byte)(q.sum), &q.sent.state, q.suffix)
		} else {
			h.batch.Sum((*[32]byte)(q.sum), &q.transcript.text, nil)
		}
	}
	h.batch.Flush()
	for i := range asked {
		q := &asked[i]
		if t := q.transcript; t != nil {
			h.batch.Sum((*[32]byte)(q.sum), &t.meta, t.appendSuffix(make([]byte, 0, 128), q.sum, &q.nonce))
		}
		q.sum, q.transcript, q.sent = nil, nil, nil
	}
	h.batch.Flush()
	h.waiting = 0
}

// Close finishes all that h was given. h must not be used again.
func (h *Hasher) Close() {
	h.flush()
	hashers.Put(h)
}
