package engine

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math"
	"net/http"
	"net/http/httptest"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/openai"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/inference"
)

// These tests run the adapter against scripted servers, so they need no engine.

func mustServer(t *testing.T, url string, o Options) *Server {
	t.Helper()
	s, err := NewServer(url, o)
	if err != nil {
		t.Fatal(err)
	}
	return s
}

func exchange(stream bool) *link.Exchange {
	return &link.Exchange{Number: 7, Request: link.Request{
		Model: "m", MaxTokens: 16, Temperature: 0.8, TopP: 1, Stream: stream, Prompt: link.UserPrompt("Tell me about river."),
	}}
}

func declared(engine string) *wire.Model {
	return &wire.Model{Name: "m", Profile: wire.Profile{Engine: engine, Context: 100, MetadataPerToken: metadataPerToken}}
}

// scripted returns a server that says that it has the model, and leaves completions to a handler.
func scripted(t *testing.T, o Options, complete http.HandlerFunc) *Server {
	mux := http.NewServeMux()
	mux.HandleFunc("GET /v1/models", func(w http.ResponseWriter, _ *http.Request) {
		io.WriteString(w, `{"data":[{"id":"served-as","owned_by":"vllm","max_model_len":100}]}`)
	})
	mux.Handle("POST /v1/chat/completions", complete)
	server := httptest.NewServer(mux)
	t.Cleanup(server.Close)
	return mustServer(t, server.URL+"/v1/", o)
}

func respond(status int, body string) http.HandlerFunc {
	return func(w http.ResponseWriter, _ *http.Request) {
		w.WriteHeader(status)
		io.WriteString(w, body)
	}
}

// event returns a chunk of a stream, with a delta and the given tokens.
func event(delta string, tokens ...int) string {
	var list []string
	for _, id := range tokens {
		list = append(list, fmt.Sprintf(`{"token":"token_id:%d","logprob":-0.%d,"top_logprobs":[{"logprob":-0.01}]}`, id, id))
	}
	return `data: {"id":"chosen-by-the-engine","choices":[{"delta":{` + delta + `},"logprobs":{"content":[` + strings.Join(list, ",") + "]}}]}\n\n"
}

// tokens returns an event without text for each token.
func tokens(ids ...int) (events string) {
	for _, id := range ids {
		events += event(``, id)
	}
	return events
}

func call(index int, name, arguments string) string {
	return event(fmt.Sprintf(`"tool_calls":[{"index":%d,"id":"chosen-by-the-engine","function":{"name":%q,"arguments":%q}}]`, index, name, arguments), 9)
}

func ending(reason string, tokens int) string {
	return fmt.Sprintf("data: {\"choices\":[{\"delta\":{},\"finish_reason\":%q}]}\n\n"+
		"data: {\"choices\":[],\"usage\":{\"prompt_tokens\":5,\"completion_tokens\":%d}}\n\ndata: [DONE]\n\n", reason, tokens)
}

// serve runs an exchange on a pool, checks its pieces as a tap would, and returns them joined.
func serve(t *testing.T, m *wire.Model, x *link.Exchange, each func(cancel func()), servers ...*Server) *link.Piece {
	t.Helper()
	return serveOn(t, newPool(t, m, 0, servers...), x, each)
}

func newPool(t *testing.T, m *wire.Model, restartTime time.Duration, servers ...*Server) *Pool {
	return NewPool(t.Context(), PoolConfig{
		Servers: servers, RestartTime: restartTime, Log: slog.New(slog.DiscardHandler),
		Model: m,
	})
}

func serveOn(t *testing.T, pool *Pool, x *link.Exchange, each func(cancel func())) *link.Piece {
	t.Helper()
	pieces := make(chan *link.Piece, 100)
	cancel := pool.Start(x, func(p *link.Piece) {
		kept := &link.Piece{Exchange: p.Exchange}
		kept.Extend(p)
		pieces <- kept
	})
	validator := link.NewValidator(&x.Request, metadataPerToken)
	var whole link.Piece
	for whole.Finish == wire.Open {
		p := <-pieces
		if err := validator.Check(p); err != nil || p.Exchange != x.Number {
			t.Errorf("a tap would hang up on %+v: %v", p, err)
		}
		whole.Extend(p)
		if each != nil {
			each(cancel)
		}
	}
	return &whole
}

