// Package checker is the node that votes on challenges and probes the links, and the replayers that run
// the model for it.
//
// A challenge is one sample of the operator's output. The operator answers it with a reveal, a fact in
// the ledger that names a blob by its hash. The blob should be an opening: the sampled request and
// answer, encrypted to the checkers. One opening serves all the samples in its exchange, so several
// reveals may name the same blob.
//
// A checker asks the ledger for the reveals on which it has not voted, so after a crash it simply asks again. It saves
// only a [wire.Reminder], and since when replays have failed (terms.go).
// It never talks to another checker or to a vault, and no vote depends on a clock. It guarantees that:
//
//   - A vote is a function of the ledger and the revealed blob alone, so honest checkers agree however
//     late they run. The exception is the vote by which it gives a challenge up (giveup.go).
//   - It votes only on a reveal that a majority of the replicas has certified, so never on both a miss and an
//     opening of one challenge.
//   - Every reveal gets a vote, unless its epoch is frozen first, which happens a while after the other
//     two checkers have given every challenge a verdict.
//   - When a step fails through the checker's own fault, the checker retries and does not vote. When
//     the operator could have caused the failure, the checker votes and does not retry.
//   - It uses the checkers' draw key only on a seal that a majority of the replicas has cosigned.
//   - A replay that keeps failing holds up no other, and nor does an opening that is lost.
//   - It votes that a replay differs only if a second replay gives the same, on an engine that gives the
//     known answers just before and just after. It votes for a match only if the engine gives one just after.
//   - A blob is fetched and judged once, however many reveals name it.
//   - Memory does not grow with the backlog or with the size of openings, and plaintext is never
//     written or logged.
//   - Replayers may come and go at any time, and never see the text that they must reproduce. Their key
//     can neither vote nor decrypt.
//   - A vote for a match has a tag that only a replay gives, by which the other checkers can tell that there
//     was one (see [evidence.LazyVoters]).
//
// Read vote.go first, for the rules of judging. checker.go is the pipeline around them. pool.go and
// replayer.go are the two ends of a replay, and aside.go retries those that fail. missing.go waits for
// openings that no replica gives. attest.go tells the taps which models can be replayed. probe.go sends the probes, and report.go counts them. draw.go
// makes the checkers' half of each draw.
package checker

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/tapseal/tapseal/core/failpoint"
	"github.com/tapseal/tapseal/core/monitor"
	"github.com/tapseal/tapseal/core/node"
	"github.com/tapseal/tapseal/core/quorum"
	"github.com/tapseal/tapseal/core/sleep"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/inference"
	"github.com/tapseal/tapseal/internal/accord"
	"github.com/tapseal/tapseal/internal/ledger"
)

// These limits bound a checker's memory. The checker does not know a blob's size until it asks a
// replica for the blob. A small blob comes in the first reply. For a larger one the reply has only the
// size, and the checker asks again once it has reserved that much of openingBytes.
const (
	window        = 2048      // challenges in progress at once
	fetchers      = 32        // first requests for blobs in flight at once
	smallBlob     = 256 << 10 // the largest blob that a first request returns
	openingBytes  = 50 << 20  // total [wire.Accord.OpeningWeight] of the blobs being judged; the largest fits twice
	downloadBytes = 8 << 20   // total size of the larger blobs in flight, unless one alone is more
	keptEpochs    = 4         // how many epochStates are cached
)

// voteEvery is how long votes are collected before they are written, unless many are waiting. Each
// write is an fsync on every replica, which customers' requests would have to wait behind.
const voteEvery = 200 * time.Millisecond

// Options change what a checker does.
type Options struct {
	// Vote, if set, may alter each vote before it is signed. Drills use it to make a checker lie.
	Vote func(evidence.Vote) evidence.Vote

	// Skip, if set, picks the challenges on which the checker votes for a match without replaying. It too is for drills.
	Skip func(epoch uint64, index uint32) bool

	// Probes names a file of probe templates. Without one, the checker makes up its probes.
	Probes string

	// Roster names the file that lists the operator's other sites, to which a link may fail over.
	Roster string
}

