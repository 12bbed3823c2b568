package standing

import (
	"strings"
	"testing"
	"time"

	"github.com/tapseal/tapseal/standing"
	"github.com/tapseal/tapseal/test/bubble"
)

// An operator could serve its customers elsewhere, and answer only the probes through its taps. So matching
// verdicts on probes alone must leave the standing unconfirmed (P10), until there is other traffic.
func TestProbesAloneConfirmNothing(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, "--taps=2")
		wantUnconfirmed := func(when string) {
			t.Helper()
			first := c.WantClean().Epoch
			for epoch := first; epoch < first+2; epoch++ {
				if o := overviewThrough(t, c, epoch); o.Overall != standing.ComplianceUnconfirmed || o.Claims.Answers.State != standing.Unconfirmed {
					t.Fatalf("%s, the console says %s: %s", when, o.Overall, o.Because)
				}
				if answers := c.Standing().Claims.Answers; answers.State != standing.Unconfirmed || !strings.Contains(answers.Because, "probes") {
					t.Fatalf("%s, the answers are %+v", when, answers)
				}
			}
		}
		bubble.Eventually(t, "ten probes to be judged", func() bool { return c.Settle().Exchanges >= 10 })
		wantUnconfirmed("with no customer")

		// A checker that crashes has sent probes that it never reported. They must not pass for customers.
		c.Restart("checker-0", "checker-1", "checker-2", "tap-1")
		c.WaitReady("checker-0", "checker-1", "checker-2", "tap-1")
		wantUnconfirmed("after the checkers crashed")

		c.StartReferenceLoad(referenceLoad(50))
		waitStanding(t, c, standing.ComplianceAnswersOnly)
	})
}

// The operator has no customers on its link, and sends a few dozen requests of its own. Nothing tells those from a
// customer's, so the claim holds, and must say how little it is about.
func TestAFewRequestsConfirmTheAnswersOnlyForTheirAmount(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, "--vaults=3", "--samples=5")
		c.Chat(40)
		c.WantClean()
		answers := c.Standing().Claims.Answers
		var recorded uint64 // with the checkers' probes
		for _, e := range c.Epochs() {
			if e.Epoch <= answers.Through {
				recorded += e.Totals.Exchanges
			}
		}
		if answers.State != standing.Holds || answers.Requests < 40 || answers.Requests != recorded {
			t.Errorf("%d requests were recorded, and the claim is %+v", recorded, answers)
		}
	})
}

func TestClientsThatKeepALinkAtItsQuotaLeaveCoverageHolding(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, "--vaults=3", "--epoch=5s", "--samples=2", "--policy=probe=500ms",
			"--policy=volume_requests=10", "--policy=volume_bytes=1000000", "--policy=max_samples=2")
		stop := c.StartLoad(bubble.Load{Rate: 50})
		defer stop()
		for range 25 {
			time.Sleep(2 * time.Second)
			if coverage := c.Standing().Claims.Coverage; strings.Contains(coverage.Because, "Probes failed") {
				t.Fatal(coverage.Because)
			}
		}
		if coverage := c.Standing().Claims.Coverage; coverage.State != standing.Holds {
			t.Error(coverage.Because)
		}
	})
}

// The answer is not streamed, so it comes in one piece, which is larger than all that the link may carry in an epoch.
func TestOneAnswerThatIsLargerThanTheQuotaLeavesTheAnswersHolding(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, "--vaults=3", "--epoch=5s", "--samples=2", "--policy=volume_requests=1000",
			"--policy=volume_bytes=2000", "--policy=max_samples=2", "--policy=probe=1m")
		c.WaitAnswer("tap-0", bubble.Request("Hello", 1000, false))
		for range 12 { // One answer is too few to pass for a customer's.
			c.WaitAnswer("tap-0", bubble.Request("Hello", 5, false))
		}
		c.WantClean()
		if answers := c.Standing().Claims.Answers; answers.State != standing.Holds {
			t.Error(answers.Because)
		}
	})
}
