package vault

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"
	"google.golang.org/protobuf/proto"

	"github.com/tapseal/tapseal/core/sleep"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/internal/operator/retention"
	"github.com/tapseal/tapseal/internal/operator/shard"
	"github.com/tapseal/tapseal/internal/operator/vault/repair"
	"github.com/tapseal/tapseal/proto/vaultpb"
)

// This file does the I/O of repair, whose rules are in package repair. In each round the vault asks its peers for
// their inventories, which list the shards that they have stored since it last asked. The planner works out which
// shards should be here and are not, and groups them in batches. For each batch the vault fetches the peers' shards
// of the same blocks, and computes its own from them.

const (
	// arrivalDelay is the wait between seeing a stripe at a peer and concluding that this vault's shard of it is
	// missing. The shard is most likely still on its way from the gateway. arrivalDelay is also the pause after an
	// idle round, in which the peers listed nothing that this vault may lack.
	arrivalDelay = 500 * time.Millisecond
	// eagerPause is the pause between idle rounds while the vault is not ready, so that it becomes ready sooner.
	eagerPause = 100 * time.Millisecond
	// peerTimeout bounds the wait for the peers' inventories, and for their shards of one batch.
	peerTimeout = 2 * time.Second
	// hedgeAfter is how long the first peers have to send a batch's shards before the other peers are asked too.
	hedgeAfter = 500 * time.Millisecond
	// repairWorkers is how many batches are rebuilt at once. Each mostly waits, for peers and then for an fsync.
	repairWorkers = 3
	// repairBurst is how many bytes may be rebuilt at once, ahead of [repairRate]. It is about one batch.
	repairBurst = 1 << 20
	// roundSize is the bytes of listings from which a peer is asked for no further page in a round.
	roundSize = 128 << 10
)

// repairRate returns the limit on rebuilt shards, in bytes a second, for a vault that holds so many bytes. The peers read
// and send six times as much, and at the highest rate that takes about one core in all. So an empty vault begins gently, and
// speeds up as it fills. That makes a refill of any size at most 20 s longer.
func repairRate(held int64) rate.Limit { return rate.Limit(min(max(held/8, 4<<20), 24<<20)) }

// A repairer does the I/O that a [repair.Planner] asks for. It runs all the time, and not only after a failure.
type repairer struct {
	*Vault
	limiter *rate.Limiter

	// mu guards planner while a round has several goroutines. Between those phases, only run touches planner.
	mu      sync.Mutex
	planner *repair.Planner
	began   time.Time // of the round in progress
	search  sourceSearch

	// known has each peer's fitness, if the last round read all the inventories to their ends and rebuilt nothing.
	known map[string]*vaultpb.InventoryPage

	rebuilt, rounds atomic.Int64
}

func newRepairer(v *Vault) *repairer {
	r := &repairer{Vault: v, planner: repair.New(v.self.Name, &v.localStore), limiter: rate.NewLimiter(repairRate(0), repairBurst)}
	r.search.concurrent = true
	v.self.Counter("vault_repair_shards_total", "Shards rebuilt since the start.", func() float64 { return float64(r.rebuilt.Load()) })
	v.self.Gauge("vault_repair_backlog", "Segments known to lack shards here.", func() float64 { return float64(v.repairState.Load().Backlog) })
	v.self.Gauge("vault_repair_unconfirmed", "Segments in the backlog that lack only blocks that were never confirmed. They stay there until they are pruned.",
		func() float64 { return float64(v.repairState.Load().Unconfirmed) })
	v.self.Counter("vault_repair_rounds_total", "Rounds that compared all that the answering peers had, and rebuilt what could be.",
		func() float64 { return float64(r.rounds.Load()) })
	return r
}

