// Package vault is the operator's store of exchanges, and its side of the audit.
//
// A vault syncs the shards that gateways send it, rebuilds from its peers those
// that it should have and lacks, reveals what is drawn, and drops what can no
// longer be drawn. It guarantees that
//
//   - a shard is acknowledged only once it is on disk;
//   - nothing is opened but the samples of a draw that the vault has verified,
//     and an opening leaves it only encrypted to the checkers;
//   - nothing is dropped before every draw that could need it has been settled.
//     No clock has a say in that.
//
// A vault stores and gives shards from the moment that it starts: one with an
// old or empty disk has fewer shards to offer, never wrong ones, and every
// opening is checked against the tap's record before it is posted. But it says
// that it is ready only once it has caught up, and one more vault can be lost.
// Only people and their tools wait for that, so it cannot stop the service.
package vault

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/tapseal/tapseal/audit"
	"github.com/tapseal/tapseal/internal/node"
	"github.com/tapseal/tapseal/internal/operator/shard"
	"github.com/tapseal/tapseal/internal/operator/vault/repair"
	"github.com/tapseal/tapseal/internal/operator/vault/store"
	"github.com/tapseal/tapseal/internal/sleep"
	"github.com/tapseal/tapseal/proto/vaultpb"
)

const (
	maintenanceInterval = 250 * time.Millisecond
	// scrubRate is how many bytes a second a vault reads back, to find damage before a reveal does.
	scrubRate = 8 << 20
	// scrubPause is the pause between two rounds of that.
	scrubPause = 2 * time.Second
)

// Vault stores and repairs shards. It knows the audit only through its horizon.
type Vault struct {
	localStore
	self        *node.Self
	capacity    int64
	pauses      pauseDetector
	rings       atomic.Pointer[accordRings]
	repairState atomic.Pointer[repair.State] // what repair last found

	pruned  atomic.Uint64
	space   atomic.Int32
	refused atomic.Bool // a write has failed since room was last reviewed
}

// accordRings caches the rings of one version of the accord.
type accordRings struct {
	accord *audit.Accord
	rings  *shard.Rings
}

// Folder returns where in a node's data folder a vault keeps its shards.
func Folder(dataDir string) string { return filepath.Join(dataDir, "shards") }

// claimFolder marks a data folder as the accord's, by the name of an empty file, unless it is another's.
// Each accord numbers its lanes from 1, so another's shards would be mixed with these, and have them pruned.
func claimFolder(dataDir string, a *audit.Accord) error {
	const prefix = "accord-"
	mark := prefix + a.ID().String()
	entries, _ := os.ReadDir(dataDir) // the store says what is wrong with the folder
	for _, e := range entries {
		if id, ok := strings.CutPrefix(e.Name(), prefix); ok && len(e.Name()) == len(mark) && e.Name() != mark {
			return fmt.Errorf("%s belongs to another accord, %s: check the data folder, or empty it", dataDir, id)
		}
	}
	_ = os.MkdirAll(dataDir, 0o700)
	_ = os.WriteFile(filepath.Join(dataDir, mark), nil, 0o600) // a full disk must still give its shards
	return nil
}

// Open opens the node's store, which may be missing, old or damaged. If capacity
// is not 0, the vault uses no more than about that many bytes.
func Open(self *node.Self, capacity int64) (*Vault, error) {
	if self.Secrets.Retention == (audit.Key{}) {
		return nil, errors.New("this node's secrets have no retention key")
	}
	if err := claimFolder(self.Dir, self.Accord()); err != nil {
		return nil, err
	}
	v := &Vault{self: self, capacity: capacity}
	if err := v.open(Folder(self.Dir), rand.Uint64()); err != nil {
		return nil, err
	}
	s := v.store
	v.repairState.Store(new(repair.State))
	if damaged := s.Stats().Losses; damaged > 0 {
		self.Log.Warn("files are damaged or unreadable; their shards will be rebuilt", "files", damaged)
	}
	v.updateSpace()
	self.Gauge("vault_bytes", "Bytes of shards on disk.", func() float64 { return float64(s.Stats().Bytes) })
	self.Gauge("vault_files", "Files of shards on disk.", func() float64 { return float64(s.Stats().Files) })
	self.Gauge("vault_syncs", "Syncs since the start.", func() float64 { return float64(s.Stats().Syncs) })
	self.Gauge("vault_damaged_files", "Files found damaged or gone since the start.", func() float64 { return float64(s.Stats().Losses) })
	self.Gauge("vault_pruned_epoch", "The last epoch whose files were dropped.", func() float64 { return float64(v.pruned.Load()) })
	self.Gauge("vault_room", "0 with room to spare, 1 when nearly full, 2 when full.", func() float64 { return float64(v.space.Load()) })
	self.Gauge("vault_loss_margin", "How many more vaults the worst stripe that this vault shares can lose, or -1 if it may be unreadable.",
		func() float64 { return float64(v.report().Margin) })
	self.Gauge("vault_lost_blocks", "Confirmed blocks that should have a shard here, and have too few left to be rebuilt.",
		func() float64 { return float64(v.report().Lost) })
	return v, nil
}

