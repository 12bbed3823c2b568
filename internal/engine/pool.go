package engine

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tapseal/tapseal/audit"
	"github.com/tapseal/tapseal/internal/sleep"
	"github.com/tapseal/tapseal/link"
)

const (
	// maxRunning is the most exchanges that one gateway has open on one server. The server queues those for
	// which it has no slot.
	maxRunning = 1024
	// pollInterval is how often a pool asks each server whether it is alive. It is less than any real model
	// takes to load, so that a restart does not go unnoticed.
	pollInterval = 200 * time.Millisecond
	// recheckInterval is how long a pool leaves a server alone after it has failed the known answers.
	recheckInterval = 2 * time.Second
	// maxStartDelay is how long [NewPool] waits for the first checks.
	maxStartDelay = 20 * time.Second
)

// PoolConfig describes the servers of one model.
type PoolConfig struct {
	Servers []*Server
	// Model returns the model as it is declared now, and its profile's digest, or nil if it may not be served.
	// An amendment can change that at any time.
	Model func() (*audit.Model, audit.Hash)
	// Unchecked has the pool use servers without comparing them to the profile. The check protects only the
	// operator, from its own mistakes: the audit does not rely on it.
	Unchecked bool
	Log       *slog.Logger
}

// A Pool is the [link.Engine] of one model. It gives each exchange to the least busy of its servers that is in
// service. A server enters service by giving the profile's known answers, and leaves when it stops responding or
// the profile changes.
type Pool struct {
	config  PoolConfig
	members []*member
	turn    atomic.Uint64 // breaks ties between servers
}

type member struct {
	server    *Server
	inService atomic.Pointer[target] // nil while it is out of service; only watch writes it
	running   atomic.Int64
	suspect   chan struct{} // tells watch that the server has failed an exchange
}

// NewPool returns a pool that watches its servers until ctx ends. It first waits for one check of each, so that
// a gateway does not begin by refusing requests.
func NewPool(ctx context.Context, config PoolConfig) *Pool {
	p := &Pool{config: config}
	starting, started := context.WithTimeout(ctx, maxStartDelay)
	defer started()
	var checks sync.WaitGroup
	for _, s := range config.Servers {
		m := &member{server: s, suspect: make(chan struct{}, 1)}
		p.members = append(p.members, m)
		checks.Add(1)
		go p.watch(ctx, m, sync.OnceFunc(checks.Done))
	}
	go func() { checks.Wait(); started() }()
	<-starting.Done()
	return p
}

// InService returns how many servers are taking exchanges.
func (p *Pool) InService() (n int) {
	for _, m := range p.members {
		if m.inService.Load() != nil {
			n++
		}
	}
	return n
}

// watch moves a server into and out of service until ctx ends. It calls checked after each poll.
func (p *Pool) watch(ctx context.Context, m *member, checked func()) {
	defer checked()
	for logged, suspect := "nothing", false; ; {
		err := p.poll(ctx, m, suspect)
		suspect = false
		if ctx.Err() != nil {
			return
		}
		if err != nil {
			m.inService.Store(nil)
		}
		if now := fmt.Sprint(err); now != logged {
			logged = now
			if err != nil {
				p.config.Log.Error("an engine is out of service", "url", m.server.url, "why", err)
			} else {
				p.config.Log.Info("an engine is in service", "url", m.server.url)
			}
		}
		checked()
		if _, refused := errors.AsType[*refusal](err); refused || errors.Is(err, link.ErrWrongAnswer) {
			sleep.For(ctx, recheckInterval)
		}
		select {
		case <-ctx.Done():
		case <-m.suspect:
			suspect = true
		case <-time.After(pollInterval):
		}
	}
}

// poll returns an error if a server must be out of service. Otherwise it puts the server into service.
//
// A server whose model has hung can still report its status. So one that is suspect, because it has failed an
// exchange, must give the known answers again. It stays in service meanwhile. Otherwise, any client that can make an
// exchange fail could take the server away from the other clients.
func (p *Pool) poll(ctx context.Context, m *member, suspect bool) error {
	model, digest := p.config.Model()
	if model == nil {
		return errors.New("the accord does not declare its model, or is about to replace its profile; check the name in --engine, and the accord's amendments")
	}
	st, err := m.server.status(ctx, model.Name)
	if err != nil {
		return err
	}
	old := m.inService.Load()
	unchanged := old != nil && old.digest == digest && old.modelID == st.modelID && (p.config.Unchecked || st.check(model) == nil)
	if !unchanged {
		m.inService.Store(nil)
	} else if !suspect {
		return nil
	}
	if !p.config.Unchecked {
		if err := link.CheckKnownAnswers(ctx, m.server.Replayer(model), model); err != nil {
			return Explain(err)
		}
	}
	m.inService.Store(&target{Server: m.server, model: model, digest: digest, modelID: st.modelID})
	return nil
}

// pick returns the least busy server that is in service with the declared profile, or nil.
func (p *Pool) pick(except *member) (best *member, t *target) {
	_, digest := p.config.Model()
	turn := p.turn.Add(1)
	for i := range p.members {
		m := p.members[(turn+uint64(i))%uint64(len(p.members))]
		candidate := m.inService.Load()
		if m != except && candidate != nil && candidate.digest == digest && (best == nil || m.running.Load() < best.running.Load()) {
			best, t = m, candidate
		}
	}
	return best, t
}

// Start implements [link.Engine].
func (p *Pool) Start(x *link.Exchange, emit func(*link.Piece)) (cancel func()) {
	ctx, cancel := context.WithCancel(context.Background())
	go func() {
		defer cancel()
		if reason := p.serve(ctx, x, emit); reason != audit.Open {
			emit(&link.Piece{Exchange: x.Number, Finish: reason})
		}
	}()
	return cancel
}

// serve emits an exchange's answer. It returns Open if the answer was complete, and otherwise the reason to end
// it with.
//
// If a server fails before there is any output, one other gets a try. No more do, because it may have been
// this request that crashed the server.
func (p *Pool) serve(ctx context.Context, x *link.Exchange, emit func(*link.Piece)) audit.FinishReason {
	if strings.ContainsFunc(x.Authorization, func(r rune) bool { return r < ' ' && r != '\t' || r == 0x7f }) {
		return audit.Unauthorized // no HTTP header can carry it
	}
	var failed *member
	for range 2 {
		m, t := p.pick(failed)
		if m == nil {
			break
		} else if m.running.Load() >= maxRunning {
			return audit.Overloaded
		}
		a := newAnswer(x, t.model, t.digest, func(p *link.Piece) bool { emit(p); return true })
		m.running.Add(1)
		err := t.generate(ctx, x, x.Authorization, a)
		m.running.Add(-1)
		if err == nil {
			return audit.Open
		} else if ctx.Err() != nil {
			return audit.Cancelled
		}
		if _, refused := errors.AsType[*refusal](err); !refused {
			// A client may be able to cause this, so it is for the poll to say whether the server is down.
			p.config.Log.Warn("an engine failed an exchange", "url", m.server.url, "why", err)
			select {
			case m.suspect <- struct{}{}:
			default:
			}
		}
		if reason := finishReason(err, a.hasOutput); reason != audit.Unavailable {
			return reason
		}
		failed = m
	}
	return audit.Unavailable
}
