// Package backlog has the one rule by which every node refuses work: a queue may be as long as its server clears in a given time.
// It does no I/O, and has no timer. journal/one-queue.md has the measurements.
package backlog

import (
	"cmp"
	"math"
	"time"

	"github.com/tapseal/tapseal/core/room"
)

const (
	// Few may always wait. At low rates, chance alone makes such a queue.
	Few = 16
	// longestPause is for how long a server may stand still before that says something of its pace.
	longestPause = 2 * time.Second
)

// A Queue counts what has been admitted and has yet to begin, and says when to refuse more. Its owner keeps the work itself, and
// may serve it in any order. It is not safe for concurrent use.
//
// Its pace is how much has begun since the oldest joined, over that time. The server has had work for all of it, so that is its
// capacity. As much may wait as that pace clears in Burst, or in Target for as long as the queue keeps refusing.
type Queue struct {
	Target, Burst time.Duration
	Transit       time.Duration // of a wait, what may pass with the server idle; the owner sets the most, and it falls to the least wait
	Most          int           // the weight that may wait at any pace, and so while that is not known; 0 for no limit

	entries        []entry // oldest first
	first          Ticket  // of entries[0]
	length, weight int     // of those that are still there
	begun          int     // the weight of all that ever have

	moved    time.Time     // when one last began, or joined an empty queue
	worked   time.Duration // what clock returned then
	beat     time.Duration // the longest recent gap between beginnings, for a server that works in batches
	sample   time.Duration // the latest wait that says something of the next
	Distance time.Duration // what it takes with no wait, as for the news to come back; an owner that knows better sets it before Full
	pace     float64       // weight in a nanosecond; infinite if that is not known
	refusing time.Time     // until then
	surge    int           // the weight when anybody was last let in, less what has left since
}

// A Ticket stands for a place in a queue. The first is 0, and each is one more than the last.
type Ticket uint64

type entry struct {
	joined      time.Time
	worked      time.Duration
	begun       int
	weight      int
	short, gone bool
}

// clock returns for how long the server has worked. An unusual standstill counts for little, so that a server which pauses is
// not taken for a slow one.
func (q *Queue) clock(now time.Time) time.Duration {
	gap := max(now.Sub(q.moved), 0)
	return q.worked + max(min(gap, max(q.Target/4, 2*q.beat)), gap-longestPause)
}

// Full reports whether a newcomer should be refused. Modest clients have room beyond the limit, and beyond what a surge has left, so
// that it is the others who are.
func (q *Queue) Full(now time.Time, m room.Modesty) bool {
	if q.length < Few {
		q.surge = q.weight
		return false
	}
	oldest, wait := &q.entries[0], q.Burst
	if q.Refusing(now) {
		wait = q.Target
	}
	worked := q.clock(now) - oldest.worked
	switch pace := float64(q.begun-oldest.begun) / float64(max(worked, q.Target/2)); {
	case worked >= max(q.Target, q.Transit+q.Target/2)+2*q.beat:
		q.pace = pace
	case q.Refusing(now): // It is too early to call the server slower than it was.
		q.pace = max(q.pace, pace)
	default:
		q.pace = math.Inf(1)
	}
	if float64(q.weight) < q.limit(wait) {
		q.surge = q.weight
		return false
	}
	q.refusing = now.Add(q.Burst)
	limit := max(q.limit(q.Target), float64(Few*q.weight/q.length))
	return m == room.Ordinary || float64(q.weight) >= max(float64(q.surge), limit)+limit*float64(m)/2
}

// limit returns the weight that the server clears in some time, or in a little more than its distance.
func (q *Queue) limit(wait time.Duration) float64 {
	return min(q.pace*float64(max(wait, q.Distance+max(wait/4, q.beat), 2*q.beat)), float64(cmp.Or(q.Most, math.MaxInt)))
}

// Refusing reports whether the queue has just been found full, and so is being kept short.
func (q *Queue) Refusing(now time.Time) bool { return now.Before(q.refusing) }

// Overdue reports whether a client's work should be refused after all, by an owner that still can, since more than a burst is waiting.
// A sudden surge brings in that much before the pace is known.
func (q *Queue) Overdue(now time.Time, m room.Modesty) bool {
	return m == room.Ordinary && q.Refusing(now) && q.length > 2*Few && float64(q.weight) > q.limit(q.Burst+q.Target)
}

// Join adds work of some weight, such as 1 for a request, or its bytes. It does so even if the queue is full.
func (q *Queue) Join(now time.Time, weight int) Ticket {
	if q.length == 0 {
		q.moved = now
	}
	q.entries = append(q.entries, entry{joined: now, worked: q.clock(now), begun: q.begun, weight: weight, short: q.length == 0 || q.length < Few && q.Refusing(now)})
	q.length, q.weight = q.length+1, q.weight+weight
	return q.first + Ticket(len(q.entries)-1)
}

// Begin takes out work that the server has begun. It does nothing if that has left already.
func (q *Queue) Begin(now time.Time, t Ticket) {
	if e := q.find(t); e != nil {
		if worked := q.clock(now); now.After(q.moved) {
			q.worked, q.moved, q.beat = worked, now, max(min(worked-q.worked, q.Burst), q.beat-q.beat/8)
		}
		took := min(now.Sub(e.joined), q.Burst)
		if e.short { // One may have met a pause.
			q.Distance, q.sample = cmp.Or(q.sample, took), took
		}
		q.Distance, q.Transit, q.begun = min(q.Distance, took), min(q.Transit, took), q.begun+e.weight
		q.Drop(t)
	}
}

// Drop takes out work that was cancelled or has failed, which says nothing of the pace. It does nothing if that has left already.
func (q *Queue) Drop(t Ticket) {
	if e := q.find(t); e != nil {
		e.gone, q.length, q.weight, q.surge = true, q.length-1, q.weight-e.weight, q.surge-e.weight
	}
	for len(q.entries) > 0 && q.entries[0].gone {
		q.entries, q.first = q.entries[1:], q.first+1
	}
}

func (q *Queue) find(t Ticket) *entry {
	if i := t - q.first; i < Ticket(len(q.entries)) && !q.entries[i].gone {
		return &q.entries[i]
	}
	return nil
}

// Len returns how many wait.
func (q *Queue) Len() int { return q.length }

// Waited returns for how long the oldest has, or 0.
func (q *Queue) Waited(now time.Time) time.Duration {
	if q.length == 0 {
		return 0
	}
	return now.Sub(q.entries[0].joined)
}
