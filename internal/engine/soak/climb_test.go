package soak

import (
	"context"
	"encoding/json"
	"fmt"
	"hash/crc32"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/internal/engine"
)

// A step is what an imitated engine knows when it makes a token.
type step struct {
	TopP     float64         `json:"top_p"`
	TopK     int             `json:"top_k"`
	MinP     float64         `json:"min_p"`
	Seed     int             `json:"seed"`
	Most     int             `json:"max_tokens"`
	Salt     string          `json:"cache_salt"`
	Messages json.RawMessage `json:"messages"`

	batch, promptTokens int
	cached, rare        bool // rare is true of one token in 2,000
}

// imitation is an engine with so many slots, whose tokens are hashes. fault says which of them it changes.
type imitation struct {
	slots chan struct{}
	fault func(*step) bool
	batch atomic.Int64
	seen  sync.Map
}

const imitatedContext = 5000

func (e *imitation) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if r.URL.Path != "/v1/chat/completions" {
		fmt.Fprintf(w, `{"data":[{"id":"m","owned_by":"vllm","max_model_len":%d}]}`, imitatedContext)
		return
	}
	var s step
	json.NewDecoder(r.Body).Decode(&s)
	e.slots <- struct{}{}
	e.batch.Add(1)
	defer func() { e.batch.Add(-1); <-e.slots }()
	s.promptTokens = 10 + strings.Count(string(s.Messages), " ")
	_, s.cached = e.seen.LoadOrStore(s.Salt+string(s.Messages), true)
	state := crc32.ChecksumIEEE(fmt.Append(nil, string(s.Messages), s.Seed))
	for range s.Most {
		time.Sleep(10 * time.Millisecond)
		state = crc32.ChecksumIEEE(fmt.Append(nil, state))
		s.batch, s.rare = int(e.batch.Load()), state%2000 == 0
		if e.fault(&s) {
			state++
		}
		fmt.Fprintf(w, `data: {"choices":[{"delta":{"content":"a"},"logprobs":{"content":[{"logprob":-%d}]}}]}`+"\n\n", state)
		http.NewResponseController(w).Flush()
	}
	fmt.Fprintf(w, `data: {"choices":[{"finish_reason":"length"}],"usage":{"prompt_tokens":%d,"completion_tokens":%d}}`+"\n\n", s.promptTokens, s.Most)
	io.WriteString(w, "data: [DONE]\n\n")
}

// pipes is a network with one server, on the fake clock.
type pipes struct {
	dialled chan net.Conn
	closed  chan struct{}
}

func (p pipes) Dial(context.Context, string) (net.Conn, error) {
	ours, theirs := net.Pipe()
	select {
	case p.dialled <- theirs:
		return ours, nil
	case <-p.closed:
		return nil, net.ErrClosed
	}
}
func (p pipes) Listen(string) (net.Listener, error) { return p, nil }
func (p pipes) Close() error                        { return nil }
func (p pipes) Addr() net.Addr                      { return &net.TCPAddr{} }
func (p pipes) Accept() (net.Conn, error) {
	select {
	case c := <-p.dialled:
		return c, nil
	case <-p.closed:
		return nil, net.ErrClosed
	}
}

// climbOn checks two engines that have the same fault, as the command does by default.
func climbOn(t *testing.T, slots, requests int, fault func(*step) bool) (report Report, reach Reach) {
	synctest.Test(t, func(t *testing.T) {
		start := func() *engine.Server {
			network := pipes{make(chan net.Conn), make(chan struct{})}
			go http.Serve(network, &imitation{slots: make(chan struct{}, slots), fault: fault})
			t.Cleanup(func() { time.Sleep(time.Minute); close(network.closed) })
			s, _ := engine.NewServer("http://engine", engine.Options{Network: network})
			return s
		}
		m := &wire.Model{Name: "m", Profile: wire.Profile{
			Engine: engine.VLLM, Context: imitatedContext, MetadataPerToken: 2, Accepts: []wire.Feature{wire.TopP, wire.TopK, wire.MinP},
		}}
		var err error
		report, reach, err = Run(t.Context(), Config{
			Model: m, Serve: start(), Replay: start(), Requests: requests, Concurrency: min(requests, MaxBatch), Climb: true, Enough: 3, Seed: 1,
			cases: kind{"plain", nil, func(b *builder) { b.MaxTokens = 2 }}.newCase,
		})
		if err != nil {
			t.Fatal(err)
		}
	})
	return report, reach
}

func TestAClimbFindsFaultsThatBeginAtAThreshold(t *testing.T) {
	for name, c := range map[string]struct {
		requests int
		fault    func(*step) bool
	}{
		"one token in 2,000, with top_p alone in a batch of over 64": {1000, func(s *step) bool { return s.rare && s.batch > 64 && s.TopP < 1 && s.TopK < 0 }},
		"min_p in a batch of exactly 33":                             {100, func(s *step) bool { return s.batch == 33 && s.MinP > 0 }},
		"a prompt of exactly 1,025 tokens, beside others":            {100, func(s *step) bool { return s.promptTokens == 1025 && s.batch > 4 && !s.cached }},
		"a cached prompt of exactly 256":                             {100, func(s *step) bool { return s.cached && s.promptTokens == 256 }},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if report, reach := climbOn(t, 96, c.requests, c.fault); report.Count("")[Differed] == 0 {
				t.Errorf("got %v, with %+v", report.Count(""), reach)
			}
		})
	}
}

func TestAClimbPassesAnInvariantEngineAndFindsItsLargestBatch(t *testing.T) {
	t.Parallel()
	report, reach := climbOn(t, 40, 250, func(*step) bool { return false })
	if !report.Passed() || reach.Batch != 40 || reach.Sent <= 40 || reach.Sent > 129 || reach.PromptTokens <= 4096 {
		t.Errorf("got %v, with %+v", report.Count(""), reach)
	}
}
