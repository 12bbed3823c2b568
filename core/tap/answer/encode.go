package answer

import (
	"crypto/sha256"
	"reflect"
	"slices"
	"sync"

	"github.com/tapseal/tapseal/core/api"
	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/openai"
	"github.com/tapseal/tapseal/core/wire"
)

// This file encodes pieces, takes that back, and keeps count of the memory that it all holds.

const (
	// maxUnread is how many bytes of a stream may wait for the client: see [api.Call.Unread]. Further text
	// waits unencoded, which takes far less memory, and goes out in one release.
	maxUnread = 256 << 10

	// A piece with more text than largePiece is encoded into memory of its own, which the server then need not copy.
	largePiece = 16 << 10

	// jsonOverhead estimates the bytes of JSON around an answer's first or last text. It only sizes a buffer.
	jsonOverhead = 512
)

// What one release can add to a response is at most this much for each byte of its text, and for each of its events. A stream of the
// Responses API repeats its text several times.
const (
	encodedByte  = 6 // as in \u0001
	encodedEvent = 2 << 10
	repeats      = 5
)

// progress is all that Encode changes in a [Writer], besides its encoder and its hash. The slices are only ever appended to.
type progress struct {
	encoded   bool   // some of a stream's events have been encoded
	outOfRoom bool   // a piece could not be encoded, so no later one may be
	deferred  []byte // text that waits for the client to catch up; see maxUnread
	vectors   []byte // the start of a response with embeddings, or of a long chat, which is withheld until the last
}

// A meter is what a line of usage says besides the counts.
type meter struct {
	id    openai.ResponseID
	model string
}

func (m *meter) comment(b []byte, u wire.Usage, cached uint32) []byte {
	return append(openai.AppendUsage(append(b, openai.UsageComment...), m.id, u, m.model, cached), "\n\n"...)
}

// Bind starts the hash that the call's receipts bind, and returns what they share. A backend that gives receipts must
// call it from its Start.
func (w *Writer) Bind(call *api.Call, a *wire.Accord) wire.Preamble {
	p := wire.Preamble{Salt: call.Salt, Endpoint: call.Path}
	if w.stream {
		p.Failures = failuresOf(w.encoder)
	}
	w.bound, w.sent, w.preamble = true, link.NewSent(call.Body), p.Digest(a)
	return p
}

// failures has the results of failuresOf, by the encoder's type, on which alone they depend.
var failures sync.Map

// failuresOf returns the error events that may follow a stream's receipt. The caller must not change them.
func failuresOf(encoder openai.Encoder) (all []wire.Failure) {
	if known, ok := failures.Load(reflect.TypeOf(encoder)); ok {
		return known.([]wire.Failure)
	}
	for _, e := range [...]*openai.Error{openai.ErrUnavailable, openai.ErrSlow, openai.ErrOverAge} {
		all = append(all, wire.FailureOf(encoder.Failure(nil, e)))
	}
	failures.Store(reflect.TypeOf(encoder), all)
	return all
}

// A Part is a piece of an answer that has been encoded, and waits to be sent.
type Part struct {
	Coverage wire.Coverage // for its receipt, if the call is bound

	bytes  []byte
	size   int  // how many of those come before the receipt
	own    bool // they are in no arena
	noRoom bool // it was not encoded, for lack of memory
}

// Empty reports whether the part adds nothing to the response.
func (p *Part) Empty() bool { return p.size == 0 }

// Size returns how many bytes the part holds.
func (p *Part) Size() int { return len(p.bytes) }

// Prefetch brings the start of the part into the processor's cache, as [api.Call.Prefetch] does.
func (p *Part) Prefetch() (sum int) {
	for i := 0; i < min(len(p.bytes), 256); i += 60 {
		sum += int(p.bytes[i])
	}
	return sum
}

// Prefetch brings what Encode will read into the processor's cache, as [api.Call.Prefetch] does. It takes no lock, so it
// reads only what the encoding goroutine alone changes.
func (w *Writer) Prefetch() int {
	sum := w.PrefetchForSend() + int(w.sent.Length) + int(w.preamble[0]) + int(w.preamble[len(w.preamble)-1]) + w.client.Unread()
	if e := w.chat; e != nil {
		sum += int(e.Head[0]) + int(e.Head[len(e.Head)/2]) + int(e.Head[len(e.Head)-1])
	}
	return sum
}

// PrefetchForSend is like Prefetch, for Send.
func (w *Writer) PrefetchForSend() int {
	if w.meter == nil && w.chat != nil {
		return int(w.context)
	}
	return 0
}

// Leaf returns the leaf of the receipt for a part, which Encode has just made.
func (w *Writer) Leaf(part *Part, blind *wire.Hash) wire.Hash {
	part.Coverage.Blind, part.Coverage.Length = *blind, w.sent.Length
	return w.sent.Leaf(&w.preamble, &part.Coverage)
}

// Encode encodes the next piece of the answer into part, and sends nothing. The pieces must satisfy a [link.Validator],
// except that the last may have one of the tap's own finish reasons. Only their Text, Finish and Usage are used.
//
// It may append the part's bytes to arena, and returns that. They must stay there until the part has been sent.
// If undo is not nil, Encode first saves there what [Writer.Undo] needs.
func (w *Writer) Encode(arena []byte, part *Part, p *link.Piece, undo *Undo) []byte {
	w.mu.Lock()
	defer w.mu.Unlock()
	if undo != nil && w.encoder != nil {
		undo.progress, undo.sent, undo.large = w.progress, w.sent, !w.stream || w.holds() > wire.SmallBody
		undo.charged, undo.changes = w.client.Charged(), w.chat == nil || w.deferred != nil || !w.chat.IsPlain(p)
		if undo.changes {
			undo.encoder.Take(w.encoder)
		}
	}
	return w.encode(arena, part, p)
}

