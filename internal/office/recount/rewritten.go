package recount

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/ledger"
)

// This file compares what a reader has verified with what the replicas hold now. They differ only if most of the
// replicas have gone back to old disks, and then the reader may be all that remembers.

// ErrTwoHistories means that a majority of the replicas has cosigned two roots for one epoch.
var ErrTwoHistories = errors.New("the replicas have signed two histories")

func twoRoots(known *evidence.Summary, h hint) error {
	return fmt.Errorf("%w: epoch %d has the root %s, and %s gives %s",
		ErrTwoHistories, h.Epoch, known.Root, h.replica, h.Root)
}

// checkChain checks that the epochs from an index on form a chain with those before.
func (r *Reading) checkChain(from int) error {
	for i := max(from, 1); i < len(r.Epochs); i++ {
		e, before := r.Epochs[i], r.Epochs[i-1].Root
		if !e.Unverified && before != (wire.Hash{}) && e.Previous != before {
			return fmt.Errorf("%w: epoch %d does not name the root of epoch %d", ErrTwoHistories, e.Epoch, e.Epoch-1)
		}
	}
	return nil
}

// checkRoot returns an error if the reading has another root for a hint's epoch.
func (r *Reading) checkRoot(h hint) error {
	if known := r.Epoch(h.Epoch); known != nil && known.Root != (wire.Hash{}) && !h.Unverified && known.Root != h.Root {
		return twoRoots(known, h)
	}
	return nil
}

// lastUpTo returns a replica's summary of an epoch, or else of the last that it has before that, or else nil.
func lastUpTo(ctx context.Context, replica *ledger.Client, epoch uint64) (*evidence.Summary, error) {
	one, err := replica.EpochsOrHoles(ctx, epoch, 1)
	if err == nil && len(one) == 0 {
		status, _ := replica.Status(ctx) // Without it, the replica only seems to have gone back further.
		one, err = replica.EpochsOrHoles(ctx, min(status.Published, epoch), 1)
	}
	if len(one) == 0 {
		return nil, err
	}
	return &one[0], nil
}

// compareLength takes the listings of the news since the reading. It returns trouble if they all end before the
// reading does, which must not pass for "nothing new".
func (r *Reading) compareLength(listings []*listing) (trouble, err error) {
	reach := r.Range.Skip
	for _, l := range listings {
		if n := len(l.epochs); n > 0 {
			reach = max(reach, l.epochs[n-1].Epoch)
		} else if l.anchor != nil {
			reach, err = max(reach, l.anchor.Epoch), errors.Join(err, r.checkRoot(hint{l.replica, l.anchor}))
		}
	}
	if reach < r.Last() && r.Range.Through == 0 {
		trouble = fmt.Errorf("the replicas have gone back to epoch %d, although they had published epoch %d", reach, r.Last())
	}
	return trouble, err
}

// CheckRootsIn returns [ErrTwoHistories] if another reading, of any range, has another root for some epoch.
func (r *Reading) CheckRootsIn(other *Reading) error {
	for _, e := range other.Epochs {
		before := &evidence.Summary{Epoch: e.Epoch - 1, Root: e.Previous, Unverified: e.Unverified}
		if err := cmp.Or(r.checkRoot(hint{"the site", before}), r.checkRoot(hint{"the site", e})); err != nil {
			return err
		}
	}
	return nil
}

// CheckKeptIn returns an error if a later reading, of any range, contradicts this one, or lacks one of its epochs or
// violations.
func (r *Reading) CheckKeptIn(later *Reading) error {
	if err := r.CheckRootsIn(later); err != nil {
		return err
	}
	if later.Range.Through == 0 && later.Last() < r.Last() {
		return fmt.Errorf("its replicas end at epoch %d, although they had published epoch %d", later.Last(), r.Last())
	}
	for _, known := range r.Failed() {
		if e := later.Epoch(known.Epoch); e != nil && e.Failures() < known.Failures() {
			return fmt.Errorf("its replicas have lost some failed verdicts of epoch %d", e.Epoch)
		}
	}
	found := slices.Concat(later.Findings, later.undated)
	for _, f := range r.Findings {
		same := func(g *evidence.Finding) bool { return g.Key() == f.Key() }
		if f.Kind() == "concealment" && later.Range.Has(f.Epoch) && !slices.ContainsFunc(found, same) {
			return fmt.Errorf("its replicas have lost the finding %s", f.Key())
		}
	}
	return nil
}
