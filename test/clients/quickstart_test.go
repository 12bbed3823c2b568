package clients

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync"
	"testing"

	"github.com/tapseal/tapseal/core/api"
	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/openai"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/lab/openaiclient"
	"github.com/tapseal/tapseal/test/harness"
	"github.com/tapseal/tapseal/test/support/enginetest"
	"github.com/tapseal/tapseal/test/support/longtest"
	"github.com/tapseal/tapseal/test/support/openaitest"
)

// A quickStart is one kind of example that every library's documentation has. The library checks the result
// that it returns. The fields say what the test must see on the wire meanwhile, so that a quick-start cannot
// pass because its library, or the tap, quietly dropped the part that it is about.
type quickStart struct {
	name     string
	requests int
	inPrompt string // what the canonical prompt of the last request must have
}

var (
	toolLoops = []quickStart{
		{"tools", 2, `"content":"It is sunny in `},
		{"streamed tools", 2, `"content":"It is sunny in `},
	}
	quickStarts = append([]quickStart{
		{"plain", 1, "Tell me about river."},
		{"streamed", 1, "Tell me about river."},
		{"conversation", 2, "Tell me about mountain."},
		{"streamed conversation", 2, "Tell me about mountain."},
		{"structured", 1, `"response_format":{"type":"json_schema"`},
		{"image", 1, `"url":"data:image/png;base64,iVBOR`},
		{"reasoning", 1, `"reasoning_effort":"medium"`},
	}, toolLoops...)
)

// realModel is the name of the small trained model that a real engine serves.
const realModel = "lab/wordnet"

// paths has the path of each API.
var paths = map[string]string{"chat": "/v1/chat/completions", "responses": "/v1/responses"}

// A library starts a client of one API, and returns a function that runs one of its quick-starts.
type library func(t *testing.T, baseURL, model, api string) (run func(name string) error)

func TestTheQuickStartsOfTheJavaScriptLibrariesWork(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	libraries := javaScriptLibraries(t)
	testLibraries(t, libraries)
	t.Run("models, usage and errors", func(t *testing.T) {
		t.Parallel()
		c := harness.Start(t)
		run := libraries["openai"](t, c.Links[0]+"/v1", "nano", "chat")
		check(t, run("models, usage and errors"))
		c.WantClean()
	})
}

func testLibraries(t *testing.T, libraries map[string]library) {
	// Afterwards every sample must match, and every receipt must hold for the very bytes that the library received.
	onCluster := func(t *testing.T, c *harness.Cluster, model string, cases []quickStart) {
		answers := runQuickStarts(t, c.Links[0], model, cases, libraries)
		c.WantClean()
		c.WantSealed(answers...)
	}
	t.Run("stand-in", func(t *testing.T) {
		t.Parallel()
		c := harness.Start(t)
		onCluster(t, c, "nano", quickStarts)
	})
	t.Run("real engine", func(t *testing.T) {
		t.Parallel()
		serving, replaying := enginetest.Start(t, enginetest.Config{}), enginetest.Start(t, enginetest.Config{})
		c := harness.Start(t, "--engine", realModel+"="+serving.URL, "--replay-engine", realModel+"="+replaying.URL)
		onCluster(t, c, realModel, toolLoops)
	})
	testScriptedAnswers(t, libraries)
}

// testScriptedAnswers tries answers that large models give, and that neither the stand-in nor the small trained model does.
func testScriptedAnswers(t *testing.T, libraries map[string]library) {
	t.Run("reasoning and text before two calls", func(t *testing.T) {
		t.Parallel()
		runQuickStarts(t, scriptedLink(t, func(q *link.Request) link.Piece {
			if bytes.Contains(q.Prompt, []byte(`"role":"tool"`)) {
				return link.Piece{Text: []byte("\xf9Now I know.\xf8It is sunny."), Finish: wire.Stop}
			}
			const call = "\xfaget_weather\xfb"
			return link.Piece{Text: []byte("\xf9I should look.\xf8One moment…\n" + call + `{"city":"Oslo"}` + call + `{"city":"Bergen"}`), Finish: wire.Stop}
		}), "nano", toolLoops, libraries)
	})
	t.Run("aborted stream", func(t *testing.T) {
		t.Parallel()
		url := scriptedLink(t, func(*link.Request) link.Piece { return link.Piece{Text: []byte("Half an"), Finish: wire.Aborted} })
		for name, start := range libraries {
			for api := range paths {
				err := start(t, url+"/v1", "nano", api)("streamed")
				if err == nil || !strings.Contains(err.Error(), openai.ErrUnavailable.Message) {
					t.Errorf("%s, through %s, reports %v", name, api, err)
				}
			}
		}
	})
}

// scriptedLink returns the URL of the tap's HTTP server alone, in front of a function that makes each answer.
func scriptedLink(t *testing.T, answer func(*link.Request) link.Piece) string {
	return "http://" + openaitest.Serve(t, func(call *api.Call) (func(wire.FinishReason), error) {
		openaitest.To(call).Release(new(answer(&call.Request)), nil)
		return func(wire.FinishReason) {}, nil
	}, api.Options{})
}

