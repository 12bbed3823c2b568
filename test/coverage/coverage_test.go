package coverage

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/standing"
	"github.com/tapseal/tapseal/test/bubble"
	"github.com/tapseal/tapseal/test/support/longtest"
)

// waitCoverage waits until the coverage claim has the given state, with a reason that contains the given words.
func waitCoverage(t *testing.T, c *bubble.Cluster, state standing.ClaimState, because string) (claim standing.CoverageClaim) {
	t.Helper()
	defer func() { t.Logf("coverage is %+v", claim.Claim) }()
	bubble.Eventually(t, fmt.Sprintf("coverage to be %s (%q)", state, because), func() bool {
		claim = c.Standing().Claims.Coverage
		return claim.State == state && strings.Contains(claim.Because, because)
	})
	return claim
}

// waitHoldingLately waits until the coverage claim holds for the last two seconds.
func waitHoldingLately(t *testing.T, c *bubble.Cluster) {
	t.Helper()
	bubble.Eventually(t, "coverage to hold for the last two seconds", func() bool {
		return c.StandingBetween(time.Now().Add(-2*time.Second), time.Time{}).Claims.Coverage.State == standing.Holds
	})
}

// waitFinding waits for a finding of the given kind.
func waitFinding(t *testing.T, c *bubble.Cluster, kind string) {
	t.Helper()
	bubble.Eventually(t, "a finding of the kind "+kind, func() bool {
		return slices.ContainsFunc(c.Findings(), func(f *evidence.Finding) bool { return f.Kind() == kind })
	})
}

// longestGap returns the longest gap of a kind on the first link's timeline, given the console's /api/v1/overview.
func longestGap(body, kind string) (longest time.Duration) {
	var overview struct {
		Links []struct {
			Gaps []struct {
				Kind     string
				From, To time.Time
			}
		}
	}
	if json.Unmarshal([]byte(body), &overview) != nil || len(overview.Links) == 0 {
		return 0
	}
	for _, g := range overview.Links[0].Gaps {
		if g.Kind == kind {
			longest = max(longest, g.To.Sub(g.From))
		}
	}
	return longest
}

// outageLength is just over what the default policy tolerates.
const outageLength = 11 * time.Second

// wantRealLength checks the unrecorded seconds before and after an outage that began at the given time.
func wantRealLength(t *testing.T, before, after float64, began time.Time) {
	t.Helper()
	// The replicas write what they have watched once a second, so a crash loses up to a second more than the
	// outage. The first reading may lag by as much.
	most := time.Since(began) + 5*time.Second
	if added := after - before; after < outageLength.Seconds() || added > most.Seconds() {
		t.Errorf("an outage of between %v and %v added %.1f s", outageLength, most, added)
	}
}

// wantOutageShown checks that an outage of the inspection shows in the coverage claim at its real length (P10),
// and is not held against the operator (P7). Ledger time stops during such an outage, so the claim cannot rely on
// it. stop begins the outage, and returns the nodes that must be restarted to end it.
func wantOutageShown(t *testing.T, stop func(*bubble.Cluster) []string) {
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, "--replicas=3")
		before := waitCoverage(t, c, standing.Holds, "").UnrecordedSeconds
		began := time.Now()
		stopped := stop(c)
		time.Sleep(outageLength)
		c.Restart(stopped...)
		c.WaitReady("replica")
		c.WaitAnswer("tap-0", bubble.Request("Are you back?", 5, false))
		c.WantClean()

		after := waitCoverage(t, c, standing.Unconfirmed, "The inspection itself was down for").UnrecordedSeconds
		wantRealLength(t, before, after, began)
		bubble.Eventually(t, "the console to show the outage", func() bool {
			return longestGap(c.Page("/api/v1/overview"), "inspection-down") >= outageLength
		})
		for _, f := range c.Findings() {
			if f.Kind() == "budget" || f.Kind() == "concealment" {
				t.Errorf("an outage of the inspection was held against the operator: %s", f.Detail())
			}
		}
		waitHoldingLately(t, c)
	})
}

