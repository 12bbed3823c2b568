package restarts

import (
	"bytes"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/test/bubble"
	"github.com/tapseal/tapseal/test/support/longtest"
)

var short = bubble.Request("Anyone there?", 5, false)

// twoSeconds returns the n-th of a load's requests, which streams for two seconds at a pace of 50.
func twoSeconds(n int) string { return bubble.Request(fmt.Sprint("Question ", n), 100, true) }

// startOneOfManyLinks declares 64 links and epochs of an hour, and runs only tap-0.
func startOneOfManyLinks(t *testing.T) *bubble.Cluster {
	c := bubble.New(t, "--taps=64", "--gateways=1", "--vaults=3", "--epoch=1h", "--deadline=10m", "--policy=silence=1s")
	c.Restart("replica", "vault", "gateway", "office", "checker", "replayer", "tap-0")
	c.WaitAnswer("tap-0", short)
	return c
}

// wantServesWithin returns an answer from tap-0, and fails the test if it was sent later than the limit.
func wantServesWithin(t *testing.T, c *bubble.Cluster, limit time.Duration) (a bubble.Answer) {
	t.Helper()
	served := bubble.Within(limit, func() bool {
		a = c.Post("tap-0", short)
		return a.Whole()
	})
	if !served {
		t.Fatalf("after %v, the link is still down: %v", limit, c.Ready("tap-0"))
	}
	return a
}

func TestALinkThatFlapsServesAsSoonAsItIsHealed(t *testing.T) {
	longtest.Only(t)
	bubble.Test(t, func(t *testing.T) {
		c := startOneOfManyLinks(t)
		for range 20 {
			heal := c.Partition([]string{"tap-0"}, []string{"replica"})
			time.Sleep(2 * time.Second)
			if err := c.Ready("tap-0"); err == nil || !strings.Contains(err.Error(), "no majority of replicas is answering") {
				t.Errorf("while it is cut off, the tap says: %v", err)
			}
			heal()
			wantServesWithin(t, c, 2*time.Second)
		}
		if opened := strings.Count(c.Log("tap-0"), "lane opened"); opened < 20 {
			t.Errorf("the tap opened only %d lanes", opened)
		}
	})
}

func TestATapThatKeepsCrashingServesEachTimeAndIsAudited(t *testing.T) {
	longtest.Only(t) // packages rules and replica test early seals too
	bubble.Test(t, func(t *testing.T) {
		c := startOneOfManyLinks(t)
		var answers []bubble.Answer
		for range wire.CrowdedLanes + 10 {
			c.Restart("tap-0")
			answers = append(answers, wantServesWithin(t, c, 2*time.Second))
		}
		first := c.WaitClosed(1)[0]
		if v := first.Verdicts(); first.Length >= time.Hour || v.Challenges == 0 || v.Match != v.Challenges {
			t.Errorf("the first epoch lasted %v, with the verdicts %+v", first.Length, v)
		}
		c.WantSealed(answers[:wire.CrowdedLanes-1]...)
	})
}

func TestATapSaysWhyTheReplicasRefuseIt(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := startOneOfManyLinks(t)
		says := func(reason string) func() bool {
			return func() bool { return strings.Contains(fmt.Sprint(c.Ready("tap-0")), reason) }
		}
		bubble.Eventually(t, "the tap to say that its lanes are rationed", func() bool {
			c.Restart("tap-0")
			return bubble.Within(500*time.Millisecond, says("one lane a second"))
		})
		c.WaitAnswer("tap-0", short)
		c.FillDisk("replica-0", "replica-1")
		bubble.Eventually(t, "the tap to say that its records are refused", says("the replicas answer, but"))
		c.Kill("replica")
		bubble.Eventually(t, "the tap to say that the replicas are gone", says("no majority of replicas is answering"))
		c.Restart("tap-0")
		bubble.Eventually(t, "the tap to say that it waits for them", says("waiting for a majority"))
	})
}

