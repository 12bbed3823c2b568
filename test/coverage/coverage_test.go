package coverage

import (
	"encoding/json"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tapseal/tapseal/internal/longtest"
	"github.com/tapseal/tapseal/test/harness"
)

// waitCoverage waits until "tapseal standing" gives the coverage claim the given state, with a reason that
// contains the given words.
func waitCoverage(t *testing.T, c *harness.Cluster, state, because string, flags ...string) (s harness.Standing) {
	t.Helper()
	defer func() { t.Logf("coverage is %+v", s.Claims.Coverage) }()
	harness.Eventually(t, fmt.Sprintf("coverage to be %s (%q)", state, because), func() bool {
		s = c.Standing(flags...)
		return s.Claims.Coverage.State == state && strings.Contains(s.Claims.Coverage.Because, because)
	})
	return s
}

// waitFinding waits for a finding of the given kind, and returns the first.
func waitFinding(t *testing.T, c *harness.Cluster, kind string) (found harness.Finding) {
	t.Helper()
	harness.Eventually(t, "a finding of the kind "+kind, func() bool {
		findings := c.Findings()
		i := slices.IndexFunc(findings, func(f harness.Finding) bool { return f.Kind == kind })
		if i >= 0 {
			found = findings[i]
		}
		return i >= 0
	})
	return found
}

// longestGap returns the longest gap of a kind on the console's timeline of the first link.
func longestGap(c *harness.Cluster, kind string) (longest time.Duration) {
	_, body := harness.Get(c.Console + "/api/v1/overview")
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

// An outage is a way to stop the inspection for a time.
type outage func(c *harness.Cluster, length time.Duration)

func stopEverything(c *harness.Cluster, length time.Duration) {
	c.Down()
	time.Sleep(length)
	c.Up()
}

func killAMajority(c *harness.Cluster, length time.Duration) {
	c.Kill("replica-0", "replica-2")
	time.Sleep(length)
	c.Restart("replica-0", "replica-2")
}

func pauseEverything(c *harness.Cluster, length time.Duration) {
	var names []string
	for _, n := range c.Nodes() {
		names = append(names, n.Name)
	}
	c.Pause(names...)
	time.Sleep(length)
	c.Resume(names...)
}

// wantOutageShown checks that an outage of the inspection shows in the coverage claim at its real length (P10),
// and is not held against the operator (P7). Ledger time stops during such an outage, so the claim cannot rely on
// it.
func wantOutageShown(t *testing.T, stop outage) {
	const length = 11 * time.Second // just over what the default policy tolerates
	c := harness.Start(t, "--replicas=3")
	before := waitCoverage(t, c, "holds", "").Claims.Coverage.UnrecordedSeconds
	began := time.Now()
	stop(c, length)
	c.WaitReady("replica-0", "replica-1", "replica-2")
	harness.WaitAnswer(t, c.Links[0], harness.Request("Are you back?", 5, false))
	c.WantClean()

	coverage := waitCoverage(t, c, "unconfirmed", "The inspection itself was down for").Claims.Coverage
	// The replicas write what they have watched once a second, so a crash loses up to a second more than the
	// outage. The first reading may lag by as much.
	most := time.Since(began) + 5*time.Second
	if added := coverage.UnrecordedSeconds - before; coverage.UnrecordedSeconds < length.Seconds() || added > most.Seconds() {
		t.Errorf("an outage of between %v and %v added %.1f s", length, most, added)
	}
	harness.Eventually(t, "the console to show the outage", func() bool { return longestGap(c, "inspection-down") >= length })
	for _, f := range c.Findings() {
		if f.Kind == "budget" || f.Kind == "concealment" {
			t.Errorf("an outage of the inspection was held against the operator: %+v", f)
		}
	}
	waitCoverage(t, c, "holds", "", "--last=2s")
}

func TestAStoppedClusterShowsAtItsRealLength(t *testing.T) {
	longtest.Variant(t) // the soak checks the length of its outages too
	t.Parallel()
	wantOutageShown(t, stopEverything)
}

func TestALostMajorityOrAPausedClusterShowsAtItsRealLength(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	for name, stop := range map[string]outage{"majority": killAMajority, "paused": pauseEverything} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			wantOutageShown(t, stop)
		})
	}
}

