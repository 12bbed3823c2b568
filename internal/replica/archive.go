package replica

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tapseal/tapseal/core/failpoint"
	pb "github.com/tapseal/tapseal/core/proto/replicapb"
	"github.com/tapseal/tapseal/core/quorum"
	"github.com/tapseal/tapseal/core/sleep"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/ledger"
	"github.com/tapseal/tapseal/internal/replica/lanes"
	"github.com/tapseal/tapseal/internal/replica/rules"
)

// When an epoch's verdicts are all in, its facts move into an evidence bundle: one file from which anybody can verify the
// verdicts. This file builds, checks and serves bundles. clean.go then deletes what is no longer needed.

// chunkSize keeps every blob and message well inside the limits, however many samples there are.
const chunkSize = 4 << 20

// archive returns the task that proposes each epoch's bundle. The bundle is stored first, and its blobs are never deleted.
// So after a failure the task proposes the same one again, unless an amendment or an ending has come.
func (r *replica) archive() task {
	var due wait
	var proposed struct {
		endings evidence.Slot // the next of its epoch
		data    []byte
		*evidence.Bundle
	}
	return func(ctx context.Context, state rules.State) error {
		for ; ; state = r.local() {
			slot, last := state.NextSlot(evidence.Archive, 0), cmp.Or(state.Archive(state.LastArchived()), new(rules.Archive))
			count, turn := r.counts.Get(state, slot.Epoch), r.turn(last.Summary.Signer)
			if turn > 0 { // The other replica needs time to make the bundle, and each of the rest to verify it.
				turn += 2*takeOver + time.Duration(count.Challenges)*time.Millisecond
			}
			if !state.MayArchive(slot.Epoch, count) || !state.HasEverySeal() || !due.isOver(slot, turn) {
				return nil
			}
			endings := state.NextSlot(evidence.Endings, slot.Epoch)
			if proposed.endings != endings || uint64(len(proposed.Amendments)) != state.AmendmentCount() {
				bundle, err := r.bundleSoFar(ctx, state, slot.Epoch)
				if err != nil {
					return err
				}
				proposed.endings, proposed.data, proposed.Bundle = endings, bundle.Pack(), bundle
			}
			failpoint.At("freeze")
			chunks, err := r.lanes.PutBlobs(ctx, lanes.Permanent, slices.Collect(slices.Chunk(proposed.data, chunkSize))...)
			if err != nil {
				return err
			}
			failpoint.At("archive")
			if err := r.decide(ctx, slot, state.ProposeArchive(proposed.Bundle, chunks)); err != nil {
				sleep.For(ctx, takeOver)
				return err
			}
			proposed.data, proposed.Bundle = nil, nil
		}
	}
}

// checkBundle checks the bundle of a proposed archive, of which this replica must have its own copy.
func (r *replica) checkBundle(ctx context.Context, state rules.State, a *rules.Archive) error {
	if err := r.awaitBlobs(ctx, lanes.Permanent, a.Chunks); err != nil {
		return err
	}
	seals := 4 + len(evidence.ReopenedBy(cmp.Or(state.Seal(a.Summary.Epoch), new(wire.Seal))))
	room := seals*wire.MaxSeal + challengeBytes*int(state.ChallengeCount(a.Summary.Epoch))
	for i, hash := range a.Chunks {
		size := r.lanes.BlobSize(lanes.Permanent, hash)
		if i+1 < len(a.Chunks) && size != chunkSize { // Tiny ones could make the certificate too large to copy.
			return errors.New("a chunk of the bundle has the wrong size")
		}
		room -= size
	}
	if room < 0 {
		return errors.New("the bundle is too large")
	}
	data, err := r.joinBlobs(ctx, a)
	if err != nil {
		return fmt.Errorf("%w: %w", errLacksData, err)
	}
	return state.CheckBundle(a, slices.Concat(data...))
}

// challengeBytes is more than one challenge takes in a bundle. It bounds the memory that a proposal can take.
const challengeBytes = 8 << 10

// archived returns the encoded bundle of an archive.
func (r *replica) archived(ctx context.Context, a *rules.Archive) ([]byte, error) {
	data, err := r.findBundle(ctx, a, r.others())
	if errors.Is(err, lanes.ErrNoBlob) {
		return nil, fmt.Errorf(
			"the bundle of epoch %d is gone from every replica, so look for it in the office's archive: %w",
			a.Summary.Epoch, err)
	}
	return slices.Concat(data...), err
}