func TestAStoppedClusterShowsAtItsRealLength(t *testing.T) {
	wantOutageShown(t, func(c *bubble.Cluster) []string {
		c.Stop("tap") // first, as "tapseal up" does
		c.Stop(c.Names()...)
		return c.Names()
	})
}

func TestALostMajorityShowsAtItsRealLength(t *testing.T) {
	longtest.Only(t)
	wantOutageShown(t, func(c *bubble.Cluster) []string {
		majority := []string{"replica-0", "replica-2"}
		c.Kill(majority...)
		return majority
	})
}

// A tap that comes back does not erase the time in which it was not recording (P10). The test keeps a tap dead
// until its gaps exceed the budget, and then compares the claim for the last two seconds with the claim for all
// time.
func TestALinkThatWasOverItsBudgetStaysUnconfirmedOnceItIsBack(t *testing.T) {
	longtest.Only(t) // package standing tests this rule
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, "--policy=gap_budget=4s", "--policy=silence=2s")
		c.Chat(20)
		c.Kill("tap-0")
		killed := time.Now()
		waitCoverage(t, c, standing.Unconfirmed, "heard from tap-0")
		waitFinding(t, c, "budget")
		gap := time.Since(killed)
		c.Restart("tap-0")
		waitFinding(t, c, "outage")
		c.WaitAnswer("tap-0", bubble.Request("Are you back?", 5, false))
		c.Chat(100)
		c.WantClean()

		// The claim holds for the last two seconds, so the link is back. It must not hold for all time.
		waitHoldingLately(t, c)
		s := c.Standing()
		if coverage := s.Claims.Coverage; s.Overall != standing.ComplianceUnconfirmed || coverage.State != standing.Unconfirmed ||
			!strings.Contains(coverage.Because, "budget") || coverage.UnrecordedSeconds < gap.Seconds()-1 {
			t.Errorf("after a gap of %v, the standing is %+v", gap, s)
		}
	})
}

// Ordinary crashes must not spoil the coverage claim (P7). Serving without the tap must violate it (P8), and the
// violation must remain after the tap is back.
func TestOccasionalCrashesLeaveCoverageHoldingButABypassViolatesIt(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, "--taps=2")
		waitCoverage(t, c, standing.Holds, "")
		for _, name := range []string{"tap-0", "replica-1", "checker-2"} {
			c.Restart(name)
			c.WaitReady(name)
		}
		waitFinding(t, c, "outage")
		waitCoverage(t, c, standing.Holds, "")

		stop := c.ServeBare("tap-1")
		waitCoverage(t, c, standing.Violated, "tap-1")
		stop()
		c.Restart("tap-1")
		c.WaitReady("tap-1")
		if s := c.Standing(); s.Overall != standing.NotCompliant || s.Claims.Coverage.State != standing.Violated {
			t.Errorf("once the tap is back, the standing is %+v", s)
		}
	})
}

// One replica has long been down, and two others then lose their disks. So only one has the latest ledger time.
func TestLedgerTimeDoesNotGoBackWhenOnlyOneReplicaHasIt(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, "--replicas=4", "--vaults=3", "--epoch=5s", "--samples=5")
		c.Kill("replica-3")
		time.Sleep(30 * time.Second)
		before := c.Metric("replica-2", "replica_ledger_time_seconds")
		c.Kill("replica-0", "replica-1", "replica-2")
		c.Wipe("replica-0", "replica-1")
		time.Sleep(outageLength)
		c.Restart("replica")
		c.WaitReady("replica")
		time.Sleep(5 * time.Second)
		for _, name := range c.Names("replica") {
			if now := c.Metric(name, "replica_ledger_time_seconds"); now <= before {
				t.Errorf("ledger time was %v s, and is now %v s on %s", before, now, name)
			}
		}
		if got := c.Standing().Claims.Coverage; !strings.Contains(got.Because, "The inspection itself was down for") || got.UnrecordedSeconds > 30 {
			t.Errorf("coverage is %s, with %v s unrecorded: %s", got.State, got.UnrecordedSeconds, got.Because)
		}
	})
}
