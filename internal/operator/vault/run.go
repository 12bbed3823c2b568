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

// This file connects a vault to the ledger. It starts the revealer, and passes each settled seal to the vault, which
// may then prune. A seal is settled once every challenge of its epoch, and of all earlier epochs, has a reveal.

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
	// Reveal, if set, lets a drill, which is a test with a deliberately cheating operator, tamper with reveals. It is
	// called on a goroutine of its own with each sample's opening, before encryption, and must not modify that
	// opening. It returns the opening to post, or nil to post nothing. ctx ends when the epoch is settled.
	Reveal func(ctx context.Context, c Challenge, o *link.Opening) *link.Opening
}

// Run runs a vault until ctx ends. Storing shards does not depend on the ledger. While the ledger is unreachable,
// the vault only stops revealing and pruning.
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

// Settled tells the vault that the reveals of a seal's epoch, and of all earlier epochs, are settled, so that it
// may prune what the seal's cut covers.
func (v *Vault) Settled(seal *audit.Seal) { v.watermarks.advance(seal) }

// HasUnknownLanes reports whether the vault holds shards of a lane that is in none of the seals given to Settled,
// or is trying to rebuild some. Only a seal with that lane can show that the shards are no longer needed.
func (v *Vault) HasUnknownLanes() bool {
	return !v.watermarks.knows(v.store.Lanes()) || !v.watermarks.knows(v.repairState.Load().IncompleteLanes)
}

// followSeals applies the latest settled seal, and each later one as it is settled.
//
// A lane appears in no seal after the one that closes it. If a lane was closed while this vault was down, its shards
// would never be pruned. So followSeals also reads back through older seals for as long as the vault has unknown
// lanes.
func (v *Vault) followSeals(ctx context.Context, client *ledger.Client) {
	apply := func(epoch uint64) {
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
		v.uninformed.Store(false) // With no settled epoch, nothing can have been pruned.
	}
	var first, last uint64 // the range of epochs whose seals have been applied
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
			apply(last + 1)
		}
		for n := 0; n < lookBack && first > 1 && v.HasUnknownLanes(); n++ {
			first--
			apply(first)
		}
		v.uninformed.Store(ctx.Err() != nil)
	}
}

// lookBack bounds how many old seals are read after each new one. A lane that was opened after the last settled seal
// is in no older seal either, so without a bound the search for it would read the whole history in vain.
const lookBack = 256

// await waits until the ledger's status satisfies done, and retries after errors. It returns false only if ctx
// ends.
func await(ctx context.Context, client *ledger.Client, done func(ledger.Status) bool) (ledger.Status, bool) {
	for {
		status, err := client.Await(ctx, done)
		if err == nil || !sleep.For(ctx, ledgerRetry) {
			return status, ctx.Err() == nil
		}
	}
}
