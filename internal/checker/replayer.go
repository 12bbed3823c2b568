package checker

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"

	"github.com/tapseal/tapseal/core/canon"
	"github.com/tapseal/tapseal/core/node"
	"github.com/tapseal/tapseal/core/sleep"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/idle"
	"github.com/tapseal/tapseal/inference"
	"github.com/tapseal/tapseal/proto/checkerpb"
	"github.com/tapseal/tapseal/standing"
)

// This file is the replayer, a process that runs the model again for one checker. It opens several
// streams to its checker, called slots, and each slot carries one [inference.Job] at a time. pool.go is the
// checker's end of the slots.
//
// A replayer offers slots for a profile only while its engine gives that profile's known answers.
// Otherwise it abstains, since it would accuse an honest operator, or pass the answers of other weights. An engine can be
// restarted at any moment, so the replayer asks for a known answer after every replay, and now and then while it has none.

const (
	// slotsPerCore is above 1 so that a core stays busy while a job is in transit, and so that short
	// replays can pass long ones.
	slotsPerCore = 4

	// recheckEvery is how often a replayer looks for new profiles, and tries again those that failed.
	recheckEvery = 500 * time.Millisecond

	// recheckRetiredEvery takes its place for a profile that an amendment has replaced. Its engine has probably gone for good.
	recheckRetiredEvery = 10 * time.Second

	// longestUnchecked is the longest that a replayer with no jobs goes without asking its engine for a known answer.
	longestUnchecked = 30 * time.Second
)

// RunReplayer runs jobs for the checker that self is a replayer of, until ctx ends. A replayer keeps no state
// and accepts no RPCs, so any number may be started or killed at any time. The checker's limit on the
// openings in progress also bounds the size of the jobs that its replayers hold.
//
// engines returns the engines that may be able to replay a declared model, such as one with its old weights and one with
// its new. Their known answers show which can. worker replays idle work.
func RunReplayer(ctx context.Context, self *node.Self, engines func(*wire.Model) []inference.Replayer, worker idle.Worker) error {
	r := &replayer{self: self, engines: engines, worker: worker, slots: slotsPerCore * runtime.GOMAXPROCS(0), replay: replay}
	r.run(ctx)
	return nil
}

// A replayer offers slots to its checker.
type replayer struct {
	self    *node.Self
	engines func(*wire.Model) []inference.Replayer
	worker  idle.Worker
	slots   int // for each profile

	// replay is a field so that tests can replace it.
	replay func(context.Context, *wire.Accord, inference.Replayer, *inference.Job) (result, error)

	connected, busy atomic.Int64
	failures        sync.Map // from a profile's digest to the error of its known answers, while they fail
}

func (r *replayer) run(ctx context.Context) {
	r.self.Gauge("replayer_slots", "Slots that are connected to the checker.", load(&r.connected))
	r.self.Gauge("replayer_replaying", "Replays under way.", load(&r.busy))
	r.self.SetReady(r.ready)
	var wg sync.WaitGroup
	defer wg.Wait()
	wg.Go(func() { r.keepSlot(ctx, noProfile, nil) })
	for started := map[wire.Hash]bool{}; ctx.Err() == nil; sleep.For(ctx, recheckEvery) {
		for profile, model := range r.self.Accord().Profiles() {
			if !started[profile] && len(r.engines(model)) > 0 {
				started[profile] = true
				wg.Go(func() {
					r.serveProfile(ctx, profile, model.Name, func() (*trustedEngine, error) { return r.findEngine(ctx, model) })
				})
			}
		}
		if !started[inference.IdleProfile] && standing.AccountsForCompute(r.self.Accord()) {
			started[inference.IdleProfile] = true
			wg.Go(func() {
				r.serveProfile(ctx, inference.IdleProfile, "idle work", func() (*trustedEngine, error) {
					e := new(trustedEngine)
					e.all.check = r.checkWorker
					return e, e.all.check(ctx)
				})
			})
		}
	}
}

// findEngine returns the first engine that gives a model's known answers. All the model's jobs go to that one. If they
// were spread, the known answers that are checked after a difference could come from another engine than the one that differed.
func (r *replayer) findEngine(ctx context.Context, m *wire.Model) (*trustedEngine, error) {
	var errs []error
	for _, engine := range r.engines(m) {
		err := inference.Vet(ctx, engine, m)
		if err == nil {
			return trust(engine, m), nil
		}
		errs = append(errs, err)
	}
	return nil, errors.Join(errs...)
}

