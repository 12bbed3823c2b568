package retention

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tapseal/tapseal/core/canon"
	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/room"
	"github.com/tapseal/tapseal/core/sleep"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/internal/operator/chunk"
	"github.com/tapseal/tapseal/internal/operator/shard"
)

const (
	// A segment of frames does not end, unless it must, until it has sizePerExchange bytes for each open exchange.
	// Every segment saves the transcript of each exchange that continues in it. A transcript is the state of the
	// exchange's running hashes, and takes about a hundred bytes. So this keeps that overhead to about a tenth.
	sizePerExchange = 1024
	// To open a sample by byte, a vault needs the transcript of every exchange that has a piece in the sampled frame.
	// If the exchange began in the same segment, the vault would have to fetch and hash its request. At a real model's
	// pace, that can be thousands of requests. So while at least manyOpen exchanges are open, one that goes on beyond
	// its first piece has its transcript saved with that piece.
	manyOpen = 1024
	// MaxRequestSegments is the most segments of requests that the leaves of one frame need. Clients choose when their answers
	// begin and end, and a stall merges frames, so the pieces of a frame can have their requests in any number of segments. An
	// exchange that would exceed this limit has its transcript saved with its first piece, and so has every large request.
	MaxRequestSegments = 8
	// hashEvery is how many pieces of an answer gather before they are hashed together. A transcript is needed only when it is
	// saved, so most quick answers are never hashed here, and nor are their requests. The limit keeps the first frames of a
	// segment from having to hash all that the last segment held.
	hashEvery = 32
)

var errClosed = errors.New("the writer is closed")

// A Writer retains one connection's requests and frames. It is safe for concurrent use. Its methods compress and
// encode, but never wait for a vault.
//
// The blocks of frames and of ordinary requests share one [sequence], in which a write is confirmed only after all
// earlier ones. A frame is added to the sequence after the blocks that hold its requests, so its confirmation covers
// everything that is needed to open it. Once one write has failed, all later ones fail, and the gateway must drop the
// connection.
type Writer struct {
	client   *Client
	conn     link.ConnID
	sequence sequence
	bound    atomic.Uint64 // above every exchange number so far
	used     atomic.Int64  // the tick of the last call of Request or Frame
	first    atomic.Int32  // Client.position, as it was when the latest segment of frames ended
	closed   chan struct{}
	extents  extents
	lost     chan struct{} // see Lost

	lastFrame atomic.Pointer[Confirmation] // of the latest frame that was stored
	streaming atomic.Bool                  // that frame left exchanges open, and some still are

	// Locks are taken in the order framesMu, requestsMu, arrivalsMu. Each guards the fields of its group.
	arrivalsMu   sync.Mutex  // never held for long
	arrived      []*exchange // exchanges that have begun since the last frame, which will move them to open
	gathered     []*exchange // ordinary requests that are in no segment yet
	gatheredSize int
	bulkBlock    uint64 // the first block of the next large request

	requestsMu    sync.Mutex
	requests      *requestSegment // nil between segments
	requestLimits limitChooser
	requestBlock  uint64      // the number of the block of requests that is being filled
	requested     uint64      // above the number of every ordinary request so far
	adding        []*exchange // scratch space, which takes turns with gathered

	// framesMu also guards the exchanges in open.
	framesMu    sync.Mutex
	frames      *segment // nil between segments
	frameLimits limitChooser
	framed      uint64               // above every exchange number in a frame so far
	open        map[uint64]*exchange // The answer, at.Block and lastPiece of one that has a tail are out of date.
	padded      map[uint64]*exchange // see padded.go
	tails       tails
	encoder     frameEncoder
	unsaved     map[uint64]int  // how many exchanges have no saved transcript in this segment of frames, by their requests' segment
	saved       []byte          // scratch space for an encoded transcript
	inFrame     []*exchange     // scratch space for the exchange of each of a frame's pieces
	tailless    []int           // the positions of those of its pieces that no tail took
	fullTails   []uint64        // the exchanges whose tails it has nearly filled
	dueCopies   []*copyBlock    // the blocks of copies that the current frame has started
	copyStart   uint64          // the first block of the next segment of copies
	copyLimit   uint64          // above every exchange number that has a copy
	renewing    []*Confirmation // the writes of the renewal that is under way

	renewalBelow uint64 // the number of the latest renewal
	renewalBegan time.Time
	unrenewable  []uint64 // see Unrenewable

	copyingMu sync.Mutex // held by the goroutine that is writing copies
}

