package api

import (
	"crypto/sha256"
	"slices"
	"sync"

	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/openai"
	"github.com/tapseal/tapseal/core/room"
	"github.com/tapseal/tapseal/core/wire"
)

// maxUnread is how many bytes of a stream may wait for the client, beyond what the kernel has buffered. Further text
// waits unencoded, which takes far less memory, and goes out in one release.
//
// The largest release does not count. When an item of a Responses stream ends, one release repeats all its text
// several times, and that says nothing about the client.
const maxUnread = 256 << 10

// These estimate the bytes of JSON around an answer's first or last text, and of a receipt. They only size a buffer.
const jsonOverhead, receiptSize = 512, 2 << 10

// A Backend answers the server's calls. In production it is the tap.
type Backend interface {
	// Models returns the declared models. The server refuses a call for any other model, or for a feature
	// that the model's profile does not accept. It calls Models for each request, and changes nothing in it.
	Models() []*wire.Model

	// Start begins a call, or refuses it by returning an error. The client sees an [*openai.Error] as it is, and
	// any other error as [openai.ErrUnavailable]. Start must not block.
	// The backend must end every call that it accepts, with Release or Fail, and may do so before Start returns.
	//
	// If the client leaves or reads too slowly, the server calls cancel once, with ClientGone or SlowReader.
	// If it has no memory for the answer, it does so with Uncommitted.
	// The cancellation may race with the end of the answer. But cancel is never called from inside Release
	// or Fail, so the backend may hold its own locks while it calls those two.
	Start(*Call) (cancel func(wire.FinishReason), err error)
}

// A Call is one request, and the means to answer its client. The backend writes output into the call's
// buffer, and the connection takes it from there, so a slow client never blocks the backend.
//
// A tap does so in two steps, since it commits the very bytes that the client will get. Encode puts them in the buffer,
// and Send lets the connection have them.
//
// Its exported methods are safe for concurrent use. They never block, they copy the bytes that they keep,
// and they do nothing once the call has ended.
type Call struct {
	// At a real model's pace nearly every release is one token, for a call that is no longer in the processor's cache.
	// So the fields that such a release uses are kept together, in this first group.
	mu           sync.Mutex // guards the unexported fields, apart from wake and stream
	wake         func()     // tells the connection that there is output; must not block
	encoder      openai.Encoder
	EveryRelease bool // the answer is streamed, and gets a receipt with every release
	Unsigned     bool // the answer is streamed, and no [wire.Connection] shows its client where it comes from
	WantsCounts  bool // the answer is streamed, and each piece's Usage should have the counts so far
	stream       bool
	embeds       bool // see [link.Embeds]
	otherName    bool // its Host is not [Options.Name]
	bound        bool // Bind has been called
	encoded      bool // some of a stream's events have been encoded
	begun        bool // some have been sent
	keptAlive    bool // a keep-alive has been sent; as with begun, it is then too late for an error status
	outOfRoom    bool // a piece could not be encoded, so no later one may be
	ended        bool
	withheld     int    // bytes at the end of output.body that have been encoded, and not yet sent
	deferred     []byte // text that waits for the client to catch up; see maxUnread
	output       output // what the connection has not yet taken
	backendHolds int    // see memory.go
	meter        *meter // nil unless the request has [openai.UsageHeader]
	sent         link.Sent
	preamble     wire.Hash

	// For memory.go.
	server  *server
	keeper  *openai.ResponsesEncoder // the encoder, if it is one that keeps the text
	charged int

	Request link.Request // owned by the backend: the server does not use it after Start
	Shape   openai.Shape // of its task
	Salt    wire.Salt    // goes into the text's hash and the receipts; the response's ids are derived from it
	Headers link.Headers // for the operator
	Client  room.Client  // its key, and its address
	Modest  bool         // another client has far more calls open, so a backend that is short of room should favour this one
	Heavy   int          // 1 if its address has many bytes of open requests, and 2 if its key has

	WantsLeases bool   // the client checks receipts, so the backend's Start should set Leases
	Leases      string // for [openai.LeaseHeader]

	// ReceiptSoFar, if the backend's Start sets it, returns a receipt for the text of the last Send that reported true.
	// Any goroutine may call it, under mu, when a stream that lacks EveryRelease ends with an error.
	ReceiptSoFar func() []byte

	socket  *socket // never changes
	place   *place
	path    string
	context uint32                  // the model's, in tokens
	body    []byte                  // of the request, until the backend's Start returns
	repeats int                     // how many bytes of it the encoder keeps for the response; never changes
	cutFor  wire.FinishReason       // why Release ended the call early, if it did
	cancel  func(wire.FinishReason) // nil until Start returns
}

