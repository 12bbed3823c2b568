package replica

import (
	"context"
	"errors"
	"fmt"
	"time"

	pb "github.com/tapseal/tapseal/core/proto/replicapb"
	"github.com/tapseal/tapseal/core/quorum"
	"github.com/tapseal/tapseal/core/rpc"
	"github.com/tapseal/tapseal/core/sleep"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/internal/replica/kv"
	"github.com/tapseal/tapseal/internal/replica/lanes"
	"github.com/tapseal/tapseal/internal/replica/rules"
)

// Once a majority of the replicas' disks is lost, nobody knows which epochs were published, or with which roots. The
// replicas must then never publish again under this accord, or an epoch could get a second root.
//
// Replicas can see for themselves that disks are empty or damaged. They cannot see that a majority were
// restored from old copies, so the office keeps reminding each replica of the last seal that it accepted.
// A replica which finds that a majority knows nothing of that seal marks its own store, and stops for good.

const (
	// reminderWait is how long a replica that has just caught up waits for the office's reminder before it cosigns
	// seals without one. Cosigning is what publishes a seal, so a rolled-back ledger should be found out first. But
	// the replica cannot wait for ever, because epochs must be published while the office is down.
	reminderWait = 2 * time.Second

	lossRemedy = `if the accord is new, stop each replica, empty its data folder and run "tapseal genesis"; otherwise put back the replicas' own disks, ` +
		`never older copies, or have the office and the operator accept the loss with "tapseal loss" (see docs/operate/replicas.md)`
)

// checkNotRolledBack returns an error if the store records that it was found to be an old copy.
func checkNotRolledBack(state rules.State) error {
	if why, marked := state.RolledBack(); marked {
		return fmt.Errorf(`%w: a majority of the replicas' disks went back in time: %s; `+
			`the office and the operator must accept the loss with "tapseal loss" (see docs/operate/replicas.md)`, quorum.ErrHistoryLost, why)
	}
	return nil
}

// lost returns an error that wraps [quorum.ErrHistoryLost] and says what to do, if this replica knows of a loss.
func (r *replica) lost() error {
	if errors.Is(r.lanes.Err(), lanes.ErrDisksLost) {
		return fmt.Errorf("%w: a majority of the replicas' disks are empty or damaged: %s", quorum.ErrHistoryLost, lossRemedy)
	}
	return checkNotRolledBack(r.local())
}

// Remind answers the office's reminder. It compares the store with the last seal that the office accepted, if there
// is one, and lets this replica cosign if they agree. Neither the office nor a replica can stop the replicas on its own word: the
// seal must bear a majority's cosignatures.
func (s service) Remind(ctx context.Context, req *pb.Data) (*pb.Empty, error) {
	s.observer.Called(rpc.Caller(ctx).Name, time.Since(s.started))
	err := s.checkReady()
	if err == nil && len(req.Data) > 0 {
		err = s.checkAccepted(ctx, req.Data)
	}
	if err == nil {
		s.allowCosigning()
	}
	return new(pb.Empty), toStatus(err)
}

// checkAccepted compares the store with an encoded seal that the office accepted.
// If they differ, it marks the store as rolled back, and returns an error that says so.
func (r *replica) checkAccepted(ctx context.Context, data []byte) error {
	accepted := new(wire.Published)
	if err := wire.Unmarshal(data, accepted); err != nil {
		return rejected(err)
	}
	if state := r.local(); accepted.Seal.Epoch <= state.LastSealed() && state.Contradiction(&accepted.Seal) == "" {
		return nil
	}
	state, err := r.fresh(ctx)
	if err != nil {
		return err
	}
	if err := accepted.Verify(state.Accord); err != nil {
		return rejected(err)
	}
	why := state.Contradiction(&accepted.Seal)
	if why == "" {
		r.save(accepted)
		return nil
	}
	r.change(func(rules.State) kv.Txn { return rules.RecordRollback(why) })
	return errors.Join(r.lost(), r.store.Sync())
}

// awaitReminder lets cosigning begin even if no reminder comes. It waits until this replica can answer calls, and then
// gives the office reminderWait.
func (r *replica) awaitReminder(ctx context.Context) {
	for {
		if _, err := r.fresh(ctx); err == nil {
			break
		}
		if !sleep.For(ctx, rules.TickEvery/2) {
			return
		}
	}
	if sleep.For(ctx, reminderWait) {
		r.allowCosigning()
	}
}

// logLoss logs an error whenever this replica learns of a loss, until ctx ends.
func (r *replica) logLoss(ctx context.Context) {
	for logged := false; sleep.For(ctx, rules.TickEvery); {
		err := r.lost()
		if err != nil && !logged {
			r.self.Log.Error("refusing to serve or publish", "reason", err)
		}
		logged = err != nil
	}
}