// An exchange is the writer's state for one open exchange.
type exchange struct {
	number uint64
	client room.Client
	// at locates the exchange's request at first, and later its latest frame. It is zero if the request was not
	// retained. Since shard.Frames is 0 and frames are numbered from 1, that reads as Kind == shard.Frames with Block
	// == 0.
	at       origin
	retained *Confirmation // set only for a large request or a renewal, which has a sequence of its own

	// rations.mu guards these.
	aside  int64 // the room that is set aside for its renewal
	stored int64 // by its latest large writes
	over   bool  // it has had its last piece, though its engine may not know yet

	packs    atomic.Pointer[[]*chunk.Pack] // see offerPacks
	answered atomic.Bool

	requestSegment uint64 // the first block of the segment that has its request, unless that is large
	unsaved        bool   // it counts in Writer.unsaved

	segments int         // how many segments of frames have a piece of it, not counting the latest
	copy     *answerCopy // nil until it has lasted long enough to need one

	request   *link.Exchange
	answer    link.Piece // its pieces so far, joined
	renewedAs uint64     // see renew.go
	lastPiece int64      // Client.now at its latest piece

	// For padded.go. The times are those of Client.now.
	arrived, paddedBy int64
	last              *link.Piece // nil until it has ended; answer lacks it

	once       sync.Once
	transcript *link.Transcript
	unhashed   int // how many of the pieces the transcript lacks
}

// add keeps a piece that leaves the exchange open, for its transcript, its copy and its renewal.
func (x *exchange) add(a *wire.Accord, p *link.Piece) {
	x.answer.Extend(p)
	x.unhashed++
	if x.unhashed == hashEvery {
		x.hashes(a)
	}
	if x.copy != nil {
		x.copy.pending.Extend(p)
	}
}

// isRetained reports whether the exchange's request has been written.
func (x *exchange) isRetained() bool { return x.at.Kind != shard.Frames || x.at.Block > 0 }

// size returns the bytes of the exchange's prompt and of its answer so far.
func (x *exchange) size() int {
	return len(x.request.Prompt) + len(x.answer.Text) + len(x.answer.Metadata)
}

// hashRequest begins the transcript, unless that has been done. It needs no lock.
func (x *exchange) hashRequest(a *wire.Accord) {
	x.once.Do(func() {
		if hashed := x.request.Hashed; hashed != nil {
			x.transcript = new(*hashed)
		} else {
			x.transcript = link.NewTranscript(a, x.request)
		}
	})
}

// hashes brings the exchange's transcript up to date, and returns it.
func (x *exchange) hashes(a *wire.Accord) *link.Transcript {
	x.hashRequest(a)
	if x.unhashed > 0 {
		rest, hashed := x.answer, x.transcript.Extent()
		rest.Text, rest.Metadata = rest.Text[hashed.Text:], rest.Metadata[hashed.Metadata:]
		x.transcript.Add(&rest)
		x.unhashed = 0
	}
	return x.transcript
}

// Writer returns the writer for a connection. A connection must never have a second writer, which would reuse its
// block numbers.
func (c *Client) Writer(conn link.ConnID) *Writer {
	w := &Writer{client: c, conn: conn, open: map[uint64]*exchange{}, unsaved: map[uint64]int{}, closed: make(chan struct{}), lost: make(chan struct{})}
	w.padded = map[uint64]*exchange{}
	w.extents.latest, w.sequence.extents = map[shard.Kind]shard.Extent{}, &w.extents
	w.first.Store(c.position())
	c.writers.Store(conn, w)
	go w.endWhenIdle()
	return w
}

