package replica

import (
	"context"
	"crypto/sha256"
	"fmt"

	"github.com/tapseal/tapseal/audit"
	"github.com/tapseal/tapseal/internal/failpoint"
	"github.com/tapseal/tapseal/internal/ledger"
	"github.com/tapseal/tapseal/internal/replica/lanes"
	"github.com/tapseal/tapseal/internal/replica/rules"
)

// When an epoch's verdicts are all in, the epoch is frozen, and its facts move out of the ledger into an evidence
// bundle: one file from which anybody can verify the verdicts. This file builds, stores and serves bundles.
// clean.go then deletes what is no longer needed. rules/archive.go has the steps and their conditions.

// archive is the coordinator's task that takes frozen epochs out of the ledger. The bundle is stored before
// the facts are deleted, so a crash in between leaves the epoch frozen, and the next round archives it again.
func (r *replica) archive(ctx context.Context, state rules.State) error {
	for epoch := state.LastArchived() + 1; epoch <= state.LastFrozen(); epoch++ {
		bundle, err := r.assemble(ctx, state, epoch, state.Bundle)
		if err != nil {
			return err
		}
		// The bundle is about to be the only copy of the epoch's facts, so check it first.
		if err := bundle.Verify(state.Accord); err != nil {
			return fmt.Errorf("the bundle of epoch %d: %w", epoch, err)
		}
		data := audit.Marshal(bundle)
		stored, err := r.putChunks(ctx, lanes.Permanent, data)
		if err != nil {
			return err
		}
		failpoint.At("archive")
		if err := r.commit(ctx, state.Archive(epoch, sha256.Sum256(data), stored)); err != nil {
			return err
		}
	}
	return r.commit(ctx, state.Forget()...)
}

// assemble builds the bundle of a drawn epoch whose facts are still in the ledger. build is [rules.State.Bundle] or
// [rules.State.SavedBundle].
func (r *replica) assemble(ctx context.Context, state rules.State, epoch uint64, build func(uint64, []audit.Proof) *audit.Bundle) (*audit.Bundle, error) {
	if state.CosignedSeal(epoch) == nil || state.Draw(epoch) == nil {
		return nil, rules.Erased(epoch)
	}
	data, err := r.proofs(ctx, state, epoch)
	if err != nil {
		return nil, err
	}
	proofs, err := ledger.ParseProofs(data)
	if err != nil {
		return nil, err
	}
	return build(epoch, proofs), nil
}

// archivedBundle reads a bundle from its blobs, and returns it with its encoding. It does not verify it.
func (r *replica) archivedBundle(ctx context.Context, epoch uint64, stored rules.Chunks) (*audit.Bundle, []byte, error) {
	data, err := r.getChunks(ctx, lanes.Permanent, stored)
	if err != nil {
		return nil, nil, err
	}
	bundle := new(audit.Bundle)
	if audit.Unmarshal(data, bundle) != nil || bundle.Published.Seal.Epoch != epoch {
		return nil, nil, fmt.Errorf("what was archived for epoch %d is not its bundle; see \"A lying replica\" in docs/runbook.md", epoch)
	}
	return bundle, data, nil
}

// bundle returns the encoded bundle of a drawn epoch, with every vote that this replica has saved. Until the epoch is
// archived, this is the evidence so far. After that it is the archived bundle, unless a liar left votes out of that.
func (r *replica) bundle(ctx context.Context, state rules.State, epoch uint64) ([]byte, error) {
	if epoch == 0 || epoch > state.LastDrawn() {
		return nil, fmt.Errorf("%w: epoch %d is not drawn", rules.ErrNotYet, epoch)
	}
	stored, archived := state.BundleChunks(epoch)
	if !archived {
		bundle, err := r.assemble(ctx, state, epoch, state.SavedBundle)
		if err != nil {
			return nil, err
		}
		return audit.Marshal(bundle), nil
	}
	bundle, data, err := r.archivedBundle(ctx, epoch, stored)
	if err != nil || !state.AddSaved(epoch, bundle.Challenges) {
		return data, err
	}
	bundle.Amendments = state.Accord.Amendments() // One of them may have given this replica its key.
	r.sign(bundle)
	return audit.Marshal(bundle), nil
}

// summary returns the encoded summary of a published epoch, which counts every vote that this replica has saved.
func (r *replica) summary(ctx context.Context, state rules.State, epoch uint64) ([]byte, error) {
	if _, summed := state.ArchivedSummary(epoch); !summed && state.CosignedSeal(epoch) == nil {
		return nil, rules.Erased(epoch)
	}
	stored, archived := state.BundleChunks(epoch)
	if !archived || !state.HasSavedVotes(epoch) {
		return state.SignedSummary(epoch, &r.savedCounts), nil
	}
	bundle, _, err := r.archivedBundle(ctx, epoch, stored)
	if err != nil {
		return nil, err
	}
	state.AddSaved(epoch, bundle.Challenges)
	if len(bundle.Challenges) < int(state.VotedChallenges(epoch)) {
		return nil, fmt.Errorf("the archived bundle of epoch %d lacks challenges that have votes", epoch)
	}
	return state.Recounted(epoch, bundle), nil
}

// published returns a published seal, and the epoch's draw if it has one.
// It reads both from the bundle if the seal has left the ledger.
func (r *replica) published(ctx context.Context, state rules.State, epoch uint64) (*audit.Published, *audit.Draw, error) {
	if epoch == 0 || epoch > state.LastPublished() {
		return nil, nil, fmt.Errorf("%w: epoch %d is not published", rules.ErrNotYet, epoch)
	}
	if p := state.CosignedSeal(epoch); p != nil {
		return p, state.Draw(epoch), nil
	}
	data, err := r.bundle(ctx, state, epoch)
	if err != nil {
		return nil, nil, err
	}
	bundle := new(audit.Bundle)
	return &bundle.Published, &bundle.Draw, audit.Unmarshal(data, bundle)
}
