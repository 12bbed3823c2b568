package engine

import (
	"io"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/sleep"
	"github.com/tapseal/tapseal/core/wire"
)

func TestAModelGetsTimeToReadALongPromptOnlyWhileItTakesSteps(t *testing.T) {
	for step, want := range map[time.Duration]wire.FinishReason{DefaultTimeout: wire.Stop, time.Hour: wire.Overloaded} {
		synctest.Test(t, func(t *testing.T) {
			began := time.Now()
			pool := newPool(t, declared(LlamaCpp), time.Hour, inMemory(t, func(w http.ResponseWriter, r *http.Request) {
				io.Copy(io.Discard, r.Body)
				switch r.URL.Path {
				case "/v1/models":
					reporting(w, r)
				case chatPath:
					sleep.For(r.Context(), 10*step-time.Since(began))
					answering(w, r)
				default:
					sleep.For(r.Context(), step)
				}
			}))
			defer pool.Start(asking("", strings.Repeat("word ", 30_000)), func(*link.Piece) {})()
			time.Sleep(time.Second)
			got := serveOn(t, pool, exchange(true), nil).Finish
			if took := time.Since(began); got != want || got != wire.Stop && took > 3*DefaultTimeout {
				t.Errorf("with steps of %v, a short request ends as %v after %v", step, got, took)
			}
		})
	}
}
