package backlog

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/room"
)

const ms = time.Millisecond

func newServer(usual *time.Duration) Server {
	return Server{Queue: Queue{Target: 50 * ms, Burst: 500 * ms, Transit: 250 * ms}, Usual: usual}
}

// A scene is a server and its load for 30 seconds. Times are in milliseconds.
type scene struct {
	capacity, load float64 // requests a second, and how many times that arrive
	reportEvery    int
	distance       int // how long a report takes
	serverPause    int // these come every five seconds
	arrivalsPause  int
	burst          int          // so much work at once
	slowed         float64      // the share of its capacity that the server keeps in its pause
	modesty        room.Modesty // of all that load
	surgeEnds      int          // after which the load is 0.5
}

type outcome struct {
	answered                  float64 // as a share of the capacity
	p90, p99                  int
	firstRefusal, lastRefusal int
	modestRefused             int
}

func (s scene) run() (o outcome) {
	q, random := newServer(new(time.Duration)), rand.New(rand.NewPCG(1, 2))
	var joined, waits, begun []int
	var next, work float64
	for ms := range 30_000 {
		now, into := time.UnixMilli(int64(ms)), (ms+2500)%5000
		if ms > 0 && ms == s.surgeEnds {
			s.load = 0.5
		}
		if into == 0 {
			next -= float64(s.burst) / s.load
		}
		for ; next <= float64(ms) && into >= s.arrivalsPause; next += 1000 * random.ExpFloat64() / s.capacity / s.load {
			if q.Full(now, s.modesty) {
				o.firstRefusal, o.lastRefusal = cmp.Or(o.firstRefusal, ms), ms
				continue
			}
			q.Join(now, 1)
			joined = append(joined, ms)
		}
		if q.Full(now, room.ModestKey) {
			o.modestRefused++
		}
		speed := 1.0
		if into < s.serverPause {
			speed = s.slowed
		}
		for work = min(work+speed*s.capacity/1000, float64(len(joined)-len(waits))); work >= 1; work-- {
			waits = append(waits, ms-joined[len(waits)])
		}
		begun = append(begun, len(waits))
		if ms%s.reportEvery == 0 && ms >= s.distance {
			q.Advance(now, uint64(begun[ms-s.distance]))
		}
	}
	slices.Sort(waits)
	o.answered, o.p90, o.p99 = float64(len(waits))/30/s.capacity, waits[len(waits)*9/10], waits[len(waits)*99/100]
	return o
}

func TestOverloadKeepsTheServerBusyAndTheWaitShortAndSparesAModestClient(t *testing.T) {
	for _, capacity := range []float64{500, 5000} {
		for load, p99 := range map[float64]int{3: 500, 10: 2000} {
			for _, every := range []int{2, 8, 50} {
				s := scene{capacity: capacity, load: load, reportEvery: every}
				if o := s.run(); o.answered < 0.99 || o.p99 > p99 || o.p90 > 150 || o.modestRefused > 0 {
					t.Errorf("%+v gave %+v", s, o)
				}
			}
		}
	}
}

func TestADistantServerIsKeptBusy(t *testing.T) {
	for _, distance := range []int{30, 60, 150, 400} {
		s := scene{capacity: 5000, load: 3, reportEvery: 4, distance: distance}
		if o := s.run(); o.answered < 0.97 || o.p90 > 100 {
			t.Errorf("%+v gave %+v", s, o)
		}
	}
}

func TestAServerThatHasRecoveredIsNotHeldToItsOldPace(t *testing.T) {
	s := scene{capacity: 5000, load: 3, reportEvery: 2, distance: 10, serverPause: 1000, slowed: 0.01}
	if o := s.run(); o.answered < 0.78 {
		t.Errorf("got %+v", o)
	}
}

// That happens beside a few large clients.
func TestModestClientsThatOverloadAServerTogetherWaitLittleLonger(t *testing.T) {
	s := scene{capacity: 5000, load: 3, reportEvery: 4, modesty: room.ModestGroup}
	if o := s.run(); o.p90 > 110 || o.answered < 0.99 {
		t.Errorf("got %+v", o)
	}
}