// A checker is a pipeline. One goroutine takes reveals from the ledger and starts a goroutine for each,
// which decides its vote. Another submits the votes in batches.
type checker struct {
	Options
	self   *node.Self
	ledger *ledger.Client
	pool   *pool
	queue  *ledger.Queue

	aside     asideList
	missing   missingList
	terms     *termStarts
	fetching  *semaphore.Weighted // limited to fetchers
	openings  *semaphore.Weighted // limited to openingBytes
	downloads *semaphore.Weighted // limited to downloadBytes
	archived  archiveWatch
	votes     chan *evidence.Vote // signed votes that wait for submit

	attestations atomic.Pointer[wire.Attestations] // of all the checkers; nil until the ledger has answered

	taken, waiting, heldBytes atomic.Int64
	voted                     func(outcome string) // adds one to a metric
	faults                    atomic.Int64
	lastFaultLog              atomic.Int64 // when a fault was last logged, in Unix seconds
}

// Run runs a checker as self until ctx ends. It can replay challenges only while a replayer is
// connected.
func Run(ctx context.Context, self *node.Self, o Options) error {
	c := &checker{
		Options: o, self: self, ledger: ledger.NewWary(self), pool: newPool(self),
		aside:     asideList{blobs: map[blobID]*failedBlob{}},
		missing:   missingList{blobs: map[blobID][]wire.Reveal{}},
		terms:     loadTermStarts(self),
		fetching:  semaphore.NewWeighted(fetchers),
		openings:  semaphore.NewWeighted(openingBytes),
		downloads: semaphore.NewWeighted(downloadBytes),
		votes:     make(chan *evidence.Vote, quorum.MaxBatch),
	}
	c.queue, c.aside.overdue = c.ledger.Unvoted(), c.termIsOver
	c.registerMetrics()
	templates, err := readTemplates(o.Probes)
	if err != nil {
		return err
	}
	probes := newProber(self, c.ledger, templates)
	probes.servable = c.servableModels
	probes.warnOfRefusedLines()
	if err := probes.loadRoster(o.Roster); err != nil {
		return err
	}
	self.SetReady(func() error { return cmp.Or(c.checkOpeningKey(), c.checkReplayers(), probes.err()) })
	self.SetDetails(node.Details{Answer: func(question string) bool {
		if question == ledger.AskLacksEngine {
			return c.lacksEngine()
		}
		return accord.AnswerAsChecker(self.Secrets, question) || ledger.AnswerAboutReplayers(self, question)
	}})
	g, ctx := errgroup.WithContext(ctx)
	g.Go(func() error { return c.serve(ctx) })
	remind := func(ctx context.Context) {
		ledger.RunMemory(ctx, c.self, quorum.LoadMemory(c.self), (*quorum.Client).Remind)
	}
	for _, stage := range []func(context.Context){
		c.draw, remind, c.take, c.retryAside, c.saveTermStarts, c.endSplits, c.submit, c.watchArchive,
		c.restoreOpenings, c.followAttestations, c.attest, probes.run,
	} {
		g.Go(func() error { stage(ctx); return nil })
	}
	return g.Wait()
}

// checkOpeningKey returns an error if the checker lacks the opening key in force, or one that an amendment will bring in.
func (c *checker) checkOpeningKey() error {
	if a := c.self.Accord(); !accord.HoldsOpeningKeys(c.self.Secrets, accord.AskOpeningKeys(a.Latest().OpeningKey, a.Latest().CheckersDrawKey)) {
		return fmt.Errorf(`%s lacks the accord's opening key; run "tapseal keys accept", and restart it`, c.self.Name)
	}
	if c.self.Progress() == nil { // It has not heard which epoch is open, and must not ask for keys that are long gone.
		return nil
	}
	var checked wire.Key
	for terms := range c.self.Accord().Since(c.self.Epoch()) {
		if terms.Own().OpeningKey == checked {
			continue
		}
		checked = terms.Own().OpeningKey
		if !accord.HoldsOpeningKeys(c.self.Secrets, accord.AskOpeningKeys(terms.Own().OpeningKey, terms.Own().CheckersDrawKey)) {
			return fmt.Errorf(`%s lacks an earlier opening key that still applies; add it with "tapseal keys keep" or "tapseal keys accept", and restart it`, c.self.Name)
		}
	}
	return nil
}

// serve answers the replayers until ctx ends. If an amendment has moved the checker, it goes on until they have had time to
// ask for that. A firewall may keep them from the replicas, which would tell them later.
func (c *checker) serve(ctx context.Context) error {
	began := c.self.Node()
	serving, stop := context.WithCancel(context.WithoutCancel(ctx))
	defer stop()
	defer context.AfterFunc(ctx, func() {
		if now := c.self.Node(); now.Addr != began.Addr && now.Key == began.Key {
			sleep.For(serving, 2*quorum.PollHold)
		}
		stop()
	})()
	return c.self.RPC.Serve(serving, c.pool.server())
}

