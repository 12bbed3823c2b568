package engine

import (
	"cmp"
	"context"
	"sync"
	"sync/atomic"
	"time"
)

// A queue times the requests that are open on one server. A server with few slots keeps a request waiting until those
// before it have ended, which can take much longer than the timeout for one token. So a request does not time out while it
// waits behind one that is getting tokens, or that is allowed longer. Later requests do not count, or steady work would keep
// a request that has hung open for ever.
//
// A client's request counts only while its long prompt is being read. A server whose slots stay full of clients' answers
// is overloaded, and the next client should be told so.
type queue struct {
	mu       sync.Mutex
	waiting  map[*watchdog]struct{} // those that have had no event yet
	extended map[*watchdog]struct{} // those that are allowed longer than the timeout

	slowest  time.Duration // the longest that the server has taken over readPerTimeout bytes, or 0 until it has read any
	checked  time.Time     // when a check or a replay last had an event
	answered time.Time     // when a client's request last had one
	told     time.Time     // when tell was last called
	tell     func()        // passes that on to other gateways; nil outside a pool

	silentFrom, silentTo time.Time // the span of the polls in a row that it has left unanswered
	pulse                pulse
	shared               sharer
	lobby                lobby
	loop                 *Loop // which reads its streams
}

// queues has one for each URL, since all of a server's models wait for each other.
type queues map[string]*queue

func (all queues) share(s *Server) {
	if all[s.url] == nil {
		all[s.url] = s.queue
	} else if s.queue != all[s.url] {
		s.queue = all[s.url]
	}
}

// siblings are the requests of one exchange. One that waits behind the others is no sign of overload.
type siblings struct {
	lastEvent atomic.Pointer[time.Time]
}

// notePoll records a question about the server's status, which has just ended.
func (q *queue) notePoll(began time.Time, unanswered bool) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if unanswered {
		q.silentFrom, q.silentTo = cmp.Or(q.silentFrom, began), time.Now()
	} else {
		q.silentFrom, q.silentTo = time.Time{}, time.Time{}
	}
}

func (q *queue) lastChecked() time.Time {
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.checked
}

func (q *queue) lastAnswered() time.Time {
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.answered
}

func (q *queue) setTell(tell func()) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.tell = tell
}

// A watchdog times one request in a [queue].
type watchdog struct {
	queue   *queue
	timeout time.Duration
	allowed time.Duration // for each of its events
	reading time.Duration // what it is allowed besides, before the first
	size    int           // of its request
	others  func() int    // see target.unread
	joined  time.Time
	timer   *time.Timer
	due     time.Time // guarded by the queue's lock

	ofClient bool // it is not a replay or a check
	siblings *siblings
	grain    *grain                // guarded by the queue's lock
	feel     func(context.Context) // see [pulse]; nil if the engine has none. Guarded by the queue's lock.
}

// join adds a request that may take factor times the timeout over each event. It calls expire if the request takes
// longer.
func (q *queue) join(timeout time.Duration, factor int, expire func()) *watchdog {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.waiting == nil {
		q.waiting, q.extended = map[*watchdog]struct{}{}, map[*watchdog]struct{}{}
	}
	w := &watchdog{queue: q, timeout: timeout, allowed: timeout * time.Duration(factor), joined: time.Now()}
	w.due = w.joined.Add(w.allowed)
	w.timer = time.AfterFunc(timeout/looksPerTimeout, func() {
		if q.loop != nil {
			q.loop.Read() // What this process has yet to read is no silence of the server.
		}
		if w.expired() {
			expire()
		}
	})
	q.waiting[w] = struct{}{}
	if factor > 1 {
		q.extended[w] = struct{}{}
	}
	return w
}

// A server sends nothing while it reads a prompt. So the first event may take one more timeout for each readPerTimeout
// bytes of the request. With the default timeout that is about 35 tokens a second, which even a processor manages.
const (
	readPerTimeout  = 8 << 10
	maxReadTimeouts = 15
	usualChat       = 1 << 10 // bytes; a crowd of these is overload, and no long prompt
)

// allowToRead gives the server time to read a request of the given size. Later requests may have to wait for that too.
func (w *watchdog) allowToRead(size int, others func() int) {
	unread := size
	if others != nil {
		unread += others()
	}
	w.queue.mu.Lock()
	defer w.queue.mu.Unlock()
	w.size, w.others = size, others
	w.reading = w.timeout * time.Duration(min(unread/readPerTimeout, maxReadTimeouts))
	w.due = w.due.Add(w.reading)
	if w.reading > 0 {
		w.queue.extended[w] = struct{}{}
	}
}

