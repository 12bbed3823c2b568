package api

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/tapseal/tapseal/core/sleep"
)

// This file decides when a client must connect again. A balancer chooses a server only for a new connection, so a client
// that kept its own for ever would stay with a server that has too many or cannot serve.
//
// A connection has a tenure, which is far shorter at a server that cannot serve. Once that is over, the client is told to leave in
// the way that loses no request: by "Connection: close" in its next response, or by GOAWAY. A drain has its own rules.

const (
	// A tenure lasts between half of its limit and all of it, so that clients who came together do not leave together.
	usualTenure   = 4 * time.Minute
	failingTenure = time.Second // for a client that comes though /health has long been failing
)

// drawTenure returns the share of a tenure's limit that a new connection gets.
func drawTenure() float64 { return 0.5 + rand.Float64()/2 }

// outstayed reports whether the connection's tenure is over. For as long as a balancer may take to notice that /health
// fails, a new connection has none, so that it is never left idle.
func (s *socket) outstayed() bool {
	limit := usualTenure
	if since := s.server.failingSince.Load(); since != nil && s.accepted.Sub(*since) < shortNotice {
		return true
	} else if since != nil {
		limit = failingTenure
	}
	return time.Since(s.accepted) > time.Duration(s.tenure*float64(limit))
}

// stranded reports whether the connection is from before the server began to fail. Its next request would be refused,
// so it does not wait for one. Later connections do, since a request that crosses the closing gets no response.
func (s *socket) stranded() bool {
	since := s.server.failingSince.Load()
	return since != nil && s.accepted.Before(*since)
}

// steered reports whether a client that connects again may get another server. Only that is worth the risk of a reset.
func (s *server) steered() bool { return s.Balanced || lately(s.lastHealth.Load()) }

// serves reports whether the backend would take a request.
func (s *server) serves() bool { return s.Serves == nil || s.Serves() }

// noteRecovery is called before a request is judged, so that a client whom the backend serves again is not sent away
// because dismissStranded has yet to notice.
func (s *server) noteRecovery() {
	if s.failingSince.Load() != nil && s.serves() {
		s.failingSince.Store(nil)
	}
}

// dismissStranded sends stranded clients away, until ctx ends.
func (s *server) dismissStranded(ctx context.Context) {
	for s.Serves != nil && sleep.Beat(ctx, sleep.Tick) {
		if s.Serves() {
			s.failingSince.Store(nil)
			continue
		}
		s.failingSince.CompareAndSwap(nil, new(time.Now()))
		for _, p := range s.connPlaces.list() {
			if c := p.socket.conn; p.socket.stranded() {
				c.do(func() {
					if c.protocol != nil && !c.closed {
						c.protocol.dismiss()
					}
				})
			}
		}
	}
}