// An Undo is what a [Writer] was like before it encoded a piece. It may be used again, for any Writer.
type Undo struct {
	progress
	sent    link.Sent
	encoder openai.Snapshot
	changes bool // the piece may change the encoder, which has therefore been saved
	charged int
	large   bool
}

// Forget lets go of any large memory that u shares with its Writer.
func (u *Undo) Forget() {
	if u.large {
		*u = Undo{}
	}
}

// Undo takes back the latest Encode, which made part and filled in undo. The part must never be sent.
func (w *Writer) Undo(part *Part, undo *Undo) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.encoder != nil {
		w.progress, w.sent, w.withheld = undo.progress, undo.sent, w.withheld-len(part.bytes)
		if undo.changes {
			undo.encoder.Restore(w.encoder)
		}
		w.client.Refund(undo.charged)
		w.client.Charge(w.holds())
	}
}

// encode is Encode for a caller that holds w.mu.
func (w *Writer) encode(arena []byte, part *Part, p *link.Piece) []byte {
	chat, _ := w.encoder.(*openai.ChatEncoder)
	long := !w.stream && chat != nil && chat.IsLong(len(w.deferred)+len(p.Text))
	waits := p.Finish == wire.Open && (w.stream && w.client.Unread() > maxUnread || !w.stream && !long && link.LogprobsEnd(p.Text) > 0)
	if !waits && w.deferred != nil {
		p = new(*p)
		p.Text, w.deferred = append(w.deferred, p.Text...), nil
	}
	if w.ended() || w.outOfRoom || !w.fitsPiece(p) {
		*part, w.outOfRoom = Part{noRoom: true}, true
		return arena
	}
	*part = Part{own: w.embeds || long || len(p.Text) > largePiece}
	b, start := arena, len(arena)
	if part.own && !waits {
		b, start = slices.Grow(w.vectors, len(p.Text)+len(p.Text)/8+jsonOverhead), 0
	}
	if long && cap(b)-len(b) < encodedByte*len(p.Text) { // Append would copy all of it for nearly every piece.
		b = slices.Grow(b, len(b)+encodedByte*len(p.Text))
	}
	hashed, complete, last := len(b), p.Finish.Complete(), p.Finish != wire.Open
	switch {
	case waits:
		w.deferred = append(w.deferred, p.Text...)
	case long && !last:
		b = chat.Ahead(b, *p)
		w.vectors, start = b, len(b)
	case !w.stream && complete:
		b, w.vectors = w.encoder.Whole(b, *p), nil
	case w.embeds && !last:
		b = w.encoder.Part(b, *p)
		w.vectors, start = b, len(b)
	case w.stream && (len(p.Text) > 0 || complete || w.encoded && last):
		// A stream that has begun gets an event even for an empty last release, to carry the receipt.
		if m := w.meter; m != nil {
			if opening := openai.Opening(w.encoder, p.Usage.Prompt); opening != nil {
				b = append(m.comment(b, wire.Usage{Prompt: p.Usage.Prompt}, p.Cached), opening...)
				if w.bound {
					w.sent.Add(opening)
				}
			}
			b = m.comment(b, p.Usage, p.Cached)
			hashed = len(b)
		}
		b, w.encoded = w.encoder.Part(b, *p), true
	default:
		start = len(b)
	}
	end := len(b)
	if w.stream && complete {
		b = w.encoder.Done(b)
	}
	part.bytes, part.size = b[start:len(b):len(b)], end-start
	w.withheld += len(part.bytes)
	w.client.Charge(w.holds())
	if w.bound {
		w.sent.Add(b[hashed:end])
	}
	if w.bound && last && p.Finish <= wire.LastPieceReason { // A receipt has only a gateway's reasons.
		closing := b[end:]
		if w.encoded && !complete {
			closing = w.encoder.Failure(nil, errorFor(p.Finish, true))
		}
		part.Coverage = wire.Coverage{Finish: p.Finish, Usage: p.Usage, Closing: sha256.Sum256(closing)}
	}
	if part.own {
		return arena
	}
	return b
}

// Hold charges the call for n bytes of its answer that the backend keeps until it releases them. It returns false if there is no room for them, or
// if the call has ended. The backend must then drop them, and end the call.
func (w *Writer) Hold(n int) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.ended() || !w.client.Fits(w.holds(), n) {
		return false
	}
	w.backendHolds += n
	w.client.Charge(w.holds())
	return true
}

// fitsPiece reports whether there is room to encode a piece. The caller holds w.mu.
func (w *Writer) fitsPiece(p *link.Piece) bool {
	if len(p.Text) == 0 && p.Finish != wire.Open && !p.Finish.Complete() { // It is only an error.
		return true
	}
	text, settings, events := len(p.Text), 0, 1
	for range new(link.Decoder).Events(p.Text) {
		events++
	}
	if k := w.keeper; k != nil { // The settings are JSON already, and only the last event has the bulky ones.
		small, bulky := len(k.Settings.Small), len(k.Settings.Bulky)
		text, settings = repeats*(text+k.Kept-small-bulky), repeats*small
		if p.Finish.Complete() {
			settings += bulky
		}
	}
	return w.client.Fits(w.holds(), text*encodedByte+settings+events*encodedEvent)
}

// holds returns how many bytes of the response are on this side of the server. The caller holds w.mu.
func (w *Writer) holds() int {
	n := w.backendHolds + w.withheld + len(w.vectors) + len(w.deferred)
	if w.keeper != nil {
		n += w.keeper.Kept
	}
	return n
}
