package link

import (
	"testing"
	"time"

	"github.com/tapseal/tapseal/test/bubble"
	"github.com/tapseal/tapseal/test/support/longtest"
)

// Work takes no time on the fake clock, so this finds only a wait for the frozen tap. Its answers fill its connection.
func TestNoOtherLinkWaitsForAFrozenTapOnTheSameGateway(t *testing.T) {
	longtest.Only(t)
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, "--taps=2", "--gateways=1", "--vaults=3", "--epoch=4s", "--samples=4", "--pace=2000")
		c.Chat(2)
		stop := c.StartLoad(bubble.Load{To: []string{"tap-1"}, Rate: 50})
		stopLarge := c.StartLoad(bubble.Load{To: []string{"tap-0"}, Rate: 20, Timeout: 5 * time.Second,
			Body: func(int) string {
				return `{"model":"nano","messages":[{"role":"user","content":"hi"}],"max_tokens":4000,` +
					`"ignore_eos":true,"stream":true,"logprobs":true,"top_logprobs":20}`
			}})
		time.Sleep(time.Second)
		c.Pause("tap-0")
		time.Sleep(20 * time.Second)
		stopLarge()
		wantNoWait(t, stop())
	})
}

// The vaults and gateways hear of the ledger through taps, so each of those is frozen in turn, across a seal and its audit.
func TestNoOtherLinkWaitsWhileAFrozenTapIsFencedAndAudited(t *testing.T) {
	if longtest.Race() && testing.Short() {
		longtest.Only(t)
	}
	for frozen, other := range map[string]string{"tap-0": "tap-1", "tap-1": "tap-0"} {
		t.Run(frozen, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				c := bubble.Start(t, "--taps=2", "--gateways=2", "--https", "--epoch=4s", "--samples=8")
				c.Chat(4)
				c.SlowDisk(2*time.Millisecond, "replica", "vault")
				defer c.StartLoad(bubble.Load{To: []string{frozen}, Rate: 50, Timeout: time.Second})()
				stop := c.StartLoad(bubble.Load{To: []string{other}})
				time.Sleep(time.Second + 3*time.Millisecond) // so that a request is under way
				c.Pause(frozen)
				c.WaitClosed(c.Progress().Sealed + 2)
				wantNoWait(t, stop())
			})
		})
	}
}

func wantNoWait(t *testing.T, answers bubble.History) {
	var slowest time.Duration
	for _, a := range answers {
		slowest = max(slowest, a.Ended.Sub(a.Sent))
		if !a.Whole() {
			t.Errorf("a request got status %d", a.Status)
		}
	}
	t.Log("the slowest answer took", slowest)
	if slowest > 100*time.Millisecond {
		t.Error("the other link waited")
	}
}

func TestAGatewayThatIsMostlyFrozenSetsNoTail(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, "--taps=1", "--gateways=2", "--vaults=3", "--epoch=1h", "--policy=probe=1000h")
		c.Chat(1)
		stop := c.StartLoad(bubble.Load{Rate: 200, Body: func(int) string { return bubble.Request("hi", 1, true) }})
		time.Sleep(500 * time.Millisecond)
		for range 30 {
			c.Pause("gateway-0")
			time.Sleep(90 * time.Millisecond)
			c.Resume("gateway-0")
			time.Sleep(10 * time.Millisecond)
		}
		answers, slow := stop(), 0
		for _, a := range answers {
			if !a.Whole() || a.Ended.Sub(a.Sent) > 30*time.Millisecond {
				slow++
			}
		}
		if slow > 20 {
			t.Errorf("%d of %d answers waited for the gateway", slow, len(answers))
		}
	})
}