func (c *checker) registerMetrics() {
	c.self.Gauge("checker_challenges", "Challenges taken from the ledger and not yet decided.", func() float64 { return float64(c.taken.Load() + c.missing.challenges()) })
	c.self.Gauge("checker_opening_bytes", "Size of the openings being judged.", load(&c.heldBytes))
	c.self.Gauge("checker_replays_pending", "Replays that are running or waiting for a slot.", load(&c.waiting))
	c.self.Gauge("checker_challenges_set_aside", "Challenges whose replay failed, and that wait for a retry.", func() float64 { return float64(c.aside.challenges()) })
	c.self.Gauge("checker_slots", "Slots that replayers offer.", load(&c.pool.slots))
	c.self.Gauge("checker_slots_busy", "Slots that are running a replay.", load(&c.pool.busy))
	c.self.Gauge("checker_votes_unsent", "Votes waiting to be written to the ledger.", func() float64 { return float64(len(c.votes)) })
	c.voted = c.self.CounterBy("outcome", "checker_votes_total", "Votes written to the ledger.",
		evidence.Match.String(), evidence.Mismatch.String(), evidence.RevealMissed.String())
	c.self.Counter("checker_faults_total", "Steps that failed through no fault of the operator's.", monitor.Of(c.faults.Load))
	c.self.Counter("checker_replays_total", "Replays that a slot took. One serves every challenge on an exchange in an epoch.", load(&c.pool.begun))
}

