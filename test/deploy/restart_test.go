package deploy

import (
	"bytes"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/sleep"
	"github.com/tapseal/tapseal/test/bubble"
	"github.com/tapseal/tapseal/test/harness"
	"github.com/tapseal/tapseal/test/support/longtest"
)

const clients = 16

// traffic keeps sixteen requests under way until it is stopped.
type traffic struct {
	stopping atomic.Bool
	clients  sync.WaitGroup

	mu      sync.Mutex
	answers []harness.Answer
	asked   []time.Time // when each of those was asked for
}

// A route sends one client's request to some link.
type route func(client int, body string) harness.Answer

// direct gives each client one of the links for good.
func direct(post func(link, body string) harness.Answer, links ...string) route {
	return func(client int, body string) harness.Answer { return post(links[client%len(links)], body) }
}

// balancerPeriod is how often a load balancer asks for /readyz. A tap must linger for longer.
const (
	balancerPeriod = time.Second
	linger         = "--node-flag=tap=--linger=2s"
)

// balanced imitates a load balancer that never repeats a request. It takes turns among the links that were ready when it
// last asked, or if none was, among those that it used before.
func balanced(t *testing.T, post func(link, body string) harness.Answer, ready func(link string) bool, links ...string) route {
	var using atomic.Pointer[[]string]
	using.Store(&links)
	var checking sync.WaitGroup
	checking.Go(func() {
		for sleep.For(t.Context(), balancerPeriod) {
			if up := slices.DeleteFunc(slices.Clone(links), func(link string) bool { return !ready(link) }); len(up) > 0 {
				using.Store(&up)
			}
		}
	})
	t.Cleanup(checking.Wait)
	var turn atomic.Int64
	return func(_ int, body string) harness.Answer {
		up := *using.Load()
		return post(up[int(turn.Add(1))%len(up)], body)
	}
}

// poster returns the function with which a route posts to a cluster on the fake clock.
func poster(c *bubble.Cluster) func(link, body string) harness.Answer {
	return func(link, body string) harness.Answer { return c.Post(link, body).Answer }
}

// wantSealed is c.WantSealed for the answers of traffic.
func wantSealed(c *bubble.Cluster, answers []harness.Answer) {
	var history bubble.History
	for _, a := range answers {
		history = append(history, bubble.Answer{Answer: a})
	}
	c.WantSealed(history...)
}

func startTraffic(t *testing.T, send route) *traffic {
	tr := new(traffic)
	for client := range clients {
		tr.clients.Go(func() {
			for i := 0; !tr.stopping.Load(); i++ {
				asked := time.Now()
				answer := send(client, harness.Request(fmt.Sprint(client, " asks ", i), 20+i%60, i%4 > 0))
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

// wantOnlyOutages fails the test if there is a finding of anything but the gap that a tap's restart leaves.
func wantOnlyOutages(t *testing.T, c *bubble.Cluster) {
	t.Helper()
	for _, f := range c.Findings() {
		if f.Kind() != "outage" && f.Kind() != "unexplained-gap" {
			t.Errorf("%s: %s", f.Key(), f.Detail())
		}
	}
}

// restartInTurn restarts nodes one at a time, each as soon as the one before is ready and meanwhile has returned.
func restartInTurn(c *bubble.Cluster, meanwhile func(), who ...string) {
	for _, name := range c.Names(who...) {
		c.Stop(name)
		c.Restart(name)
		c.WaitReady(name)
		meanwhile()
	}
}

// Restarting the nodes one at a time, as an upgrade does, fails no request of clients behind a load balancer, and loses no
// commitment (P1, P7). The model is paced, so every restart happens in the middle of some streams.
func TestARollingRestartUnderLoadLosesNothing(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, "--taps=2", "--pace=200", linger, longtest.Pick("--vaults=5", "--vaults=9"))
		tr := startTraffic(t, direct(poster(c), c.Names("tap")...)) // so that no other restart can hide behind the balancer
		restartInTurn(c, func() { tr.flow(t) }, longtest.Pick(
			[]string{"replica-0", "vault-0", "gateway"},
			[]string{"replica", "vault", "gateway", "office", "checker", "replayer"})...)
		answers := tr.wantAllWhole(t)

		tr = startTraffic(t, balanced(t, poster(c), func(tap string) bool { return c.Ready(tap) == nil }, c.Names("tap")...))
		tr.flow(t)
		restartInTurn(c, func() { tr.flow(t) }, "tap")
		answers = append(answers, tr.wantAllWhole(t)...)
		t.Logf("%d answers, %d challenges", len(answers), c.WantClean().Challenges)
		wantSealed(c, answers)
		wantOnlyOutages(t, c)
	})
}

// A quiet tap is idle when it is told to stop. It must not go before the load balancer has noticed.
func TestQuietTapsBehindALoadBalancerRestartWithNoFailedRequest(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, "--taps=2", "--vaults=3", "--samples=4", linger)
		send := balanced(t, poster(c), func(tap string) bool { return c.Ready(tap) == nil }, c.Names("tap")...)
		tr := startTraffic(t, func(client int, body string) harness.Answer {
			time.Sleep(time.Second + time.Duration(client)*100*time.Millisecond)
			return send(client, body)
		})
		tr.flow(t)
		for _, tap := range c.Names("tap") {
			c.Stop(tap)
			time.Sleep(balancerPeriod) // as a supervisor waits
			c.Restart(tap)
			c.WaitReady(tap)
		}
		answers := tr.wantAllWhole(t)
		c.WantClean()
		wantSealed(c, answers)
	})
}

// Clients that stay with one link get its service for as long as its tap can give it.
func TestWithNoLoadBalancerARestartingTapCutsOnlyItsLastAnswers(t *testing.T) {
	longtest.Only(t) // test/restarts compares a restart with a crash
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, "--taps=2", "--pace=200")
		var answers []harness.Answer
		for _, tap := range c.Names("tap") {
			tr := startTraffic(t, direct(poster(c), tap))
			tr.flow(t)
			signalled := time.Now()
			c.Stop(tap)
			gone := time.Now()
			c.Restart(tap)
			c.WaitReady(tap)
			tr.flow(t)
			answers = append(answers, tr.wantOnlyLateCuts(t, signalled, gone)...)
		}
		c.WantClean()
		wantSealed(c, answers)
		wantOnlyOutages(t, c)
	})
}

// A busy gateway drains for long enough that the tap finds the other one meanwhile. An idle one is gone at once, so here
// all depends on the other's /readyz.
func TestAQuietLinkServesWhileItsGatewaysAreRestartedInTurn(t *testing.T) {
	longtest.Only(t)
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, "--vaults=3")
		for i := range 6 {
			name := fmt.Sprint("gateway-", i%2)
			c.Stop(name)
			c.Chat(1)
			time.Sleep(time.Second) // so that the tap's attempts to connect slow down, as in a real restart
			c.Restart(name)
			c.WaitReady(name)
		}
	})
}
