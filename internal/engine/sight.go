package engine

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/tapseal/tapseal/core/sleep"
	"github.com/tapseal/tapseal/inference"
)

// This file keeps a gateway from passing on the answers of a server that has been given other weights since its last check.
// It is only for servers that do not name their runs (run.go).
//
// A pool sees a restart because a poll fails. It misses that if the gateway is paused, or if a proxy holds the poll until the
// new server is up. So a check counts only while the polls since then have had no gap. After a gap, exchanges wait for a new check,
// unless the server shows that it has not restarted: see [startHeader].
//
// A load balancer can change servers with no gap at all, and a server may be wrong only while it is busy. So the pool also asks
// for a known answer every few seconds.

const (
	// longestUnseen is the longest time from the start of one poll to the end of the next that is no gap.
	longestUnseen = time.Second

	// The time between routine known answers is spotCheckRest times what the last one took, within these limits.
	soonestSpotCheck, latestSpotCheck = 5 * time.Second, time.Minute
	spotCheckRest                     = 100

	// A server that is slow to report its status has one gap after another. For vetRest times as long as it took to vet it
	// after one, a single known answer is enough, unless steadyPolls in a row have had no gap since.
	vetRest     = 10
	steadyPolls = 2
)

// A sight is what a pool has seen of one server. It is safe for concurrent use.
type sight struct {
	wanted chan struct{} // wakes spotCheck

	mu       sync.Mutex
	since    time.Time // the end of the last gap
	run      int       // polls since then
	steady   time.Time // when that was last steadyPolls or more
	polled   time.Time // the start of the last poll, or zero if that failed
	cameBack time.Time // when a poll last succeeded after one that had not
	sighted  time.Time // when a poll last succeeded at the end of any gap
	passed   time.Time // the start of the last check that passed
	failed   time.Time // the start of the last that did not
	failure  error
	wrong    time.Time    // the end of the last that got a wrong answer
	checked  sleep.Signal // given when a check ends
}

// unseen reports whether there has been no poll for too long. Only the wall clock runs while a machine is suspended.
func (s *sight) unseen() bool {
	return max(time.Since(s.polled), time.Since(s.polled.Round(0))) > longestUnseen
}

// unbroken reports whether there has been no gap since the last check that passed. The caller holds the lock.
func (s *sight) unbroken() bool { return s.passed.After(s.since) && !s.unseen() }

// mayHaveRestarted reports whether there has been such a gap.
func (s *sight) mayHaveRestarted() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return !s.unbroken()
}

// hasUncheckedSuccessor reports whether a server has been seen after a gap, and no check has passed since.
func (s *sight) hasUncheckedSuccessor() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.sighted.After(s.passed)
}

// notePoll records a poll that has just ended.
func (s *sight) notePoll(began time.Time, err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if err != nil || s.unseen() {
		s.since, s.run = time.Now(), 0
	} else {
		s.run++
		if s.run >= steadyPolls {
			s.steady = time.Now()
		}
	}
	if err != nil {
		s.polled = time.Time{}
		return
	}
	if s.unseen() {
		s.sighted = time.Now()
	}
	if s.polled.IsZero() {
		s.cameBack = time.Now()
	}
	s.polled = began
}

// noteCheck records a check of known answers that has just ended.
func (s *sight) noteCheck(began time.Time, err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if err != nil {
		s.failed, s.failure = began, err
	} else if began.After(s.passed) {
		s.passed = began
	}
	if errors.Is(err, inference.ErrWrongAnswer) {
		s.since, s.wrong = time.Now(), time.Now()
	}
	s.checked.Broadcast()
}

func (s *sight) steadySince(t time.Time) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.steady.After(t)
}

// lastPassed returns the start of the last check that passed, or zero if a wrong answer has come since.
func (s *sight) lastPassed() time.Time {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.passed.After(s.wrong) {
		return time.Time{}
	}
	return s.passed
}

func (s *sight) lastWrong() time.Time {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.wrong
}

func (s *sight) lastCameBack() time.Time {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.cameBack
}

// confirm returns nil once the server is known to have had its profile at the time of the call. That is usually at once.
// Otherwise it takes a check that began after the call, whatever gaps have followed.
func (s *sight) confirm(ctx context.Context, timeout time.Duration) error {
	for called := time.Now(); ; {
		s.mu.Lock()
		confirmed := s.passed.After(called) && s.passed.After(s.wrong) || s.unbroken()
		failed, failure := s.failed.After(called), s.failure
		if s.wrong.After(s.passed) {
			failure = inference.ErrWrongAnswer
		}
		checked := s.checked.Next()
		s.mu.Unlock()
		if confirmed {
			return nil
		} else if failed {
			return failure
		}
		sleep.Wake(s.wanted)
		select {
		case <-checked:
		case <-time.After(timeout - time.Since(called)):
			return errTimeout
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// spotCheck checks a server whenever an exchange waits for that, and otherwise now and then, until ctx ends. It vets the server
// after a gap, and otherwise asks for one known answer.
func (p *Pool) spotCheck(ctx context.Context, m *member) {
	model := p.config.Model
	var lastVet, nextVet time.Time
	for next, rest := 0, soonestSpotCheck; ; next++ {
		select {
		case <-ctx.Done():
			return
		case <-m.sight.wanted:
		case <-time.After(rest):
			if m.inService.Load() == nil || m.resting.Load() {
				continue
			}
		}
		began, was := time.Now(), m.inService.Load()
		var err error
		if m.mayHaveRestarted() && (began.After(nextVet) || m.sight.steadySince(lastVet)) {
			err = inference.Vet(ctx, m.server.Replayer(model), model)
			if err == nil {
				lastVet, nextVet = began, time.Now().Add(vetRest*time.Since(began))
			}
		} else {
			err = inference.CheckNextKnownAnswer(ctx, m.server.Replayer(model), model, next)
		}
		if errors.Is(err, inference.ErrWrongAnswer) && was != nil {
			p.config.Log.Error("an engine that was in service gives a wrong known answer", "url", m.server.url, "why", err)
			m.server.doubted.Store(p.digest, true)
			p.setService(m, nil)
		}
		m.sight.noteCheck(began, err)
		rest = min(max(spotCheckRest*time.Since(began), soonestSpotCheck), latestSpotCheck)
	}
}

// checkInSight runs a check of a server, and goes on polling meanwhile, so that a long check is no gap.
func (p *Pool) checkInSight(ctx context.Context, m *member, check func(context.Context) error) error {
	checked, end := context.WithCancel(ctx)
	var polling sync.WaitGroup
	polling.Go(func() {
		for sleep.For(checked, pollInterval) {
			p.look(checked, m)
		}
	})
	began := time.Now()
	err := check(ctx)
	end()
	polling.Wait()
	m.sight.noteCheck(began, err)
	return err
}

// look polls a server only to keep it in sight.
func (p *Pool) look(ctx context.Context, m *member) {
	began := time.Now()
	_, err := m.server.status(ctx, p.config.Model.Name)
	if ctx.Err() == nil {
		m.sight.notePoll(began, err)
	}
}