// Request retains a request, which must not change afterwards. It must be called before any frame has a piece of the
// exchange. The confirmation of the first such frame then covers the request.
//
// The result is nil for an ordinary request. It is not nil for a large request, or when the vaults are refusing or
// behind. The gateway should then keep the answer out of frames until it has the result, and must refuse the request if
// that fails. A frame that came sooner would wait for the whole prompt to be stored, and so would every later one.
func (w *Writer) Request(request *link.Exchange) (retained *Confirmation) {
	w.arrivalsMu.Lock()
	defer w.arrivalsMu.Unlock()
	if w.isClosed() {
		return nil
	}
	if now := w.client.now.Load(); now-w.used.Swap(now) > idleTicks { // Both segments have ended.
		w.first.Store(w.client.position())
	}
	x, large, err := w.arrive(request, true)
	if err != nil {
		return resolvedWith(err)
	}
	w.client.textBytes.Add(int64(len(request.Prompt)))
	if large {
		return w.retainLarge(x)
	}
	w.gathered, w.gatheredSize = append(w.gathered, x), w.gatheredSize+len(request.Prompt)
	return nil
}

// RequestLater is like Request, for one that will probably get no output (see room.go). It stores nothing yet. Unless
// it returns an error, the gateway must call retain before any frame has output of the exchange, and treat the result
// like that of Request.
func (w *Writer) RequestLater(request *link.Exchange) (retain func() *Confirmation, _ error) {
	w.arrivalsMu.Lock()
	defer w.arrivalsMu.Unlock()
	w.client.doubtful.Add(1)
	x, _, err := w.arrive(request, false)
	return func() *Confirmation {
		w.framesMu.Lock()
		defer w.framesMu.Unlock()
		w.arrivalsMu.Lock()
		defer w.arrivalsMu.Unlock()
		if w.isClosed() {
			return resolvedWith(errClosed)
		}
		w.client.rations.open(x)
		w.client.textBytes.Add(int64(len(request.Prompt)))
		return w.retainLarge(x)
	}, err
}

// Refuse is in place of Request, for one that will get no output. It stores nothing.
func (w *Writer) Refuse(request *link.Exchange) {
	w.arrivalsMu.Lock()
	defer w.arrivalsMu.Unlock()
	w.newExchange(request)
}

// newExchange notes a request's arrival. The caller holds arrivalsMu.
func (w *Writer) newExchange(request *link.Exchange) *exchange {
	w.bound.Store(max(w.bound.Load(), request.Number+1))
	x := &exchange{number: request.Number, request: request, arrived: w.client.now.Load()}
	w.arrived = append(w.arrived, x)
	return x
}

// arrive opens an exchange, and returns an error if it must be refused. Otherwise, if charge is set, it charges the
// client for the prompt. The caller holds arrivalsMu.
func (w *Writer) arrive(request *link.Exchange, charge bool) (x *exchange, large bool, _ error) {
	x = w.newExchange(request)
	large, backlog := w.client.sizeUp(request)
	if err := cmp.Or(w.refusal(request), backlog); err != nil || request.Idle() {
		return x, large, err
	}
	x.client = w.ClientOf(request)
	if large && w.client.largeQueue.full(x.client) {
		return x, large, ErrBacklog
	}
	err := w.client.rations.admit(x, charge)
	if err != nil {
		w.client.overShare.Add(1)
	}
	return x, large, err
}