// A tap that comes back does not erase the time in which it was not recording (P10). The test keeps a tap dead
// until its gaps exceed the budget, and then compares the claim for the last two seconds with the claim for all
// time.
func TestALinkThatWasOverItsBudgetStaysUnconfirmedOnceItIsBack(t *testing.T) {
	longtest.Variant(t) // package audit tests this rule
	t.Parallel()
	c := harness.Start(t, "--policy=gap_budget=4s", "--policy=silence=2s")
	c.Chat(20)
	c.Kill("tap-0")
	killed := time.Now()
	waitCoverage(t, c, "unconfirmed", "heard from tap-0")
	waitFinding(t, c, "budget")
	gap := time.Since(killed)
	c.Restart("tap-0")
	waitFinding(t, c, "outage")
	harness.WaitAnswer(t, c.Links[0], harness.Request("Are you back?", 5, false))
	c.Chat(100)
	c.WantClean()

	// The claim holds for the last two seconds, so the link is back. It must not hold for all time.
	waitCoverage(t, c, "holds", "", "--last=2s")
	s := c.Standing()
	if coverage := s.Claims.Coverage; s.Standing != "unconfirmed" || coverage.State != "unconfirmed" || !strings.Contains(coverage.Because, "budget") || coverage.UnrecordedSeconds < gap.Seconds()-1 {
		t.Errorf("after a gap of %v, the standing is %+v", gap, s)
	}
}

// Ordinary crashes must not spoil the coverage claim (P7). Serving without the tap must violate it (P8), and the
// violation must remain after the tap is back.
func TestOccasionalCrashesLeaveCoverageHoldingButABypassViolatesIt(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, "--taps=2")
	waitCoverage(t, c, "holds", "")
	for _, name := range []string{"tap-0", "replica-1", "checker-2"} {
		c.Restart(name)
		c.WaitReady(name)
	}
	waitFinding(t, c, "outage")
	waitCoverage(t, c, "holds", "")

	c.RestartWith("tap-1", "--bare")
	waitCoverage(t, c, "violated", "tap-1")
	c.Restart("tap-1")
	c.WaitReady("tap-1")
	if s := c.Standing(); s.Standing != "not-compliant" || s.Claims.Coverage.State != "violated" {
		t.Errorf("once the tap is back, the standing is %+v", s)
	}
}

// A probe that cannot connect tests nothing, so it must not count as a pass (P10). The link's certificate is
// unknown to the checkers here. Coverage must stay unconfirmed, the status command, the alert and the log must say
// why, and a gap must not be explained as an outage while no probe could have seen a bypass.
func TestCheckersThatDistrustTheLinksCertificateConfirmNothing(t *testing.T) {
	longtest.Variant(t) // packages checker and audit test probes that fail
	t.Parallel()
	cert, key := harness.SelfSigned(t)
	flags := []string{"--https", "--policy=silence=2s", "--policy=probe=500ms"}
	for _, role := range []string{"tap", "office"} {
		flags = append(flags, "--node-flag="+role+"=--tls-cert="+cert, "--node-flag="+role+"=--tls-key="+key)
	}
	c := harness.Start(t, flags...)
	if coverage := c.Standing().Claims.Coverage; coverage.State != "unconfirmed" {
		t.Errorf("before any probe got a receipt, coverage is %+v", coverage)
	}
	harness.Eventually(t, "status to name all three checkers", func() bool {
		status := c.Run("status")
		return status.Exit == 1 && strings.Count(status.Stdout, "get no receipts from tap-0") == 3
	})
	waitCoverage(t, c, "unconfirmed", "Probes failed to get receipts from tap-0")
	if failing := c.Metric("checker-0", "checker_links_failing_probes"); failing != 1 {
		t.Errorf("the gauge that raises the alert is %v", failing)
	}
	if log, _ := os.ReadFile(c.Node("checker-0").Log); !strings.Contains(string(log), "certificate signed by unknown authority") {
		t.Errorf("the checker does not log why its probes fail:\n%s", log)
	}

	// The operator serves around its stopped tap, and no probe can see that.
	c.RestartWith("tap-0", "--bare")
	waitFinding(t, c, "unexplained-gap")
	c.Restart("tap-0")
	c.WaitReady("tap-0")
	c.WaitClosed(len(c.Epochs()) + 5) // longer than the replicas wait before they call a gap an outage
	for _, f := range c.Findings() {
		if f.Kind == "outage" {
			t.Errorf("no probe could have seen a bypass, but the gap is explained: %+v", f)
		}
	}
	waitCoverage(t, c, "unconfirmed", "Probes failed to get receipts from tap-0")

	// Once the checkers trust the certificate the gap is settled, with no claim that it was probed.
	for _, n := range c.Nodes("checker") {
		c.Kill(n.Name)
		c.StartByHand(n.Name, append([]string{"env", "SSL_CERT_FILE=" + cert}, n.Argv...))
	}
	if outage := waitFinding(t, c, "outage"); !strings.Contains(outage.Detail, "no probe tested the link") {
		t.Errorf("the outage says: %s", outage.Detail)
	}
	harness.Eventually(t, "every node to be well", func() bool { return c.Run("status").Exit == 0 })
}
