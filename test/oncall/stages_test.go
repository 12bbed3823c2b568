package oncall

import (
	"bytes"
	"context"
	"encoding/json"
	"io"
	"math"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/daemon"
	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/node"
	"github.com/tapseal/tapseal/core/rpc"
	"github.com/tapseal/tapseal/inference"
	"github.com/tapseal/tapseal/internal/operator/gateway"
	"github.com/tapseal/tapseal/internal/operator/requestlog"
	"github.com/tapseal/tapseal/lab/model"
	"github.com/tapseal/tapseal/proto/logpb"
	"github.com/tapseal/tapseal/test/bubble"
)

const fault = 300 * time.Millisecond

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// A site is a cluster whose gateways keep request logs, and whose engines can be made slow.
type site struct {
	*bubble.Cluster
	t       *testing.T
	client  *http.Client // with HTTP/2, and a small window
	prefill atomic.Int64
}

type slowEngine struct {
	inference.Engine
	prefill *atomic.Int64
}

func (e slowEngine) Start(x *link.Exchange, emit func(*link.Piece)) func() {
	if e.prefill.Load() == 0 {
		return e.Engine.Start(x, emit)
	}
	time.AfterFunc(time.Duration(e.prefill.Load()), func() { e.Engine.Start(x, emit) })
	return func() {}
}

func start(t *testing.T, pace float64, flags ...string) *site {
	s := &site{Cluster: bubble.New(t, append(flags, "--vaults=3", "--policy=probe=1000h")...), t: t}
	for _, name := range s.Names("gateway") {
		log := requestlog.Options{File: filepath.Join(t.TempDir(), "requests.log")}
		s.Wrap(name, func(daemon.Role) daemon.Role {
			return func(ctx context.Context, self *node.Self) error {
				standIn := model.NewEngine(model.Options{Pace: pace})
				defer standIn.Close()
				return gateway.Run(ctx, self, gateway.Engines{Requests: slowEngine{standIn, &s.prefill}, Log: log}, standIn.Capacity())
			}
		})
	}
	s.Restart(s.Names()...)
	s.WaitReady(s.Names()...)
	s.WaitAnswer("tap-0", bubble.Request("hello", 2, true))
	transport := &http.Transport{DialContext: rpc.DialFunc(s.Machine("reader")), Protocols: new(http.Protocols)}
	transport.Protocols.SetUnencryptedHTTP2(true)
	transport.HTTP2 = &http.HTTP2Config{MaxReceiveBufferPerStream: 16 << 10}
	s.client = &http.Client{Transport: transport}
	t.Cleanup(transport.CloseIdleConnections)
	return s
}

// ask sends a request, calls meanwhile once the headers have come, and reads the rest. It returns the request's id.
func (s *site) ask(body string, meanwhile func(*http.Response)) (id string) {
	request := must(http.NewRequest("POST", s.Node("tap-0").Public+"/v1/chat/completions", strings.NewReader(body)))
	request.Header.Set("Authorization", "Bearer a-customer")
	response := must(s.client.Do(request))
	defer response.Body.Close()
	if meanwhile != nil {
		meanwhile(response)
	}
	_, _ = io.Copy(io.Discard, response.Body)
	return response.Header.Get("X-Request-Id")
}

func (s *site) lines(gateway, id string) (lines []requestlog.Line) {
	reply := must(logpb.NewRequestLogClient(s.As("vault-0").RPC.Dial(gateway)).Find(s.t.Context(), &logpb.Query{Id: id}))
	for text := range bytes.Lines(reply.Text) {
		decoder, line := json.NewDecoder(bytes.NewReader(text)), requestlog.Line{}
		decoder.DisallowUnknownFields()
		if err := decoder.Decode(&line); err != nil {
			s.t.Fatalf("%v in %s", err, text)
		}
		lines = append(lines, line)
	}
	return lines
}

func (s *site) line(gateway, id string) requestlog.Line {
	s.t.Helper()
	time.Sleep(time.Second)
	lines := s.lines(gateway, id)
	if len(lines) != 1 {
		s.t.Fatalf("the log of %s has %d lines for %q", gateway, len(lines), id)
	}
	return lines[0]
}

// wantSlow fails unless one stage has the fault's time, and the others have next to none.
func wantSlow(t *testing.T, l requestlog.Line, slow requestlog.Stage, ignored ...requestlog.Stage) {
	t.Helper()
	for stage := range requestlog.Stages {
		want := 0.0
		if stage == slow {
			want = float64(fault.Milliseconds())
		}
		if got, ok := l.Ms[stage.String()]; !ok || math.Abs(got-want) > 20 && !slices.Contains(ignored, stage) {
			t.Errorf("with a slow stage %q, %q took %v ms: %+v", slow, stage, got, l)
		}
	}
}

