// Package answer turns the pieces of an answer into the bytes of its client's response, and holds those bytes until
// they may be sent.
//
// A tap commits the very bytes that a client will get, so it writes in two steps. [Writer.Encode] (encode.go) makes a
// [Part], which its caller keeps. [Writer.Send] gives that part to the server, once it is committed. Package api sees
// only the second step, so the code that writes to clients never holds an uncommitted byte.
package answer

import (
	"errors"
	"sync"

	"github.com/tapseal/tapseal/core/api"
	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/nonblock"
	"github.com/tapseal/tapseal/core/openai"
	"github.com/tapseal/tapseal/core/wire"
)

// A client is what a Writer needs of an [api.Call].
type client interface {
	Write(*api.Part) bool
	Flush()
	Ended() bool
	Unread() int
	Fits(holds, more int) bool
	Charge(holds int)
	Charged() int
	Refund(charged int)
	ShortOfMemory() bool
	Cut(wire.FinishReason)
}

// A Writer writes the response to one call. Its methods are safe for concurrent use. They never wait for the client,
// and do nothing once the response has ended.
type Writer struct {
	// At a real model's pace nearly every piece is one token, for a call that is no longer in the processor's cache.
	// So the fields that such a piece uses are kept together, in this first group.
	mu           sync.Mutex
	client       client
	encoder      openai.Encoder // nil once the response has ended
	stream       bool
	everyRelease bool
	embeds       bool   // see [link.Embeds]
	bound        bool   // Bind has been called
	begun        bool   // some of a stream's events have been sent
	keptAlive    bool   // a keep-alive has been sent; as with begun, it is then too late for an error status
	context      uint32 // the model's, in tokens
	withheld     int    // bytes in parts that have been encoded, and not yet sent
	backendHolds int    // see Hold
	meter        *meter
	keeper       *openai.ResponsesEncoder // the encoder, if it is one that keeps the text
	progress
	chat     *openai.ChatEncoder // the encoder of a chat's stream, which stays small
	sent     link.Sent
	preamble wire.Hash

	needsEvents bool // some of its keep-alives must be events
	hasImages   bool
	keepAlives  uint8 // how many it has had, modulo 256

	// Receipts, if it is set during the backend's Start, is asked for a receipt when a stream that lacks
	// EveryRelease ends with an error.
	Receipts Receipts
}

// Receipts gives the receipts of a stream that has had none for its latest text.
type Receipts interface {
	// ReceiptSoFar returns a receipt for the text of the last Send that reported true. Any goroutine may call it,
	// under the Writer's lock.
	ReceiptSoFar() []byte
	// Forget says, under that lock, that no more will be asked for.
	Forget()
}

// New returns the writer of a call's response. Only the backend's Start may call it.
func New(call *api.Call) *Writer {
	w := new(Writer)
	w.Init(call)
	return w
}

// Init is New, for a zero Writer that is part of something larger.
func (w *Writer) Init(call *api.Call) {
	q := call.Parsed
	w.client, w.encoder, w.context = call, call.Dialect.NewEncoder(q, call.Salt), call.Model.Context
	w.stream, w.everyRelease, w.embeds = q.Stream, call.EveryRelease, link.Embeds(q.Prompt)
	w.needsEvents = q.FromCodex() && !call.EveryRelease // A client that checks receipts takes only the comment.
	w.hasImages = q.HasImages()
	if call.Metered {
		w.meter = &meter{id: openai.IDOf(call.Salt), model: call.Model.Name}
	}
	if w.stream {
		w.chat, _ = w.encoder.(*openai.ChatEncoder)
	}
	w.keeper, _ = w.encoder.(*openai.ResponsesEncoder)
	if w.keeper != nil {
		call.Repeats = w.keeper.Kept
	} else if q.Task.Kind == link.Rerank {
		call.Repeats = len(call.Body)
	}
	call.Source = w
}

