// Package soak finds out whether an engine can be audited. It keeps one server busy with hostile requests, as a
// gateway would, and replays each answer on another, as a checker would. A few known answers are not enough for
// that: an engine can pass dozens of requests, and still differ on one in a thousand.
//
// cases.go makes the requests, which can also be sent to a running cluster. climb.go aims at faults that begin at a threshold.
package soak

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/inference"
	"github.com/tapseal/tapseal/internal/engine"
)

// Config describes a soak.
type Config struct {
	Model         *wire.Model // its known answers are not used
	Serve, Replay *engine.Server
	Requests      int // of the mixed kinds
	Concurrency   int
	// Climb adds the stages of climb.go, which lower Concurrency to what fills the serving engine's batches.
	Climb bool
	Seed  uint64
	// cases makes the requests. The default is [NewCase].
	cases func(m *wire.Model, seed uint64, number int) *Case
	// Enough is after how many answers that differ the soak ends early, or 0 if it never does.
	Enough int
	Log    *slog.Logger // is told why the serving engine failed a request
}

// An Outcome is what became of one case.
type Outcome uint8

const (
	Replayed   Outcome = iota // the replay gave the same bits
	Refused                   // there was no output, since the prompt is too long or both engines reject it
	Differed                  // the replay gave something else, so an honest operator would have been accused
	Unreplayed                // the replay engine gave an error, so a sample of the answer would have had no verdict
	Failed                    // the serving engine gave an error that the case does not explain; any text before it replayed
	outcomes
)

// A Result is the outcome of one case.
type Result struct {
	Number  int
	Case    *Case
	Outcome Outcome
	Cached  int    // how many of the prompt's tokens the serving engine says that it had in its cache
	Detail  string // what differed or failed
	// Alone is the outcome of a second try with both engines idle, for the first few cases that differed. If that
	// replays, the batch was the cause.
	Alone *Outcome
}

// Counts are numbers of cases by outcome.
type Counts [outcomes]int

// A Report is the results of a soak, in the order of their cases. It lacks those that an early end left unjudged.
type Report []Result

// Count counts the cases of one kind, or all of them if kind is empty.
func (r Report) Count(kind string) (c Counts) {
	for _, result := range r {
		if kind == "" || result.Case.Kind == kind {
			c[result.Outcome]++
		}
	}
	return c
}

// Kinds returns the kinds of the cases.
func (r Report) Kinds() (kinds []string) {
	for _, result := range r {
		if !slices.Contains(kinds, result.Case.Kind) {
			kinds = append(kinds, result.Case.Kind)
		}
	}
	return kinds
}

// Cached returns how many tokens of the judged prompts came from the serving engine's cache.
func (r Report) Cached() (tokens int) {
	for _, result := range r {
		tokens += result.Cached
	}
	return tokens
}

// Problems returns the cases that were neither replayed nor refused.
func (r Report) Problems() Report {
	return slices.DeleteFunc(slices.Clone(r), func(result Result) bool { return result.Outcome < Differed })
}

// Passed reports whether there were answers, and all of them replayed.
func (r Report) Passed() bool { return r.Count("")[Replayed] > 0 && len(r.Problems()) == 0 }

// Reach says how far a soak got.
type Reach struct {
	Sent         int // the most requests that were open at once
	Batch        int // the most answers that the serving engine was seen to give at once
	PromptTokens int // in the longest prompt that was answered
}

// Run runs a soak. It returns an error only if ctx ends, or the serving engine is not there.
func Run(ctx context.Context, c Config) (Report, Reach, error) {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	if c.cases == nil {
		c.cases = NewCase
	}
	pool := engine.NewPool(ctx, engine.PoolConfig{
		Servers: []*engine.Server{c.Serve}, Unchecked: true, Log: cmp.Or(c.Log, slog.New(slog.DiscardHandler)),
		Model: c.Model,
	})
	if pool.InService() == 0 {
		return nil, Reach{}, fmt.Errorf("no engine answers at %s; check the URL, and the key if it needs one", c.Serve)
	}
	r := &run{Config: c, batch: batchMeter{Engine: pool}, next: c.Requests}
	if c.Climb {
		c.Serve.ProvokeJoin(ctx, c.Model)
		c.Replay.ProvokeJoin(ctx, c.Model)
		r.climb(ctx)
	}
	r.mix(ctx)
	slices.SortFunc(r.report, func(a, b Result) int { return a.Number - b.Number })
	for i, tries := 0, 0; i < len(r.report) && tries < triesAlone; i++ {
		if result := &r.report[i]; result.Outcome == Differed {
			result.Alone = new(c.tryAlone(ctx, pool, result))
			tries++
		}
	}
	r.reach.Batch = r.batch.largest()
	return r.report, r.reach, ctx.Err()
}