// A meter is what a line of usage says besides the counts.
type meter struct {
	id    openai.ResponseID
	model string
	total string // the line of an unstreamed answer, once that is encoded
}

// An output is the next part of a response.
type output struct {
	body    []byte
	largest int           // the most bytes that one release has added to body
	receipt string        // for the header of an unstreamed answer
	usage   string        // likewise
	leases  string        // for the header of any answer
	refusal *openai.Error // if set, the whole response is this error, and no text was sent
	last    bool          // the response ends with this part
}

// Bind starts the hash that the call's receipts bind, and returns what they share. A backend that gives receipts must
// call it from its Start.
func (c *Call) Bind(a *wire.Accord) wire.Preamble {
	p := wire.Preamble{Salt: c.Salt, Endpoint: c.path}
	if c.stream {
		for _, e := range [...]*openai.Error{openai.ErrUnavailable, openai.ErrSlow, openai.ErrOverAge} {
			event := c.encoder.Failure(slices.Grow(c.output.body, jsonOverhead), e)
			p.Failures, c.output.body = append(p.Failures, wire.FailureOf(event)), event[:0]
		}
	}
	c.bound, c.sent, c.preamble = true, link.NewSent(c.body), p.Digest(a)
	return p
}

// A Part is a piece of an answer that has been encoded, and waits in its call to be sent.
type Part struct {
	Coverage wire.Coverage // these two are for its receipt, if the call is bound
	Leaf     wire.Hash

	size, closing int  // its bytes before the receipt, and after
	noRoom        bool // it was not encoded, for lack of memory
}

// Empty reports whether the part adds nothing to the response.
func (p *Part) Empty() bool { return p.size == 0 }

// Encode encodes the next piece of the answer into part, and sends nothing. The pieces must satisfy a [link.Validator],
// except that the last may have one of the tap's own finish reasons. Only their Text, Finish and Usage are used.
func (c *Call) Encode(part *Part, p *link.Piece, blind *wire.Hash) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.encode(part, p)
	part.Coverage.Blind, part.Coverage.Length = *blind, c.sent.Length
	part.Leaf = c.sent.Leaf(&c.preamble, &part.Coverage)
}

// encode is Encode, without the leaf. The caller holds c.mu.
func (c *Call) encode(part *Part, p *link.Piece) {
	waits := p.Finish == wire.Open && (c.stream && c.unread() > maxUnread || !c.stream && link.LogprobsEnd(p.Text) > 0)
	prepared := c.prepared()
	if !waits && c.deferred != nil {
		p = new(*p)
		p.Text, c.deferred = append(c.deferred, p.Text...), nil
	}
	if c.ended || c.outOfRoom || !c.fitsPiece(p) {
		*part, c.outOfRoom = Part{noRoom: true}, true
		return
	}
	*part = Part{}
	b := c.output.body
	complete, last := p.Finish.Complete(), p.Finish != wire.Open
	if complete || len(p.Text) > jsonOverhead {
		room := prepared + len(p.Text) + len(p.Text)/8 + jsonOverhead
		if complete && c.stream && c.bound {
			room += receiptSize
		}
		b = slices.Grow(b, room)
	}
	start, afterComment := len(b), len(b)
	switch {
	case waits:
		c.deferred = append(c.deferred, p.Text...)
		if chat, ok := c.encoder.(*openai.ChatEncoder); ok && !c.stream {
			chat.Prepare(p.Text)
		}
	case !c.stream && complete:
		b, start = c.encoder.Whole(b, *p), 0
		if m := c.meter; m != nil {
			m.total = string(openai.AppendUsage(nil, m.id, p.Usage, m.model, p.Cached))
		}
	case c.embeds && !last: // It is withheld until the last.
		b = c.encoder.Part(b, *p)
		start = len(b)
	case c.stream && (len(p.Text) > 0 || complete || c.encoded && last):
		// A stream that has begun gets an event even for an empty last release, to carry the receipt.
		if m := c.meter; m != nil {
			if opening := openai.Opening(c.encoder, p.Usage.Prompt); opening != nil {
				b = append(m.comment(b, wire.Usage{Prompt: p.Usage.Prompt}, p.Cached), opening...)
				if c.bound {
					c.sent.Add(opening)
				}
			}
			b = m.comment(b, p.Usage, p.Cached)
			afterComment = len(b)
		}
		b, c.encoded = c.encoder.Part(b, *p), true
	}
	end := len(b)
	if c.stream && complete {
		b = c.encoder.Done(b)
	}
	part.size, part.closing = end-start, len(b)-end
	c.output.body, c.withheld = b, c.withheld+len(b)-len(c.output.body)
	c.charge()
	if !c.bound {
		return
	}
	c.sent.Add(b[afterComment:end])
	if last && p.Finish <= wire.LastPieceReason { // A receipt has only a gateway's reasons.
		closing := b[end:]
		if c.encoded && !complete {
			closing = c.encoder.Failure(nil, errorFor(p.Finish, true))
		}
		part.Coverage = wire.Coverage{Finish: p.Finish, Usage: p.Usage, Closing: sha256.Sum256(closing)}
	}
}

