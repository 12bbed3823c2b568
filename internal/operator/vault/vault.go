// Package vault is the operator's store of exchanges, and the operator's side of the audit. Read vault.go first, and
// then the files of the job that interests you. A vault has four jobs:
//
//   - It stores the shards that gateways send (write.go, and package store).
//   - It rebuilds from its peers the shards that it should have and does not (repair.go, committed.go, earlier.go, and package repair).
//   - It reveals the samples that are drawn (reveal.go, then shares.go, schedule.go, open.go, deliver.go and draws.go).
//   - It prunes what can no longer be drawn (run.go and watermarks.go), and keeps what was drawn until it has matched (keep.go, failed.go and erase.go).
//
// It guarantees that:
//
//   - a shard is acknowledged only after it is fsynced;
//   - it opens only the samples of a draw that it has verified, and gives an opening only to a tap;
//   - it gives a sample up, which lets its reveal be missed, only once it has established that the sample is gone;
//   - nothing is pruned until every draw that could need it has been settled, however long that takes.
//
// A vault serves shards from the moment that it starts. That is safe because a vault with an old or empty disk has
// fewer shards but never wrong ones, and every opening is verified against the tap's record before it is posted. It
// stores them too, with one exception (fitness.go). A vault reports that it is ready only once it has read back its
// files and caught up, and one more vault can be lost. Only people and their tools wait for readiness, so it cannot
// stop the service.
package vault

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/tapseal/tapseal/core/node"
	"github.com/tapseal/tapseal/core/sleep"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/internal/intake"
	"github.com/tapseal/tapseal/internal/ledger"
	"github.com/tapseal/tapseal/internal/nodedisk"
	"github.com/tapseal/tapseal/internal/operator/drawn"
	"github.com/tapseal/tapseal/internal/operator/retention"
	"github.com/tapseal/tapseal/internal/operator/shard"
	"github.com/tapseal/tapseal/internal/operator/vault/repair"
	"github.com/tapseal/tapseal/internal/operator/vault/store"
	"github.com/tapseal/tapseal/proto/vaultpb"
)

const (
	// scrubRate is how many bytes a second a vault reads back from its disk, or more if a pass would otherwise take
	// longer than scrubPass. This reading, the scrub, finds damage before a reveal does.
	scrubRate = 8 << 20
	scrubPass = 20 * time.Minute
	// verifyRate is that of the first pass after a start, for which readiness waits.
	verifyRate = 256 << 20
	// scrubPause is the pause between two passes of the scrub.
	scrubPause = 2 * time.Second
)

// A Vault stores, repairs and prunes shards. It does not follow the audit itself: [Run] tells it which epochs are
// settled, and runs the [revealer] beside it. An epoch is settled once each of its samples has been revealed or has
// missed its deadline.
type Vault struct {
	smallWrites, largeWrites *intake.Loop[*store.Write] // serve the gateways' streams

	localStore
	self        *node.Self
	withdrawals *ledger.Withdrawals
	pinned      pinnedFolder
	folderAway  atomic.Bool // as maintain last found
	covered     atomic.Bool // see covered.go
	capacity    int64
	pauses      pauseDetector
	rest        rest
	delay       delay
	rings       shard.RingsCache
	repairState atomic.Pointer[repair.State] // what repair last found

	committed            committed
	audited              watermarks // as they would be with no hold
	earlier              earlierFrames
	vetted               atomic.Bool // see noteVetted; set from the start if the vault does not follow the taps
	saver                committedSaver
	settled              settledNote // as it was last saved
	ledgerLacksAmendment atomic.Bool // see followTaps

	askedTaps chan struct{} // see followTaps; nil if the vault does not follow the taps

	keys     []uint64 // the fingerprints of its retention keys
	lacksKey atomic.Bool
	keyOffer atomic.Pointer[keyOffer]

	drawn         *drawn.Store
	casesRead     chan struct{} // closed once that store has read its folder; nil if it is not going to
	cases         caseRepair
	fetchingCases sleep.Mutex
	copiesUnkept  atomic.Int64 // bytes of other vaults' cases that wait for the disk
	revealing     func() bool  // whether it is handing in openings; nil if no revealer runs beside the vault

	pruned  atomic.Uint64                 // the latest epoch for which pruning has finished
	space   atomic.Int32                  // a spaceState
	left    atomic.Pointer[vaultpb.Space] // replaced only when it changes
	refused atomic.Bool                   // a write has failed since the last call of updateSpace

	refilled   atomic.Bool // it has rebuilt shards while it was refilling
	outOfSpace atomic.Bool // it is full, or soon will be
	takesSeeds atomic.Bool // it has some of the room that only idle work may use
}