// A run is a soak in progress.
type run struct {
	Config
	batch batchMeter // the serving engine
	next  int        // the number of the climb's next case; the mixed ones have those below Requests

	mu             sync.Mutex
	report         Report
	reach          Reach
	open, differed int
}

// A task is a case on its way from the serving engine to its replay.
type task struct {
	number int
	q      *Case
	x      *link.Exchange
	then   *task // is served right after it

	answer  *link.Piece // nil until it has been served
	extents []link.Extent
}

func (r *run) newTask(k kind) *task {
	r.next++
	q := k.newCase(r.Model, r.Seed, r.next-1)
	return &task{number: r.next - 1, q: q, x: r.exchange(r.next-1, q)}
}

func (r *run) ended(ctx context.Context) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return ctx.Err() != nil || r.Enough > 0 && r.differed >= r.Enough
}

// replaysAtOnce keeps the replay engine's batches far smaller than the serving engine's, so that no threshold has both on one side.
func (r *run) replaysAtOnce() int { return min(max(r.Concurrency/4, 1), smallBatch) }

func (r *run) serve(ctx context.Context, t *task) {
	r.mu.Lock()
	r.open++
	r.reach.Sent = max(r.reach.Sent, r.open)
	r.mu.Unlock()
	t.answer, t.extents = serve(ctx, &r.batch, t.x, t.q.CutAfter)
	r.mu.Lock()
	defer r.mu.Unlock()
	r.open--
	if t.answer.Finish.Complete() && !link.HasTask(t.x.Prompt) {
		r.reach.PromptTokens = max(r.reach.PromptTokens, int(t.answer.Usage.Prompt))
	}
}

func (r *run) judge(ctx context.Context, t *task) {
	outcome, detail := judge(ctx, r.Model, r.Replay.Replayer(r.Model), t.q, t.x, t.answer, t.extents)
	r.mu.Lock()
	defer r.mu.Unlock()
	if outcome == Differed {
		r.differed++
		if t.number >= r.Requests {
			detail += within(t, r.batch.largest())
		}
	}
	r.report = append(r.report, Result{Number: t.number, Case: t.q, Outcome: outcome, Cached: int(t.answer.Cached), Detail: detail})
}

// mix serves the hostile requests of every kind, together.
func (r *run) mix(ctx context.Context) {
	// Replays are a stage of their own, so that a slow replay does not thin out the serving engine's batches.
	answered := make(chan *task, r.Requests)
	var replays sync.WaitGroup
	for range r.replaysAtOnce() {
		replays.Go(func() {
			for t := range answered {
				if !r.ended(ctx) {
					r.judge(ctx, t)
				}
			}
		})
	}
	var serving errgroup.Group
	serving.SetLimit(r.Concurrency)
	for i := 0; i < r.Requests && !r.ended(ctx); i++ {
		serving.Go(func() error {
			q := r.cases(r.Model, r.Seed, i)
			r.converse(ctx, &r.batch, i, q)
			t := &task{number: i, q: q, x: r.exchange(i, q)}
			r.serve(ctx, t)
			answered <- t
			return nil
		})
	}
	serving.Wait()
	close(answered)
	replays.Wait()
}

// triesAlone is how many of the cases that differ are tried again.
const triesAlone = 10

// exchange returns a case as a tap would admit it.
func (c *Config) exchange(number int, q *Case) *link.Exchange {
	x := &link.Exchange{Number: uint64(number + 1), Date: link.DateOf(time.Now()), Request: q.Request, Headers: link.Headers{link.Authorization: c.Serve.Authorization()}}
	x.TextSalt = sha256.Sum256(fmt.Append(nil, c.Seed, number)) // it seeds a case that has no seed, so a soak can be repeated
	x.Cache.Salt = fmt.Append(nil, c.Seed)                      // so that all share one cache
	return x
}

// converse has a case's turns answered up to the last, and leaves the whole conversation in its prompt.
func (c *Config) converse(ctx context.Context, e inference.Engine, number int, q *Case) {
	for _, next := range q.Later {
		answer, _ := serve(ctx, e, c.exchange(number, q), 0)
		var said []byte
		for event := range new(link.Decoder).Events(answer.Text) {
			if event.Kind == link.Content {
				said = append(said, event.Text...)
			}
		}
		q.Prompt = fmt.Appendf(nil, "%s,%s,%s]}", bytes.TrimSuffix(q.Prompt, []byte("]}")),
			message("assistant", string(said)), message("user", next))
	}
}

// tryAlone serves and replays a case again, while the engines have nothing else to do. Their caches still have what they computed
// of its prompt in a batch, so a new salt keeps them from using that.
func (c *Config) tryAlone(ctx context.Context, e inference.Engine, r *Result) Outcome {
	x := c.exchange(r.Number, r.Case)
	x.Cache.Salt = []byte(rand.Text())
	answer, extents := serve(ctx, e, x, 0) // to its end, which leaves the engine idle
	outcome, _ := compare(ctx, c.Replay.Replayer(c.Model), x, answer, extents)
	return outcome
}

