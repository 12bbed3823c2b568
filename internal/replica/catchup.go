package replica

import (
	"context"
	"fmt"
	"time"

	"github.com/tapseal/tapseal/core/canon"
	"github.com/tapseal/tapseal/core/quorum"
	"github.com/tapseal/tapseal/core/rpc"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/internal/replica/kv"
	"github.com/tapseal/tapseal/internal/replica/lanes"
	"github.com/tapseal/tapseal/internal/replica/rules"
)

// A companion lets the lanes bring the facts up to date whenever they catch up themselves: see [lanes.Companion].
type companion struct{ *replica }

func (c companion) IsWhole() bool { return c.local().IsWhole() }

func (c companion) HasPast() bool { return c.local().HasPast() }

func (c companion) Digest() wire.Hash { return c.store.Digest() }

func (c companion) Copy(ctx context.Context, sources []string) error {
	if err := c.copyAndCloseRounds(ctx, sources); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, quorum.CallTimeout/3)
	defer cancel()
	return c.guard.inheritColdNotes(ctx, sources)
}

// copyAndCloseRounds takes the sources' facts, and makes harmless whatever ballots this replica has forgotten.
func (c companion) copyAndCloseRounds(ctx context.Context, sources []string) error {
	if err := c.copyEach(ctx, sources); err != nil {
		return err
	}
	if err := c.copyScarceBundles(ctx, sources); err != nil {
		return fmt.Errorf("copying old bundles that too few replicas have: %w", err)
	}
	ctx, cancel := context.WithTimeout(ctx, quorum.CallTimeout/3) // A source first lets the longest round run out.
	defer cancel()
	if err := c.decider.closeOldRounds(ctx, sources); err != nil {
		return fmt.Errorf("closing the rounds of ballots so far: %w", err)
	}
	return c.copyEach(ctx, sources)
}

func (c companion) copyEach(ctx context.Context, sources []string) error {
	ctx, cancel := context.WithTimeout(ctx, 10*time.Second) // The next attempt goes on from where this one got to.
	defer cancel()
	for _, name := range sources {
		if _, err := c.copier.copyPeer(ctx, name, 0); err != nil {
			return fmt.Errorf("copying the facts of %w", lanes.SourceError{Source: name, Cause: err})
		}
	}
	return nil
}

func (c companion) copyScarceBundles(ctx context.Context, sources []string) error {
	if c.local().LastArchived() < 2*c.chapterEpochs() {
		return nil
	}
	lists, err := fromEach(sources, func(name string) (list rules.ChapterList, _ error) {
		ctx, cancel := context.WithTimeout(ctx, rpc.AnswerTimeout)
		defer cancel()
		reply, err := c.copier.copyPages(ctx, name, 0)
		_ = canon.Decode(reply.GetChapters(), list.Code) // copyPages has checked it.
		return list, err
	})
	if err != nil {
		return err
	}
	return c.history.fillScarceChapters(ctx, sources, lists)
}

func (c companion) MarkWhole() error {
	if !c.IsWhole() {
		c.change(func(rules.State) kv.Txn { return rules.Genesis() }, c.claimStore)
	}
	return c.store.Sync()
}
