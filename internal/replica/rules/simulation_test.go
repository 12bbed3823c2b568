package rules_test

import (
	"flag"
	"fmt"
	"hash/fnv"
	"math/rand/v2"
	"runtime"
	"slices"
	"sort"
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/accord"
	"github.com/tapseal/tapseal/internal/replica/rules"
	"github.com/tapseal/tapseal/test/support/longtest"
	"github.com/tapseal/tapseal/test/support/nodetest"
	"github.com/tapseal/tapseal/test/support/rulestest"
)

// The simulation runs the real rules for lane claims, fencing, gaps, seals and their certificates.
// Each replica runs them on its own store, and its messages arrive late or never.
//
// Three things are only modelled. The ballots are one map, ledger time runs while a majority does, and a replica's lanes are just
// sizes and fences that survive a restart. The tests of packages replica, ledgertime and lanes show that the real ones behave so.

var (
	oneSeed   = flag.Int("seed", -1, "run only this schedule of the simulation, and log its events")
	schedules = flag.Int("schedules", longtest.Pick(16, longSchedules), "how many schedules of the simulation to run")
)

const (
	longSchedules = 4000
	simEpoch      = 2 * time.Second
	simSilence    = 3 * time.Second
	heartbeat     = 250 * time.Millisecond
)

// TestSimulation runs random schedules: even seeds with three replicas, odd ones with five.
func TestSimulation(t *testing.T) {
	keys := simulationKeys(t)
	runSchedules(t, *schedules, func(t *testing.T, seed int, logf logger) { simulate(t, keys, seed, logf) })
}

// TestSimulationOfEvenClusters runs fewer: even seeds with four replicas, odd ones with six.
func TestSimulationOfEvenClusters(t *testing.T) {
	keys := [2]*rulestest.World{worldOf(t, 4), worldOf(t, 6)}
	runSchedules(t, max(*schedules/16, 4), func(t *testing.T, seed int, logf logger) { simulate(t, keys, seed, logf) })
}

type logger = func(format string, args ...any)

// runSchedules runs the seeds below n on all cores, or else the one seed that the flag names.
func runSchedules(t *testing.T, n int, run func(*testing.T, int, logger)) {
	if *oneSeed >= 0 {
		run(t, *oneSeed, t.Logf)
		return
	}
	workers := runtime.GOMAXPROCS(0)
	for worker := range workers {
		t.Run(fmt.Sprint(worker), func(share *testing.T) {
			share.Parallel()
			for seed := worker; seed < n && !t.Failed(); seed += workers {
				run(share, seed, nil)
			}
		})
	}
}

func TestASeedGivesOneSchedule(t *testing.T) {
	t.Parallel()
	for seed := range 2 {
		if first := simulate(t, simulationKeys(t), seed, nil); first != simulate(t, simulationKeys(t), seed, nil) {
			t.Errorf("seed %d ran differently the second time", seed)
		}
	}
}

func simulationKeys(t *testing.T) [2]*rulestest.World {
	return [2]*rulestest.World{worldOf(t, 3), worldOf(t, 5)}
}

func worldOf(t *testing.T, replicas int) *rulestest.World {
	return rulestest.Of(t, nodetest.New(t, nodetest.Counts{wire.Replica: replicas, wire.Tap: 2}, func(terms *wire.Terms) {
		terms.Policy = accord.DefaultPolicy(simEpoch, 4, time.Minute)
		terms.Policy.Silence.Duration, terms.Policy.Overdue.Duration = simSilence, 2*simEpoch
	}))
}

// A schedule is one run. The store of its World has every fact that any replica has saved. Everything in it happens on one thread, in an order that its seed decides.
type schedule struct {
	*rulestest.World
	seed   int
	rand   *rand.Rand
	now    time.Duration
	events []event // the next is last
	trace  uint64
	logf   func(string, ...any)

	loss, delayed float64 // the shares of messages that are lost, and that take up to seconds
	calm          bool    // the faults are over

	replicas []*simReplica
	writers  []*simWriter // every one that there has been
	chosen   map[evidence.Slot]*evidence.Certificate
	liar     *liar // nil if all replicas are honest
}

type event struct {
	at time.Duration
	do func()
}

// simulate runs one schedule, and returns a hash of its events.
func simulate(t *testing.T, keys [2]*rulestest.World, seed int, logf func(string, ...any)) uint64 {
	s := newSchedule(t, *keys[seed%2], seed, logf)
	s.injectFaults(20 * time.Second)
	s.recover()
	return s.trace
}