// take starts a goroutine for each reveal on which this checker has not voted, as soon as fewer than
// window challenges are in progress. It never waits for a batch or an epoch to finish, so a long replay
// delays no other challenge.
func (c *checker) take(ctx context.Context) {
	var wg sync.WaitGroup
	defer wg.Wait()
	room := semaphore.NewWeighted(window)
	start := func(epochs *epochCache, reveals []wire.Reveal) {
		for _, reveal := range reveals {
			ch, ok := retry(ctx, c, func() (challenge, error) { return c.challenge(ctx, epochs, &reveal) })
			if !ok || room.Acquire(ctx, 1) != nil {
				c.queue.Done(reveal.Epoch, reveal.Index, reveal.Blob)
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
	wg.Go(func() {
		for epochs := new(epochCache); sleep.Beat(ctx, sleep.Tick); {
			for reveals := range c.foundAgain(ctx) {
				start(epochs, reveals)
			}
		}
	})
	for epochs := new(epochCache); ctx.Err() == nil; {
		reveals, _ := retry(ctx, c, func() ([]wire.Reveal, error) { return c.queue.Next(ctx) })
		start(epochs, reveals)
	}
}

// An epochCache holds the last keptEpochs epochs that one goroutine has used, latest last.
type epochCache struct{ states []*epochState }

// An epochState caches an epoch's verified draw, and the judgments of the blobs that its reveals name.
type epochState struct {
	drawn *quorum.Challenges
	blobs map[wire.Hash]*judgment // only the cache's goroutine uses the map
}

// A judgment is the result of judging one blob. All the challenges whose reveals name the blob share
// it, and whichever needs it first does the work.
type judgment struct {
	mu      sleep.Mutex // held while the blob is being judged, so that the other challenges wait for the result
	done    bool
	rulings rulings
	failure *replayError // set in place of rulings if the replay failed
}

// A challenge is a reveal that the ledger has recorded, with the draw that the reveal answers.
type challenge struct {
	drawn    *quorum.Challenges
	reveal   wire.Reveal
	judgment *judgment
}

// challenge pairs a reveal with its epoch's draw and its blob's judgment. It fetches the draw if that
// is not cached.
func (c *checker) challenge(ctx context.Context, epochs *epochCache, reveal *wire.Reveal) (challenge, error) {
	i := slices.IndexFunc(epochs.states, func(e *epochState) bool { return e.drawn.Draw.Epoch == reveal.Epoch })
	if i < 0 {
		drawn, err := c.ledger.Challenges(ctx, reveal.Epoch) // checks the root, the draw and each proof
		if err != nil {
			return challenge{}, err
		}
		if len(epochs.states) == keptEpochs {
			epochs.states = slices.Delete(epochs.states, 0, 1)
		}
		epochs.states = append(epochs.states, &epochState{drawn, map[wire.Hash]*judgment{}})
		i = len(epochs.states) - 1
	}
	e := epochs.states[i]
	if int(reveal.Index) >= len(e.drawn.Samples) {
		return challenge{}, fmt.Errorf("%w: epoch %d has no challenge %d", quorum.ErrRejected, reveal.Epoch, reveal.Index)
	}
	if e.blobs[reveal.Blob] == nil {
		e.blobs[reveal.Blob] = new(judgment)
	}
	return challenge{e.drawn, *reveal, e.blobs[reveal.Blob]}, nil
}

// vote decides a challenge and casts its vote, or sets it aside if its replay failed or its opening is missing.
func (c *checker) vote(ctx context.Context, ch challenge) {
	if ch.reveal.Missed() {
		if reason, ok := retry(ctx, c, func() (evidence.Reason, error) { return c.judgeMiss(ctx, ch) }); ok {
			c.cast(ctx, ch.reveal, decision{reason: reason})
		} else {
			c.queue.Done(ch.reveal.Epoch, ch.reveal.Index, ch.reveal.Blob)
		}
		return
	}
	if c.Skip != nil && c.Skip(ch.reveal.Epoch, ch.reveal.Index) {
		c.cast(ctx, ch.reveal, decision{reason: evidence.Replayed})
		return
	}
	j, ok := retry(ctx, c, func() (*judgment, error) { return c.decide(ctx, ch) })
	switch {
	case !ok:
		c.queue.Done(ch.reveal.Epoch, ch.reveal.Index, ch.reveal.Blob)
	case j == nil:
		c.missing.add(ch.reveal)
	case j.failure != nil:
		c.aside.add(ch.reveal, j.failure.profile)
	default:
		c.cast(ctx, ch.reveal, j.rulings.on(ch.drawn.Samples[ch.reveal.Index]))
	}
}

// cast signs a vote on a reveal, and queues it for submit.
func (c *checker) cast(ctx context.Context, reveal wire.Reveal, d decision) {
	vote := evidence.Vote{Epoch: reveal.Epoch, Index: reveal.Index, Blob: reveal.Blob, Reason: d.reason, Model: d.model}
	vote.Provisional = true
	vote.SetForm(c.self.Accord())
	if d.trace != nil {
		vote.Tags = d.trace.Tags(c.self.Accord(), vote.Epoch, vote.Index, c.self.Name)
	}
	if c.Vote != nil {
		vote = c.Vote(vote)
	}
	c.self.Sign(&vote)
	select {
	case c.votes <- &vote:
	case <-ctx.Done():
	}
}

// decide completes the judgment of a challenge's blob, unless another challenge has, and returns it. It
// does not change afterwards. It returns nil if no replica gives the blob. An error is never the operator's fault, and the caller retries.
func (c *checker) decide(ctx context.Context, ch challenge) (*judgment, error) {
	j := ch.judgment
	j.mu.Lock()
	defer j.mu.Unlock()
	if j.done {
		return j, nil
	}
	if c.missing.has(ch.reveal) {
		return nil, nil
	}
	rs, err := c.judgeBlob(ctx, ch, false)
	failure, replayFailed := errors.AsType[*replayError](err)
	if replayFailed {
		c.fault(err)
	} else if errors.Is(err, quorum.ErrUnavailable) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	j.rulings, j.failure, j.done = rs, failure, true
	return j, nil
}

func (c *checker) judgeBlob(ctx context.Context, ch challenge, retry bool) (rulings, error) {
	replaying, done := c.archived.until(ctx, ch.reveal.Epoch)
	defer done()
	blob, release, err := c.fetch(ctx, &ch.reveal)
	if err != nil {
		return nil, err
	}
	defer release()
	a := ch.drawn.Accord
	rs, err := judge(a, accord.SecretsAt(c.self.Secrets, a.At(ch.reveal.Epoch)).Opening, ch.drawn, blob, func(j *inference.Job, confirm bool) (result, error) {
		c.waiting.Add(1)
		defer c.waiting.Add(-1)
		return c.pool.replay(replaying, j, confirm, retry)
	})
	if err != nil && errors.Is(context.Cause(replaying), quorum.ErrFrozen) {
		return nil, quorum.ErrFrozen
	}
	c.keepUnlessMatched(&ch.reveal, blob, rs)
	if errors.Is(err, inference.ErrWrongKey) { // Only a restart can mend that, so it must not keep the other epochs' challenges waiting.
		err = &replayError{error: err}
	}
	return rs, err
}

// fetch reserves memory for a reveal's blob and downloads it. The caller must call release when it has
// finished with the blob.
func (c *checker) fetch(ctx context.Context, reveal *wire.Reveal) (blob []byte, release func(), err error) {
	if err := c.fetching.Acquire(ctx, 1); err != nil {
		return nil, nil, err
	}
	blob, size, err := c.ledger.OpeningUpTo(ctx, reveal, smallBlob)
	weight := c.self.Accord().OpeningWeight(size)
	if err == nil {
		err = c.openings.Acquire(ctx, weight)
	}
	c.fetching.Release(1)
	if err != nil {
		return nil, nil, err
	}
	c.heldBytes.Add(int64(size))
	release = func() {
		c.heldBytes.Add(-int64(size))
		c.openings.Release(weight)
	}
	if len(blob) < size {
		blob, err = c.download(ctx, reveal, size)
	}
	if err == nil && len(blob) != size {
		c.ledger.AskAnother() // or the client would stay with it, since it answered
		err = errors.New("a replica gave a wrong size for a blob")
	}
	if err != nil {
		release()
		return nil, nil, err
	}
	return blob, release, nil
}

// download fetches a large blob. Few share the link at once, so that each is done within its time.
func (c *checker) download(ctx context.Context, reveal *wire.Reveal, size int) ([]byte, error) {
	weight := int64(min(size, downloadBytes))
	if err := c.downloads.Acquire(ctx, weight); err != nil {
		return nil, err
	}
	defer c.downloads.Release(weight)
	return c.ledger.LargeOpening(ctx, reveal, size)
}

// submit writes the queued votes to the ledger in batches, until ctx ends. A majority's saving a
// vote is the commit point. After a crash before it, the challenge is judged again.
//
// A vote that is rejected is sent again. The replicas refuse it for as long as they lack the certificate of its reveal, which a
// liar may have shown only to the checkers.
func (c *checker) submit(ctx context.Context) {
	var rejected []wire.Fact
	var again <-chan time.Time
	own := &ownVotes{ledger: c.ledger, byEpoch: map[uint64]map[uint32]*evidence.Vote{}}
	for {
		var batch []wire.Fact
		select {
		case vote := <-c.votes:
			batch = append(batch, vote)
		case <-again:
			batch, rejected, again = rejected, nil, nil
		case <-ctx.Done():
			return
		}
		for range len(c.votes) {
			batch = append(batch, <-c.votes)
		}
		batch, unsure, err := own.sort(ctx, batch)
		rejected = append(rejected, unsure...)
		if err != nil && ctx.Err() == nil {
			c.fault(err)
		}
		failpoint.At("vote")
		results, _ := retry(ctx, c, func() ([]error, error) { return c.ledger.Submit(ctx, batch...) })
		for i, err := range results {
			if err == nil {
				c.voted(batch[i].(*evidence.Vote).Reason.Outcome().String())
			} else if !errors.Is(err, quorum.ErrFrozen) {
				c.fault(fmt.Errorf("%s: %w", batch[i].Key(), err))
			}
			if errors.Is(err, quorum.ErrRejected) {
				rejected = append(rejected, batch[i])
			} else {
				vote := batch[i].(*evidence.Vote)
				c.queue.Done(vote.Epoch, vote.Index, vote.Blob)
			}
		}
		if rejected != nil && again == nil {
			again = time.After(time.Second)
		}
		if len(c.votes)+len(batch) < quorum.MaxBatch/2 {
			sleep.For(ctx, voteEvery)
		}
	}
}

// retry calls do until it succeeds, with exponential backoff. It gives up only when ctx ends, the epoch
// is frozen, or the ledger rejects the request.
func retry[T any](ctx context.Context, c *checker, do func() (T, error)) (none T, ok bool) {
	for failures := 0; ctx.Err() == nil; failures++ {
		value, err := do()
		if err == nil || ctx.Err() != nil || errors.Is(err, quorum.ErrFrozen) {
			return value, err == nil
		}
		c.fault(err)
		if errors.Is(err, quorum.ErrRejected) {
			break
		}
		sleep.For(ctx, sleep.Backoff(20*time.Millisecond, 2*time.Second, failures))
	}
	return none, false
}

// fault counts an error that is not the operator's. It logs at most one a second, because an outage
// fails every challenge in the window at once.
func (c *checker) fault(err error) {
	c.faults.Add(1)
	if now := time.Now().Unix(); c.lastFaultLog.Swap(now) != now {
		c.self.Log.Warn("a step of checking failed", "error", err)
	}
}

func load(n *atomic.Int64) func() float64 { return func() float64 { return float64(n.Load()) } }
