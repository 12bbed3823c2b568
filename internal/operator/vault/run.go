package vault

import (
	"context"
	"sync"

	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/node"
	"github.com/tapseal/tapseal/core/quorum"
	"github.com/tapseal/tapseal/core/sleep"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/internal/ledger"
)

// This file connects a vault to the audit, which it reaches only through the taps. It starts the revealer, and passes each settled seal to the vault, which
// may then prune. A seal is settled once every challenge of its epoch, and of all earlier epochs, has a reveal.

// A Challenge is a sample of a verified draw, with the record that holds it.
type Challenge struct {
	wire.Sample
	Record wire.Record
}

// Options are a vault's settings. The zero value is ready to use.
type Options struct {
	// Capacity is about the most bytes that the vault may use, or 0 for its whole file system.
	Capacity int64
	// ReuseSmallFiles is for tests, whose vaults would otherwise hold too little to write over any file.
	ReuseSmallFiles bool
	// Reveal, if set, lets a drill, which is a test with a deliberately cheating operator, tamper with reveals. It is
	// called on a goroutine of its own with each sample's opening, and must not modify that
	// opening. It returns the opening to hand in, or nil for none. ctx ends when the epoch is settled.
	Reveal func(ctx context.Context, c Challenge, o *link.Opening) *link.Opening
}

// Run runs a vault until ctx ends. Storing shards does not depend on the taps. While none can be reached,
// the vault only stops revealing and pruning.
func Run(ctx context.Context, self *node.Self, options Options) error {
	v, err := Open(self, options.Capacity)
	if err != nil {
		return err
	}
	if options.ReuseSmallFiles {
		v.store.ReuseSmallFiles()
	}
	v.uninformed.Store(true)
	v.vetted.Store(false)
	v.askedTaps, v.casesRead = make(chan struct{}), make(chan struct{})
	prunedBefore := v.settled.epoch
	var following sync.WaitGroup
	defer following.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	client := ledger.New(self)
	revealer := newRevealer(self, client, options)
	v.revealing, revealer.drawn = revealer.active, v.drawn
	revealer.draws.pruned, revealer.mayGiveUp = prunedBefore, v.mayGiveUp
	following.Go(func() { // It serves the gateways and its peers meanwhile.
		v.withdrawals.CatchUp(ctx)
		following.Go(func() { v.withdrawals.Follow(ctx) })
		following.Go(func() { v.followVerdicts(ctx) })
		following.Go(func() { revealer.runUntilProved(ctx, v.saver.memory) })
		following.Go(func() { v.followSeals(ctx, client, prunedBefore) })
		following.Go(func() { v.followTaps(ctx) })
		following.Go(func() { v.checkEarlier(ctx) })
		following.Go(func() { v.copyFailed(ctx) })
	})
	return v.Serve(ctx)
}

// Settled tells the vault that the reveals of a seal's epoch, and of all earlier epochs, are settled, and that no
// order can reopen them. It may then prune what the seal's cut covers.
func (v *Vault) Settled(seal *wire.Seal) { v.watermarks.advance(seal) }

// followSeals applies the latest seal that the taps say is settled, each time that there is a later one. It may skip
// some, since a seal also says which lanes the earlier ones closed.
//
// A tap's settled epoch can be too low for a moment, since a replica that has just started may report an old one, or
// 0. Its frozen epoch then comes straight from the ledger, and a frozen epoch is settled. So the vault stays uninformed
// until it has applied a seal that is at least as late as both in the first answer, and as the last
// that its earlier run applied, which is prunedBefore.
func (v *Vault) followSeals(ctx context.Context, client *ledger.Client, prunedBefore uint64) {
	first, ok := await(ctx, client, func(quorum.Status) bool { return true })
	if !ok {
		return
	}
	if first.Settled == 0 && first.Frozen == 0 && prunedBefore == 0 {
		v.uninformed.Store(false) // With no settled epoch, nothing can have been pruned.
	}
	afterStart := max(first.Sealed, prunedBefore) + 2 // The next cut may have been taken already.
	v.store.OpenedBefore(afterStart)
	for {
		applied := v.watermarks.settled.Load()
		_, ok := await(ctx, client, func(s quorum.Status) bool {
			return max(s.Settled, v.saver.memory.Reminder().Reach().Settled) > applied
		})
		if !ok {
			return
		}
		published, err := client.Prunable(ctx, applied+1)
		if err != nil {
			sleep.For(ctx, sleep.Tick)
			continue
		}
		v.saver.offer(published.Proof)
		if published.Unheld != nil {
			v.Settled(&published.Unheld.Seal)
		}
		v.audited.advance(&published.Seal)
		v.watermarks.noteSettled(published.Seal.Epoch)
		if published.Seal.Epoch >= max(first.Settled, first.Frozen, prunedBefore) {
			v.uninformed.Store(false)
		}
		if v.watermarks.outlivedEpoch() >= afterStart {
			v.outliveEarlier()
		}
	}
}

// await waits until the ledger's status satisfies done, and retries after errors. It returns false only if ctx
// ends.
func await(ctx context.Context, client *ledger.Client, done func(quorum.Status) bool) (quorum.Status, bool) {
	for {
		status, err := client.Await(ctx, done)
		if err == nil || !sleep.For(ctx, sleep.Tick) {
			return status, ctx.Err() == nil
		}
	}
}