var hello = event(`"content":"Hello"`, 1)

// deadEnd is what llama.cpp says when a grammar allows nothing after a token.
const deadEnd = "got exception: Unexpected empty grammar stack after accepting piece: "

var responses = []struct {
	name, engine string
	status       int
	body         string
	text         string            // of the streamed answer
	finish       wire.FinishReason // if the server then fails its own check too
}{
	{"content", VLLM, 200, ": ping\n\n" + hello + event(`"content":" 世界"`, 2) + ending("stop", 3), "Hello 世界", wire.Stop},
	{"a byte order mark", VLLM, 200, "\ufeff" + hello + event(`"content":"!"`, 2) + ending("stop", 2), "Hello!", wire.Stop},
	{"no text", LlamaCpp, 200, event(`"role":"assistant","content":null`, 1) + ending("stop", 1), "", wire.Stop},
	{"reasoning", VLLM, 200, event(`"reasoning":"a","reasoning_content":"a"`, 1) + event(`"reasoning":"b","content":"c"`, 2) + ending("length", 16), "\xf9ab\xf8c", wire.Length},
	{"two calls", SGLang, 200, call(0, "f", "") + call(0, "", "{}") + call(1, "g", "{") + ending("tool_calls", 3), "\xfaf\xfb{}\xfag\xfb{", wire.Stop},
	{"a name that grows, and is cut", LlamaCpp, 200, call(0, "get", "") + call(0, "get_w", "") + ending("length", 16), "\xfaget_w\xfb", wire.Length},
	{"text that is not UTF-8", SGLang, 200, event("\"content\":\"a\xfa\"", 1) + ending("stop", 1), "a\uFFFD", wire.Stop},

	{"interleaved calls", VLLM, 200, call(0, "f", "{") + call(1, "g", "{") + call(0, "", "}") + ending("stop", 3), "\xfaf\xfb{\xfag\xfb{", wire.Rejected},
	{"arguments without a name", VLLM, 200, call(0, "f", "{}") + call(1, "", "{}") + ending("stop", 3), "\xfaf\xfb{}", wire.Rejected},
	{"too long a name", VLLM, 200, call(0, strings.Repeat("f", 200), "{}") + ending("stop", 1), "", wire.Rejected},
	{"more tokens than allowed", VLLM, 200, hello + ending("stop", 17), "Hello", wire.Rejected},
	{"an error that the input caused", LlamaCpp, 200, hello + `data: {"error":{"code":500,"message":"` + deadEnd + `SECRET"}}` + "\n\n", "Hello", wire.Rejected},

	{"an unknown error in a stream", VLLM, 200, event(`"content":""`) + `data: {"error":{"code":500,"message":"SECRET"}}` + "\n\n", "", wire.Unavailable},

	{"an error of the engine's", VLLM, 200, hello + `data: {"error":{"code":500,"message":"EngineCore encountered an issue. SECRET"}}` + "\n\n", "Hello", wire.Aborted},
	{"a full cache", LlamaCpp, 200, hello + `data: {"error":{"code":500,"message":"Context size has been exceeded."}}` + "\n\n", "Hello", wire.Aborted},
	{"a failed batch", LlamaCpp, 500, `{"error":{"code":500,"message":"decode() failed: SECRET"}}`, "", wire.Unavailable},
	{"no memory", LlamaCpp, 500, `{"error":{"code":500,"message":"got exception: std::bad_alloc"}}`, "", wire.Unavailable},
	{"a late refusal", VLLM, 200, hello + `data: {"error":{"code":429}}` + "\n\n", "Hello", wire.Overloaded},
	{"an abort", VLLM, 200, hello + ending("abort", 1), "Hello", wire.Aborted},
	{"no end", LlamaCpp, 200, hello, "Hello", wire.Aborted},
	{"no usage", LlamaCpp, 200, hello + "data: [DONE]\n\n", "Hello", wire.Aborted},
	{"half an event", LlamaCpp, 200, hello + `data: {"choices":[{"delta":{"content":"SECRET`, "Hello", wire.Aborted},
	{"no stream", LlamaCpp, 200, "<html>", "", wire.Unavailable},

	{"a wrong key", LlamaCpp, 401, "", "", wire.Unauthorized},
	{"an unpaid account", LlamaCpp, 402, "", "", wire.Unpaid},
	{"no permission", LlamaCpp, 403, "", "", wire.Forbidden},
	{"a hidden model", VLLM, 404, "", "", wire.Forbidden},
	{"long headers", VLLM, 431, "", "", wire.Rejected},
	{"a full queue", SGLang, 429, "", "", wire.Overloaded},
	{"vLLM's full queue", VLLM, 503, `{"error":{"code":503,"message":"The engine is currently busy and cannot accept new requests."}}`, "", wire.Overloaded},
	{"SGLang's full queue", SGLang, 200, `data: {"error":{"code":503,"message":"The request queue is full."}}` + "\n\n", "", wire.Overloaded},
	{"loading", LlamaCpp, 503, "", "", wire.Unavailable},
	{"a redirect", LlamaCpp, 307, "", "", wire.Unavailable},
	{"a bad schema", VLLM, 400, `{"error":{"message":"Failed to transform json schema into a grammar: SECRET"}}`, "", wire.Rejected},
	{"an unknown rejection", VLLM, 400, `{"error":{"message":"SECRET"}}`, "", wire.Rejected},
	{"an unknown error that quotes a known one", LlamaCpp, 400, `{"error":{"message":"No room for SECRET: Invalid diff"}}`, "", wire.Rejected},
	{"no memory for a grammar", LlamaCpp, 400, `{"error":{"code":400,"message":"Failed to initialize samplers: std::bad_alloc"}}`, "", wire.Unavailable},
	{"no memory for a template", LlamaCpp, 500, `{"error":{"code":500,"message":"\n---\nWhile executing SECRET\nError: std::bad_alloc"}}`, "", wire.Unavailable},
	{"too long for llama.cpp", LlamaCpp, 400, `{"error":{"type":"exceed_context_size_error"}}`, "", wire.ContextTooLong},
	{"too long for vLLM", VLLM, 400, `{"error":{"message":"This model's maximum context length is 100 tokens."}}`, "", wire.ContextTooLong},
	{"a proxy's limit", VLLM, 413, "", "", wire.Rejected},
	{"a proxy's full disk", VLLM, 500, "<html>500 Internal Server Error</html>", "", wire.Unavailable},
	{"a proxy's filter", LlamaCpp, 400, "", "", wire.Rejected},
	{"no room for a token", VLLM, 400, `{"error":{"message":"max_tokens must be at least 1, got 0."}}`, "", wire.ContextTooLong},
	{"an unknown rejection in a stream", SGLang, 200, hello + `data: {"error":{"code":400}}` + "\n\n", "Hello", wire.Rejected},
	{"too long for SGLang", SGLang, 400, `{"message":"The input (120 tokens) is longer than the model's context length (100 tokens)."}`, "", wire.ContextTooLong},
}