// Send gives the client the oldest part that it lacks, which was encoded from p. If p's finish reason is not complete,
// the tap may have replaced it since with one of its own. The caller must then flush the server's [api.Writers].
//
// Any finish reason except [wire.Open] ends the call. With Stop or Length the client gets a complete
// answer. With any other reason it gets an error: after the text, if the answer is streamed, and instead of
// the text if it is not.
//
// The receipt is the tap's proof that the response so far was recorded, as [wire.Receipt.Append] encodes it.
// The last part must have one, as must all if EveryRelease is set. Any other may, which is sent as an interim
// receipt if the answer is streamed.
//
// Send reports whether the client was still there to take the part. If so, and a stream goes on, it calls cover,
// which must bring ReceiptSoFar up to date. Nothing can cut the call between the two. cover may be nil.
func (w *Writer) Send(part *Part, p *link.Piece, receipt []byte, cover func()) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	sent := w.send(part, p, receipt)
	if sent && w.stream && p.Finish == wire.Open && cover != nil {
		cover()
	}
	return sent
}

// A workspace has memory for what the server copies as soon as it has been made.
type workspace struct {
	bytes []byte
	part  api.Part
}

var workspaces = sync.Pool{New: func() any { return new(workspace) }}

// Release encodes, sends and flushes a piece, for a backend that commits nothing.
func (w *Writer) Release(p *link.Piece, receipt []byte) bool {
	arena := workspaces.Get().(*workspace)
	defer workspaces.Put(arena)
	defer w.client.Flush()
	w.mu.Lock()
	defer w.mu.Unlock()
	var part Part
	arena.bytes = w.encode(nonblock.Emptied(arena.bytes), &part, p)
	return w.send(&part, p, receipt)
}

// send is Send for a caller that holds w.mu.
func (w *Writer) send(part *Part, p *link.Piece, receipt []byte) bool {
	w.backendHolds = max(0, w.backendHolds-len(p.Text))
	switch {
	case w.ended():
		return false
	case w.client.Unread() > wire.SmallBody && w.client.ShortOfMemory():
		w.cut(openai.ErrSlow, wire.SlowReader)
		return false
	case part.noRoom:
		w.cut(openai.ErrUnavailable, wire.Uncommitted)
		return false
	}
	complete, failed := p.Finish.Complete(), p.Finish != wire.Open && !p.Finish.Complete()
	w.withheld -= len(part.bytes)
	work := workspaces.Get().(*workspace)
	defer workspaces.Put(work)
	next := &work.part
	defer func() { *next = api.Part{} }()
	*next = api.Part{Body: part.bytes[:part.size], Closing: part.bytes[part.size:], Last: complete, Given: part.own}
	if w.stream && (part.size > 0 || w.begun && p.Finish != wire.Open) {
		w.begun = true
		if len(receipt) > 0 {
			start := openai.ReceiptComment
			if p.Finish == wire.Open && !w.everyRelease {
				start = openai.InterimComment
			}
			work.bytes = openai.AppendReceipt(work.bytes[:0], start, receipt)
			next.Comment = work.bytes
		}
	} else if complete {
		next.Receipt = receipt
		if m := w.meter; m != nil {
			next.Usage = openai.AppendUsage(nil, m.id, p.Usage, m.model, p.Cached)
		}
	}
	if failed {
		return w.fail(next, errorFor(p.Finish, w.begun))
	}
	return len(part.bytes) == 0 && !complete || w.write(next)
}

// write hands a part to the server, and reports whether the client was still there. The caller holds w.mu.
func (w *Writer) write(p *api.Part) bool {
	written := w.client.Write(p)
	w.client.Charge(w.holds())
	if p.Last || !written {
		w.free()
	}
	return written
}

func (w *Writer) ended() bool { return w.encoder == nil || w.client.Ended() }

// free lets go of all that the response holds, since the backend may keep the Writer for much longer. The caller holds w.mu.
func (w *Writer) free() {
	w.encoder, w.keeper, w.deferred, w.vectors = nil, nil, nil, nil
	if w.Receipts != nil {
		w.Receipts.Forget()
	}
}

// Locked calls f under the Writer's lock.
func (w *Writer) Locked(f func()) {
	w.mu.Lock()
	defer w.mu.Unlock()
	f()
}

