// Package shedding is the limit that a tap once found for itself, from how long streamed requests waited for their first
// piece. It lost to a fixed rate, since it could begin only after a surge had done its harm, and took a busy host for
// a surge. See journal/overload.md.
//
// A tap called admits before it passed a request on, enqueue for a streamed request, and then answered or abandon. The
// tests run it against a simulated queue:
//
//	go test -v ./shedding
package shedding

import (
	"sync"
	"time"
)

// A gateway's capacity bounds memory, but a link that fills it makes every request wait for a
// second, and takes the processors and disks that other links share with it. So a tap that finds a standing queue on its
// link keeps that queue short, and refuses the rest at once.
//
// A queue is not always overload. One that a pause has left will drain, and one on a slow machine would be no shorter
// for refusing anything. So shedding is slow to begin, and quick to end.

const (
	// shedInterval is the period over which delays are measured, and after which the limit is adjusted.
	shedInterval = 50 * time.Millisecond

	// protectedRate is the requests a second that a link may always have. Shedding begins only while more than that
	// are being answered. So a light link never pays for a heavy one, and no slowness can close a link.
	protectedRate        = 2500
	protectedPerInterval = int(protectedRate * shedInterval / time.Second)

	// A queue stands during an interval if it delays every request by standingDelay. An overloaded link works in
	// bursts, so the queue is taken to have gone only once it has not stood for longestLull.
	standingDelay = 40 * time.Millisecond
	longestLull   = 200 * time.Millisecond
	// Shedding begins when a queue has stood for leastStanding without draining, and standingAnswers have passed through
	// it. So of the links that share a bottleneck, the busiest sheds first, and the others then have no need to.
	leastStanding   = 250 * time.Millisecond
	standingAnswers = 4000

	// It is a pause if requests wait for pauseLength and none is answered. Its backlog is given drainFactor times as
	// long to drain, up to longestDrain, which is enough for a link that is five sixths busy. A pause while a queue
	// stands gets no such allowance.
	pauseLength  = 100 * time.Millisecond
	drainFactor  = 5
	longestDrain = 5 * time.Second

	// While shedding, the limit is steered so that the link has targetQueue requests queueing, beyond those that would
	// be waiting anyway. A busier link reaches that at a shorter delay, and so gives way to lighter ones.
	targetQueue = 48
	leastLimit  = 16
	// Shedding ends when nothing has been refused for shedMemory.
	shedMemory = time.Second

	// baseDrift is how far the base delay may rise in an interval, so that it follows a path that has become slower.
	baseDrift = 50 * time.Microsecond
	// If a link sheds all that it may, or half of what it was answering, for futileIntervals, then the delay is not
	// its queue, but perhaps a slow disk. That delay becomes the base. If it has not even been falling, shedding ends.
	futileIntervals = 6
)

// A shedder decides which of a link's requests to refuse for overload. It reads no clock, and is safe for concurrent
// use. The zero value is ready to use.
//
// Its queue is the streamed requests that wait for their first piece. The wait of an unstreamed request depends on the
// length of its answer, and so says nothing. A real model takes long over a prompt even with no queue, and longer over
// some than others. So, as in CoDel, only an interval's shortest wait counts, and as in TCP Vegas, only by how much that
// exceeds the base delay, which is the shortest seen before.
type shedder struct {
	mu      sync.Mutex
	waiting int           // the length of the queue
	base    time.Duration // 0 until the first measurement
	current shedSample

	progress time.Time // the latest first piece, or when the queue last stopped being empty
	drained  time.Time // by when the backlog of the last pause should be gone
	standing standing

	limit       float64       // on waiting; 0 unless the link is shedding
	began       time.Time     // when the limit was imposed
	rateBefore  float64       // answers a second, before that
	futile      int           // consecutive intervals; see futileIntervals
	futileFrom  time.Duration // the shortest wait in the first of those
	lastRefusal time.Time
	refused     uint64
}

// A shedSample is what happened in one interval.
type shedSample struct {
	began              time.Time
	admitted, answered int // unstreamed requests count as admitted, but not as answered
	shortest, total    time.Duration
}

// standing describes the time since a queue began to stand. It is zero if none does.
type standing struct {
	length, lull time.Duration // lull is the end of length, in which the queue has not stood
	answered     int
	first, peak  time.Duration // of the intervals' queue delays
}

// admits reports whether a request may go on to a gateway.
func (s *shedder) admits(now time.Time) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.advance(now)
	if s.limit > 0 && float64(s.waiting) >= s.limit && s.current.admitted >= protectedPerInterval {
		s.lastRefusal = now
		s.refused++
		return false
	}
	s.current.admitted++
	return true
}

