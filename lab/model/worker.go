package model

import (
	"math"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/wire"
)

// This file has the goroutines that generate tokens for an [Engine]. A worker holds some streams, which
// are also called the rows of its batch. In each step it generates one token for every row. A run is the
// tokens that a stream gets between two emissions. A paced worker holds each stream to Options.Pace
// tokens a second, to imitate a real model, and an unpaced worker goes as fast as it can.

const (
	// emitEvery is about how often a worker emits what it has generated.
	emitEvery = 2 * time.Millisecond

	// shortestRun is the fewest steps between two emissions of an unpaced worker. Steps take longer as a
	// batch grows, so without this minimum the pieces would shrink, and cost more for each token, just when
	// the load is highest.
	shortestRun = 16
)

// A stream is an exchange in progress. It belongs to one worker's goroutine, and other goroutines may only
// set cancelled.
type stream struct {
	exchange  *link.Exchange // until its prompt is read
	sequence  *Sequence      // from then on
	piece     link.Piece     // generated, and not yet emitted
	emit      func(*link.Piece)
	streamed  bool
	stepped   bool
	cancelled atomic.Bool

	retracesChoice bool // see catchUp
}

func (s *stream) begin(m *Model) {
	s.sequence, s.exchange = m.Begin(s.exchange), nil
}

// cut ends the answer early. An unstreamed answer then has no output, and a piece without output may have
// nothing but its finish reason.
func (s *stream) cut(reason wire.FinishReason) {
	if !s.streamed || len(s.piece.Text) == 0 {
		s.piece = link.Piece{Exchange: s.piece.Exchange}
	}
	s.piece.Finish = reason
}

// A worker is a goroutine that steps the batches of one model.
type worker struct {
	engine  *Engine
	model   *Model
	profile wire.Hash    // the digest of the model's profile
	load    atomic.Int64 // streams assigned to it and not yet ended
	unpaid  uint64       // operations that the CPU has done, and the hardware has not
	rested  bool         // it has had nothing to do for a while since it last paid

	mu    sync.Mutex
	inbox []*stream
	wake  chan struct{} // signalled after inbox grows
}

func (w *worker) enqueue(s *stream) {
	w.engine.waiting.Add(1)
	w.mu.Lock()
	w.inbox = append(w.inbox, s)
	w.mu.Unlock()
	select {
	case w.wake <- struct{}{}:
	default:
	}
}

// flush emits what a stream has generated, once the hardware has had the time to generate it.
func (w *worker) flush(s *stream) {
	w.pay()
	if s.piece.Finish == wire.Open && s.piece.Profile != (wire.Hash{}) {
		s.piece.PromptTokens = s.sequence.promptTokens
	}
	s.emit(&s.piece)
	s.piece = link.Piece{Exchange: s.piece.Exchange, Text: s.piece.Text[:0], Metadata: s.piece.Metadata[:0]}
}

// pay waits for the hardware to catch up with the CPU.
func (w *worker) pay() {
	if w.unpaid == 0 {
		return
	}
	var percent int64
	if w.engine.percent != nil && w.engine.hardware.Limited() {
		percent = w.engine.percent()
	}
	w.engine.hardware.Serve(w.unpaid, percent, !w.rested)
	w.unpaid, w.rested = 0, false
}

// sleep waits for a stream, and reports false if the engine has stopped instead.
func (w *worker) sleep() bool {
	select {
	case <-w.wake:
		return true
	case <-w.engine.stop:
		return false
	}
}

// join appends the streams in the inbox to rows, and gives each a buffer with room for run tokens.
func (w *worker) join(rows []*stream, run int) []*stream {
	n := len(rows)
	w.mu.Lock()
	rows = append(rows, w.inbox...)
	clear(w.inbox)
	w.inbox = w.inbox[:0]
	w.mu.Unlock()
	for _, s := range rows[n:] {
		if s.sequence == nil {
			s.begin(w.model)
		}
		w.unpaid += w.model.promptOperations(s.sequence.promptTokens)
		run := min(run, int(s.sequence.maxTokens))
		metadata := wire.MaxMetadata(uint32(run), 1)
		buffer := make([]byte, metadata+5*run)
		s.piece.Metadata, s.piece.Text = buffer[:0:metadata], buffer[metadata:][:0]
	}
	return rows
}

// step generates one token for each row, and returns the rows whose answers have not finished.
func (w *worker) step(rows []*stream) []*stream {
	closed, kept := w.engine.closed.Load(), rows[:0]
	for batch := range slices.Chunk(rows, MaxBatch) {
		class := classOf(len(batch))
		for _, s := range batch {
			if !s.stepped {
				s.stepped = true
				w.engine.waiting.Add(-1)
			}
			switch {
			case s.cancelled.Load():
				s.cut(wire.Cancelled)
			case closed:
				s.cut(wire.Aborted)
			default:
				s.sequence.step(&s.piece, class)
				w.unpaid += w.model.tokenOperations()
			}
			if s.piece.Finish != wire.Open {
				w.end(s)
				continue
			}
			if s.streamed && s.sequence.steps == 1 && len(s.piece.Text) > 0 {
				w.flush(s)
			}
			kept = append(kept, s)
		}
	}
	clear(rows[len(kept):])
	return kept
}

