// Package backlog tells overload from a pause, by watching a queue of requests that have yet to begin.
//
// A newcomer's wait is predicted as the queue's length over the best rate at which it has lately moved. Overload begins
// when that exceeds the queue's MaxWait, and the queue has kept growing while it moved. A pause does not do that: its
// queue grows while it stands still, and then shrinks. During overload the queue is kept much shorter, since a longer
// one would serve no more requests. journal/admission.md has the measurements.
package backlog

import (
	"slices"
	"time"
)

const (
	// few requests may always wait. At low rates, chance alone makes such a queue.
	few = 16

	// MaxWait is divided into so many spans. Rates and growth are measured over a span, and during overload a
	// request is admitted only if it will wait for less than one.
	spans = 7
)

// A Queue follows the requests that wait for one server. It is not safe for concurrent use.
type Queue struct {
	MaxWait time.Duration

	joined []time.Time   // oldest first
	left   uint64        // how many have ever left
	moved  time.Time     // when some last did
	gap    time.Duration // since the time before
	delay  time.Duration // the least that any has taken, which is distance and not waiting

	span        span
	rates       [spans]float64 // requests a second, in the latest spans
	growth      int            // of a standing queue, in the latest run of spans in which it grew, less burst
	burst       int            // the most that it grew in one of those
	overloadEnd time.Time      // unless the queue still stands by then
}

// A span is the state of a queue when its current measurement began.
type span struct {
	began    time.Time
	left     uint64
	length   int
	standing bool
}

// Len returns how many requests are waiting.
func (q *Queue) Len() int { return len(q.joined) }

// Join adds a request.
func (q *Queue) Join(now time.Time) { q.joined = append(q.joined, now) }

// Advance notes that so many requests have begun or ended, of all that ever joined. Any number is safe.
func (q *Queue) Advance(now time.Time, total uint64) {
	n := min(total-min(total, q.left), uint64(len(q.joined)))
	if n == 0 {
		return
	}
	standing := len(q.joined) > int(n) && now.Sub(q.joined[n]) > q.delay+q.MaxWait/spans/2
	if took := now.Sub(q.joined[n-1]); q.left == 0 || took < q.delay {
		q.delay = max(took, 0)
	}
	q.joined, q.left, q.moved, q.gap = q.joined[n:], q.left+n, now, min(now.Sub(q.moved), q.MaxWait)
	if standing && now.Before(q.overloadEnd) {
		q.overloadEnd = now.Add(3 * q.MaxWait)
	}
	elapsed := now.Sub(q.span.began)
	if elapsed < q.MaxWait/spans {
		return
	}
	copy(q.rates[1:], q.rates[:])
	q.rates[0] = float64(q.left-q.span.left) / elapsed.Seconds()
	grew := len(q.joined) - q.span.length
	q.growth, q.burst = q.growth+min(grew, q.burst), max(grew, q.burst)
	if !q.span.standing || grew <= 0 {
		q.growth, q.burst = 0, 0
	}
	q.span = span{now, q.left, len(q.joined), standing}
}

// Refuses reports whether a new request would wait too long. A modest client, which holds much less than another, may
// join a queue of twice the length, so that it is the other who is refused.
func (q *Queue) Refuses(now time.Time, modest bool) bool {
	length := len(q.joined)
	if modest {
		length /= 2
	}
	if length < few {
		return false
	}
	wait := float64(length)/slices.Max(q.rates[:]) - q.delay.Seconds()
	if now.Before(q.overloadEnd) {
		return wait > (q.MaxWait/spans + q.gap).Seconds() // Requests that have begun count until the news comes.
	}
	if q.growth < few/4 || wait <= q.MaxWait.Seconds() {
		return false
	}
	q.overloadEnd = now.Add(3 * q.MaxWait)
	return true
}
