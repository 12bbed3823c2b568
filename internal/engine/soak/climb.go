package soak

import (
	"context"
	"crypto/rand"
	"fmt"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/inference"
)

// This file looks for faults that begin at a threshold. Engines choose their kernels by the size of the batch, by the filters in
// it, by the length of a prompt and by what is cached. Mixed requests seldom meet one such choice for long enough, since a kernel
// that changes one token in 2,000 shows only after thousands. So the climb aims at each:
//
//  1. It serves batches on both sides of each power of two, until the server's are full.
//  2. It keeps them full of one filter at a time.
//  3. It serves prompts on both sides of each power of two, first cold and then cached.
//
// Each stage is replayed afterwards, cold and in small batches, as a checker would. See journal/gpu-recipe.md.

const (
	// MaxBatch is the most requests that a climb sends at once, and that a gateway does.
	MaxBatch = 1024
	// smallBatch is the most that are replayed at once. A climb always goes beyond it.
	smallBatch = 16

	// Stages 2 and 3 grow with [Config.Requests]. With 1,000, each filter gets 20,000 tokens, and so misses a fault in one token of
	// 2,000 once in 22,000 checks. The longest prompt then has 16,385 tokens.
	filterTokensPerRequest = 20
	promptTokensPerRequest = 20
	filterAnswerTokens     = 128
)

// A filter is a way to sample that an engine may have a kernel for.
type filter struct {
	name  string
	needs []wire.Feature
	set   func(*builder)
}

// Kernels differ in the tokens at a filter's edge. Those are likelier, and so show sooner, if the filter is narrow.
var filters = []filter{
	{"top_p", needs(wire.TopP), func(b *builder) { b.TopP = pick(b, float32(0.8), 0.8, 0.9, 0.95) }},
	{"top_k", needs(wire.TopK), func(b *builder) { b.TopK = pick(b, uint32(5), 20, 50, 500) }},
	{"top_k and top_p", needs(wire.TopK, wire.TopP), func(b *builder) { b.TopK, b.TopP = pick(b, uint32(20), 50, 500), pick(b, float32(0.8), 0.95) }},
	{"min_p", needs(wire.MinP), func(b *builder) { b.MinP = pick(b, float32(0.02), 0.05, 0.1) }},
}

// otherSampling shares the rising batches with the filters. The mixed requests have much more of it.
var otherSampling = []filter{
	{"no filter", nil, func(*builder) {}},
	{"the likeliest token", nil, func(b *builder) { b.Temperature = 0 }},
	{"penalties", needs(wire.Penalties, wire.RepetitionPenalty), func(b *builder) { b.FrequencyPenalty, b.RepetitionPenalty = 0.3, 1.1 }},
}

// accepted returns those filters that the model takes.
func (r *run) accepted(filters ...[]filter) []filter {
	return slices.DeleteFunc(slices.Concat(filters...), func(f filter) bool { return !(&kind{needs: f.needs}).suits(r.Model) })
}

// sampled returns the next case, which samples so many tokens through a filter.
func (r *run) sampled(name string, f filter, tokens int) *task {
	return r.newTask(kind{name: name, build: func(b *builder) {
		b.Stream, b.IgnoreEOS = true, slices.Contains(r.Model.Accepts, wire.IgnoreEOS)
		b.Temperature, b.MaxTokens = pick(b, float32(0.7), 1), uint32(min(tokens, b.context/2))
		f.set(b)
	}})
}

// climb runs the three stages, and leaves in r.Concurrency how many requests fill the server's batches.
func (r *run) climb(ctx context.Context) {
	if slices.Contains(r.Model.Accepts, wire.NoChat) {
		r.Concurrency = min(r.Concurrency, smallBatch)
		return
	}
	r.raiseBatches(ctx)
	for _, f := range r.accepted(filters) {
		tokens := r.Requests * filterTokensPerRequest
		count := max(r.Concurrency, (tokens+filterAnswerTokens-1)/filterAnswerTokens)
		var tasks []*task
		for range count {
			tasks = append(tasks, r.sampled(f.name+", full batch", f, max(tokens/count+1, min(shortAnswer(r.Concurrency), filterAnswerTokens))))
		}
		r.stage(ctx, tasks, r.Concurrency)
	}
	r.lengthenPrompts(ctx)
}

// shortAnswer returns for how many tokens an answer must last so that a batch of the given size has time to fill.
func shortAnswer(batch int) int { return 24 + batch/8 }