func (m *meter) comment(b []byte, u wire.Usage, cached uint32) []byte {
	return append(openai.AppendUsage(append(b, openai.UsageComment...), m.id, u, m.model, cached), "\n\n"...)
}

// Send gives the client the oldest part that it lacks, which was encoded from p. If p's finish reason is not complete,
// the tap may have replaced it since with one of its own.
//
// Any finish reason except [wire.Open] ends the call. With Stop or Length the client gets a complete
// answer. With any other reason it gets an error: after the text, if the answer is streamed, and instead of
// the text if it is not.
//
// The receipt is the tap's proof that the response so far was recorded, as [wire.Receipt.Append] encodes it.
// The last part must have one, as must all if EveryRelease is set. Any other may, which is sent as an interim
// receipt if the answer is streamed.
//
// Send reports whether the client was still there to take the part. If so, and the answer goes on, it calls cover,
// which must bring ReceiptSoFar up to date. Nothing can cut the call between the two. cover may be nil.
func (c *Call) Send(part *Part, p *link.Piece, receipt []byte, cover func()) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	sent := c.send(part, p, receipt)
	if sent && p.Finish == wire.Open && cover != nil {
		cover()
	}
	return sent
}

// Release is Encode and Send in one step, for a backend that commits nothing.
func (c *Call) Release(p *link.Piece, receipt []byte) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	var part Part
	c.encode(&part, p)
	return c.send(&part, p, receipt)
}

// send is Send for a caller that holds c.mu.
func (c *Call) send(part *Part, p *link.Piece, receipt []byte) bool {
	c.backendHolds = max(0, c.backendHolds-len(p.Text))
	switch {
	case c.ended:
		return false
	case c.unread() > smallBody && c.server.shortOfMemory():
		c.cut(openai.ErrSlow, wire.SlowReader)
		return false
	case part.noRoom:
		c.cut(openai.ErrUnavailable, wire.Uncommitted)
		return false
	}
	out, complete := &c.output, p.Finish.Complete()
	c.withheld, out.largest = c.withheld-part.size, max(out.largest, part.size)
	if c.stream && (part.size > 0 || c.begun && p.Finish != wire.Open) {
		c.begun = true
		if len(receipt) > 0 {
			start := openai.ReceiptComment
			if p.Finish == wire.Open && !c.EveryRelease {
				start = openai.InterimComment
			}
			c.comment(openai.AppendReceipt(make([]byte, 0, receiptSize), start, receipt))
		}
	} else if complete {
		out.receipt = string(receipt)
		if c.meter != nil {
			out.usage = c.meter.total
		}
	}
	c.withheld -= part.closing
	if p.Finish != wire.Open && !complete {
		c.fail(errorFor(p.Finish, c.begun))
	} else if len(out.body) > c.withheld {
		c.ended, out.last = complete, complete
		c.wake()
	}
	return true
}

// comment puts a comment after all that has been sent. The caller holds c.mu.
func (c *Call) comment(text []byte) {
	if len(text) > 0 {
		c.output.body = slices.Insert(c.output.body, len(c.output.body)-c.withheld, text...)
		c.charge()
	}
}

