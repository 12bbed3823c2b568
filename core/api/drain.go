package api

import (
	"cmp"
	"net"
	"strings"
	"time"
)

const (
	// A server that is told to stop goes on taking new clients for notice, if a balancer has asked for its /health
	// within watchedFor. HAProxy needs 6 s. If none has, it does so for shortNotice, and only while it is busy.
	notice, shortNotice, watchedFor = 10 * time.Second, 5 * time.Second, time.Minute

	// lastCall is how long a server must have been idle before it closes its clients' connections. One whose answer
	// has just ended may be sending its next request.
	lastCall = time.Second

	// firstCall is the same for a connection that has had no request. It is within the time that a balancer needs.
	firstCall = 3 * lastCall

	cutTimeout = 250 * time.Millisecond // how long a server waits for calls that were cut to get their errors
)

func lately(asked *time.Time) bool { return asked != nil && time.Since(*asked) < watchedFor }

// drain stops the server in three stages.
//
//  1. /health fails, and all else goes on while a balancer notices.
//  2. Clients with open connections are told to leave. HTTP/1 can say so only in a response, so each such connection
//     may bring one more request. If there is a balancer, the port closes, so that it tries its next server.
//  3. Once no call is left and the answers have arrived, or Options.Drain has passed, the rest are cut. A short drain skips stage 2.
func (s *server) drain(port net.Listener) {
	drain, linger := s.Drain, s.Linger
	if lately(s.lastHealth.Load()) {
		linger = cmp.Or(linger, notice)
	}
	closes := s.Balanced && !lately(s.lastHAProxy.Load()) // HAProxy would take a closed port for a frozen server.
	if s.Hurry != nil {
		if most, hurried := s.Hurry(); hurried {
			drain, linger = min(drain, most), 0
		}
	}
	s.draining.Store(true)
	s.hurried.Store(linger == 0)
	defer time.AfterFunc(drain/2, func() { s.halfway.Store(true) }).Stop()
	began, open := time.Now(), min(cmp.Or(linger, shortNotice), drain)
	time.Sleep(min(linger, drain))
	s.awaitIdle(began.Add(open), 0)
	if drain > open && (closes || !s.serveOn(began.Add(drain))) {
		closePort(port)
		s.closed.Store(true)
		s.leave()
		for waits := true; waits; waits = time.Since(began) < drain && s.delivering() {
			s.awaitIdle(began.Add(drain), lastCall)
		}
	}
	s.stopping.Store(true)
	if s.Cut != nil {
		s.Cut()
	}
	s.awaitIdle(time.Now().Add(cutTimeout), 0)
}

// serveOn is the second stage with the port open. It returns false once late calls seem to come from a balancer:
// they use another name for shortNotice, from an address that no stranger can have, and the link has no clients of its own.
// A new call is late unless its client is being sent away. It gets at most shortNotice after the others have ended.
func (s *server) serveOn(deadline time.Time) (done bool) {
	s.leave()
	owed, busy, balanced := time.Now(), time.Now(), time.Time{}
	count, other := s.callPlaces.count, func(p *place) bool { return p.call != nil && p.call.otherName }
	for now, before, conns := owed, int64(0), s.conns.Load(); ; time.Sleep(10 * time.Millisecond) {
		now, before, conns = time.Now(), conns, s.conns.Load()
		onlyProbes := s.ownCalls.Load() >= 3 && s.ownAhead.Load() < now.Add(5*s.ProbeGap()).UnixNano()
		onlyProbes = onlyProbes && 2*count(other) >= count(func(p *place) bool { return !p.late || other(p) })
		if (onlyProbes || s.Balanced) && count(func(p *place) bool { return p.late && other(p) }) > 0 {
			owed, balanced = now, cmp.Or(balanced, now)
			if now.Sub(balanced) >= shortNotice {
				return false
			}
		} else if count(func(p *place) bool { return !p.late }) > 0 {
			owed = now
		}
		if s.calls.Load() > 0 || conns > before { // a new connection is about to bring a request
			busy = now
		}
		if conns == 0 || !now.Before(deadline) {
			return true
		} else if now.Sub(busy) >= lastCall || now.Sub(owed) >= shortNotice {
			if !s.delivering() {
				return true
			}
			owed, busy = now, now
		}
	}
}

// noteHost reports whether a call uses another name. If the rest are half as many again as the probes, ownAhead runs
// ahead of the clock, but not in a new tap, which gets more probes. A race loses a call only where there are plenty.
func (s *server) noteHost(host string) (other bool) {
	plain := func(s string) string { return strings.TrimSuffix(strings.TrimSuffix(s, ":443"), ":80") }
	own := strings.EqualFold(plain(host), plain(s.Name))
	if own && s.Name != "" {
		now, gap, age := time.Now().UnixNano(), int64(s.ProbeGap()), int64(time.Since(s.began)-shortNotice)
		s.ownAhead.Store(min(max(s.ownAhead.Load(), now)+gap*2/3, now+12*min(gap, age)))
		s.ownCalls.Add(1)
	}
	return !own
}

// sendsAway reports whether a connection's client is to be told to leave. While the port is open it would only come
// back, unless whatever polls /health steers it away. So it is then told at most once.
func (s *server) sendsAway(from *socket) bool {
	return s.leaving.Err() != nil && (s.closed.Load() || !from.late && !s.hurried.Load())
}

// awaitIdle returns at the deadline, or once no call is left: for the given time, if clients are connected.
func (s *server) awaitIdle(deadline time.Time, quiet time.Duration) {
	for busy := time.Now(); time.Now().Before(deadline); time.Sleep(time.Millisecond) {
		if s.calls.Load() > 0 {
			busy = time.Now()
		} else if s.conns.Load() == 0 || time.Since(busy) >= quiet {
			return
		}
	}
}
