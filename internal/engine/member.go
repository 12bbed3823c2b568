package engine

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tapseal/tapseal/core/sleep"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/inference"
	"github.com/tapseal/tapseal/internal/engine/placement"
	"github.com/tapseal/tapseal/internal/tenant"
)

// This file moves one server into and out of a pool's service.

const (
	// pollInterval is how often a pool asks a server that it keeps in sight whether it is alive. It is less than any real
	// model takes to load, so that a restart does not go unnoticed.
	pollInterval = 200 * time.Millisecond
	// pollSpacing is the mean time between a gateway's polls of all its servers that are down. For those that rest, it
	// is twice as long.
	pollSpacing = 40 * time.Millisecond
	// recheckInterval is how long a pool leaves a server alone after it has failed the known answers, and the least that
	// one rests.
	recheckInterval = 2 * longestUnseen
	// A gateway with up to alwaysInSight servers keeps in sight all that name no run. One with more keeps those that it
	// has used lately.
	alwaysInSight = 16
	lately        = time.Minute
	// maxVetting is how many servers a gateway brings into service at once. Each takes a dozen connections.
	maxVetting = 64
)

// A member is a server in one pool.
type member struct {
	server               *Server
	placed               *placement.Server
	meter                meter
	running, promptBytes atomic.Int64
	stop                 context.CancelFunc // ends watch and spotCheck

	sight   sight
	resting atomic.Bool // it is in service, and is polled too seldom to be in sight

	// Guarded by fleet.mu.
	clients   map[tenant.ID]int // how many exchanges of each are placed here
	used      time.Time         // when one last began or ended
	entered   time.Time         // when it last entered service
	holds     int               // how many jobs have it as their home
	crashed   *target           // the last whose crash has been recorded
	mostTrust float64           // in any client that was running at that crash
	removed   bool

	// Only watch writes these, except that spotCheck may take the server out of service.
	inService atomic.Pointer[target]  // nil while it is out of service; see setService
	excused   atomic.Bool             // it is in service, or clients may be the cause that it is not
	differs   atomic.Bool             // it answers, but not as the profile says
	served    atomic.Bool             // it has ever been in service
	sharing   atomic.Pointer[sharing] // trySharing writes this one
	status    status                  // at the last poll; only watch reads it

	woken     chan struct{} // makes watch poll at once
	mu        sync.Mutex
	rechecked chan struct{} // nil unless an exchange has failed, and the server must give the known answers again
}

// stopIfDone stops watching a member that has left its pool, once its exchanges have ended. An answer needs the polls
// until its first event. The caller holds fleet.mu.
func (m *member) stopIfDone() {
	if m.removed && len(m.clients) == 0 && m.holds == 0 {
		m.stop()
	}
}

// setService puts a member into service, or takes it out if t is nil.
func (p *Pool) setService(m *member, t *target) {
	m.served.CompareAndSwap(false, t != nil)
	if was := m.inService.Swap(t); was == nil && t != nil {
		p.fleet.inService.Add(1)
		p.mu.Lock()
		m.entered = time.Now()
		p.mu.Unlock()
	} else if was != nil && t == nil {
		p.fleet.inService.Add(-1)
	}
}

func (m *member) wake() {
	sleep.Wake(m.woken)
}

// suspect has the server checked again, and returns a channel that is closed once it has been.
func (m *member) suspect() <-chan struct{} {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.rechecked == nil {
		m.rechecked = make(chan struct{})
	}
	m.wake()
	return m.rechecked
}

// takeSuspicion returns the channel that suspect has handed out, for the caller to close, or nil if there is none.
func (m *member) takeSuspicion() (rechecked chan struct{}) {
	m.mu.Lock()
	defer m.mu.Unlock()
	rechecked, m.rechecked = m.rechecked, nil
	return rechecked
}

// busy lists the refusals of a server that works, and would answer later.
var busy = []wire.FinishReason{wire.Overloaded, wire.OverQuota1s, wire.OverQuota10s, wire.OverQuota60s}