func (r *replica) archivedBundle(ctx context.Context, a *rules.Archive) (*evidence.Bundle, error) {
	data, err := r.archived(ctx, a)
	if err != nil {
		return nil, err
	}
	return evidence.Unpack(r.local().LedgerAccord(), data)
}

// bundleSoFar returns the signed evidence of an epoch that is not archived.
func (r *replica) bundleSoFar(ctx context.Context, state rules.State, epoch uint64) (*evidence.Bundle, error) {
	proofs, err := r.proofs(ctx, state, epoch)
	if err == nil {
		err = state.CheckHasReopened(state.Seal(epoch))
	}
	if err != nil {
		return nil, err
	}
	return state.Bundle(epoch, proofs), nil
}

// bundle returns a drawn epoch's bundle, with every vote that this replica has saved. Until the epoch is archived, this is the
// evidence so far. After that it is the archived bundle, with any votes that came too late for it.
func (r *replica) bundle(ctx context.Context, state rules.State, epoch uint64) (*evidence.Bundle, error) {
	archive := state.Archive(epoch)
	if archive == nil && 0 < epoch && epoch <= state.LastFiled() {
		return nil, errChapter
	} else if archive == nil {
		return r.bundleSoFar(ctx, state, epoch)
	}
	bundle, err := r.archivedBundle(ctx, archive)
	if err != nil || !state.HasVotes(epoch) {
		return bundle, err
	}
	state.AddVotes(epoch, bundle.Challenges)
	bundle.Amendments = state.Amendments() // One of them may have given this replica its key.
	r.sign(bundle)
	return bundle, nil
}

// summary returns the signed summary of a published epoch, which counts every vote that this replica has saved.
func (r *replica) summary(ctx context.Context, state rules.State, epoch uint64) (*evidence.Summary, error) {
	archive := state.Archive(epoch)
	if archive == nil && epoch <= state.LastFiled() {
		return nil, errChapter
	} else if archive == nil {
		return state.Summary(epoch, r.counts.Get(state, epoch)), nil
	}
	if !state.HasVotes(epoch) {
		return &archive.Summary, nil
	}
	bundle, err := r.bundle(ctx, state, epoch)
	if err != nil {
		return nil, err
	}
	summary := bundle.Count(state.AccordFor(&bundle.Published.Seal))
	summary.Bundle = archive.Summary.Bundle
	r.sign(summary)
	return summary, nil
}

// published returns a published seal, and the epoch's draw if it is under review, held or forgotten.
func (r *replica) published(ctx context.Context, state rules.State, epoch uint64) (*wire.Published, *wire.Draw, error) {
	if p := state.Published(epoch); p != nil {
		draw := state.Draw(epoch)
		if archive := state.Archive(epoch); archive != nil && epoch > state.Accord.Unheld(state.LastSealed()) {
			if bundle, err := r.archivedBundle(ctx, archive); err == nil { // Most callers want only the seal.
				draw = &bundle.Draw
			}
		}
		return p, draw, nil
	}
	if epoch == 0 || epoch > state.LastArchived() {
		return nil, nil, fmt.Errorf("%w: epoch %d is not published", rules.ErrNotYet, epoch)
	}
	bundle, err := r.bundle(ctx, state, epoch)
	if err != nil {
		return nil, nil, err
	}
	return &bundle.Published, &bundle.Draw, nil
}

// failedEpochs returns a page of the summaries that have a failed verdict, among some epochs.
func (r *replica) failedEpochs(ctx context.Context, state rules.State, in ledger.EpochRange) (*pb.Facts, error) {
	reply := factsReply(state, 0)
	for epoch := range state.MayHaveFailed(in.Skip) {
		if !in.Has(epoch) || len(reply.Facts) == quorum.MaxBatch {
			break
		}
		summary, err := r.summary(ctx, state, epoch)
		if err != nil {
			return nil, err
		}
		if summary != nil && summary.Failures() > 0 {
			reply.Facts = append(reply.Facts, wire.Marshal(summary))
		}
	}
	return reply, nil
}
