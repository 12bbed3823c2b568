package engine

import (
	"bytes"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/sleep"
	"github.com/tapseal/tapseal/core/wire"
)

// withServers returns the pools of some gateways that hear each other, and all use servers with the given handlers for completions.
func withServers(t *testing.T, gateways int, m *wire.Model, servers ...http.HandlerFunc) (pools []*Pool) {
	for range gateways {
		config := PoolConfig{Model: m, RestartTime: time.Hour, Log: slog.New(slog.DiscardHandler)}
		for i, complete := range servers {
			s := inMemory(t, func(w http.ResponseWriter, r *http.Request) {
				w.Header().Set(startHeader, "1")
				body, _ := io.ReadAll(r.Body)
				r.Body = io.NopCloser(bytes.NewReader(body))
				if r.Method == http.MethodGet {
					reporting(w, r)
				} else {
					complete(w, r)
				}
			})
			s.url = fmt.Sprint("http://engine-", i)
			config.Servers = append(config.Servers, s)
		}
		p := NewPool(t.Context(), config)
		for _, other := range pools {
			carryNews(t, p, other)
			carryNews(t, other, p)
		}
		pools = append(pools, p)
	}
	return pools
}

func ofClient(r *http.Request) bool { return r.Header.Get("X-Request-Id") != "" }

// wantInService fails the test if any of the pools lacks one of its servers at any moment of a span.
func wantInService(t *testing.T, span time.Duration, pools ...*Pool) {
	t.Helper()
	for began := time.Now(); time.Since(began) < span; time.Sleep(pollInterval / 2) {
		for i, p := range pools {
			if p.InService() < len(p.list()) {
				t.Fatalf("after %v, gateway %d has %d servers in service", time.Since(began), i, p.InService())
			}
		}
	}
}

// One gateway's client has the only slot for several timeouts. Later requests time out, and so do the known answers after them.
func TestAServerWhoseSlotsAreAllTakenStaysInServiceAtEveryGateway(t *testing.T) {
	_, m := knowing(t, LlamaCpp, 1)
	synctest.Test(t, func(t *testing.T) {
		slot := make(chan struct{}, 1)
		pools := withServers(t, 2, m, func(w http.ResponseWriter, r *http.Request) {
			select {
			case slot <- struct{}{}:
				defer func() { <-slot }()
			case <-r.Context().Done():
				return
			}
			body, _ := io.ReadAll(r.Body)
			for bytes.Contains(body, []byte("at length")) && sleep.For(r.Context(), DefaultTimeout/3) {
				io.WriteString(w, hello)
				w.(http.Flusher).Flush()
			}
			answering(w, r)
		})
		long := asking("a", "Tell me at length.")
		long.MaxTokens = 90
		stop := pools[0].Start(long, func(*link.Piece) {})
		time.Sleep(time.Second)
		for _, p := range pools {
			p.Start(asking("b", "Hello"), func(*link.Piece) {})
		}
		wantInService(t, 4*DefaultTimeout, pools...)
		stop()
		wantAnswer(t, pools[1], asking("b", "Hello"))
	})
}

func TestAServerThatRefusesItsCheckStaysInServiceAndHasRejectedNothing(t *testing.T) {
	_, m := knowing(t, LlamaCpp, 1)
	synctest.Test(t, func(t *testing.T) {
		var full atomic.Bool
		pools := withServers(t, 1, m, func(w http.ResponseWriter, r *http.Request) {
			if ofClient(r) {
				full.Store(true)
				respond(500, `{"error":{"message":"Unknown words"}}`)(w, r)
			} else if full.Load() {
				respond(503, `{"error":{"message":"The engine is currently busy"}}`)(w, r)
			} else {
				answering(w, r)
			}
		})
		if got := serveOn(t, pools[0], exchange(true), nil).Finish; got != wire.Overloaded {
			t.Errorf("got %v", got)
		}
		wantInService(t, time.Minute, pools...)
	})
}

