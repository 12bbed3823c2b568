//go:build linux

package explorer

import (
	"cmp"
	"context"
	"crypto/sha256"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/sleep"
	"github.com/tapseal/tapseal/internal/accord"
	"github.com/tapseal/tapseal/internal/office/recount"
	"github.com/tapseal/tapseal/test/bubble"
	"github.com/tapseal/tapseal/test/promises"
	"github.com/tapseal/tapseal/test/support/longtest"
)

var (
	seeds = flag.String("seeds", "", "the seeds to run, as N or FIRST-LAST (default: "+fewSeeds+", or with TAPSEAL_LONG "+manySeeds+")")
	storm = flag.Duration("storm", 0, "for how long each run starts faults, on the fake clock (default: 30s, or 10s for the few seeds)")
)

const fewSeeds, manySeeds = "1-2", "1-100"

// totals is what all the runs did.
var totals struct{ runs, faults, lies, actions, exchanges, whole, challenges, reserves, rationed atomic.Int64 }

func TestMain(m *testing.M) {
	status := m.Run()
	fmt.Printf("explorer: %d runs, %d faults, %d lies, %d administrator's actions, "+
		"%d exchanges (%d whole), %d challenges, %d reserves, %d greedy requests refused\n",
		totals.runs.Load(), totals.faults.Load(), totals.lies.Load(), totals.actions.Load(), totals.exchanges.Load(),
		totals.whole.Load(), totals.challenges.Load(), totals.reserves.Load(), totals.rationed.Load())
	os.Exit(status)
}

func TestNoMixOfFaultsAndAmendmentsBreaksAPromise(t *testing.T) {
	eachSeed(t, func(t *testing.T, seed uint64) { explore(t, seed) })
}

// eachSeed runs a cluster for each of the seeds, side by side.
func eachSeed(t *testing.T, explore func(*testing.T, uint64)) {
	if *storm == 0 {
		*storm = 30 * time.Second
		if *seeds == "" && !longtest.On() {
			*storm = 10 * time.Second
		}
	}
	var first, last uint64
	switch n, _ := fmt.Sscanf(cmp.Or(*seeds, longtest.Pick(fewSeeds, manySeeds)), "%d-%d", &first, &last); {
	case n == 1:
		last = first
	case n == 0 || last < first:
		t.Fatalf("-seeds %q is neither N nor FIRST-LAST", *seeds)
	}
	for seed := first; seed <= last; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) { explore(t, seed) })
		})
	}
}

// A run is one cluster's life.
type run struct {
	*bubble.Cluster
	t        *testing.T
	checker  *promises.Checker
	deadline time.Duration
	flags    []string
	reading  *recount.Reading // the last; owned by whoever calls readFindings

	healthy context.Context // ends at the first violation
	fail    context.CancelFunc
	storm   context.Context // ends when every fault must be undone
	acting  sync.WaitGroup

	moreFaults []func(*action) // which the storm has, whatever else its seed chooses

	vaultTrouble *rand.Rand // or nil: see troubleVaults
	agent        *rand.Rand // for an agent's calls, so that a seed's other choices do not depend on them

	mu       sync.Mutex
	held     map[string]bool // see take
	touched  map[string]bool // the roles that anything but a wrong clock has struck
	timeline []*event
	numbers  int // the last that was given to a new node
}

// An event is a line of the timeline.
type event struct {
	from, to time.Duration // to is 0 for an instant, and negative until a fault is undone
	what     string
}

// startRun starts a cluster of a random shape. Close its checker when the run is over.
func startRun(t *testing.T, rng *rand.Rand, flags ...string) *run {
	r := &run{t: t, held: map[string]bool{}, touched: map[string]bool{}, numbers: 19, reading: new(recount.Reading)}
	r.agent = rand.New(rand.NewChaCha8(sha256.Sum256([]byte(t.Name()))))
	r.healthy, r.fail = context.WithCancel(t.Context())
	r.deadline = oneOf(rng, 10*time.Second, 10*time.Second, 3*time.Second, 2*time.Second) // the first is the default
	replicas := oneOf(rng, 4, 4, 4, 3, 5, 6)
	vaults, taps := oneOf(rng, 9, 9, 5, 10), oneOf(rng, 1, 2, 2, 3)
	r.flags = []string{
		fmt.Sprint("--replicas=", replicas), fmt.Sprint("--vaults=", vaults), fmt.Sprint("--taps=", taps),
		fmt.Sprint("--gateways=", max(2, taps)), // With three, each link has a different pair.
		fmt.Sprint("--deadline=", r.deadline), "--epoch=" + oneOf(rng, "2s", "4s"), "--samples=6", "--pace=50",
		"--policy=max_age=20s",
	}
	models := oneOf(rng, "nano", "nano,small")
	if !slices.Contains(flags, engineFlags()[0]) {
		models = "steady," + models
	}
	r.flags = append(r.flags, "--models="+models)
	r.flags = append(r.flags, flags...)
	r.Cluster = bubble.Start(t, r.flags...)
	text, err := accord.Encode(r.Accord())
	if err == nil {
		r.checker, err = promises.NewChecker(text, replicas, t.TempDir(), violations{r})
	}
	if err != nil {
		t.Fatal(err)
	}
	return r
}

