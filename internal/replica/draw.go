package replica

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/tapseal/tapseal/core/failpoint"
	"github.com/tapseal/tapseal/core/sleep"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/internal/replica/rules"
)

// This file handles the draw of an epoch's samples, of which the office sends one half and any checker the other. rules/draw.go
// decides when a draw is allowed. For each sample a replica finds the lane's record that it falls in, with a Merkle proof that the
// seal includes that record. These proofs tell the vaults what to open.

// errNoCheckersProof is of no known kind, so the office goes on to ask the other replicas.
var errNoCheckersProof = errors.New("no checker has sent its half of the draw: at least one must be running, and reach the replicas")

// holdCheckersProof keeps the checkers' half of the next draw until the office sends its own. It is only in memory, because
// the checkers send it again until the epoch is drawn.
func (r *replica) holdCheckersProof(state rules.State, d *wire.Draw) error {
	if d.Epoch != state.LastDrawn()+1 || d.Epoch > state.LastSealed() {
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
func (r *replica) addCheckersProof(state rules.State, d *wire.Draw) error {
	half := cmp.Or(state.Draw(d.Epoch), r.checkersDraw.Load())
	if half != nil && half.Epoch == d.Epoch {
		d.Checkers = half.Checkers
	} else if d.Epoch == state.LastDrawn()+1 && d.Epoch <= state.LastSealed() && d.Checkers == (wire.VRFProof{}) {
		return errNoCheckersProof
	}
	return nil
}

// draw saves the office's draw on a majority, unless the epoch has one already, and returns the epoch's draw.
func (r *replica) draw(ctx context.Context, state rules.State, d *wire.Draw) (*wire.Draw, error) {
	if err := r.addCheckersProof(state, d); err != nil {
		return nil, err
	}
	if err := state.AdmitDraw(d); err != nil {
		return nil, err
	}
	failpoint.At("draw")
	if err := r.saveOwn(d); err != nil {
		return nil, err
	}
	state = r.local()
	return cmp.Or(state.Draw(d.Epoch), d), r.spread(ctx, state)
}

// keptProofs is how many proofs a replica keeps in memory, apart from those of the epoch that was last asked for.
const keptProofs = 100_000

// A proofCache holds the proofs of the epochs under review, which every tap and checker asks for.
type proofCache struct {
	mu     sleep.Mutex // held while any are made
	epochs map[uint64][]wire.Proof
}

// proofs returns the proofs of an epoch under review. The caller must not change them.
func (r *replica) proofs(ctx context.Context, state rules.State, epoch uint64) ([]wire.Proof, error) {
	if err := state.CheckUnderReview(epoch); err != nil {
		return nil, err
	}
	c := &r.proofCache
	c.mu.Lock()
	defer c.mu.Unlock()
	if proofs, ok := c.epochs[epoch]; ok {
		return proofs, nil
	}
	seal := state.Seal(epoch)
	picked, err := state.Draw(epoch).Samples(state.AccordFor(seal), seal)
	if err != nil {
		return nil, err
	}
	proofs, err := r.prove(ctx, seal, picked)
	if err != nil {
		return nil, err
	}
	kept, room := map[uint64][]wire.Proof{epoch: proofs}, keptProofs
	for _, other := range slices.Sorted(maps.Keys(c.epochs)) {
		if n := len(c.epochs[other]); other > state.LastArchived() && n <= room {
			kept[other], room = c.epochs[other], room-n
		}
	}
	c.epochs = kept
	return proofs, nil
}

// prove finds the record that holds each sample, with its proof of inclusion in the seal.
func (r *replica) prove(ctx context.Context, s *wire.Seal, picked []wire.Sample) ([]wire.Proof, error) {
	proofs := make([]wire.Proof, len(picked))
	g, ctx := errgroup.WithContext(ctx)
	g.SetLimit(readers())
	under := map[wire.Head][]int{}
	for i, sample := range picked {
		head := s.EntryOf(sample).Head
		under[head] = append(under[head], i)
	}
	for head, indexes := range under {
		slices.SortFunc(indexes, func(i, j int) int {
			return cmp.Or(cmp.Compare(picked[i].By, picked[j].By), cmp.Compare(picked[i].Position, picked[j].Position))
		})
		for neighbours := range slices.Chunk(indexes, min(1+len(picked)/readers(), provedTogether)) {
			g.Go(func() (err error) {
				find := r.lanes.Finder(head)
				for _, i := range neighbours {
					proofs[i], err = find(ctx, picked[i].By, picked[i].Position)
					if err == nil {
						err = proofs[i].Check(s, picked[i])
					}
					if err != nil {
						return fmt.Errorf("proving challenge %d: %w", i, err)
					}
				}
				return nil
			})
		}
	}
	return proofs, g.Wait()
}

// provedTogether is the most samples that share their reads of a lane.
const provedTogether = 256

// readers is how many records one call reads at once.
func readers() int { return min(2*runtime.GOMAXPROCS(0), 16) }