func TestAServerThatOnlyRefusesGetsHardlyAnyTrafficUntilItIsWell(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var sick atomic.Bool
		var asked atomic.Int64
		well := func(w http.ResponseWriter, r *http.Request) { time.Sleep(answerTime); answering(w, r) }
		pool := withServers(t, 1, declared(VLLM), well, well, func(w http.ResponseWriter, r *http.Request) {
			asked.Add(1)
			if sick.Load() {
				w.WriteHeader(http.StatusTooManyRequests)
			} else {
				well(w, r)
			}
		})[0]
		const requests = 600
		for _, isSick := range []bool{true, false} {
			sick.Store(isSick)
			asked.Store(0)
			together(requests, func(i int) {
				time.Sleep(time.Duration(i) * answerTime / 50)
				wantAnswer(t, pool, asking("a", fmt.Sprint(isSick, i)))
			})
			if n := asked.Load(); isSick && n > requests/20 || !isSick && n < requests/4 {
				t.Errorf("while sick is %t, it was given %d of %d", isSick, n, requests)
			}
		}
	})
}

func TestWhileAllServersAreFullARequestIsSentOnlyOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var asked atomic.Int64
		full := func(w http.ResponseWriter, _ *http.Request) { asked.Add(1); w.WriteHeader(http.StatusTooManyRequests) }
		pool := withServers(t, 1, declared(VLLM), full, full, full, full)[0]
		const requests = 100
		for i := range requests {
			if got := serveOn(t, pool, asking("a", fmt.Sprint(i)), nil).Finish; got != wire.Overloaded {
				t.Fatalf("got %v", got)
			}
		}
		if asked.Load() > requests+4 {
			t.Errorf("the servers got %d", asked.Load())
		}
	})
}

// The whole check has a prompt that takes minutes to read.
func TestAPauseOfAServerThatHasNotRestartedCostsNoWholeCheck(t *testing.T) {
	_, m := knowing(t, LlamaCpp, 3)
	for _, pause := range []time.Duration{3 * longestUnseen / 2, 3 * statusTimeout} {
		synctest.Test(t, func(t *testing.T) {
			var until atomic.Pointer[time.Time]
			s := inMemory(t, func(w http.ResponseWriter, r *http.Request) {
				w.Header().Set(startHeader, "1")
				body, _ := io.ReadAll(r.Body)
				if end := until.Load(); end != nil && bytes.Contains(body, []byte("bridge")) {
					sleep.For(r.Context(), DefaultTimeout*2/3)
				} else if end != nil {
					sleep.For(r.Context(), time.Until(*end))
				}
				if r.Method == http.MethodGet {
					reporting(w, r)
				} else {
					answering(w, r)
				}
			})
			pool := newPool(t, m, time.Hour, s)
			until.Store(new(time.Now().Add(pause)))
			time.Sleep(pause + 2*pollInterval)
			began := time.Now()
			if got := serveOn(t, pool, exchange(true), nil).Finish; got != wire.Stop || time.Since(began) > time.Second {
				t.Errorf("after a pause of %v, %v came in %v", pause, got, time.Since(began))
			}
		})
	}
}

// So it seems to a gateway that has itself stood still.
func TestOnePollThatTimesOutTakesNoServerOutOfService(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var polls atomic.Int64
		pool := newPool(t, declared(VLLM), time.Hour, inMemory(t, func(w http.ResponseWriter, r *http.Request) {
			if polls.Add(1) == 5 {
				<-r.Context().Done()
			}
			reporting(w, r)
		}))
		wantInService(t, 3*statusTimeout, pool)
	})
}

func TestAnAnswerThatABusySGLangJoinsGoesOnAtAnotherAndBothStayInService(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var asked atomic.Int64
		server := func(w http.ResponseWriter, r *http.Request) {
			if asked.Add(1) == 1 {
				io.WriteString(w, hello+event(`"content":"HelloHello"`, 1, 1)+ending("stop", 3))
			} else {
				io.WriteString(w, hello+hello+hello+ending("stop", 3))
			}
		}
		pools := withServers(t, 1, declared(SGLang), server, server)
		if got := serveOn(t, pools[0], exchange(true), nil); got.Finish != wire.Stop || string(got.Text) != "HelloHelloHello" {
			t.Errorf("got %q and %v", got.Text, got.Finish)
		}
		wantInService(t, time.Minute, pools...)
	})
}
