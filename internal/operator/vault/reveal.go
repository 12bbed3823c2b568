package vault

import (
	"context"
	"errors"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/tapseal/tapseal/core/node"
	"github.com/tapseal/tapseal/core/quorum"
	"github.com/tapseal/tapseal/core/sleep"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/ledger"
	"github.com/tapseal/tapseal/internal/operator/drawn"
	"github.com/tapseal/tapseal/internal/operator/retention"
	"github.com/tapseal/tapseal/internal/operator/shard"
)

// openers limits concurrency: a vault runs this many first attempts at an opening at once, and this many retries
// beside them. A draw comes as a burst, and must not take the processors that writes need.
const openers = 2

// A revealer answers draws. It needs nothing on disk. Its work is always the challenges that have no reveal in the
// ledger, so after a crash this vault, or another, simply starts on those again.
//
// Each challenge is a task, which is settled once the ledger has a reveal for it. An epoch is settled once all its
// tasks are. The tasks are divided into shares (shares.go), and a schedule says which vault takes each share, and
// when (schedule.go). The vault groups a share's tasks by exchange, and builds one joint opening for each group
// (open.go). That opening with its tasks is a posting, which goes to a tap (deliver.go).
//
// The commit point of a reveal is the ledger's write of the reveal fact. The ledger keeps the first one for each
// challenge, so handing in an opening twice is harmless.
type revealer struct {
	self        *node.Self
	ledger      *ledger.Client
	courier     *ledger.Client // for openings; unlike ledger, it stays with one tap for as long as that works
	options     Options
	queue       turnQueue       // for first attempts
	cache       retention.Cache // likewise
	retries     chan struct{}   // a semaphore for retries, which are kept apart so that lost data delays no other sample
	attemptTime atomic.Int64    // in nanoseconds: the last attempt's duration, or half the previous value if that is more

	activeUntil atomic.Pointer[time.Time] // until when the vault says that it is revealing

	working   sync.Map // has each *epochWork as a key
	draws     openDraws
	doubted   atomic.Uint64 // the last epoch for which its own tap is no longer preferred; see doubt.go
	reading   atomic.Uint64 // the epoch whose draw it is reading, or 0
	givingUp  rate.Sometimes
	mayGiveUp func() bool // may be nil
	unposted  unposted

	drawn        *drawn.Store // see keep.go
	unkept       atomic.Int64 // bytes of cases that wait for it
	uncopied     atomic.Int64 // likewise, of those that wait for other vaults
	spreading    sleep.Mutex  // held while a large case is copied
	silentSince  sync.Map     // from a vault's name to when it last left a copy unanswered
	rings        shard.RingsCache
	keepFailures rate.Sometimes

	// These are exported as metrics. See newRevealer.
	pending, posted, failed, fetched atomic.Int64
}

func newRevealer(self *node.Self, client *ledger.Client, options Options) *revealer {
	r := &revealer{self: self, ledger: client, courier: ledger.New(self), options: options, retries: make(chan struct{}, openers)}
	r.keepFailures.Interval, r.givingUp.Interval = time.Minute, time.Minute
	self.Gauge("vault_openings_pending", "Challenges that this vault is opening or waiting to.", func() float64 { return float64(r.pending.Load()) })
	const allEpochs = math.MaxUint64
	self.Gauge("vault_opening_bytes", "Size of the openings that are waiting to be posted.", func() float64 { return float64(r.unposted.bytes(allEpochs)) })
	self.Gauge("vault_opening_cache_bytes", "Plaintext that is kept for the openings of a draw.", func() float64 { return float64(r.cache.Size()) })
	self.Gauge("vault_given_up_epoch", "The last epoch whose remaining samples this vault has given up as lost, or 0.", func() float64 {
		_, givenUp := r.draws.list()
		return float64(givenUp)
	})
	counter := func(name, help string, n *atomic.Int64) {
		self.Counter("vault_"+name, help, func() float64 { return float64(n.Load()) })
	}
	counter("openings_failed_total", "Attempts at an opening that failed.", &r.failed)
	counter("openings_fetched_bytes_total", "Compressed bytes that openings fetched from the vaults.", &r.fetched)
	counter("reveals_total", "Challenges whose openings a tap took from this vault.", &r.posted)
	return r
}

// run reads the draws in order, and works on each until all its challenges have reveals. However many draws are waiting, the
// vault makes one call at a time to read them, and one to follow them all (draws.go).
func (r *revealer) run(ctx context.Context, from uint64) {
	var running sync.WaitGroup
	defer running.Wait()
	running.Go(func() {
		for sleep.Beat(ctx, min(sleep.Tick, r.self.Policy().Deadline.Duration/16)) {
			r.pollReveals(ctx)
		}
	})
	var status quorum.Status
	for epoch := from; ; epoch++ {
		if epoch > status.Drawn {
			status, _ = await(ctx, r.ledger, func(s quorum.Status) bool { return s.Drawn >= epoch && s.Drawn > s.Settled })
			epoch = max(epoch, status.Settled+1)
		}
		if epoch > r.doubted.Load() {
			r.ledger.KeepToDuty(status.Settled+1, epoch)
			r.courier.KeepToDuty(status.Settled+1, epoch)
		}
		drawn := r.readDraw(ctx, epoch)
		// A retired vault gets no shares. It may have been retired while it waited for the draw, so this check and the
		// schedule use the same list.
		vaults := r.self.Accord().Directory().StayingNames(wire.Vault)
		if ctx.Err() != nil || !slices.Contains(vaults, r.self.Name) {
			return
		}
		if drawn == nil {
			status = quorum.Status{} // Later epochs may be settled too.
			continue
		}
		if len(drawn.Samples) == 0 {
			continue
		}
		if epoch <= r.draws.pruned {
			r.self.Log.Warn("asked again for an epoch that was settled; if this lasts, the replicas are on old copies of their disks, and the parties must sign a successor accord", "epoch", epoch)
		}
		// The draw's own times are one replica's word, so they may hurry the vault, but cannot make it wait or give up.
		drawnAt := time.Now().Add(-max(0, status.Time-drawn.Draw.At))
		schedule := revealSchedule{vaults: vaults, self: r.self.Name, window: evidence.RevealWindow(r.self.Accord().InForce(epoch).Policy, len(drawn.Samples))}
		if status.Published <= epoch { // Otherwise the next epoch's draw is waiting for these reveals.
			schedule.spread = spreadFor(len(drawn.Samples), min(schedule.window, r.self.Accord().InForce(epoch).Policy.Epoch.Duration))
		}
		r.stayActive(drawnAt.Add(schedule.spread / 4)) // It needs some time to begin, and to make its first opening.
		unsettled, tasks := r.draws.add(ctx, r.self.Secrets, drawn)
		r.pollReveals(ctx)
		running.Go(func() { r.revealEpoch(unsettled, tasks, schedule, drawnAt) })
	}
}

