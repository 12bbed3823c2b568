package vault

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tapseal/tapseal/audit"
	"github.com/tapseal/tapseal/internal/ledger"
	"github.com/tapseal/tapseal/internal/link"
	"github.com/tapseal/tapseal/internal/moment"
	"github.com/tapseal/tapseal/internal/node"
	"github.com/tapseal/tapseal/internal/operator/retention"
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
	self    *node.Self
	ledger  *ledger.Client
	options Options
	backlog backlog       // first attempts
	retries chan struct{} // slots for later ones, so that lost data holds up nothing else
	lately  atomic.Int64  // how long attempts take: it rises at once, and falls by halves

	pending, posted, failed, fetched atomic.Int64
}

func newRevealer(self *node.Self, client *ledger.Client, options Options) *revealer {
	r := &revealer{self: self, ledger: client, options: options, retries: make(chan struct{}, openers)}
	gauge := func(name, help string, n *atomic.Int64) {
		self.Gauge("vault_"+name, help, func() float64 { return float64(n.Load()) })
	}
	gauge("openings_pending", "Challenges that this vault is opening or waiting to.", &r.pending)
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
			epochs.Go(func() { r.answer(ctx, epoch, status) })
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

// task is the state of one challenge in this vault.
type task struct {
	Challenge
	unsettled context.Context // ends when the ledger has a reveal for it, or the work on its epoch stops
	settle    context.CancelFunc
	taken     bool
	rest      time.Time // until when its opener rests afterwards
}

func (t *task) settled() bool { return t.unsettled.Err() != nil }

// answer reveals this vault's share of an epoch, and what others leave undone,
// until ctx ends. status is the ledger's, as of now.
func (r *revealer) answer(ctx context.Context, epoch uint64, status ledger.Status) {
	began := time.Now()
	drawn, err := r.ledger.Challenges(ctx, epoch)
	for err != nil {
		if errors.Is(err, ledger.ErrFrozen) || !node.Sleep(ctx, ledgerRetry) {
			return
		}
		r.self.Log.Warn("cannot read a draw; trying on", "epoch", epoch, "err", err)
		drawn, err = r.ledger.Challenges(ctx, epoch)
	}
	tasks := make([]task, len(drawn.Samples))
	for i := range tasks {
		tasks[i].Challenge = Challenge{drawn.Samples[i], drawn.Proofs[i].Record}
		tasks[i].unsettled, tasks[i].settle = context.WithCancel(ctx)
	}
	untaken := make([]*task, len(tasks)) // in the order that retention.Opener is quickest in
	for i := range tasks {
		untaken[i] = &tasks[i]
	}
	slices.SortFunc(untaken, func(b, a *task) int {
		return cmp.Or(a.Lane.Compare(b.Lane), cmp.Compare(a.Record.Conn, b.Record.Conn), cmp.Compare(a.Record.Frame, b.Record.Frame))
	})
	turns := turns{r.self.Accord().Names(audit.Vault), r.self.Name, drawn.Draw.Due - drawn.Draw.At}

	spread := min(max(sampleSpread*time.Duration(len(tasks)), minSpread), maxSpread, min(turns.window, r.self.Accord().Policy.Epoch.Duration)/3)
	if status.Published > epoch {
		spread = 0 // the next draw is waiting for this one
	}

	var work sync.WaitGroup
	defer work.Wait()
	ready := make(chan ledger.Opening, len(tasks))
	work.Go(func() { r.post(ctx, epoch, 2*turns.step(), ready) })
	for look := 0; ; look++ {
		active, err := r.look(ctx, epoch, tasks)
		quiet := func(vault string) bool { return look > 0 && err == nil && !active[vault] }
		elapsed := status.Time - drawn.Draw.At + time.Since(began)
		untaken = slices.DeleteFunc(untaken, func(t *task) bool { return t.taken || t.settled() })
		mine := turns.take(untaken, elapsed, quiet)
		for i, t := range mine {
			t.taken, t.rest = true, time.Now().Add((spread-elapsed)*time.Duration(i+1)/time.Duration(len(mine)))
			place := r.backlog.join(epoch)
			work.Go(func() { r.open(ctx, t, place, turns.step(), turns.window, ready) })
		}
		if !node.Sleep(ctx, turns.step()) {
			return
		}
	}
}

// look marks the tasks that have been settled since the last look, and returns who settled them.
func (r *revealer) look(ctx context.Context, epoch uint64, tasks []task) (map[string]bool, error) {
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

// open builds and encrypts one opening. It tries until the challenge is settled,
// since missing shards may come back. The first attempt soon gives way to other samples, unless
// they are as slow: work that is thrown away only slows the rest. Later ones wait a whole window and more.
func (r *revealer) open(ctx context.Context, t *task, first place, step, window time.Duration, ready chan<- ledger.Opening) {
	r.pending.Add(1)
	defer r.pending.Add(-1)
	patience := func() time.Duration { return min(max(2*step, 2*time.Duration(r.lately.Load())), window/2) }
	for attempt := 0; ; attempt++ {
		o, err := r.read(t, first, patience)
		first, patience = nil, func() time.Duration { return window << min(attempt, 10) }
		if t.settled() {
			return
		}
		if err == nil && r.options.Reveal != nil {
			if o = r.options.Reveal(ctx, t.Challenge, o); o == nil {
				return
			}
		}
		var blob []byte
		if err == nil {
			blob, err = o.Encrypt(r.self.Accord(), t.Sample)
		}
		if err == nil {
			ready <- ledger.Opening{Index: t.Index, Blob: blob}
			return
		}
		if r.failed.Add(1); attempt == 0 {
			r.self.Log.Warn("cannot open a sample; trying on", "epoch", t.Epoch, "index", t.Index, "err", err)
		}
		node.Sleep(ctx, step/2)
	}
}

// read waits for its place in the backlog, or without one for a slot.
// It gives up as soon as the task is settled, as by another vault.
func (r *revealer) read(t *task, first place, patience func() time.Duration) (*link.Opening, error) {
	opener := new(retention.Opener)
	if first != nil {
		opener = <-first
		defer func() { time.AfterFunc(time.Until(t.rest), func() { r.backlog.leave(opener) }) }()
	} else {
		r.retries <- struct{}{}
		defer func() { <-r.retries }()
	}
	if t.settled() {
		return nil, nil
	}
	opener.Patience = patience()
	defer func(began time.Time) { r.lately.Store(max(int64(time.Since(began)), r.lately.Load()/2)) }(time.Now())
	opener.Cost = retention.Cost{}
	defer func() { r.fetched.Add(int64(opener.Cost.TotalBytes())) }()
	return opener.Open(t.unsettled, r.self, t.Sample, &t.Record)
}

// post sends the first opening at once, and then what has become ready since its last call. When calls
// are slow it sends less in each, since any opening that gets through keeps the deadline away.
func (r *revealer) post(ctx context.Context, epoch uint64, slow time.Duration, ready <-chan ledger.Opening) {
	var waiting []ledger.Opening
	for limit := 64; ; {
		if len(waiting) == 0 {
			select {
			case <-ctx.Done():
				return
			case o := <-ready:
				waiting = append(waiting, o)
			}
		}
		for len(ready) > 0 {
			waiting = append(waiting, <-ready)
		}
		batch, began := waiting[:min(limit, len(waiting))], time.Now()
		moment.At("reveal")
		results, err := r.ledger.Reveal(ctx, epoch, batch...)
		if err != nil || time.Since(began) > slow {
			limit = max(len(batch)/8, 1)
		} else {
			limit = min(max(limit, 2*len(batch)), ledger.MaxBatch)
		}
		again := slices.Clone(waiting[len(batch):])
		for i, o := range batch {
			switch {
			case results == nil:
				again = append(again, o)
			case results[i] == nil:
				r.posted.Add(1)
			case errors.Is(results[i], ledger.ErrRejected): // perhaps by a replica that lags
				again, err = append(again, o), results[i]
			}
		}
		if waiting = again; err != nil {
			if !node.Sleep(ctx, ledgerRetry) {
				return
			}
			r.self.Log.Warn("cannot post openings; trying on", "epoch", epoch, "err", err)
		} else if len(waiting) == 0 {
			node.Sleep(ctx, min(postEvery, slow/4)-time.Since(began))
		}
	}
}