// run does one round of repair after another, until ctx ends.
func (r *repairer) run(ctx context.Context) {
	if r.askedTaps != nil {
		<-r.askedTaps
	}
	for {
		r.noteRound(r.conditions(), r.report())
		r.began = time.Now() // before the taps' word is read
		committed := r.committed.current(&r.watermarks)
		committed.Uninformed, committed.Audited = r.uninformed.Load(), r.audited.oldest
		r.checkKeys(committed.Extents)
		r.planner.SetCommitted(committed)
		r.readInventories(ctx, r.planner.Begin(r.began, r.conditions()))
		idle := r.planner.Idle()
		if !idle && !sleep.For(ctx, arrivalDelay) {
			return
		}
		batches := r.planner.Plan(time.Now())
		if len(batches) > 0 {
			r.known = nil
		}
		r.publish()
		r.rebuildAll(ctx, batches)
		thorough := r.planner.End()
		if ring, heard, ok := r.planner.State().CaughtUpWith(); ok {
			r.cases.note(ring, heard)
		}
		r.noteRound(r.conditions(), r.planner.State().Report(time.Now(), r.conditions()))
		r.publish()
		r.noteVetted()
		if thorough {
			r.rounds.Add(1)
		}
		r.readRecipes(ctx)

		var pause time.Duration
		if idle && r.report().Ready() == nil {
			pause = arrivalDelay
		} else if idle {
			pause = eagerPause
		}
		if !sleep.For(ctx, pause) {
			return
		}
	}
}

// readRecipes tells the planner which segments some recipes name, if it has doubts.
func (r *repairer) readRecipes(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, peerTimeout/2) // The next round must still end within repair.MaxLag.
	defer cancel()
	r.search.advance(r.store, r.planner, func(recipe shard.Segment) ([]shard.Segment, error) {
		return retention.Sources(ctx, r.self, recipe)
	})
}

// publish makes the planner's state the one that readiness, metrics and peers see.
func (r *repairer) publish() {
	state := r.planner.State()
	before := r.report()
	r.repairState.Store(&state)
	switch now := r.report(); {
	case now.Guessed && before.Lost == 0:
		r.self.Log.Error("data may be lost: too few shards are left of writes that may have been cut short", "blocks", now.Lost)
	case now.Lost > 0 && !now.Guessed && (before.Lost == 0 || before.Guessed):
		r.self.Log.Error("confirmed data is lost: too few of its shards are left on any vault", "blocks", now.Lost)
	}
}

// readInventories gives the planner a list of what each peer has stored since it was last asked.
func (r *repairer) readInventories(ctx context.Context, peers []string) {
	ctx, cancel := context.WithTimeout(ctx, peerTimeout)
	defer cancel()
	rest, wake := context.WithCancel(r.resting())
	defer wake()
	known := map[string]*vaultpb.InventoryPage{}
	var asking sync.WaitGroup
	for _, name := range peers {
		asking.Go(func() {
			peer := vaultpb.NewVaultClient(r.self.RPC.Dial(name))
			for taken, more, was := 0, true, r.known[name]; more && taken < roundSize; was = nil {
				r.mu.Lock()
				request := r.planner.Request(name)
				r.mu.Unlock()
				page, err := askKnowing(ctx, rest, was, func(ctx context.Context) (*vaultpb.InventoryPage, error) {
					return peer.Inventory(ctx, request)
				})
				if err != nil || page.More || !proto.Equal(fitnessIn(page), was) {
					wake() // One peer's news must not wait for the others.
				}
				if err != nil {
					return
				}
				taken, more = taken+len(page.Listing), page.More
				r.committed.recall(page.Extents, &r.watermarks)
				r.mu.Lock()
				r.planner.AddPage(name, page)
				if !more {
					known[name] = fitnessIn(page)
				}
				r.mu.Unlock()
			}
		})
	}
	asking.Wait()
	r.known = nil
	if len(known) == len(peers) {
		r.known = known
	}
}

// fitnessIn returns the part of a peer's page on which this vault's margin depends.
func fitnessIn(page *vaultpb.InventoryPage) *vaultpb.InventoryPage {
	return &vaultpb.InventoryPage{Ring: page.Ring, CaughtUp: page.CaughtUp, RecipesRead: page.RecipesRead}
}