// refusal returns why the vaults cannot take a new request. While they are too few, a refusal would wait for them
// behind the connection's other answers, if it has any. The request may then as well be served. Few come, since the tap
// is told.
func (w *Writer) refusal(request *link.Exchange) error {
	err, last := w.client.Err(), w.lastFrame.Load()
	if request.Idle() {
		err = w.client.SeedErr()
	}
	if err == ErrTooFewVaults && last != nil && (last.Pending() || w.streaming.Load()) {
		return nil
	}
	return err
}

func (w *Writer) segmentName(kind shard.Kind, start uint64) shard.Segment {
	return shard.Segment{Stream: shard.Stream{Conn: w.conn, Kind: kind}, Start: start}
}

// Frame retains a frame. The caller may reuse the frame's memory once Frame returns. The result succeeds once the
// vaults have confirmed the frame, all earlier frames and their requests.
//
// A frame that only ends exchanges which had no output can never be drawn. It is not stored, and is confirmed at
// once, so that a gateway can refuse requests even while it has no vaults.
func (w *Writer) Frame(f *link.Frame) *Confirmation {
	defer w.EndFrame(f)
	defer w.client.Gather()()
	return w.BeginFrame(f)
}

// BeginFrame is the part of [Writer.Frame] that the vaults wait for, for a caller that sends several writers' shards
// together (see [Client.Gather]). It leaves the writer locked against other frames, until the caller passes f to EndFrame.
func (w *Writer) BeginFrame(f *link.Frame) *Confirmation {
	w.framesMu.Lock()
	if w.isClosed() {
		return resolvedWith(errClosed)
	}
	w.used.Store(w.client.now.Load())
	openExchanges := len(w.open) // Exchanges that begin in this frame need no saved transcript, so they do not count.
	w.admitArrived()
	if !slices.ContainsFunc(f.Pieces, w.hasOutput) {
		for i := range f.Pieces {
			w.client.rations.ended(w.open[f.Pieces[i].Exchange], 0)
			delete(w.open, f.Pieces[i].Exchange)
		}
		if len(w.open) == 0 {
			w.streaming.Store(false)
		}
		return resolvedWith(nil)
	}

	bound := w.bound.Load()
	if s := w.frames; s != nil {
		skippedFrame := f.Number != s.header.Block // A segment's blocks must be consecutive.
		if skippedFrame || bound > s.limit || s.shouldEnd(w.client, s.leastFrames(openExchanges)) {
			w.endFrames()
		}
	}
	start := f.Number
	if w.frames != nil {
		start = w.frames.header.Segment.Start
	}
	requestBlocks, err := w.encode(f, start)
	if err != nil {
		conf := w.sequence.add()
		conf.resolve(err)
		return conf
	}
	conf := w.sequenceFrame(requestBlocks)
	if w.frames == nil {
		p := w.client.placeFrom(int(w.first.Load()))
		w.frames = w.client.beginSegmentAt(p, w.segmentName(shard.Frames, start), w.frameLimits.next(bound))
	}
	w.frames.frame(&w.encoder)
	w.client.textBytes.Add(int64(len(w.encoder.columns[textColumn])))
	w.frames.flushBlock(conf)
	w.lastFrame.Store(conf)
	w.streaming.Store(len(w.open) > 0)
	return conf
}

// EndFrame does what only later frames need, and so can wait until the frame's shards have been sent.
func (w *Writer) EndFrame(f *link.Frame) {
	defer w.framesMu.Unlock()
	w.keepPieces(f)
	w.writeCopies()
}

// admitArrived moves the exchanges that have begun since the last frame to open, with their requests in segments. The caller
// holds framesMu.
func (w *Writer) admitArrived() {
	w.arrivalsMu.Lock()
	for _, x := range w.arrived {
		w.open[x.number] = x
	}
	w.arrived = slices.Delete(w.arrived, 0, len(w.arrived))
	w.arrivalsMu.Unlock()

	w.requestsMu.Lock()
	defer w.requestsMu.Unlock()
	w.addGathered()
}