func explore(t *testing.T, seed uint64, flags ...string) {
	rng := rand.New(rand.NewPCG(seed, 0))
	r := startRun(t, rng, flags...)
	defer r.checker.Close()
	defer r.report(seed)
	r.weather(rng, seed, tasks)
}

// weather takes a cluster through a storm, under load, and checks it during and afterwards.
func (r *run) weather(rng *rand.Rand, seed uint64, tasks []func(*action)) {
	stopLoad, stopWatching := r.startLoad(fork(rng)), r.startWatching(fork(rng))
	defer stopWatching()
	defer stopLoad()
	if seed%2 == 0 || r.Accord().HasRacks() {
		r.vaultTrouble = rand.New(rand.NewPCG(seed, 1))
	}
	stopOrdering := r.startOrdering(seed)
	defer stopOrdering()
	if r.holds() {
		tasks = slices.Concat(tasks, slices.Repeat([]func(*action){(*action).changeHold}, 4))
	}
	if len(r.Names("office")) > 1 {
		tasks = slices.Concat(tasks, slices.Repeat([]func(*action){(*action).loseOffice}, 8))
	}
	r.rage(rng, tasks)
	r.check(r.checkRecovery, stopOrdering, r.checkCalm, stopLoad, stopWatching, r.checkEnding)
}

// check runs some steps in order, until there is a violation.
func (r *run) check(steps ...func()) {
	for _, step := range steps {
		if r.healthy.Err() == nil {
			step()
		}
	}
}

// rage starts faults, and has the administrator work at some of the tasks, until the storm is over and all is undone.
func (r *run) rage(rng *rand.Rand, tasks []func(*action)) {
	var end context.CancelFunc
	r.storm, end = context.WithTimeout(r.healthy, *storm)
	defer end()
	faults, tasks, admin := someOf(rng, faults, 2+rng.IntN(6)), someOf(rng, tasks, oneOf(rng, 1, 1, 2, 3, 5)), fork(rng)
	faults = append(faults, r.moreFaults...)
	targets := someOf(rng, anyRole, oneOf(rng, 1, 1, 2, 3, len(anyRole)))
	gap := oneOf(rng, 50*time.Millisecond, 100*time.Millisecond, 400*time.Millisecond)
	lengths := someOf(rng, []time.Duration{100 * time.Millisecond, 300 * time.Millisecond, 2 * time.Second, 15 * time.Second}, 2+rng.IntN(3))
	r.acting.Go(func() {
		for task := tasks[0]; sleep.For(r.storm, around(admin, 700*time.Millisecond)); {
			if admin.IntN(4) == 0 { // an administrator tends to work through a fleet, one node after another
				task = oneOf(admin, tasks...)
			}
			a := &action{run: r, rng: fork(admin), counter: &totals.actions}
			task(a)
			a.end()
		}
	})
	inject := func(fault func(*action), targets []string, length time.Duration) {
		a := &action{run: r, rng: fork(rng), counter: &totals.faults, targets: targets, length: length}
		r.acting.Go(func() {
			defer a.end()
			fault(a)
		})
	}
	r.acting.Go(r.troubleVaults)
	for range rng.IntN(4) { // faults that last, since nobody notices them
		inject((*action).blockCalls, nil, 2**storm)
	}
	for sleep.For(r.storm, around(rng, gap)) {
		inject(oneOf(rng, faults...), targets, oneOf(rng, lengths...))
	}
	r.acting.Wait()
	r.note("every fault has been undone")
}

// note adds an instant to the timeline.
func (r *run) note(format string, args ...any) *event {
	e := &event{from: r.Elapsed(), what: fmt.Sprintf(format, args...)}
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.healthy.Err() == nil {
		r.timeline = append(r.timeline, e)
	}
	return e
}

// violate fails the run. Only the first violation is shown, since the others tend to follow from it.
func (r *run) violate(format string, args ...any) {
	if r.healthy.Err() == nil {
		r.Note(format, args...)
		r.note("%.700s", fmt.Sprintf(format, args...))
		r.fail()
		r.t.Fail()
	}
}

// violations takes the checker's lines, each of which begins with a time.
type violations struct{ *run }