// rebuildAll rebuilds a round's batches. It works on only a few at a time, each of which is one small append, so
// that the gateways' writes never wait behind much repair.
func (r *repairer) rebuildAll(ctx context.Context, batches []*repair.Batch) {
	var workers errgroup.Group
	workers.SetLimit(repairWorkers)
	for _, b := range batches {
		workers.Go(func() error {
			stored := r.rebuild(ctx, b)
			r.mu.Lock()
			defer r.mu.Unlock()
			r.planner.Finish(b, stored)
			r.publish()
			r.noteVetted()
			return nil
		})
	}
	_ = workers.Wait() // The workers return no errors.
}

// rebuild stores as much of a batch as the peers' shards allow. It returns false if the disk is full or the write
// fails.
func (r *repairer) rebuild(ctx context.Context, b *repair.Batch) (stored bool) {
	if spaceState(r.space.Load()) == full || ctx.Err() != nil {
		return false
	}
	r.fetch(ctx, b)
	shards, marks := b.Rebuild()
	if err := r.store.Put(append(shards, marks...)...); err != nil {
		r.writeFailed(err)
		return false
	}
	if len(shards) > 0 && r.Refilling() {
		r.refilled.Store(true)
	}
	r.rebuilt.Add(int64(len(shards)))
	var size int
	for _, s := range shards {
		size += len(s)
	}
	r.limiter.SetLimit(repairRate(r.store.Stats().Bytes))
	for ; size > 0; size -= repairBurst {
		_ = r.limiter.WaitN(ctx, min(size, repairBurst)) // It fails only when ctx ends.
	}
	return true
}

// fetch gets a batch's shards from the peers. It asks only as many peers as a stripe needs, and asks the rest if
// those are slow or have too little. The rest include any vault that is retiring. Such a vault may have been switched off
// for good, so its shards are used, but nothing is concluded from its answer.
func (r *repairer) fetch(ctx context.Context, b *repair.Batch) {
	ctx, cancel := context.WithTimeout(ctx, peerTimeout)
	defer cancel()
	type answer struct {
		source string
		shards [][]byte
		err    error
	}
	sources := slices.Clone(b.Sources)
	for _, name := range r.self.Admitted(wire.Vault) {
		if _, retired := r.self.Accord().Retirement(name); retired && !slices.Contains(sources, name) {
			sources = append(sources, name)
		}
	}
	answers := make(chan answer, len(sources)) // with room for all, since the late ones are never read
	request := b.Request()
	var asked int
	askUpTo := func(n int) {
		for ; asked < min(n, len(sources)); asked++ {
			source := sources[asked]
			go func() {
				shards, err := retention.ReadShards(ctx, r.self, source, request)
				answers <- answer{source, shards, err}
			}()
		}
	}
	hedge := time.After(hedgeAfter)
	for heard := 0; heard < len(sources) && !b.Enough(); {
		askUpTo(b.Needed)
		if heard == asked {
			askUpTo(len(sources))
		}
		select {
		case a := <-answers:
			b.Add(a.source, a.shards, a.err == nil && slices.Contains(b.Sources, a.source))
			heard++
		case <-hedge:
			askUpTo(len(sources))
		}
	}
}

// conditions returns the current facts on which the findings of repair depend.
func (v *Vault) conditions() repair.Conditions {
	stats := v.store.Stats()
	c := repair.Conditions{
		Rings: v.rings.Of(v.self.Accord()), Losses: stats.Losses, Falls: stats.Falls, Outlived: v.watermarks.outlivedEpoch(),
		Resumed: v.pauses.check(time.Now()), Unfit: v.unfit(stats.Unverified),
	}
	if v.lacksCases() {
		c.Unfinished = errLacksCases
	} else if v.repairState.Load().SourcesUnchecked {
		c.Unfinished = errUnchecked
	}
	return c
}

// report returns what the vault can say now about itself and the stored data.
func (v *Vault) report() repair.Report {
	r := v.repairState.Load().Report(time.Now(), v.conditions())
	if _, lost := v.earlier.count(); lost > 0 {
		r.Lost, r.Guessed, r.Margin = max(r.Lost, lost), false, -1
	}
	return r
}
