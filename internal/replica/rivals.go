package replica

import (
	"context"
	"slices"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/internal/replica/lanes"
	"github.com/tapseal/tapseal/internal/replica/rules"
)

// freeRivals returns the task that deletes the bundles which were stored, and then lost their slot to another.
//
// A blob does not say of which epoch it is, but that was sealed before the blob came. So the task lists the blobs, waits
// until all the epochs that were then sealed are archived, and deletes those that no certificate names. It waits for a
// few more epochs too, so that the blobs of a backup are first used to mend their chapter.
func (c *blobCheck) freeRivals() task {
	const margin = 2
	var listed []wire.Hash
	var due uint64
	return func(ctx context.Context, state rules.State) error {
		if c.lanes.Err() != nil || state.LastArchived() <= due || c.losses.first(0) > 0 {
			return nil
		}
		if len(listed) > 0 {
			named, err := namedChunks(state)
			if err != nil {
				return err
			}
			listed = slices.DeleteFunc(listed, func(hash wire.Hash) bool { return named[hash] || !c.hasBlob(hash) })
		}
		if len(listed) > 0 {
			if err := c.lanes.FreeBlobs(lanes.Permanent, listed); err != nil {
				return err
			}
		}
		held := c.lanes.ListBlobs(lanes.Permanent)
		state, err := c.copier.fresh(ctx)
		if err == nil {
			listed, due = held, state.LastSealed()+margin
		}
		return err
	}
}

// namedChunks returns the blobs of the archived bundles that no chapter has.
func namedChunks(state rules.State) (named map[wire.Hash]bool, err error) {
	named = map[wire.Hash]bool{}
	for epoch := state.LastFilled() + 1; epoch <= state.LastArchived(); epoch++ {
		a := state.Archive(epoch)
		if a == nil {
			return nil, errChapter
		}
		for _, hash := range a.Chunks {
			named[hash] = true
		}
	}
	return named, nil
}

// unnamedBlobs is a hook of the lane store: see [lanes.Hooks]. In doubt, it takes a blob to be named.
func (b *base) unnamedBlobs(epoch uint64, hashes []wire.Hash) []wire.Hash {
	if epoch != lanes.Permanent {
		_, _, unnamed := b.local().SortOpenings(epoch, hashes)
		return unnamed
	}
	named, err := namedChunks(b.local())
	return slices.DeleteFunc(slices.Clone(hashes), func(hash wire.Hash) bool { return err != nil || named[hash] })
}