// Folder returns where in a node's data folder a vault keeps its shards.
func Folder(dataDir string) string { return filepath.Join(dataDir, shardsFolder) }

const shardsFolder = "shards"

// Open opens the node's store, which may be missing, old or damaged. If capacity
// is not 0, the vault uses no more than about that many bytes.
func Open(self *node.Self, capacity int64) (*Vault, error) {
	if self.Secrets.Retention == (wire.Key{}) {
		return nil, errors.New("this node's secrets have no retention key")
	}
	claim, err := nodedisk.ClaimFolder(self)
	if err != nil {
		return nil, err
	}
	v := &Vault{self: self, capacity: capacity, keys: retention.Fingerprints(self.Secrets)}
	v.withdrawals = ledger.LoadWithdrawals(self)
	v.saver.self = self
	v.saver.load(&v.committed)
	v.loadSettled()
	v.vetted.Store(true)
	v.pinned = pinnedFolder{nodedisk.Of(self, shardsFolder), claim}
	if err := v.open(v.pinned, rand.Uint64()); err != nil {
		return nil, fmt.Errorf("the shards in %s: %w", Folder(self.Dir), err)
	}
	s := v.store
	v.followLevel()
	v.smallWrites, v.largeWrites = intake.New(s.Commit), intake.New(s.Commit)
	v.smallWrites.Lingers, v.largeWrites.Lingers, v.largeWrites.Unhurried = true, true, true
	v.repairState.Store(new(repair.State))
	if damaged := s.Stats().Losses; damaged > 0 {
		self.Log.Warn("files are damaged or unreadable; their shards will be rebuilt", "files", damaged)
	}
	v.updateSpace()
	v.openDrawn()
	v.noticeCovered()
	self.Gauge("vault_bytes", "Bytes of shards on disk.", func() float64 { return float64(s.Stats().Bytes) })
	self.Gauge("vault_spare_bytes", "Bytes of pruned files that wait to be written over.", func() float64 { return float64(s.Stats().Spare) })
	self.Gauge("vault_files", "Files of shards on disk.", func() float64 { return float64(s.Stats().Files) })
	self.Counter("vault_syncs_total", "Syncs since the start.", func() float64 { return float64(s.Stats().Syncs) })
	self.Counter("vault_damaged_files_total", "Files found damaged or gone since the start.", func() float64 { return float64(s.Stats().Losses) })
	self.Gauge("vault_pruned_epoch", "The last epoch whose files were dropped.", func() float64 { return float64(v.pruned.Load()) })
	self.Gauge("vault_room", "0 with room to spare, 1 when nearly full, 2 when full.", func() float64 { return float64(v.space.Load()) })
	self.Gauge("vault_loss_margin", "How many more vaults the worst stripe that this vault shares can lose, or -1 if it may be unreadable.",
		func() float64 {
			if v.retiring() { // It shares no stripe.
				return math.NaN()
			}
			return float64(v.report().Margin)
		})
	self.Gauge("vault_full_loss_margin", "That margin while all vaults are well.", func() float64 {
		rings := v.conditions().Rings
		return float64(rings.Shape(shard.Placement{Ring: rings.Current()}).Parity)
	})
	self.Gauge("vault_lost_blocks", "Blocks that were or may have been confirmed, should have a shard here, and have too few left to be rebuilt.",
		func() float64 { return float64(v.report().Lost) })
	return v, nil
}

