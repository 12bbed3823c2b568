package engine

import (
	"sync"
	"time"
)

// This file has an overloaded server's clients refused at once. It tells overload from a burst, which is queued: only
// under overload does a line go on growing while it moves. Time is counted in requests that begin, so the rule is the
// same for a server of any speed.

const (
	// So many requests may always wait, or as many as the server begins in tolerableWait.
	alwaysWaiting = 16
	tolerableWait = 500 * time.Millisecond
	// A stretch lasts while a quarter of the line begins, and at least leastStretch requests. Overload is
	// growingStretches in a row, in each of which a quarter more came than began, and leastGrowth more in all.
	leastStretch     = 8
	growingStretches = 4
	leastGrowth      = 32
	// A client's requests may be a batch, whose workers start one by one. Until the last has started, nothing tells that from
	// overload. So batchPerSlot of them are let wait for each that the server runs at once, within these limits. The higher
	// bounds what that adds to the wait if a whole site's traffic has one key.
	batchPerSlot                = 32
	smallestBatch, largestBatch = 64, 256
)

// A line follows the clients' requests that a server has yet to begin. It is safe for concurrent use.
type line struct {
	mu       sync.Mutex
	waiting  int
	admitted int // of those. An exchange's later choices lengthen the wait, but are no sign of more clients.
	running  int // that have begun, and not yet ended
	motion       // since the line was last empty
}

type motion struct {
	least  time.Duration    // that any has waited, which is the time to read a prompt
	gaps   [2]time.Duration // between beginnings, in the last two stretches
	growth Trend            // over stretches
	batch  int              // the most requests that one client has had, as far as they may be a batch

	since         time.Time // when this stretch began
	length, begun int       // of the line then, and how many have begun since
	refused       bool
}

// join adds a request, unless it would wait too long. The caller calls begin at its first event, and leave at its end.
// own counts its client's requests. The line may be twice as long if those are few, and any length for an exchange
// that was admitted before.
func (l *line) join(timeout time.Duration, own int, admitted bool) (begin, leave func(), ok bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	ahead, limit := l.waiting, timeout
	if own <= fewOwn {
		ahead /= 2
	} else {
		l.batch = max(l.batch, min(own, max(smallestBatch, batchPerSlot*l.slots()), largestBatch))
	}
	if l.growth.Exceeds(growingStretches, leastGrowth) && l.waiting-l.admitted-l.batch >= alwaysWaiting {
		limit = tolerableWait
	}
	if !admitted && ahead >= alwaysWaiting && time.Duration(ahead)*min(l.gaps[0], l.gaps[1]) > l.least+limit {
		l.refused = true
		return nil, func() {}, false
	}
	l.waiting++
	if admitted {
		l.admitted++
	}
	joined, begun := time.Now(), false
	begin = func() {
		l.mu.Lock()
		defer l.mu.Unlock()
		if !begun {
			l.running, begun = l.running+1, true
			l.remove(joined, admitted, true)
		}
	}
	leave = func() {
		l.mu.Lock()
		defer l.mu.Unlock()
		if begun {
			l.running--
		} else {
			l.remove(joined, admitted, false)
		}
	}
	return begin, leave, true
}

// slots returns about how many requests the server works on at once: those that it has begun, or else as many as it begins in the
// time that one takes with no wait. The second is for a server whose time goes into reading prompts.
func (l *line) slots() int {
	reading := 0
	if gap := min(l.gaps[0], l.gaps[1]); gap > 0 {
		reading = int((l.least + gap/2) / gap)
	}
	return max(l.running, reading)
}

func (l *line) remove(joined time.Time, admitted, begun bool) {
	l.waiting--
	if admitted {
		l.admitted--
	}
	switch now := time.Now(); {
	case l.waiting == 0:
		l.motion = motion{}
	case !begun:
	case l.since.IsZero():
		l.least, l.since, l.length = now.Sub(joined), now, l.waiting
	default:
		l.least, l.begun = min(l.least, now.Sub(joined)), l.begun+1
		if l.begun >= max(leastStretch, l.length/4) {
			l.endStretch(now)
		}
	}
}

func (l *line) endStretch(now time.Time) {
	grew := l.waiting - l.length
	l.growth.Note(grew, l.refused || 4*grew >= l.begun)
	l.gaps = [2]time.Duration{now.Sub(l.since) / time.Duration(l.begun), l.gaps[0]}
	l.since, l.length, l.begun, l.refused = now, l.waiting, 0, false
}
