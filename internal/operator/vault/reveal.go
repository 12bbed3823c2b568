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

// openers is how many openings a vault builds at once. A draw comes as a burst,
// and must not take the processors that writes need.
const openers = 2

// The vaults take some time over a fresh draw by choice: so much for each sample, within bounds. Opened
// flat out, the samples would hit vaults, replicas and checkers all at once, and requests would queue behind them.
const (
	sampleSpread = 6 * time.Millisecond
	minSpread    = 3 * time.Second
	maxSpread    = 20 * time.Second
)

// postEvery is how long openings gather for one call to the ledger. Whatever its size, a call
// and the votes that follow it cost each replica six syncs, which requests would wait behind.
const postEvery = 300 * time.Millisecond

// revealer answers draws. It keeps nothing on disk: its work is the challenges
// that have no reveal in the ledger.
type revealer struct {
	self        *node.Self
	ledger      *ledger.Client
	options     Options
	queue       openerQueue   // first attempts
	retries     chan struct{} // slots for later ones, so that lost data holds up nothing else
	attemptTime atomic.Int64  // how long attempts take: it rises at once, and falls by halves

	unposted unposted

	pending, posted, failed, fetched atomic.Int64
}

func newRevealer(self *node.Self, client *ledger.Client, options Options) *revealer {
	r := &revealer{self: self, ledger: client, options: options, retries: make(chan struct{}, openers)}
	gauge := func(name, help string, n *atomic.Int64) {
		self.Gauge("vault_"+name, help, func() float64 { return float64(n.Load()) })
	}
	gauge("openings_pending", "Challenges that this vault is opening or waiting to.", &r.pending)
	self.Gauge("vault_opening_bytes", "Size of the openings that are waiting to be posted.", func() float64 { return float64(r.unposted.bytes(math.MaxUint64)) })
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

// revealEpoch reveals this vault's share of an epoch, and what others leave undone,
// until ctx ends. status is the ledger's, as of now.
func (r *revealer) revealEpoch(ctx context.Context, epoch uint64, status ledger.Status) {
	began := time.Now()
	drawn, err := r.ledger.Challenges(ctx, epoch)
	for err != nil {
		if errors.Is(err, ledger.ErrFrozen) || !sleep.For(ctx, ledgerRetry) {
			return
		}
		r.self.Log.Warn("cannot read a draw; trying on", "epoch", epoch, "err", err)
		drawn, err = r.ledger.Challenges(ctx, epoch)
	}
	tasks := make([]*task, len(drawn.Samples))
	for i := range tasks {
		tasks[i] = newTask(ctx, Challenge{drawn.Samples[i], drawn.Proofs[i].Record})
	}
	turns := revealSchedule{r.self.Accord().Names(audit.Vault), r.self.Name, drawn.Draw.Due - drawn.Draw.At}
	untaken := divide(tasks, len(turns.vaults))

	spread := min(max(sampleSpread*time.Duration(len(tasks)), minSpread), maxSpread, min(turns.window, r.self.Accord().Policy.Epoch.Duration)/3)
	if status.Published > epoch {
		spread = 0 // the next draw is waiting for this one
	}

	w := &epochWork{revealer: r, epoch: epoch, step: turns.step(), window: turns.window, ready: make(chan posting, len(tasks))}
	defer w.running.Wait()
	w.running.Go(func() { w.post(ctx) })
	// Shares are gathered in the order in which they were taken, so those of other vaults come after this one's own.
	gathering := make(chan func(), len(untaken))
	defer close(gathering)
	w.running.Go(func() {
		for gather := range gathering {
			gather()
		}
	})
	for poll := 0; ; poll++ {
		active, err := r.poll(ctx, epoch, tasks)
		quiet := func(vault string) bool { return poll > 0 && err == nil && !active[vault] }
		elapsed := status.Time - drawn.Draw.At + time.Since(began)
		untaken = slices.DeleteFunc(untaken, (*share).settled)
		if mine := turns.take(untaken, elapsed, quiet); len(mine) > 0 {
			untaken = slices.DeleteFunc(untaken, func(s *share) bool { return slices.Contains(mine, s) })
			until := time.Now().Add(spread - elapsed)
			gathering <- func() { w.gather(ctx, mine, time.Until(until)) }
		}
		if !sleep.For(ctx, turns.step()) {
			return
		}
	}
}

// poll marks the tasks that have been settled since the last look, and returns who settled them.
func (r *revealer) poll(ctx context.Context, epoch uint64, tasks []*task) (map[string]bool, error) {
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

// post sends the first blob at once, and then what has become ready since its last call. When calls
// are slow it sends less in each, since any opening that gets through keeps the deadline away.
func (w *epochWork) post(ctx context.Context) {
	var waiting []posting
	slow := 2 * w.step
	for limit := 64; ; {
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
		if !answered || time.Since(began) > slow {
			limit = max(len(batch)/8, 1)
		} else {
			limit = min(max(limit, 2*len(batch)), ledger.MaxBatch)
		}
		nearLimit := w.unposted.bytes(w.epoch) > unpostedBytes/4 // Waiting to fill a batch would keep the openers waiting for room.
		for _, p := range batch {
			if !slices.ContainsFunc(p.tasks, func(t *task) bool { return again[t] }) {
				p.release()
			} else {
				p.tasks = slices.DeleteFunc(p.tasks, func(t *task) bool { return !again[t] })
				waiting = append(waiting, p)
			}
		}
		waiting = slices.Clone(waiting[len(batch):]) // so that the posted blobs can leave memory
		if err != nil {
			if !sleep.For(ctx, ledgerRetry) {
				return
			}
			w.self.Log.Warn("cannot post openings; trying on", "epoch", w.epoch, "err", err)
		} else if len(waiting) == 0 && !nearLimit {
			sleep.For(ctx, min(postEvery, slow/4)-time.Since(began))
		}
	}
}

// send offers the ledger a reveal for each unsettled challenge of some postings. It returns those
// that must be offered again and why, and whether the ledger answered at all.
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
		case errors.Is(results[i], ledger.ErrRejected): // perhaps by a replica that lags
			again[t], err = true, results[i]
		}
	}
	return again, answered, err
}
