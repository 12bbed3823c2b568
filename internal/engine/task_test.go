package engine

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"

	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/inference"
	"github.com/tapseal/tapseal/test/support/enginetest"
	"github.com/tapseal/tapseal/test/support/lineartest"
)

func TestVectorsThatDependOnTheBatchAreRefused(t *testing.T) {
	t.Parallel()
	mean := []string{"--embeddings", "--pooling", "mean"}
	batching := startLlama(t, enginetest.Config{Slots: 4, Flags: mean})
	if _, err := batching.Describe(t.Context(), "m"); !errors.Is(err, ErrVariantFloats) {
		t.Errorf("its profile: %v", err)
	}
	m := describe(t, startLlama(t, enginetest.Config{Slots: 1, Flags: mean}))
	if err := inference.Vet(t.Context(), batching.Replayer(m), m); !errors.Is(err, inference.ErrWrongAnswer) {
		t.Errorf("under the profile of a server with one slot: %v", err)
	}
}

func TestLlamaDoesWhatEachTaskAsks(t *testing.T) {
	t.Parallel()
	last := []string{"--embeddings", "--pooling", "last"}
	s := startLlama(t, enginetest.Config{Flags: last})
	nudged := startLlama(t, enginetest.Config{Flags: last, Weights: enginetest.Nudged(t)})
	m := describe(t, s)
	m.Build = "" // so that both servers may replay it
	answer := func(s *Server, prompt string) (whole link.Piece) {
		x := &link.Exchange{Request: link.Request{Model: m.Name, MaxTokens: taskRoom, TopP: 1, Prompt: []byte(prompt)}}
		_, err := s.Replayer(m).Replay(t.Context(), x, nil, func(p *link.Piece) bool { whole.Extend(p); return true })
		if err != nil {
			t.Fatalf("%s: %v", prompt, Explain(err))
		}
		return whole
	}
	events := func(prompt string) []link.Event {
		honest, cheat := answer(s, prompt), answer(nudged, prompt)
		if bytes.Equal(honest.Text, cheat.Text) && bytes.Equal(honest.Metadata, cheat.Metadata) {
			t.Errorf("other weights would pass for %s", prompt)
		}
		return slices.Collect((&link.Decoder{WithNotes: true}).Events(honest.Text))
	}

	got := events(`{"task":{"max_tokens":1,"logprobs":3},` + probeChat)
	step := got[0].Logprobs()
	if len(step) != 4 || !bytes.Equal(step[0].Token, got[1].Text) || step[0].Value != step[1].Value {
		t.Errorf("the likeliest token %q has the log-probabilities %v", got[1].Text, step)
	}
	got = events(`{"task":{"kind":"complete","n":2,"max_tokens":2,"echo":true,"logit_bias":{"320":100}},"inputs":["A"]}`)
	if len(got) != 3 || string(got[0].Text) != "A means means" || string(got[2].Text) != "A means means" {
		t.Errorf("two biased completions are %q", got)
	}
	whole := events(`{"task":{"kind":"embed"},"inputs":["stone","river"]}`)[1].Floats()
	short := events(`{"task":{"kind":"embed","dimensions":2},"inputs":["river"]}`)[0].Floats()
	length := float32(math.Hypot(float64(whole[0]), float64(whole[1])))
	if len(whole) != m.Dimensions() ||
		fmt.Sprintf("%.4f", short) != fmt.Sprintf("[%.4f %.4f]", whole[0]/length, whole[1]/length) {
		t.Errorf("%v was shortened to %v", whole, short)
	}
	count, chat := answer(s, `{"task":{"kind":"count"},`+probeChat), answer(s, "{"+probeChat)
	if count.Usage != (wire.Usage{Prompt: chat.Usage.Prompt}) || len(count.Text) > 0 {
		t.Errorf("a prompt of %d tokens is counted as %+v", chat.Usage.Prompt, count)
	}
}

// taskResponses has an engine's response to each kind of task.
var taskResponses = map[link.TaskKind]string{
	link.Embed:  `{"data":[{"embedding":"zczMPQAAAMA="}],"usage":{"total_tokens":1}}`,
	link.Rerank: `{"results":[{"relevance_score":1}],"count":1}`,
	link.Complete: `data: {"choices":[{"text":"a","logprobs":{"tokens":["a"],` +
		`"token_logprobs":[-1],"top_logprobs":[{"b":-1}]}}]}` + "\n",
}

// readTaskResponse returns the output that the adapter makes of a response.
func readTaskResponse(kind link.TaskKind, response []byte) (whole link.Piece) {
	task := &inference.Task{Task: link.Task{Kind: kind, MaxTokens: 9, Logprobs: new(uint8(1))}}
	x := &link.Exchange{Request: link.Request{MaxTokens: taskRoom, Stream: true, Prompt: task.Prompt([]byte("{}"))}}
	a := newAnswer(x, new(wire.Model), wire.Hash{1}, func(p *link.Piece) bool { whole.Extend(p); return true })
	a.task, a.awaited, a.usage, a.inEcho = task, 1, new(wire.Usage), true
	readStream(bytes.NewReader(response), dialects[VLLM], a, func() {})
	whole.Extend(&a.next)
	return whole
}