func TestEveryResponseEndsAsAnAnswerOrAClearError(t *testing.T) {
	exchange := func(stream bool) *link.Exchange { // refusal_test.go has what differs if the client gives no seed
		x := exchange(stream)
		x.Seed = new(uint64)
		return x
	}
	for _, r := range responses {
		t.Run(r.name, func(t *testing.T) {
			dying, m := withKnownAnswer(t, r.engine, Options{}, respond(r.status, r.body), respond(503, ""))
			if got := serve(t, m, exchange(true), nil, dying); string(got.Text) != r.text || got.Finish != r.finish {
				t.Errorf("got %q and %v, want %q and %v", got.Text, got.Finish, r.text, r.finish)
			}

			s, m := scripted(t, Options{}, respond(r.status, r.body)), declared(r.engine)
			served, want := serve(t, m, exchange(true), nil, s), r.finish
			if r.name == "an unknown error in a stream" { // Only there has the engine itself complained of the request.
				want = wire.Rejected
			} else if want == wire.Aborted || want == wire.Unavailable {
				want = wire.Overloaded
			}
			if string(served.Text) != r.text || served.Finish != want {
				t.Errorf("from a server that passes its check, got %q and %v, want %q and %v", served.Text, served.Finish, r.text, want)
			}
			unstreamed := serve(t, m, exchange(false), nil, s)
			if r.finish.Complete() != reflect.DeepEqual(unstreamed, served) && r.text != "" {
				t.Errorf("unstreamed, it is %+v", unstreamed)
			}

			replayed := link.Piece{Server: served.Server} // which only a pool adds
			_, err := s.Replayer(m).Replay(t.Context(), exchange(true), nil, func(p *link.Piece) bool { replayed.Extend(p); return true })
			if r.finish.Complete() && (err != nil || !reflect.DeepEqual(&replayed, served)) {
				t.Errorf("the replay is %+v, %v", replayed, err)
			} else if !r.finish.Complete() && (err == nil || strings.Contains(err.Error(), "SECRET")) {
				t.Errorf("the replay must fail, and without quoting the engine: %v", err)
			}
			// Only what every server of the profile would make of the input may count against an operator that answered it.
			inputsFault := r.finish == wire.Rejected || r.finish == wire.ContextTooLong
			thisServers := strings.HasPrefix(r.name, "a proxy's") || strings.HasPrefix(r.name, "an unknown") ||
				slices.Contains([]string{"a late refusal", "long headers"}, r.name)
			if errors.Is(err, inference.ErrImpossible) != (inputsFault && !thisServers) {
				t.Errorf("the replay's error is of the wrong kind: %v", err)
			}
		})
	}
}

