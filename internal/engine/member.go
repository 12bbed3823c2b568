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
	vetted    time.Time               // the start of its last whole check, or zero if it has since failed in any way but by being busy; for watch only

	woken     chan struct{} // makes watch poll at once
	mu        sync.Mutex
	rechecked *recheck // nil unless an exchange has failed, and the server must give the known answers again
}

// A recheck is a check for which exchanges are waiting.
type recheck struct {
	done            chan struct{}
	settled, passed bool // watch sets them before it closes that
}

// settle tells them the result, unless it has been told. r may be nil.
func (r *recheck) settle(passed bool) {
	if r != nil && !r.settled {
		r.settled, r.passed = true, passed
		close(r.done)
	}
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

// suspect has the server checked again.
func (m *member) suspect() *recheck {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.rechecked == nil {
		m.rechecked = &recheck{done: make(chan struct{})}
	}
	m.wake()
	return m.rechecked
}

// takeSuspicion returns what suspect has handed out, for the caller to settle, or nil if there is none.
func (m *member) takeSuspicion() (rechecked *recheck) {
	m.mu.Lock()
	defer m.mu.Unlock()
	rechecked, m.rechecked = m.rechecked, nil
	return rechecked
}

// busy lists the refusals of a server that works, and would answer later.
var busy = []wire.FinishReason{wire.Overloaded, wire.OverQuota1s, wire.OverQuota10s, wire.OverQuota60s}

// onlyBusy reports whether a poll that began at some time has failed only for want of room or time, while the server works. So it
// has refused, or has meanwhile given a token to a client of any gateway.
func (m *member) onlyBusy(err error, began time.Time) bool {
	if lacksPorts(err) || slices.Contains(busy, refusalIn(err)) {
		return true
	}
	return timedOut(err) && (m.server.queue.lastAnswered().After(began) || m.placed.AnsweredOthers().After(began))
}

func timedOut(err error) bool {
	return errors.Is(err, errTimeout) || errors.Is(err, context.DeadlineExceeded)
}

// mayHaveRestarted reports whether there has been a gap in the polls since the last check, and the server has not shown that
// it hid nothing.
func (m *member) mayHaveRestarted() bool {
	return m.sight.mayHaveRestarted() && !m.server.runs.sameStartSince(m.sight.lastPassed())
}

// watch moves a server into and out of service until ctx ends. It calls checked after each poll.
func (p *Pool) watch(ctx context.Context, m *member, checked func()) {
	defer checked()
	defer p.fleet.members.Add(-1)
	defer p.setService(m, nil)
	lastWorked := m.server.created // It may have crashed just before the gateway started.
	for logged, worked := "nothing", false; ; {
		rechecked, began := m.takeSuspicion(), time.Now()
		err := p.poll(ctx, m, rechecked)
		if ctx.Err() != nil {
			return
		}
		// A server that reports its status but gives no token may be full, or busy with one heavy request. If it has
		// all of this machine's ports, it cannot be asked.
		onlyBusy := m.onlyBusy(err, began)
		works := err == nil || onlyBusy || errors.Is(err, errTimeout)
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
		if !works && !timedOut(err) {
			m.vetted = time.Time{}
		}
		stays := onlyBusy && m.inService.Load() != nil
		if err != nil && !stays {
			p.setService(m, nil)
			m.takeSuspicion().settle(false)
		}
		rechecked.settle(err == nil)
		if now := fmt.Sprint(err); now != logged && !stays {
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
// rechecked is nil unless the server is suspect. It may be settled early, once the server has given one known answer.
func (p *Pool) poll(ctx context.Context, m *member, rechecked *recheck) error {
	model, suspect := p.config.Model, rechecked != nil
	// SGLang's scheduler stops for 20 ms to tell its flags. They cannot change without a gap, and each known answer asks
	// too.
	if m.status.engine == SGLang && !suspect && m.inService.Load() != nil {
		p.look(ctx, m)
		if !m.sight.mayHaveRestarted() {
			return nil
		}
	}
	began := time.Now()
	st, err := p.statusOf(ctx, m)
	if timedOut(err) && m.inService.Load() != nil { // It may be this process that has stood still.
		briefly, cancel := context.WithTimeout(ctx, longestUnseen/2)
		st, err = p.statusOf(briefly, m)
		cancel()
	}
	m.sight.notePoll(began, err)
	if err != nil {
		return err
	}
	unchanged := m.inService.Load() != nil && m.status == st
	if m.status != st {
		m.status, m.vetted = st, time.Time{}
	}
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
		if err := p.check(ctx, m, t, unchanged, rechecked); err != nil {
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

func (p *Pool) statusOf(ctx context.Context, m *member) (status, error) {
	if p.config.Unchecked {
		return m.server.status(ctx, p.config.Model.Name)
	}
	return m.server.checkedStatus(ctx, p.config.Model)
}

// check vets a server, unless it cannot have restarted since it was vetted. It then only asks for the known answers, or for one
// short one if the server is coming back from a pause.
func (p *Pool) check(ctx context.Context, m *member, t *target, inService bool, rechecked *recheck) error {
	r := replayer(*t)
	r.replaying = true
	check := func(ctx context.Context) (err error) {
		began := time.Now()
		if err = r.Vet(ctx); err == nil {
			m.vetted = began
		}
		return err
	}
	switch {
	case inService && (t.run != "" || !m.mayHaveRestarted()):
		check = func(ctx context.Context) error {
			for i := range t.model.KnownAnswers {
				if err := inference.CheckKnownAnswer(ctx, r, t.model, i); err != nil {
					return err
				}
				rechecked.settle(true)
			}
			return nil
		}
	case m.vetted.After(m.sight.lastWrong()) && (t.run != "" || m.server.runs.sameStartSince(m.vetted)):
		check = func(ctx context.Context) error { return inference.CheckNextKnownAnswer(ctx, r, t.model, 0) }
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
