package vault

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tapseal/tapseal/core/canon"
	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/sleep"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/internal/operator/retention"
)

// epochWork is a vault's work on the reveals of one epoch. Each challenge is a [task], and the vaults divide the
// tasks among themselves in shares (see shares.go). The shares that this vault takes go through three stages:
//
//   - gather groups the samples by exchange;
//   - open reads an exchange, and builds one blob, a joint opening, for all of its samples;
//   - deliver, in deliver.go, hands the blobs to a tap.
type epochWork struct {
	*revealer
	epoch        uint64
	step, window time.Duration // the time between looks at the other vaults, and from the draw to the deadline
	ready        chan posting  // never blocks, as its capacity is the number of challenges; unposted bounds the bytes
	running      sync.WaitGroup

	lastStart time.Time    // by when every opening should have been started
	unstarted atomic.Int64 // about how many samples of this vault's shares have yet to be started

	gathering   atomic.Bool // gather is running
	undelivered atomic.Bool // openings are being handed in, or the last attempt at that has failed
}

// mayQueue is how many other vaults' openings a tap may take before this one's. Meanwhile the vault says that it is revealing, or
// the others would each make the same large opening.
const mayQueue = 8

// A posting is a blob that is ready for a tap, with the challenges that it answers.
type posting struct {
	tasks   []*task
	blob    []byte
	release func()          // stops counting the blob in revealer.unposted
	kept    <-chan struct{} // closed once its case has been written; nil if it has none

	handedIn time.Time // when a tap last took it
}

// timeout returns how long an attempt may wait for the vaults to send one segment. Attempts are numbered from 0.
//
// A first attempt gives up soon, so that one unreadable sample does not hold up the others. Its timeout grows if
// recent attempts were slow too, because on overloaded vaults, abandoned work only adds to the load. The first retry
// waits for a whole w.window, and each further retry twice as long as the one before.
func (w *epochWork) timeout(attempt int) time.Duration {
	if attempt == 0 {
		return min(max(2*w.step, 2*time.Duration(w.attemptTime.Load())), w.window/2)
	}
	return sleep.Backoff(w.window, 1024*w.window, attempt-1)
}

// retryPause returns how long to wait after an attempt has failed. It grows, because an outage can last for a day.
func (w *epochWork) retryPause(attempt int) time.Duration {
	return sleep.Backoff(w.step/2, 4*w.step, attempt/2)
}

// recordAttempt records how long an attempt took, and how much its opener fetched.
func (w *epochWork) recordAttempt(opener *retention.Opener, began time.Time) {
	w.fetched.Add(int64(opener.Cost.TotalBytes()))
	opener.Cost = retention.Cost{}
	w.attemptTime.Store(max(int64(time.Since(began)), w.attemptTime.Load()/2))
}

// noteFailure counts a failed attempt, and logs it unless it was a retry.
func (w *epochWork) noteFailure(t *task, attempt int, err error) {
	w.failed.Add(1)
	if attempt == 0 {
		w.self.Log.Warn("cannot open a sample; retrying", "epoch", t.Epoch, "index", t.Index, "err", err)
	}
}

// newOpener returns the opener for an attempt. First attempts share the vault's cache. A retry fetches everything afresh.
func (w *epochWork) newOpener(attempt int) *retention.Opener {
	opener := &retention.Opener{Timeout: w.timeout(attempt)}
	if attempt == 0 {
		opener.Cache = &w.cache
	}
	return opener
}

// gather starts an opening for each exchange of some shares, and rests after each. A sample by byte must first be
// located, which means finding out which exchange it falls in. Samples that cannot be located are retried in the
// background, since missing shards may come back.
func (w *epochWork) gather(ctx context.Context, shares []*share) {
	lastStarted := time.Now()
	start := func(tasks []*task) {
		w.start(ctx, tasks)
		w.rest(ctx, len(tasks))
		lastStarted = time.Now()
	}
	for _, s := range shares {
		emit, flush := s.stagger(start, func() bool { return time.Since(lastStarted) > w.step })
		unlocated := w.group(s, s.tasks, 0, emit)
		flush()
		if len(unlocated) == 0 {
			continue
		}
		w.running.Go(func() {
			for attempt := 1; len(unlocated) > 0 && sleep.For(ctx, w.retryPause(attempt-1)); attempt++ {
				w.retries <- struct{}{}
				unlocated = w.group(s, unlocated, attempt, func(tasks []*task) { w.start(ctx, tasks) })
				<-w.retries
			}
		})
	}
}

