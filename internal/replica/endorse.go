package replica

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tapseal/tapseal/core/sleep"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/replica/kv"
	"github.com/tapseal/tapseal/internal/replica/lanes"
	"github.com/tapseal/tapseal/internal/replica/rules"
)

// This file checks a proposal before a replica endorses it. The rules check the value, and say what data it rests on.

// errLacksData marks a failure to fetch, read or store what a proposal names. Unlike other refusals, it says nothing against the proposer.
var errLacksData = errors.New("this replica cannot get or hold the data")

// endorse checks a proposal, and makes sure that this replica holds the data behind it.
func (d *decider) endorse(ctx context.Context, proposer string, request []byte) (wire.Fact, error) {
	f := new(evidence.Certificate)
	if err := wire.Unmarshal(request, f); err != nil {
		return nil, err
	}
	if err := d.guard.checkMayDecide(d.local(), f.Slot, f.Value); err != nil {
		return nil, err
	}
	e := (&evidence.Certificate{Slot: f.Slot, Value: f.Value}).Endorsement()
	// The second pass need not check all again. One entry for each proposer and matter is enough for that.
	memo := fmt.Sprint(proposer, f.Slot.Matter)
	if last, _ := d.endorsed.Load(memo); last != *e {
		if err := d.checkProposal(ctx, f); err != nil {
			if ctx.Err() == nil && !errors.Is(err, rules.ErrDecided) && !errors.Is(err, rules.ErrNotYet) {
				d.refusals.Do(func() {
					if errors.Is(err, errLacksData) {
						d.self.Log.Warn("cannot check a proposal, which is no fault of its proposer", "slot", f.Slot, "reason", err)
					} else {
						d.self.Log.Warn("refusing to endorse a proposal", "by", proposer, "slot", f.Slot, "reason", err)
					}
				})
			}
			return nil, err
		}
		d.endorsed.Store(memo, *e)
	}
	d.sign(e)
	return e, nil
}

func (d *decider) checkProposal(ctx context.Context, f *evidence.Certificate) error {
	state := d.local()
	data, err := state.CheckProposal(f.Slot, f.Value)
	switch {
	case err != nil:
		return err
	case data.Seal != nil:
		if err := d.holdRecords(ctx, data.Seal, state.Seal(data.Seal.Epoch-1)); err != nil {
			return err
		}
		d.change(func(state rules.State) (change kv.Txn) {
			change, err = state.NoteEndorsing(data.Seal)
			return change
		})
		return err
	case data.Archive != nil:
		return d.checkBundle(ctx, state, data.Archive)
	}
	return d.holdOpenings(ctx, f.Slot.Epoch, data.Openings)
}

// holdRecords returns nil once this replica has synced every record that seal covers, and has checked that they extend
// those under previous.
func (d *decider) holdRecords(ctx context.Context, seal, previous *wire.Seal) error {
	var heads, before []wire.Head
	for _, e := range seal.Cut {
		heads, before = append(heads, e.Head), append(before, rules.HeadIn(previous, e.Head.Lane))
	}
	if err := d.lanes.Hold(ctx, heads, before); err != nil {
		return fmt.Errorf("%w: %w", errLacksData, err)
	}
	return nil
}

// holdOpenings returns nil if this replica has some of an epoch's openings, and will keep them at least until their slot is decided.
func (d *decider) holdOpenings(ctx context.Context, epoch uint64, hashes []wire.Hash) error {
	d.doomed.lift(hashes)
	if err := d.awaitBlobs(ctx, epoch, hashes); err != nil {
		return err
	}
	if slices.ContainsFunc(hashes, func(hash wire.Hash) bool {
		return d.lanes.BlobSize(epoch, hash) > d.self.Accord().MaxOpening()
	}) {
		return errors.New("a blob is larger than any opening")
	}
	return nil
}

// checkBundle checks the bundle of a proposed archive, of which this replica must have its own copy.
func (d *decider) checkBundle(ctx context.Context, state rules.State, a *rules.Archive) error {
	if err := d.awaitBlobs(ctx, lanes.Permanent, a.Chunks); err != nil {
		return err
	}
	seals := 4 + len(evidence.ReopenedBy(cmp.Or(state.Seal(a.Summary.Epoch), new(wire.Seal))))
	room := seals*wire.MaxSeal + challengeBytes*int(state.ChallengeCount(a.Summary.Epoch))
	for i, hash := range a.Chunks {
		size := d.lanes.BlobSize(lanes.Permanent, hash)
		if i+1 < len(a.Chunks) && size != chunkSize { // Tiny ones could make the certificate too large to copy.
			return errors.New("a chunk of the bundle has the wrong size")
		}
		room -= size
	}
	if room < 0 {
		return errors.New("the bundle is too large")
	}
	data, err := d.joinBlobs(ctx, a)
	if err != nil {
		return fmt.Errorf("%w: %w", errLacksData, err)
	}
	return state.CheckBundle(a, slices.Concat(data...))
}

// challengeBytes is more than one challenge takes in a bundle. It bounds the memory that a proposal can take.
const challengeBytes = 8 << 10

// awaitBlobs returns nil once this replica has its own copy of each of some blobs. The proposer waited only for a majority to store
// them, so they may still be on their way.
func (d *decider) awaitBlobs(ctx context.Context, epoch uint64, hashes []wire.Hash) error {
	for giveUp := time.Now().Add(time.Second); ; {
		if !slices.ContainsFunc(hashes, func(hash wire.Hash) bool { return d.lanes.BlobSize(epoch, hash) == 0 }) {
			return nil
		}
		if time.Now().After(giveUp) || !sleep.For(ctx, 10*time.Millisecond) {
			return fmt.Errorf("%w: this replica lacks a blob that the proposal names", rules.ErrNotYet)
		}
	}
}
