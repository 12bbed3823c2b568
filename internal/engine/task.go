package engine

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/inference"
)

// This file adapts a chat's request and answer to a [link.Task] that generates text. Package inference has already
// divided the task into single choices. numbers.go has the other tasks.

const (
	chatPath        = "/v1/chat/completions"
	completionsPath = "/v1/completions"

	errEcho = brokenRule("only text that the engine continues can be echoed")
)

// forTask returns the dialect that asks for a task's settings, and the exchange to give it. It prepares a as well.
func (d dialect) forTask(task *inference.Task, a *answer) (*dialect, *link.Exchange, error) {
	x := *a.x
	if _, ok := x.Nonce(); !ok {
		x.Seed = new(inference.SamplingSeed(&x)) // so that it has none without its task either
	}
	x.Prompt, x.MaxTokens = task.Rest, task.MaxTokens
	repin := func(pinned, with string) { d.pinned = strings.Replace(d.pinned, pinned, with, 1) }
	add := func(name string, value any) {
		text, _ := json.Marshal(value, json.Deterministic(true)) // it came from JSON
		d.morePinned += fmt.Sprintf(",%q:%s", name, text)
	}
	repin(`"min_tokens":0`, fmt.Sprint(`"min_tokens":`, task.MinTokens))
	if task.LogitBias != nil {
		repin(`"logit_bias":[],`, "")
		add("logit_bias", task.LogitBias)
	}
	if task.Regex != "" {
		add("structured_outputs", map[string]string{"regex": task.Regex})
	}
	if task.Logprobs != nil {
		repin(`"return_tokens_as_token_ids":true`, `"return_tokens_as_token_ids":false`)
	}
	if task.NotesStop && d.owner == "llamacpp" { // It does not say where it stopped, in any dialect.
		d.dropsHeldText = true
	}
	a.task, d.alwaysCounts = task, task.Room > 0
	if task.Kind != link.Complete {
		return &d, &x, nil
	}

	d.path = completionsPath
	repin(`"logprobs":true,"top_logprobs"`, `"logprobs"`)
	x.Prompt, _ = json.Marshal(struct {
		Suffix string         `json:"suffix,omitzero"`
		Stop   []string       `json:"stop,omitzero"`
		Prompt jsontext.Value `json:"prompt"`
	}{task.Suffix, task.Stop, task.Inputs[0]})
	switch text, ids := inference.ReadInput(task.Inputs[0]); {
	case !task.Echo:
	case d.echoes:
		add("echo", true)
		a.inEcho = true
		if task.MaxTokens == 0 {
			add("max_tokens", 0)
		}
	case ids != nil || task.MaxTokens == 0:
		return nil, nil, errEcho
	default:
		a.encode(link.Content, text)
		a.generated = 0
	}
	return &d, &x, nil
}

// errNoCounts is not the input's fault, since a router can keep the counts from one party alone.
var errNoCounts = &refusal{reason: wire.Rejected, what: "the answer has filled its room, and the engine gives no counts before its end"}

// isFull reports whether the answer has used its [link.Task.Room].
func (a *answer) isFull() bool {
	return a.task != nil && a.task.Room > 0 && a.generated >= int(a.task.Room) && !a.stops.found
}

// endFull ends a full answer before its next token.
func (a *answer) endFull() error {
	if a.promptTokens == 0 {
		return errNoCounts
	}
	a.finish = wire.Length
	a.usage = &wire.Usage{Prompt: a.promptTokens, Completion: max(a.completionTokens, uint32(a.state.tokens))}
	err := a.complete()
	a.stopped = true
	return err
}

// likeliest returns how many of the likeliest tokens to ask the engine for.
//
// If a client wants any, that is the most that any client may want. vLLM finds as many for each request as for the
// greediest in its batch, and which of two equal tokens comes first depends on that number.
func (a *answer) likeliest() int {
	switch {
	case a.task != nil && a.task.Logprobs != nil && *a.task.Logprobs > 0:
		return link.MaxLikeliest
	case a.state.withRunnerUp:
		return 2
	}
	return 1
}

// logprobs are those of a chunk's tokens. vLLM's completions have the three lists in place of Content.
type logprobs struct {
	Content []token `json:"content"`

	Tokens    []string             `json:"tokens"`
	Values    []*float64           `json:"token_logprobs"`
	Likeliest []map[string]float64 `json:"top_logprobs"`
}

// unify moves the tokens of the three lists to Content.
func (l *logprobs) unify() {
	for i := range min(len(l.Tokens), len(l.Values), len(l.Likeliest)) {
		t := token{Text: l.Tokens[i], Logprob: *cmp.Or(l.Values[i], new(float64(link.NoLogprob)))}
		for _, text := range slices.Sorted(maps.Keys(l.Likeliest[i])) {
			t.Likeliest = append(t.Likeliest, token{Text: text, Logprob: l.Likeliest[i][text]})
		}
		slices.SortStableFunc(t.Likeliest, func(a, b token) int { return cmp.Compare(b.Logprob, a.Logprob) })
		l.Content = append(l.Content, t)
	}
}

// addTokens takes in a chunk's tokens, and reports whether they could be written.
func (a *answer) addTokens(tokens []token) bool {
	echoed := 0
	if a.inEcho { // The first chunk has the input's tokens, and then the first of the answer's.
		echoed, a.inEcho = len(tokens)-int(min(a.task.MaxTokens, 1)), false
	}
	for i := range tokens {
		t := &tokens[i]
		if i >= echoed {
			a.next.Metadata = a.state.add(a.next.Metadata, t)
		}
		if a.task == nil || a.task.Logprobs == nil {
			continue
		}
		step := []link.Logprob{t.reported()}
		for _, other := range t.Likeliest[:min(len(t.Likeliest), int(*a.task.Logprobs))] {
			step = append(step, other.reported())
		}
		if !a.encode(link.Logprobs, string(link.LogprobsNote(step).Text)) {
			return false
		}
	}
	return true
}

// reported returns the token as a client gets it.
func (t *token) reported() link.Logprob {
	text := []byte(t.Text)
	var codes []int
	if json.Unmarshal(t.Bytes, &codes) == nil && codes != nil {
		text = text[:0]
		for _, code := range codes {
			text = append(text, byte(code))
		}
	}
	return link.Logprob{Token: text, Value: float32(max(t.Logprob, -math.MaxFloat32))}
}
