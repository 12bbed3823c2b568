package engine

import (
	"bytes"
	"context"
	"crypto/sha256"
	"fmt"
	"io"
	"math"
	"slices"

	"github.com/go-json-experiment/json"

	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/wire"
)

// This file gives a trace to the answers of numbers.go. The numbers themselves are in no opening, and package inference
// adds them to the trace. All but traceOfNumbers is only for inference.HiddenBits. See journal/traces-of-numbers.md.

const (
	hiddenInVector, hiddenInScore = 1, 8 // bits of each number

	// nearlyCertain is where probabilities begin to need all their bits to stay in order.
	nearlyCertain = 0.99
)

// hide takes in a vector or a score, and clears its lowest bits. The metadata's hash covers them, so they are still audited.
func (s *state) hide(vector []float32) {
	whole := link.FloatsNote(vector).Text
	s.sum = sha256.Sum256(slices.Concat([]byte("tapseal/v2/engine-state\n"), s.sum[:], whole))
	if s.trace != nil {
		s.trace.Write(whole)
	}
	for i, v := range vector {
		bits := hiddenInScore
		if len(vector) > 1 {
			bits = hiddenInVector
		} else if nearlyCertain < v && v < 1 {
			bits = 0
		}
		vector[i] = math.Float32frombits(math.Float32bits(v) >> bits << bits)
	}
}

// traceOfNumbers returns the trace for embeddings or scores. A few numbers can be guessed from their hash, so it
// hashes the numbers for two more inputs, which follow from the exchange's salt.
func (t *target) traceOfNumbers(ctx context.Context, replayed *answer) (trace wire.Hash, _ error) {
	salt := sha256.Sum256(append([]byte("tapseal/v2/engine-trace\n\x02"), replayed.x.MetaSalt[:]...))
	rest := fmt.Appendf(nil, `{"query":"%x","inputs":["%x","%x"]}`, salt[:4], salt[4:10], salt[10:16])
	task := link.Task{Kind: replayed.task.Kind}
	more := &link.Exchange{Legacy: replayed.x.Legacy, Request: link.Request{MaxTokens: taskRoom, Prompt: task.Prompt(rest)}}
	a := newAnswer(more, t.model, t.digest, func(p *link.Piece) bool { trace = sha256.Sum256(p.Text); return true })
	if err := t.generate(ctx, more, t.ownHeader(), a); err != nil || !replayed.hidesBits {
		return trace, err
	}
	replayed.state.trace.Write(trace[:])
	return replayed.state.traceSum(), nil
}

// traceOfCount returns the trace for a [link.Exchange.Legacy] count, which hashes the ids of the tokens that were counted.
func (t *target) traceOfCount(ctx context.Context, replayed *answer) (trace wire.Hash, err error) {
	ids := replayed.counted
	if d := dialects[t.model.Engine]; d.owner == "llamacpp" {
		if bytes.Contains(replayed.task.Rest, []byte(`"image_url":`)) { // Each server marks images with a random text.
			return replayed.state.traceSum(), nil
		}
		ids, err = t.tokenize(ctx, *d, replayed)
	}
	if err == nil && len(ids) == 0 {
		err = errBadNumbers
	}
	fmt.Fprint(replayed.state.trace, ids)
	return replayed.state.traceSum(), err
}

// tokenize returns the ids that llama.cpp leaves out of a count.
func (t *target) tokenize(ctx context.Context, d dialect, count *answer) ([]uint32, error) {
	var got struct {
		Prompt string   `json:"prompt"`
		IDs    []uint32 `json:"tokens"`
	}
	reader := &answer{readWhole: func(response io.Reader) error {
		if json.UnmarshalRead(io.LimitReader(response, maxTokenList), &got, lenient) != nil {
			return errBadNumbers
		}
		return nil
	}}
	body, err := t.prepareCount(ctx, &d, count)
	if err != nil {
		return nil, err
	}
	d.path = d.renderPath
	if err := t.complete(ctx, &d, body, t.ownHeader(), reader); err != nil {
		return nil, err
	}
	d.path = "/tokenize"
	body, _ = json.Marshal(map[string]any{"model": t.modelID, "content": got.Prompt, "add_special": true}, lenient)
	err = t.complete(ctx, &d, body, t.ownHeader(), reader)
	return got.IDs, err
}
