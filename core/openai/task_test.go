package openai_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/openai"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/inference"
	"github.com/tapseal/tapseal/test/support/lineartest"
)

const taskPolicyTokens = 32768

var everyTask = slices.Concat(wire.Features, wire.TaskFeatures, []wire.Feature{wire.Embeddings + "1536"})

// admitTask reads a request as a tap would. It is written as a path after /v1/, a space, and the body's members.
func admitTask(request string, accepts []wire.Feature) (*openai.Request, openai.Dialect, error) {
	path, members, _ := strings.Cut(request, " ")
	if path == "chat" {
		path, members = "chat/completions", `"messages":[{"role":"user","content":"a"}],`+members
	}
	d := openai.DialectAt("/v1/"+path, "")
	if d == nil {
		return nil, nil, openai.ErrUnavailable
	}
	q, err := openai.Parse(d, []byte(`{"model":"m",`+members+"}"), taskPolicyTokens)
	if err != nil {
		return nil, nil, err
	}
	m := &wire.Model{Name: "m", Profile: wire.Profile{Accepts: accepts, Context: 1 << 20}}
	if e := q.CheckFeatures(m); e != nil {
		return nil, nil, e
	}
	return q, d, nil
}

// taskRequests gives, for each request, the limit on its whole answer and the start of its prompt.
var taskRequests = map[string]string{
	`chat "max_tokens":9,"n":1,"logprobs":false,"logit_bias":{},"min_tokens":0`: `9 {"messages"`,

	`chat "max_tokens":9,"n":3`:                           `27 {"task":{"n":3,"max_tokens":9},"messages"`,
	`chat "n":128`:                                        `32768 {"task":{"n":128,"max_tokens":256},`,
	`chat "max_tokens":9,"logprobs":true`:                 `32768 {"task":{"max_tokens":9,"logprobs":0,"room":8384512},`,
	`chat "max_tokens":9,"logit_bias":{"7":1.50,"10":-1}`: `9 {"task":{"max_tokens":9,"logit_bias":{"10":-1,"7":1.5}},`,
	`chat "max_tokens":9,"guided_regex":"\u0061\\d"`:      `9 {"task":{"max_tokens":9,"regex":"a\\d"},`,

	`completions "prompt":"a","suffix":"b"`: `16 {"task":{"kind":"complete","max_tokens":16},` +
		`"suffix":"b","inputs":["a"]}`,
	`completions "prompt":[1, 2],"stop":"."`: `16 {"task":{"kind":"complete","max_tokens":16},` +
		`"stop":["."],"inputs":[[1,2]]}`,

	`completions "prompt":[[1],"a"],"max_tokens":0,"echo":true`: `32768 {"task":{"kind":"complete","room":4190198,"echo":true},` +
		`"inputs":[[1],"a"]}`,

	`embeddings "input":"a","dimensions":1536`:         `33 {"task":{"kind":"embed"},"inputs":["a"]}`,
	`embeddings "input":["a","b"],"dimensions":8`:      `1 {"task":{"kind":"embed","dimensions":8},"inputs":["a","b"]}`,
	`rerank "query":"q","documents":["a",{"text":""}]`: `1 {"task":{"kind":"rerank"},"query":"q","inputs":["a",""]}`,
}

func TestTasksHaveOneCanonicalForm(t *testing.T) {
	for request, want := range taskRequests {
		q, _, err := admitTask(request, everyTask)
		if err != nil {
			t.Errorf("%s: %v", request, err)
		} else if got := fmt.Sprintf("%d %s", q.MaxTokens, q.Prompt); !strings.HasPrefix(got, want) {
			t.Errorf("%s: got %s", request, got)
		}
	}
}

func TestABadTaskIsRefusedByTheFieldAtFault(t *testing.T) {
	list := func(n int) string { return "[" + strings.Repeat(`"a",`, n-1) + `"a"]` }
	for _, c := range [][2]string{
		{`chat "n":129`, "n must be an integer from 1 to 128"},
		{`chat "top_logprobs":2`, "top_logprobs needs logprobs"},
		{`chat "logit_bias":{"01":1}`, "logit_bias must be named by a token's id"},
		{`chat "logit_bias":{"1":101}`, "from -100 to 100"},
		{`chat "max_tokens":5,"min_tokens":6`, "min_tokens may be at most"},
		{`chat "structured_outputs":{"grammar":"a"}`, "structured_outputs.grammar is not supported"},
		{`chat "regex":"a","response_format":{"type":"json_object"}`, "cannot be used with"},
		{`completions "max_tokens":1`, "prompt is required"},
		{`completions "prompt":["a",[]]`, "prompt[1] may not be empty"},
		{`completions "prompt":[1,"a"]`, "prompt[1] must be an integer"},
		{`completions "prompt":[[[1]]]`, "prompt[0][0] must be an integer"},
		{`completions "prompt":"a","max_tokens":0`, "only with echo"},
		{`completions "n":2,"prompt":` + list(65), "n times the number of prompts may be at most 128"},
		{`completions "echo":true,"logprobs":20,"prompt":"` + strings.Repeat("a", 1<<17) + `"`, "larger than the accord"},
		{`embeddings "input":""`, "input may not be empty"},
		{`embeddings "input":"a","dimensions":1537`, "dimensions may be at most 1536"},
		{`embeddings "input":` + list(1024), "input may have at most 1023 items"},
		{`rerank "query":"q","documents":` + list(2049), "documents[2048] is one too many"},
		{`rerank "documents":["a"]`, "query is required"},
	} {
		_, _, err := admitTask(c[0], everyTask)
		if err == nil || !strings.Contains(err.Error(), c[1]) {
			t.Errorf("%.80s: got %v", c[0], err)
		}
	}
}

