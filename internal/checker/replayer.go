package checker

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"

	"github.com/tapseal/tapseal/audit"
	"github.com/tapseal/tapseal/internal/canon"
	"github.com/tapseal/tapseal/internal/node"
	"github.com/tapseal/tapseal/internal/sleep"
	"github.com/tapseal/tapseal/link"
	"github.com/tapseal/tapseal/proto/checkerpb"
)

// This file is the replayer, a process that runs the model again for one checker. It opens several
// streams to its checker, called slots, and each slot carries one job at a time. A job is a [link.Job],
// and pool.go is the checker's end of the slots.

// slotsPerCore is above 1 so that a core stays busy while a job is in transit, and so that short replays
// can pass long ones.
const slotsPerCore = 4

// RunReplayer runs jobs for the checker whose key self holds, until ctx ends. A replayer keeps no state
// and accepts no RPCs, so any number may be started or killed at any time. The checker's limit on the
// openings in progress also bounds the size of the jobs that its replayers hold.
//
// engines returns the engine that replays a declared model, or nil if this replayer has none.
func RunReplayer(ctx context.Context, self *node.Self, engines func(*audit.Model) link.Replayer) error {
	r := &replayer{self: self, engines: engines}
	r.replay = func(ctx context.Context, j *link.Job) (result, error) { return replay(ctx, self.Accord(), engines, j) }
	return r.run(ctx, slotsPerCore*runtime.GOMAXPROCS(0))
}

// A replayer offers slots to its checker.
type replayer struct {
	self    *node.Self
	engines func(*audit.Model) link.Replayer
	replay  func(context.Context, *link.Job) (result, error)

	connected, busy atomic.Int64
}

func (r *replayer) run(ctx context.Context, slots int) error {
	a := r.self.Accord()
	for i := range a.Models {
		if engine := r.engines(&a.Models[i]); engine != nil {
			if err := link.CheckKnownAnswers(ctx, engine, &a.Models[i]); err != nil {
				return fmt.Errorf("this machine does not compute the model exactly, and would accuse an honest operator: %w", err)
			}
		}
	}
	r.self.Gauge("replayer_slots", "Slots that are connected to the checker.", load(&r.connected))
	r.self.Gauge("replayer_replaying", "Replays under way.", load(&r.busy))
	r.self.SetReady(func() error {
		if r.connected.Load() == 0 {
			return fmt.Errorf("not connected to %s", r.self.Name)
		}
		return nil
	})
	checker := checkerpb.NewCheckerClient(r.self.RPC.Dial(r.self.Name))
	var wg sync.WaitGroup
	for range slots {
		wg.Go(func() {
			for ctx.Err() == nil {
				err := r.serveSlot(ctx, checker)
				r.self.Log.Debug("a slot ended", "error", err)
				sleep.For(ctx, 100*time.Millisecond)
			}
		})
	}
	wg.Wait()
	return nil
}

// serveSlot opens one slot and runs its jobs one after another, sending heartbeats meanwhile, until the
// stream fails.
func (r *replayer) serveSlot(ctx context.Context, checker checkerpb.CheckerClient) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stream, err := checker.Replay(ctx, grpc.WaitForReady(true))
	if err != nil {
		return err
	}
	if _, err := stream.Header(); err != nil {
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
		go func() { last <- r.report(ctx, next.Data) }()
		for working := true; working; {
			report := &checkerpb.Report{State: checkerpb.Report_WORKING}
			select {
			case report = <-last:
				working = false
			case <-time.After(heartbeatInterval):
			}
			if err := stream.Send(report); err != nil {
				return err
			}
		}
	}
}

// report runs one encoded job and returns the final report on it.
func (r *replayer) report(ctx context.Context, data []byte) *checkerpb.Report {
	r.busy.Add(1)
	defer r.busy.Add(-1)
	var j link.Job
	var res result
	err := canon.Decode(data, j.Code)
	if err == nil {
		res, err = r.replay(ctx, &j)
	}
	switch {
	case err != nil:
		if ctx.Err() == nil {
			r.self.Log.Error("cannot run a job", "error", err)
		}
		return &checkerpb.Report{State: checkerpb.Report_FAILED}
	case res.impossible:
		return &checkerpb.Report{State: checkerpb.Report_IMPOSSIBLE}
	}
	report := &checkerpb.Report{State: checkerpb.Report_REPLAYED}
	for _, h := range res.hashes {
		report.TextHash, report.MetadataHash = append(report.TextHash, h.Text[:]...), append(report.MetadataHash, h.Metadata[:]...)
	}
	return report
}

// replay runs the declared model on the job's request and metadata. It returns the hashes of each prefix
// of the answer that the job's extents ask for.
func replay(ctx context.Context, a *audit.Accord, engines func(*audit.Model) link.Replayer, j *link.Job) (result, error) {
	var engine link.Replayer
	if model := a.Profile(j.Profile); model != nil {
		engine = engines(model)
	}
	if engine == nil {
		return result{}, fmt.Errorf("this replayer has no engine for the profile %s", j.Profile)
	}
	hashes, _, err := j.Run(ctx, a, engine)
	if errors.Is(err, link.ErrImpossible) {
		return result{impossible: true}, nil
	}
	return result{hashes: hashes}, err
}
