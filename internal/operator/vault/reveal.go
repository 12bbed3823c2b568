package vault

import (
	"context"
	"errors"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tapseal/tapseal/audit"
	"github.com/tapseal/tapseal/internal/failpoint"
	"github.com/tapseal/tapseal/internal/ledger"
	"github.com/tapseal/tapseal/internal/node"
	"github.com/tapseal/tapseal/internal/sleep"
)

// openers limits concurrency: a vault runs this many first attempts at an opening at once, and this many retries
// beside them. A draw comes as a burst, and must not take the processors that writes need.
const openers = 2

// The vaults deliberately spread a fresh draw's openings over some time: sampleSpread for each sample, within these
// bounds. Otherwise the samples would load the vaults, replicas and checkers all at once, and delay users'
// requests.
const (
	sampleSpread = 6 * time.Millisecond
	minSpread    = 3 * time.Second
	maxSpread    = 20 * time.Second
)

// postEvery is how long openings are batched for one call to the ledger. Whatever its size, a call and the votes
// that follow it cost each replica six fsyncs, behind which users' requests would wait.
const postEvery = 300 * time.Millisecond

// A revealer answers draws. It keeps nothing on disk. Its work is always the challenges that have no reveal in the
// ledger, so after a crash this vault, or another, simply starts on those again.
//
// Each challenge is a task, which is settled once the ledger has a reveal for it. An epoch is settled once all its
// tasks are. The tasks are divided into shares (shares.go), and a schedule says which vault takes each share, and
// when (schedule.go). The vault groups a share's tasks by exchange, and builds one encrypted blob for each group
// (open.go). A blob with its tasks is a posting, which this file sends to the ledger.
//
// The commit point of a reveal is the ledger's write of the reveal fact. The ledger keeps the first one for each
// challenge, so posting an opening twice is harmless.
type revealer struct {
	self        *node.Self
	ledger      *ledger.Client
	options     Options
	queue       openerQueue   // for first attempts
	retries     chan struct{} // a semaphore for retries, which are kept apart so that lost data delays no other sample
	attemptTime atomic.Int64  // in nanoseconds: the last attempt's duration, or half the previous value if that is more

	unposted unposted

	// These are exported as metrics. See newRevealer.
	pending, posted, failed, fetched atomic.Int64
}

func newRevealer(self *node.Self, client *ledger.Client, options Options) *revealer {
	r := &revealer{self: self, ledger: client, options: options, retries: make(chan struct{}, openers)}
	gauge := func(name, help string, n *atomic.Int64) {
		self.Gauge("vault_"+name, help, func() float64 { return float64(n.Load()) })
	}
	gauge("openings_pending", "Challenges that this vault is opening or waiting to.", &r.pending)
	const allEpochs = math.MaxUint64
	self.Gauge("vault_opening_bytes", "Size of the openings that are waiting to be posted.", func() float64 { return float64(r.unposted.bytes(allEpochs)) })
	gauge("openings_failed", "Attempts at an opening that failed, since the start.", &r.failed)
	gauge("openings_fetched_bytes", "Compressed bytes that openings fetched from the vaults, since the start.", &r.fetched)
	gauge("reveals", "Reveals by this vault that the ledger took, since the start.", &r.posted)
	return r
}

// run works on each epoch from its draw until it is settled.
func (r *revealer) run(ctx context.Context) {
	var epochs sync.WaitGroup
	defer epochs.Wait()
	var known ledger.Status
	stops := map[uint64]context.CancelFunc{}
	for {
		status, ok := await(ctx, r.ledger, func(s ledger.Status) bool { return s.Drawn > known.Drawn || s.Settled > known.Settled })
		if !ok {
			return
		}
		for epoch := max(known.Drawn, status.Settled) + 1; epoch <= status.Drawn; epoch++ {
			ctx, stop := context.WithCancel(ctx)
			stops[epoch] = stop
			epochs.Go(func() { r.revealEpoch(ctx, epoch, status) })
		}
		for epoch, stop := range stops {
			if epoch <= status.Settled {
				stop()
				delete(stops, epoch)
			}
		}
		known = status
	}
}

