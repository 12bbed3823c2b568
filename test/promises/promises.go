//go:build linux

// Package promises holds a real cluster to what docs/internals/promises.md lists, under load and seeded faults.
//
// A run is a series of rounds. Each is a storm of faults and then a calm, in which service must
// resume and every challenge end. Clients and watchers record all that they are told, and each
// report is checked against all before it. No safety check depends on how long anything
// takes, unless the reveal deadline is made short.
// A round may also play a scenario: a fixed series of faults that has checks of its own.
// The package imports nothing of the product. It knows only its documents, its commands and two of its file formats.
package promises

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/tapseal/tapseal/test/promises/rig"
	"github.com/tapseal/tapseal/test/promises/verify"
)

// A Config describes one run.
type Config struct {
	Dir       string        // a new folder, for the cluster, its logs and the timeline
	Binary    string        // from rig.Build, unless Stock is set
	Stock     bool          // the binary is an ordinary build, so the faults that need rig.Build are left out
	Cleartext bool          // the links and the console serve HTTP, and not HTTPS
	Seed      uint64        // chooses the faults and the requests
	Duration  time.Duration // no round starts after this
	Storm     time.Duration // for how long each round starts faults
	Timeout   time.Duration // how long a calm may wait for any one sign of progress
	Poll      time.Duration // the mean pause between two questions to a replica; the other commands that watch keep in step
	Deadline  time.Duration // for reveals: longer than any vault can be kept out of reach
	Replicas  int
	Offices   int
	Rate      float64  // mean requests a second
	Cheat     bool     // the last link's gateways serve another model, and the last checker lies unless a replica does
	Withhold  bool     // the vaults withhold some openings, so that deadlines pass among the faults
	Amend     bool     // some rounds begin with an amendment, which takes effect among their faults
	Faults    []string // the kinds to draw from, one at a time; all kinds, overlapping, if empty
	Until     []string // stop at the first violation of one of these promises
	Out       io.Writer

	Scenarios []string // played in turn, one after each storm; the run lasts until each has been played
	Heavy     bool     // a few clients send huge prompts, or ask for very long answers

	Sites  bool // a second site and a register share a roster with this one
	Relays bool // the storms also strike the openings' path through the taps

	Volume      int  // requests an epoch that the accord declares, if not 0
	Samples     int  // an epoch
	SpareVaults bool // vaults are only ever slowed, so no deadline is too short to be promised

	Liar string   // how replica-0 lies, if it does: one of [Liars]
	Up   []string // more flags for "tapseal up". None may make anybody cheat

	small bool // it has three vaults and no long streams, and so costs about a core
}

// checkerLies is false in a run with a lying replica, because P9 is about one liar.
func (c Config) checkerLies() bool { return c.Cheat && c.Liar == "" }

const (
	taps          = 3
	cheatingLink  = "tap-2"
	lyingChecker  = "checker-2"
	receiptWindow = 40 * time.Second
	silence       = 2 * time.Second
	grace         = 8 * time.Second
	gapBudget     = 30 * time.Second // the default
)

type run struct {
	Config
	*recorder
	rig          *rig.Rig
	clients      [2]*http.Client // over HTTPS, the second speaks HTTP/2
	accord       *verify.Accord
	absences     *absences
	secrets      *secrets
	history      *history
	answers      answers
	repeats      repeats
	blobs        blobs
	evidence     map[string]verify.Hash // of each finding that was checked, by its file's name
	opening      []byte                 // the secret key that the checkers share
	tapSeeds     tapSeeds
	locks        locks
	liar         liar
	roster       *roster                   // nil without Sites
	served       [taps]latest              // when the last request that each link answered whole was sent
	failed       latest                    // when the last request was sent that failed through no fault of its client
	exchanging   atomic.Int64              // how many exchanges are open
	endings      endings                   // of the taps' connections
	quiet        atomic.Bool               // a scenario has suspended the ordinary load
	datedSince   atomic.Pointer[time.Time] // from when two replicas' clocks are sure to be right, or nil
	majorityLost atomic.Bool               // a majority of the replicas' disks has been wiped, so the office must raise its alarm
	outages      []time.Duration           // that the standing must show
}

