package replica

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tapseal/tapseal/core/canon"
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
// Replicas can see for themselves that disks are empty or damaged. They cannot see that a majority were restored from old copies,
// so other nodes remind them: the office and the checkers of the last seal and its audit, and each tap of how far its lane was committed. A
// replica which finds that a majority knows nothing of that marks its own store, and stops for good.
//
// That can only follow a cold start, in which too few replicas kept running to vouch for the disks. After one, a replica
// counts in no majority until it has had the reminders. [rules.State.Awaited] says which it needs.

const lossRemedy = `if the accord is new, stop each replica, empty its data folder and run "tapseal genesis"; otherwise put back the replicas' own disks, ` +
	`never older copies, or have the office and the operator accept the loss with "tapseal loss" (see docs/operate/replicas.md)`

// A reminderWait is what a replica has heard since its cold start, or since the process began.
type reminderWait struct {
	heard sync.Map                  // from each node that has found nothing missing, to its rules.Memory
	since atomic.Pointer[time.Time] // when the replica could first take reminders, or nil
}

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

// halted is like lost, but also returns an error while this replica awaits reminders.
func (r *replica) halted() error { return cmp.Or(r.lost(), r.checkReminded(r.local())) }

func (r *replica) checkReminded(state rules.State) error {
	if !state.AwaitsReminders() {
		return nil
	}
	return fmt.Errorf("most replicas have restarted together, and their disks may be old copies: waiting to hear from %s", strings.Join(r.awaited(state), ", "))
}

// noteColdStart is the hook by which the lane store reports one: see [lanes.Hooks]. The wait is saved, so that no restart ends it.
func (r *replica) noteColdStart(sizes map[wire.LaneID]uint64) error {
	r.reminders.Store(new(reminderWait))
	r.change(func(state rules.State) kv.Txn { return state.NoteColdStart(sizes) })
	r.endWaitIfOver()
	return r.store.Sync()
}

// inheritColdNotes takes over, with its sources' history, what they have noted about that history. Otherwise replacing the disks one
// at a time would make the replicas forget that it is in doubt.
func (r *replica) inheritColdNotes(ctx context.Context, sources []string) error {
	notes := make([]rules.ColdNotes, len(sources))
	for i, name := range sources {
		var err error
		if notes[i], err = askColdNotes(ctx, pb.NewReplicaClient(r.self.RPC.Dial(name))); err != nil {
			return fmt.Errorf("copying the notes of %s: %v", name, err)
		}
	}
	r.change(func(state rules.State) kv.Txn { return state.Inherit(notes) })
	return nil
}

// learnColdNotes is like inheritColdNotes, for a replica that is running. It may have been cut off while the others had a cold start.
func (r *replica) learnColdNotes(ctx context.Context) error {
	notes, err := quorum.FromMajority(ctx, quorum.New(r.self), func(ctx context.Context, replica *quorum.Client) (rules.ColdNotes, error) {
		return quorum.Call(ctx, replica, askColdNotes)
	})
	if err == nil {
		r.change(func(state rules.State) kv.Txn { return state.Inherit(notes) })
	}
	return err
}

func askColdNotes(ctx context.Context, replica pb.ReplicaClient) (notes rules.ColdNotes, _ error) {
	reply, err := replica.Saved(ctx, &pb.Cursor{ColdNotes: true})
	if err != nil || canon.Decode(reply.ColdNotes, notes.Code) != nil {
		return rules.ColdNotes{}, err
	}
	return notes, nil
}

// laneSize returns how many records of a lane this replica has, or 0 if it cannot tell.
func (r *replica) laneSize(id wire.LaneID) uint64 {
	size, _ := r.lanes.Size(id)
	return size
}

func (r *replica) awaited(state rules.State) []string {
	wait, waited := r.reminders.Load(), time.Duration(0)
	if since := wait.since.Load(); since != nil {
		waited = time.Since(*since)
	}
	said := func(name string) rules.Memory {
		value, _ := wait.heard.Load(name)
		memory, _ := value.(rules.Memory)
		return memory
	}
	return state.Awaited(waited, said, r.laneSize)
}

func (r *replica) endWaitIfOver() {
	if state := r.local(); state.AwaitsReminders() && len(r.awaited(state)) == 0 {
		r.change(func(rules.State) kv.Txn { return rules.EndWait() })
	}
}

// timeWait is the task that ends the wait for reminders that do not come. Time counts once this replica could act on one.
func (r *replica) timeWait(ctx context.Context, state rules.State) error {
	if wait := r.reminders.Load(); state.AwaitsReminders() && wait.since.Load() == nil {
		if _, err := r.freshWhileHalted(ctx); err == nil {
			wait.since.Store(new(time.Now()))
		}
	}
	r.endWaitIfOver()
	if due := state.TidyColdNotes(r.laneSize); len(due.DeletePrefix)+len(due.Put) > 0 {
		r.change(func(state rules.State) kv.Txn { return state.TidyColdNotes(r.laneSize) })
	}
	return nil
}

