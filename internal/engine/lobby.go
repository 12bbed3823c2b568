package engine

import (
	"cmp"
	"encoding/binary"
	"errors"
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
	// maxServersTried is how many servers may find no room for a request before its client is refused.
	maxServersTried = 3
	// A server that has refused so many requests, and begun none since, gets no more for a target's time.
	maxRefusals = 4

	noTicket backlog.Ticket = math.MaxUint64
)

// A lobby has the exchanges that a gateway has given a server, and that this has yet to begin. It is safe for concurrent use.
type lobby struct {
	mu    sync.Mutex
	queue backlog.Queue
	// least has the shortest waits since it was last empty, which are the times to read a short prompt and a long one.
	least [2]time.Duration
	batch int // so many may wait at any pace, since one client has had as many. Workers that ask again add nothing to the wait.

	fullUntil atomic.Pointer[time.Time] // a target's time after the last refusal, by the lobby or by the server
	refusals  atomic.Int32              // the server's own, in a row
}

var errNoRoom = &refusal{reason: wire.Overloaded, what: "the engine has as many requests as a gateway may give it", full: true}

// isFull reports whether err says that a server had no room for a request, which has therefore not run.
func isFull(err error) bool {
	r, ok := errors.AsType[*refusal](err)
	return ok && r.full
}

// enter puts an exchange in its server's lobby, or reports that it would wait too long. One that has been admitted before takes no
// place there. size is its prompt's. The caller calls leave at its first event, and at its end.
func (c candidate) enter(size int, admitted bool) (leave func(begun bool), ok bool) {
	l, ticket, joined := c.lobby(), noTicket, time.Now()
	ok = admitted
	if !admitted {
		ticket, ok = l.join(c)
	}
	return func(begun bool) {
		l.mu.Lock()
		defer l.mu.Unlock()
		if begun {
			now, least := time.Now(), &l.least[min(size/readPerTimeout, 1)]
			*least = min(cmp.Or(*least, math.MaxInt64), max(now.Sub(joined), 1))
			l.queue.Begin(now, ticket)
			l.refusals.Store(0)
		}
		l.queue.Drop(ticket)
	}, ok
}

func (m *member) lobby() *lobby { return &m.server.queue.lobby }

func (l *lobby) join(c candidate) (_ backlog.Ticket, ok bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	now, waiting := time.Now(), l.queue.Len()
	l.queue.Target, l.queue.Burst = c.server.timeout/targetsInTimeout, c.server.timeout/burstsInTimeout
	if waiting == 0 {
		l.batch, l.least = 0, [2]time.Duration{}
	}
	slots := int(c.running.Load()) - waiting
	l.queue.Most = max(maxRunning-slots, 1)
	growing := 0
	if c.inPool < largestBatch+backlog.Few {
		growing = min(max(smallestBatch, batchPerSlot*slots), largestBatch)
	}
	l.batch = max(l.batch, min(c.own, growing))
	inBatch := waiting < min(l.batch, growing) || c.own <= l.batch+justEnded && waiting < l.batch+backlog.Few // A few others fit beside it.
	l.queue.Distance = min(max(l.least[0], l.least[1]), l.queue.Burst)                                        // On a slow server, even a short queue is a long wait.
	if l.queue.Waited(now) < l.queue.Distance+l.queue.Target/2 || !l.queue.Full(now, c.modesty) {
		l.batch = max(l.batch, c.own)
	} else if !inBatch {
		l.batch = min(l.batch, growing)
		return noTicket, false
	}
	return l.queue.Join(now, 1), true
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