// Serve stores, repairs and prunes until ctx ends, and then closes the store.
func (v *Vault) Serve(ctx context.Context) error {
	defer v.carryShards()
	defer v.store.Close()
	var background sync.WaitGroup
	defer background.Wait()
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	repairer := newRepairer(v)
	background.Go(func() { repairer.run(ctx) })
	background.Go(func() { v.watchRest(ctx) })
	pruned := make(chan struct{}, 1)
	background.Go(func() { cancel(v.maintain(ctx, pruned)) })
	background.Go(func() { v.sift(ctx, pruned) })
	background.Go(func() { v.scrub(ctx) })
	background.Go(func() { v.reread(ctx) })

	v.self.SetReady(func() error {
		if v.retiring() { // The others count it as holding nothing, so their readiness is what must hold up an upgrade.
			return nil
		}
		if v.ledgerLacksAmendment.Load() {
			return errLedgerLacksAmendment
		}
		if err := v.pinned.check(); err != nil {
			return err
		}
		if spaceState(v.space.Load()) == full {
			return errors.New("out of space, or the disk refuses writes")
		}
		err := v.report().Ready()
		if err != nil && v.covered.Load() {
			return v.withCoveredAdvice(err)
		}
		if err != nil && v.withholding() && v.vetted.Load() && v.repairState.Load().Tried {
			return fmt.Errorf("%w; its folder may stand in for a disk that is not mounted, so it confirms no writes meanwhile, unless you remove %s",
				err, filepath.Join(Folder(v.self.Dir), provisionalMarker))
		}
		return err
	})
	v.self.SetDetails(node.Details{
		Note: func() string {
			if v.retiring() {
				return "retiring: it takes no writes, and will exit once no draw can need its shards"
			}
			return fmt.Sprintf("the stored data can bear the loss of %d more of the vaults, not counting the last few seconds' writes", v.report().Margin)
		},
		Answer: func(question string) bool { return retention.AnswerAsVault(v.self.Secrets, question) },
	})
	srv := v.self.RPC.Server(access, ledger.WithdrawalsAccess)
	v.withdrawals.Register(srv)
	vaultpb.RegisterVaultServer(srv, server{Vault: v})
	err := v.self.RPC.Serve(ctx, srv)
	if context.Cause(ctx) == errFolderSwapped {
		return fmt.Errorf("%s: %w", v.self.Dir, errFolderSwapped)
	}
	return err
}

func (v *Vault) retiring() bool {
	_, retired := v.self.Accord().Retirement(v.self.Name)
	return retired
}

// maintain prunes, saves indexes and checks the free space, until ctx ends. It fails if the data folder is swapped, since
// the store knows only the files that it found when it was opened. It wakes pruned after each epoch.
func (v *Vault) maintain(ctx context.Context, pruned chan struct{}) error {
	var failing bool
	for sleep.Beat(ctx, sleep.Tick) {
		err := v.pinned.check()
		v.folderAway.Store(err != nil)
		if err == errFolderSwapped {
			return err
		} else if err != nil {
			v.updateSpace()
			continue
		}
		v.pinned.claim.Mend()
		v.followLevel()
		epoch := v.watermarks.epoch.Load()
		v.saver.save(&v.committed)
		v.noticeRemovedMarker()
		if v.covered.Load() {
			v.noticeCovered()
		}
		all, err := v.prune(v.self.Accord().InForce(epoch+1).Policy.Epoch.Duration, v.saveSettled)
		err = errors.Join(err, v.store.SaveIndexes())
		if all && v.pruned.Swap(epoch) != epoch {
			sleep.Wake(pruned)
		}
		if err != nil && !failing {
			v.self.Log.Warn("cannot prune the store or save its indexes; retrying", "err", err)
		}
		failing = err != nil
		v.updateSpace()
	}
	return nil
}

// followLevel lets the store use the formats of the level in force.
func (v *Vault) followLevel() {
	if v.self.Level() >= 2 {
		v.store.UseHeads()
	}
}

// sift takes overdue text out of the files that stay, each time that an epoch has been pruned. It is gentle with the disk,
// but fast enough to read and write the whole store in four epochs.
func (v *Vault) sift(ctx context.Context, pruned chan struct{}) {
	const leastRate = 32 << 20
	for {
		select {
		case <-ctx.Done():
			return
		case <-pruned:
		}
		epoch := v.pruned.Load()
		perSecond := float64(v.store.Stats().Bytes) / 2 / v.self.Accord().InForce(epoch+1).Policy.Epoch.Seconds()
		limiter := rate.NewLimiter(rate.Limit(max(perSecond, leastRate)), store.ScrubStep)
		if err := v.store.Sift(ctx, epoch, v.watermarks.oldest, v.left.Load().Free, limiter); err != nil {
			v.self.Log.Warn("cannot erase some expired text; retrying in the next epoch", "err", err)
		}
	}
}

