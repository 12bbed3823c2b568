package engine

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/inference"
)

// This file has the check that a server must pass before a gateway or a replayer begins to use it. A server that is not set
// up as in the recipe can give every known answer while it is idle, and still differ once clients keep it busy.

// doubtedRounds is how often a server must give all the known answers at once, if it has ever been right about some and wrong
// about others. One round could pass by luck, and a server that fails is soon tried again.
const doubtedRounds = 32

// knownAnswerTime is what an amendment allows for each known answer: three times what a small real model takes on one core.
const knownAnswerTime = 3 * time.Second

// readInKnownAnswerTime is how many tokens of a long prompt the same model reads in that time.
const readInKnownAnswerTime = 256

// CheckingTime returns how long nodes may need to vet their servers for those of the models that an accord lacks.
func CheckingTime(a *wire.Accord, models []wire.Model) (longest time.Duration) {
	known := maps.Collect(a.Models())
	for _, m := range models {
		if Serves(&m.Profile) && known[m.Digest()] == nil {
			chats := 0 // A task's known answer has few tokens or none, so all of those fit in the slack.
			for _, k := range m.KnownAnswers {
				if !strings.HasPrefix(k.Prompt, link.TaskStart) {
					chats++
				}
				if inference.IsLong(&k) {
					chats += len(k.Prompt) / readInKnownAnswerTime
				}
			}
			longest = max(longest, time.Duration(cmp.Or(chats, len(m.KnownAnswers)))*knownAnswerTime)
		}
	}
	return longest
}

// Vet implements [inference.Vetter].
func (r replayer) Vet(ctx context.Context) error {
	if len(r.model.KnownAnswers) == 0 {
		return nil
	}
	for _, check := range []func(context.Context) error{r.checkFirst, r.checkMetrics, r.checkGrammarLibrary, r.checkMaxInput} {
		if err := check(ctx); err != nil {
			return err
		}
	}
	rounds := 1
	if _, doubted := r.doubted.Load(r.digest); doubted {
		rounds = doubtedRounds
	}
	fresh := newCacheScope(r)
	for range rounds {
		err := r.checkTogether(ctx, fresh)
		if err == nil && dialects[r.model.Engine].owner != "llamacpp" { // Only our own build of that is given a cache.
			err = fresh.checkCached(ctx, r.model)
		}
		if errors.Is(err, inference.ErrWrongAnswer) {
			r.doubted.Store(r.digest, true)
			return fmt.Errorf("%w; it was right about another, so it may not be batch-invariant: see docs/engines.md", err)
		} else if err != nil {
			return err
		}
	}
	r.doubted.Delete(r.digest)
	return nil
}

// checkTogether asks for all the known answers at once, so that they share batches, with each other and with
// requests that sample in other ways. Their prompts are cached within the given scope.
func (r replayer) checkTogether(ctx context.Context, scope *cacheScope) error {
	errs := make([]error, len(r.model.KnownAnswers))
	var asking sync.WaitGroup
	for _, x := range batchMates(r.model) {
		asking.Go(func() { r.Replay(ctx, x, nil, func(*link.Piece) bool { return true }) }) // Any outcome will do.
	}
	for i := range errs {
		asking.Go(func() { errs[i] = inference.CheckKnownAnswer(ctx, scope, r.model, i) })
	}
	asking.Wait()
	for _, err := range errs {
		if errors.Is(err, inference.ErrWrongAnswer) {
			return err
		}
	}
	for i, err := range errs {
		if err == nil {
			continue
		}
		// The server, or a proxy in front of it, may have no room for so many.
		if err := inference.CheckKnownAnswer(ctx, scope, r.model, i); err != nil {
			return err
		}
	}
	return nil
}

// batchMates returns a request for the likeliest tokens, and one with the filters and penalties that the model accepts.
// Known answers have none of those, and a server may choose one sampler for a whole batch.
func batchMates(m *wire.Model) []*link.Exchange {
	greedy := link.Request{
		Model: m.Name, MaxTokens: knownAnswerTokens, TopP: 1, Seed: new(uint64(0)), Stream: true,
		Prompt: []byte(m.KnownAnswers[0].Prompt), IgnoreEOS: slices.Contains(m.Accepts, wire.IgnoreEOS),
	}
	filtered := greedy
	filtered.Temperature = 1
	if slices.Contains(m.Accepts, wire.TopP) {
		filtered.TopP = 0.9
	}
	if slices.Contains(m.Accepts, wire.TopK) {
		filtered.TopK = 40
	}
	if slices.Contains(m.Accepts, wire.Penalties) {
		filtered.FrequencyPenalty = 0.3
	}
	return []*link.Exchange{{Request: greedy}, {Request: filtered}}
}

var errAnyGrammarLibrary = fmt.Errorf(`%w: it chooses its grammar library by the first schema that it gets, so a client can make it differ from other servers; `+
	`restart it with --structured-outputs-config '{"backend":"xgrammar"}'`, inference.ErrWrongAnswer)

// checkGrammarLibrary returns an error if the server is a vLLM that was not told which grammar library to use. Such a server
// hands a schema that xgrammar cannot take to guidance, unless it has patternProperties. So guidance, which its words give away,
// refuses the first of these schemas and not the second. No other setting does that.
func (r replayer) checkGrammarLibrary(ctx context.Context) error {
	if !dialects[r.model.Engine].choosesGrammarLibrary || slices.Contains(r.model.Accepts, wire.NoChat) {
		return nil
	}
	const unique = `{"type":"array","uniqueItems":true}`
	if refused, err := r.refusedByGuidance(ctx, unique); err != nil || !refused {
		return err
	}
	if refused, err := r.refusedByGuidance(ctx, `{"type":"object","patternProperties":{"^a$":`+unique+`}}`); err != nil || refused {
		return err
	}
	return errAnyGrammarLibrary
}

// refusedByGuidance sends a schema, and reports whether that library refused it.
func (r replayer) refusedByGuidance(ctx context.Context, schema string) (bool, error) {
	x := &link.Exchange{Request: link.Request{Model: r.model.Name, MaxTokens: 1, TopP: 1, Stream: true, Prompt: []byte(
		`{"response_format":{"type":"json_schema","json_schema":{"name":"a","schema":` + schema + `}},"messages":[{"role":"user","content":"Which library?"}]}`)}}
	_, err := r.Replay(ctx, x, nil, func(*link.Piece) bool { return true })
	if rejection, ok := errors.AsType[*refusal](err); ok && rejection.reason == wire.Rejected {
		return strings.HasPrefix(rejection.detail, "Grammar error: Unimplemented keys"), nil
	}
	return false, err
}