// revealEpoch reveals this vault's shares of an epoch, and takes over those that other vaults leave undone, until
// ctx ends. status must be the ledger's current status.
func (r *revealer) revealEpoch(ctx context.Context, epoch uint64, status ledger.Status) {
	began := time.Now()
	drawn, err := r.ledger.Challenges(ctx, epoch)
	for err != nil {
		if errors.Is(err, ledger.ErrFrozen) || !sleep.For(ctx, ledgerRetry) {
			return
		}
		r.self.Log.Warn("cannot read a draw; retrying", "epoch", epoch, "err", err)
		drawn, err = r.ledger.Challenges(ctx, epoch)
	}
	tasks := make([]*task, len(drawn.Samples))
	for i := range tasks {
		tasks[i] = newTask(ctx, Challenge{drawn.Samples[i], drawn.Proofs[i].Record})
	}
	schedule := revealSchedule{vaults: r.self.Accord().Names(audit.Vault), self: r.self.Name, window: drawn.Draw.Due - drawn.Draw.At}
	untaken := divide(tasks, len(schedule.vaults))

	// The openings should be in before they are due, and before the next draw. Spreading them may use a third of
	// that time, which leaves the rest for retries and for taking over from other vaults.
	available := min(schedule.window, r.self.Accord().Policy.Epoch.Duration)
	spread := min(max(sampleSpread*time.Duration(len(tasks)), minSpread), maxSpread, available/3)
	if status.Published > epoch {
		spread = 0 // The next epoch's draw is waiting for these reveals.
	}

	w := &epochWork{revealer: r, epoch: epoch, step: schedule.step(), window: schedule.window, ready: make(chan posting, len(tasks))}
	defer w.running.Wait()
	w.running.Go(func() { w.post(ctx) })
	// One goroutine gathers shares in the order in which they were taken, so this vault's own come before those
	// that it takes over.
	gathering := make(chan func(), len(untaken))
	defer close(gathering)
	w.running.Go(func() {
		for gather := range gathering {
			gather()
		}
	})
	for poll := 0; ; poll++ {
		active, err := r.pollReveals(ctx, epoch, tasks)
		// The first poll has nothing to compare with, and a failed poll shows nothing, so neither finds a vault
		// quiet. A quiet vault has revealed nothing since the last poll, and its shares may be taken over.
		quiet := func(vault string) bool { return poll > 0 && err == nil && !active[vault] }
		elapsed := status.Time - drawn.Draw.At + time.Since(began) // since the draw
		untaken = slices.DeleteFunc(untaken, (*share).settled)
		if mine := schedule.take(untaken, elapsed, quiet); len(mine) > 0 {
			untaken = slices.DeleteFunc(untaken, func(s *share) bool { return slices.Contains(mine, s) })
			until := time.Now().Add(spread - elapsed)
			gathering <- func() { w.gather(ctx, mine, time.Until(until)) }
		}
		if !sleep.For(ctx, schedule.step()) {
			return
		}
	}
}

// pollReveals settles the tasks that have gained a reveal in the ledger since the last poll. It returns the names
// of the nodes that signed those reveals.
func (r *revealer) pollReveals(ctx context.Context, epoch uint64, tasks []*task) (map[string]bool, error) {
	reveals, err := r.ledger.Reveals(ctx, epoch, func(index uint32) bool { return int(index) < len(tasks) && !tasks[index].settled() })
	active := map[string]bool{}
	for _, reveal := range reveals {
		if reveal.Epoch == epoch {
			tasks[reveal.Index].settle()
			active[reveal.Signer] = true
		}
	}
	return active, err
}

// post sends blobs to the ledger until ctx ends. It sends the first at once, and after that whatever has become ready
// since the last call. When calls are slow it puts fewer blobs in each, so that some get through soon. Each reveal
// that the ledger accepts extends the deadline of the rest.
func (w *epochWork) post(ctx context.Context) {
	var waiting []posting
	slowCall := 2 * w.step // a call that takes longer than this is slow
	limit := 64            // the most postings in the next call
	for {
		if len(waiting) == 0 {
			select {
			case <-ctx.Done():
				return
			case p := <-w.ready:
				waiting = append(waiting, p)
			}
		}
		for len(w.ready) > 0 {
			waiting = append(waiting, <-w.ready)
		}
		batch, began := waiting[:min(limit, len(waiting))], time.Now()
		failpoint.At("reveal")
		again, answered, err := w.send(ctx, batch)
		if !answered || time.Since(began) > slowCall {
			limit = max(len(batch)/8, 1)
		} else {
			limit = min(max(limit, 2*len(batch)), ledger.MaxBatch)
		}
		// Near the limit on unposted bytes, waiting to fill a batch would stall the openers.
		nearLimit := w.unposted.bytes(w.epoch) > unpostedBytes/4
		for _, p := range batch {
			if !slices.ContainsFunc(p.tasks, func(t *task) bool { return again[t] }) {
				p.release()
			} else {
				p.tasks = slices.DeleteFunc(p.tasks, func(t *task) bool { return !again[t] })
				waiting = append(waiting, p)
			}
		}
		waiting = slices.Clone(waiting[len(batch):]) // The clone lets the posted blobs be freed.
		if err != nil {
			if !sleep.For(ctx, ledgerRetry) {
				return
			}
			w.self.Log.Warn("cannot post openings; retrying", "epoch", w.epoch, "err", err)
		} else if len(waiting) == 0 && !nearLimit {
			// Let the next batch fill, but for at most half a step. The other vaults poll once a step, and take over
			// the shares of a vault that has revealed nothing.
			sleep.For(ctx, min(postEvery, slowCall/4)-time.Since(began))
		}
	}
}

// send submits a reveal for each unsettled challenge of some postings. It returns the tasks that must be submitted
// again, and whether the ledger answered at all. err is the failure of the call, or else one of the rejections.
// A task that gets ErrConflict or ErrFrozen is not submitted again, because another reveal has settled it first.
func (w *epochWork) send(ctx context.Context, batch []posting) (again map[*task]bool, answered bool, err error) {
	var tasks []*task
	var openings []ledger.Opening
	for _, p := range batch {
		for _, t := range p.tasks {
			if !t.settled() {
				tasks, openings = append(tasks, t), append(openings, ledger.Opening{Index: t.Index, Blob: p.blob})
			}
		}
	}
	results, err := w.ledger.Reveal(ctx, w.epoch, openings...)
	again, answered = map[*task]bool{}, err == nil
	for i, t := range tasks {
		switch {
		case !answered:
			again[t] = true
		case results[i] == nil:
			w.posted.Add(1)
		case errors.Is(results[i], ledger.ErrRejected): // The replica may only be lagging.
			again[t], err = true, results[i]
		}
	}
	return again, answered, err
}