// serve returns an exchange's answer as a tap would commit it, with the extent of the answer after each piece.
// If cutAfter is positive, the client hangs up after that many pieces.
func serve(ctx context.Context, e inference.Engine, x *link.Exchange, cutAfter int) (answer *link.Piece, extents []link.Extent) {
	answer = new(link.Piece)
	ended := make(chan struct{})
	cancel := e.Start(x, func(p *link.Piece) {
		if answer.Finish != wire.Open {
			return
		}
		answer.Extend(p)
		extents = append(extents, answer.Extent())
		if answer.Finish == wire.Open && len(extents) == cutAfter {
			answer.Finish = wire.Cancelled
		}
		if answer.Finish != wire.Open {
			close(ended)
		}
	})
	defer context.AfterFunc(ctx, cancel)()
	<-ended
	cancel()
	return answer, extents
}

// judge replays an answer, and sees whether its case explains how it ended.
func judge(ctx context.Context, m *wire.Model, r inference.Replayer, c *Case, x *link.Exchange, answer *link.Piece, extents []link.Extent) (Outcome, string) {
	outcome, detail := compare(ctx, r, x, answer, extents)
	switch f := answer.Finish; {
	case outcome >= Differed, f.Complete(), f == wire.Cancelled, f == wire.ContextTooLong && c.MayNotFit:
	case f == wire.Rejected, f == wire.Overloaded: // a model can sample text that its engine cannot parse
		whole := recorder{Replayer: r}
		_, err := whole.Replay(ctx, x, nil, func(*link.Piece) bool { return true })
		unfit := whole.answer.Finish == wire.Stop && !engine.Fits(x.Prompt, whole.answer.Text)
		if !engine.IsRejection(err) && !unfit {
			return Failed, "the serving engine failed or rejected it, and the replay engine did not reject it"
		}
	default:
		return Failed, fmt.Sprintf("the serving engine ended it as %q", f)
	}
	return outcome, detail
}

// compare replays an answer, and compares every hash of it that a sample could fall on.
func compare(ctx context.Context, r inference.Replayer, x *link.Exchange, answer *link.Piece, extents []link.Extent) (Outcome, string) {
	if answer.Size() == 0 {
		return Refused, ""
	}
	var (
		accord   wire.Accord // only its id goes into the hashes, and any will do
		recorder = recorder{Replayer: r}
		job      = inference.Job{Exchange: *x, Profile: answer.Profile, Metadata: answer.Metadata, Finish: answer.Finish, Extents: extents}
	)
	job.Exchange.Cache.Salt = []byte(rand.Text()) // A checker's engine has not seen the earlier requests.
	hashes, _, err := job.Run(ctx, &accord, &recorder)
	if errors.Is(err, inference.ErrImpossible) {
		return Differed, fmt.Sprintf("the replay did not get as far: %v", engine.Explain(err))
	} else if err != nil {
		return Unreplayed, fmt.Sprintf("the replay failed: %v", engine.Explain(err))
	}
	if !slices.Equal(hashes, link.HashPrefixes(&accord, x, answer, extents)) {
		return Differed, difference(answer, &recorder.answer)
	}
	return Replayed, ""
}

// A recorder keeps what a replayer emits.
type recorder struct {
	inference.Replayer
	answer link.Piece
}

func (r *recorder) Replay(ctx context.Context, x *link.Exchange, metadata []byte, emit func(*link.Piece) bool) (wire.Hash, error) {
	return r.Replayer.Replay(ctx, x, metadata, func(p *link.Piece) bool {
		r.answer.Extend(p)
		return emit(p)
	})
}

// difference says in what way two answers differ.
func difference(served, replayed *link.Piece) string {
	at := commonPrefix(served.Text, replayed.Text)
	switch {
	case at < len(served.Text) || served.Finish.Complete() && at < len(replayed.Text):
		around := func(text []byte) []byte { return text[max(at-16, 0):min(at+24, len(text))] }
		return fmt.Sprintf("the text differs from byte %d: served %q, replayed %q", at, around(served.Text), around(replayed.Text))
	case served.Finish.Complete() && (served.Finish != replayed.Finish || served.Usage != replayed.Usage):
		return fmt.Sprintf("the ending differs: served %v %+v, replayed %v %+v", served.Finish, served.Usage, replayed.Finish, replayed.Usage)
	case !bytes.HasPrefix(replayed.Metadata, served.Metadata):
		return "the text is the same, but the bits of its log-probabilities differ"
	}
	return "the text is the same, but the engines report its tokens at different points of the stream"
}

func commonPrefix(a, b []byte) (n int) {
	for n < len(a) && n < len(b) && a[n] == b[n] {
		n++
	}
	return n
}