// raiseBatches is the first stage. Each size has every way to sample.
func (r *run) raiseBatches(ctx context.Context) {
	ways, most := r.accepted(filters, otherSampling), r.Concurrency
	for _, size := range rungs(most) {
		var tasks []*task
		for i := range (len(ways) + size - 1) / size * size {
			tasks = append(tasks, r.sampled("rising batches", ways[i%len(ways)], shortAnswer(size)))
		}
		r.stage(ctx, tasks, size)
		// Requests arrive one by one, so even a server with room for all may not be seen to run them all at once.
		if largest := r.batch.largest(); size > smallBatch && largest < size*3/5 {
			r.Concurrency = min(most, max(smallBatch, largest+largest/4))
			return
		}
	}
}

// rungs returns the sizes on both sides of each power of two, and ends with most.
func rungs(most int) (sizes []int) {
	for power := 2; power < most; power *= 2 {
		sizes = append(sizes, power, power+1)
	}
	return slices.Compact(append(sizes, most))
}

// lengthenPrompts is the third stage.
func (r *run) lengthenPrompts(ctx context.Context) {
	const answerTokens = 8
	// Most tokenizers make one token of each " the".
	prompt := func(name string, words int) *task {
		t := r.newTask(kind{name: name, build: func(b *builder) { b.MaxTokens, b.MayNotFit = answerTokens, true }})
		t.x.Prompt = link.UserPrompt("Say" + strings.Repeat(" the", words))
		t.q.Prompt, t.x.Cache.Salt = t.x.Prompt, []byte(rand.Text()) // so that it finds none of the others in the cache
		return t
	}
	shortest := prompt("cold prompt", 0)
	r.stage(ctx, []*task{shortest}, 1)
	if shortest.answer == nil {
		return
	}
	template := int(shortest.answer.Usage.Prompt)
	var cold, cached []*task
	for _, tokens := range rungs(min(int(r.Model.Context)-answerTokens, r.Requests*promptTokensPerRequest)) {
		if tokens > template {
			first, again := prompt("cold prompt", tokens-template), prompt("cached prompt", tokens-template)
			again.x.Cache.Salt = first.x.Cache.Salt
			first.then = again
			cold, cached = append(cold, first), append(cached, again)
		}
	}
	r.serveAll(ctx, cold, r.Concurrency)
	r.judgeAll(ctx, slices.Concat(cold, cached))
}

// stage serves tasks, so many at a time, and then replays them.
func (r *run) stage(ctx context.Context, tasks []*task, atOnce int) {
	r.serveAll(ctx, tasks, atOnce)
	r.judgeAll(ctx, tasks)
}

func (r *run) serveAll(ctx context.Context, tasks []*task, atOnce int) {
	r.each(ctx, tasks, atOnce, func(t *task) {
		for ; t != nil; t = t.then {
			r.serve(ctx, t)
		}
	})
}

func (r *run) judgeAll(ctx context.Context, tasks []*task) {
	r.each(ctx, tasks, r.replaysAtOnce(), func(t *task) { r.judge(ctx, t) })
}

func (r *run) each(ctx context.Context, tasks []*task, atOnce int, do func(*task)) {
	var running errgroup.Group
	running.SetLimit(atOnce)
	for _, t := range tasks {
		running.Go(func() error {
			if !r.ended(ctx) {
				do(t)
			}
			return nil
		})
	}
	running.Wait()
}

// A batchMeter is an engine that counts the answers which are between their first piece and their last. No server reports its
// batches, and this is as near as a client can see.
type batchMeter struct {
	inference.Engine

	mu            sync.Mutex
	running, most int
}

func (m *batchMeter) Start(x *link.Exchange, emit func(*link.Piece)) (cancel func()) {
	counted := false
	return m.Engine.Start(x, func(p *link.Piece) {
		m.mu.Lock()
		if open := p.Finish == wire.Open; open && !counted {
			m.running, counted = m.running+1, true
			m.most = max(m.most, m.running)
		} else if !open && counted {
			m.running--
		}
		m.mu.Unlock()
		emit(p)
	})
}

// largest returns the most answers that have run at once.
func (m *batchMeter) largest() int {
	m.mu.Lock()
	defer m.mu.Unlock()
	return max(m.most, 1)
}

// within says where in a climb an answer was served.
func within(t *task, batch int) string {
	return fmt.Sprintf(" (it had a prompt of %d tokens, %d of them cached; the largest batch so far had %d answers)", t.answer.Usage.Prompt, t.answer.Cached, batch)
}