// rest is called when the opening of some samples has been started. It waits for their part of the time until
// w.lastStart, which spreads the vault's work evenly, and makes it speed up if it takes over more shares or falls behind.
// No rest is longer than a step, or the other vaults would take this one for dead.
func (w *epochWork) rest(ctx context.Context, started int) {
	if left := w.unstarted.Add(-int64(started)); left > 0 {
		sleep.For(ctx, min(time.Until(w.lastStart)/time.Duration(left), w.step))
	}
}

// group makes one attempt at [share.group], reading frames from the vaults to locate the samples by byte.
func (w *epochWork) group(s *share, tasks []*task, attempt int, emit func([]*task)) (unlocated []*task) {
	opener, lastEmitted := w.newOpener(attempt), time.Now()
	locate := func(t *task) error {
		w.pending.Add(1)
		defer w.pending.Add(-1)
		defer w.recordAttempt(opener, time.Now())
		opener.Timeout = w.timeout(attempt)
		exchange, first, err := opener.Locate(t.unsettled, w.self, t.Sample, &t.Record)
		t.noteAttempt(err, w.window)
		if err != nil {
			if !t.settled() {
				w.noteFailure(t, attempt, err)
			}
			return err
		}
		if first {
			t.firstFrame.Store(t.Record.Frame)
		}
		t.exchange.Store(exchange)
		return nil
	}
	overdue := func() bool { return time.Since(lastEmitted) > w.window/4 }
	return s.group(tasks, locate, overdue, func(tasks []*task) {
		lastEmitted = time.Now()
		emit(tasks)
	})
}

// start queues the opening of one exchange, and does not wait for it.
func (w *epochWork) start(ctx context.Context, tasks []*task) {
	first := w.queue.enqueue(w.epoch)
	w.running.Go(func() { w.open(ctx, tasks, first) })
}

// open answers the challenges on one exchange, with one blob if it can. The tasks must be in their share's order,
// which is from the last frame to the first. The first attempt gets its turn through the given ticket. It retries
// until each task has a blob or is settled, since missing shards may come back.
func (w *epochWork) open(ctx context.Context, tasks []*task, first ticket) {
	w.pending.Add(int64(len(tasks)))
	defer w.pending.Add(-int64(len(tasks)))
	for attempt := 0; len(tasks) > 0; attempt++ {
		endTurn := w.awaitTurn(ctx, attempt, first)
		// A first attempt that fails in part is dropped whole, as its short timeout may be to blame. A retry keeps
		// what it could open, so that a lost frame costs the operator only the samples that need that frame.
		opened, err := w.read(w.newOpener(attempt), tasks, attempt > 0)
		size := blobSize(opened)
		release := w.unposted.hold(ctx, w.epoch, size)
		w.stayActive(time.Now().Add(mayQueue * timeAtTap(size)))
		endTurn()
		kept := w.keep(ctx, opened)
		w.join(ctx, opened, release, kept)
		tasks = slices.DeleteFunc(tasks, func(t *task) bool { return opened[t] != nil || t.settled() })
		if err != nil && len(tasks) > 0 {
			w.noteFailure(tasks[0], attempt, err)
			sleep.For(ctx, w.retryPause(attempt))
		}
	}
}

// awaitTurn waits for a turn to read, which the caller must end. A first attempt gets one through its ticket.
// A retry waits for one of the slots in w.retries instead.
//
// It also waits while too many bytes of openings have been read and not yet posted (see [unposted]). It holds no
// turn during that wait. The bytes may be stuck until an earlier epoch is finished, and that epoch needs a turn,
// so holding one could deadlock.
func (w *epochWork) awaitTurn(ctx context.Context, attempt int, first ticket) (endTurn func()) {
	for {
		if attempt > 0 {
			w.retries <- struct{}{}
			endTurn = func() { <-w.retries }
		} else {
			<-first
			endTurn = w.queue.endTurn
		}
		freed := w.unposted.full(w.epoch)
		if freed == nil || ctx.Err() != nil {
			return endTurn
		}
		endTurn()
		select {
		case <-freed:
		case <-ctx.Done():
		}
		if attempt == 0 {
			first = w.queue.enqueue(w.epoch)
		}
	}
}

