package engine

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/internal/tenant"
)

var answering = respond(200, hello+ending("stop", 1))

// withKnownAnswer returns a server, and a model whose one known answer it gives. Its first request from a client goes
// to first. From then on every request goes to later, even that of the known answer.
func withKnownAnswer(t *testing.T, engine string, o Options, first, later http.HandlerFunc) (*Server, *wire.Model) {
	var hadClient atomic.Bool
	s := scripted(t, o, func(w http.ResponseWriter, r *http.Request) {
		switch body, _ := io.ReadAll(r.Body); {
		case hadClient.Load():
			later(w, r)
		case bytes.Contains(body, []byte("a known prompt")), bytes.Contains(body, []byte("Which library?")):
			answering(w, r)
		default:
			hadClient.Store(true)
			first(w, r)
		}
	})
	m := declared(engine)
	if err := s.addKnownAnswer(t.Context(), m, wire.KnownAnswer{Prompt: string(link.UserPrompt("a known prompt"))}); err != nil {
		t.Fatal(err)
	}
	return s, m
}

func hangingUp(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) }

// queueing gives no token, as a server does while all its slots are taken.
func queueing(_ http.ResponseWriter, r *http.Request) { <-r.Context().Done() }

func TestAFailureIsTheOperatorsOnlyIfClientsCannotExplainIt(t *testing.T) {
	stopping := respond(500, `{"error":{"code":500,"message":"cannot schedule new futures after shutdown"}}`)
	otherWeights := respond(200, event(`"content":"Hello"`, 2)+ending("stop", 1))
	for name, c := range map[string]struct {
		first, later http.HandlerFunc
		restartTime  time.Duration
		failed, next wire.FinishReason
	}{
		"it hangs up on one request":        {hangingUp, answering, 0, wire.Overloaded, wire.Stop},
		"it has no slot for one request":    {queueing, answering, 0, wire.Overloaded, wire.Stop},
		"a proxy gives up waiting for it":   {respond(504, ""), answering, 0, wire.Overloaded, wire.Stop},
		"it has no slot for the check":      {queueing, queueing, 0, wire.Overloaded, wire.Overloaded},
		"it refuses the check as too many":  {hangingUp, respond(429, ""), 0, wire.Overloaded, wire.Overloaded},
		"one request holds up all slots":    {stalling, stalling, 0, wire.Overloaded, wire.Overloaded},
		"it says that it is stopping":       {stopping, stopping, time.Hour, wire.Overloaded, wire.Overloaded},
		"it has crashed just now":           {hangingUp, hangingUp, time.Hour, wire.Overloaded, wire.Overloaded},
		"it has crashed during a stream":    {respond(200, hello), hangingUp, time.Hour, wire.Overloaded, wire.Overloaded},
		"it has had its time to restart":    {hangingUp, hangingUp, 0, wire.Unavailable, wire.Unavailable},
		"it has come back as another model": {hangingUp, otherWeights, time.Hour, wire.Unavailable, wire.Unavailable},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s, m := withKnownAnswer(t, LlamaCpp, Options{Timeout: time.Second}, c.first, c.later)
			pool := newPool(t, m, c.restartTime, s)
			for _, want := range []wire.FinishReason{c.failed, c.next} {
				if got := serveOn(t, pool, exchange(true), nil).Finish; got != want {
					t.Errorf("got %v, want %v", got, want)
				}
			}
		})
	}
}

func TestAServerThatStaysDownIsTheOperators(t *testing.T) {
	s, m := withKnownAnswer(t, LlamaCpp, Options{}, hangingUp, hangingUp)
	const restartTime = 500 * time.Millisecond
	began := time.Now()
	pool := newPool(t, m, restartTime, s)
	for serveOn(t, pool, exchange(true), nil).Finish == wire.Overloaded && time.Since(began) < 20*time.Second {
		time.Sleep(10 * time.Millisecond)
	}
	if got, after := serveOn(t, pool, exchange(true), nil).Finish, time.Since(began); got != wire.Unavailable || after < restartTime {
		t.Errorf("got %v after %v", got, after)
	}
}

// Such a request has its client's key, and would be billed twice.
func TestARequestThatAServerHasReadAndNotBegunIsSentNowhereAgain(t *testing.T) {
	for _, failing := range []http.HandlerFunc{hangingUp, respond(200, ""), respond(503, "")} {
		var sent atomic.Int32
		count := func(w http.ResponseWriter, r *http.Request) { sent.Add(1); failing(w, r) }
		serve(t, declared(VLLM), exchange(false), nil, scripted(t, Options{}, count), scripted(t, Options{}, count))
		if n := sent.Load(); n != 1 {
			t.Errorf("it was sent %d times", n)
		}
	}
}