// readDraw returns an epoch's verified draw, or nil if the epoch is settled or ctx ends.
func (r *revealer) readDraw(ctx context.Context, epoch uint64) *quorum.Challenges {
	r.reading.Store(epoch)
	defer r.reading.Store(0)
	for ctx.Err() == nil {
		drawn, err := r.ledger.Challenges(ctx, epoch)
		if err == nil {
			return drawn
		}
		if errors.Is(err, quorum.ErrFrozen) || !sleep.For(ctx, sleep.Tick) {
			break
		}
		r.self.Log.Warn("cannot read a draw; retrying", "epoch", epoch, "err", err)
		r.ledger.AskAnother()
	}
	return nil
}

// revealEpoch reveals this vault's shares of an epoch, and takes over those that other vaults leave undone, until ctx ends.
func (r *revealer) revealEpoch(ctx context.Context, tasks []*task, schedule revealSchedule, drawnAt time.Time) {
	untaken := divide(tasks, len(schedule.vaults))
	w := &epochWork{revealer: r, epoch: tasks[0].Epoch, step: schedule.step(), window: schedule.window, ready: make(chan posting, len(tasks))}
	w.lastStart = drawnAt.Add(schedule.spread)
	defer r.cache.Clear() // An idle vault holds no plaintext.
	defer w.running.Wait()
	r.working.Store(w, nil)
	defer r.working.Delete(w)
	w.running.Go(func() { w.deliver(ctx) })
	if w.epoch > r.doubted.Load() {
		w.running.Go(func() { r.courier.PreferTapOf(ctx, w.epoch) })
	}
	// One goroutine gathers shares in the order in which they were taken, so this vault's own come before those
	// that it takes over.
	gathering := make(chan []*share, len(untaken))
	defer close(gathering)
	w.running.Go(func() {
		sleep.For(ctx, time.Until(drawnAt.Add(schedule.firstStart())))
		for shares := range gathering {
			w.gathering.Store(true)
			w.gather(ctx, shares)
			w.gathering.Store(false)
		}
	})
	for first := true; ; first = false {
		// Under overload every vault looks quiet. If each then took every share, all the work would be done nine times.
		for !first && r.behind(w.epoch) {
			if !sleep.For(ctx, schedule.step()) {
				return
			}
		}
		// A quiet vault is not handing in openings, and its shares may be taken over. At first nobody has had the time to.
		quiet := func(string) bool { return false }
		if !first {
			others := slices.DeleteFunc(r.self.Accord().Directory().StayingNames(wire.Vault), func(name string) bool { return name == r.self.Name })
			statuses := retention.Statuses(ctx, r.self, others, schedule.step()/2)
			quiet = func(vault string) bool { return !statuses[vault].GetRevealing() }
		}
		elapsed := time.Since(drawnAt)
		untaken = slices.DeleteFunc(untaken, (*share).settled)
		if mine := schedule.take(untaken, elapsed, quiet); len(mine) > 0 {
			untaken = slices.DeleteFunc(untaken, func(s *share) bool { return slices.Contains(mine, s) })
			for _, s := range mine {
				w.unstarted.Add(int64(s.size()))
			}
			gathering <- mine
		}
		if len(untaken) == 0 || !sleep.For(ctx, schedule.step()) {
			return
		}
	}
}

// behind reports whether the vault is late with the work that it already has, of an epoch or an earlier one. It then takes over no
// more, which would only wait its turn. Samples that have failed once do not count, since they may be lost.
func (r *revealer) behind(epoch uint64) bool {
	for key := range r.working.Range {
		w := key.(*epochWork)
		overdue := time.Now().After(w.lastStart) && (w.gathering.Load() || r.queue.waits(w.epoch))
		if w.epoch <= epoch && (overdue || w.undelivered.Load()) {
			return true
		}
	}
	return false
}

// stayActive makes the vault say that it is revealing, until at least the given time.
func (r *revealer) stayActive(until time.Time) {
	if was := r.activeUntil.Load(); was == nil || until.After(*was) {
		r.activeUntil.Store(&until)
	}
}

// active reports whether a tap has lately taken an opening from this vault, or the vault has only just begun on a draw, or made a large opening.
func (r *revealer) active() bool {
	until := r.activeUntil.Load()
	return until != nil && time.Now().Before(*until)
}
