package replica

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tapseal/tapseal/core/failpoint"
	pb "github.com/tapseal/tapseal/core/proto/replicapb"
	"github.com/tapseal/tapseal/core/sleep"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/replica/kv"
	"github.com/tapseal/tapseal/internal/replica/lanes"
	"github.com/tapseal/tapseal/internal/replica/ledgertime"
	"github.com/tapseal/tapseal/internal/replica/rules"
)

// A revealer settles each epoch's challenges. It gets certificates for the taps' openings, and for misses once a
// deadline has passed. rules/reveals.go explains the batches, and rules/deadline.go the deadlines.
type revealer struct {
	*base
	copier  *copier
	decider *decider
	losses  *losses
	counts  *rules.VoteCountCache

	revealing  [8]sleep.Mutex // by epoch
	stopwatch  rules.Stopwatch
	stalled    atomic.Uint64 // the epoch whose late reveals have stopped service, or 0
	timeStands atomic.Bool   // ledger time has stood still for so long that service is stopped
}

func (r *revealer) start(t *tasks) {
	t.repeat("keeping notes", rules.TickEvery, r.keepNotes)
	t.repeat("watching ledger time", rules.TickEvery, r.watchTime())
	t.repeat("enforcing deadlines", rules.TickEvery, r.enforceDeadlines())
}

// checkKeepingUp returns an error while reveals are so late that service must stop, or no deadline can run.
func (r *revealer) checkKeepingUp() error {
	if r.timeStands.Load() {
		return errors.New("ledger time stands still, so no deadline can run: check that a majority of the replicas have room, and all reach each other")
	}
	if epoch := r.stalled.Load(); epoch > 0 {
		return fmt.Errorf("the reveals of epoch %d are overdue: see to the vaults", epoch)
	}
	return nil
}

// writeGrace is how long a replica goes on with a tap's openings after the tap has hung up. They would otherwise take room,
// and never be judged.
const writeGrace = 5 * time.Second

// reveal decides on a tap's reveals, which must be of one epoch, and returns a result for each.
//
// A majority holds each opening before a batch names it. The batch's certificate is the commit point. A crash before it
// leaves only blobs, and the tap offers the openings again.
func (r *revealer) reveal(caller context.Context, tap string, req *pb.Submission) ([]error, error) {
	ctx, cancel := context.WithCancel(context.WithoutCancel(caller))
	defer cancel()
	defer context.AfterFunc(caller, func() { time.AfterFunc(writeGrace, cancel) })()
	reveals, blobs := make([]wire.Reveal, len(req.Facts)), map[wire.Hash][]byte{}
	for i, data := range req.Facts {
		if wire.Unmarshal(data, &reveals[i]) != nil || reveals[i].Epoch != reveals[0].Epoch {
			return nil, rejected(errors.New("a tap may submit reveals of one epoch"))
		}
	}
	for _, blob := range req.Blobs {
		blobs[sha256.Sum256(blob)] = blob
	}
	// Vaults may hand one opening to many taps, each of which encrypts it to a different blob. Taking an epoch's calls one at a time
	// keeps this replica from storing more than one of those.
	epoch := reveals[0].Epoch
	turn := &r.revealing[epoch%uint64(len(r.revealing))]
	turn.Lock()
	defer turn.Unlock()
	if r.losses.has(epoch) {
		if err := r.restoreOpenings(ctx, epoch, reveals, blobs); err != nil {
			return nil, err
		}
	}
	results := make([]error, len(reveals))
	before := r.local()
	verifyEach(len(reveals), func(i int) {
		if before.Reveal(epoch, reveals[i].Index) == nil { // Otherwise it goes into no batch.
			results[i] = reveals[i].Verify(before.Accord)
		}
	})
	for stored, singly := false, false; ; {
		var batch evidence.Batch
		state, named := r.local(), map[wire.Hash][]byte{}
		for i, reveal := range reveals {
			results[i] = cmp.Or(results[i], state.AdmitReveal(tap, &reveal, blobs[reveal.Blob]))
			if results[i] == nil && state.Reveal(epoch, reveal.Index) == nil {
				batch = append(batch, reveal)
			}
		}
		if len(batch) == 0 {
			return results, r.copier.spread(ctx, state)
		}
		slices.SortStableFunc(batch, func(x, y wire.Reveal) int { return cmp.Compare(x.Index, y.Index) })
		batch = slices.CompactFunc(batch, func(x, y wire.Reveal) bool { return x.Index == y.Index })
		if first := batch[0].Blob; singly {
			batch = slices.DeleteFunc(batch, func(reveal wire.Reveal) bool { return reveal.Blob != first })
		}
		for _, reveal := range batch {
			named[reveal.Blob] = blobs[reveal.Blob]
		}
		if !stored {
			err := r.putOpenings(ctx, epoch, slices.Collect(maps.Values(named)))
			if errors.Is(err, lanes.ErrFull) && len(named) > 1 { // The tap would offer the same again, and they may never fit together.
				singly = true
				continue
			} else if err != nil {
				return nil, err
			}
			stored = !singly
		}
		failpoint.At("admit")
		if err := r.decider.decide(ctx, state.NextSlot(evidence.Reveals, epoch), batch.Marshal()); err != nil {
			return nil, err
		}
	}
}

