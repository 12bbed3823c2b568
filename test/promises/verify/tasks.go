package verify

import (
	"cmp"
	"encoding/base64"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"
)

// This file has the requests that are more than one plain answer to a chat, and their responses. It knows no
// log-probabilities, biases or echoes.

// Where a client sends the requests that have inputs in place of messages.
const (
	CompletionsPath = "/v1/completions"
	EmbeddingsPath  = "/v1/embeddings"
	RerankPath      = "/v1/rerank"
)

// inputs returns a request's prompts, texts to embed, or documents.
func inputs(q *value) (list []string) {
	given := cmp.Or(q.get("prompt"), q.get("input"), q.get("documents"))
	if given.isString() {
		return []string{given.String()}
	}
	for _, input := range given.list() {
		list = append(list, input.String())
	}
	return list
}

// taskPrompt is like prompt, for any API. q is a chat completion request, unless it has inputs.
func taskPrompt(path string, q *value, maxTokens int64) string {
	kind := map[string]string{
		CountPath: "count", CompletionsPath: "complete", EmbeddingsPath: "embed", RerankPath: "rerank",
	}[path]
	var n, each, notesStop string
	if count(q.get("n")) > 1 {
		n = q.get("n").String()
	}
	if path == MessagesPath && len(q.get("stop").list()) > 0 {
		notesStop = "true"
	}
	if kind == "" || kind == "complete" {
		each = fmt.Sprint(maxTokens)
	}
	rest := prompt(q)
	if kind+n+notesStop == "" {
		return rest
	} else if inputs(q) != nil {
		rest = object("query", q.get("query").String(), "stop", q.get("stop").String(), "inputs", array(inputs(q)))
	}
	task := object("kind", unlessEmpty(kind), "n", n, "max_tokens", each, "notes_stop", notesStop,
		"dimensions", q.get("dimensions").String())
	return `{"task":` + task + "," + rest[1:]
}

// tokenLimits returns the max_tokens of each choice and of the whole request, given the lowered one of the client.
func (a *Accord) tokenLimits(path string, q *value, asked int64) (each, whole int64) {
	items, most := int64(max(len(inputs(q)), 1)), int64(a.at(0).maxTokens)
	notes := func(floats int64) int64 { return (items*((4*floats+2)/3*4+2) + 255) / 256 }
	switch path {
	case CountPath:
		return 0, 1
	case RerankPath:
		return 0, notes(1)
	case EmbeddingsPath:
		return 0, notes(cmp.Or(int64(count(q.get("dimensions"))), a.dimensions[q.text("model")]))
	}
	choices := items * int64(max(count(q.get("n")), 1))
	each = min(asked, most/choices) // No policy here allows so many that the room for text would count.
	return each, each * choices
}

// floats adds the note of a vector or a score.
func (t *Text) floats(numbers ...*value) {
	var data []byte
	for _, n := range numbers {
		f, _ := strconv.ParseFloat(string(as[json.Number](n)), 32) // Anything else gives another text than is opened.
		data = binary.LittleEndian.AppendUint32(data, math.Float32bits(float32(f)))
	}
	t.note(floatsMarker, base64.StdEncoding.EncodeToString(data))
}

func (t *Text) note(marker byte, note string) {
	t.Bytes = append(append(t.Bytes, marker), note+"\n"...)
}

func (r *Response) embeddings(v *value) error {
	for i, item := range v.get("data").list() {
		if int(count(item.get("index"))) != i {
			return errors.New("the vectors are out of order")
		} else if vector := item.get("embedding"); vector.isString() {
			r.note(floatsMarker, as[string](vector))
		} else {
			r.floats(vector.list()...)
		}
	}
	return r.listEnd(v, "embd-", "data")
}

func (r *Response) reranked(v *value) error {
	results := slices.Clone(v.get("results").list())
	score := func(v *value) float64 {
		f, _ := as[json.Number](v.get("relevance_score")).Float64()
		return f
	}
	if !slices.IsSortedFunc(results, func(x, y *value) int { return cmp.Compare(score(y), score(x)) }) {
		return errors.New("the best document is not first")
	}
	slices.SortFunc(results, func(x, y *value) int { return cmp.Compare(count(x.get("index")), count(y.get("index"))) })
	for _, result := range results {
		r.floats(result.get("relevance_score"))
	}
	return r.listEnd(v, "rerank-", "results")
}

// listEnd takes the rest of a response that lists one item for each input.
func (r *Response) listEnd(v *value, prefix, items string) error {
	r.finish = Stop
	if len(v.get(items).list()) != len(inputs(r.asked)) {
		return errors.New("there is not one item for each input")
	}
	return errors.Join(only(v, "id", "object", "model", items, "usage"), r.showID(v, prefix, ""),
		r.showUsage(v.get("usage"), "prompt_tokens", "completion_tokens"))
}

func (r *Response) counted(v *value) error {
	r.finish, r.usage = Stop, &Usage{Prompt: count(v.get("input_tokens"))}
	return only(v, "input_tokens")
}