func FuzzAnyResponseToATaskGivesValidNotes(f *testing.F) {
	for kind, response := range taskResponses {
		if len(readTaskResponse(kind, []byte(response)).Text) == 0 {
			f.Errorf("%s gives nothing", response)
		}
		f.Add(string(kind), []byte(response))
	}
	f.Fuzz(func(t *testing.T, kind string, response []byte) {
		for e := range (&link.Decoder{WithNotes: true}).Events(readTaskResponse(link.TaskKind(kind), response).Text) {
			if _, err := new(link.Encoder).Append(nil, e); e.Kind.IsNote() && err != nil {
				t.Fatalf("got %v", e)
			}
		}
	})
}

func TestReadingTheResponseToATaskTakesLinearTime(t *testing.T) {
	for kind, response := range taskResponses {
		lineartest.Check(t, []byte(response), func(response []byte) { readTaskResponse(kind, response) })
	}
}

// oddRouter answers every path as a chat, apart from /tokenize if it counts.
func oddRouter(t *testing.T, counts bool) *Server {
	mux := http.NewServeMux()
	mux.Handle("GET /", respond(200, `{"data":[{"id":"m","owned_by":"vllm","max_model_len":100}]}`))
	mux.Handle("POST /", respond(200, event(`"content":"a"`, 1)+ending("stop", 1)))
	if counts {
		mux.Handle("POST /tokenize", respond(200, `{"count":5}`))
	}
	server := httptest.NewServer(mux)
	t.Cleanup(server.Close)
	return mustServer(t, server.URL, Options{})
}

func TestAServerThatAnswersATaskOddlyOnlyLacksThatFeature(t *testing.T) {
	m, router := describe(t, oddRouter(t, true)), oddRouter(t, false)
	if !slices.Contains(m.Accepts, wire.CountTokens) || slices.Contains(m.Accepts, wire.Rerank) {
		t.Fatalf("it accepts %v", m.Accepts)
	}
	router.DropMissingTasks(t.Context(), m)
	err := inference.CheckKnownAnswers(t.Context(), router.Replayer(m), m)
	if err != nil || slices.Contains(m.Accepts, wire.CountTokens) || !slices.Contains(m.Accepts, wire.Logprobs) {
		t.Errorf("behind the router it accepts %v: %v", m.Accepts, err)
	}
}

// Two servers agree on the exchange's own numbers, as a checker does that copies them from the opening.
func TestTheTraceOfVectorsAndScoresDoesNotFollowFromTheAnswer(t *testing.T) {
	for kind, result := range map[link.TaskKind]string{
		link.Embed: `{"embedding":"%dAAAAA=="}`, link.Rerank: `{"relevance_score":%d}`,
	} {
		trace := func(other int) wire.Hash {
			server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				results := fmt.Sprintf(result+","+result, other, other)
				if body, _ := io.ReadAll(r.Body); bytes.Contains(body, []byte("river")) {
					results = fmt.Sprintf(result, 0)
				}
				fmt.Fprintf(w, `{"data":[%s],"usage":{"total_tokens":1}}`, results)
			}))
			defer server.Close()
			m := &wire.Model{Profile: wire.Profile{Engine: VLLM, MetadataPerToken: 1}}
			replayer := target{Server: mustServer(t, server.URL, Options{}), model: m, digest: wire.Hash{1}}
			prompt := (&link.Task{Kind: kind}).Prompt([]byte(`{"query":"a","inputs":["river"]}`))
			x := &link.Exchange{Request: link.Request{MaxTokens: 1, Prompt: prompt}}
			trace, err := replayer.replay(t.Context(), x, nil, func(*link.Piece) bool { return true })
			if err != nil {
				t.Fatal(err)
			}
			return trace
		}
		if first, again := trace(1), trace(1); first != again || first == trace(2) {
			t.Errorf("the trace of %s does not show who has asked the engine", kind)
		}
	}
}

// wantRoomKept checks that a gateway ends each choice where its room does, and that a replay ends it there too.
func wantRoomKept(t *testing.T, serving, replaying *Server) {
	const room = 2000
	m := describe(t, replaying)
	pool := newPool(t, m, 0, serving)
	for _, prompt := range []string{
		`%s,"n":3},` + probeChat, `%s},"stop":["e#"],` + probeChat, `"kind":"complete",%s,"echo":true},"inputs":["A"]}`,
	} {
		prompt = `{"task":{` + fmt.Sprintf(prompt, fmt.Sprint(`"max_tokens":60,"logprobs":20,"room":`, room))
		for _, stream := range []bool{false, true} {
			x := &link.Exchange{Request: link.Request{
				Model: m.Name, MaxTokens: 40, TopP: 1, IgnoreEOS: true, Stream: stream, Prompt: []byte(prompt),
			}}
			got := serveOn(t, pool, x, nil)
			if got.Finish != wire.Length || len(got.Text) < room || got.Usage.Prompt == 0 || got.Usage.Completion == 0 {
				t.Fatalf("%s ends as %v after %d bytes, with %v", prompt, got.Finish, len(got.Text), got.Usage)
			}
			again := replay(t, replaying, m, x)
			if !bytes.Equal(got.Text, again.Text) || !bytes.Equal(got.Metadata, again.Metadata) || got.Usage != again.Usage {
				t.Errorf("%s does not replay", prompt)
			}
		}
	}
}

func TestLlamasLogProbabilitiesEndWithTheirRoom(t *testing.T) {
	t.Parallel()
	wantRoomKept(t, startLlama(t, enginetest.Config{Slots: 4}), startLlama(t, enginetest.Config{Slots: 1}))
}
