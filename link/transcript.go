package link

import (
	"crypto/sha256"
	"encoding"
	"encoding/binary"
	"hash"

	"github.com/tapseal/tapseal/audit"
	"github.com/tapseal/tapseal/internal/canon"
)

// A Transcript is the two running hashes of one exchange. One is over what the client knows: the request,
// the answer's text, and how it ended. The other is over what else a replay needs: the date, the profile's
// digest and the engine's metadata. They are separate so that a client can check the first without ever
// seeing the second.
//
// Neither hash depends on how the answer was split into pieces.
type Transcript struct {
	text, meta hash.Hash
	extent     Extent   // how much of the answer has been added
	started    bool     // whether Add has been called
	scratch    [64]byte // spares an allocation for each piece
}

// NewTranscript starts the transcript of an exchange, and hashes its request.
func NewTranscript(a *audit.Accord, x *Exchange) *Transcript {
	t := &Transcript{text: newTextHash(a, x.TextSalt, &x.Request), meta: sha256.New()}
	t.meta.Write(binary.BigEndian.AppendUint32(append(a.Domain("metadata"), x.MetaSalt[:]...), uint32(x.Date)))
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

// appendEnding appends what follows an answer's text in its hash, which is nothing while the answer is open.
func appendEnding(b []byte, finish audit.FinishReason, u audit.Usage) []byte {
	if finish == audit.Open {
		return b
	}
	b = append(b, endMarker, byte(finish))
	for _, count := range [...]uint32{u.Prompt, u.Completion, u.Reasoning} {
		b = binary.BigEndian.AppendUint32(b, count)
	}
	return b
}

// TextHash returns the half of a transcript that a client can compute: the hash of its request, and of the
// text that it received before the given receipt. Pass the result to [audit.Receipt.Covers].
func TextHash(a *audit.Accord, receipt *audit.Receipt, r *Request, text []byte) audit.Hash {
	h := newTextHash(a, receipt.Salt, r)
	h.Write(text)
	h.Write(appendEnding(nil, receipt.Finish, receipt.Usage))
	return audit.Hash(h.Sum(nil))
}

// Add hashes the exchange's next piece.
func (t *Transcript) Add(p *Piece) {
	t.text.Write(p.Text)
	if p.Finish != audit.Open {
		t.text.Write(appendEnding(t.scratch[:0], p.Finish, p.Usage))
	}
	if !t.started {
		t.meta.Write(append(t.scratch[:0], p.Profile[:]...))
		t.started = true
	}
	t.meta.Write(p.Metadata)
	t.extent = Extent{t.extent.Text + uint32(len(p.Text)), t.extent.Metadata + uint32(len(p.Metadata)), p.Finish != audit.Open}
}

// Clone returns a copy of the transcript, to which other pieces can be added.
func (t *Transcript) Clone() *Transcript {
	clone := new(Transcript)
	_ = canon.Decode(canon.Encode(t.Code), clone.Code) // cannot fail
	return clone
}

// Extent returns how much of the answer has been added.
func (t *Transcript) Extent() Extent { return t.extent }

// Hashes are the two hashes of a [Transcript].
type Hashes struct{ Text, Metadata audit.Hash }

// Hashes returns the hashes so far.
func (t *Transcript) Hashes() Hashes {
	sums := t.meta.Sum(t.text.Sum(t.scratch[:0]))
	return Hashes{audit.Hash(sums), audit.Hash(sums[32:])}
}

// Digest returns the combined hash, which is what a tap commits in a record with the given nonce.
func (h Hashes) Digest(nonce audit.Nonce) audit.Hash {
	return audit.Digest(h.Text, audit.Blind(nonce, h.Metadata))
}

// Code saves or restores the transcript's state, so that hashing can resume in the middle of an answer.
// The state includes up to one SHA-256 block of unhashed input, so protect it like the text itself.
func (t *Transcript) Code(c *canon.Coder) {
	c.Bool(&t.started)
	t.extent.Code(c)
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