// An honest answer that ended in a rejection replays, since the replay stops before it. One more token is impossible.
func TestOutputBeyondARejectionIsImpossible(t *testing.T) {
	wantImpossibleBeyond(t, LlamaCpp, `"code":500,"message":"`+deadEnd+`"`)
	wantImpossibleBeyond(t, VLLM, `"code":400,"message":"Invalid JSON grammar specification."`)
}

func wantImpossibleBeyond(t *testing.T, engine, rejection string) {
	t.Helper()
	m, x := declared(engine), exchange(true)
	declaredEngine := scripted(t, Options{}, respond(200, hello+`data: {"error":{`+rejection+"}}\n\n"))
	otherEngine := scripted(t, Options{}, respond(200, hello+event(`"content":" secret"`, 2)+ending("stop", 2)))
	for s, want := range map[*Server]error{declaredEngine: nil, otherEngine: inference.ErrImpossible} {
		answer := serve(t, m, x, nil, s)
		job := inference.Job{Exchange: *x, Profile: answer.Profile, Metadata: answer.Metadata, Finish: answer.Finish, Extents: []link.Extent{answer.Extent()}}
		if _, _, err := job.Run(t.Context(), new(wire.Accord), declaredEngine.Replayer(m)); !errors.Is(err, want) {
			t.Errorf("%q gives %v, want %v", answer.Text, err, want)
		}
	}
}

// vLLM has the same words for a grammar that leads nowhere as for one that it has no memory to compile. So the
// replay must fail without convicting, and its challenge ends as not-replayable.
func TestAGrammarThatLeadsNowhereOnVLLMFailsItsReplayAndConvictsNobody(t *testing.T) {
	s := scripted(t, Options{}, respond(200, event(`"content":""`)+`data: {"error":{"code":500,"message":"Internal server error"}}`+"\n\n"))
	x := exchange(true)
	x.Prompt = []byte(`{"response_format":{"type":"json_schema","json_schema":{"name":"a","schema":{"$ref":"#"}}},"messages":[{"role":"user","content":"Hello"}]}`)
	err := replayError(t, s, declared(VLLM), x)
	if err == nil || errors.Is(err, inference.ErrImpossible) || !strings.Contains(err.Error(), "status 500") {
		t.Errorf("the replay gives %v", err)
	}
}