// hasOutput reports whether p's exchange has had output, may still have some, or has results of idle work. Only such
// an exchange can be drawn.
func (w *Writer) hasOutput(p link.Piece) bool {
	if MayBeDrawn(&p) {
		return true
	}
	x := w.open[p.Exchange]
	return x != nil && x.answer.Size() > 0
}

// MayBeDrawn reports whether an exchange needs its request retained, if p is its first piece.
func MayBeDrawn(p *link.Piece) bool {
	return p.Size() > 0 || p.Finish == wire.Open || p.Finish == wire.Worked
}

// encode fills w.encoder with a frame of the segment that begins at frame start. It returns one more than the highest
// block of ordinary requests that the frame refers to, or 0 if it refers to none. The caller holds framesMu.
func (w *Writer) encode(f *link.Frame, start uint64) (requestBlocks uint64, err error) {
	w.encoder.reset()
	now, accord := w.client.now.Load(), w.client.self.Accord()
	if start == f.Number {
		clear(w.unsaved)
	}
	w.inFrame = slices.Delete(w.inFrame, 0, len(w.inFrame))
	var resumed []*tail       // whose transcripts this frame must save
	for i := range f.Pieces { // a loop of its own, so that its cache misses overlap
		if t := w.tails.of(f.Pieces[i].Exchange); t != nil {
			w.inFrame = append(w.inFrame, t.x)
			if t.frame < start {
				resumed = append(resumed, t)
			}
		} else {
			w.inFrame = append(w.inFrame, w.open[f.Pieces[i].Exchange])
		}
	}
	hashAll(accord, resumed)
	for i, x := range w.inFrame {
		p := &f.Pieces[i]
		if x == nil {
			return 0, errors.New("a frame has a piece of an exchange that is not open")
		}
		if t := w.tails.of(p.Exchange); t != nil && t.frame >= start && t.extend(p) {
			t.frame, t.lastPiece = f.Number, now
			if !t.fits(2, p) {
				w.fullTails = append(w.fullTails, p.Exchange)
			}
			w.encoder.add(p, nil)
			continue
		} else if t != nil {
			t.remove(accord)
		}
		if p.Finish != wire.Open && x.last == nil {
			w.client.rations.ended(x, int(x.answer.Size()+p.Size()))
		}
		if !w.hasOutput(*p) {
			// The exchange cannot be drawn, and its request may not have been retained. But a reader that opens
			// another piece of this frame needs the Merkle leaf of every piece. An empty origin makes the frame carry
			// the exchange's transcript, from which that leaf can be computed.
			x.at = origin{}
		} else if !x.isRetained() {
			return 0, errors.New("a frame has output for a request that was not retained")
		}
		if x.retained != nil && p.Size() > 0 && !x.answered.Load() {
			x.answered.Store(true)
			x.offerPacks(w.client.index)
		}
		from := &x.at
		switch {
		case x.at.Kind == shard.Requests:
			requestBlocks = max(requestBlocks, x.at.Block+1)
			crowded := p.Finish == wire.Open && len(w.open) >= manyOpen
			if crowded || w.unsaved[x.requestSegment] == 0 && len(w.unsaved) == MaxRequestSegments {
				from.Transcript = w.saveTranscript(x)
			} else {
				x.unsaved = true
				w.unsaved[x.requestSegment]++
			}
		case x.at.Kind == shard.Bulk:
			w.sequence.after(x.retained)
			from.Transcript = w.saveTranscript(x)
		case x.at.Block < start: // The previous piece is in an earlier segment.
			from.Transcript, x.unsaved = w.saveTranscript(x), false
			from.Copy = w.advanceCopy(x, p)
		default: // The previous piece is in this segment, so no origin is needed.
			from = nil
		}
		w.encoder.add(p, from)
		w.framed = max(w.framed, p.Exchange+1)
		x.at, x.lastPiece = origin{Kind: shard.Frames, Block: f.Number}, now
		w.tailless = append(w.tailless, i)
		if p.Finish != wire.Open {
			delete(w.open, p.Exchange)
			w.keepForPadding(x, p, now)
		}
	}
	for _, i := range w.tailless { // No later frame needs the request of an exchange that has ended.
		if x := w.inFrame[i]; x.unsaved && f.Pieces[i].Finish != wire.Open {
			w.unsaved[x.requestSegment]--
			if w.unsaved[x.requestSegment] == 0 {
				delete(w.unsaved, x.requestSegment)
			}
		}
	}
	return requestBlocks, nil
}