// ready returns an error if the replayer has no slots, or abstains on a model of the latest terms. It does not know the epoch, so
// its checker answers for those that are still in force.
func (r *replayer) ready() error {
	a := r.self.Accord()
	for profile := range a.Models() {
		if err, failing := r.failures.Load(profile); failing {
			return err.(error)
		}
	}
	if err, failing := r.failures.Load(inference.IdleProfile); failing {
		return err.(error)
	}
	if r.connected.Load() == 0 {
		return fmt.Errorf("not connected to %s, or has no engine for any declared model; if an amendment changed that checker's key or address, bring this replayer's key and accord up to date", r.self.Name)
	}
	return nil
}

// serveProfile offers slots for one profile whenever find returns an engine that gives the known answers, until ctx ends.
func (r *replayer) serveProfile(ctx context.Context, profile wire.Hash, name string, find func() (*trustedEngine, error)) {
	abstain := func(err error) {
		_, knownToFail := r.failures.Swap(profile, err)
		if !knownToFail && ctx.Err() == nil {
			r.self.Log.Error("abstaining until the engine gives the known answers", "model", name, "profile", profile, "error", err)
		}
	}
	for ; ctx.Err() == nil; sleep.For(ctx, r.recheckAfter(profile)) {
		engine, err := find()
		if err != nil {
			abstain(err)
			continue
		}
		r.failures.Delete(profile)
		r.self.Log.Info("replaying", "model", name, "profile", profile)
		r.offerSlots(ctx, profile, engine, abstain)
	}
}

// recheckAfter returns how long to wait before trying a profile's known answers again.
func (r *replayer) recheckAfter(profile wire.Hash) time.Duration {
	recent := slices.Collect(r.self.Accord().Since(0))
	for _, terms := range recent[:min(len(recent), 2)] { // The latest terms may not apply yet.
		if profile == inference.IdleProfile || slices.ContainsFunc(terms.Latest().Models, func(m wire.Model) bool { return terms.Declares(m.Name, profile) }) {
			return recheckEvery
		}
	}
	return recheckRetiredEvery
}

// offerSlots runs one profile's jobs until its engine fails the known answers. It passes that error to abstain before it closes
// the slots, so that the log and the readiness never lag behind what the checker sees.
func (r *replayer) offerSlots(ctx context.Context, profile wire.Hash, e *trustedEngine, abstain func(error)) {
	ctx, closeSlots := context.WithCancel(ctx)
	defer closeSlots()
	var once sync.Once
	e.withdraw = func(err error) { once.Do(func() { abstain(err); closeSlots() }) }
	var wg sync.WaitGroup
	for range r.slots {
		wg.Go(func() { r.keepSlot(ctx, profile, e) })
	}
	// The checker attests the profile for as long as it has these slots, so they must not outlast the engine. A job has it checked anyway.
	for e.one.check != nil &&
		sleep.For(ctx, min(r.self.Accord().Own().Policy.Overdue.Duration/2, longestUnchecked)) {
		if e.jobs.Load() == 0 {
			_ = e.recheck(ctx, &e.one) // a failure ends ctx
		}
	}
	wg.Wait()
}

// A trustedEngine is an engine that gave the known answers when it was last asked.
type trustedEngine struct {
	inference.Replayer // nil for idle work, which replayer.worker replays

	all      sharedCheck  // vets it, as before its first job: it may have been restarted since, with other flags
	one      sharedCheck  // asks it for one, and each time for the next; unset for idle work, which has no weights
	withdraw func(error)  // closes its slots
	jobs     atomic.Int64 // that are running
}

// A sharedCheck is a check of an engine that callers who wait at the same time share.
type sharedCheck struct {
	check     func(context.Context) error
	mu        sleep.Mutex // held during a check
	lastBegan time.Time   // of the last check that passed
}

// trust returns an engine with the checks of a model's known answers. Other weights show in any one of those, since they
// change the lowest bits of nearly every result.
func trust(engine inference.Replayer, m *wire.Model) *trustedEngine {
	e, next := &trustedEngine{Replayer: engine}, 0
	e.all.check = func(ctx context.Context) error { return inference.Vet(ctx, engine, m) }
	e.one.check = func(ctx context.Context) error {
		next++
		return inference.CheckNextKnownAnswer(ctx, engine, m, next)
	}
	return e
}

// recheck returns nil if the engine has passed a check that began after this call did. A failure withdraws the engine's slots.
func (e *trustedEngine) recheck(ctx context.Context, c *sharedCheck) error {
	called := time.Now()
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.lastBegan.After(called) {
		return nil
	}
	began := time.Now()
	err := c.check(ctx)
	if err == nil {
		c.lastBegan = began
	} else if ctx.Err() == nil {
		e.withdraw(err)
	}
	return err
}