// newSchedule starts the replicas and the taps.
func newSchedule(t *testing.T, w rulestest.World, seed int, logf logger) *schedule {
	w.Reset(t)
	s := &schedule{World: &w, seed: seed, rand: rand.New(rand.NewPCG(uint64(seed), 0)), logf: logf, chosen: map[evidence.Slot]*evidence.Certificate{}}
	for _, name := range s.Accord.Replicas() {
		r := &simReplica{name: name, view: s.View, lanes: map[wire.LaneID]*simCopy{}}
		s.replicas = append(s.replicas, r)
		s.start(r)
	}
	for _, tap := range s.Accord.Own().Names(wire.Tap) {
		s.startTap(tap)
	}
	s.in(rules.TickEvery, s.tick)
	return s
}

func (s *schedule) fatalf(format string, args ...any) {
	s.T.Fatalf("seed %d, at %v: %s\nto see it: go test ./internal/replica/rules -v -run TestSimulation -seed %d", s.seed, s.now, fmt.Sprintf(format, args...), s.seed)
}

func (s *schedule) log(format string, args ...any) {
	line, h := fmt.Sprintf("%9.3f ", s.now.Seconds())+fmt.Sprintf(format, args...), fnv.New64a()
	fmt.Fprint(h, s.trace, line)
	s.trace = h.Sum64()
	if s.logf != nil {
		s.logf("%s", line)
	}
}

// in schedules an event for d from now.
func (s *schedule) in(d time.Duration, do func()) {
	at := s.now + d
	s.events = slices.Insert(s.events, sort.Search(len(s.events), func(i int) bool { return s.events[i].at <= at }), event{at, do})
}

func (s *schedule) run(d time.Duration) {
	end := s.now + d
	for n := len(s.events); n > 0 && s.events[n-1].at <= end; n = len(s.events) {
		e := s.events[n-1]
		s.now, s.events = e.at, s.events[:n-1]
		e.do()
	}
	s.now = end
}

func (s *schedule) chance(p float64) bool { return s.rand.Float64() < p }

func (s *schedule) upTo(d time.Duration) time.Duration {
	return 1 + time.Duration(s.rand.Int64N(int64(d)))
}

func pick[T any](s *schedule, from ...T) T { return from[s.rand.IntN(len(from))] }

// span returns a random length for a fault, which may be a moment or several epochs.
func (s *schedule) span() time.Duration {
	return s.upTo(pick(s, 300*time.Millisecond, 2*time.Second, 8*time.Second))
}

// send delivers a message, soon, late or never.
func (s *schedule) send(deliver func()) {
	switch {
	case s.chance(s.loss):
	case s.chance(s.delayed):
		s.in(s.span(), deliver)
	default:
		s.in(s.upTo(10*time.Millisecond), deliver)
	}
}

// A process can be paused and killed.
type process struct {
	dead    bool
	resumes time.Duration
}

// on wraps do so that it waits while p is paused, and never runs if p has died.
func (s *schedule) on(p *process, do func()) func() {
	return func() {
		switch {
		case p.dead:
		case s.now < p.resumes:
			s.in(p.resumes-s.now, s.on(p, do))
		default:
			do()
		}
	}
}

// tick moves ledger time on, if a majority is running.
func (s *schedule) tick() {
	if running := slices.DeleteFunc(slices.Clone(s.replicas), func(r *simReplica) bool { return r.dead || s.now < r.resumes }); len(running) >= s.Accord.Majority() {
		s.Time += rules.TickEvery
	}
	s.in(rules.TickEvery, s.tick)
}

// injectFaults runs the schedule for d, with faults. Each schedule picks its own
// mix of them, because one kind of fault often hides a bug that another kind shows.
func (s *schedule) injectFaults(d time.Duration) {
	s.loss, s.delayed = pick(s, 0, 0.01, 0.1), pick(s, 0, 0.02, 0.1, 0.3)
	writer := func() *simWriter { return s.writers[max(0, len(s.writers)-1-s.rand.IntN(2))] }
	var faults []func(*simReplica)
	for len(faults) == 0 {
		for _, fault := range []func(*simReplica){
			s.restart,
			func(r *simReplica) { r.resumes = max(r.resumes, s.now+s.span()) },
			func(r *simReplica) { r.deafUntil = s.now + s.span() },
			func(*simReplica) { // the whole machine stands still
				until := s.now + s.span()
				for _, r := range s.replicas {
					r.resumes = max(r.resumes, until)
				}
			},
			func(*simReplica) { writer().resumes = s.now + s.span() },
			func(*simReplica) { s.replace(writer(), s.chance(0.7)) },
		} {
			if s.chance(0.5) {
				faults = append(faults, fault)
			}
		}
	}
	gap := pick(s, time.Second, 3*time.Second, 6*time.Second)
	for s.run(time.Second); s.now < d; s.run(s.upTo(gap)) {
		if r, i := pick(s, s.replicas...), s.rand.IntN(len(faults)); len(s.writers) > 0 {
			s.log("fault %d, near %s", i, r.name)
			faults[i](r)
		}
	}
}