// keepPieces adds the pieces of the frame that was just encoded to the exchanges that stay open, and makes room in
// their tails. The caller holds framesMu.
func (w *Writer) keepPieces(f *link.Frame) {
	accord := w.client.self.Accord()
	for _, i := range w.tailless {
		if x, p := w.inFrame[i], &f.Pieces[i]; p.Finish == wire.Open {
			x.add(accord, p)
			w.tails.offer(x, p, len(w.open))
		}
	}
	for _, number := range w.fullTails {
		t := w.tails.of(number)
		t.empty(accord)
		t.x.hashes(accord) // while the text is in the cache
	}
	w.tailless, w.fullTails = w.tailless[:0], w.fullTails[:0]
}

// saveTranscript returns an exchange's transcript, packed. The next call overwrites it. The caller holds framesMu.
func (w *Writer) saveTranscript(x *exchange) []byte {
	w.saved = canon.Append(w.saved[:0], x.hashes(w.client.self.Accord()).Code)
	return packTranscript(w.saved)
}

// sequenceFrame adds a frame's confirmation to the sequence, after flushing the current block of requests if the
// frame needs it.
//
// A block of requests enters the sequence, and has its shards queued, under one hold of requestsMu. So the shards of every block
// before the frame are sent with the frame's at the latest.
func (w *Writer) sequenceFrame(requestBlocks uint64) *Confirmation {
	w.requestsMu.Lock()
	defer w.requestsMu.Unlock()
	if requestBlocks > w.requestBlock {
		w.flushRequests()
		if w.requests.shouldEnd(w.client, 0) {
			w.endRequests()
		}
	}
	return w.sequence.addBlock(w.framed)
}

func (w *Writer) endFrames() {
	w.frames.end(w.framed)
	w.frames = nil
	w.first.Store(w.client.position())
}

// endWhenIdle ends the segments of a connection that has gone quiet, so that the vaults can prune them.
func (w *Writer) endWhenIdle() {
	for {
		select {
		case <-w.closed:
			return
		case <-sleep.NextBeat(sleep.Tick):
			w.forgetPadded()
			if w.client.now.Load()-w.used.Load() > idleTicks {
				w.endSegments(func() {})
			}
		}
	}
}

// endSegments ends the current segments of requests and frames, and calls andThen while it still holds its locks.
func (w *Writer) endSegments(andThen func()) {
	w.framesMu.Lock()
	defer w.framesMu.Unlock()
	w.requestsMu.Lock()
	defer w.requestsMu.Unlock()
	w.addGathered()
	if w.requests != nil {
		w.endRequests()
	}
	if w.frames != nil {
		w.endFrames()
	}
	w.tails.removeAll(w.client.self.Accord())
	andThen()
}

// Close ends the writer. Confirmations that it has returned already still get their outcomes.
func (w *Writer) Close() {
	w.client.writers.CompareAndDelete(w.conn, w)
	w.client.note(w)
	w.endSegments(func() {
		w.arrivalsMu.Lock()
		defer w.arrivalsMu.Unlock()
		w.gathered, w.gatheredSize = nil, 0 // No frame can follow them.
		w.client.rations.abandon(maps.Values(w.open))
		w.client.rations.abandon(slices.Values(w.arrived))
		if !w.isClosed() {
			close(w.closed)
		}
	})
}

func (w *Writer) isClosed() bool {
	select {
	case <-w.closed:
		return true
	default:
		return false
	}
}