// stepFirst is like step, but leaves all rows but the first few waiting. See limitedBatch.
func (w *worker) stepFirst(rows []*stream) []*stream {
	n := limitedBatch
	for i := 0; !w.engine.hardware.Limited() && i < len(rows) && rows[i].sequence.steps >= longAnswer; i++ {
		n++
	}
	if len(rows) <= n {
		return w.step(rows)
	}
	kept := w.step(rows[:n])
	return slices.Delete(rows, len(kept), n)
}

// end emits a stream's last piece. It frees the stream's capacity first, so that a caller who sees that
// piece can start another exchange at once without being refused.
func (w *worker) end(s *stream) {
	w.pay()
	w.load.Add(-1)
	w.engine.streams.Add(-1)
	w.flush(s)
	w.engine.open.Done()
}

// emitRuns emits the new tokens of each streamed answer. An unstreamed answer waits until it ends.
func (w *worker) emitRuns(rows []*stream) {
	w.pay()
	for _, s := range rows {
		if s.streamed && len(s.piece.Text) > 0 {
			w.flush(s)
		}
	}
}

// run steps all of the worker's streams as fast as it can, until the engine stops.
func (w *worker) run() {
	var rows []*stream
	for w.sleep() {
		w.rested = true
		emitted := time.Now()
		for steps := 1; ; steps++ {
			if steps == 1 || len(w.wake) > 0 {
				select {
				case <-w.wake:
				default:
				}
				rows = w.join(rows, 256)
			}
			rows = w.stepFirst(rows)
			if len(rows) == 0 {
				break
			}
			if steps%shortestRun == 0 && (time.Since(emitted) >= emitEvery/2 || w.engine.hardware.Takes(w.unpaid) >= emitEvery) {
				w.emitRuns(rows)
				runtime.Gosched() // a goroutine that emit woke may be waiting for this processor
				emitted = time.Now()
			}
		}
	}
}

// A schedule holds streams to a pace. If all streams stepped at once, they would emit in bursts, and a new
// stream would wait up to a whole period for its first token. So the streams are divided into cohorts that
// take turns, about emitEvery apart, and a new stream joins the cohort whose turn is next.
//
// For example, at 20 tokens a second there are 25 cohorts, 2 ms apart, and each stream gets one token in
// each turn. All workers share an origin, so their turns fall at the same instants.
type schedule struct {
	origin  time.Time
	turn    time.Duration // from one cohort's turn to the next one's
	cohorts int64
	run     int // tokens for each stream in a turn
}

func newSchedule(pace float64, origin time.Time) schedule {
	pace = min(max(pace, 0.01), 1e6)
	run := math.Ceil(emitEvery.Seconds() * pace)
	cycle := time.Duration(run / pace * float64(time.Second))
	cohorts := max(1, cycle/emitEvery)
	return schedule{origin, cycle / cohorts, int64(cohorts), int(run)}
}

// catchUp retraces a choice of a resumed answer without the pace, and reports whether that has ended it. Only a choice's end shows
// where the next one's part of the metadata begins, so choices that ran together are retraced one by one.
func (w *worker) catchUp(s *stream) (ended bool) {
	for s.retracesChoice && int(s.sequence.steps) < len(s.sequence.retrace) {
		if len(w.step([]*stream{s})) == 0 {
			return true
		}
	}
	return false
}

// runPaced steps each cohort in its turn, until the engine stops. A cycle is one turn for every cohort. A
// worker that falls behind skips any whole cycles that it missed, and catches up on the remaining turns.
// After a skip, its streams are slower than the pace.
func (w *worker) runPaced(r schedule) {
	cohorts := make([][]*stream, r.cohorts)
	for w.sleep() {
		for turn := int64(time.Since(r.origin)/r.turn) + 1; w.load.Load() > 0; turn++ {
			now := time.Since(r.origin)
			if late := int64(now/r.turn) - turn; late > 0 {
				turn += late / r.cohorts * r.cohorts
			}
			time.Sleep(time.Duration(turn)*r.turn - now)
			w.rested = w.rested || time.Duration(turn)*r.turn > now

			rows := slices.DeleteFunc(w.join(cohorts[turn%r.cohorts], r.run), w.catchUp)
			for range r.run {
				rows = w.step(rows)
			}
			w.emitRuns(rows)
			cohorts[turn%r.cohorts] = rows
		}
	}
}
