package shedding

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

// A simMachine serves the requests of some links from one queue, in simulated time. A request that has been served
// gets its first piece after a further delay, in which it holds up nobody.
type simMachine struct {
	rand     *rand.Rand
	now      time.Time
	capacity int           // requests a second; 0 while it is paused
	delay    time.Duration // the least delay; a request takes up to twice as long
	links    []*simLink
	queue    []simRequest
	served   map[time.Time][]simRequest // by when their first pieces come
}

type simLink struct {
	shedder
	rate  int // requests a second, a multiple of 500
	open  int
	shed  int
	waits []time.Duration
}

type simRequest struct {
	link     *simLink
	admitted time.Time
}

func newMachine(capacity int, rates ...int) *simMachine {
	m := &simMachine{rand: rand.New(rand.NewPCG(1, 2)), now: time.Unix(1<<30, 0), capacity: capacity, delay: 4 * time.Millisecond, served: map[time.Time][]simRequest{}}
	for _, rate := range rates {
		m.links = append(m.links, &simLink{rate: rate})
	}
	return m
}

// run lets time pass. Afterwards, each link's shed and waits describe only that time.
func (m *simMachine) run(d time.Duration) {
	const step = 2 * time.Millisecond
	for _, l := range m.links {
		l.shed, l.waits = 0, nil
	}
	for range d / step {
		m.now = m.now.Add(step)
		for _, l := range m.links {
			for range m.rand.IntN(2*l.rate/500 + 1) {
				m.arrive(l)
			}
		}
		n := min(m.capacity/500, len(m.queue))
		for _, r := range m.queue[:n] {
			due := m.now.Add(m.delay + time.Duration(m.rand.Int64N(int64(m.delay))).Truncate(step))
			m.served[due] = append(m.served[due], r)
		}
		m.queue = m.queue[n:]
		for _, r := range m.served[m.now] {
			r.link.open--
			r.link.answered(m.now, m.now.Sub(r.admitted))
			r.link.waits = append(r.link.waits, m.now.Sub(r.admitted))
		}
		delete(m.served, m.now)
	}
}

func (m *simMachine) arrive(l *simLink) {
	const gatewayCapacity = 20_000
	if !l.admits(m.now) {
		l.shed++
	} else if l.open < gatewayCapacity {
		l.open++
		l.enqueue(m.now)
		m.queue = append(m.queue, simRequest{l, m.now})
	}
}

func (l *simLink) p99() time.Duration {
	slices.Sort(l.waits)
	return l.waits[len(l.waits)*99/100]
}

func TestALinkThatSurgesGetsWhatIsSpareAndTheOthersLoseNothing(t *testing.T) {
	m := newMachine(30_000, 4000, 6000, 3000, 1000)
	hot, others := m.links[0], m.links[1:]
	check := func(when string, most time.Duration) {
		t.Helper()
		for i, l := range others {
			if l.shed > 0 || l.p99() > most {
				t.Errorf("%s, link %d had %d refused, and a p99 of %v", when, i+1, l.shed, l.p99())
			}
		}
	}
	m.run(2 * time.Second)
	check("before the surge", 8*time.Millisecond)
	hot.rate = 60_000
	m.run(2 * time.Second)
	check("as the surge began", time.Second)
	m.run(time.Minute)
	check("during the surge", 20*time.Millisecond)
	if got := len(hot.waits) / 60; got < 19_000 {
		t.Errorf("20,000 a second were spare, and the link got %d", got)
	}

	hot.rate = 4000
	m.run(2 * time.Second)
	if limit := hot.state(m.now).limit; limit != 0 {
		t.Errorf("the surge is over, and the limit is %v", limit)
	}
}

func TestOverloadIsRefusedAndWhatIsAdmittedDoesNotQueue(t *testing.T) {
	for _, delay := range []time.Duration{4 * time.Millisecond, 400 * time.Millisecond} {
		m := newMachine(10_000, 5000)
		m.delay = delay // the longer one is a real model's time to read a prompt
		l := m.links[0]
		m.run(3 * time.Second)
		calm := l.p99()
		l.rate = 20_000
		m.run(20 * time.Second)
		m.run(10 * time.Second)
		if len(l.waits) < 90_000 || l.p99() > calm+50*time.Millisecond {
			t.Errorf("%d of a possible 100,000 were answered, and the p99 went from %v to %v", len(l.waits), calm, l.p99())
		}
	}
}

func TestAPauseRefusesNothing(t *testing.T) {
	for _, pause := range []time.Duration{20, 60, 90, 120, 300, 1000} {
		m := newMachine(10_000, 8000)
		m.run(time.Second)
		m.capacity = 0
		m.run(pause * time.Millisecond)
		m.capacity = 10_000
		m.run(10 * time.Second)
		if refused := m.links[0].state(m.now).refused; refused > 0 {
			t.Errorf("a pause of %d ms refused %d", pause, refused)
		}
	}
}

func TestSlownessThatSheddingCannotCureRefusesNothing(t *testing.T) {
	starved := newMachine(4000, 2000)
	starved.run(time.Second)
	starved.capacity = 500
	starved.run(5 * time.Second)
	starved.capacity = 4000
	starved.run(5 * time.Second)

	slowDisk := newMachine(30_000, 2000)
	slowDisk.run(time.Second)
	slowDisk.delay = 200 * time.Millisecond
	slowDisk.run(10 * time.Second)

	slowModel := newMachine(30_000, 8000)
	slowModel.delay = time.Second
	slowModel.run(30 * time.Second)

	for name, m := range map[string]*simMachine{"a starved machine": starved, "a slow disk": slowDisk, "a slow model": slowModel} {
		if refused := m.links[0].state(m.now).refused; refused > 0 {
			t.Errorf("%s refused %d", name, refused)
		}
	}
}

// At first, a busy link cannot tell a disk that has become slow from a queue.
func TestSheddingThatDoesNotHelpEnds(t *testing.T) {
	m := newMachine(30_000, 8000)
	m.run(time.Second)
	m.delay = 60 * time.Millisecond
	m.run(5 * time.Second)
	m.run(10 * time.Second)
	if l := m.links[0]; l.shed > 0 {
		t.Errorf("%d were still refused", l.shed)
	}
}

// The operator decides how long requests wait. That must not let it close a link without a finding.
func TestNoDelayTakesALinkBelowItsProtectedRate(t *testing.T) {
	m := newMachine(10_000, 20_000)
	m.run(5 * time.Second)
	l := m.links[0]
	m.capacity = 0
	before := l.open
	m.run(2 * time.Second)
	if l.shed == 0 || l.open-before < 2*protectedRate*95/100 {
		t.Errorf("in two seconds, %d were admitted and %d refused", l.open-before, l.shed)
	}
}

// A longer delay needs a limit of thousands, and the link must not go on refusing while it steers towards that.
func TestALinkThatBecomesMuchSlowerSoonStopsRefusing(t *testing.T) {
	for _, delay := range []time.Duration{200 * time.Millisecond, 400 * time.Millisecond, time.Second} {
		m := newMachine(30_000, 8000)
		m.run(time.Second)
		m.delay = delay
		m.run(12 * time.Second)
		m.run(5 * time.Second)
		if l := m.links[0]; l.shed > 0 {
			t.Errorf("with a delay of %v and no queue, %d were still refused", delay, l.shed)
		}
	}
}