// scrub reads every file back at a limited rate, over and over, so that repair replaces damaged shards early.
func (v *Vault) scrub(ctx context.Context) {
	limiter := rate.NewLimiter(verifyRate, store.ScrubStep)
	for pause := time.Duration(0); v.store.Stats().Unverified > 0 && sleep.For(ctx, pause); pause = scrubPause {
		losses := v.store.Stats().Losses
		if err := v.store.Verify(ctx, limiter); err != nil {
			v.self.Log.Error("cannot check a file", "err", err)
		}
		if damaged := v.store.Stats().Losses - losses; damaged > 0 {
			v.self.Log.Warn("files are damaged or unreadable; their shards will be rebuilt", "files", damaged)
		}
	}
	usual := func() rate.Limit {
		return max(scrubRate, rate.Limit(float64(v.store.Stats().Bytes)/scrubPass.Seconds()))
	}
	limiter.SetLimit(usual())
	for next := uint64(0); ctx.Err() == nil; {
		losses := v.store.Stats().Losses
		var err error
		if next, err = v.store.Scrub(ctx, next, limiter); err != nil {
			v.self.Log.Error("cannot check a file", "err", err)
		}
		limiter.SetLimit(usual())
		if next == 0 || err != nil {
			sleep.For(ctx, scrubPause)
		} else if v.store.Stats().Losses > losses {
			v.self.Log.Warn("a file is damaged or gone; its shards will be rebuilt", "file", next-1)
			limiter.SetLimit(rate.Inf) // The next file is likely to be damaged too, so check it at full speed.
		}
	}
}

// reread keeps retrying the files that were missing or unreadable, since such failures may be temporary.
func (v *Vault) reread(ctx context.Context) {
	for sleep.For(ctx, scrubPause) {
		if err := v.store.Reread(); err != nil {
			v.self.Log.Error("cannot check a file", "err", err)
		}
	}
}

// A spaceState says whether a vault's disk can take more shards.
type spaceState int32

const (
	hasSpace   spaceState = iota
	nearlyFull            // gateways do not count on this vault for new requests, but it stores those under way
	full                  // the vault accepts no writes
)

// updateSpace recomputes the vault's spaceState. The vault counts as full a little before the disk really is, and
// also just after a write has failed. It counts as nearly full while much more of the disk is free, so that exchanges
// under way have space to finish. Those that have not finished when about half of that is gone are ended.
func (v *Vault) updateSpace() {
	free, total, err := v.store.Free()
	if v.capacity > 0 {
		free, total = min(free, v.capacity-v.store.Stats().Bytes), min(total, v.capacity)
	}
	v.outOfSpace.Store(err == nil && free < min(total/8, 1<<30))
	v.takesSeeds.Store(err == nil && free >= min(total/15, 384<<20))
	margin := min(total/5, 2<<30)
	v.store.AllowSpares(free - 2*margin) // Nothing else on the disk can use their space.
	step := max(total>>16, 1<<10)        // so that a vault at rest has no news
	left := &vaultpb.Space{Free: max(free-margin, 0) / step * step, Used: v.store.Stats().Bytes / step * step}
	if was := v.left.Load(); was == nil || was.Free != left.Free || was.Used != left.Used {
		v.left.Store(left)
	}
	now := hasSpace
	switch refused := v.refused.Swap(false); {
	case refused || err != nil || free < min(total/20, 256<<20):
		now = full
	case free < margin:
		now = nearlyFull
	}
	if was := spaceState(v.space.Swap(int32(now))); now == nearlyFull && was == hasSpace {
		v.self.Log.Warn("nearly full", "free_bytes", free)
	}
}

// writeFailed marks the vault as full for a moment. That ends the gateways' streams, and they retry shortly.
func (v *Vault) writeFailed(err error) {
	v.refused.Store(true)
	if spaceState(v.space.Swap(int32(full))) != full {
		v.self.Log.Error("the disk refused a write", "err", err)
	}
}