// Run makes a cluster, and returns how many violations it found. Call [rig.Enter] first.
func Run(c Config) (violations int, err error) {
	ctx, stop := context.WithCancel(context.Background())
	defer stop()
	var r *run
	if c.Sites {
		r, err = startSites(ctx, c, stop)
	} else {
		r, err = start(c, rig.New, stop)
	}
	if err != nil {
		return 0, err
	}
	var watching sync.WaitGroup
	r.watch(ctx, &watching)
	stopLoad, finishSites := r.startLoad(ctx), r.watchSites(ctx, &watching)

	alive, scenarios := r.calm(ctx, true), r.chosenScenarios()
	for round, began := 1, time.Now(); alive && (time.Since(began) < c.Duration || round <= len(scenarios) || r.awaitsLie(round)); round++ {
		if c.Amend && round%4 == 2 {
			r.amend(ctx, round/4)
		}
		alive = r.disturb(ctx, r.stormOf(ctx, round))
		if alive && len(scenarios) > 0 {
			alive = r.disturb(ctx, func() { r.play(ctx, round, scenarios[(round-1)%len(scenarios)]) })
		}
		if alive {
			r.checkOldEvidence(ctx)
		}
		if alive && round%10 == 1 {
			r.checkFindings(ctx)
		}
		r.checkWayOut()
		r.checkPrivacy(round%10 == 0)
		fmt.Fprintf(c.Out, "round %d ended at %v: %s\n", round, time.Since(began).Round(time.Second), r.totals("faults", "exchanges", "epochs", "challenges", "violations"))
	}
	if alive {
		r.await(ctx, "every watcher has had an answer", r.unheard)
	}
	stopLoad()
	if alive && r.calm(ctx, false) {
		finishSites()
		r.checkEnding(ctx)
		if slices.Contains(c.Scenarios, lostMajority) {
			each(r.rig.Role("replica", "vault"), (*rig.Node).Start) // which the last check stopped
			stopLoad = r.startLoad(ctx)
			if r.calm(ctx, true) {
				r.loseMajority(ctx)
			}
			stopLoad()
		}
	}
	stop()
	watching.Wait()
	if c.Sites {
		violations, err = r.roster.calm.end()
		r.count("violations", violations)
	}
	violations, failure := r.end()
	return violations, errors.Join(err, failure)
}

// end kills the nodes, prints the totals, and returns the number of violations.
func (r *run) end() (violations int, _ error) {
	r.countWhileLying()
	for _, n := range r.rig.Nodes {
		n.End(syscall.SIGKILL)
	}
	r.checkPrivacy(true)
	fmt.Fprintf(r.Out, "seed %d, %d replicas: %s\n", r.Seed, r.Replicas, r.totals())
	return r.total("violations"), r.close()
}

// startLoad sends traffic until stop is called, which waits for the clients to hang up.
func (r *run) startLoad(ctx context.Context) (stop func()) {
	var loading sync.WaitGroup
	ctx, cancel := context.WithCancel(ctx)
	loading.Go(func() { r.load(ctx) })
	return func() {
		cancel()
		loading.Wait()
	}
}

// disturb injects faults, and checks the calm after them. It reports whether the run can go on.
func (r *run) disturb(ctx context.Context, faults func()) bool {
	began, changes := time.Now(), r.total(clockChanges)
	faults()
	if r.total(clockChanges) == changes {
		r.noteOutages(began)
	}
	return r.total("violations of progress") == 0 && r.calm(ctx, true) && r.checkWholeLife(ctx) && r.checkRegister(ctx)
}

func start(c Config, newRig func(dir, binary string, names, flags []string) (*rig.Rig, error),
	stop func()) (*run, error) {
	err := checkLiar(c)
	if err != nil {
		return nil, err
	}
	var names []string
	for _, role := range []struct {
		name  string
		count int
	}{{"replica", c.Replicas}, {"vault", map[bool]int{false: vaults, true: 3}[c.small]},
		{"gateway", 2 * taps}, {"tap", taps}, {"office", max(c.Offices, 1)}, {"checker", 3}, {"replayer", 3}} {
		for i := range role.count {
			names = append(names, fmt.Sprint(role.name, "-", i))
		}
	}
	flags := []string{
		"--epoch=2s", fmt.Sprint("--samples=", c.Samples), "--pace=100", fmt.Sprint("--deadline=", c.Deadline), fmt.Sprint("--receipt-window=", receiptWindow),
		fmt.Sprint("--policy=silence=", silence), fmt.Sprint("--policy=grace=", grace), "--policy=probe=1s", "--node-flag=gateway=--drain=1s", "--node-flag=tap=--drain=1s",
		"--models=nano,small,steady",
	}
	if !c.Cleartext {
		flags = append(flags, "--https")
	}
	if c.Volume > 0 {
		flags = append(flags, fmt.Sprint("--volume-requests=", c.Volume), fmt.Sprint("--volume-bytes=", c.Volume<<12), fmt.Sprint("--max-samples=", 3*c.Samples))
	}
	if c.Cheat {
		flags = append(flags, "--node-flag=gateway-4=--cheat=other-model=1", "--node-flag=gateway-5=--cheat=other-model=1")
	}
	if c.checkerLies() {
		flags = append(flags, "--cheat=lying-checker=0.3")
	}
	if c.Withhold {
		flags = append(flags, "--cheat=withhold=0.03")
	}
	flags = append(flags, c.Up...)
	violated := func(promise string) {
		if slices.Contains(c.Until, promise) {
			stop()
		}
	}
	r := &run{Config: c, secrets: newSecrets(), evidence: map[string]verify.Hash{}, liar: liar{before: map[string]int{}}}
	if r.recorder, err = newRecorder(c.Dir, c.Out, violated); err != nil {
		return nil, err
	}
	if r.rig, err = newRig(c.Dir, c.Binary, names, flags); err != nil {
		return nil, err
	}
	for i := range r.clients {
		r.clients[i] = &http.Client{Transport: &http.Transport{
			TLSClientConfig: r.rig.TLS.Clone(), ForceAttemptHTTP2: i == 1, MaxIdleConnsPerHost: max(256, int(c.Rate)),
		}}
	}
	text, err := os.ReadFile(filepath.Join(c.Dir, "accord.toml"))
	if err != nil {
		return nil, err
	}
	if r.accord, err = verify.ParseAccord(text); err != nil {
		return nil, err
	}
	if r.opening, err = openingSecret(c.Dir); err != nil {
		return nil, err
	}
	r.history, r.absences = newHistory(r.recorder, r.accord.ID), &absences{replicas: c.Replicas}
	r.history.cheat, r.history.withhold, r.history.checkerLies = c.Cheat, c.Withhold, c.checkerLies()
	r.note("seed %d, %d replicas, flags %v", c.Seed, c.Replicas, flags)
	if !rig.RealDisks() {
		fmt.Fprintln(c.Out, "without root, a loss of power is only a kill: unsynced writes survive it")
	}
	for _, n := range r.rig.Nodes {
		n.Start()
	}
	return r, nil
}

