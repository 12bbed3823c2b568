package api_test

import (
	"context"
	"io"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/api"
	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/test/support/openaitest"
)

func TestTheServersOwnResponsesAreAsHTTPDemands(t *testing.T) {
	s := newStage(t, api.Options{})
	for _, c := range []struct {
		line, headers string
		status        int
		header, says  string
	}{
		{"GET /v1/responses", "Host: a\r\nConnection: Upgrade\r\nUpgrade: WebSocket", 426, "", "no WebSockets"},
		{"GET /health", "Host: a", 200, "", `"ok"`},
		{"HEAD /health", "Host: a", 200, "Content-Length: 15", ""},
		{"HEAD /v1/models", "Host: a", 200, "Content-Type: application/json", ""},
		{"GET /v1/models?limit=20", "Host: a", 200, "", `"has_more":false,"first_id":"nano"`},
		{"GET /v1/responses", "Host: a", 405, "Allow: POST", "POST"},
		{"DELETE /v1/models/nano", "Host: a", 405, "Allow: GET, HEAD", ""},
		{"GET /v1/models", "Host: a b/c", 400, "", "Host"},
		{"POST /v1/responses", "Host: a\r\nTransfer-Encoding: gzip, chunked", 501, "", "chunked"},
		{"POST /v1/responses", "Host: a\r\nContent-Encoding: zstd", 415, "Accept-Encoding: identity", "compression"},
		{"POST /v1/responses", "Host: a\r\nContent-Encoding: identity", 400, "", "invalid_json"},
		{"POST /v1/batches", "Host: a", 404, "", "stay outside"},
		{"POST /v1/messages/batches", "Host: a", 404, "", `"type":"not_found_error"`},
		{"POST /v1/messages?beta=true", "Host: a", 400, "", `{"type":"error","error":{`},
		{"GET /v1/models/x", "Host: a\r\nAnthropic-Version: 2023-06-01", 404, "", `{"type":"error","error":{`},
		{"POST /v1/files", "Host: a", 404, "", "stay outside"},
		{"GET /v1/responses/resp_1", "Host: a", 404, "", "from its request alone"},
	} {
		_, in := s.dial(c.line + " HTTP/1.1\r\n" + c.headers + "\r\n\r\n")
		response, err := http.ReadResponse(in, &http.Request{Method: strings.Fields(c.line)[0]})
		if err != nil {
			t.Fatal(err)
		}
		body, _ := io.ReadAll(response.Body)
		name, value, _ := strings.Cut(c.header, ": ")
		right := response.StatusCode == c.status && response.Header.Get(name) == value && in.Buffered() == 0
		if !right || !strings.Contains(string(body), c.says) {
			t.Errorf("%+v: got %d %v %s", c, response.StatusCode, response.Header, body)
		}
	}
}