// expired reports whether the request's time is up. If it is not, expired sets the timer again.
func (w *watchdog) expired() bool {
	q := w.queue
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.silentTo.Sub(q.silentFrom) >= w.allowed { // A server that is only reading a prompt still answers polls.
		return true
	}
	if w.feel != nil && q.pulse.missedFor(w.timeout, w.feel) >= longestStep*w.allowed {
		return true
	}
	if w.grain != nil && atomic.SwapUint32(&w.grain.untold, 0) == 1 {
		w.due = w.due.Add(w.timeout / grainsInTimeout)
	}
	left := time.Until(w.due)
	if _, waits := q.waiting[w]; waits {
		if w.siblings != nil && w.siblings.lastEvent.Load() != nil {
			left = max(left, time.Until(w.siblings.lastEvent.Load().Add(w.allowed+w.reading)))
		}
		for other := range q.extended {
			if other.joined.Before(w.joined) {
				left = max(left, min(time.Until(other.due), w.timeout))
			}
		}
	} else if left <= 0 {
		left = min(left+w.heldUp(), w.timeout)
	}
	if left > 0 {
		w.timer.Reset(min(left, w.timeout/looksPerTimeout))
	}
	return left <= 0
}

// heldUp returns how long the prompts that are being read may stop a stream that has begun. Some servers read one in a
// single step. It goes by the server's own speed, so that a quick one that hangs is not given minutes. The caller
// holds the queue's lock.
func (w *watchdog) heldUp() time.Duration {
	q, units := w.queue, 0
	if w.others != nil {
		units = w.others() / readPerTimeout
	}
	for other := range q.waiting {
		units += other.size / readPerTimeout
	}
	each := min(cmp.Or(4*q.slowest, w.timeout), w.timeout) // A longer prompt takes longer for each byte.
	return min(each*time.Duration(units), maxReadTimeouts*w.timeout)
}

const grainsInTimeout = 128

// A grain lets a stream keep most of its events from its watchdog, whose state is cold, and behind a lock. The zero value keeps none.
type grain struct {
	length time.Duration
	told   time.Time
	untold uint32 // 1 if an event has come since then, within length; atomic, though an answer may be copied before its request
}

// due takes in an event, and reports whether to call progress for it.
func (g *grain) due(now time.Time) bool {
	if g.length == 0 || now.Sub(g.told) >= g.length {
		g.told = now
		atomic.StoreUint32(&g.untold, 0)
		return true
	} else if atomic.LoadUint32(&g.untold) == 0 {
		atomic.StoreUint32(&g.untold, 1)
	}
	return false
}

// allowGrain lets a client's stream use a grain.
func (w *watchdog) allowGrain(g *grain) {
	w.queue.mu.Lock()
	defer w.queue.mu.Unlock()
	if w.ofClient {
		w.grain, g.length, g.told = g, w.timeout/grainsInTimeout, time.Time{}
	}
}

// progress notes an event of the request's stream.
func (w *watchdog) progress() {
	q, now := w.queue, time.Now()
	q.mu.Lock()
	defer q.mu.Unlock()
	_, first := q.waiting[w]
	delete(q.waiting, w)
	w.due = now.Add(w.allowed)
	if units := w.size / readPerTimeout; first && units > 0 {
		q.slowest = max(q.slowest, now.Sub(w.joined)/time.Duration(units))
	}
	q.silentFrom, q.silentTo = time.Time{}, time.Time{}
	q.pulse.note()
	if w.siblings != nil {
		w.siblings.lastEvent.Store(new(now))
	}
	if !w.ofClient {
		q.checked = now
	} else {
		q.answered = now
		if q.tell != nil && now.Sub(q.told) >= w.timeout/looksPerTimeout {
			q.told = now
			q.tell()
		}
		delete(q.extended, w)
		if !first || w.reading == 0 {
			return
		}
	}
	for other := range q.waiting {
		if w.joined.Before(other.joined.Add(other.timeout)) { // Requests that are sent together may arrive in any order.
			other.due = now.Add(other.allowed + other.reading)
		}
	}
}

// leave takes the request out of the queue.
func (w *watchdog) leave() {
	q := w.queue
	q.mu.Lock()
	defer q.mu.Unlock()
	w.timer.Stop()
	w.due, w.feel, w.grain = time.Time{}, nil, nil
	delete(q.waiting, w)
	delete(q.extended, w)
}
