package engine

import (
	"io"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tapseal/tapseal/core/sleep"
	"github.com/tapseal/tapseal/core/wire"
)

func TestAnAnswerWhoseConnectionBreaksGoesOnOnceThoughItsServerIsWell(t *testing.T) {
	for breaks, want := range map[int32]wire.FinishReason{1: wire.Stop, 2: wire.Overloaded} {
		var sent atomic.Int32
		var servers []*Server
		for range 4 {
			servers = append(servers, scripted(t, Options{}, func(w http.ResponseWriter, r *http.Request) {
				if sent.Add(1) <= breaks {
					io.WriteString(w, hello)
				} else {
					answering(w, r)
				}
			}))
		}
		if got := serve(t, declared(VLLM), exchange(true), nil, servers...); got.Finish != want || string(got.Text) != "Hello" || sent.Load() != 2 {
			t.Errorf("after %d breaks it ends as %v with %q, and was sent %d times", breaks, got.Finish, got.Text, sent.Load())
		}
	}
}

// The old process keeps its connection, and complains only once its successor is in service.
func TestARequestIsNotCalledBadOnTheWordOfAServerThatHasBeenReplaced(t *testing.T) {
	_, m := knowing(t, LlamaCpp, 1)
	synctest.Test(t, func(t *testing.T) {
		var down atomic.Bool
		s := inMemory(t, func(w http.ResponseWriter, r *http.Request) {
			io.Copy(io.Discard, r.Body)
			switch {
			case down.Load():
				hangingUp(w, r)
			case r.Method == http.MethodGet:
				reporting(w, r)
			case r.Header.Get("X-Request-Id") == "":
				answering(w, r)
			default:
				down.Store(true)
				time.Sleep(5 * time.Second)
				down.Store(false)
				time.Sleep(25 * time.Second)
				respond(500, `{"error":{"message":"Unknown words"}}`)(w, r)
			}
		})
		if got := serveOn(t, newPool(t, m, time.Hour, s), exchange(true), nil).Finish; got != wire.Overloaded {
			t.Errorf("got %v", got)
		}
	})
}

func TestAPauseOfTheOnlyServerCostsLaterChoicesOnlyTime(t *testing.T) {
	_, m := knowing(t, LlamaCpp, 1)
	synctest.Test(t, func(t *testing.T) {
		from := time.Now().Add(answerTime / 2)
		pause := func(r *http.Request) {
			if time.Now().After(from) {
				sleep.For(r.Context(), time.Until(from.Add(8*time.Second)))
			}
		}
		s := inMemory(t, func(w http.ResponseWriter, r *http.Request) {
			w.Header().Set(startHeader, "1")
			io.Copy(io.Discard, r.Body)
			pause(r)
			if r.Method == http.MethodGet {
				reporting(w, r)
				return
			} else if r.Header.Get("X-Request-Id") != "" {
				io.WriteString(w, hello)
				w.(http.Flusher).Flush()
				time.Sleep(answerTime)
				pause(r)
			}
			io.WriteString(w, hello+ending("stop", 1))
		})
		wantAnswer(t, newPool(t, m, time.Hour, s), withChoices(48, exchange(true)))
	})
}
