package engine

import (
	"context"
	"errors"
	"log/slog"
	"net/http"
	"reflect"
	"slices"
	"sync"
	"time"

	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/sleep"
	"github.com/tapseal/tapseal/core/wire"
)

// This file decides which requests go on the connection of shared.go. That only saves work, so nothing depends on it. A request
// takes it if it is there and has room, and else a connection of its own. One that it fails is sent again on its own connection.
// See journal/shared-connection.md.

// A sharer has the shared connection to one URL, for all the models there. The zero value has none yet.
type sharer struct {
	mu      sync.Mutex
	current *sharedConn
	dialing bool
	failed  time.Time // when dialing last did
}

// get returns the connection, or nil. If there is none it has one made, for later requests, unless one has only just failed.
func (h *sharer) get(ctx context.Context, s *Server, log *slog.Logger) *sharedConn {
	h.mu.Lock()
	defer h.mu.Unlock()
	lost := h.failed
	if c := h.current; c != nil {
		lost = c.retiredAt()
		if lost.IsZero() {
			return c
		}
	}
	if !h.dialing && time.Since(lost) >= recheckInterval {
		h.dialing = true
		go func() {
			c, _ := s.share(ctx, log) // The requests' own connections show what is wrong.
			h.mu.Lock()
			defer h.mu.Unlock()
			h.current, h.dialing, h.failed = c, false, time.Now()
		}()
	}
	return nil
}

func (h *sharer) isOpen() bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.current != nil && h.current.retiredAt().IsZero()
}

// Sharing returns to how many servers a shared connection is open.
func (r *Router) Sharing() float64 {
	open := map[*queue]bool{}
	for _, pool := range r.routes.Load().all() {
		for _, m := range pool.list() {
			if q := m.server.queue; q.shared.isOpen() {
				open[q] = true
			}
		}
	}
	return float64(len(open))
}

// A sharing is a target that has answered alike on a shared connection and on one of its own.
type sharing struct {
	target *target
	conn   func() *sharedConn
}

// trySharing lets a target's exchanges use a shared connection, once it has compared the two ways. It tries until it can tell.
func (p *Pool) trySharing(ctx context.Context, m *member, t *target) {
	log := p.config.Log
	for first := true; m.inService.Load() == t && !slices.Contains(t.model.Accepts, wire.NoChat); first = false {
		err := t.compareWays(ctx, log)
		_, isDeclined := errors.AsType[declined](err)
		switch {
		case ctx.Err() != nil:
		case err == nil:
			get := func() *sharedConn { return t.queue.shared.get(ctx, t.Server, log) }
			get()
			m.sharing.Store(&sharing{t, get})
			log.Info("an engine's streams share a connection", "url", t.url)
		case err == errWaysDiffer:
			log.Error("an engine's streams will not share a connection", "url", t.url, "why", err)
		case first || isDeclined:
			log.Info("an engine's streams cannot share a connection", "url", t.url, "why", err)
		}
		if err == nil || err == errWaysDiffer || isDeclined || !sleep.For(ctx, lately) {
			return
		}
	}
}

var errWaysDiffer = errors.New("it gives another answer that way; run tapseal engine check on it, and compare its plugin's release with its own")

// compareWays returns nil if the server gives one answer in the same pieces on a shared connection as in stock events.
func (t *target) compareWays(ctx context.Context, log *slog.Logger) error {
	c, err := t.share(ctx, log)
	if err != nil {
		return err
	}
	defer c.retire()
	x := &link.Exchange{Request: link.Request{ // It has no seed, so it earns if the model's answers do.
		Model: t.model.Name, MaxTokens: knownAnswerTokens, Temperature: 1, TopP: 1, Stream: true, Prompt: []byte(plainPrompts[0]),
	}}
	var answers [2]link.Piece
	for i, way := range []*sharedConn{nil, c} {
		a := newAnswer(x, t.model, t.digest, func(p *link.Piece) bool { answers[i].Extend(p); return true })
		a.via = way
		if err := t.generate(ctx, x, t.ownHeader(), a); err != nil {
			return err
		} else if a.via != way {
			return errNotShared
		}
		answers[i].Cached = 0
	}
	if !reflect.DeepEqual(answers[0], answers[1]) {
		return errWaysDiffer
	}
	return nil
}

// generate is [target.generate] for a client's exchange, whose answer goes to a splice.
//
// A broken connection says nothing of a request, or of the server. So the same run is asked again. If that has gone, it may have
// read this request and died of it, which the error must leave open.
func (c candidate) generate(ctx context.Context, x *link.Exchange, header http.Header, a *answer, s *splice) error {
	sharing := c.sharing.Load()
	if sharing == nil || sharing.target != c.target {
		return c.target.generate(ctx, x, header, a)
	}
	fresh := *a
	a.via = sharing.conn()
	if err := c.target.generate(ctx, x, header, a); err != errBroken {
		return err
	}
	hadOutput := a.hasOutput
	fresh.mayBegin = a.mayBegin
	*a = fresh
	s.rewind()
	err := c.target.generate(ctx, x, header, a)
	a.hasOutput = a.hasOutput || hadOutput
	s.dropped = s.dropped || isFull(err) // Others may have taken its place, and then it moves.
	if neverSent(err) || err == errOtherRun || err == errMayNotBegin || s.differs {
		return errBroken
	}
	return err
}

// mayShare reports whether the next response is a stream of short events. Numbers, log-probabilities and echoes could hold up
// other streams.
func (a *answer) mayShare() bool {
	task := a.task
	return a.readWhole == nil && (task == nil || task.Generates() && task.Logprobs == nil && !task.Echo)
}

// sendFor posts the request that an answer is to read. It clears a.via unless the request goes that way.
func (t *target) sendFor(ctx context.Context, a *answer, path string, header http.Header, body []byte) (*http.Response, error) {
	if a.via != nil && a.mayShare() {
		if response, err := a.via.post(ctx, path, t.pinned(header), body); err != errNotShared {
			return t.ofItsRun(response, err)
		}
	}
	a.via = nil
	return t.send(ctx, http.MethodPost, path, header, body)
}