// runQuickStarts runs the quick-starts of each library through both APIs, and returns their exchanges.
func runQuickStarts(t *testing.T, url, model string, cases []quickStart, libraries map[string]library) (answers []harness.Answer) {
	var worked, tried int
	for name, start := range libraries {
		for api, path := range paths {
			t.Run(name+"/"+api, func(t *testing.T) {
				wire := newRecorder(t, url, path)
				run := start(t, wire.url+"/v1", model, api)
				for _, q := range cases {
					t.Run(q.name, func(t *testing.T) {
						tried++
						err := run(q.name)
						seen := wire.take()
						if err != nil {
							t.Fatalf("%v\nafter these exchanges:\n%s", err, describe(seen))
						}
						q.check(t, seen)
						answers, worked = append(answers, seen...), worked+1
					})
				}
			})
		}
	}
	t.Logf("%d of %d quick-starts work", worked, tried)
	return answers
}

// check ends the test unless the exchanges are the ones that the quick-start should make.
func (q quickStart) check(t *testing.T, seen []harness.Answer) {
	if len(seen) != q.requests {
		t.Fatalf("want %d exchanges, got:\n%s", q.requests, describe(seen))
	}
	last, _, err := openaiclient.ParseRequest(seen[len(seen)-1].Request, openai.MaxTokens)
	if err != nil || last.Stream != strings.HasPrefix(q.name, "streamed") || !bytes.Contains(last.Prompt, []byte(q.inPrompt)) {
		t.Fatalf("the last prompt is %s (%v), from:\n%s", last.Prompt, err, describe(seen))
	}
	// Whatever the model said earlier must come back to it.
	for _, earlier := range seen[:len(seen)-1] {
		answer, err := openaiclient.ReadAnswer(earlier.Response)
		if err != nil {
			t.Fatal(err)
		}
		for event := range new(link.Decoder).Events(answer.Text) {
			quoted := openai.AppendString(nil, event.Text)
			if (event.Kind == link.Content || event.Kind == link.ToolCall) && !bytes.Contains(last.Prompt, quoted) {
				t.Fatalf("the last prompt lacks %s: %s", quoted, last.Prompt)
			}
		}
	}
}

func describe(answers []harness.Answer) string {
	var b strings.Builder
	for _, a := range answers {
		fmt.Fprintf(&b, "%s\n%.2000s\n", a.Request, a.Response)
	}
	return b.String()
}

// A recorder is a proxy in front of a link. It passes everything on at once, and keeps a copy. Its one change
// is to set the temperature to 0 for the real model.
type recorder struct {
	url string

	mu      sync.Mutex // held during each exchange, so that take waits for its end
	answers []harness.Answer
}

// newRecorder returns a recorder that fails the test if a request has any path but the given one.
func newRecorder(t *testing.T, link, path string) *recorder {
	target, err := url.Parse(link)
	if err != nil {
		t.Fatal(err)
	}
	proxy, r := httputil.NewSingleHostReverseProxy(target), new(recorder)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		r.mu.Lock()
		defer r.mu.Unlock()
		if request.URL.Path != path {
			t.Errorf("a request went to %s, not %s", request.URL.Path, path)
		}
		body, _ := io.ReadAll(request.Body)
		if bytes.Contains(body, []byte(realModel)) { // left to chance, so small a model might not call the tool
			body = append([]byte(`{"temperature":0,`), body[1:]...)
		}
		request.Body, request.ContentLength = io.NopCloser(bytes.NewReader(body)), int64(len(body))
		copied := httptest.NewRecorder()
		// A client may hang up as soon as it has the last event, and the proxy then panics on purpose.
		defer func() { r.answers = append(r.answers, harness.ReadAnswer(string(body), copied.Result())) }()
		proxy.ServeHTTP(tee{w, copied}, request)
	}))
	t.Cleanup(server.Close)
	r.url = server.URL
	return r
}

// take returns the exchanges since it was last called.
func (r *recorder) take() (answers []harness.Answer) {
	r.mu.Lock()
	defer r.mu.Unlock()
	answers, r.answers = r.answers, nil
	return answers
}

// A tee writes a response, and a copy of it.
type tee struct {
	http.ResponseWriter
	copied *httptest.ResponseRecorder
}

func (t tee) Unwrap() http.ResponseWriter { return t.ResponseWriter }

func (t tee) WriteHeader(status int) {
	t.copied.Header().Set(openai.ReceiptHeader, t.Header().Get(openai.ReceiptHeader))
	t.copied.WriteHeader(status)
	t.ResponseWriter.WriteHeader(status)
}

func (t tee) Write(b []byte) (int, error) {
	t.copied.Write(b)
	return t.ResponseWriter.Write(b)
}
