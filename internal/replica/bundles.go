package replica

import (
	"context"
	"errors"
	"fmt"
	"slices"

	pb "github.com/tapseal/tapseal/core/proto/replicapb"
	"github.com/tapseal/tapseal/core/quorum"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/ledger"
	"github.com/tapseal/tapseal/internal/replica/lanes"
	"github.com/tapseal/tapseal/internal/replica/rules"
)

// A bundler gives an epoch's evidence from wherever that is now: in the store, in blobs, or in a chapter.
type bundler struct {
	*base
	history *history
	prover  *prover
	counts  *rules.VoteCountCache
}

// archivedBundle returns the bundle that an archive names.
func (b *bundler) archivedBundle(ctx context.Context, a *rules.Archive) (*evidence.Bundle, error) {
	data, err := b.history.findBundle(ctx, a, b.others())
	if errors.Is(err, lanes.ErrNoBlob) {
		return nil, fmt.Errorf(
			"the bundle of epoch %d is gone from every replica, so look for it in the office's archive: %w",
			a.Summary.Epoch, err)
	} else if err != nil {
		return nil, err
	}
	return evidence.Unpack(b.local().LedgerAccord(), slices.Concat(data...))
}

// bundleSoFar returns the signed evidence of an epoch that is not archived.
func (b *bundler) bundleSoFar(ctx context.Context, state rules.State, epoch uint64) (*evidence.Bundle, error) {
	proofs, err := b.prover.proofs(ctx, state, epoch)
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
func (b *bundler) bundle(ctx context.Context, state rules.State, epoch uint64) (*evidence.Bundle, error) {
	archive := state.Archive(epoch)
	if archive == nil && 0 < epoch && epoch <= state.LastFiled() {
		return nil, errChapter
	} else if archive == nil {
		return b.bundleSoFar(ctx, state, epoch)
	}
	bundle, err := b.archivedBundle(ctx, archive)
	if err != nil || !state.HasVotes(epoch) {
		return bundle, err
	}
	state.AddVotes(epoch, bundle.Challenges)
	bundle.Amendments = state.Amendments() // One of them may have given this replica its key.
	b.sign(bundle)
	return bundle, nil
}

// summary returns the signed summary of a published epoch, which counts every vote that this replica has saved.
func (b *bundler) summary(ctx context.Context, state rules.State, epoch uint64) (*evidence.Summary, error) {
	archive := state.Archive(epoch)
	if archive == nil && epoch <= state.LastFiled() {
		return nil, errChapter
	} else if archive == nil {
		return state.Summary(epoch, b.counts.Get(state, epoch)), nil
	}
	if !state.HasVotes(epoch) {
		return &archive.Summary, nil
	}
	bundle, err := b.bundle(ctx, state, epoch)
	if err != nil {
		return nil, err
	}
	summary := bundle.Count(state.AccordFor(&bundle.Published.Seal))
	summary.Bundle = archive.Summary.Bundle
	b.sign(summary)
	return summary, nil
}

// published returns a published seal, and the epoch's draw if it is under review, held or forgotten.
func (b *bundler) published(ctx context.Context, state rules.State, epoch uint64) (*wire.Published, *wire.Draw, error) {
	if p := state.Published(epoch); p != nil {
		draw := state.Draw(epoch)
		if archive := state.Archive(epoch); archive != nil && epoch > state.Accord.Unheld(state.LastSealed()) {
			if bundle, err := b.archivedBundle(ctx, archive); err == nil { // Most callers want only the seal.
				draw = &bundle.Draw
			}
		}
		return p, draw, nil
	}
	if epoch == 0 || epoch > state.LastArchived() {
		return nil, nil, fmt.Errorf("%w: epoch %d is not published", rules.ErrNotYet, epoch)
	}
	bundle, err := b.bundle(ctx, state, epoch)
	if err != nil {
		return nil, nil, err
	}
	return &bundle.Published, &bundle.Draw, nil
}

// failedEpochs returns a page of the summaries that have a failed verdict, among some epochs.
func (b *bundler) failedEpochs(ctx context.Context, state rules.State, in ledger.EpochRange) (*pb.Facts, error) {
	reply := factsReply(state, 0)
	for epoch := range state.MayHaveFailed(in.Skip) {
		if !in.Has(epoch) || len(reply.Facts) == quorum.MaxBatch {
			break
		}
		summary, err := b.summary(ctx, state, epoch)
		if err != nil {
			return nil, err
		}
		if summary != nil && summary.Failures() > 0 {
			reply.Facts = append(reply.Facts, wire.Marshal(summary))
		}
	}
	return reply, nil
}

// challenges returns a drawn epoch's challenges with their votes. It does not prove them, since draws wait for that work.
func (b *bundler) challenges(ctx context.Context, state rules.State, epoch uint64) ([]evidence.Challenge, error) {
	if state.Archive(epoch) == nil {
		return state.Challenges(epoch), state.CheckUnderReview(epoch)
	}
	bundle, err := b.bundle(ctx, state, epoch)
	if err != nil {
		return nil, err
	}
	return bundle.Challenges, nil
}