// keepSlot keeps one slot open until ctx ends.
func (r *replayer) keepSlot(ctx context.Context, profile wire.Hash, engine *trustedEngine) {
	for ; ctx.Err() == nil; sleep.For(ctx, 100*time.Millisecond) {
		err := r.serveSlot(ctx, profile, engine)
		r.self.Log.Debug("a slot ended", "error", err)
	}
}

// serveSlot opens one slot and runs its jobs one after another, sending heartbeats meanwhile, until the
// stream fails.
func (r *replayer) serveSlot(ctx context.Context, profile wire.Hash, engine *trustedEngine) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stream, err := checkerpb.NewCheckerClient(r.self.RPC.Dial(r.self.Name)).Replay(ctx, grpc.WaitForReady(true))
	if err != nil {
		return err
	}
	if err := stream.Send(&checkerpb.Report{Profile: profile[:]}); err != nil {
		return err
	}
	if _, err := stream.Header(); err != nil {
		return err
	}
	if profile == noProfile {
		_, err := stream.Recv() // blocks until the stream ends
		return err
	}
	r.connected.Add(1)
	defer r.connected.Add(-1)
	for {
		next, err := stream.Recv()
		if err != nil {
			return err
		}
		last := make(chan *checkerpb.Report, 1)
		go func() { last <- r.report(ctx, engine, next) }()
		for working := true; working; {
			report := &checkerpb.Report{State: checkerpb.Report_WORKING}
			select {
			case report = <-last:
				working = false
			case <-time.After(heartbeatInterval):
			}
			if ctx.Err() != nil { // The slot is withdrawn. The checker must see that, and not a mere failure.
				return ctx.Err()
			}
			if err := stream.Send(report); err != nil {
				return err
			}
		}
	}
}

// report runs one job and returns the final report on it.
func (r *replayer) report(ctx context.Context, engine *trustedEngine, job *checkerpb.Job) *checkerpb.Report {
	r.busy.Add(1)
	defer r.busy.Add(-1)
	engine.jobs.Add(1)
	defer engine.jobs.Add(-1)
	res, err := r.runJob(ctx, engine, job)
	switch {
	case err != nil:
		if ctx.Err() == nil {
			r.self.Log.Error("cannot run a job", "error", err)
		}
		return &checkerpb.Report{State: checkerpb.Report_FAILED}
	case res.impossible:
		return &checkerpb.Report{State: checkerpb.Report_IMPOSSIBLE}
	}
	report := &checkerpb.Report{State: checkerpb.Report_REPLAYED, Trace: res.trace[:]}
	for _, h := range res.hashes {
		report.TextHash, report.MetadataHash = append(report.TextHash, h.Text[:]...), append(report.MetadataHash, h.Metadata[:]...)
	}
	return report
}

// runJob replays one job, and vets the engine around it if the checker asks for that. It also vets it after
// a failure, because only that can tell an engine that is broken from one that cannot handle this input. Otherwise it
// checks one known answer afterwards. The engine may have been given other weights, and those may be the very ones that the operator used.
func (r *replayer) runJob(ctx context.Context, engine *trustedEngine, job *checkerpb.Job) (result, error) {
	var j inference.Job
	if err := canon.Decode(job.Data, j.Code); err != nil {
		return result{}, err
	}
	if job.Confirm {
		if err := engine.recheck(ctx, &engine.all); err != nil {
			return result{}, err
		}
	}
	var res result
	var err error
	if j.Exchange.Idle() {
		res, err = replayIdle(ctx, r.worker, &j)
	} else {
		res, err = r.replay(inference.WithTimeoutFactor(ctx, int(job.TimeoutFactor)), r.self.Accord(), engine.Replayer, &j)
	}
	if job.Confirm || err != nil && ctx.Err() == nil {
		err = cmp.Or(engine.recheck(ctx, &engine.all), err)
	} else if err == nil && engine.one.check != nil {
		err = engine.recheck(ctx, &engine.one)
	}
	return res, err
}

// replay runs a job on an engine. It returns the hashes of each prefix of the answer that the job's extents ask for, and the
// engine's trace.
func replay(ctx context.Context, a *wire.Accord, engine inference.Replayer, j *inference.Job) (result, error) {
	hashes, trace, err := j.Run(ctx, a, engine)
	if errors.Is(err, inference.ErrImpossible) {
		return result{impossible: true}, nil
	}
	return result{hashes: hashes, trace: trace}, err
}
