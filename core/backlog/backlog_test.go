package backlog

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

// A scene is a server and its load for 30 seconds. Times are in milliseconds.
type scene struct {
	capacity, load float64 // requests a second, and how many times that arrive
	reportEvery    int
	serverPause    int // these come every five seconds
	arrivalsPause  int
	slowed         float64 // the share of its capacity that the server keeps in its pause
	trickle        float64 // if set, this share of the load arrives in the pause, and the rest at three times the capacity
	surgeEnds      int     // after which the load is 0.5
}

type outcome struct {
	answered    float64 // as a share of the capacity
	p90, p99    int
	lastRefusal int
}

func (s scene) run() (o outcome) {
	q, random := Queue{Link: new(Link)}, rand.New(rand.NewPCG(1, 2))
	var joined, waits []int
	var next, work, passes float64
	for ms := range 30_000 {
		now, into := time.UnixMilli(int64(ms)), (ms+2500)%5000
		if ms > 0 && ms == s.surgeEnds {
			s.load = 0.5
		}
		if into < s.arrivalsPause {
			passes = min(passes, 0.999) + s.trickle*s.load*s.capacity/1000
		} else if s.trickle > 0 {
			passes = min(passes, 1) + 3*s.capacity/1000
		} else {
			passes = math.Inf(1)
		}
		for ; next <= float64(ms) && passes >= 1; next += 1000 * random.ExpFloat64() / s.capacity / s.load {
			passes--
			if q.Refuses(now, false) {
				o.lastRefusal = ms
				continue
			}
			q.Join(now)
			joined = append(joined, ms)
		}
		speed := 1.0
		if into < s.serverPause {
			speed = s.slowed
		}
		if speed == 0 {
			continue
		}
		for work = min(work+speed*s.capacity/1000, float64(len(joined)-len(waits))); work >= 1; work-- {
			waits = append(waits, ms-joined[len(waits)])
		}
		if ms%s.reportEvery == 0 {
			q.Advance(now, uint64(len(waits)))
		}
	}
	slices.Sort(waits)
	o.answered, o.p99 = float64(len(waits))/30/s.capacity, waits[len(waits)*99/100]
	o.p90 = waits[len(waits)*9/10]
	return o
}

func TestOverloadKeepsTheServerBusyAndTheWaitShort(t *testing.T) {
	for _, capacity := range []float64{500, 5000} {
		// A surge's first 150 ms get in, since they look like the burst after a pause.
		for load, p99 := range map[float64]int{3: 250, 10: 1500} {
			for _, every := range []int{2, 8, 50} {
				s := scene{capacity: capacity, load: load, reportEvery: every}
				if o := s.run(); o.answered < 0.99 || o.p99 > p99 || o.p90 > 150 {
					t.Errorf("%+v gave %+v", s, o)
				}
			}
		}
	}
}

func TestAPauseOrSlowNewsHasNothingRefused(t *testing.T) {
	for _, capacity := range []float64{10, 500, 5000} {
		for _, s := range []scene{
			{serverPause: 300, reportEvery: 8}, {arrivalsPause: 300, reportEvery: 8}, {reportEvery: 300},
		} {
			s.capacity, s.load = capacity, 0.8
			if o := s.run(); o.lastRefusal > 0 {
				t.Errorf("%+v gave %+v", s, o)
			}
		}
	}
}

func TestASlowSecondHasNothingRefused(t *testing.T) {
	for _, capacity := range []float64{100, 500, 5000} {
		for _, load := range []float64{0.4, 0.75} {
			for _, slowed := range []float64{0, 0.02, 0.1, 0.5} {
				for _, s := range []scene{{serverPause: 1000, slowed: slowed}, {arrivalsPause: 1000, trickle: slowed}} {
					s.capacity, s.load, s.reportEvery = capacity, load, 8
					if o := s.run(); o.lastRefusal > 0 {
						t.Errorf("%+v gave %+v", s, o)
					}
				}
			}
		}
	}
}

func TestAServerThatStaysSlowIsOverloaded(t *testing.T) {
	s := scene{capacity: 5000, load: 0.75, reportEvery: 8, serverPause: 2500, slowed: 0.1}
	if o := s.run(); o.lastRefusal == 0 {
		t.Errorf("got %+v", o)
	}
}

func TestRefusalsEndWithTheSurge(t *testing.T) {
	o := scene{capacity: 5000, load: 3, reportEvery: 8, serverPause: 300, surgeEnds: 10_000}.run()
	if o.lastRefusal < 9900 || o.lastRefusal > 10_100 {
		t.Errorf("got %+v", o)
	}
}

func TestAnyCountIsSafe(t *testing.T) {
	q := Queue{Link: new(Link)}
	for _, total := range []uint64{math.MaxUint64, 0, 1, 1 << 63} {
		q.Join(time.Now())
		q.Advance(time.Now(), total)
	}
	if q.Len() != 0 {
		t.Errorf("%d are waiting", q.Len())
	}
}

func TestBurstsToADistantServerAreNoOverload(t *testing.T) {
	for _, delay := range []int{30, 60, 150} {
		q, random := Queue{Link: new(Link)}, rand.New(rand.NewPCG(1, 2))
		totals := make([]uint64, delay+1)
		for ms := 1; ms < 500_000; ms++ {
			now, arrivals := time.UnixMilli(int64(ms)), random.Uint64N(10)/9
			if ms%5000 == 0 {
				arrivals = 100
			}
			for range arrivals {
				if q.Refuses(now, false) {
					t.Fatalf("with a round trip of %d ms, a request was refused after %d", delay, ms)
				}
				q.Join(now)
			}
			totals = append(totals[1:], totals[delay]+arrivals)
			if ms%4 == 0 {
				q.Advance(now, totals[0])
			}
		}
	}
}

func TestALinkKeepsItsExcuseThroughTroubleButNotThroughALull(t *testing.T) {
	var l Link
	var now time.Time
	pass := func(ms int, left float64, standing ...bool) {
		for range ms / 10 {
			now = now.Add(10 * time.Millisecond)
			for _, s := range standing {
				l.advance(now, left, s)
			}
		}
	}
	want := func(after string, least, most float64) {
		if l.arrears < least || l.arrears > most {
			t.Errorf("after %s, the arrears are %.0f", after, l.arrears)
		}
		l = Link{}
		pass(5000, 10, false)
	}
	pass(5000, 10, true)
	pass(1000, 1, true)
	want("a slow second on a host where some queue always stands", 800, 1000)
	pass(1300, 0)
	pass(10, 1, false)
	want("a pause of over a second", 1100, 1300)
	pass(2000, 1, true, false)
	want("two slow seconds, with no queue at a second gateway", 1100, 1300)
	pass(15_000, 0.01, false)
	want("a lull", 0, 20)
}

// A frame counts from when it came, so one gateway's small frame can overtake another's large one.
func TestNewsThatComesOutOfOrderDoesNotLowerTheUsualRate(t *testing.T) {
	var l Link
	for ms := 0; ms < 20_000; ms += 4 {
		l.advance(time.UnixMilli(int64(ms+3)), 2, false)
		l.advance(time.UnixMilli(int64(ms)), 2, false)
	}
	if math.Abs(l.usual-1000) > 20 {
		t.Errorf("1,000 requests a second were taken for %.0f", l.usual)
	}
}
