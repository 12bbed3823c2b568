package retention

import (
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tapseal/tapseal/audit"
	"github.com/tapseal/tapseal/internal/canon"
	"github.com/tapseal/tapseal/internal/operator/shard"
	"github.com/tapseal/tapseal/link"
)

const (
	// blockSize is how much of a large request goes into one block.
	blockSize = 256 << 10
	// bulkSize is the prompt size from which a request is retained on its own.
	bulkSize = 64 << 10
	// sizePerExchange stretches a segment of frames for each open exchange, which
	// costs it a saved transcript of about a hundred bytes.
	sizePerExchange = 1024
	// ownTablesSize is the size from which a column is worth its own entropy tables.
	ownTablesSize = 512
)

var errClosed = errors.New("the writer is closed")

// Writer retains one connection's requests and frames. Its methods compute, but
// never wait for a vault. Once a write has failed, all later ones fail, and the
// gateway must drop the connection.
type Writer struct {
	client   *Client
	conn     link.ConnID
	sequence sequence
	bound    atomic.Uint64 // above every exchange number so far
	used     atomic.Int64  // the tick of the last call
	closed   chan struct{}

	// requestsMu guards the next group. It may be taken while framesMu is held.
	requestsMu    sync.Mutex
	requests      *requestSegment
	requestLimits limitChooser
	requestBlock  uint64 // the next to be cut
	bulkBlock     uint64
	arrived       []*exchange       // since the last frame
	compressing   []<-chan struct{} // blocks cut since the last frame

	framesMu    sync.Mutex
	frames      *segment
	frameLimits limitChooser
	framed      uint64 // above every exchange number in a frame so far
	open        map[uint64]*exchange
	encoder     frameEncoder
	saved       []byte
	unhashed    []*exchange  // that the frame being written leaves open, in its order
	dueCopies   []*copyBlock // that the frame being written has started
	copyStart   uint64       // of the next segment of copies
	copyLimit   uint64       // above every exchange number that has a copy

	copyingMu sync.Mutex // held by the goroutine that is writing copies
}

// exchange is what a writer remembers of an open exchange.
type exchange struct {
	number   uint64
	at       origin        // its request, then its latest frame; zero if it was not retained
	retained *Confirmation // of a large request

	segments int         // of frames that it has a piece in, not counting the latest
	copy     *answerCopy // nil until it has lasted long enough to need one

	once       sync.Once
	request    *link.Exchange // until it is hashed
	transcript *link.Transcript
}

// hashes returns the transcript, which an exchange that ends in its first piece never needs.
func (x *exchange) hashes(a *audit.Accord) *link.Transcript {
	x.once.Do(func() { x.transcript, x.request = link.NewTranscript(a, x.request), nil })
	return x.transcript
}

// Writer returns the writer for a connection, which must have no other, ever.
func (c *Client) Writer(conn link.ConnID) *Writer {
	w := &Writer{client: c, conn: conn, open: map[uint64]*exchange{}, closed: make(chan struct{})}
	go w.endWhenIdle()
	return w
}

// Request retains a request, which must not change afterwards. It must come before
// any frame with a piece of it, and that frame's confirmation covers it.
//
// The result is usually nil. Otherwise the gateway must refuse the request if the
// result fails, and should not start it sooner: a large request is retained on the
// side, and its first frame, and so all later ones, would wait for it.
func (w *Writer) Request(request *link.Exchange) (retained *Confirmation) {
	w.requestsMu.Lock()
	defer w.requestsMu.Unlock()
	if w.isClosed() {
		return nil
	}
	w.used.Store(w.client.now.Load())
	if s := w.requests; s != nil && (request.Number >= s.limit || !s.pending && s.shouldEnd(w.client, 0)) {
		w.endRequests()
	}
	w.bound.Store(max(w.bound.Load(), request.Number+1))
	x := &exchange{number: request.Number, request: request}
	w.arrived = append(w.arrived, x)
	if err := w.client.Err(); err != nil {
		return resolvedWith(err)
	}
	w.client.textBytes.Add(int64(len(request.Prompt)))
	if len(request.Prompt) >= bulkSize {
		return w.bulk(x)
	}

	if w.requests == nil {
		w.requests = newRequestSegment(w.client.beginSegment(w.segmentName(shard.Requests, w.requestBlock), w.requestLimits.next(w.bound.Load())))
	}
	x.at = origin{Kind: shard.Requests, Block: w.requestBlock}
	w.requests.add(request)
	if w.requests.full() {
		w.endRequests()
	}
	return nil
}