func TestADrainingServerFailsHealthThenSendsClientsAwayAndFinishesItsAnswers(t *testing.T) {
	for i := range 4 {
		http2, balanced := i%2 == 1, i >= 2
		l, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		ctx, stop := context.WithCancel(t.Context())
		calls, ended := make(chan *api.Call, 1), make(chan error, 1)
		go func() {
			ended <- api.Serve(ctx, l, openaitest.Backend(func(c *api.Call) (func(wire.FinishReason), error) {
				calls <- c
				return func(wire.FinishReason) {}, nil
			}), api.Options{Drain: time.Minute, Linger: time.Second, Balanced: balanced})
		}()
		var dials atomic.Int32
		transport := &http.Transport{Protocols: new(http.Protocols)}
		transport.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
			dials.Add(1)
			return new(net.Dialer).DialContext(ctx, network, address)
		}
		transport.Protocols.SetHTTP1(!http2)
		transport.Protocols.SetUnencryptedHTTP2(http2)
		s := &stage{T: t, url: "http://" + l.Addr().String(), client: &http.Client{Transport: transport}}
		health := func() int {
			response, err := s.client.Get(s.url + "/health")
			if err != nil {
				return 0
			}
			defer response.Body.Close()
			io.Copy(io.Discard, response.Body)
			return response.StatusCode
		}
		answer := s.post(unstreamed)
		call := await(t, calls)
		statuses, before := []int{health()}, dials.Load()
		stop()
		for ; len(statuses) == 1; time.Sleep(time.Millisecond) {
			statuses = slices.Compact(append(statuses, health()))
		}
		forwarded, _ := http.NewRequest(http.MethodPost, s.url+"/v1/chat/completions", strings.NewReader(unstreamed))
		forwarded.Host, forwarded.Close = "balancer", true
		forwarded.Header.Set("Content-Type", "application/json")
		go http.DefaultClient.Do(forwarded)
		openaitest.To(await(t, calls)).Release(&link.Piece{Finish: wire.Stop}, nil)
		for began := time.Now(); dials.Load() == before; time.Sleep(time.Millisecond) {
			if time.Since(began) > 30*time.Second {
				t.Fatalf("with HTTP/2 %t, the client was never sent away", http2)
			}
			statuses = slices.Compact(append(statuses, health()))
		}
		want := []int{200, 503, 0}
		if !balanced { // The client comes back, and may stay.
			statuses, want = slices.Compact(append(statuses, health(), health())), want[:2]
		}
		if !slices.Equal(statuses, want) || dials.Load() != before+1 {
			t.Errorf("/health gave %v, and the client dialled %d times", statuses, dials.Load()-before)
		}
		openaitest.To(call).Release(&link.Piece{Text: []byte("a"), Finish: wire.Stop}, nil)
		if await(t, answer).StatusCode != 200 || await(t, ended) != nil {
			t.Error("the answer that had begun was lost")
		}
	}
}

func TestAnAnthropicClientsKeyReachesTheEngineAsABearerToken(t *testing.T) {
	s := newStage(t, api.Options{})
	s.dial(strings.Replace(head(len(unstreamed)), path+" HTTP/1.1", "/v1/messages HTTP/1.1\r\nx-api-key: k", 1) + unstreamed)
	if got := await(t, s.calls).Headers[link.Authorization]; got != "Bearer k" {
		t.Errorf("got %q", got)
	}
}

func TestAnAnswerMayBeAsLongAsTheAccordAndTheModelAllow(t *testing.T) {
	s := newStage(t, api.Options{MaxTokens: 100_000})
	for members, want := range map[string]uint32{
		`"model":"nano"`:                                    100_000,
		`"model":"nano","max_tokens":65536`:                 65536,
		`"model":"nano","max_completion_tokens":131072`:     100_000,
		`"model":"nano","max_tokens":9007199254740992`:      100_000,
		`"model":"example/plain-1.5B"`:                      8192,
		`"model":"example/plain-1.5B","max_tokens":1000000`: 8192,
	} {
		s.post(strings.Replace(unstreamed, `"model":"nano"`, members, 1))
		if got := await(t, s.calls).Request.MaxTokens; got != want {
			t.Errorf("%s: the limit is %d, not %d", members, got, want)
		}
	}
}

func TestTooLongAPromptIsRefusedInWordsThatClientsKnow(t *testing.T) {
	s := newStage(t, api.Options{})
	answer := s.post(strings.Replace(streamed, "nano", "example/plain-1.5B", 1))
	openaitest.To(await(t, s.calls)).Release(&link.Piece{Finish: wire.ContextTooLong}, nil)
	body := s.body(await(t, answer))
	for _, words := range []string{"This model's maximum context length is 8192 tokens", "prompt is too long"} {
		if !strings.Contains(body, words) {
			t.Errorf("%s lacks %q", body, words)
		}
	}
}

func TestAResponsesHeaderHasItsID(t *testing.T) {
	overEachProtocol(t, api.Options{}, func(s *stage) {
		answer := s.post(unstreamed)
		openaitest.To(await(s.T, s.calls)).Release(&link.Piece{Text: []byte("a"), Finish: wire.Stop}, nil)
		response := await(s.T, answer)
		id, ok := strings.CutPrefix(response.Header.Get("X-Request-Id"), "req_")
		if body := s.body(response); !ok || !strings.Contains(body, `"chatcmpl-`+id+`"`) {
			s.Errorf("%s has the id %q", body, id)
		}
	})
}
