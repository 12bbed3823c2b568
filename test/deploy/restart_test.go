package deploy

import (
	"bytes"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tapseal/tapseal/internal/longtest"
	"github.com/tapseal/tapseal/test/harness"
)

const clients = 16

// traffic keeps sixteen requests under way, over all links, until it is stopped.
type traffic struct {
	stopping atomic.Bool
	clients  sync.WaitGroup

	mu      sync.Mutex
	answers []harness.Answer
	asked   []time.Time // when each of those was asked for
}

func startTraffic(t *testing.T, links []string) *traffic {
	tr := new(traffic)
	for client := range clients {
		tr.clients.Go(func() {
			for i := 0; !tr.stopping.Load(); i++ {
				asked := time.Now()
				answer := harness.Post(links[client%len(links)], harness.Request(fmt.Sprint(client, " asks ", i), 20+i%60, i%4 > 0))
				tr.mu.Lock()
				tr.answers, tr.asked = append(tr.answers, answer), append(tr.asked, asked)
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
	harness.Eventually(t, "traffic", func() bool { return count() >= before+clients })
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

// wantOnlyLateCuts stops the traffic of a link whose tap was told to stop at the given time, and returns its whole answers.
// The tap must have refused nothing for the first half of its drain, unless it had gone by then. It may have cut one
// answer for each client, with an error event, and only one that was asked for after that.
func (tr *traffic) wantOnlyLateCuts(t *testing.T, signalled, gone time.Time) (whole []harness.Answer) {
	t.Helper()
	const drain = 5 * time.Second
	late, cut := signalled.Add(drain/2), 0
	for i, answer := range tr.stop() {
		asked := tr.asked[i]
		switch {
		case answer.Whole():
			whole = append(whole, answer)
		case (answer.Status == 0 || answer.Status == 503) && (asked.After(late) || gone.Before(late.Add(time.Second))):
		case answer.Status == 200 && asked.After(late) && bytes.Contains(answer.Response, []byte(`"error"`)) && cut < clients:
			cut++
		default:
			t.Errorf("a request %v after the tap's signal got status %d and %q", asked.Sub(signalled), answer.Status, answer.Response)
		}
	}
	return whole
}

// Restarting the nodes one at a time, as an upgrade does, fails no request except on a link whose tap is away, and
// loses no commitment (P1, P7). The model is paced, so every restart happens in the middle of some streams.
func TestARollingRestartUnderLoadLosesNothing(t *testing.T) {
	longtest.Variant(t) // the soak restarts every role under load too
	t.Parallel()
	c := harness.Start(t, "--taps=2", "--pace=200")
	tr := startTraffic(t, c.Links)
	for _, n := range c.Nodes("replica", "vault", "gateway", "office", "checker", "replayer") {
		c.Stop(n.Name)
		c.Restart(n.Name)
		c.WaitReady(n.Name)
		tr.flow(t)
	}
	answers := tr.wantAllWhole(t)

	for i, tap := range c.Nodes("tap") {
		tr = startTraffic(t, c.Links[i:i+1])
		tr.flow(t)
		signalled := time.Now()
		c.Stop(tap.Name)
		gone := time.Now()
		c.Restart(tap.Name)
		c.WaitReady(tap.Name)
		tr.flow(t)
		answers = append(answers, tr.wantOnlyLateCuts(t, signalled, gone)...)
	}

	t.Logf("%d answers, %d challenges", len(answers), c.WantClean().Challenges)
	c.WantSealed(answers...)
	for _, finding := range c.Findings() {
		if finding.Kind != "outage" && finding.Kind != "unexplained-gap" {
			t.Errorf("finding: %v", finding)
		}
	}
}
