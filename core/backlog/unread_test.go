package backlog

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/tapseal/tapseal/test/support/knownbug"
)

// A loopScene is a tap's loop that serves 5,000 requests a second, or refuses five times as many, for ten seconds.
type loopScene struct {
	load, later float64       // times its capacity: for the first three seconds, and then
	pause       time.Duration // after those
	speed       float64       // its share of a processor from then on, if not all
	burst       int           // requests that come at once then
	garbage     time.Duration // that each pass takes besides
}

type loopOutcome struct {
	answered, refused int
	answers, refusals time.Duration // p99
	slowestRefusal    time.Duration
}

func (s loopScene) run() (o loopOutcome) {
	const cost, change = 200 * time.Microsecond, 3 * time.Second
	q, random, origin := Queue{Link: new(Link)}, rand.New(rand.NewPCG(1, 2)), time.Unix(1e9, 0)
	var arrivals []time.Duration
	burst, pause := s.burst, s.pause // each comes once
	for at := time.Duration(0); at < 10*time.Second; {
		load := s.load
		if at >= change {
			load, arrivals, burst = s.later, append(arrivals, slices.Repeat([]time.Duration{at}, burst)...), 0
		}
		arrivals = append(arrivals, at)
		at += time.Duration(random.ExpFloat64() * float64(cost) / load)
	}
	var answers, refusals []time.Duration
	for now, polled := time.Duration(0), time.Duration(0); len(arrivals) > 0; {
		if now < arrivals[0] {
			now, polled = arrivals[0], arrivals[0]
		}
		if now >= change {
			now, pause = now+pause+s.garbage, 0
		}
		// Clients have 400 connections, and keep any further requests to themselves.
		n, _ := slices.BinarySearch(arrivals, now+1)
		n = min(n, 400)
		before := polled
		polled = now
		for _, came := range arrivals[:n] {
			work := cost
			if q.Link.RefusesLate(origin.Add(now), now-before, 0, false) {
				work, refusals = cost/5, append(refusals, now-came)
			} else {
				answers = append(answers, now-came)
				q.Join(origin.Add(now))
			}
			if now >= change && s.speed > 0 {
				work = time.Duration(float64(work) / s.speed)
			}
			now += work
		}
		q.Advance(origin.Add(now), uint64(len(answers)))
		arrivals = arrivals[n:]
	}
	p99 := func(d []time.Duration) time.Duration {
		return slices.Sorted(slices.Values(append(d, 0)))[len(d)*99/100]
	}
	return loopOutcome{len(answers), len(refusals), p99(answers), p99(refusals), slices.Max(append(refusals, 0))}
}

func TestALoopThatIsOverloadedRefusesAndStaysBusy(t *testing.T) {
	for _, before := range []float64{0.01, 0.5, 0.9} {
		for _, load := range []float64{1.2, 2, 3} {
			s := loopScene{load: before, later: load}
			possible := 5000 * (3*before + 7*(5-load)/4)
			o := s.run()
			if o.answers > 250*time.Millisecond || float64(o.answered) < 0.85*possible {
				t.Errorf("%+v gave %+v, of %.0f possible", s, o, possible)
			}
		}
	}
}

// Until it has lasted for a while, an overload looks like a burst that should be served.
func TestTheFirstRefusalsOfAnOverloadComeAtOnce(t *testing.T) {
	o := loopScene{load: 0.5, later: 2}.run()
	if o.refused == 0 {
		t.Fatal("nothing was refused")
	}
	var late error
	if o.slowestRefusal > 20*time.Millisecond {
		late = fmt.Errorf("a refusal took %v", o.slowestRefusal)
	}
	knownbug.Shows(t, late, "a refusal took")
}

func TestALoopRefusesNothingForAPauseOrABurst(t *testing.T) {
	for _, load := range []float64{0.05, 0.4, 0.75} {
		for _, s := range []loopScene{{pause: 300 * time.Millisecond}, {pause: time.Second}, {burst: int(600 * (1 - load))}} {
			s.load, s.later = load, load
			if o := s.run(); o.refused > 0 {
				t.Errorf("%+v gave %+v", s, o)
			}
		}
	}
}

