package engines

import (
	"bufio"
	"fmt"
	"io"
	"net/http"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/test/harness"
	"github.com/tapseal/tapseal/test/support/enginetest"
	"github.com/tapseal/tapseal/test/support/longtest"
)

// wantNobodyAccused settles, and fails the test unless every sample matched and no finding blames anybody.
func wantNobodyAccused(t *testing.T, c *harness.Cluster) {
	t.Helper()
	c.WantClean()
	for _, f := range c.Findings() {
		if f.Kind == "mismatch" || f.Kind == "reveal-missed" || f.Kind == "concealment" || f.Kind == "dissent" || f.Kind == "lazy" {
			t.Errorf("finding: %+v", f)
		}
	}
}

// interrupt begins a long stream, causes a fault once text has come, and wants the stream to end with an error.
func interrupt(t *testing.T, c *harness.Cluster, fault func()) {
	t.Helper()
	long := fmt.Sprintf(`{"model":%q,"messages":[{"role":"user","content":"Tell me about river."}],"max_tokens":4000,"temperature":0,"ignore_eos":true,"stream":true}`, name)
	response, err := (&http.Client{Timeout: harness.Timeout}).Post(c.Links[0]+"/v1/chat/completions", "application/json", strings.NewReader(long))
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	stream := bufio.NewReader(response.Body)
	if first, err := stream.ReadString('\n'); err != nil || response.StatusCode != http.StatusOK {
		t.Fatalf("status %d, %v: %s", response.StatusCode, err, first)
	}
	fault()
	response.Body = io.NopCloser(stream)
	rest := harness.ReadAnswer(long, response)
	receipt, err := evidence.ParseReceipt(rest.Receipt)
	if err != nil || receipt.Finish != wire.Aborted || !strings.Contains(string(rest.Response), `data: {"error"`) {
		t.Errorf("the stream does not end as aborted (%v): %s", err, rest.Response[max(len(rest.Response)-400, 0):])
	}
}

func TestAnEngineThatCrashesOrHangsAccusesNobody(t *testing.T) {
	longtest.Only(t)
	c := newCluster(t)
	roomy := enginetest.Config{Slots: 2, Context: 4096} // so that a long stream lasts for seconds
	serve, replay := enginetest.Start(t, roomy), enginetest.Start(t, roomy)
	c.Up(engineFlags(serve, replay, "--node-flag=gateway=--engine-timeout=4s", "--node-flag=gateway=--engine-restart-time=0s")...)
	ask(t, c, 2)

	interrupt(t, c, serve.Kill)
	wantError(t, harness.Post(c.Links[0], question(0, true)), http.StatusServiceUnavailable, "unavailable")
	waitInService(t, c, 0)

	// It comes back with other weights, and is not used.
	nudged := roomy
	nudged.Weights = enginetest.Nudged(t)
	serve.Restart(nudged)
	for _, gateway := range c.Nodes("gateway") {
		harness.Eventually(t, gateway.Name+" to check the engine", func() bool {
			log, _ := os.ReadFile(gateway.Log)
			return strings.Contains(string(log), "does not give the profile's known answers")
		})
	}
	wantError(t, harness.Post(c.Links[0], question(0, false)), http.StatusServiceUnavailable, "unavailable")

	serve.Restart(roomy)
	waitInService(t, c, 1)
	interrupt(t, c, func() { serve.Signal(syscall.SIGSTOP) })
	wantError(t, harness.Post(c.Links[0], question(0, false)), http.StatusServiceUnavailable, "unavailable")
	waitInService(t, c, 0)
	serve.Signal(syscall.SIGCONT)
	waitInService(t, c, 1)
	ask(t, c, 2)
	wantNobodyAccused(t, c)
}

func TestAGatewaySpreadsOverTheEnginesThatAreAlive(t *testing.T) {
	longtest.Only(t)
	c := newCluster(t)
	first, second, replay := enginetest.Start(t, recipe(2)), enginetest.Start(t, recipe(5)), enginetest.Start(t, recipe(2))
	c.Up(engineFlags(first, replay, "--engine="+name+"="+second.URL)...)
	waitInService(t, c, 2)

	// Unstreamed requests go on throughout. Since one engine is always alive, a request may fail only if it was under way
	// while the other was being killed. If it had not been begun, its client is told to try again.
	var answered, killing atomic.Int64 // killing is odd during a kill, and never has the same value twice
	var done atomic.Bool
	var clients sync.WaitGroup
	stop := func() { done.Store(true); clients.Wait() }
	defer stop()
	for range 3 {
		clients.Go(func() {
			for !done.Load() {
				before := killing.Load()
				answer := harness.Post(c.Links[0], question(int(answered.Add(1)), false))
				metAKill := before%2 == 1 || killing.Load() != before
				if !answer.Whole() && (!metAKill || answer.Status != http.StatusTooManyRequests) {
					t.Errorf("status %d, %s", answer.Status, answer.Response)
				}
			}
		})
	}
	tasks := func(s *enginetest.Server) int { return strings.Count(s.Log(), "processing task") }
	for _, victim := range []*enginetest.Server{first, second} {
		before := [2]int{tasks(first), tasks(second)}
		harness.Eventually(t, "both engines to be used", func() bool { return tasks(first) > before[0]+5 && tasks(second) > before[1]+5 })
		killing.Add(1)
		victim.Kill()
		killing.Add(1)
		waitInService(t, c, 1)
		target := answered.Load() + 10
		harness.Eventually(t, "answers from the other engine", func() bool { return answered.Load() > target })
		victim.Restart(recipe(3))
		waitInService(t, c, 2)
	}
	stop()
	wantNobodyAccused(t, c)
}

// All three checkers share one replay engine here, so they would all be wrong together.
func TestAReplayEngineThatChangesAccusesNobody(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	changes := map[string]func(*testing.T, *enginetest.Config){
		"weights": func(t *testing.T, c *enginetest.Config) { c.Weights = enginetest.Nudged(t) },
		"context": func(_ *testing.T, c *enginetest.Config) { c.Context = 2 * contextSize },
	}
	for what, change := range changes {
		t.Run(what, func(t *testing.T) {
			c := newCluster(t)
			serve, replay := enginetest.Start(t, recipe(2)), enginetest.Start(t, recipe(2))
			c.Up(engineFlags(serve, replay)...)
			ask(t, c, 2)
			c.WantClean()

			// While the replayers are paused, they cannot see their engine go away.
			var replayers []string
			for _, n := range c.Nodes("replayer") {
				replayers = append(replayers, n.Name)
			}
			c.Pause(replayers...)
			ask(t, c, 4)
			filling := strings.Replace(question(0, false), `river."}],"max_tokens":16`, strings.Repeat(" the", contextSize-80)+`"}],"ignore_eos":true,"max_tokens":200`, 1)
			if answer := harness.Post(c.Links[0], filling); !strings.Contains(string(answer.Response), fmt.Sprint(`"total_tokens":`, contextSize)) {
				t.Fatalf("an answer does not fill the context: %s", answer.Response)
			}
			changed := recipe(2)
			change(t, &changed)
			replay.Restart(changed)
			c.Resume(replayers...)
			for _, replayer := range replayers {
				harness.Eventually(t, replayer+" to abstain", func() bool {
					log, _ := os.ReadFile(c.Node(replayer).Log)
					return strings.Contains(string(log), "abstaining")
				})
			}
			replay.Restart(recipe(2))
			wantNobodyAccused(t, c)
		})
	}
}
