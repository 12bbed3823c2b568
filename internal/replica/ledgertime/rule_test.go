package ledgertime

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/tapseal/tapseal/internal/replica/rules"
	"github.com/tapseal/tapseal/test/support/longtest"
)

// A lie returns what the liar tells one replica, given the highest honest count. ok is false if it says nothing.
type lie func(r *rand.Rand, to int, highest uint64) (count uint64, ok bool)

var lies = map[string]lie{
	"silent":    func(*rand.Rand, int, uint64) (uint64, bool) { return 0, false },
	"hurrying":  func(*rand.Rand, int, uint64) (uint64, bool) { return math.MaxUint64, true },
	"favouring": func(_ *rand.Rand, to int, highest uint64) (uint64, bool) { return highest + 1, to != 1 },
	"capricious": func(r *rand.Rand, _ int, highest uint64) (uint64, bool) {
		return highest + r.Uint64N(3), r.IntN(50) == 0
	},
}

const simStep = 10 * time.Millisecond

// A world runs counters as a Clock does, with random delays for syncs and messages. Replica 0 is the liar, if there is one.
type world struct {
	t        *testing.T
	seed     uint64
	r        *rand.Rand
	now      time.Duration
	delay    time.Duration // the longest for a sync or a message
	lie      lie
	replicas []*simulated
	events   map[time.Duration][]func()
}

type simulated struct {
	counter
	started time.Duration
	synced  counter
	syncing bool
	down    bool
	fitAt   time.Duration // until then it tells nobody
}

func newWorld(t *testing.T, seed uint64, replicas int, delay time.Duration, l lie) *world {
	w := &world{t: t, seed: seed, r: rand.New(rand.NewPCG(seed, 0)), delay: delay, lie: l, events: map[time.Duration][]func(){}}
	w.replicas = make([]*simulated, replicas)
	for i := range w.replicas {
		w.start(i, 0)
	}
	return w
}

// start runs a new process on a disk that has the given count.
func (w *world) start(i int, count uint64) {
	if old := w.replicas[i]; old != nil {
		old.down = true
	}
	w.replicas[i] = &simulated{counter: counter{replicas: len(w.replicas), told: map[string]uint64{}, count: count}, synced: counter{count: count}, started: w.now}
}

func (w *world) fail(format string, args ...any) {
	w.t.Helper()
	w.t.Fatalf("seed %d, at %v: %s", w.seed, w.now, fmt.Sprintf(format, args...))
}

func (w *world) honest() []*simulated {
	if w.lie != nil {
		return w.replicas[1:]
	}
	return w.replicas
}

func (w *world) counts() (lowest, highest uint64) {
	var counts []uint64
	for _, s := range w.honest() {
		counts = append(counts, s.synced.count)
	}
	return slices.Min(counts), slices.Max(counts)
}

func (w *world) later(do func()) {
	at := w.now + simStep*time.Duration(1+w.r.Int64N(int64(w.delay/simStep)))
	w.events[at] = append(w.events[at], do)
}

func (w *world) tell(from int, count uint64) {
	if w.now < w.replicas[from].fitAt {
		return
	}
	sender := w.replicas[from]
	for to := range w.replicas {
		w.later(func() {
			if !sender.down { // so that its last words may reach only some
				w.replicas[to].hear(fmt.Sprint(from), count)
			}
		})
	}
}

func (w *world) run(d time.Duration, check func()) {
	for end := w.now + d; w.now < end; w.now += simStep {
		for _, do := range w.events[w.now] {
			do()
		}
		delete(w.events, w.now)
		_, highest := w.counts()
		for i, s := range w.replicas {
			if w.lie != nil {
				if count, ok := w.lie(w.r, i, highest); ok {
					s.hear("0", count)
				}
			}
			if w.lie != nil && i == 0 || s.down || s.syncing {
				continue
			}
			if (w.now-s.started)%(2*rules.TickEvery) == 0 {
				w.tell(i, s.synced.count)
			}
			s.advance(w.now - s.started)
			if next := s.counter; next.count > s.synced.count {
				s.syncing = true
				w.later(func() {
					if !s.down {
						s.synced, s.syncing = next, false
						w.tell(i, next.count)
					}
				})
			}
		}
		check()
	}
}