func TestAModelTakesOnlyTheTasksInItsProfile(t *testing.T) {
	for request := range taskRequests {
		_, _, err := admitTask(request, append(slices.Clone(wire.Features), wire.NoChat))
		if err == nil || !strings.Contains(err.Error(), "does not accept") {
			t.Errorf("%s: got %v", request, err)
		}
	}
}

func textOf(events ...link.Event) (text []byte) {
	var e link.Encoder
	for _, event := range events {
		text, _ = e.Append(text, event)
	}
	return text
}

var twoChoices = textOf(
	link.LogprobsNote([]link.Logprob{{Token: []byte("é"), Value: link.NoLogprob}}),
	link.LogprobsNote([]link.Logprob{{Token: []byte("\xe2"), Value: -2}, {Token: []byte("b"), Value: -0.1}}),
	link.Event{Text: []byte("a")}, link.Event{Kind: link.ToolCall, Text: []byte("f")}, link.EndNote(wire.Length),
	link.FloatsNote([]float32{0.1, -2}), link.FloatsNote([]float32{7}), link.Event{Kind: link.ToolCall, Text: []byte("g")},
)

func respondToTask(q *openai.Request, d openai.Dialect, text []byte) []byte {
	e, p := d.NewEncoder(q, wire.Salt{}), link.Piece{Text: text, Finish: wire.Stop, Usage: wire.Usage{Prompt: 3}}
	if q.Stream {
		return e.Part(nil, p)
	}
	return e.Whole(nil, p)
}

func TestResponsesShowEveryChoiceAndNumber(t *testing.T) {
	for request, wants := range map[string][]string{
		`chat "n":2,"logprobs":true`: {
			`{"token":"bytes:\\xe2","logprob":-2,"bytes":[226],"top_logprobs":[{"token":"b","logprob":-0.1,"bytes":[98]}]}`,
			`"finish_reason":"length"},{"index":1,"message"`, `"finish_reason":"tool_calls"}]`,
		},
		`chat "n":2,"logprobs":true,"stream":true`: {
			`{"index":0,"logprobs":{"content":[`, `{"index":1,"delta":{"role":"assistant"}`, `{"index":1,"delta":{"tool_calls":[{"index":0,`,
		},
		`completions "prompt":"a","n":2,"logprobs":1`: {
			`{"index":0,"text":"a`, `"token_logprobs":[null,-2],"text_offset":[0,1]`,
			`"top_logprobs":[null,{"b":-0.1,"bytes:\\xe2":-2}]},"finish_reason":"length"},{"index":1,`,
		},
		`embeddings "input":["a","b"]`:                      {`"index":0,"embedding":[0.1,-2]}`, `"total_tokens":3}`},
		`embeddings "input":"a","encoding_format":"base64"`: {`"embedding":"zczMPQAAAMA="`},
		`rerank "query":"q","documents":["a","b"],"top_n":1,"return_documents":true`: {
			`"results":[{"index":1,"relevance_score":7,"document":{"text":"b"}}]`,
		},
	} {
		q, d, err := admitTask(request, everyTask)
		if err != nil {
			t.Fatal(err)
		}
		got := respondToTask(q, d, twoChoices)
		for _, want := range wants {
			if !bytes.Contains(got, []byte(want)) {
				t.Errorf("%s: there is no %s in %s", request, want, got)
			}
		}
	}
}