func (w *Writer) segmentName(kind shard.Kind, start uint64) shard.Segment {
	return shard.Segment{Stream: shard.Stream{Conn: w.conn, Kind: kind}, Start: start}
}

func (w *Writer) flushRequests() {
	if w.requests.pending {
		w.compressing = append(w.compressing, w.requests.flushBlock(w.sequence.add()))
		w.requestBlock++
	}
}

func (w *Writer) endRequests() {
	w.flushRequests()
	w.requests.end(w.bound.Load())
	w.requests = nil
}

// bulk retains a large request as a segment of its own. It goes out block by
// block as it is compressed, so other blocks pass between them.
func (w *Writer) bulk(x *exchange) *Confirmation {
	request, name, limit := x.request, w.segmentName(shard.Bulk, w.bulkBlock), w.bound.Load()
	var own sequence
	confs := make([]*Confirmation, (len(request.Prompt)+blockSize-1)/blockSize)
	for i := range confs {
		confs[i] = own.add()
	}
	w.bulkBlock += uint64(len(confs))
	x.at, x.retained = origin{Kind: shard.Bulk, Block: w.bulkBlock - 1}, confs[len(confs)-1]
	go func() {
		x.hashes(w.client.self.Accord())
		s := w.client.beginSegment(name, limit)
		defer s.end(limit)
		rest := shard.AppendField(nil, canon.Encode(request.Code))
		for i, conf := range confs {
			n := len(rest) / (len(confs) - i)
			s.write(rest[:n])
			s.flushBlock(conf)
			w.client.flush()
			rest = rest[n:]
		}
	}()
	return x.retained
}