func TestAnotherServerTakesARequestThatCouldNotBeSent(t *testing.T) {
	gone := httptest.NewServer(nil)
	gone.Close()
	m := declared(VLLM)
	pool := newPool(t, m, 0, scripted(t, Options{}, answering))
	dead := &member{server: mustServer(t, gone.URL, Options{})} // as if it had died since its last poll
	dead.placed, dead.clients, dead.stop = pool.fleet.placements.Server(gone.URL), map[tenant.ID]int{}, func() {}
	dead.inService.Store(&target{Server: dead.server, model: m, digest: m.Digest()})
	pool.members = append(pool.members, dead)
	for i := range 30 {
		if got := serveOn(t, pool, asking("", fmt.Sprint(i)), nil); got.Finish != wire.Stop {
			t.Errorf("got %v", got.Finish)
		}
	}
	if dead.takeSuspicion() == nil {
		t.Error("the dead server was not tried")
	}
}

// llama.cpp closes a connection a moment after the end of a stream, without having said that it would.
func TestNoRequestIsLostToAServerThatHangsUpAfterAStream(t *testing.T) {
	s := scripted(t, Options{}, func(w http.ResponseWriter, r *http.Request) {
		io.Copy(io.Discard, r.Body)
		conn, _, _ := http.NewResponseController(w).Hijack()
		defer conn.Close()
		body := hello + ending("stop", 1)
		(&http.Response{StatusCode: 200, ProtoMajor: 1, ProtoMinor: 1, ContentLength: int64(len(body)), Body: io.NopCloser(strings.NewReader(body))}).Write(conn)
		conn.Read(make([]byte, 1)) // the worst moment is the start of the next request
		conn.(*net.TCPConn).SetLinger(0)
	})
	pool, x := newPool(t, declared(LlamaCpp), 0, s), exchange(true)
	x.Prompt = link.UserPrompt(strings.Repeat("long ", 1<<20))
	for range 8 {
		if got := serveOn(t, pool, x, nil); got.Finish != wire.Stop {
			t.Fatalf("got %v", got.Finish)
		}
	}
}

func TestHugePromptsFillOnlySoMuchMemory(t *testing.T) {
	const room = 4
	m, x := declared(VLLM), exchange(true)
	pool := newPool(t, m, 0, scripted(t, Options{}, stalling))
	pool.members[0].promptBytes.Store(maxPromptBytes - room*int64(len(x.Prompt)))
	for range room {
		begun := make(chan struct{})
		begin := sync.OnceFunc(func() { close(begun) })
		defer pool.Start(x, func(*link.Piece) { begin() })()
		<-begun
	}
	if got := serveOn(t, pool, x, func(cancel func()) { cancel() }); got.Finish != wire.Overloaded {
		t.Errorf("got %v", got.Finish)
	}
}

func TestAServerThatTellsItsStatusButHasHungLeavesService(t *testing.T) {
	var hung atomic.Bool
	s := scripted(t, Options{Timeout: time.Second}, func(w http.ResponseWriter, r *http.Request) {
		if hung.Load() {
			stalling(w, r)
		} else {
			io.WriteString(w, hello+ending("stop", 1))
		}
	})
	m := declared(VLLM)
	if err := s.addKnownAnswer(t.Context(), m, wire.KnownAnswer{Prompt: plainPrompts[0]}); err != nil {
		t.Fatal(err)
	}
	pool := newPool(t, m, 0, s)
	waitInService := func(want int) {
		t.Helper()
		for deadline := time.Now().Add(20 * time.Second); pool.InService() != want; time.Sleep(10 * time.Millisecond) {
			if time.Now().After(deadline) {
				t.Fatalf("%d servers are in service, want %d", pool.InService(), want)
			}
		}
	}
	waitInService(1)
	hung.Store(true)
	defer pool.Start(exchange(true), func(*link.Piece) {})()
	waitInService(0)
	hung.Store(false)
	waitInService(1)
}

// wantReplays fails the test unless whatever was served of an exchange is what a checker's server gives.
func wantReplays(t *testing.T, checkers *Server, m *wire.Model, x *link.Exchange, served *link.Piece) {
	t.Helper()
	if len(served.Metadata) == 0 {
		return
	}
	var replayed link.Piece
	_, err := checkers.Replayer(m).Replay(t.Context(), x, nil, func(p *link.Piece) bool {
		replayed.Extend(p)
		return len(replayed.Metadata) < len(served.Metadata)
	})
	if err != nil || !bytes.HasPrefix(replayed.Metadata, served.Metadata) {
		t.Errorf("%q was served, and would be a mismatch: %v", served.Text, err)
	}
}

func TestAClientCannotMakeAnAPIGatewayRepeatAnAnswer(t *testing.T) {
	var cache sync.Map
	s := scripted(t, Options{}, func(w http.ResponseWriter, r *http.Request) {
		var q struct{ Seed int }
		json.NewDecoder(r.Body).Decode(&q)
		var answer any = event(`"content":"Hello"`, q.Seed) + ending("stop", 1)
		if key := r.Header.Get("Idempotency-Key"); key != "" {
			answer, _ = cache.LoadOrStore(key, answer)
		}
		fmt.Fprint(w, answer)
	})
	m, x := declared(VLLM), exchange(true)
	*x.Headers.Place("Idempotency-Key") = "the same"
	for x.TextSalt[0] = range byte(2) {
		served := serve(t, m, x, nil, s)
		if served.Finish != wire.Stop {
			t.Errorf("got %v", served.Finish)
		}
		wantReplays(t, s, m, x, served)
	}
}