// comment sends and flushes what text returns, unless the response has ended or is not streamed.
func (w *Writer) comment(text func() []byte) {
	defer w.client.Flush()
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.stream && !w.ended() {
		w.write(&api.Part{Comment: text()})
	}
}

// SendInterim gives a stream that has begun the result of ReceiptSoFar, and leaves it open.
func (w *Writer) SendInterim() {
	w.comment(func() []byte { return openai.AppendReceipt(nil, openai.InterimComment, w.Receipts.ReceiptSoFar()) })
}

// KeepAlive sends a stream a comment, so that no client or proxy takes it for dead. The headers go with the first, so
// from then on a refusal is an error event.
func (w *Writer) KeepAlive() {
	w.comment(func() []byte {
		w.keptAlive, w.keepAlives = true, w.keepAlives+1
		if w.needsEvents && !w.begun && w.keepAlives%16 == 0 { // every four minutes, and Codex waits for five
			return []byte(openai.KeepAliveEvent)
		}
		return []byte(openai.KeepAlive)
	})
}

// Fail ends the response with an error. The client gets an error status if no text has been sent yet, and
// otherwise a receipt for that text and an error event. It sees an [*openai.Error] as it is, and any other error as
// [openai.ErrUnavailable].
func (w *Writer) Fail(err error) {
	e, ok := errors.AsType[*openai.Error](err)
	if !ok {
		e = openai.ErrUnavailable
	}
	defer w.client.Flush()
	w.mu.Lock()
	defer w.mu.Unlock()
	if !w.ended() {
		w.breakOff(e)
	}
}

// Evict is for [api.Source].
func (w *Writer) Evict() {
	defer w.client.Flush()
	w.mu.Lock()
	defer w.mu.Unlock()
	if !w.ended() {
		w.cut(errorFor(wire.Overloaded, w.begun || w.keptAlive), wire.Uncommitted)
	}
}

// Drop is for [api.Source].
func (w *Writer) Drop() {
	drop := func() {
		w.free()
		w.mu.Unlock()
	}
	if w.mu.TryLock() {
		drop()
		return
	}
	go func() { // A large piece may be being encoded, and the caller has other clients.
		w.mu.Lock()
		drop()
	}()
}

// cut ends the response with an error, and has the server cancel the call. The caller holds w.mu.
func (w *Writer) cut(e *openai.Error, why wire.FinishReason) {
	if w.breakOff(e) {
		w.client.Cut(why)
	}
}

// breakOff is Fail for a caller that holds w.mu. It reports whether the client was still there.
func (w *Writer) breakOff(e *openai.Error) bool {
	last := new(api.Part)
	if w.begun && !w.everyRelease && w.Receipts != nil {
		last.Comment = openai.AppendReceipt(nil, openai.ReceiptComment, w.Receipts.ReceiptSoFar())
	}
	return w.fail(last, e)
}

// fail writes the last part, which has a receipt for any text, and ends the response with an error. The caller holds w.mu.
func (w *Writer) fail(last *api.Part, e *openai.Error) bool {
	if e == openai.EngineErrors[wire.ContextTooLong] {
		e = openai.ContextTooLong(w.context)
	} else if e == openai.EngineErrors[wire.Rejected] && w.hasImages && !w.begun {
		e = openai.ErrRejectedWithImages
	}
	if w.begun || w.keptAlive {
		last.Closing = w.encoder.Failure(nil, e)
	} else {
		last.Refusal = e
	}
	last.Last = true
	return w.write(last)
}

// errorFor returns the error for an answer that ended without being complete. begun says that some was sent.
func errorFor(reason wire.FinishReason, begun bool) *openai.Error {
	switch {
	case openai.EngineErrors[reason] != nil:
		return openai.EngineErrors[reason]
	case reason == wire.Overloaded && !begun:
		return openai.ErrOverloaded
	case reason == wire.OverAge:
		return openai.ErrOverAge
	}
	return openai.ErrUnavailable
}
