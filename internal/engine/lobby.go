package engine

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"maps"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tapseal/tapseal/core/backlog"
	"github.com/tapseal/tapseal/core/room"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/internal/tenant"
)

// This file has an overloaded server's clients refused at once, or sent to another. See journal/engine-overload.md.

const (
	// A burst may wait for this part of the timeout, and a lasting overload for that.
	burstsInTimeout, targetsInTimeout = 15, 60
	// One client's requests may be a batch, whose workers start one by one. Until the last has started, nothing tells that from
	// overload. So batchPerSlot of them may wait for each that the server runs at once, within these limits. The higher
	// is for all the gateways and servers together, or one key's overload would wait for that many on each.
	batchPerSlot                = 16
	smallestBatch, largestBatch = 64, 256
	// justEnded of a client's exchanges may still be counted when their workers ask again.
	justEnded = 4
	// A surge of which so many are refused for each that begins has brought in far too much before the pace was known.
	steepSurge = 3
	// maxServersTried is how many servers may find no room for a request before its client is refused.
	maxServersTried = 3
	// A server that has refused so many requests, and begun none since, gets no more for a target's time.
	maxRefusals = 4

	noTicket backlog.Ticket = math.MaxUint64
)

// A lobby has the exchanges that a gateway has given a server, and that this has yet to begin. It is safe for concurrent use.
type lobby struct {
	mu             sync.Mutex
	queue          backlog.Queue
	sheddable      map[backlog.Ticket]context.CancelCauseFunc // those of clients that are not modest
	batch          int                                        // a client may have so many at any pace. Workers that ask again add nothing to the wait.
	refused, begun int                                        // since the queue began to refuse, or last shed
	lasting        bool                                       // the refused have outnumbered the queue, so this is neither a burst nor a batch
	// least has the shortest waits since it was last empty, which are the times to read a short prompt and a long one.
	least [2]time.Duration

	fullUntil atomic.Pointer[time.Time] // a target's time after the last refusal, by the lobby or by the server
	refusals  atomic.Int32              // the server's own, in a row
}

var errShed = errors.New("the engine is overloaded, and would begin the request too late")

var errNoRoom = &refusal{reason: wire.Overloaded, what: "the engine has as many requests as a gateway may give it", full: true}

// isFull reports whether err says that a server had no room for a request, which has therefore not run.
func isFull(err error) bool {
	r, ok := errors.AsType[*refusal](err)
	return ok && r.full
}

// enter puts an exchange in its server's lobby, or reports that it would wait too long. One that has been admitted before takes no
// place there. size is its prompt's. The caller calls leave at its first event, and at its end. Until then, shed may be called.
func (c candidate) enter(size int, admitted bool, shed context.CancelCauseFunc) (leave func(begun bool), ok bool) {
	l, ticket, joined := c.lobby(), noTicket, time.Now()
	ok = admitted
	if !admitted {
		ticket, ok = l.join(c, shed)
	}
	return func(begun bool) {
		l.mu.Lock()
		defer l.mu.Unlock()
		if begun {
			now, least := time.Now(), &l.least[min(size/readPerTimeout, 1)]
			*least = min(cmp.Or(*least, math.MaxInt64), max(now.Sub(joined), 1))
			l.queue.Begin(now, ticket)
			l.begun++
			l.refusals.Store(0)
		}
		l.queue.Drop(ticket)
		delete(l.sheddable, ticket)
	}, ok
}

func (m *member) lobby() *lobby { return &m.server.queue.lobby }

