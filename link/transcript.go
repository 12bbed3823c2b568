package link

import (
	"crypto/sha256"
	"encoding"
	"hash"

	"github.com/tapseal/tapseal/audit"
	"github.com/tapseal/tapseal/internal/canon"
)

// A Transcript is the two running hashes of one exchange: one over the request and the text,
// and one over the metadata. Neither depends on how the answer was split into pieces.
type Transcript struct {
	text, meta hash.Hash
	started    bool     // it has had a piece
	scratch    [64]byte // spares an allocation for each piece
}

// NewTranscript starts the transcript of an exchange.
func NewTranscript(a *audit.Accord, x *Exchange) *Transcript {
	t := &Transcript{text: newTextHash(a, x.TextSalt, &x.Request), meta: sha256.New()}
	t.meta.Write(append(a.Domain("metadata"), x.MetaSalt[:]...))
	return t
}

func newTextHash(a *audit.Accord, salt audit.Salt, r *Request) hash.Hash {
	h, size := sha256.New(), uint32(len(r.Prompt))
	h.Write(canon.Append(a.Domain("text"), func(c *canon.Coder) {
		c.Fixed(salt[:])
		r.settings(c)
		c.U32(&size)
	}))
	h.Write(r.Prompt)
	return h
}

// TextHash is the half of a transcript that a client can compute, for [audit.Receipt.Covers].
func TextHash(a *audit.Accord, salt audit.Salt, r *Request, text []byte) audit.Hash {
	h := newTextHash(a, salt, r)
	h.Write(text)
	return audit.Hash(h.Sum(nil))
}

// Add hashes the exchange's next piece. Its metadata is the model's digest if it is the first,
// its steps, and if it is the last an empty step, the ending and the state.
func (t *Transcript) Add(p *Piece) {
	t.text.Write(p.Text)
	if !t.started {
		t.meta.Write(append(t.scratch[:0], p.Model[:]...))
		t.started = true
	}
	t.meta.Write(p.Steps)
	if p.Finish != audit.Open {
		t.meta.Write(append(append(t.scratch[:0], 0, 0, 0, byte(p.Finish)), p.State[:]...))
	}
}

// Hashes returns the hashes of the text and of the metadata so far.
func (t *Transcript) Hashes() (text, meta audit.Hash) {
	sums := t.meta.Sum(t.text.Sum(t.scratch[:0]))
	return audit.Hash(sums), audit.Hash(sums[32:])
}

// Digest commits to the exchange so far.
func (t *Transcript) Digest() audit.Hash { return audit.Digest(t.Hashes()) }

// Code saves or restores the transcript's state, which holds up to a block of plaintext.
func (t *Transcript) Code(c *canon.Coder) {
	c.Bool(&t.started)
	for _, h := range []*hash.Hash{&t.text, &t.meta} {
		var state []byte
		if !c.Reading() {
			state, _ = (*h).(encoding.BinaryMarshaler).MarshalBinary() // cannot fail
		}
		c.Bytes(&state)
		if c.Reading() {
			*h = sha256.New()
			c.Require((*h).(encoding.BinaryUnmarshaler).UnmarshalBinary(state) == nil, "bad hash state")
		}
	}
}