// Remind compares the store with what the caller remembers, if anything.
func (s service) Remind(ctx context.Context, req *pb.Reminder) (*pb.Empty, error) {
	caller, wait := rpc.Caller(ctx), s.reminders.Load()
	if caller.Role == wire.Office {
		s.observer.Called(caller.Name, time.Since(s.started))
	}
	err, memory := cmp.Or(s.lost(), s.lanes.Err()), rules.Memory{Heard: true, Remembers: len(req.Data) > 0 || req.SawNoSeal}
	accepted := new(wire.AmendedSeal)
	var seal wire.Statement = &accepted.Published
	if wire.KindOf(req.Data) == accepted.Kind() {
		seal = accepted
	}
	switch {
	case err != nil || len(req.Data) == 0:
	case caller.Role == wire.Tap && wire.KindOf(req.Data) != seal.Kind(): // It may pass on a seal that a vault has kept.
		err = s.checkLane(ctx, caller.Name, req.Data)
	default:
		if err := wire.Unmarshal(req.Data, seal); err != nil {
			return nil, toStatus(rejected(err))
		}
		memory.Epoch, err = accepted.Seal.Epoch, s.checkAccepted(ctx, accepted)
	}
	if err == nil && caller.Role == wire.Checker {
		err = s.checkSettled(ctx, caller.Name, req.Settled)
	}
	if err != nil {
		return nil, toStatus(err)
	}
	if _, again := wait.heard.Swap(caller.Name, memory); !again {
		s.change(func(state rules.State) kv.Txn { return state.NoteReminder(caller.Name) })
		s.endWaitIfOver()
	}
	if caller.Role == wire.Office {
		s.allowCosigning()
	}
	return new(pb.Empty), nil
}

// checkAccepted compares the store with a seal. If they differ, it marks the store as rolled back, and returns an error
// that says so. Nobody can stop the replicas on its own word in this way: the seal must bear a majority's cosignatures.
func (r *replica) checkAccepted(ctx context.Context, accepted *wire.AmendedSeal) error {
	if state := r.local(); accepted.Seal.Epoch <= state.LastSealed() && state.Contradiction(&accepted.Seal) == "" {
		return nil
	}
	state, err := r.freshWhileHalted(ctx)
	if err != nil {
		return err
	}
	if err := accepted.Verify(state.Accord); err != nil {
		return rejected(err)
	}
	why := state.Contradiction(&accepted.Seal)
	if why != "" {
		return r.recordRollback(why)
	}
	if state.Accord.Includes(accepted.Seal.Version) {
		r.save(&accepted.Published)
	}
	return nil
}

// checkSettled is like checkAccepted, for the last epoch that a checker knows to be settled. The vaults have pruned that, so they would
// miss its reveals if it were audited again. Nothing proves what a checker says, so it takes two.
func (r *replica) checkSettled(ctx context.Context, checker string, settled uint64) error {
	r.settledAt.Store(checker, settled)
	if settled <= r.progress(r.local()).Settled {
		return nil
	}
	var claims []uint64 // They are read first, so that the state below has whatever made them true.
	for _, claim := range r.settledAt.Range {
		claims = append(claims, claim.(uint64))
	}
	state, err := r.freshWhileHalted(ctx)
	if err != nil || settled <= state.LastSettled() {
		return err
	}
	claims = slices.DeleteFunc(claims, func(claim uint64) bool { return claim <= state.LastSettled() })
	if len(claims) < 2 {
		return fmt.Errorf("%s alone says that epoch %d is settled", checker, settled)
	}
	return r.recordRollback(fmt.Sprintf("epoch %d was settled, and the replicas have now settled only %d", slices.Min(claims), state.LastSettled()))
}

// checkLane is like checkAccepted, for what a tap remembers of its lane.
func (r *replica) checkLane(ctx context.Context, tap string, data []byte) error {
	var known quorum.LaneSize
	if err := canon.Decode(data, known.Code); err != nil {
		return rejected(err)
	}
	id := wire.LaneID{Tap: tap, Number: known.Lane}
	// lacks reports whether a state lacks the lane, or has fewer of its records. An open lane has the given size.
	lacks := func(state rules.State, size func(wire.LaneID) uint64) bool {
		if closed, ok := state.Closed(id); ok {
			return closed.Size < known.Size
		}
		return id.Number > state.LatestLane(tap) || id.Number > 0 && size(id) < known.Size
	}
	if state := r.local(); !state.UnheardSinceColdStart(tap, r.laneSize) || !lacks(state, r.laneSize) {
		return r.lanes.Err() // Sizes read as 0 if the lanes have failed meanwhile.
	}
	state, err := r.freshWhileHalted(ctx)
	if err != nil {
		return err
	}
	highest := []wire.Head{{}}
	if state.IsOpen(id) {
		if highest, err = r.cut(ctx, []rules.Edge{{Previous: rules.HeadIn(state.Seal(state.LastSealed()), id)}}); err != nil {
			return err
		}
	}
	if !lacks(state, func(wire.LaneID) uint64 { return highest[0].Size }) || !state.UnheardSinceColdStart(tap, r.laneSize) {
		return nil
	}
	return r.recordRollback(fmt.Sprintf("%s had committed %d records of its lane %d, and the replicas lack some", tap, known.Size, known.Lane))
}

func (r *replica) recordRollback(why string) error {
	r.change(func(rules.State) kv.Txn { return rules.RecordRollback(why) })
	return errors.Join(r.lost(), r.store.Sync())
}

// awaitReminder lets cosigning begin even if the office sends no reminder. Cosigning is what publishes a seal, so after any start the
// office first has [rules.ReminderWait], even if this replica has never heard of it.
func (r *replica) awaitReminder(ctx context.Context) {
	for {
		if _, err := r.freshWhileHalted(ctx); err == nil {
			break
		}
		if !sleep.For(ctx, rules.TickEvery/2) {
			return
		}
	}
	if sleep.For(ctx, rules.ReminderWait) {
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