// putOpenings stores an epoch's openings on a majority. If there is no room, it notes that, so that the vaults are not called late.
func (r *revealer) putOpenings(ctx context.Context, epoch uint64, blobs [][]byte) error {
	err := r.lanes.Writable(ctx, epoch) // Otherwise a minority that has room would fill up with blobs that no reveal names.
	if err == nil {
		_, err = r.lanes.PutBlobs(ctx, epoch, blobs...)
	}
	if errors.Is(err, lanes.ErrFull) {
		r.change(func(state rules.State) kv.Txn { return state.NoteNoRoom(epoch) })
	}
	return err
}

// keepNotes is the task that brings this replica's notes of the time up to date, and decides whether overdue reveals must stop
// service. It leaves that answer in r.stalled, so that a tap's append need only read that.
func (r *revealer) keepNotes(_ context.Context, state rules.State) error {
	// As a disk fills, it refuses the openings of every epoch but the oldest, and then those too.
	for epoch := state.LastArchived() + 1; epoch <= state.LastArchived()+2; epoch++ {
		if errors.Is(r.lanes.HasRoom(epoch), lanes.ErrFull) {
			r.change(func(state rules.State) kv.Txn { return state.NoteNoRoom(epoch) })
			break
		}
	}
	if r.lanes.Crowded() { // The vaults keep the text meanwhile.
		r.change(func(state rules.State) kv.Txn { return state.NoteNoRoom(state.LastDrawn() + 1) })
	}
	verdicts := state.NoteVerdicts(r.counts) // Counting is slow, so it is done before the store is locked.
	r.change(func(rules.State) kv.Txn { return verdicts }, rules.State.Date, rules.State.BackdateSeal, rules.State.NoteQueued, r.stopwatch.SavePutOff)
	state = r.local()
	r.stopwatch.Follow(state)
	r.stalled.Store(state.StalledEpoch())
	return nil
}

// watchTime returns the task that stops service once ledger time has stood still for the policy's Overdue. Records and seals need no
// ledger time, but every deadline does, and so does every other rule that stops service when the audit is held up.
//
// It counts its own rounds, and not the time, so that a replica which wakes from a pause is not stopped before it has heard the others.
func (r *revealer) watchTime() task {
	var last, stood time.Duration
	return func(_ context.Context, state rules.State) error {
		stood += rules.TickEvery
		if now := r.clock.Now(); now != last {
			last, stood = now, 0
		}
		r.timeStands.Store(stood > max(state.OpenPolicy().Overdue.Duration, ledgertime.Stall))
		return nil
	}
}

// enforceDeadlines returns the task that signs this replica's lapses, and proposes the misses that a majority's lapses make.
func (r *revealer) enforceDeadlines() task {
	var due wait
	return func(ctx context.Context, state rules.State) error {
		if len(r.stopwatch.Lapsed(state)) == 0 {
			return nil
		}
		if _, err := r.copier.fresh(ctx); err != nil { // This replica may have missed an opening.
			return err
		}
		state = r.local()
		r.stopwatch.Follow(state)
		epochs := r.stopwatch.Lapsed(state)
		for _, epoch := range epochs {
			if err := r.saveOwn(state.SignLapses(epoch, r.self.Name)...); err != nil {
				return err
			}
		}
		turn := r.decider.turn(lastSealer(state))
		if len(epochs) == 0 || !due.isOver(evidence.Slot{Matter: evidence.Reveals, Epoch: epochs[0]}, turn) {
			return r.copier.spread(ctx, r.local())
		}
		for _, epoch := range epochs {
			for {
				state = r.local()
				misses := state.Misses(epoch)
				if len(misses) == 0 {
					break
				}
				if err := r.decider.decide(ctx, state.NextSlot(evidence.Reveals, epoch), misses.Marshal()); err != nil {
					return err
				}
			}
			if state.Unrevealed(epoch) > 0 { // No epoch is missed before an earlier one.
				break
			}
		}
		return r.copier.spread(ctx, state)
	}
}

// restoreOpenings stores again those of a tap's blobs that an epoch's reveals name, and that this replica lacks.
func (r *revealer) restoreOpenings(
	ctx context.Context, epoch uint64, reveals []wire.Reveal, blobs map[wire.Hash][]byte,
) error {
	state, lacking := r.local(), map[wire.Hash][]byte{}
	for _, offered := range reveals {
		if held := state.Reveal(epoch, offered.Index); held != nil && blobs[held.Blob] != nil && r.lanes.BlobSize(epoch, held.Blob) == 0 {
			lacking[held.Blob] = blobs[held.Blob]
		}
	}
	if len(lacking) == 0 {
		return nil
	}
	_, err := r.lanes.PutBlobs(ctx, epoch, slices.Collect(maps.Values(lacking))...)
	return err
}
