//go:build linux

package promises

import (
	"context"
	"encoding/json"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/tapseal/tapseal/test/promises/verify"
)

// This file has the clients of the APIs that the main load leaves out, and those of chats with several choices.

// paths lists every API.
var paths = []string{
	verify.ResponsesPath, verify.ChatPath, verify.MessagesPath, verify.CountPath,
	verify.CompletionsPath, verify.EmbeddingsPath, verify.RerankPath,
}

// otherCall draws one of their requests. Those for the model steady can be resumed after some text.
func otherCall(rng *rand.Rand, link int) *exchange {
	deck := append([]string{verify.MessagesPath, verify.MessagesPath, verify.CompletionsPath}, paths[1:]...)
	x := &exchange{path: deck[rng.IntN(len(deck))], link: link, timeout: 40 * time.Second, showsUsage: true}
	x.resumable = rng.IntN(2) == 0
	q := object{"model": map[bool]string{false: "nano", true: "steady"}[x.resumable]}
	text := func() any { return randomMessage(rng, rng.IntN(400))["content"] }
	texts := func(most int) (list []any) {
		for range 1 + rng.IntN(most) {
			list = append(list, text())
		}
		return list
	}
	switch x.path {
	case verify.EmbeddingsPath:
		q["input"] = texts([]int{3, 3, 3, 3, 3, 3, 3, 100}[rng.IntN(8)]) // Many leave the gateway in several pieces.
		q["encoding_format"], q["dimensions"] = []any{nil, "base64"}[rng.IntN(2)], []any{nil, 8, 50}[rng.IntN(3)]
	case verify.RerankPath:
		q["query"], q["documents"] = text(), texts(8)
	case verify.CountPath:
		addTurns(q, rng, text)
	case verify.MessagesPath:
		addTurns(q, rng, text)
		x.addSampling(q, rng, 1)
		if rng.IntN(4) == 0 {
			q["stop_sequences"] = []string{marker, "e t"}
		}
	case verify.CompletionsPath:
		prompts, n := texts(2), 1+rng.IntN(2)
		q["prompt"], q["n"] = prompts, n
		x.addSampling(q, rng, n*len(prompts))
	case verify.ChatPath:
		n := 2 + rng.IntN(2)
		q["messages"], q["n"] = []object{{"role": "user", "content": text()}}, n
		x.addSampling(q, rng, n)
	}
	if rng.IntN(30) == 0 {
		x.bad, q["model"] = true, marker
	}
	x.body, _ = json.Marshal(q)
	return x
}

// addTurns gives a request of the Messages API its conversation.
func addTurns(q object, rng *rand.Rand, text func() any) {
	turns := []object{{"role": "user", "content": text()}}
	if rng.IntN(3) == 0 {
		q["tools"] = []object{{"name": "weigh_fruit", "description": marker, "input_schema": schema}}
		q["tool_choice"] = object{"type": []string{"auto", "any"}[rng.IntN(2)]}
		call := object{"type": "tool_use", "id": "c1", "name": "weigh_fruit", "input": object{"quince": marker}}
		result := object{"type": "tool_result", "tool_use_id": "c1", "content": text()}
		turns = append(turns, object{"role": "assistant", "content": []object{call}},
			object{"role": "user", "content": []object{result, {"type": "text", "text": text()}}[:1+rng.IntN(2)]})
	}
	if rng.IntN(4) == 0 {
		q["thinking"] = object{"type": "enabled", "budget_tokens": 1024 << rng.IntN(5)}
	}
	q["system"], q["messages"] = "Be brief.", turns
}

// addSampling sets the length of each of a request's choices, and whether they are streamed.
func (x *exchange) addSampling(q object, rng *rand.Rand, choices int) {
	each := 1 + rng.IntN(80)
	x.maxTokens, x.stream = each*choices, rng.IntN(3) > 0
	x.everyRelease = x.stream && rng.IntN(3) > 0
	q["max_tokens"], q["stream"], q["ignore_eos"] = each, x.stream, choices > 1 || rng.IntN(2) == 0
	if x.stream && x.path != verify.MessagesPath {
		q["stream_options"] = object{"include_usage": true}
	}
}

// otherLoad sends those requests, about one for every five of the main load, until ctx ends.
func (r *run) otherLoad(ctx context.Context, open *sync.WaitGroup) {
	pause := max(time.Duration(5/r.Rate*float64(time.Second)), 25*time.Millisecond)
	for rng := rand.New(rand.NewPCG(r.Seed, 1<<43)); sleep(ctx, pause); {
		if x := otherCall(rng, rng.IntN(taps)); !r.quiet.Load() {
			open.Go(func() { r.send(ctx, x) })
		}
	}
}
