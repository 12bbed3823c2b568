package link

import (
	"encoding/binary"

	"github.com/tapseal/tapseal/core/canon"
	"github.com/tapseal/tapseal/core/wire"
)

// A Transcript is the two running hashes of one exchange. The text hash is over the answer's text, and how it ended. The
// metadata hash is over all that a replay is given: the request, the date, the profile's digest and the engine's metadata.
// They are apart so that a checker can verify an opening that has no text, but only the text's hash.
//
// In a [Exchange.Legacy] exchange the request is in the text hash instead, so its opening needs the text.
//
// Neither hash depends on how the answer was split into pieces. A Transcript has no pointers, so a copy of one
// can be continued by itself.
type Transcript struct {
	extent     Extent // how much of the answer has been added
	started    bool   // whether Add has been called
	legacy     bool
	finish     wire.FinishReason // these two are those of the latest piece
	usage      wire.Usage
	text, meta hashState
}

// NewTranscript starts the transcript of an exchange, and hashes its request.
func NewTranscript(a *wire.Accord, x *Exchange) *Transcript { return new(startTranscript(a, x)) }

// startTranscript is apart so that NewTranscript is inlined, and need not allocate.
func startTranscript(a *wire.Accord, x *Exchange) Transcript {
	date := binary.BigEndian.AppendUint32(make([]byte, 0, 128), uint32(x.Date)) // with room for the head
	if x.Legacy {
		return Transcript{
			legacy: true,
			text:   startHash(a.Domain("text"), x.TextSalt[:], x.appendHead(nil), x.Prompt),
			meta:   startHash(a.Domain("metadata"), x.MetaSalt[:], date),
		}
	}
	// A digest continues the metadata hash. The zero makes it a leaf hash, which goes into a frame's tree as it is.
	meta := startHash([]byte{0}, a.Domain("exchange"), x.TextSalt[:], x.MetaSalt[:], x.appendHead(date), x.Prompt)
	return Transcript{text: newTextHash(a, x), meta: meta}
}

// newTextHash returns the text hash of an exchange that is not legacy, before any of its answer.
func newTextHash(a *wire.Accord, x *Exchange) hashState {
	return startHash(a.Domain("answer"), x.TextSalt[:])
}

// appendHead appends the request's encoding, up to the bytes of its prompt.
func (r *Request) appendHead(b []byte) []byte {
	return binary.BigEndian.AppendUint32(canon.Append(b, r.codeSettings), uint32(len(r.Prompt)))
}

// appendEnding appends what follows an answer's text in its hash, which is nothing while the answer is open.
func appendEnding(b []byte, finish wire.FinishReason, u wire.Usage) []byte {
	if finish == wire.Open {
		return b
	}
	return u.AppendTo(append(b, endMarker, byte(finish)))
}

// Add hashes the exchange's next piece.
func (t *Transcript) Add(p *Piece) {
	t.text.write(p.Text, appendEnding(make([]byte, 0, 2+wire.UsageSize), p.Finish, p.Usage))
	if !t.started {
		t.meta.write(p.Profile[:])
		t.started = true
	}
	t.meta.write(p.Metadata)
	t.finish, t.usage = p.Finish, p.Usage
	t.extent = Extent{t.extent.Text + uint32(len(p.Text)), t.extent.Metadata + uint32(len(p.Metadata)), p.Finish != wire.Open}
}

// Extent returns how much of the answer has been added.
func (t *Transcript) Extent() Extent { return t.extent }

// Hashes are the two hashes of a [Transcript].
type Hashes struct{ Text, Metadata wire.Hash }

// Hashes returns the hashes so far.
func (t *Transcript) Hashes() Hashes { return Hashes{t.text.sum(nil), t.meta.sum(nil)} }

// Digest returns what a tap commits for the exchange so far, in a record with the given nonce.
func (t *Transcript) Digest(nonce wire.Nonce) wire.Hash { return t.digest(t.text.sum(nil), nonce) }

// digest is Digest for a given text hash. It binds all else that an opening says of the text, since a checker cannot
// test that against the hash. Otherwise whoever stole a tap's key could have a true answer replayed to another end.
func (t *Transcript) digest(text wire.Hash, nonce wire.Nonce) wire.Hash {
	if t.legacy {
		return wire.Digest(text, wire.Blind(nonce, t.meta.sum(nil)))
	}
	b := append(appendEnding(make([]byte, 0, 128), t.finish, t.usage), text[:]...)
	b = binary.BigEndian.AppendUint32(b, t.extent.Text)
	b = binary.BigEndian.AppendUint32(b, t.extent.Metadata)
	return t.meta.sum(append(b, nonce[:]...))
}

// Code saves or restores the transcript's state, so that hashing can resume in the middle of an answer.
// The state includes up to one SHA-256 block of unhashed input, so protect it like the text itself.
func (t *Transcript) Code(c *canon.Coder) {
	const started, notLegacy = 1, 2
	var flags uint8
	if t.started {
		flags |= started
	}
	if !t.legacy {
		flags |= notLegacy
	}
	canon.Enum(c, &flags, started|notLegacy)
	if c.Reading() {
		t.started, t.legacy = flags&started != 0, flags&notLegacy == 0
	}
	t.extent.Code(c)
	if t.extent.Finished && !t.legacy {
		canon.Enum(c, &t.finish, wire.Worked)
		t.usage.Code(c)
	}
	t.text.code(c)
	t.meta.code(c)
}