// Frame retains a frame, and keeps none of its memory. The result succeeds once
// the frame, those before it and their requests are safe.
//
// A frame that only ends exchanges that had no output can never be drawn. It is
// confirmed at once, so a gateway can refuse requests while it has no vaults.
func (w *Writer) Frame(f *link.Frame) *Confirmation {
	w.framesMu.Lock()
	defer w.framesMu.Unlock()
	if w.isClosed() {
		return resolvedWith(errClosed)
	}
	w.used.Store(w.client.now.Load())
	openExchanges := len(w.open) // those that arrive now would cost a new segment nothing
	w.admitArrived()
	if !slices.ContainsFunc(f.Pieces, w.hasOutput) {
		for i := range f.Pieces {
			delete(w.open, f.Pieces[i].Exchange)
		}
		return resolvedWith(nil)
	}

	defer w.writeCopies()
	defer w.hash(f) // after the shards have left: only a later segment needs it
	defer w.client.beginFrame()()
	bound := w.bound.Load()
	if s := w.frames; s != nil && (f.Number != s.header.Block || bound > s.limit || s.shouldEnd(w.client, sizePerExchange*openExchanges)) {
		w.endFrames()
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
	conf, requests := w.sequenceFrame(requestBlocks)
	if w.frames == nil {
		w.frames = w.client.beginSegment(w.segmentName(shard.Frames, start), w.frameLimits.next(bound))
	}
	w.frames.frame(&w.encoder.columns)
	w.client.textBytes.Add(int64(len(w.encoder.columns[textColumn])))
	w.frames.flushBlock(conf)
	for _, queued := range requests {
		<-queued
	}
	return conf
}

func (w *Writer) admitArrived() {
	w.requestsMu.Lock()
	defer w.requestsMu.Unlock()
	for _, x := range w.arrived {
		w.open[x.number] = x
	}
	w.arrived = slices.Delete(w.arrived, 0, len(w.arrived))
}

// hasOutput reports whether p's exchange has output, or may yet.
func (w *Writer) hasOutput(p link.Piece) bool {
	if len(p.Text) > 0 || p.Finish == audit.Open {
		return true
	}
	x := w.open[p.Exchange]
	return x != nil && x.at.Kind == shard.Frames && x.at.Block > 0
}

// encode fills the columns with a frame of the segment that begins at start, and
// returns how many blocks of requests it needs.
func (w *Writer) encode(f *link.Frame, start uint64) (requestBlocks uint64, err error) {
	accord := w.client.self.Accord()
	w.encoder.reset()
	for i := range f.Pieces {
		p := &f.Pieces[i]
		x := w.open[p.Exchange]
		if x == nil {
			return 0, errors.New("a frame has a piece of an exchange that is not open")
		}
		if err := p.Check(); err != nil {
			return 0, err
		}
		if !w.hasOutput(*p) {
			x.at = origin{} // it is never opened, so its leaf can do with its transcript
		} else if x.at.Kind == shard.Frames && x.at.Block == 0 {
			return 0, errors.New("a frame has output for a request that was not retained")
		}
		from := &x.at
		switch {
		case x.at.Kind == shard.Requests:
			requestBlocks = max(requestBlocks, x.at.Block+1)
		case x.at.Kind == shard.Bulk:
			w.sequence.after(x.retained)
		case x.at.Block < start:
			w.saved = canon.Append(w.saved[:0], x.hashes(accord).Code)
			from.Transcript, from.Copy = w.saved, w.advanceCopy(x, p)
		default:
			from = nil
		}
		w.encoder.add(p, from)
		w.framed = max(w.framed, p.Exchange+1)
		x.at = origin{Kind: shard.Frames, Block: f.Number}
		if p.Finish == audit.Open {
			w.unhashed = append(w.unhashed, x)
		} else {
			delete(w.open, p.Exchange)
		}
	}
	w.encoder.endRun()
	return requestBlocks, nil
}

// sequenceFrame gives a frame its place in the order, after that many blocks of requests, and returns what to
// wait on until all blocks before it are queued. These are one step: a block that came between
// them would miss the frame's flush, and hold up its confirmation for a whole round.
func (w *Writer) sequenceFrame(requestBlocks uint64) (conf *Confirmation, requests []<-chan struct{}) {
	w.requestsMu.Lock()
	defer w.requestsMu.Unlock()
	if requestBlocks > w.requestBlock {
		w.flushRequests()
		if w.requests.shouldEnd(w.client, 0) {
			w.endRequests()
		}
	}
	requests, w.compressing = w.compressing, nil
	return w.sequence.add(), requests
}

// hash adds the pieces that were just encoded to their transcripts, and to the copies of long answers.
func (w *Writer) hash(f *link.Frame) {
	accord, rest := w.client.self.Accord(), w.unhashed
	for i := 0; len(rest) > 0; i++ {
		if p := &f.Pieces[i]; p.Finish == audit.Open {
			x := rest[0]
			x.hashes(accord).Add(p)
			if x.copy != nil {
				x.copy.pending.Extend(p)
			}
			rest = rest[1:]
		}
	}
	w.unhashed = slices.Delete(w.unhashed, 0, len(w.unhashed))
}

func (w *Writer) endFrames() {
	w.frames.end(w.framed)
	w.frames = nil
}

// endWhenIdle lets the vaults drop everything once a connection has gone quiet.
func (w *Writer) endWhenIdle() {
	ticker := time.NewTicker(tick)
	defer ticker.Stop()
	for {
		select {
		case <-w.closed:
			return
		case <-ticker.C:
			if w.client.now.Load()-w.used.Load() > idleTicks {
				w.endSegments(func() {})
			}
		}
	}
}

func (w *Writer) endSegments(andThen func()) {
	w.framesMu.Lock()
	defer w.framesMu.Unlock()
	w.requestsMu.Lock()
	defer w.requestsMu.Unlock()
	if w.requests != nil {
		w.endRequests()
	}
	if w.frames != nil {
		w.endFrames()
	}
	andThen()
}

// Close ends the writer. Confirmations already given still settle.
func (w *Writer) Close() {
	w.endSegments(func() {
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
