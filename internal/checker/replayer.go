package checker

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"

	"github.com/tapseal/tapseal/audit"
	"github.com/tapseal/tapseal/core/canon"
	"github.com/tapseal/tapseal/core/node"
	"github.com/tapseal/tapseal/core/sleep"
	"github.com/tapseal/tapseal/idle"
	"github.com/tapseal/tapseal/inference"
	"github.com/tapseal/tapseal/proto/checkerpb"
)

// This file is the replayer, a process that runs the model again for one checker. It opens several
// streams to its checker, called slots, and each slot carries one [inference.Job] at a time. pool.go is the
// checker's end of the slots.
//
// A replayer offers slots for a profile only while its engine gives that profile's known answers.
// Otherwise it abstains, since it would accuse an honest operator.

const (
	// slotsPerCore is above 1 so that a core stays busy while a job is in transit, and so that short
	// replays can pass long ones.
	slotsPerCore = 4

	// recheckEvery is how often a replayer looks for new profiles, and tries again those that failed.
	recheckEvery = 500 * time.Millisecond

	// recheckRetiredEvery takes its place for a profile that an amendment has replaced. Its engine has probably gone for good.
	recheckRetiredEvery = 10 * time.Second
)

// RunReplayer runs jobs for the checker that self is a replayer of, until ctx ends. A replayer keeps no state
// and accepts no RPCs, so any number may be started or killed at any time. The checker's limit on the
// openings in progress also bounds the size of the jobs that its replayers hold.
//
// engines returns the engine that replays a declared model, or nil if this replayer has none. worker replays idle work.
func RunReplayer(ctx context.Context, self *node.Self, engines func(*audit.Model) inference.Replayer, worker idle.Worker) error {
	r := &replayer{self: self, engines: engines, worker: worker, slots: slotsPerCore * runtime.GOMAXPROCS(0), replay: replay}
	r.run(ctx)
	return nil
}

// A replayer offers slots to its checker.
type replayer struct {
	self    *node.Self
	engines func(*audit.Model) inference.Replayer
	worker  idle.Worker
	slots   int // for each profile

	// replay is a field so that tests can replace it.
	replay func(context.Context, *audit.Accord, inference.Replayer, *inference.Job) (result, error)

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
	for started := map[audit.Hash]bool{}; ctx.Err() == nil; sleep.For(ctx, recheckEvery) {
		for profile, model := range r.self.Accord().Profiles() {
			if started[profile] {
				continue
			}
			started[profile] = true
			if engine := r.engines(model); engine != nil {
				check := func(ctx context.Context) error { return inference.CheckKnownAnswers(ctx, engine, model) }
				wg.Go(func() { r.serveProfile(ctx, profile, model.Name, engine, check) })
			}
		}
		if !started[inference.IdleProfile] && audit.AccountsForCompute(r.self.Accord()) {
			started[inference.IdleProfile] = true
			check := func(ctx context.Context) error { return idle.Check(ctx, r.worker) }
			wg.Go(func() { r.serveProfile(ctx, inference.IdleProfile, "idle work", nil, check) })
		}
	}
}

// ready returns an error if the replayer has no slots, or abstains on a model that is declared now.
func (r *replayer) ready() error {
	a := r.self.Accord()
	for _, m := range a.Models {
		_, profile := a.Model(m.Name)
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

// serveProfile offers slots for one profile whenever its engine gives the known answers, until ctx ends. check asks
// for them. Idle work has no engine, since r.worker replays it.
func (r *replayer) serveProfile(ctx context.Context, profile audit.Hash, name string, engine inference.Replayer, check func(context.Context) error) {
	for ; ctx.Err() == nil; sleep.For(ctx, r.recheckAfter(profile, name)) {
		err := check(ctx)
		if err == nil {
			r.failures.Delete(profile)
			r.self.Log.Info("replaying", "model", name)
			err = r.offerSlots(ctx, profile, engine, check)
		}
		_, knownToFail := r.failures.Swap(profile, err)
		if !knownToFail && ctx.Err() == nil {
			r.self.Log.Error("abstaining until the engine gives the known answers", "model", name, "error", err)
		}
	}
}

// recheckAfter returns how long to wait before trying a profile's known answers again.
func (r *replayer) recheckAfter(profile audit.Hash, name string) time.Duration {
	if _, declared := r.self.Accord().Model(name); declared != profile && profile != inference.IdleProfile {
		return recheckRetiredEvery
	}
	return recheckEvery
}

// offerSlots runs one profile's jobs until its engine fails the known answers, and returns that error.
func (r *replayer) offerSlots(ctx context.Context, profile audit.Hash, engine inference.Replayer, check func(context.Context) error) error {
	ctx, withdraw := context.WithCancelCause(ctx)
	defer withdraw(nil)
	e := &trustedEngine{Replayer: engine, check: func() error {
		err := check(ctx)
		if err != nil {
			withdraw(err)
		}
		return err
	}}
	var wg sync.WaitGroup
	for range r.slots {
		wg.Go(func() { r.keepSlot(ctx, profile, e) })
	}
	wg.Wait()
	return context.Cause(ctx)
}

// A trustedEngine is an engine that gave the known answers when it was last asked.
type trustedEngine struct {
	inference.Replayer
	check func() error // asks it again, and withdraws its slots if it fails

	mu        sleep.Mutex // held during a check
	lastBegan time.Time   // of the last check that passed
}

// recheck returns nil if the engine has passed a check that began after this call did. Callers that wait at the same
// time share one check.
func (e *trustedEngine) recheck() error {
	called := time.Now()
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.lastBegan.After(called) {
		return nil
	}
	began := time.Now()
	err := e.check()
	if err == nil {
		e.lastBegan = began
	}
	return err
}

// keepSlot keeps one slot open until ctx ends.
func (r *replayer) keepSlot(ctx context.Context, profile audit.Hash, engine *trustedEngine) {
	for ; ctx.Err() == nil; sleep.For(ctx, 100*time.Millisecond) {
		err := r.serveSlot(ctx, profile, engine)
		r.self.Log.Debug("a slot ended", "error", err)
	}
}

// serveSlot opens one slot and runs its jobs one after another, sending heartbeats meanwhile, until the
// stream fails.
func (r *replayer) serveSlot(ctx context.Context, profile audit.Hash, engine *trustedEngine) error {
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

// runJob replays one job, and checks the known answers around it if the checker asks for that. It also checks them after
// a failure, because only they can tell an engine that is broken from one that cannot handle this input.
func (r *replayer) runJob(ctx context.Context, engine *trustedEngine, job *checkerpb.Job) (result, error) {
	var j inference.Job
	if err := canon.Decode(job.Data, j.Code); err != nil {
		return result{}, err
	}
	if job.Confirm {
		if err := engine.recheck(); err != nil {
			return result{}, err
		}
	}
	var res result
	var err error
	if j.Exchange.Idle() {
		res, err = replayIdle(ctx, r.worker, &j)
	} else {
		res, err = r.replay(ctx, r.self.Accord(), engine.Replayer, &j)
	}
	if job.Confirm || err != nil && ctx.Err() == nil {
		err = cmp.Or(engine.recheck(), err)
	}
	return res, err
}

// replay runs a job on an engine. It returns the hashes of each prefix of the answer that the job's extents ask for, and the
// engine's trace.
func replay(ctx context.Context, a *audit.Accord, engine inference.Replayer, j *inference.Job) (result, error) {
	hashes, trace, err := j.Run(ctx, a, engine)
	if errors.Is(err, inference.ErrImpossible) {
		return result{impossible: true}, nil
	}
	return result{hashes: hashes, trace: trace}, err
}