// read opens the unsettled tasks of one exchange. It reads the request and the answer once, for the first task,
// which reaches furthest into the answer. Tasks with the same record get the same opening. After a failure it
// returns no openings, unless partial is set.
//
// It leaves the remaining tasks for another blob in two cases: this blob has no space for the Merkle leaves of their
// frames, which each sample by byte needs, or reading is taking so long that the vaults might post nothing for a
// whole deadline.
func (w *epochWork) read(opener *retention.Opener, tasks []*task, partial bool) (opened map[*task]*link.Opening, failure error) {
	began := time.Now()
	defer w.recordAttempt(opener, began)
	var (
		source   *retention.Source
		stopAt   time.Time
		space    = maxPrefixBytes
		byRecord = map[wire.Record]*link.Opening{} // nil for a record that could not be opened
		errs     = map[wire.Record]error{}
	)
	opened = map[*task]*link.Opening{}
	for _, t := range tasks {
		if t.settled() {
			continue
		}
		o, tried := byRecord[t.Record]
		if !tried {
			var err error
			switch {
			case source == nil:
				o, err = opener.Open(t.unsettled, w.self, t.Sample, &t.Record)
			case prefixSize(&t.Record) > space || time.Now().After(stopAt):
				return opened, failure
			default:
				o, err = opener.OpenFrom(t.unsettled, w.self, source, t.Sample, &t.Record)
			}
			errs[t.Record] = err
			if err != nil && !partial {
				t.noteAttempt(err, w.window)
				return nil, err
			}
			byRecord[t.Record], failure = o, errors.Join(failure, err)
			if o != nil && source == nil {
				// Another blob would have to read the exchange again, so the remaining tasks get at least as long as
				// this read took.
				source, stopAt = retention.NewSource(o), time.Now().Add(max(w.window/4, time.Since(began)))
			}
			if o != nil {
				space -= prefixSize(&t.Record)
			}
		}
		t.noteAttempt(errs[t.Record], w.window)
		if o != nil {
			opened[t] = o
		}
	}
	return opened, failure
}

// blobSize returns about how large the blob will be for the openings of one exchange.
func blobSize(opened map[*task]*link.Opening) int {
	var exchange, prefixes int
	counted := map[*link.Opening]bool{}
	for t, o := range opened {
		if !counted[o] {
			counted[o], prefixes = true, prefixes+prefixSize(&t.Record)
			exchange = max(exchange, len(o.Exchange.Prompt)+len(o.Answer.Text)+len(o.Answer.Metadata))
		}
	}
	return exchange + prefixes
}

// join joins the openings of one exchange into a blob, and passes the blob to deliver. release is called once the
// blob's challenges are settled, or at once if there is no blob.
func (w *epochWork) join(ctx context.Context, opened map[*task]*link.Opening, release func(), kept <-chan struct{}) {
	if w.options.Reveal != nil {
		opened = w.intercept(ctx, opened)
	}
	var tasks []*task
	byIndex, joined := map[uint32]*link.Opening{}, map[*link.Opening]bool{}
	for t, o := range opened {
		tasks = append(tasks, t)
		if !joined[o] {
			byIndex[t.Index], joined[o] = o, true
		}
	}
	if len(tasks) == 0 {
		release()
		return
	}
	blob := canon.Append(make([]byte, 0, blobSize(opened)+1<<10), link.Join(byIndex).Code)
	w.ready <- posting{tasks: tasks, blob: blob, release: release, kept: kept}
}

// intercept passes each opening to Options.Reveal, and returns the openings that come back unchanged. A replacement
// is posted in a blob of its own. The vault has no other opening to offer then, so it gives the sample up.
func (w *epochWork) intercept(ctx context.Context, opened map[*task]*link.Opening) map[*task]*link.Opening {
	var (
		mu    sync.Mutex
		calls sync.WaitGroup
		kept  = map[*task]*link.Opening{}
	)
	for t, original := range opened {
		calls.Go(func() {
			o := w.options.Reveal(ctx, t.Challenge, original)
			t.givenUp.Store(o != original)
			if o == original {
				mu.Lock()
				defer mu.Unlock()
				kept[t] = o
			} else if o != nil {
				alone := link.Join(map[uint32]*link.Opening{t.Index: o})
				w.ready <- posting{tasks: []*task{t}, blob: canon.Encode(alone.Code), release: func() {}}
			}
		})
	}
	calls.Wait()
	return kept
}