// Older releases of vLLM refuse any max_tokens that does not fit beside the prompt, and newer ones any that is above the context.
func TestAPromptThatFitsIsAnsweredWhateverItsMaxTokens(t *testing.T) {
	const promptTokens = 60 // of a context of 100
	s := scripted(t, Options{}, func(w http.ResponseWriter, r *http.Request) {
		var q struct {
			MaxTokens int `json:"max_tokens"`
		}
		json.NewDecoder(r.Body).Decode(&q)
		if promptTokens+q.MaxTokens > 100 {
			respond(400, `{"error":{"message":"This model's maximum context length is 100 tokens. However, you requested 41 output tokens."}}`)(w, r)
			return
		}
		io.WriteString(w, hello+ending("length", cmp.Or(q.MaxTokens, 100-promptTokens)))
	})
	for maxTokens, want := range map[uint32]uint32{39: 39, 40: 40, 41: 40, 100: 40, 4096: 40} {
		x := exchange(true)
		x.MaxTokens = maxTokens
		if got := serve(t, declared(VLLM), x, nil, s); got.Finish != wire.Length || got.Usage.Completion != want {
			t.Errorf("with max_tokens %d, got %v after %d tokens", maxTokens, got.Finish, got.Usage.Completion)
		}
	}
}

func TestAnUnstreamedAnswerIsCollated(t *testing.T) {
	s := scripted(t, Options{}, respond(200, hello+event(`"reasoning":"Hm"`, 2)+event(`"content":"!"`, 3)+ending("stop", 3)))
	if got := serve(t, declared(VLLM), exchange(false), nil, s); string(got.Text) != "\xf9Hm\xf8Hello!" {
		t.Errorf("got %q", got.Text)
	}
}

// A server that joins tokens is not used, but hashes still do not depend on which event has the text of which token.
func TestHashesDoNotDependOnHowTokensAreChunked(t *testing.T) {
	m, x := declared(SGLang), exchange(true)
	a, b, c := event(`"content":"a"`, 1), event(``, 2)+event(`"content":"b"`, 3), event(`"content":"c"`, 4)
	var servers []*Server
	for _, stream := range []string{a + b + c, tokens(1, 2, 3) + event(`"content":"abc"`, 4), a + tokens(2, 3) + event(`"content":"bc"`, 4)} {
		servers = append(servers, scripted(t, Options{}, respond(200, stream+ending("stop", 4))))
	}
	whole := serve(t, m, x, nil, servers[0])
	if len(whole.Metadata) != 4*metadataPerToken+len(wire.Hash{}) {
		t.Fatalf("%d bytes of metadata", len(whole.Metadata))
	}
	cut := &link.Piece{Profile: whole.Profile, Text: []byte("ab"), Metadata: whole.Metadata[:3*metadataPerToken], Finish: wire.Cancelled}
	traces := map[*link.Piece]wire.Hash{}
	for _, answer := range []*link.Piece{whole, cut} {
		job := inference.Job{Exchange: *x, Profile: answer.Profile, Metadata: answer.Metadata, Finish: answer.Finish, Extents: []link.Extent{answer.Extent()}}
		for i, s := range servers {
			hashes, trace, err := job.Run(t.Context(), new(wire.Accord), s.Replayer(m))
			if err != nil || hashes[0] != link.HashPrefixes(new(wire.Accord), x, answer, job.Extents)[0] {
				t.Errorf("%q does not replay on server %d: %v", answer.Text, i, err)
			}
			if i > 0 && trace != traces[answer] {
				t.Errorf("%q has another trace on server %d", answer.Text, i)
			}
			traces[answer] = trace
		}
	}
	if traces[whole] == traces[cut] {
		t.Error("the trace does not cover the last token")
	}
}

func TestOneBitOfALogProbabilityChangesAllLaterMetadata(t *testing.T) {
	stream := hello + event(`"content":"!"`, 2) + ending("stop", 2)
	nudged := strings.Replace(stream, "-0.1,", fmt.Sprint(math.Nextafter32(-0.1, 0), ","), 1)
	a := serve(t, declared(VLLM), exchange(true), nil, scripted(t, Options{}, respond(200, stream)))
	b := serve(t, declared(VLLM), exchange(true), nil, scripted(t, Options{}, respond(200, nudged)))
	for i := 0; i < len(a.Metadata); i += metadataPerToken {
		if bytes.Equal(a.Metadata[i:i+metadataPerToken], b.Metadata[i:i+metadataPerToken]) {
			t.Errorf("the metadata is the same at byte %d", i)
		}
	}
}