// notFaster returns a check that no honest replica's time has outrun real time since any earlier moment.
func (w *world) notFaster() func() {
	slack := time.Duration(math.MaxInt64) // the least by which real time has been ahead
	return func() {
		var highest uint64
		for _, s := range w.honest() {
			highest = max(highest, s.count)
		}
		ahead := w.now - time.Duration(min(highest, 1<<20))*rules.TickEvery
		if ahead < 0 || slack != math.MaxInt64 && ahead < slack-rules.TickEvery {
			w.fail("ledger time has outrun real time to reach tick %d", highest)
		}
		if slack == math.MaxInt64 || ahead > slack {
			slack = ahead
		}
	}
}

func TestSimulationOfTimeWithALiar(t *testing.T) {
	const length = 20 * time.Second
	for name, l := range lies {
		for seed := range uint64(20) {
			replicas, delay := 4+2*int(seed%2), []time.Duration{50 * time.Millisecond, 400 * time.Millisecond}[seed/2%2]
			t.Run(fmt.Sprint(name, "/", seed), func(t *testing.T) {
				w := newWorld(t, seed, replicas, delay, l)
				notFaster := w.notFaster()
				w.run(length, func() {
					notFaster()
					if lowest, highest := w.counts(); time.Duration(highest-lowest)*rules.TickEvery > rules.TickEvery+3*delay {
						w.fail("honest replicas are at ticks %d and %d", lowest, highest)
					}
				})
				// A tick takes a sync and a message, or its own length if that is longer.
				if lowest, _ := w.counts(); lowest < uint64(length/max(rules.TickEvery, 2*delay))-2 {
					w.fail("only %d ticks in %v", lowest, length)
				}
			})
		}
	}
}

func TestSimulationOfTimeThroughOutages(t *testing.T) {
	for seed := range uint64(100) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			w := newWorld(t, seed, 4+2*int(seed%2), 100*time.Millisecond, nil)
			notFaster, majority := w.notFaster(), len(w.replicas)/2+1
			for range 3 {
				// The replicas die one by one, until too few are left.
				order := w.r.Perm(len(w.replicas))
				for _, i := range order[majority-1:] {
					w.run(simStep*time.Duration(w.r.IntN(300)), notFaster)
					w.replicas[i].down = true
				}
				w.run(time.Second, notFaster)
				_, stood := w.counts()
				w.run(Stall+time.Second, notFaster)
				if _, highest := w.counts(); highest != stood {
					w.fail("a minority went from tick %d to %d", stood, highest)
				}
				// They all come back, one with an empty disk, and some of the survivors restart too.
				for n, i := range order {
					if n == len(order)-1 {
						w.start(i, 0)
						w.replicas[i].fitAt = w.now + time.Second // It must first copy the lanes from a majority.
					} else if w.replicas[i].down || w.r.IntN(2) == 0 {
						w.start(i, w.replicas[i].synced.count)
					}
				}
				w.run(2*time.Second, func() {
					notFaster()
					for i, s := range w.replicas {
						if s.synced.running(w.now-s.started) && s.synced.count < stood {
							w.fail("replica %d runs at tick %d, but another stood at %d during the outage", i, s.synced.count, stood)
						}
					}
				})
				if lowest, _ := w.counts(); lowest <= stood || !w.replicas[0].synced.running(w.now-w.replicas[0].started) {
					w.fail("the time stood at tick %d, and has not gone on: %d", stood, lowest)
				}
			}
		})
	}
}

func TestTheSimulationsCatchPlantedFaults(t *testing.T) {
	for _, p := range []struct{ name, right, wrong string }{
		{"catch up with one replica", "reachedBy(2*majority-c.replicas)", "reachedBy(1)"},
		{"catch up only with a majority", "reachedBy(2*majority-c.replicas)", "reachedBy(majority)"},
		{"tick with a minority", "reachedBy(majority) >= c.count", "reachedBy(majority-1) >= c.count"},
		{"tick only with all", "reachedBy(majority) >= c.count", "len(told) == c.replicas && told[0] >= c.count"},
		{"do not wait after catching up", "c.count, c.reached, c.steady = next, now,", "c.count, c.reached, c.steady = next, min(now, c.due()),"},
		{"run at the first rise", "next, now, c.level", "next, now, true"},
	} {
		t.Run(p.name, func(t *testing.T) { longtest.WantCaught(t, "rule.go", p.right, p.wrong, "-run=^TestSimulationOfTime") })
	}
}