func TestATapsCleanRestartCostsItsLinkNoMoreThanACrash(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, "--vaults=3", "--pace=50", "--epoch=5s")
		cost := func(end func(...string)) (failed bubble.History, signalled time.Time) {
			// Most requests are short. If all were as long as the drain, refusing would cost as many as cutting does.
			stop := c.StartLoad(bubble.Load{Rate: 20, Body: func(n int) string {
				if n%4 == 0 {
					return twoSeconds(n)
				}
				return short
			}})
			time.Sleep(3 * time.Second)
			signalled = time.Now()
			end("tap-0")
			c.Restart("tap-0")
			time.Sleep(2 * time.Second)
			return stop().Failed(), signalled
		}
		crash, _ := cost(c.Kill)
		clean, signalled := cost(c.Stop)
		t.Logf("a crash failed %d requests, and a clean restart %d", len(crash), len(clean))
		if len(clean) > len(crash)+2 { // where the restart falls can make a difference of one request of each kind
			t.Error("the clean restart failed more")
		}
		for _, a := range clean {
			if a.Sent.Before(signalled) || a.Status == 200 && !bytes.Contains(a.Response, []byte(`"error"`)) {
				t.Errorf("a request %v after the signal got status %d and %q", a.Sent.Sub(signalled), a.Status, a.Response)
			}
		}
		c.WantClean()
	})
}

func TestRequestsOnALostGatewayEndWithinSeconds(t *testing.T) {
	for name, fault := range map[string]func(c *bubble.Cluster, gateway string){
		"paused":             func(c *bubble.Cluster, gateway string) { c.Pause(gateway) },
		"cut off":            func(c *bubble.Cluster, gateway string) { c.Isolate(gateway) },
		"unheard by the tap": func(c *bubble.Cluster, gateway string) { c.Cut(gateway, "tap-0") },
	} {
		t.Run(name, func(t *testing.T) {
			if name != "paused" {
				longtest.Only(t)
			}
			bubble.Test(t, func(t *testing.T) {
				c := bubble.Start(t, "--vaults=3", "--pace=50", "--epoch=2s")
				gateway := c.Node("tap-0").Gateways[0]
				stop := c.StartLoad(bubble.Load{Rate: 5, Body: twoSeconds})
				time.Sleep(3 * time.Second)
				lost := time.Now()
				fault(c, gateway)
				const limit = link.SilenceLimit + 500*time.Millisecond
				time.Sleep(limit)
				moved := c.Metric("tap-0", "tap_resumed_total")
				time.Sleep(8*time.Second - limit)
				c.Heal()
				c.Resume(gateway)
				history := stop()
				if all := c.Metric("tap-0", "tap_resumed_total"); moved == 0 || all != moved {
					t.Errorf("%v requests left the gateway in time, and %v in all", moved, all)
				}
				if failed := len(history.Failed()); failed > 0 {
					t.Errorf("%d requests failed", failed)
				}
				for _, a := range history.Whole() { // One that moved takes its two seconds again.
					if late := a.Ended.Sub(lost); a.Sent.Before(lost) && late > limit+2500*time.Millisecond {
						t.Errorf("a request ended %v after the fault", late)
					}
				}
				c.WantClean()
				c.WantSealed(history.Whole()...)
				for _, f := range c.Findings() {
					t.Errorf("finding: %v", f.Cause)
				}
			})
		})
	}
}

// A gateway that waits for its vaults is alive, so its tap must keep its streams.
func TestAStreamOutlastsAPauseOfTooManyVaults(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, "--pace=50")
		answered := make(chan bubble.Answer, 1)
		go func() { answered <- c.Post("tap-0", twoSeconds(0)) }()
		time.Sleep(time.Second)
		c.Pause("vault-0", "vault-4", "vault-8")
		time.Sleep(link.SilenceLimit + time.Second)
		c.Resume("vault-0", "vault-4", "vault-8")
		if a := <-answered; !a.Whole() {
			t.Errorf("the stream got status %d, and ended with %q", a.Status, a.Response[max(0, len(a.Response)-200):])
		}
	})
}

// A tap that has just opened its lane needs a moment to reach its gateways. That moment is not the operator's, but a longer
// wait for them is.
func TestATapChargesTheOperatorOnlyOnceItHasHadTimeToReachAGateway(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, "--vaults=3")
		chargedAfter := func(wait time.Duration) uint64 {
			heal := c.Partition([]string{"tap-0"}, []string{"gateway"})
			c.Restart("tap-0")
			stop := c.StartLoad(bubble.Load{Rate: 20})
			time.Sleep(wait)
			heal()
			c.WaitReady("tap-0")
			stop()
			c.Chat(4)
			c.WantClean()
			return c.Standing().Claims.Answers.TurnedAway.Operator
		}
		if n := chargedAfter(500 * time.Millisecond); n != 0 {
			t.Errorf("the operator was charged for %d requests while its tap was connecting", n)
		}
		if n := chargedAfter(4 * time.Second); n < 20 {
			t.Errorf("the operator was charged for only %d requests in four seconds without a gateway", n)
		}
	})
}