// SendInterim gives a stream that has begun the result of ReceiptSoFar, and leaves it open.
func (c *Call) SendInterim() {
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.ended {
		c.comment(openai.AppendReceipt(nil, openai.InterimComment, c.ReceiptSoFar()))
		c.wake()
	}
}

// KeepAlive sends a stream a comment, so that no client or proxy takes it for dead. The headers go with the first, so
// from then on a refusal is an error event.
func (c *Call) KeepAlive() {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.stream && !c.ended {
		c.keptAlive = true
		c.comment([]byte(openai.KeepAlive))
		c.wake()
	}
}

// unread returns how much has been sent and not taken, beyond the largest part. The caller holds c.mu.
func (c *Call) unread() int { return len(c.output.body) - c.withheld - c.output.largest }

// Streamed reports whether the client gets each release as it comes.
func (c *Call) Streamed() bool { return c.stream }

// Backlogged reports whether several releases are waiting for the connection. A backend that holds the text anyway should then
// release no more for now.
func (c *Call) Backlogged() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.unread() > 4<<10
}

// Behind reports whether the client reads more slowly than its answer comes. Unlike Backlogged, it also asks the kernel.
func (c *Call) Behind() bool { return c.Backlogged() || c.socket != nil && c.socket.isBehind(16<<10) }

// cut ends the call with an error, and cancels it in the backend. The caller holds c.mu.
func (c *Call) cut(e *openai.Error, why wire.FinishReason) {
	c.breakOff(e)
	c.cutFor = why
	if c.cancel != nil {
		go c.cancel(why)
	}
}

// Fail ends the call with an error. The client gets an error status if no text has been sent yet, and
// otherwise a receipt for that text and an error event.
func (c *Call) Fail(err error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.ended {
		c.breakOff(clientError(err))
	}
}

// breakOff is Fail for a caller that holds c.mu.
func (c *Call) breakOff(e *openai.Error) {
	if c.begun && !c.EveryRelease && c.ReceiptSoFar != nil {
		c.comment(openai.AppendReceipt(nil, openai.ReceiptComment, c.ReceiptSoFar()))
	}
	c.fail(e)
}

// fail ends the call with an error, after any text has had its receipt. The caller holds c.mu.
func (c *Call) fail(e *openai.Error) {
	if e == openai.EngineErrors[wire.ContextTooLong] {
		e = openai.ContextTooLong(c.context)
	}
	out := &c.output
	out.body, c.withheld = out.body[:len(out.body)-c.withheld], 0
	if c.begun || c.keptAlive {
		out.body = c.encoder.Failure(out.body, e)
	} else {
		out.refusal = e
	}
	c.ended, out.last = true, true
	c.wake()
}

// take removes and returns the output that is waiting to be sent. Its body may reuse the memory of reused, which the
// call does not keep. So one buffer, which stays in the cache, can serve many calls.
func (c *Call) take(reused []byte) output {
	c.mu.Lock()
	defer c.mu.Unlock()
	out := c.output
	out.leases = c.Leases
	taken := len(out.body) - c.withheld
	if cap(out.body) > 4<<10 && c.withheld == 0 { // an open stream should not hold a large buffer
		c.output = output{}
		return out
	}
	body := out.body
	out.body = append(reused[:0], body[:taken]...)
	if c.withheld <= 4<<10 {
		c.output = output{body: body[:copy(body, body[taken:])]}
	} else {
		c.output = output{body: body[taken:]} // To move so much at each take would be quadratic.
	}
	return out
}

// started stores the cancel function that the backend's Start returned, and calls it if the call has been cut.
func (c *Call) started(cancel func(wire.FinishReason)) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.cancel = cancel
	if c.cutFor != wire.Open {
		go cancel(c.cutFor)
	}
}

// abandon ends a call whose client can receive nothing more, and cancels it in the backend. It does nothing
// if the call has already ended, and must not be called before started.
func (c *Call) abandon(why wire.FinishReason) {
	c.mu.Lock()
	live := !c.ended
	if live {
		c.ended, c.withheld, c.output = true, 0, output{last: true}
		c.wake()
	}
	c.mu.Unlock()
	if live {
		c.cancel(why)
	}
}