func TestALoopThatStaysSlowIsOverloaded(t *testing.T) {
	if o := (loopScene{load: 0.75, later: 0.75, speed: 0.4}).run(); o.refused == 0 || o.answers > 2*time.Second {
		t.Errorf("got %+v", o)
	}
}

// Slow streams add up for seconds, and leave the loop less and less time. That is no pause, though it makes arrears.
func TestALoopThatFallsEverFurtherBehindIsOverloadedSoon(t *testing.T) {
	q, now := Queue{Link: new(Link)}, time.Unix(1e9, 0)
	for i, waited := 0, time.Duration(0); !q.Link.Overloaded(now); i++ {
		q.Link.RefusesLate(now, waited, 0, false)
		q.Join(now)
		q.Advance(now, uint64(i+1))
		now = now.Add(250 * time.Microsecond)
		if i > 12_000 {
			now, waited = now.Add(time.Millisecond), waited+time.Millisecond/2
		}
		if waited > 150*time.Millisecond {
			t.Fatalf("requests wait for %v, and the link is not overloaded", waited)
		}
	}
}

func TestGarbageCannotHaveEveryRequestRefused(t *testing.T) {
	if o := (loopScene{load: 0.04, later: 0.04, garbage: 40 * time.Millisecond}).run(); o.refused > 0 {
		t.Errorf("at 200 requests a second, got %+v", o)
	}
	if o := (loopScene{load: 0.01, later: 0.4, garbage: 40 * time.Millisecond}).run(); o.answered < 7*alwaysServed {
		t.Errorf("at 2,000 a second, got %+v", o)
	}
}

// The first of two servers stands still for nine tenths of the time, from the second second to the twelfth.
func TestASickServerIsAvoidedUntilItIsWell(t *testing.T) {
	link := new(Link)
	queues, joined := [2]Queue{{Link: link}, {Link: link}}, [2][]int{}
	var got [3][2]int // before, during and long after
	for ms := range 30_000 {
		now, sick := time.UnixMilli(int64(ms)), 2000 <= ms && ms < 12_000
		if ms%5 == 0 {
			to := 0
			if queues[0].Lags(now) {
				to = 1
			}
			queues[to].Join(now)
			joined[to] = append(joined[to], ms)
			if ms < 12_000 {
				got[min(ms/2000, 1)][to]++
			} else if ms > 21_000 {
				got[2][to]++
			}
		}
		for i := range queues {
			if begun, _ := slices.BinarySearch(joined[i], ms-2); ms%4 == 0 && (i == 1 || !sick || ms%100 >= 90) {
				queues[i].Advance(now, uint64(begun))
			}
		}
	}
	if got[0][1] > 0 || got[1][0] > 18 || got[2][1] > 0 {
		t.Errorf("the servers got %v", got)
	}
}

// Each of the floods' requests is late, since it waits behind the rest of its own connection's.
func TestAFloodFromAFewAddressesHasNoOtherRefused(t *testing.T) {
	for floods := range uint64(4) {
		var l Link
		var refused [2]int
		for i := range uint64(50_000) {
			now := time.UnixMicro(int64(100 * i))
			if l.RefusesLate(now, 300*time.Millisecond, 1+i%(floods+1), false) {
				refused[0]++
			} else {
				(&Queue{Link: &l}).Join(now)
			}
			if i%20 == 0 && l.RefusesLate(now, 19*time.Millisecond, 0, false) {
				refused[1]++
			}
		}
		if refused[0] < 40_000 || refused[1] > 0 {
			t.Errorf("of %d floods and another client, %v were refused", floods+1, refused)
		}
	}
}

func TestRequestsThatAreNeverAdmittedAreNoOverload(t *testing.T) {
	var l Link
	for i := range int64(50_000) {
		if now := time.UnixMicro(100 * i); l.RefusesLate(now, 300*time.Millisecond, 0, false) {
			t.Fatal("a request was refused")
		} else if i%10 == 0 {
			(&Queue{Link: &l}).Join(now)
		}
	}
}
