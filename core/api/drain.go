package api

import (
	"cmp"
	"io"
	"time"
)

const (
	// A server that is told to stop goes on taking new clients for notice, if a balancer has asked for its /health
	// within watchedFor. HAProxy needs 6 s. If none has, it does so for shortNotice, and only while it is busy.
	notice, shortNotice, watchedFor = 10 * time.Second, 5 * time.Second, time.Minute

	// lastCall is how long a server must have been idle before it closes its clients' connections. One whose answer
	// has just ended may be sending its next request.
	lastCall = time.Second

	// downloadPause is how long a server waits for a sign that a client is still reading an answer that has ended.
	downloadPause = 30 * time.Second

	cutTimeout = 250 * time.Millisecond // how long a server waits for calls that were cut to get their errors
)

// drain stops the server in three stages.
//
//  1. /health fails, and all else goes on while a balancer notices.
//  2. Clients with open connections are told to leave. HTTP/1 can say so only in a response, so each such connection
//     may bring one more request. The port closes, so that a balancer tries its next server.
//  3. Once no call is left, or Options.Drain has passed, the rest are cut.
//
// With no balancer, a closed port is an outage, so it stays open. A drain that is too short skips the second stage.
func (s *server) drain(port io.Closer) {
	drain, linger := s.Drain, s.Linger
	if asked := s.lastHealth.Load(); asked != nil && time.Since(*asked) < watchedFor {
		linger = cmp.Or(linger, notice)
	}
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
	if drain > open && s.Balanced {
		port.Close()
		s.leave()
		s.awaitIdle(began.Add(drain), lastCall)
	} else if drain > open {
		s.leave()
		s.serveOn(began.Add(drain))
	}
	s.stopping.Store(true)
	if s.Cut != nil {
		s.Cut()
	}
	s.awaitIdle(time.Now().Add(cutTimeout), 0)
}

// serveOn is the second stage with the port open.
//
// Such a server may never be idle. So a new call is late unless its client is being sent away, and gets at most
// shortNotice after the others have ended.
func (s *server) serveOn(deadline time.Time) {
	owed, busy := time.Now(), time.Now()
	for conns := s.conns.Load(); ; time.Sleep(10 * time.Millisecond) {
		now, before := time.Now(), conns
		conns = s.conns.Load()
		if s.downloads.Load() > 0 {
			owed, busy = now, now
		} else if s.callPlaces.hasOldCall() {
			owed = now
		}
		if s.calls.Load() > 0 || conns > before { // a new connection is about to bring a request
			busy = now
		}
		if conns == 0 || now.Sub(busy) >= lastCall || now.Sub(owed) >= shortNotice || !now.Before(deadline) {
			return
		}
	}
}

// sendsAway reports whether a connection's client is to be told to leave. While the port is open it would only come
// back, unless whatever polls /health steers it away. So it is then told at most once.
func (s *server) sendsAway(from *socket) bool {
	return s.leaving.Err() != nil && (s.Balanced || !from.late && !s.hurried.Load())
}

// awaitIdle returns once no call is in progress, or at the deadline. While clients are connected, there must have
// been none for the given time.
func (s *server) awaitIdle(deadline time.Time, quiet time.Duration) {
	for busy := time.Now(); time.Now().Before(deadline); time.Sleep(time.Millisecond) {
		if s.calls.Load()+s.downloads.Load() > 0 {
			busy = time.Now()
		} else if s.conns.Load() == 0 || time.Since(busy) >= quiet {
			return
		}
	}
}
