// Package backlog tells overload from a pause, by watching the queues of requests that have yet to begin.
//
// A newcomer's wait is predicted as a queue's length over the best rate at which it has lately moved. Overload begins
// when that exceeds maxWait, and the queue has kept growing while it moved. What a pause or a slow second has left
// behind does not count: see [Link]. During overload the queue is kept much shorter, since a longer one would serve no
// more requests. journal/admission.md has the measurements.
//
// unread.go does the same for the queue of the tap's own processors, and lag.go says which of several servers to avoid.
package backlog

import (
	"slices"
	"time"
)

const (
	// few requests may always wait. At low rates, chance alone makes such a queue.
	few = 16

	// Rates and growth are measured over a span, and during overload a request is admitted only if it will wait for
	// less than one.
	spanLength = 50 * time.Millisecond
	spans      = 5
	maxWait    = spans * spanLength

	maxPause = 1.25 // the most that a link's arrears can be, in seconds of its usual traffic
	margin   = 1.5  // on arrears, since more than usual may have arrived during a pause
)

// A Link is what the queues of one link share. Whichever node or client has been slow, the requests that it delayed are
// those by which the link has fallen short of its usual rate. A surge comes with no such shortfall.
type Link struct {
	moved       time.Time // when a request last left a queue
	usual       float64   // how many do so in a second, leaving out delays; a moving average
	stood       time.Time // when a queue was last found standing
	arrears     float64   // the shortfall
	overloadEnd time.Time // unless a queue still stands by then

	wait   time.Duration // a moving average of how long the oldest request of a queue has waited when it leaves
	unread unread
}

// Overloaded reports whether the link's queues are being kept short.
func (l *Link) Overloaded(now time.Time) bool { return now.Before(l.overloadEnd) }

// tightened returns a limit on a wait during overload. It is far lower for half a second after a queue was last found
// standing. Each request that waits needs a connection, and clients that run out of those queue where nobody can refuse.
// The lower limit cannot prolong itself, since on a noisy host it would be exceeded at any load.
func (l *Link) tightened(now time.Time, limit time.Duration) time.Duration {
	if l.overloadEnd.Sub(now) > 2*maxWait {
		return limit / 4
	}
	return limit
}

func (l *Link) advance(now time.Time, left float64, standing bool) {
	if now.Before(l.moved) { // Another queue's news has overtaken this.
		now = l.moved
	}
	elapsed := now.Sub(l.moved).Seconds()
	short := l.usual*elapsed - left
	l.moved, l.arrears = now, max(l.arrears+short, 0)
	if standing {
		l.stood = now
	}
	calm := now.Sub(l.stood) > spanLength && l.unread.since.IsZero() // on every connection
	if calm {
		l.arrears = max(l.arrears-left/16, 0) // so that chance does not add up
	}
	change := -short * min(1, spanLength.Seconds()/elapsed) // A pause counts as one span.
	switch excess := l.arrears - l.usual*maxPause; {
	case standing && l.Overloaded(now):
		l.overloadEnd, l.arrears = now.Add(time.Second), 0
	case calm && excess > 0: // The load has fallen.
		l.usual = max(l.usual-excess/2, 0)
	case calm && l.arrears > l.usual/8: // The clients or the tap may only be slow for a while.
		l.usual += change / 8
	case calm || l.arrears == 0:
		l.usual += change
	}
	l.arrears = min(l.arrears, l.usual*maxPause)
}

// A Queue follows the requests that wait for one server. The queues of a link are not safe for concurrent use.
type Queue struct {
	Link   *Link
	Gather time.Duration // for how long the server has asked that requests be kept from it, to come in batches

	joined []time.Time   // oldest first
	left   uint64        // how many have ever left
	moved  time.Time     // when some last did
	gap    time.Duration // since the time before
	delay  time.Duration // the least that any has taken, which is distance and not waiting

	span  span
	rates [spans]float64 // requests a second, in the latest spans
	trend Trend          // while it stands
	lag   lag
}

// A span is the state of a queue when its current measurement began.
type span struct {
	began    time.Time
	left     uint64
	length   int
	standing bool
	shed     bool // some may have left it unserved since
}

// Len returns how many requests are waiting.
func (q *Queue) Len() int { return len(q.joined) }

// Join adds a request.
func (q *Queue) Join(now time.Time) {
	q.joined = append(q.joined, now)
	q.Link.unread.joined++
}

// Advance notes that so many requests have begun or ended, of all that ever joined. Any number is safe.
func (q *Queue) Advance(now time.Time, total uint64) {
	n := min(total-min(total, q.left), uint64(len(q.joined)))
	if n == 0 {
		return
	}
	q.noteWait(now)
	standing := len(q.joined) > int(n) && now.Sub(q.joined[n]) > q.delay+spanLength/2
	// During overload a server refuses what has waited too long. That says nothing of how fast it serves.
	q.span.shed = q.span.shed || q.Link.Overloaded(now) && now.Sub(q.joined[0]) > q.delay+q.gap+2*spanLength
	if took := now.Sub(q.joined[n-1]); q.left == 0 || took < q.delay {
		q.delay = max(took, 0)
	}
	q.joined, q.left, q.moved, q.gap = q.joined[n:], q.left+n, now, min(now.Sub(q.moved), maxWait)
	q.Link.advance(now, float64(n), standing)
	elapsed := now.Sub(q.span.began)
	if elapsed < spanLength {
		return
	}
	copy(q.rates[1:], q.rates[:])
	q.rates[0] = float64(q.left-q.span.left) / elapsed.Seconds()
	if q.span.shed {
		q.rates[0] = min(q.rates[0], slices.Max(q.rates[1:]))
	}
	grew := len(q.joined) - q.span.length
	q.trend.Note(grew, q.span.standing && grew > 0)
	q.span = span{now, q.left, len(q.joined), standing, false}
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
	rate, l := slices.Max(q.rates[:]), q.Link
	if l.Overloaded(now) { // Requests that have begun count until the news comes.
		wait := l.tightened(now, spanLength)
		known := q.span.standing || now.Sub(q.joined[0]) > q.delay+spanLength/8 // or it may be far faster than its rate
		return known && float64(length) > rate*(wait+q.gap+q.delay).Seconds()
	}
	if !q.trend.Exceeds(2, few/4) || float64(length)-margin*l.arrears <= max(rate, l.usual)*(maxWait+q.delay).Seconds() {
		return false
	}
	l.overloadEnd = now.Add(time.Second)
	return true
}
