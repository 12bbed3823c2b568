package engine

import (
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tapseal/tapseal/core/sleep"
	"github.com/tapseal/tapseal/core/wire"
)

// A burst makes a poll late, and the check that follows waits behind the burst.
func TestALatePollHoldsUpAnswersOnlyIfTheServerHasRestarted(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			var busy atomic.Bool
			s := inMemory(t, func(w http.ResponseWriter, r *http.Request) {
				if busy.Load() && r.Method == http.MethodGet {
					sleep.For(t.Context(), 2*time.Second)
				} else if busy.Load() && r.Header.Get("X-Request-Id") == "" {
					sleep.For(t.Context(), 30*time.Second)
				} else if busy.Load() {
					sleep.For(t.Context(), 3*time.Second)
				}
				w.Header().Set("Tapseal-Start", "1")
				answer := answering
				if busy.Load() && restarts {
					w.Header().Set("Tapseal-Start", "2")
					answer = otherBits
				}
				if r.Method == http.MethodGet {
					answer = reporting
				}
				answer(w, r)
			})
			m := declared(VLLM)
			if err := s.addKnownAnswer(t.Context(), m, wire.KnownAnswer{Prompt: plainPrompts[0]}); err != nil {
				t.Fatal(err)
			}
			pool := newPool(t, m, 0, s)
			wantAnswer(t, pool, asking("a", "Hello"))
			busy.Store(true)
			began := time.Now()
			got := serveOn(t, pool, asking("a", "Hello"), nil)
			if took := time.Since(began); (len(got.Text) == 0) != restarts || !restarts && took > 4*time.Second {
				t.Errorf("with a restart %t, %q came after %v", restarts, got.Text, took)
			}
		})
	}
}
