package link

import (
	"crypto/sha256"
	"encoding"
	"hash"

	"github.com/tapseal/tapseal/audit"
	"github.com/tapseal/tapseal/internal/canon"
)

// A Transcript is the two running hashes of one exchange. One is over the request and the answer's text.
// The other is over the metadata that a replay needs: the model's digest, the [Steps] and how the answer
// ended. They are separate so that a client, which never sees the metadata, can still check the text.
//
// Neither hash depends on how the answer was split into pieces.
type Transcript struct {
	text, meta hash.Hash
	started    bool     // whether Add has been called
	scratch    [64]byte // spares an allocation for each piece
}

// NewTranscript starts the transcript of an exchange, and hashes its request.
func NewTranscript(a *audit.Accord, x *Exchange) *Transcript {
	t := &Transcript{text: newTextHash(a, x.TextSalt, &x.Request), meta: sha256.New()}
	t.meta.Write(append(a.Domain("metadata"), x.MetaSalt[:]...))
	return t
}

// newTextHash returns a hash that has absorbed the salt and the request, and is ready for the answer's text.
func newTextHash(a *audit.Accord, salt audit.Salt, r *Request) hash.Hash {
	h, size := sha256.New(), uint32(len(r.Prompt))
	h.Write(canon.Append(a.Domain("text"), func(c *canon.Coder) {
		c.Fixed(salt[:])
		r.codeSettings(c)
		c.U32(&size)
	}))
	h.Write(r.Prompt)
	return h
}

// TextHash returns the hash of a request and its answer's text, which is the half of a transcript that
// a client can compute. Pass it to [audit.Receipt.Covers], and take the salt from the receipt.
func TextHash(a *audit.Accord, salt audit.Salt, r *Request, text []byte) audit.Hash {
	h := newTextHash(a, salt, r)
	h.Write(text)
	return audit.Hash(h.Sum(nil))
}

// Add hashes the exchange's next piece. Over a whole answer, the metadata hash receives the model's
// digest, then every step, and finally an all-zero step, the finish reason and the model's state. No
// real step is zero, so the end cannot be confused with more steps.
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

// Digest combines the two hashes into the one that a tap commits for the exchange so far.
func (t *Transcript) Digest() audit.Hash { return audit.Digest(t.Hashes()) }

// Code saves or restores the transcript's state, so that hashing can resume in the middle of an answer.
// The state includes up to one SHA-256 block of unhashed input, so protect it like the text itself.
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
