package replica

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/tapseal/tapseal/audit"
	"github.com/tapseal/tapseal/core/failpoint"
	"github.com/tapseal/tapseal/internal/ledger"
	"github.com/tapseal/tapseal/internal/replica/rules"
)

// This file handles the draw of an epoch's samples, of which the office sends one half and any checker the other. For each sample the replica finds the lane's record that
// it falls in, with a Merkle proof that the seal includes that record. These proofs tell the vaults what to open. They
// are too large for the ledger, so they are stored as blobs. rules/draw.go decides when a draw is allowed.

// errNoCheckersProof is of no known kind, so the office goes on to ask the other replicas.
var errNoCheckersProof = errors.New("no checker has sent its half of the draw: at least one must be running, and reach the replicas")

// holdCheckersProof keeps the checkers' half of the next draw until the office sends its own. It is only in memory, because
// the checkers send it again until the epoch is drawn.
func (r *replica) holdCheckersProof(state rules.State, d *audit.Draw) error {
	if d.Epoch != state.LastDrawn()+1 || d.Epoch > state.LastPublished() {
		return fmt.Errorf("%w: epoch %d is not the next to be drawn", rules.ErrNotYet, d.Epoch)
	}
	if d.Root != state.Seal(d.Epoch).Root() {
		return rejected(fmt.Errorf("the draw is not for the root of epoch %d", d.Epoch))
	}
	if err := d.VerifyCheckers(state.Accord); err != nil {
		return rejected(err)
	}
	r.checkersDraw.Store(d)
	return nil
}

// addCheckersProof completes the office's half of a draw. It leaves an epoch that cannot be drawn for the rules to refuse.
func (r *replica) addCheckersProof(state rules.State, d *audit.Draw) error {
	half := cmp.Or(state.Draw(d.Epoch), r.checkersDraw.Load())
	if half != nil && half.Epoch == d.Epoch {
		d.Checkers = half.Checkers
	} else if d.Epoch == state.LastDrawn()+1 && d.Epoch <= state.LastPublished() && d.Checkers == (audit.VRFProof{}) {
		return errNoCheckersProof
	}
	return nil
}

// draw writes the office's draw unless the epoch has one already, and returns the draw that the ledger holds.
//
// The proofs are stored first, so that no deadline runs while a vault cannot learn what to open. Writing the
// draw is the commit point. A crash before it leaves only the proofs' blobs, which the retry stores again.
func (r *replica) draw(ctx context.Context, state rules.State, d *audit.Draw) (*audit.Draw, error) {
	if err := r.addCheckersProof(state, d); err != nil {
		return nil, err
	}
	picked, err := state.AdmitDraw(d)
	if err != nil {
		return nil, err
	}
	if held := state.Draw(d.Epoch); held != nil {
		return held, nil
	}
	proofs, err := r.prove(ctx, state.Seal(d.Epoch), picked)
	if err != nil {
		return nil, err
	}
	stored, err := r.putChunks(ctx, d.Epoch, ledger.MarshalProofs(proofs))
	if err != nil {
		return nil, err
	}
	// The draw holds the present ledger time, so its transaction fails if ledger time advances first. Try again until
	// the ledger has a draw.
	for {
		state = r.local()
		if held := state.Draw(d.Epoch); held != nil {
			return held, nil
		}
		if d.Epoch <= state.LastFrozen() {
			return nil, rules.ErrFrozen
		}
		failpoint.At("draw")
		if err := r.commit(ctx, state.RecordDraw(*d, picked, stored)); err != nil {
			return nil, err
		}
	}
}

// prove finds the record that holds each sample, with its proof of inclusion in the seal.
func (r *replica) prove(ctx context.Context, s *audit.Seal, picked []audit.Sample) ([]audit.Proof, error) {
	proofs := make([]audit.Proof, len(picked))
	g, ctx := errgroup.WithContext(ctx)
	g.SetLimit(readers())
	for i, sample := range picked {
		g.Go(func() (err error) {
			defer r.haltOnPanic(&err)
			if proofs[i], err = r.lanes.Find(ctx, s.Entry(sample.Lane).Head, sample.By, sample.Position); err != nil {
				return fmt.Errorf("proving challenge %d: %w", i, err)
			}
			return proofs[i].Check(s, sample)
		})
	}
	return proofs, g.Wait()
}

// readers is how many records one call reads at once.
func readers() int { return min(2*runtime.GOMAXPROCS(0), 16) }

// chunkSize keeps every blob and message well inside the limits, however many samples there are.
const chunkSize = 4 << 20

// putChunks splits data into chunks, and stores each on a majority as a blob of an epoch. The blobs are deleted when
// that epoch is archived, unless epoch is lanes.Permanent.
func (r *replica) putChunks(ctx context.Context, epoch uint64, data []byte) (stored rules.Chunks, _ error) {
	for chunk := range slices.Chunk(data, chunkSize) {
		hashes, err := r.lanes.PutBlobs(ctx, epoch, chunk)
		if err != nil {
			return nil, err
		}
		stored = append(stored, hashes...)
	}
	return stored, nil
}

// getChunks reads what putChunks stored.
func (r *replica) getChunks(ctx context.Context, epoch uint64, stored rules.Chunks) (data []byte, _ error) {
	for _, hash := range stored {
		chunk, err := r.lanes.Blob(ctx, epoch, hash)
		if err != nil {
			return nil, err
		}
		data = append(data, chunk...)
	}
	return data, nil
}

// proofs returns the encoded proofs of a drawn epoch that is not archived.
func (r *replica) proofs(ctx context.Context, state rules.State, epoch uint64) ([]byte, error) {
	return r.getChunks(ctx, epoch, state.ProofChunks(epoch))
}
