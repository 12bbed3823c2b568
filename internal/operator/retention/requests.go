package retention

import (
	"github.com/tapseal/tapseal/core/canon"
	"github.com/tapseal/tapseal/core/link"
)

// handOverSize is how many bytes of requests gather before they are handed to the compressing goroutine.
// A smaller amount is not worth waking the goroutine for, until a frame needs those requests. But a quiet gateway would
// wake it for nearly every request anyway, and so compresses each at once, while the engine works.
const handOverSize = 16 << 10

// A requestSegment wraps a [segment] of ordinary requests, so that it is compressed on a goroutine of its own.
// Prompts are most of what is retained, and a busy link has more of them than one core can compress. With a goroutine
// for each segment, one segment can still be compressing while the next ones fill.
//
// Writer.requestsMu guards the fields. Only the goroutine touches the underlying segment.
type requestSegment struct {
	segmentState                     // includes what the goroutine has yet to process
	start        uint64              // its first block
	first        int32               // Writer.first, at its start
	jobs         chan func(*segment) // run in order by the goroutine
	quiet        bool                // as the gateway was at its start

	gathered []*link.Exchange // not yet handed over
	handed   int              // the value of size at the last hand-over
	pending  bool             // a request has been added since the last block was flushed
}

// newRequestSegment starts the goroutine that owns s from now on.
func newRequestSegment(s *segment) *requestSegment {
	r := &requestSegment{segmentState: s.segmentState, start: s.header.Segment.Start, jobs: make(chan func(*segment), 2*segmentSize/handOverSize)}
	r.quiet = !s.client.busy.Load()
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
	if r.size-r.handed >= handOverSize || r.quiet {
		r.handOver((*segment).flushEncoder)
	}
}

// handOver has the goroutine compress the gathered requests, and then call andThen.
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

// flushBlock ends the current block. The returned channel is closed once the block's shards are queued.
func (r *requestSegment) flushBlock(conf *Confirmation) <-chan struct{} {
	queued := make(chan struct{})
	r.blocks, r.pending = r.blocks+1, false
	r.handOver(func(s *segment) {
		s.flushBlock(conf)
		close(queued)
	})
	return queued
}

// end ends the segment and its goroutine. The last block must have been flushed.
func (r *requestSegment) end(limit uint64) {
	r.jobs <- func(s *segment) { s.end(limit) }
	close(r.jobs)
}