func (v violations) Write(line []byte) (int, error) {
	_, what, _ := strings.Cut(strings.TrimSpace(string(line)), " ")
	v.violate("%s", what)
	return len(line), nil
}

// A timeline shows the amendments, the faults that were long or are still on, and the latest events. The kept log has all.
const (
	longFault    = 5 * time.Second
	latestEvents = 15
)

// report adds the run to the totals and, if it failed, prints its timeline.
func (r *run) report(seed uint64) {
	totals.runs.Add(1)
	totals.exchanges.Add(int64(r.checker.Count("exchanges")))
	totals.whole.Add(int64(r.checker.Count("exchanges whole")))
	totals.challenges.Add(int64(r.checker.Count("challenges")))
	totals.reserves.Add(int64(r.checker.Count("reserves opened")))
	if !r.t.Failed() {
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	var text strings.Builder
	fmt.Fprintf(&text, "-seeds %d -storm %v, on a cluster with %s\n", seed, *storm, strings.Join(r.flags, " "))
	last := r.timeline[len(r.timeline)-1].from
	for i, e := range r.timeline {
		on := e.to < 0 || e.to >= last
		if !on && e.to-e.from < longFault && i < len(r.timeline)-latestEvents && !strings.HasPrefix(e.what, "amend") {
			continue
		}
		until := ""
		if on {
			until = "on"
		} else if e.to > e.from+50*time.Millisecond {
			until = fmt.Sprintf("to %.1f", e.to.Seconds())
		}
		fmt.Fprintf(&text, "%6.1f %-8s %s\n", e.from.Seconds(), until, e.what)
	}
	r.t.Log(text.String())
}

// An action is one fault, or one task of the administrator. It does nothing if it cannot take what it needs.
type action struct {
	*run
	rng     *rand.Rand
	counter *atomic.Int64
	taken   []string

	targets []string      // the roles that it prefers to strike
	length  time.Duration // the median time for which a fault is held
}

// Besides nodes, an action may have to take one of these. They keep the faults within what is promised.
const (
	vaultData   = "the vaults' data"   // confirmed data survives the loss of one vault, until the others have repaired it
	replicaData = "the replicas' data" // likewise
	clocks      = "the clocks"         // one clock at a time is wrong
)

// take takes nodes, or the things above, for the rest of the action, unless another action has any of them.
func (a *action) take(things ...string) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	if slices.ContainsFunc(things, func(thing string) bool { return a.held[thing] }) {
		return false
	}
	for _, thing := range things {
		a.held[thing] = true
	}
	a.taken = append(a.taken, things...)
	return true
}

// end gives back what the action took. It keeps the vaults' or the replicas' data until those nodes say that they are
// ready, as the runbook tells an administrator to.
func (a *action) end() {
	release := func(things ...string) {
		a.mu.Lock()
		defer a.mu.Unlock()
		for _, thing := range things {
			delete(a.held, thing)
		}
	}
	for _, thing := range a.taken {
		role, isData := map[string]string{vaultData: "vault", replicaData: "replica"}[thing]
		if !isData {
			release(thing)
			continue
		}
		a.acting.Go(func() {
			a.awaitReady(a.Names(role)...)
			release(thing)
		})
	}
}

// awaitReady waits until nodes are ready under the latest terms, and reports whether the storm is still on.
func (a *action) awaitReady(names ...string) bool {
	for sleep.For(a.storm, 500*time.Millisecond) {
		if a.unready(names) == nil {
			return true
		}
	}
	return false
}

// begin counts the action, and adds it to the timeline. The result ends it there.
func (a *action) begin(struck []string, format string, args ...any) (end func()) {
	a.counter.Add(1)
	e := a.note(format, args...)
	a.mu.Lock()
	defer a.mu.Unlock()
	e.to = -1
	for _, name := range struck {
		a.touched[roleOf(name)] = true
	}
	return func() {
		a.mu.Lock()
		defer a.mu.Unlock()
		e.to = a.Elapsed()
	}
}

func roleOf(name string) string {
	role, _, _ := strings.Cut(name, "-")
	return role
}

func fork(rng *rand.Rand) *rand.Rand { return rand.New(rand.NewPCG(rng.Uint64(), 0)) }

func oneOf[T any](rng *rand.Rand, choices ...T) T { return choices[rng.IntN(len(choices))] }

// someOf returns n of the choices, or all if there are fewer.
func someOf[T any](rng *rand.Rand, choices []T, n int) (some []T) {
	for _, i := range rng.Perm(len(choices))[:min(n, len(choices))] {
		some = append(some, choices[i])
	}
	return some
}

// around returns a time with the given median. One in twenty is five times as long, or more.
func around(rng *rand.Rand, median time.Duration) time.Duration {
	return time.Duration(float64(median) * math.Exp(rng.NormFloat64()))
}