// check tests a seal that a replica is about to save against the promises.
func (s *schedule) check(seal *wire.Seal) {
	if first := s.State().Seal(seal.Epoch); first != nil {
		if first.Root() != seal.Root() && (s.liar == nil || s.liar.even()) {
			s.fatalf("epoch %d has two roots", seal.Epoch)
		}
		return
	}
	if s.liar == nil && evidence.CheckFollows(seal, s.State().Seal(s.State().LastSealed())) != nil {
		s.fatalf("the seal of epoch %d does not follow the last", seal.Epoch)
	}
	for _, e := range seal.Cut {
		s.log("epoch %d has %s at %d, closed: %v", seal.Epoch, e.Head.Lane, e.Head.Size, e.Closed)
	}
}

func (s *schedule) checkClose(w *simWriter) {
	if cl, closed := s.State().Closed(w.id); s.liar == nil && closed && cl.Size < w.released {
		s.fatalf("%s released %d records, and is closed at %d", w.id, w.released, cl.Size)
	}
}

// recover ends the faults, and requires that everything is accounted for without help.
func (s *schedule) recover() {
	s.log("the faults end")
	s.calm, s.loss, s.delayed = true, 0, 0
	for deadline := s.now + time.Minute; s.unsettled() != nil; s.run(time.Second) {
		if s.now > deadline {
			s.fatalf("a minute after the last fault, %v", s.unsettled())
		}
	}
	state := s.State()
	seals := make([]*wire.Seal, state.LastSealed()+1)
	for epoch := range state.LastSealed() {
		p := state.Published(epoch + 1)
		seals[epoch+1] = &p.Seal
		if err := p.Verify(s.Accord); err != nil {
			s.fatalf("epoch %d is not published: %v", epoch+1, err)
		}
	}
	for _, w := range s.writers {
		for index := range w.released {
			var in []uint64
			for _, seal := range seals[1:] {
				if e := seal.Entry(w.id); e != nil && e.FromSize <= index && index < e.Head.Size {
					in = append(in, seal.Epoch)
				}
			}
			if p := state.Locate(w.id, index, func(epoch uint64) *wire.Seal { return seals[epoch] }); len(in) != 1 || p.Epoch != in[0] {
				s.fatalf("record %d of %s is in epochs %v, and is looked for in %d", index, w.id, in, p.Epoch)
			}
		}
	}
}

// unsettled says what has yet to happen before the run is over, or returns nil.
func (s *schedule) unsettled() error {
	state := s.State()
	for _, r := range s.replicas {
		if own := s.local(r); own.LastSealed() != state.LastSealed() || own.GapCount() > 0 {
			return fmt.Errorf("%s has %d epochs of %d, and %d open gaps", r.name, own.LastSealed(), state.LastSealed(), own.GapCount())
		}
	}
	last := state.Seal(state.LastSealed())
	for _, tap := range s.Accord.Own().Names(wire.Tap) {
		latest := wire.LaneID{Tap: tap, Number: state.LatestLane(tap)}
		i := slices.IndexFunc(s.writers, func(w *simWriter) bool { return w.id == latest })
		if i < 0 || s.writers[i].dead || s.writers[i].released == 0 || rules.HeadIn(last, latest).Size < uint64(len(s.Lanes[latest].Records)) {
			return fmt.Errorf("%s is not serving, or its records are not sealed", tap)
		}
		for id := (wire.LaneID{Tap: tap, Number: 1}); id != latest; id = rules.Successor(id) {
			if state.IsOpen(id) || !state.IsFound(evidence.Topic{Cause: evidence.TapReturned, Subject: tap, Number: id.Number}) {
				return fmt.Errorf("%s has ended, and is not closed with an outage", id)
			}
		}
	}
	return nil
}