func TestARequestsLineNamesTheSlowStageAndItsNodes(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		s := start(t, 0)
		short := bubble.Request("hello", 5, true)
		l := s.line("gateway-0", s.ask(short, nil))
		wantSlow(t, l, requestlog.Stages)
		if l.Outcome != "length" || l.CompletionTokens != 5 || l.PromptTokens == 0 || l.Model != "nano" || l.Tap != "tap-0" ||
			len(l.Tenant) != 16 || len(l.Profile) != 12 || time.Since(l.Time).Round(100*time.Millisecond) != time.Second {
			t.Errorf("the line is %+v", l)
		}

		s.prefill.Store(int64(fault))
		wantSlow(t, s.line("gateway-0", s.ask(short, nil)), requestlog.Engine)
		s.prefill.Store(0)

		// These end at a fixed time. A disk that is slow throughout would make a request wait for earlier syncs too.
		stall := func(who ...string) requestlog.Line {
			s.HangDisk(who...)
			time.AfterFunc(fault, func() { s.MendDisk(who...) })
			return s.line("gateway-0", s.ask(short, nil))
		}
		l = stall("vault")
		wantSlow(t, l, requestlog.Retain)
		if !slices.Equal(l.LateVaults, s.Names("vault")) {
			t.Errorf("the late vaults are %v", l.LateVaults)
		}
		l = stall("replica-1", "replica-3")
		wantSlow(t, l, requestlog.Commit)
		if !slices.Equal(l.LateReplicas, []string{"replica-1", "replica-3"}) {
			t.Errorf("the late replicas are %v", l.LateReplicas)
		}

		long := strings.Replace(bubble.Request("hello", 400, false), "{", `{"logprobs":true,"top_logprobs":5,`, 1)
		wantSlow(t, s.line("gateway-0", s.ask(long, func(*http.Response) { time.Sleep(fault) })), requestlog.Client, requestlog.Generation)

		for stage, want := range map[string]float64{"retain": 1, "commit": 1, "tap": 0, "network": 0} {
			if got := s.Metric("gateway-0", `gateway_delayed_total{stage="`+stage+`"}`); got != want {
				t.Errorf("%v requests are counted as delayed by %q", got, stage)
			}
		}
	})
}

func TestAStallInTheMiddleOfAStreamShows(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		s := start(t, 100)
		l := s.line("gateway-0", s.ask(bubble.Request("hello", 200, true), func(*http.Response) {
			time.Sleep(fault)
			s.HangDisk("replica-0", "replica-2")
			time.Sleep(fault + 10*time.Millisecond) // until the next token
			s.MendDisk("replica")
		}))
		wantSlow(t, l, requestlog.Commit, requestlog.Generation)
		if !slices.Equal(l.LateReplicas, []string{"replica-0", "replica-2"}) {
			t.Errorf("the late replicas are %v", l.LateReplicas)
		}
	})
}

func TestEveryRequestHasOneLineHoweverItEnds(t *testing.T) {
	for name, flags := range map[string][]string{"at once": nil, "under a schedule": {"--release-tick=100ms", "--pace=100"}} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				s := start(t, 100, flags...)
				s.Chat(50)
				time.Sleep(2 * time.Second)
				if n := len(s.lines("gateway-0", "")) + len(s.lines("gateway-1", "")); n != 1+50 {
					t.Errorf("51 requests have %d lines", n)
				}
				if n := s.Metric("gateway-0", `gateway_delayed_total{stage="tap"}`); n > 0 {
					t.Errorf("%v requests are counted as delayed by their release", n)
				}

				long := bubble.Request("hello", 300, true)
				if l := s.line("gateway-0", s.ask(long, func(r *http.Response) { r.Body.Close() })); l.Outcome != "client-gone" {
					t.Errorf("the line of a client that left is %+v", l)
				}
				id := s.ask(long, func(*http.Response) { s.Cut("gateway-0", "tap-0") })
				s.Heal()
				if l := s.line("gateway-1", id); l.Outcome != "length" || !l.Moved {
					t.Errorf("the second line of a request that moved is %+v", l)
				}
				bubble.Eventually(t, "the first line", func() bool { return len(s.lines("gateway-0", id)) > 0 })
				if l := s.line("gateway-0", id); l.Outcome != "disconnected" {
					t.Errorf("the first line of a request that moved is %+v", l)
				}
			})
		})
	}
}

func TestAWholeAnswerThatTheReplicasNeverTookIsLoggedAsUncommitted(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		s := start(t, 0)
		s.HangDisk("replica")
		l := s.line("gateway-0", s.ask(bubble.Request("hello", 5, false), nil))
		if l.Outcome != "uncommitted" || l.Ms["commit"] < 1000 || l.Ms["tap"] > 20 {
			t.Errorf("the line is %+v", l)
		}
		s.MendDisk("replica")
	})
}

func TestAFullLogCostsOnlyItsLines(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, "--gateways=1", "--vaults=3", "--policy=probe=1000h", "--node-flag=gateway=--request-log=/dev/full")
		c.Chat(20)
		time.Sleep(time.Second)
		dropped, counted := c.Metric("gateway-0", "gateway_log_dropped_total"), c.Metric("gateway-0", "gateway_added_seconds_count")
		if warnings := strings.Count(c.Log("gateway-0"), "the request log drops lines"); dropped != 20 || counted != 20 || warnings != 1 {
			t.Errorf("of 20 requests, %v were dropped and %v counted, with %d warnings", dropped, counted, warnings)
		}
	})
}

// So the stage sets no client apart from the probes that the length of its answer, which the operator knows, does not.
func TestAnAnswerOfAProbesLengthShowsNothingOfItsReader(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		s := start(t, 0)
		for _, streamed := range []bool{false, true} {
			id := s.ask(bubble.Request("hello", 16, streamed), func(*http.Response) { time.Sleep(10 * time.Second) })
			if l := s.line("gateway-0", id); l.Ms["client"] > 0 || l.Ms["total"] > 20 {
				t.Errorf("the line is %+v", l)
			}
		}
	})
}