func (l *lobby) join(c candidate, shed context.CancelCauseFunc) (_ backlog.Ticket, ok bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	q, now := &l.queue, time.Now()
	if q.Len() == 0 {
		l.batch, l.least = 0, [2]time.Duration{}
	}
	if !q.Refusing(now) {
		l.refused, l.begun, l.lasting = 0, 0, false
	}
	slots := int(c.running.Load()) - q.Len()
	q.Target, q.Burst, q.Most = c.server.timeout/targetsInTimeout, c.server.timeout/burstsInTimeout, max(maxRunning-slots, 1)
	growing := 0
	if c.inPool < largestBatch+backlog.Few {
		growing = min(max(smallestBatch, batchPerSlot*slots), largestBatch)
	}
	l.batch = max(l.batch, min(c.own, growing))
	inBatch := q.Len() < min(l.batch, growing) || c.own <= l.batch+justEnded && q.Len() < l.batch+backlog.Few // A few others fit beside it.
	if !l.isFull(now, c.modesty) {
		l.batch = max(l.batch, c.own)
	} else if l.lasting || !inBatch {
		l.batch, l.refused = min(l.batch, growing), l.refused+1
		l.lasting = l.lasting || l.refused > q.Len()
		return noTicket, false
	}
	ticket := q.Join(now, 1)
	if l.sheddable == nil {
		l.sheddable = map[backlog.Ticket]context.CancelCauseFunc{}
	}
	if c.modesty == room.Ordinary {
		l.sheddable[ticket] = shed
	}
	return ticket, true
}

// shedIfSteep refuses the newest exchanges after all, if a lobby has been refusing a steep surge. Otherwise everybody would wait
// behind them. It does so in every full lobby of the pool, since the shortest gets all the newcomers, and the others see none.
func (p *Pool) shedIfSteep(l *lobby) {
	l.mu.Lock()
	steep := l.refused > max(l.queue.Len(), steepSurge*l.begun, smallestBatch)
	if steep {
		l.refused, l.begun = 0, 0
	}
	l.mu.Unlock()
	if steep {
		for _, m := range p.list() {
			m.lobby().shorten()
		}
	}
}

func (l *lobby) shorten() {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.queue.Len() <= smallestBatch { // It is not worth a late refusal.
		return
	}
	now := time.Now()
	for _, ticket := range slices.Backward(slices.Sorted(maps.Keys(l.sheddable))) {
		if !l.isFull(now, room.Ordinary) {
			return
		}
		l.sheddable[ticket](errShed)
		l.queue.Drop(ticket)
		delete(l.sheddable, ticket)
	}
}

// isFull is the queue's rule, unless nobody has waited much longer than it takes to read a prompt. The caller holds the lock.
func (l *lobby) isFull(now time.Time, m room.Modesty) bool {
	q := &l.queue
	q.Distance = min(max(l.least[0], l.least[1]), q.Burst) // On a slow server, even a short queue is a long wait.
	return q.Waited(now) >= q.Distance+q.Target/2 && q.Full(now, m)
}

func (l *lobby) isLong() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.queue.Len() >= backlog.Few
}

// noteFull takes in an error of which [isFull] is true.
func (l *lobby) noteFull(err error, timeout time.Duration) {
	l.fullUntil.Store(new(time.Now().Add(timeout / targetsInTimeout)))
	if err != errNoRoom {
		l.refusals.Add(1)
	}
}

// withRoom returns the candidates that are worth trying for a job. It may overwrite the others.
//
// A server that only refuses has no load, and would draw all the traffic. And under an overload of all, a second try would
// only add to it, take conversations from their caches, and heap the whole excess on the last server to notice.
func withRoom(j *job, all []candidate) []candidate {
	now := time.Now()
	full := func(c candidate) bool {
		until := c.lobby().fullUntil.Load()
		return until != nil && now.Before(*until)
	}
	onlyRefuses := func(c candidate) bool { return c.lobby().refusals.Load() >= maxRefusals && full(c) }
	if j.refused > 0 {
		return slices.DeleteFunc(all, func(c candidate) bool { return full(c) || j.refusal == errNoRoom && c.lobby().isLong() })
	} else if slices.ContainsFunc(all, func(c candidate) bool { return !onlyRefuses(c) }) {
		return slices.DeleteFunc(all, onlyRefuses)
	}
	return all
}

// tryAnother gives up a job's server, which has had no room for it. It reports false if the job must be refused.
func (p *Pool) tryAnother(j *job, refusal error) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	j.refused, j.refusal = j.refused+1, refusal
	if j.sent > 0 || j.refused >= maxServersTried {
		return false
	}
	j.setHome(candidate{})
	return true
}

// holder returns a client as a [room.Shares] counts it.
func holder(client tenant.ID) room.Client {
	return room.Client{Key: binary.BigEndian.Uint64(client[:])}
}