func TestTheFirstRefusalsOfASteepOverloadComeAtOnce(t *testing.T) {
	if o := (scene{capacity: 5000, load: 10, reportEvery: 2}).run(); o.firstRefusal > 60 {
		t.Errorf("got %+v", o)
	}
}

func TestAShortPauseABurstOrSlowNewsHasNothingRefused(t *testing.T) {
	for _, capacity := range []float64{10, 500, 5000} {
		for _, s := range []scene{
			{serverPause: 300, reportEvery: 8}, {arrivalsPause: 300, reportEvery: 8}, {reportEvery: 300}, {burst: 300, reportEvery: 8},
			{burst: 100, reportEvery: 4, distance: 150}, {serverPause: 1500, reportEvery: 8, load: 0.1},
		} {
			s.capacity, s.load = capacity, cmp.Or(s.load, 0.8)
			if o := s.run(); o.lastRefusal > 0 {
				t.Errorf("%+v gave %+v", s, o)
			}
		}
	}
}

func TestAServerThatStaysSlowOrStandsStillIsOverloaded(t *testing.T) {
	for _, slowed := range []float64{0, 0.1} {
		s := scene{capacity: 5000, load: 0.75, reportEvery: 8, serverPause: 2500, slowed: slowed}
		if o := s.run(); o.firstRefusal == 0 || o.firstRefusal > 2500+2100 {
			t.Errorf("%+v gave %+v", s, o)
		}
	}
}

func TestRefusalsEndWithTheSurge(t *testing.T) {
	o := scene{capacity: 5000, load: 3, reportEvery: 8, serverPause: 300, surgeEnds: 10_000}.run()
	if o.lastRefusal < 9900 || o.lastRefusal > 10_100 {
		t.Errorf("got %+v", o)
	}
}

func TestWorkLeavesOnceAndInAnyOrder(t *testing.T) {
	q, now := Queue{Target: time.Second, Burst: time.Second, Most: 1000}, time.UnixMilli(0)
	for range 20 {
		q.Join(now, 50)
		now = now.Add(ms)
	}
	if !q.Full(now, room.Ordinary) {
		t.Error("more than the most may wait")
	}
	for _, ticket := range []Ticket{7, 7, 0, 0, 99} {
		q.Begin(now, ticket)
		q.Drop(ticket)
	}
	if q.Len() != 18 || q.Waited(now) != 19*ms || q.Full(now, room.Ordinary) {
		t.Errorf("%d wait, and the oldest has for %v", q.Len(), q.Waited(now))
	}
}

func TestAnyCountIsSafe(t *testing.T) {
	q := newServer(new(time.Duration))
	for _, total := range []uint64{math.MaxUint64, 0, 1, 1 << 63} {
		q.Join(time.Now(), 1)
		q.Advance(time.Now(), total)
	}
	if q.Len() != 0 {
		t.Errorf("%d are waiting", q.Len())
	}
}

func TestASickServerIsAvoidedUntilItIsWell(t *testing.T) {
	usual := new(time.Duration)
	queues, joined := [2]Server{newServer(usual), newServer(usual)}, [2][]int{}
	var got [3][2]int // before, during and long after
	for ms := range 30_000 {
		now, sick := time.UnixMilli(int64(ms)), 2000 <= ms && ms < 12_000
		if ms%5 == 0 {
			to := 0
			if queues[0].Lags(now) {
				to = 1
			}
			queues[to].Join(now, 1)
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

func TestBurstsToADistantServerAreNoOverload(t *testing.T) {
	for _, delay := range []int{30, 60, 150} {
		q := newServer(new(time.Duration))
		random, totals := rand.New(rand.NewPCG(1, 2)), make([]uint64, delay+1)
		for ms := 1; ms < 500_000; ms++ {
			now, arrivals := time.UnixMilli(int64(ms)), random.Uint64N(10)/9
			if ms%5000 == 0 {
				arrivals = 100
			}
			for range arrivals {
				if q.Full(now, room.Ordinary) {
					t.Fatalf("with a round trip of %d ms, a request was refused after %d", delay, ms)
				}
				q.Join(now, 1)
			}
			totals = append(totals[1:], totals[delay]+arrivals)
			if ms%4 == 0 {
				q.Advance(now, totals[0])
			}
		}
	}
}
