package replica

import (
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"slices"

	"github.com/tapseal/tapseal/audit"
	"github.com/tapseal/tapseal/core/failpoint"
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
		p, d := state.CosignedSeal(epoch), state.Draw(epoch)
		if p == nil || d == nil {
			return fmt.Errorf(`a replica has erased the draw of epoch %d, or its seal, from the ledger; see "A lying replica" in docs/operate/replicas.md`, epoch)
		}
		proofs, err := r.checkedProofs(ctx, state, p, d)
		if err != nil {
			return err
		}
		bundle := state.Bundle(epoch, proofs)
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

// checkedProofs returns the proofs of a draw's samples. It makes them again from the lanes, unless the ledger
// names blobs that hold the right ones.
func (r *replica) checkedProofs(ctx context.Context, state rules.State, p *audit.Published, d *audit.Draw) ([]audit.Proof, error) {
	picked, err := d.Samples(state.Accord, &p.Seal)
	if err != nil {
		return nil, err
	}
	data, _ := r.proofs(ctx, state, d.Epoch)
	proofs, _ := ledger.ParseProofs(data)
	if slices.EqualFunc(proofs, picked, func(proof audit.Proof, s audit.Sample) bool { return proof.Check(&p.Seal, s) == nil }) {
		return proofs, nil
	}
	return r.prove(ctx, &p.Seal, picked)
}

// archivedBundle reads a bundle from its blobs, and returns it with its encoding. It does not verify it, and it works while
// this replica's lanes are catching up.
func (r *replica) archivedBundle(ctx context.Context, epoch uint64, stored rules.Chunks) (*audit.Bundle, []byte, error) {
	var data []byte
	for _, hash := range stored {
		chunk, err := r.lanes.PermanentBlob(ctx, hash)
		if err != nil {
			return nil, nil, err
		}
		data = append(data, chunk...)
	}
	bundle := new(audit.Bundle)
	if audit.Unmarshal(data, bundle) != nil || bundle.Published.Seal.Epoch != epoch {
		return nil, nil, fmt.Errorf("what was archived for epoch %d is not its bundle; see \"A lying replica\" in docs/operate/replicas.md", epoch)
	}
	return bundle, data, nil
}

// verifiedArchive checks that the bundle which the ledger names for an epoch has a verdict for every challenge, and returns
// it with this replica's own summary. It saves an exhibit if the ledger's summary miscounts the verdicts.
func (r *replica) verifiedArchive(ctx context.Context, state rules.State, epoch uint64) (*rules.Archive, error) {
	if kept := state.KeptArchive(epoch); kept != nil {
		return kept, nil
	}
	r.evidence.verifying.Lock()
	defer r.evidence.verifying.Unlock()
	if verified, ok := r.evidence.verified.Load(epoch); ok {
		return verified.(*rules.Archive), nil
	}
	listed := state.ListedArchive(epoch)
	if listed == nil {
		return nil, fmt.Errorf("%w: epoch %d is not archived", rules.ErrNotYet, epoch)
	}
	bundle, data, err := r.archivedBundle(ctx, epoch, listed.Chunks)
	if err != nil {
		return nil, err
	}
	if err := bundle.Verify(state.Accord); err != nil {
		return nil, err
	}
	if err := r.saveExhibit(state.MiscountExhibit(bundle)); err != nil {
		return nil, err
	}
	verified := &rules.Archive{Summary: r.summarize(state, bundle, data), Chunks: listed.Chunks}
	if state.HasSavedVotes(epoch) { // Otherwise nothing would ever remove it.
		r.evidence.verified.Store(epoch, verified)
	}
	return verified, nil
}

// summarize returns this replica's encoded summary of a bundle. data is the encoding that was archived.
func (r *replica) summarize(state rules.State, bundle *audit.Bundle, data []byte) []byte {
	summary := bundle.Count(state.Accord)
	summary.Bundle = sha256.Sum256(data)
	r.sign(summary)
	return audit.Marshal(summary)
}

// archiveOf returns an epoch's archive, or nil if the saved evidence is all that this replica can show. It takes the ledger's word
// only for an epoch that was archived before this replica knew of it, as after the loss of its disk.
func (r *replica) archiveOf(ctx context.Context, state rules.State, epoch uint64) *rules.Archive {
	p, d := state.SavedSeal(epoch)
	if !state.HasSavedVotes(epoch) && (p == nil || epoch <= r.proved.Load().Archived) {
		return cmp.Or(state.KeptArchive(epoch), state.ListedArchive(epoch))
	}
	verified, _ := r.verifiedArchive(ctx, state, epoch) // The task cleanDisk reports a failure.
	if verified != nil && d != nil && !r.holds(verified) {
		return nil // A liar may have the only copy of the bundle.
	}
	return verified
}

// holds reports whether this replica has its own copy of an archived bundle.
func (r *replica) holds(a *rules.Archive) bool {
	return !slices.ContainsFunc(a.Chunks, func(chunk audit.Hash) bool { return r.lanes.BlobSize(lanes.Permanent, chunk) == 0 })
}

// bundle returns the encoded bundle of a drawn epoch, with every vote that this replica has saved. Until the epoch is
// archived, this is the evidence so far. After that it is the archived bundle, unless a liar left votes out of that.
func (r *replica) bundle(ctx context.Context, state rules.State, epoch uint64) ([]byte, error) {
	archive := r.archiveOf(ctx, state, epoch)
	if archive == nil {
		p, d := state.SavedSeal(epoch)
		if d == nil {
			return nil, fmt.Errorf("%w: epoch %d is not drawn", rules.ErrNotYet, epoch)
		}
		proofs, err := r.checkedProofs(ctx, state, p, d)
		if err != nil {
			return nil, err
		}
		if bundle := state.SavedBundle(epoch, proofs); bundle != nil {
			return audit.Marshal(bundle), nil
		}
		return nil, fmt.Errorf("this replica lacks the seal of epoch %d", epoch-1)
	}
	bundle, data, err := r.archivedBundle(ctx, epoch, archive.Chunks)
	if err != nil || !state.AddSaved(epoch, bundle.Challenges) {
		return data, err
	}
	bundle.Amendments = state.Accord.Amendments() // One of them may have given this replica its key.
	r.sign(bundle)
	return audit.Marshal(bundle), nil
}

// summary returns the encoded summary of a published epoch, which counts every vote that this replica has saved.
func (r *replica) summary(ctx context.Context, state rules.State, epoch uint64) ([]byte, error) {
	archive := r.archiveOf(ctx, state, epoch)
	if archive == nil {
		if summary := state.SavedSummary(epoch, &r.savedCounts); summary != nil {
			return audit.Marshal(summary), nil
		}
		return nil, fmt.Errorf("this replica lacks the seal of epoch %d", epoch)
	}
	if !state.HasSavedVotes(epoch) {
		return archive.Summary, nil
	}
	bundle, data, err := r.archivedBundle(ctx, epoch, archive.Chunks)
	if err != nil || !state.AddSaved(epoch, bundle.Challenges) {
		return archive.Summary, err
	}
	return r.summarize(state, bundle, data), nil
}

// published returns a published seal, and the epoch's draw if it has one.
// It reads both from the bundle if the seal is in neither the saved evidence nor the ledger.
func (r *replica) published(ctx context.Context, state rules.State, epoch uint64) (*audit.Published, *audit.Draw, error) {
	if p, d := state.SavedSeal(epoch); p != nil {
		return p, d, nil
	}
	if epoch == 0 || epoch > state.LastSavedSeal() && epoch > state.LastPublished() {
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
