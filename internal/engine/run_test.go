package engine

import (
	"fmt"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/wire"
)

func TestARunIsCheckedOnce(t *testing.T) {
	_, m := knowing(t, VLLM, 3)
	synctest.Test(t, func(t *testing.T) {
		s := imitate(1)[0]
		s.run.Store("first")
		pool := gateways(t, 1, m, []*imitation{s})[0]
		checks, polls := s.checks.Load(), s.polls.Load()
		const answers = 120
		for range answers {
			wantAnswer(t, pool, asking("", "Hello"))
		}
		if s.checks.Load() != checks || s.polls.Load()-polls > answers*2/3 {
			t.Errorf("it has had %d more checks, and %d polls", s.checks.Load()-checks, s.polls.Load()-polls)
		}
	})
}

// No poll fails, and there is no gap.
func TestNoAnswerComesFromAnotherRunUntilItIsChecked(t *testing.T) {
	_, m := knowing(t, VLLM, 1)
	for name, c := range map[string]struct {
		run             string
		ignoreRun, same bool
	}{
		"other weights":                     {run: "second"},
		"a proxy drops the request's run":   {run: "second", ignoreRun: true},
		"the new server has no plugin":      {run: ""},
		"the new run has the right weights": {run: "second", same: true},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				s := imitate(1)[0]
				s.run.Store("first")
				pool := gateways(t, 1, m, []*imitation{s})[0]
				checks := s.checks.Load()
				s.run.Store(c.run)
				s.ignoreRun.Store(c.ignoreRun)
				s.otherWeights.Store(!c.same)
				if got := serveOn(t, pool, asking("", "Hello"), nil); len(got.Text) > 0 || s.checks.Load() == checks {
					t.Errorf("got %q, after %d more checks", got.Text, s.checks.Load()-checks)
				}
				if got := serveOn(t, pool, asking("", "Hello"), nil).Finish; (got == wire.Stop) != c.same {
					t.Errorf("the next request ends as %v", got)
				}
			})
		})
	}
}

func TestABalancerOfSeveralRunsServesAndIsKeptInSight(t *testing.T) {
	_, m := knowing(t, VLLM, 3)
	synctest.Test(t, func(t *testing.T) {
		servers := imitate(3)
		for i, s := range servers {
			s.run.Store(fmt.Sprint("run ", i))
		}
		var turn atomic.Int64
		pool := newPool(t, m, time.Minute, inMemory(t, func(w http.ResponseWriter, r *http.Request) {
			servers[turn.Add(1)%3].ServeHTTP(w, r)
		}))
		time.Sleep(5 * time.Second)
		for range 10 {
			wantAnswer(t, pool, asking("", "Hello"))
		}
		for _, s := range servers {
			s.otherWeights.Store(true)
		}
		awaitInService(t, pool, 0)
	})
}

func TestManyIdleServersAreSeldomAskedAndAreVettedBeforeTheyServe(t *testing.T) {
	_, m := knowing(t, LlamaCpp, 1)
	synctest.Test(t, func(t *testing.T) {
		servers := imitate(300)
		for _, s := range servers[200:] {
			s.backAt = time.Now().Add(time.Hour)
		}
		pool := gateways(t, 1, m, servers)[0]
		asked := func() (n int64) {
			for _, s := range servers {
				n += s.polls.Load() + s.checks.Load()
			}
			return n
		}
		probe := func(i int) {
			x := exchange(true)
			x.Prompt = link.UserPrompt(fmt.Sprint("probe ", i))
			wantAnswer(t, pool, x)
		}
		together(30, probe)
		if n := serversWith(servers, "probe"); n < 25 {
			t.Errorf("30 requests at once went to %d servers", n)
		}
		time.Sleep(2 * lately)
		before := asked()
		for i := range 60 { // Even an idle link has probes.
			probe(100 + i)
		}
		if rate := (asked() - before) / 60; rate > 45 {
			t.Errorf("they get %d requests a second", rate)
		}
		time.Sleep(2 * lately)
		for _, s := range servers {
			s.otherWeights.Store(true)
		}
		if got := serveOn(t, pool, asking("", "Hello"), nil); len(got.Text) > 0 {
			t.Errorf("got %q from other weights", got.Text)
		}
	})
}

func TestSGLangIsAskedForItsFlagsOnlyWithAKnownAnswerOrAfterAGap(t *testing.T) {
	_, m := knowing(t, SGLang, 1)
	m.Build = "1.0.1"
	synctest.Test(t, func(t *testing.T) {
		var asked, patch atomic.Int64
		mux := http.NewServeMux()
		mux.Handle("/v1/models", respond(200, `{"data":[{"id":"m","owned_by":"sglang","max_model_len":100}]}`))
		mux.Handle("/v1/chat/completions", answering)
		mux.HandleFunc("/server_info", func(w http.ResponseWriter, _ *http.Request) {
			asked.Add(1)
			fmt.Fprintf(w, `{"version":"1.0.%d"}`, 1+patch.Load())
		})
		pool := newPool(t, m, 0, inMemory(t, mux.ServeHTTP))
		time.Sleep(2 * soonestSpotCheck)
		before := asked.Load()
		time.Sleep(10 * soonestSpotCheck)
		if n := asked.Load() - before; n > 10 || pool.InService() != 1 {
			t.Errorf("it was asked %d times, and %d servers are in service", n, pool.InService())
		}
		patch.Add(1)
		time.Sleep(soonestSpotCheck + time.Second)
		if pool.InService() != 0 {
			t.Error("another build is in service")
		}
	})
}

func TestAFrozenServerSoonLeavesServiceHoweverSeldomItIsPolled(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var frozen atomic.Bool
		s := imitate(1)[0]
		s.run.Store("a run")
		pool := newPool(t, declared(VLLM), time.Hour, inMemory(t, func(w http.ResponseWriter, r *http.Request) {
			if frozen.Load() {
				time.Sleep(2 * DefaultTimeout)
			}
			s.ServeHTTP(w, r)
		}))
		pool.fleet.members.Add(1 << 20)
		time.Sleep(2 * recheckInterval)
		frozen.Store(true)
		defer pool.Start(asking("", "Hello"), func(*link.Piece) {})()
		time.Sleep(recheckInterval + statusTimeout + time.Second)
		if pool.InService() != 0 {
			t.Error("it is still in service")
		}
	})
}

func TestProbesThatOverlapWakeFewMoreServersThanTheyNeed(t *testing.T) {
	_, m := knowing(t, LlamaCpp, 1)
	synctest.Test(t, func(t *testing.T) {
		const atOnce = 6
		servers := imitate(100)
		pool := gateways(t, 1, m, servers)[0]
		together(atOnce, func(prober int) {
			for i := range 20 {
				x := exchange(true)
				x.Prompt = link.UserPrompt(fmt.Sprint("probe ", prober, i))
				wantAnswer(t, pool, x)
			}
		})
		if n := serversWith(servers, "probe"); n > atOnce+2 { // One that is awake may be left out as the load dips.
			t.Errorf("they woke %d servers", n)
		}
	})
}
