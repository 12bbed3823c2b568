package engine

import (
	"context"
	"errors"
	"io"
	"net/http"
	"slices"

	"github.com/go-json-experiment/json"

	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/inference"
)

// This file answers the tasks that generate no tokens: embeddings, scores and counts. Engines do not stream those.

// inputsAtOnce is how many inputs one request to an engine has. Each request gets the whole of [Options.Timeout].
const inputsAtOnce = 64

// numbers are the members that a replay gives again, of the responses to all three.
type numbers struct {
	Data    []inputResult `json:"data"`
	Results []inputResult `json:"results"`
	Usage   struct {
		Total uint32 `json:"total_tokens"`
	} `json:"usage"`
	InputTokens uint32   `json:"input_tokens"` // llama.cpp's count
	Count       uint32   `json:"count"`        // vLLM's
	Counted     []uint32 `json:"tokens"`       // with their ids
}

type inputResult struct {
	Index     int      `json:"index"`
	Embedding string   `json:"embedding"` // in base64
	Score     *float32 `json:"relevance_score"`
}

// fetchNumbers is generate for such a task.
func (t *target) fetchNumbers(ctx context.Context, d dialect, task *inference.Task, h http.Header, a *answer) error {
	a.task, a.finish, a.usage = task, wire.Stop, new(wire.Usage)
	a.hidesBits = a.x.Legacy && slices.Contains(t.model.Accepts, inference.HiddenBits)
	d.hasMaxInput = declaredMaxInput(t.model) != ""
	if task.Kind == link.Count {
		body, err := t.prepareCount(ctx, &d, a)
		if err != nil {
			return err
		}
		if err := t.complete(ctx, &d, body, h, a); err != nil {
			return err
		}
	}
	for inputs := range slices.Chunk(task.Inputs, inputsAtOnce) {
		request := map[string]any{"model": t.modelID}
		if task.Kind == link.Embed {
			d.path, request["input"], request["encoding_format"] = "/v1/embeddings", inputs, "base64"
		} else {
			d.path, request["documents"], request["query"] = "/v1/rerank", inputs, task.Query
		}
		body, _ := json.Marshal(request) // it came from JSON
		a.awaited = len(inputs)
		if err := t.complete(ctx, &d, t.withCacheSalt(&d, body, a.x.Cache.Salt), h, a); err != nil {
			return err
		}
		h = t.onceAdmitted(h)
	}
	return a.complete()
}

// prepareCount returns the body of the request for a count, and gives d its path.
func (t *target) prepareCount(ctx context.Context, d *dialect, a *answer) ([]byte, error) {
	chat := *a.x
	chat.Prompt, chat.Seed, d.path = a.task.Rest, new(uint64), d.countPath
	return t.prepare(ctx, d, &chat, 1, 1)
}

var errBadNumbers = errors.New("the engine's response is cut off or malformed, or lacks a result")

// readNumbers adds one response to the answer.
func (a *answer) readNumbers(response io.Reader) error {
	var m numbers
	err := json.UnmarshalRead(io.LimitReader(response, maxMessage), &m, lenient)
	results, tokens := append(m.Data, m.Results...), m.Usage.Total+m.InputTokens+m.Count
	if err != nil || len(results) != a.awaited || tokens == 0 {
		return errBadNumbers
	} else if a.mayBegin != nil && !a.mayBegin() {
		return errMayNotBegin
	}
	a.usage.Prompt, a.counted = a.usage.Prompt+tokens, m.Counted
	slices.SortFunc(results, func(a, b inputResult) int { return a.Index - b.Index })
	for _, r := range results {
		vector := link.Event{Text: []byte(r.Embedding)}.Floats()
		if r.Score != nil {
			vector = []float32{*r.Score}
		}
		if a.hidesBits {
			a.state.hide(vector)
		}
		if !a.encode(link.Floats, string(link.FloatsNote(a.task.Shorten(vector)).Text)) {
			return errUnfit
		}
	}
	return nil
}
