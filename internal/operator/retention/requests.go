package retention

import (
	"github.com/tapseal/tapseal/internal/canon"
	"github.com/tapseal/tapseal/link"
)

// handOverSize is how much of requests gathers before it is worth waking a goroutine
// for: one zstd block. Less than this is left to compress when a frame needs it.
const handOverSize = 64 << 10

// requestSegment is a segment of requests that is compressed on a goroutine of its own.
// Prompts are most of what is retained, and a busy link has more of them than one core can
// compress. This way a segment is still being worked on while the next ones fill.
type requestSegment struct {
	segmentState // runs ahead of the goroutine's own
	jobs         chan func(*segment)

	gathered []*link.Exchange // not yet handed over
	handed   int              // the size when some last were
	pending  bool             // a request has come since the last cut
}

func newRequestSegment(s *segment) *requestSegment {
	r := &requestSegment{segmentState: s.segmentState, jobs: make(chan func(*segment), 2*segmentSize/handOverSize)}
	go func() {
		for job := range r.jobs {
			job(s)
		}
	}()
	return r
}

func (r *requestSegment) add(x *link.Exchange) {
	const settings = 100 // about what an exchange takes besides its prompt
	r.gathered, r.pending = append(r.gathered, x), true
	r.size += settings + len(x.Prompt)
	if r.size-r.handed >= handOverSize {
		r.handOver(func(*segment) {})
	}
}

// handOver has the gathered requests written, and then calls andThen on the same goroutine.
func (r *requestSegment) handOver(andThen func(*segment)) {
	requests := r.gathered
	r.gathered, r.handed = nil, r.size
	r.jobs <- func(s *segment) {
		for _, x := range requests {
			s.encoded = canon.Append(s.encoded[:0], x.Code)
			s.field(s.encoded)
		}
		andThen(s)
	}
}

// flushBlock ends the block. The result is closed once its shards are queued.
func (r *requestSegment) flushBlock(conf *Confirmation) <-chan struct{} {
	queued := make(chan struct{})
	r.blocks, r.pending = r.blocks+1, false
	r.handOver(func(s *segment) {
		s.flushBlock(conf)
		close(queued)
	})
	return queued
}

// end follows the last cut.
func (r *requestSegment) end(limit uint64) {
	r.jobs <- func(s *segment) { s.end(limit) }
	close(r.jobs)
}