// enqueue notes that a streamed request has begun to wait. Either answered or abandon must follow.
func (s *shedder) enqueue(now time.Time) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.waiting == 0 {
		s.progress = now
	}
	s.waiting++
}

// abandon notes that a request has left the queue without an answer.
func (s *shedder) abandon() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.waiting--
}

// answered notes that a request has got its first piece, after waiting for so long.
func (s *shedder) answered(now time.Time, waited time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.advance(now)
	if pause := now.Sub(s.progress); pause >= pauseLength && s.standing.answered == 0 && now.After(s.drained) {
		s.drained = now.Add(min(drainFactor*pause, longestDrain))
	}
	s.progress = now
	s.waiting--
	c := &s.current
	if c.answered == 0 || waited < c.shortest {
		c.shortest = waited
	}
	c.answered, c.total = c.answered+1, c.total+waited
}

// advance ends the current interval if it is over. The caller holds mu.
func (s *shedder) advance(now time.Time) {
	c, length := s.current, now.Sub(s.current.began)
	if length < shedInterval {
		return
	}
	s.current = shedSample{began: now}
	if now.Sub(s.lastRefusal) > shedMemory {
		s.limit = 0
	}
	if c.answered == 0 {
		s.standing.length += length
		return
	}
	m := measurement{rate: float64(c.answered) / length.Seconds(), meanWait: c.total / time.Duration(c.answered), queueDelay: s.overBase(c.shortest)}
	switch {
	case s.limit > 0:
		s.steer(now, m)
	case now.Before(s.drained): // the queue is a pause's backlog
	case s.standing.add(length, c.answered, m.queueDelay):
		rate := s.standing.rate()
		s.limit = max(leastLimit, rate*(m.meanWait-m.queueDelay).Seconds()) // what would wait with no queue, by Little's law
		s.began, s.lastRefusal, s.rateBefore, s.standing = now, now, rate, standing{}
	}
}

// A measurement sums up an interval in which requests were answered.
type measurement struct {
	rate                 float64 // answers a second
	meanWait, queueDelay time.Duration
}

// overBase updates the base delay with an interval's shortest wait, and returns how much longer that wait is.
// The caller holds mu.
func (s *shedder) overBase(shortest time.Duration) time.Duration {
	if s.limit == 0 { // Under a limit the queue is never empty, and the base would rise for ever.
		s.base, s.futile = s.base+baseDrift, 0
	}
	if s.futile == 0 {
		s.futileFrom = shortest
	} else if s.futile > futileIntervals && shortest >= s.futileFrom*9/10 {
		s.limit = 0 // Steering would take many seconds to reach the limit that the longer delay needs.
	}
	if s.base <= baseDrift || s.futile > futileIntervals {
		s.base = shortest
	}
	s.base = min(s.base, shortest)
	return shortest - s.base
}

// add counts one more interval, and reports whether shedding should begin.
func (st *standing) add(length time.Duration, answered int, queueDelay time.Duration) (overloaded bool) {
	stands := queueDelay >= standingDelay
	if stands && st.answered == 0 {
		*st = standing{first: queueDelay}
	} else if !stands && (st.answered == 0 || st.lull+length >= longestLull) {
		*st = standing{}
		return false
	}
	st.length, st.answered, st.peak = st.length+length, st.answered+answered, max(st.peak, queueDelay)
	if !stands {
		st.lull += length
		return false
	}
	st.lull = 0
	draining := queueDelay < st.first*9/10 || queueDelay < st.peak/2
	return st.length >= leastStanding && st.answered >= standingAnswers && st.rate() >= protectedRate && !draining
}

// rate returns the answers a second.
func (st *standing) rate() float64 { return float64(st.answered) / st.length.Seconds() }

// steer moves the limit half of the way to where it would leave targetQueue requests queueing. If a wait lasts for many
// intervals, the step is spread over them, since its effect will not show sooner. The caller holds mu.
func (s *shedder) steer(now time.Time, m measurement) {
	if now.Sub(s.began) < m.meanWait+shedInterval {
		return // These requests were admitted before there was a limit.
	}
	s.futile++
	if s.limit > leastLimit && m.rate > s.rateBefore/2 {
		s.futile = 0
	}
	step := (targetQueue - m.rate*m.queueDelay.Seconds()) / 2
	if step > 0 {
		step *= max(1, s.limit/32/(targetQueue/2)) // A slow model needs a limit of thousands, which must not take minutes to reach.
	}
	step *= float64(shedInterval) / float64(max(m.meanWait, shedInterval))
	s.limit = max(leastLimit, s.limit/2, s.limit+step)
}

// A shedState is what a shedder shows in the tap's metrics.
type shedState struct {
	waiting int
	limit   float64
	refused uint64
}

func (s *shedder) state(now time.Time) shedState {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.advance(now)
	return shedState{s.waiting, s.limit, s.refused}
}
