// Package checker judges challenges, and probes the links.
//
// The ledger is a checker's queue and its only state: it asks for the reveals that it has yet to
// vote on. It never talks to another checker or to a vault, and reads no clock to decide anything.
// It guarantees that:
//
//   - A vote is a function of the ledger and the blob alone, so honest checkers agree however late they run.
//   - Every reveal gets a vote, unless its epoch is frozen first. A fault of the checker's own is
//     retried and never voted on; whatever the operator can cause is voted on and never retried.
//   - Memory does not grow with the backlog, and plaintext is never written or logged.
//   - Replayers may come and go at any time, and never see the text that they are to reproduce.
package checker

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/tapseal/tapseal/audit"
	"github.com/tapseal/tapseal/internal/ledger"
	"github.com/tapseal/tapseal/internal/moment"
	"github.com/tapseal/tapseal/internal/node"
)

// These bound a checker's memory. A blob's size is unknown until it has been fetched,
// so at most fetchers blobs lie outside openingBytes.
const (
	window       = 2048      // challenges taken from the queue whose votes have not been handed on
	fetchers     = 32        // blobs being fetched; a checker judges at most this many in a round trip
	openingBytes = 128 << 20 // of the blobs being judged
	keptEpochs   = 4         // whose challenges are remembered
)

// voteEvery is how long a trickle of votes gathers. Each write is a sync on every replica, which requests would wait behind.
const voteEvery = 200 * time.Millisecond

// Options change what a checker does.
type Options struct {
	// Vote, if set, may alter each vote before it is signed. Drills use it to make a checker lie.
	Vote func(audit.Vote) audit.Vote

	// Probes names a file of the requests to probe the links with. Without one, they are made up.
	Probes string
}

type checker struct {
	Options
	self   *node.Self
	ledger *ledger.Client
	pool   *pool

	epochs   []*ledger.Challenges // the latest last; only take uses it
	fetching *semaphore.Weighted
	openings *semaphore.Weighted
	votes    chan *audit.Vote

	taken, waiting, heldBytes atomic.Int64
	voted                     *prometheus.CounterVec
	faults                    prometheus.Counter
	complained                atomic.Int64 // when a fault was last logged, in Unix seconds
}

// Run is the checker named by self, until ctx ends. It votes only while it has a replayer.
func Run(ctx context.Context, self *node.Self, o Options) error {
	c := &checker{
		Options: o, self: self, ledger: ledger.New(self), pool: newPool(self),
		fetching: semaphore.NewWeighted(fetchers),
		openings: semaphore.NewWeighted(openingBytes),
		votes:    make(chan *audit.Vote, ledger.MaxBatch),
	}
	c.measure()
	disguises, err := readDisguises(o.Probes)
	if err != nil {
		return err
	}
	probes := newProber(self, c.ledger, disguises)
	self.SetReady(func() error {
		if c.pool.slots.Load() == 0 {
			return errors.New("no replayer is connected: start one with this checker's key")
		}
		return probes.err()
	})
	g, ctx := errgroup.WithContext(ctx)
	g.Go(func() error { return self.Serve(ctx, c.pool.server()) })
	for _, stage := range []func(context.Context){c.take, c.submit, probes.run} {
		g.Go(func() error { stage(ctx); return nil })
	}
	return g.Wait()
}

func (c *checker) measure() {
	c.self.Gauge("checker_challenges", "Challenges taken from the ledger and not yet decided.", load(&c.taken))
	c.self.Gauge("checker_opening_bytes", "Size of the openings being judged.", load(&c.heldBytes))
	c.self.Gauge("checker_replays", "Replays that are running or waiting for a slot.", load(&c.waiting))
	c.self.Gauge("checker_slots", "Slots that replayers offer.", load(&c.pool.slots))
	c.self.Gauge("checker_slots_busy", "Slots that are running a replay.", load(&c.pool.busy))
	c.self.Gauge("checker_votes_unsent", "Votes waiting to be written to the ledger.", func() float64 { return float64(len(c.votes)) })
	c.voted = prometheus.NewCounterVec(prometheus.CounterOpts{Name: "tapseal_checker_votes_total", Help: "Votes written to the ledger."}, []string{"outcome"})
	c.faults = prometheus.NewCounter(prometheus.CounterOpts{Name: "tapseal_checker_faults_total", Help: "Steps that failed through no fault of the operator's."})
	c.self.Metrics.MustRegister(c.voted, c.faults)
}

// take starts on each reveal in the queue, as soon as the window has room. Nothing waits for
// a batch or an epoch to finish, so a long replay holds only its own place in the window.
func (c *checker) take(ctx context.Context) {
	var wg sync.WaitGroup
	defer wg.Wait()
	room := semaphore.NewWeighted(window)
	for queue := c.ledger.Unvoted(); ctx.Err() == nil; {
		reveals, _ := persist(ctx, c, func() ([]audit.Reveal, error) { return queue.Next(ctx) })
		for _, reveal := range reveals {
			ch, ok := persist(ctx, c, func() (challenge, error) { return c.challenge(ctx, &reveal) })
			if !ok || room.Acquire(ctx, 1) != nil {
				continue
			}
			c.taken.Add(1)
			wg.Go(func() {
				c.vote(ctx, ch)
				c.taken.Add(-1)
				room.Release(1)
			})
		}
	}
}