// Serve stores, repairs and prunes until ctx ends, and then closes the store.
func (v *Vault) Serve(ctx context.Context) error {
	defer v.store.Close()
	var background sync.WaitGroup
	defer background.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	repairer := newRepairer(v)
	background.Go(func() { repairer.run(ctx) })
	background.Go(func() { v.pauses.watch(ctx) })
	background.Go(func() { v.maintain(ctx) })
	background.Go(func() { v.scrub(ctx) })
	background.Go(func() { v.reread(ctx) })

	v.self.SetReady(func() error {
		if spaceState(v.space.Load()) == full {
			return errors.New("out of space, or the disk refuses writes")
		}
		return v.report().Ready()
	})
	v.self.SetDetails(node.Details{
		Note: func() string {
			return fmt.Sprintf("the stored data can bear the loss of %d more of the vaults", v.report().Margin)
		},
		Answer: func(question string) bool { return v.report().Answer(question) },
	})
	srv := v.self.RPC.Server(access)
	vaultpb.RegisterVaultServer(srv, server{Vault: v})
	return v.self.RPC.Serve(ctx, srv)
}

func (v *Vault) maintain(ctx context.Context) {
	var failing bool
	for sleep.For(ctx, maintenanceInterval) {
		epoch := v.watermarks.epoch.Load()
		all, err := v.store.Prune(v.watermarks.oldest)
		if all {
			v.pruned.Store(epoch)
		}
		err = errors.Join(err, v.store.SaveIndexes())
		if err != nil && !failing {
			v.self.Log.Warn("cannot tidy the store; trying on", "err", err)
		}
		failing = err != nil
		v.updateSpace()
	}
}

func (v *Vault) scrub(ctx context.Context) {
	limiter := rate.NewLimiter(scrubRate, store.ScrubStep)
	for next := uint64(0); ctx.Err() == nil; {
		losses := v.store.Stats().Losses
		var err error
		if next, err = v.store.Scrub(ctx, next, limiter); err != nil {
			v.self.Log.Error("cannot check a file", "err", err)
		}
		limiter.SetLimit(scrubRate)
		if next == 0 || err != nil {
			sleep.For(ctx, scrubPause)
		} else if v.store.Stats().Losses > losses {
			v.self.Log.Warn("a file is damaged or gone; its shards will be rebuilt", "file", next-1)
			limiter.SetLimit(rate.Inf) // damage seldom comes alone
		}
	}
}

func (v *Vault) reread(ctx context.Context) {
	for sleep.For(ctx, scrubPause) {
		if err := v.store.Reread(); err != nil {
			v.self.Log.Error("cannot check a file", "err", err)
		}
	}
}

type spaceState int32

const (
	hasSpace spaceState = iota
	nearlyFull
	full
)

// updateSpace leaves some of the disk unused, and before that some for exchanges under way.
func (v *Vault) updateSpace() {
	free, total, err := v.store.Free()
	if v.capacity > 0 {
		free, total = min(free, v.capacity-v.store.Stats().Bytes), min(total, v.capacity)
	}
	now := hasSpace
	switch refused := v.refused.Swap(false); {
	case refused || err != nil || free < min(total/20, 256<<20):
		now = full
	case free < min(total/5, 2<<30):
		now = nearlyFull
	}
	if was := spaceState(v.space.Swap(int32(now))); now == nearlyFull && was == hasSpace {
		v.self.Log.Warn("nearly full", "free_bytes", free)
	}
}

// writeFailed keeps gateways away for a moment, after which they try again.
func (v *Vault) writeFailed(err error) {
	v.refused.Store(true)
	if spaceState(v.space.Swap(int32(full))) != full {
		v.self.Log.Error("the disk refused a write", "err", err)
	}
}