// calm checks progress while no fault is in force, and reports whether the run can go on.
func (r *run) calm(ctx context.Context, loaded bool) bool {
	began := time.Now()
	r.note("calm")
	// Replicas that have lost a sealed record never seal or serve again, so this check must not wait for that.
	waiting, served := context.WithCancel(ctx)
	var asking sync.WaitGroup
	asking.Go(func() {
		for sleep(waiting, 3*time.Second) && !r.majorityLost.Load() {
			r.checkLaneEnds(waiting)
		}
	})
	ok := r.await(ctx, "every node is ready", func() error { return unready(r.rig.Nodes) })
	ok = ok && (!loaded || r.awaitService(ctx))
	r.longest("longest wait for service, ms", time.Since(began))
	served()
	asking.Wait()
	if ok && !r.majorityLost.Load() {
		r.checkLaneEnds(ctx)
	}
	ok = ok && r.awaitAudit(ctx)
	for _, vault := range r.locks.repairing() {
		from := vault.Metric("tapseal_vault_repair_rounds_total")
		ok = ok && r.await(ctx, "a vault is repaired", func() error {
			// The torn end of a write that was never confirmed stays in the backlog until it is
			// pruned. That is soon, unless a very long answer keeps its whole lane from being pruned.
			allowed := 0.0
			if r.Heavy {
				allowed = max(0, vault.Metric("tapseal_vault_repair_unconfirmed"))
			}
			return unless(vault.Metric("tapseal_vault_repair_rounds_total") > from+1 && vault.Metric("tapseal_vault_repair_backlog") == allowed, "%s lacks shards", vault)
		})
	}
	r.longest("longest calm, ms", time.Since(began))
	return ok
}

// await reports a lack of progress unless done returns nil within the run's timeout.
func (r *run) await(ctx context.Context, what string, done func() error) bool {
	for began := time.Now(); ctx.Err() == nil; sleep(ctx, 100*time.Millisecond) {
		r.restartCrashed()
		err := done()
		if err == nil {
			return true
		}
		if time.Since(began) > r.Timeout {
			r.violate("progress", "%v after the last fault, it is not so that %s: %v", r.Timeout, what, err)
			r.dump()
			return false
		}
	}
	return false
}

// restartCrashed does what a supervisor would for nodes that ended by themselves.
func (r *run) restartCrashed() {
	for _, n := range r.rig.Nodes {
		if !n.Running() && r.locks.tryLock(n) {
			if !n.Running() {
				r.count("exits of a node by itself", 1)
				r.note("%s ended by itself: %v", n, n.Exit())
				if n.Exit().ExitCode() != 2 { // the status with which it says what is wrong
					r.violate("crashes", "%s ended with no fault and no reason: %v", n, n.Exit())
				}
				n.Start()
			}
			r.locks.unlock(n)
		}
	}
}

// dump leaves every node's metrics and stacks beside its log.
func (r *run) dump() {
	for _, n := range r.rig.Nodes {
		page, _ := n.Get("/metrics")
		stacks, _ := n.Get("/debug/pprof/goroutine?debug=1")
		os.WriteFile(n.Log+".state", []byte(page+stacks), 0o644)
	}
}

// must is for failures of the soak itself.
func must(err error) {
	if err != nil {
		panic("the rig failed: " + err.Error())
	}
}

func unless(ok bool, format string, args ...any) error {
	if ok {
		return nil
	}
	return fmt.Errorf(format, args...)
}

func sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-time.After(d):
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}

type latest struct {
	mu sync.Mutex
	at time.Time
}

func (l *latest) set(t time.Time) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if t.After(l.at) {
		l.at = t
	}
}

func (l *latest) get() time.Time {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.at
}