// stalling sends one token, and then only comments, as llama.cpp does when its model has hung.
func stalling(w http.ResponseWriter, r *http.Request) {
	io.Copy(io.Discard, r.Body)
	for text := hello; r.Context().Err() == nil; text = ":\n\n" {
		io.WriteString(w, text)
		w.(http.Flusher).Flush()
		time.Sleep(10 * time.Millisecond)
	}
}

func TestAStalledStreamIsAborted(t *testing.T) {
	s, m := withKnownAnswer(t, LlamaCpp, Options{Timeout: time.Second}, stalling, respond(503, ""))
	if got := serve(t, m, exchange(true), nil, s); got.Finish != wire.Aborted {
		t.Errorf("got %v", got.Finish)
	}
}

func TestACancelledExchangeEndsAsCancelled(t *testing.T) {
	if got := serve(t, declared(LlamaCpp), exchange(true), func(cancel func()) { cancel() }, scripted(t, Options{}, stalling)); got.Finish != wire.Cancelled {
		t.Errorf("got %v", got.Finish)
	}
}

func TestOnlyReplaysUseOurKey(t *testing.T) {
	got := make(chan string, 1)
	s := scripted(t, Options{Key: "ours"}, func(w http.ResponseWriter, r *http.Request) {
		got <- r.Header.Get("Authorization")
		io.WriteString(w, hello+ending("stop", 1))
	})
	m, x := declared(VLLM), exchange(true)
	for _, x.Headers[link.Authorization] = range []string{"", "Bearer theirs"} {
		serve(t, m, x, nil, s)
		if sent := <-got; sent != x.Headers[link.Authorization] {
			t.Errorf("a client with %q was served with %q", x.Headers[link.Authorization], sent)
		}
	}
	replay(t, s, m, x)
	if sent := <-got; sent != "Bearer ours" {
		t.Errorf("replayed with %q", sent)
	}
	x.Headers[link.Authorization] = "Bearer a\r\nX: y"
	if got := serve(t, m, x, nil, s); got.Finish != wire.Unauthorized {
		t.Errorf("a header with a line break gives %v", got.Finish)
	}
}

func TestTheEngineGetsTheClientsHeadersAndIDButAReplayGetsNeither(t *testing.T) {
	got := make(chan http.Header, 1)
	s := scripted(t, Options{}, func(w http.ResponseWriter, r *http.Request) {
		got <- r.Header
		io.WriteString(w, hello+ending("stop", 1))
	})
	m, x := declared(VLLM), exchange(true)
	x.Headers = link.HeaderNames // each has its name as its value
	serve(t, m, x, nil, s)
	served := <-got
	replay(t, s, m, x)
	replayed := <-got
	for _, name := range link.HeaderNames {
		want := name
		if name == "Idempotency-Key" {
			want = ""
		}
		if served.Get(name) != want || replayed.Get(name) != "" {
			t.Errorf("%s was served as %q, and replayed as %q", name, served.Get(name), replayed.Get(name))
		}
	}
	if id := openai.IDOf(x.TextSalt); served.Get("X-Request-Id") != string(id[:]) || replayed.Get("X-Request-Id") != "" {
		t.Errorf("served with %v, and replayed with %v", served, replayed)
	}
}

func TestAWaitIsRoundedUpToOneThatATapOffers(t *testing.T) {
	for retryAfter, want := range map[string]wire.FinishReason{
		"": wire.Overloaded, "0": wire.OverQuota1s, "1": wire.OverQuota1s, "1.5": wire.OverQuota10s, "10": wire.OverQuota10s,
		"37": wire.OverQuota60s, "86400": wire.OverQuota60s, "Fri, 31 Dec 2027 23:59:59 GMT": wire.OverQuota60s,
	} {
		s := scripted(t, Options{}, func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set("Retry-After", retryAfter)
			w.WriteHeader(http.StatusTooManyRequests)
		})
		if got := serve(t, declared(VLLM), exchange(true), nil, s); got.Finish != want {
			t.Errorf("%q gives %v, want %v", retryAfter, got.Finish, want)
		}
	}
}