func TestALongChatIsTheSameHoweverItIsDivided(t *testing.T) {
	q, d, err := admitTask(`chat "n":3,"logprobs":true`, everyTask)
	if err != nil {
		t.Fatal(err)
	}
	note := textOf(link.LogprobsNote([]link.Logprob{{Token: bytes.Repeat([]byte("a"), 50), Value: -1}}))
	notes := bytes.Repeat(note, 1000)
	ending := textOf(link.Event{Text: []byte("b")}, link.Event{Kind: link.ToolCall, Text: []byte("f")}, link.EndNote(wire.Length))
	text := slices.Concat(notes, ending, notes, ending, notes, []byte("c"))
	whole := respondToTask(q, d, text)

	// It says what a chat in the usual order would.
	var long, usual struct{ Choices []map[string]any }
	e := d.NewEncoder(q, wire.Salt{}).(*openai.ChatEncoder)
	if !e.IsLong(len(text)) || json.Unmarshal(whole, &long) != nil || len(long.Choices) != 3 {
		t.Fatalf("got %.300s", whole)
	}
	json.Unmarshal(respondToTask(q, d, slices.Concat(note, ending, note, ending, note, []byte("c"))), &usual)
	for i, choice := range usual.Choices {
		logprobs := choice["logprobs"].(map[string]any)
		logprobs["content"] = slices.Repeat(logprobs["content"].([]any), 1000)
		if !reflect.DeepEqual(choice, long.Choices[i]) {
			t.Errorf("choice %d differs", i)
		}
	}

	for _, size := range []int{len(note), 7 * len(note), len(notes), len(notes) + len(ending) + len(note), len(text)} {
		e, rest := d.NewEncoder(q, wire.Salt{}).(*openai.ChatEncoder), text
		var got []byte
		for link.LogprobsEnd(rest) > 0 {
			n := max(link.LogprobsEnd(rest[:min(size, len(rest))]), link.LogprobsEnd(rest[:min(len(ending)+len(note), len(rest))]))
			got, rest = e.Ahead(got, link.Piece{Text: rest[:n]}), rest[n:]
		}
		got = e.Whole(got, link.Piece{Text: rest, Finish: wire.Stop, Usage: wire.Usage{Prompt: 3}})
		if !bytes.Equal(got, whole) {
			t.Errorf("in pieces of %d bytes, it has %d bytes, and not %d", size, len(got), len(whole))
		}
	}
}

// A gateway can send any valid answer, whatever the request was for.
func FuzzAnyAnswerToATaskIsWrittenAsStrictJSON(f *testing.F) {
	for request := range taskRequests {
		f.Add(request, twoChoices)
		f.Add(request+`,"stream":true`, twoChoices)
	}
	f.Fuzz(func(t *testing.T, request string, text []byte) {
		q, d, err := admitTask(request, everyTask)
		if err != nil {
			return
		}
		_, err = inference.ReadTask(&link.Exchange{Request: q.Request})
		if err != nil || !jsontext.Value(q.Prompt).IsValid() || q.MaxTokens == 0 || q.MaxTokens > openai.MaxTokens {
			t.Fatalf("%s, with %d tokens: %v", q.Prompt, q.MaxTokens, err)
		}
		v := link.NewValidator(&q.Request, 0)
		if v.Check(&link.Piece{Profile: wire.Hash{1}, Text: text, Finish: wire.Stop}) != nil {
			return
		}
		for line := range bytes.Lines(respondToTask(q, d, text)) {
			data, isData := bytes.CutPrefix(line, []byte("data: "))
			if (isData || !q.Stream) && !jsontext.Value(data).IsValid() {
				t.Fatalf("got %s", line)
			}
		}
	})
}

func TestReadingATaskTakesLinearTime(t *testing.T) {
	for _, request := range []string{
		`completions {"prompt":["a",[1]]}`, `chat {"logit_bias":{"1":1},"regex":"a"}`,
		`embeddings {"input":[1,2]}`, `rerank {"query":"q","documents":[{"text":"a"}]}`,
	} {
		path, body, _ := strings.Cut(request, " ")
		lineartest.Check(t, []byte(body), func(body []byte) {
			admitTask(path+" "+strings.TrimSuffix(strings.TrimPrefix(string(body), "{"), "}"), everyTask)
		})
	}
}

// A tap does this between receiving a frame and committing it, so the gateway's other answers wait for it.
func BenchmarkCheckingAndWritingNumbers(b *testing.B) {
	vector, step := make([]float32, 1536), make([]link.Logprob, 1+link.MaxLikeliest)
	for i := range vector {
		vector[i] = float32(rand.NormFloat64() / 39)
		step[i%len(step)] = link.Logprob{Token: []byte(" the"), Value: -9 * rand.Float32()}
	}
	vectors := bytes.Repeat(textOf(link.FloatsNote(vector)), 1000)
	tokens := link.Collate(bytes.Repeat(textOf(link.LogprobsNote(step), link.Event{Text: []byte(" the")}), 4000))
	for request, text := range map[string][]byte{
		`embeddings "input":"a"`: vectors, `embeddings "input":"a","encoding_format":"base64"`: vectors,
		`chat "logprobs":true`: tokens,
	} {
		q, d, _ := admitTask(request, everyTask)
		q.MaxTokens = taskPolicyTokens
		b.Run("check "+request, func(b *testing.B) {
			for b.Loop() {
				v := link.NewValidator(&q.Request, 0)
				if err := v.Check(&link.Piece{Profile: wire.Hash{1}, Text: text, Finish: wire.Stop}); err != nil {
					b.Fatal(err)
				}
			}
		})
		b.Run("write "+request, func(b *testing.B) {
			for b.Loop() {
				respondToTask(q, d, text)
			}
		})
	}
}
