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

	cutTimeout = 250 * time.Millisecond // how long a server waits for calls that were cut to get their errors
)

// drain stops the server in three stages.
//
//  1. /health fails, and all else goes on while a balancer notices.
//  2. The port closes, so that any balancer tries its next server. Clients with open connections are told to leave.
//     HTTP/1 can say so only in a response, so each such connection may bring one more request.
//  3. Once no call is left, or Options.Drain has passed, the rest are cut.
//
// With no balancer, the second stage is an outage. So unless one is known, no slow reader may prolong that stage, and a
// server that is alone skips it. So does a drain that is too short for it.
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
	s.impatient.Store(linger == 0)
	began, open := time.Now(), min(cmp.Or(linger, shortNotice), drain)
	if linger == 0 && s.Alone != nil && s.Alone() { // It may never be idle, so it waits for the calls that it has now.
		s.callPlaces.awaitHolders(began.Add(drain))
		open = min(time.Since(began)+shortNotice, drain)
		drain = open
	}
	time.Sleep(min(linger, drain))
	s.awaitIdle(began.Add(open), 0)
	if drain > open {
		port.Close()
		s.leave()
		s.awaitIdle(began.Add(drain), lastCall)
	}
	s.stopping.Store(true)
	if s.Cut != nil {
		s.Cut()
	}
	s.awaitIdle(time.Now().Add(cutTimeout), 0)
}

// awaitIdle returns once no call is in progress, or at the deadline. While clients are connected, there must have
// been none for the given time.
func (s *server) awaitIdle(deadline time.Time, quiet time.Duration) {
	for busy := time.Now(); time.Now().Before(deadline); time.Sleep(time.Millisecond) {
		if s.calls.Load() > 0 {
			busy = time.Now()
		} else if s.conns.Load() == 0 || time.Since(busy) >= quiet {
			return
		}
	}
}