func FuzzRequest(f *testing.F) {
	f.Add(uint64(math.MaxUint32), link.UserPrompt("a"))
	f.Add(uint64(math.MaxUint64), []byte(`{"tools":[{"function":{"name":"f"}}],"tool_choice":{"function":{"name":"f"}},"messages":[]}`))
	f.Add(uint64(0), []byte(`{"tools":[{"parameters":{"type":"json_object"}}],"response_format":{"type":"json_object"},"messages":[]}`))
	f.Add(uint64(1), []byte(`{"chat_template_kwargs":{"a":1},"tools":[{"function":{"name":"f"}}],"tool_choice":{"function":{"name":"f"}},"messages":[]}`))
	f.Add(uint64(1<<31), []byte(`{"tools":[{"parameters":{"tool_choice":{}}}],"messages":[]}`))
	f.Fuzz(func(t *testing.T, seed uint64, prompt []byte) {
		x := exchange(true)
		x.Seed, x.Prompt = &seed, prompt
		for name, d := range dialects {
			body, err := d.request(x, "id", 1, 16)
			if err == nil && json.Valid(prompt) && (!json.Valid(body) || !bytes.Contains(body, fmt.Appendf(nil, `"seed":%d,`, foldSeed(seed)))) {
				t.Errorf("%s gets %s", name, body)
			}
		}
		if foldSeed(seed) > math.MaxInt32 {
			t.Errorf("%d is folded to %d", seed, foldSeed(seed))
		}
	})
}

// Whatever an engine sends, the pieces are ones that a tap accepts, and they are complete only without an error.
func FuzzStream(f *testing.F) {
	for _, r := range responses {
		f.Add([]byte(r.body), len(r.name)%2 == 0)
	}
	f.Fuzz(func(t *testing.T, stream []byte, streamed bool) {
		m, x := declared(LlamaCpp), exchange(streamed)
		validator := link.NewValidator(&x.Request, m.MetadataPerToken)
		var last wire.FinishReason
		a := newAnswer(x, m, wire.Hash{1}, func(p *link.Piece) bool {
			if err := validator.Check(p); err != nil || last != wire.Open {
				t.Errorf("%+v after %v: %v", p, last, err)
			}
			last = p.Finish
			return true
		})
		err := readStream(bytes.NewReader(stream), dialects[LlamaCpp], a, func() {})
		if (err == nil) != last.Complete() {
			t.Fatalf("it ended as %v, with %v", last, err)
		} else if err != nil && validator.Check(&link.Piece{Finish: finishReason(cmp.Or(refusalIn(err), wire.Unavailable), a.hasOutput)}) != nil {
			t.Errorf("a tap would not accept the ending after %v", err)
		}
	})
}

// Go's HTTP client quotes what it cannot parse, and that could be a user's text.
func TestAResponseThatIsNotHTTPIsNotQuoted(t *testing.T) {
	for _, response := range []string{"SECRET\r\n\r\n", "HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n0\r\nSECRET\r\n\r\n"} {
		s := scripted(t, Options{}, func(w http.ResponseWriter, r *http.Request) {
			io.Copy(io.Discard, r.Body)
			conn, _, _ := http.NewResponseController(w).Hijack()
			io.WriteString(conn, response)
			conn.Close()
		})
		_, err := s.Replayer(declared(VLLM)).Replay(t.Context(), exchange(true), nil, func(*link.Piece) bool { return true })
		if err == nil || strings.Contains(err.Error(), "SECRET") {
			t.Errorf("%q gives the error %v", response, err)
		}
	}
}

// inProcess returns a server with a handler for each path.
func inProcess(t *testing.T, handlers map[string]http.HandlerFunc) *Server {
	mux := http.NewServeMux()
	for path, handler := range handlers {
		mux.Handle(path, handler)
	}
	server := httptest.NewServer(mux)
	t.Cleanup(server.Close)
	return mustServer(t, server.URL, Options{})
}