// watch moves a server into and out of service until ctx ends. It calls checked after each poll.
func (p *Pool) watch(ctx context.Context, m *member, checked func()) {
	defer checked()
	defer p.fleet.members.Add(-1)
	defer p.setService(m, nil)
	lastWorked := m.server.created // It may have crashed just before the gateway started.
	for logged, worked := "nothing", false; ; {
		rechecked := m.takeSuspicion()
		var settle func() // tells those that wait
		if rechecked != nil {
			settle = sync.OnceFunc(func() { close(rechecked) })
		}
		err := p.poll(ctx, m, settle)
		if ctx.Err() != nil {
			return
		}
		// A server that reports its status but gives no token may be full, or busy with one heavy request. If it has
		// all of this machine's ports, it cannot be asked.
		works := err == nil || errors.Is(err, errTimeout) || lacksPorts(err) || slices.Contains(busy, refusalIn(err))
		if works || worked { // A poll can last for minutes, and the server may have failed only at its end.
			lastWorked = time.Now()
		}
		worked = works
		misconfigured := errors.Is(err, inference.ErrWrongAnswer)
		m.differs.Store(misconfigured)
		// Each restart gets the whole time. Another gateway's client can kill the server again before it has passed this
		// pool's check.
		down := min(time.Since(lastWorked), time.Since(m.sight.lastCameBack()))
		m.excused.Store(works || !misconfigured && down < p.config.RestartTime)
		if err != nil {
			p.setService(m, nil)
			if meanwhile := m.takeSuspicion(); meanwhile != nil {
				close(meanwhile)
			}
		}
		if settle != nil {
			settle()
		}
		if now := fmt.Sprint(err); now != logged {
			logged = now
			if err != nil {
				p.config.Log.Error("an engine is out of service for this profile", "url", m.server.url, "why", err)
			} else {
				p.config.Log.Info("an engine is in service", "url", m.server.url)
			}
		}
		checked()
		if refusalIn(err) != wire.Open || errors.Is(err, inference.ErrWrongAnswer) {
			sleep.For(ctx, recheckInterval)
		}
		select {
		case <-ctx.Done():
		case <-m.woken:
		case <-time.After(p.untilNextPoll(m)):
		}
	}
}

// poll returns an error if a server must be out of service. Otherwise it puts the server into service.
//
// A server whose model has hung can still report its status. So one that is suspect, because it has failed an
// exchange, must give the known answers again. It stays in service meanwhile. Otherwise, any client that can make an
// exchange fail could take the server away from the other clients.
//
// works is nil unless the server is suspect. It may be called early, once the server has given one known answer.
func (p *Pool) poll(ctx context.Context, m *member, works func()) error {
	model, suspect := p.config.Model, works != nil
	// SGLang's scheduler stops for 20 ms to tell its flags. They cannot change without a gap, and each known answer asks
	// too.
	if m.status.engine == SGLang && !suspect && m.inService.Load() != nil {
		p.look(ctx, m)
		if !m.sight.mayHaveRestarted() {
			return nil
		}
	}
	var st status
	var err error
	began := time.Now()
	if p.config.Unchecked {
		st, err = m.server.status(ctx, model.Name)
	} else {
		st, err = m.server.checkedStatus(ctx, model)
	}
	m.sight.notePoll(began, err)
	if err != nil {
		return err
	}
	unchanged := m.inService.Load() != nil && m.status == st
	m.status = st
	if !unchanged {
		p.setService(m, nil)
	} else if !suspect {
		return nil
	}
	t := &target{Server: m.server, model: model, digest: p.digest, modelID: st.modelID, run: st.run, loaded: st.loaded}
	t.vetted, t.ourBuild = p.checks(), st.loaded != ""
	t.unread = func() int {
		load := p.fleet.placements.LoadOfOthers(m.placed)
		return max(0, load.Bytes()-load.Exchanges()*usualChat)
	}
	if p.checks() {
		if err := p.check(ctx, m, t, unchanged, works); err != nil {
			return Explain(err)
		}
	}
	if !unchanged {
		p.setService(m, t)
		if st.shares {
			go p.trySharing(ctx, m, t)
		}
	}
	return nil
}

// check vets a server, or only asks for the known answers if it is in service and cannot have restarted since it was
// vetted.
func (p *Pool) check(ctx context.Context, m *member, t *target, inService bool, works func()) error {
	r := replayer(*t)
	r.replaying = true
	check := r.Vet
	if inService && (t.run != "" || !m.sight.mayHaveRestarted()) {
		check = func(ctx context.Context) error {
			for i := range t.model.KnownAnswers {
				if err := inference.CheckKnownAnswer(ctx, r, t.model, i); err != nil {
					return err
				}
				works()
			}
			return nil
		}
	}
	if !inService {
		if err := p.fleet.vetting.Acquire(ctx, 1); err != nil {
			return err
		}
		defer p.fleet.vetting.Release(1)
	}
	if t.run != "" {
		return check(ctx)
	}
	return p.checkInSight(ctx, m, check)
}

// untilNextPoll returns how long watch should wait. However many servers a gateway has, those that it is not using cost
// it about as much as a few.
func (p *Pool) untilNextPoll(m *member) time.Duration {
	members, t := p.fleet.members.Load(), m.inService.Load()
	p.mu.Lock()
	inUse := len(m.clients) > 0 || time.Since(m.used) < lately
	rests := t != nil && (t.run != "" || members > alwaysInSight && !inUse)
	m.resting.Store(rests)
	p.mu.Unlock()
	spread := func(servers int64) time.Duration { return rand.N(2 * time.Duration(max(servers, 1)) * pollSpacing) }
	switch {
	case rests:
		return recheckInterval + spread(2*members)
	case t == nil:
		return max(pollInterval, spread(members-p.fleet.inService.Load()))
	}
	return pollInterval
}
