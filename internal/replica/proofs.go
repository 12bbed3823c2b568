package replica

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"runtime"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/tapseal/tapseal/core/sleep"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/internal/replica/rules"
)

// A prover finds the lane's record that each sample falls in, with a Merkle proof that the seal includes that record.
// These proofs tell the vaults what to open. It keeps those of the epochs under review, which every tap and checker
// asks for.
type prover struct {
	*base

	mu     sleep.Mutex                             // held while any are made
	epochs atomic.Pointer[map[uint64][]wire.Proof] // replaced, and never modified
}

// keptProofs is how many proofs a replica keeps in memory, apart from those of the epoch that was last asked for.
const keptProofs = 100_000

// proofs returns the proofs of an epoch under review. The caller must not change them.
func (p *prover) proofs(ctx context.Context, state rules.State, epoch uint64) ([]wire.Proof, error) {
	if err := state.CheckUnderReview(epoch); err != nil {
		return nil, err
	}
	if proofs, ok := p.kept()[epoch]; ok { // The oldest epochs must not wait while a backlog's newest are proved again.
		return proofs, nil
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if proofs, ok := p.kept()[epoch]; ok {
		return proofs, nil
	}
	seal := state.Seal(epoch)
	picked, err := state.Draw(epoch).Samples(state.AccordFor(seal), seal)
	if err != nil {
		return nil, err
	}
	proofs, err := p.prove(ctx, seal, picked)
	if err != nil {
		return nil, err
	}
	kept, room := map[uint64][]wire.Proof{epoch: proofs}, keptProofs
	for _, other := range slices.Sorted(maps.Keys(p.kept())) {
		if n := len(p.kept()[other]); other > state.LastArchived() && n <= room {
			kept[other], room = p.kept()[other], room-n
		}
	}
	p.epochs.Store(&kept)
	return proofs, nil
}

func (p *prover) kept() map[uint64][]wire.Proof {
	return *cmp.Or(p.epochs.Load(), new(map[uint64][]wire.Proof))
}

// prove finds the record that holds each sample, with its proof of inclusion in the seal.
func (p *prover) prove(ctx context.Context, s *wire.Seal, picked []wire.Sample) ([]wire.Proof, error) {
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
				find := p.lanes.Finder(head)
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