// A challenge is a settled reveal, with the record that the draw is proved to have picked.
type challenge struct {
	sample audit.Sample
	record audit.Record
	reveal audit.Reveal
}

func (c *checker) challenge(ctx context.Context, reveal *audit.Reveal) (challenge, error) {
	i := slices.IndexFunc(c.epochs, func(e *ledger.Challenges) bool { return e.Draw.Epoch == reveal.Epoch })
	if i < 0 {
		drawn, err := c.ledger.Challenges(ctx, reveal.Epoch) // checks the root, the draw and each proof
		if err != nil {
			return challenge{}, err
		}
		if len(c.epochs) == keptEpochs {
			c.epochs = slices.Delete(c.epochs, 0, 1)
		}
		c.epochs = append(c.epochs, drawn)
		i = len(c.epochs) - 1
	}
	drawn := c.epochs[i]
	if int(reveal.Index) >= len(drawn.Samples) {
		return challenge{}, fmt.Errorf("%w: epoch %d has no challenge %d", ledger.ErrRejected, reveal.Epoch, reveal.Index)
	}
	return challenge{drawn.Samples[reveal.Index], drawn.Proofs[reveal.Index].Record, *reveal}, nil
}

func (c *checker) vote(ctx context.Context, ch challenge) {
	reason, ok := persist(ctx, c, func() (audit.Reason, error) { return c.decide(ctx, ch) })
	if !ok {
		return
	}
	vote := audit.Vote{Epoch: ch.reveal.Epoch, Index: ch.reveal.Index, Blob: ch.reveal.Blob, Reason: reason}
	if c.Vote != nil {
		vote = c.Vote(vote)
	}
	c.self.Sign(&vote)
	select {
	case c.votes <- &vote:
	case <-ctx.Done():
	}
}

func (c *checker) decide(ctx context.Context, ch challenge) (audit.Reason, error) {
	if ch.reveal.Missed() {
		return audit.DeadlinePassed, nil
	}
	blob, release, err := c.fetch(ctx, &ch.reveal)
	if err != nil {
		return audit.Undecided, err
	}
	defer release()
	a := c.self.Accord()
	return judge(a, c.self.Secrets.For(a.At(ch.sample.Epoch)).Opening, ch.sample, &ch.record, blob, func(j *job) (result, error) {
		c.waiting.Add(1)
		defer c.waiting.Add(-1)
		return c.pool.replay(ctx, j)
	})
}

// fetch returns a reveal's blob once there is room for it, and a function that gives the room back.
func (c *checker) fetch(ctx context.Context, reveal *audit.Reveal) (blob []byte, release func(), err error) {
	if err := c.fetching.Acquire(ctx, 1); err != nil {
		return nil, nil, err
	}
	defer c.fetching.Release(1)
	if blob, err = c.ledger.Opening(ctx, reveal); err != nil {
		return nil, nil, err
	}
	size := int64(len(blob)) // at most Policy.MaxOpening, so it fits
	if err := c.openings.Acquire(ctx, size); err != nil {
		return nil, nil, err
	}
	c.heldBytes.Add(size)
	return blob, func() { c.heldBytes.Add(-size); c.openings.Release(size) }, nil
}

// submit writes whatever votes have gathered since its last write. The ledger's taking a vote is
// the commit point: after a crash before it, the challenge is judged again, with the same result.
func (c *checker) submit(ctx context.Context) {
	for {
		var batch []audit.Fact
		select {
		case vote := <-c.votes:
			batch = append(batch, vote)
		case <-ctx.Done():
			return
		}
		for range len(c.votes) {
			batch = append(batch, <-c.votes)
		}
		moment.At("vote")
		results, _ := persist(ctx, c, func() ([]error, error) { return c.ledger.Submit(ctx, batch...) })
		for i, err := range results {
			if err == nil {
				c.voted.WithLabelValues(batch[i].(*audit.Vote).Reason.Outcome().String()).Inc()
			} else if !errors.Is(err, ledger.ErrFrozen) {
				c.fault(fmt.Errorf("%s: %w", batch[i].Key(), err))
			}
		}
		if len(c.votes)+len(batch) < ledger.MaxBatch/2 {
			node.Sleep(ctx, voteEvery)
		}
	}
}

// persist repeats do until it succeeds. It gives up only when ctx ends or the ledger will never want the result.
func persist[T any](ctx context.Context, c *checker, do func() (T, error)) (none T, ok bool) {
	for pause := 20 * time.Millisecond; ctx.Err() == nil; pause = min(2*pause, 2*time.Second) {
		value, err := do()
		if err == nil || ctx.Err() != nil || errors.Is(err, ledger.ErrFrozen) {
			return value, err == nil
		}
		c.fault(err)
		if errors.Is(err, ledger.ErrRejected) {
			break
		}
		node.Sleep(ctx, pause)
	}
	return none, false
}

// fault counts an error, and logs one a second: an outage fails a whole window at once.
func (c *checker) fault(err error) {
	c.faults.Inc()
	if now := time.Now().Unix(); c.complained.Swap(now) != now {
		c.self.Log.Warn("a step of checking failed", "error", err)
	}
}

func load(n *atomic.Int64) func() float64 { return func() float64 { return float64(n.Load()) } }
