package vault

import (
	"context"
	"sync"
	"time"

	"github.com/tapseal/tapseal/audit"
	"github.com/tapseal/tapseal/internal/ledger"
	"github.com/tapseal/tapseal/internal/node"
	"github.com/tapseal/tapseal/internal/sleep"
	"github.com/tapseal/tapseal/link"
)

// ledgerRetry is the wait before asking the ledger again.
const ledgerRetry = 200 * time.Millisecond

// A Challenge is a sample of a verified draw, with the record that holds it.
type Challenge struct {
	audit.Sample
	Record audit.Record
}

// Options are a vault's settings. The zero value is ready to use.
type Options struct {
	// Capacity is about the most bytes that the vault may use, or 0 for its whole file system.
	Capacity int64
	// Reveal, if set, sees each sample's opening before it is encrypted, on a goroutine of its
	// own. It must not change it, and returns what to post: nil for nothing. ctx ends when the epoch is settled.
	Reveal func(ctx context.Context, c Challenge, o *link.Opening) *link.Opening
}

// Run runs a vault until ctx ends. Storing does not depend on the ledger:
// while that is away, nothing is revealed and nothing dropped.
func Run(ctx context.Context, self *node.Self, options Options) error {
	v, err := Open(self, options.Capacity)
	if err != nil {
		return err
	}
	v.uninformed.Store(true)
	var following sync.WaitGroup
	defer following.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	client := ledger.New(self)
	revealer := newRevealer(self, client, options)
	following.Go(func() { revealer.run(ctx) })
	following.Go(func() { v.followSeals(ctx, client) })
	return v.Serve(ctx)
}

// Settled tells the vault that the reveals of a seal's epoch, and of all before it,
// are settled, so that it may drop what the cut covers.
func (v *Vault) Settled(seal *audit.Seal) { v.watermarks.advance(seal) }

// HasUnknownLanes reports whether the vault holds shards, or lacks some that it cannot rebuild, of a lane
// that was in no seal that it has been told of. Only such a seal can say that they are not needed.
func (v *Vault) HasUnknownLanes() bool {
	return !v.watermarks.knows(v.store.Lanes()) || !v.watermarks.knows(v.repairState.Load().IncompleteLanes)
}

// followSeals passes every seal from the last settled one on. A closed lane is in
// no later seal, so it also goes back, for as long as the vault is puzzled.
func (v *Vault) followSeals(ctx context.Context, client *ledger.Client) {
	pass := func(epoch uint64) {
		for {
			p, err := client.Seal(ctx, epoch)
			if err == nil {
				v.Settled(&p.Seal)
			}
			if err == nil || !sleep.For(ctx, ledgerRetry) {
				return
			}
		}
	}
	if status, ok := await(ctx, client, func(ledger.Status) bool { return true }); ok && status.Settled == 0 {
		v.uninformed.Store(false) // nothing can have been pruned
	}
	var first, last uint64 // the epochs passed
	for {
		status, ok := await(ctx, client, func(s ledger.Status) bool { return s.Settled > last })
		if !ok {
			return
		}
		if first == 0 {
			first = status.Settled
			last = first - 1
		}
		for ; last < status.Settled && ctx.Err() == nil; last++ {
			pass(last + 1)
		}
		for n := 0; n < lookBack && first > 1 && v.HasUnknownLanes(); n++ {
			first--
			pass(first)
		}
		v.uninformed.Store(ctx.Err() != nil)
	}
}

// lookBack bounds the old seals read for each new one. A lane that is newer than
// the last settled seal looks just like a long-closed one, until the next.
const lookBack = 256

// await returns false only if ctx ends.
func await(ctx context.Context, client *ledger.Client, done func(ledger.Status) bool) (ledger.Status, bool) {
	for {
		status, err := client.Await(ctx, done)
		if err == nil || !sleep.For(ctx, ledgerRetry) {
			return status, ctx.Err() == nil
		}
	}
}
