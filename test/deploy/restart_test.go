package deploy

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tapseal/tapseal/internal/longtest"
	"github.com/tapseal/tapseal/test/harness"
)

// traffic keeps sixteen requests under way, over all links, until it is stopped.
type traffic struct {
	stopping atomic.Bool
	clients  sync.WaitGroup

	mu      sync.Mutex
	answers []harness.Answer
}

func startTraffic(t *testing.T, links []string) *traffic {
	tr := new(traffic)
	for client := range 16 {
		tr.clients.Go(func() {
			for i := 0; !tr.stopping.Load(); i++ {
				answer := harness.Post(links[client%len(links)], harness.Request(fmt.Sprint(client, " asks ", i), 20+i%60, i%4 > 0))
				tr.mu.Lock()
				tr.answers = append(tr.answers, answer)
				tr.mu.Unlock()
				if !answer.Whole() {
					time.Sleep(10 * time.Millisecond)
				}
			}
		})
	}
	t.Cleanup(func() { tr.stop() })
	return tr
}

// flow waits for sixteen more responses, as many as there are clients.
func (tr *traffic) flow(t *testing.T) {
	t.Helper()
	count := func() int {
		tr.mu.Lock()
		defer tr.mu.Unlock()
		return len(tr.answers)
	}
	before := count()
	harness.Eventually(t, "traffic", func() bool { return count() >= before+16 })
}

func (tr *traffic) stop() []harness.Answer {
	tr.stopping.Store(true)
	tr.clients.Wait()
	return tr.answers
}

// wantAllWhole stops the traffic, fails the test if any request failed, and returns the answers.
func (tr *traffic) wantAllWhole(t *testing.T) []harness.Answer {
	t.Helper()
	answers := tr.stop()
	if failed := slices.DeleteFunc(slices.Clone(answers), harness.Answer.Whole); len(failed) > 0 {
		t.Errorf("%d of %d requests failed, the first with status %d and %q", len(failed), len(answers), failed[0].Status, failed[0].Response)
	}
	return slices.DeleteFunc(answers, func(a harness.Answer) bool { return !a.Whole() })
}

// Restarting the nodes one at a time, as an upgrade does, fails no request except on a link whose tap is away, and
// loses no commitment (P1, P7). The model is paced, so every restart happens in the middle of some streams.
func TestARollingRestartUnderLoadLosesNothing(t *testing.T) {
	longtest.Variant(t) // the soak restarts every role under load too
	t.Parallel()
	c := harness.Start(t, "--taps=2", "--pace=200")
	roll := func(tr *traffic, roles ...string) {
		for _, n := range c.Nodes(roles...) {
			c.Stop(n.Name)
			c.Restart(n.Name)
			c.WaitReady(n.Name)
			tr.flow(t)
		}
	}

	tr := startTraffic(t, c.Links)
	roll(tr, "replica", "vault", "gateway", "office", "checker", "replayer")
	answers := tr.wantAllWhole(t)

	// A link serves nothing while its tap is away, but no answer that began is aborted.
	tr = startTraffic(t, c.Links)
	roll(tr, "tap")
	for _, answer := range tr.stop() {
		if answer.Whole() {
			answers = append(answers, answer)
		} else if answer.Status != 0 && answer.Status != 503 {
			t.Errorf("a tap's restart gave status %d and %q", answer.Status, answer.Response)
		}
	}

	t.Logf("%d answers, %d challenges", len(answers), c.WantClean().Challenges)
	c.WantSealed(answers...)
	for _, finding := range c.Findings() {
		if finding.Kind != "outage" && finding.Kind != "unexplained-gap" {
			t.Errorf("finding: %v", finding)
		}
	}
}
