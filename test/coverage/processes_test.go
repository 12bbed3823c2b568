package coverage

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tapseal/tapseal/test/harness"
	"github.com/tapseal/tapseal/test/support/longtest"
)

// The tests of this file need real processes: for SIGSTOP, which stops timers too, and for the system's certificates.

// waitPrintedCoverage waits until "tapseal standing" gives the coverage claim the given state, with a reason that
// contains the given words.
func waitPrintedCoverage(t *testing.T, c *harness.Cluster, state, because string, flags ...string) (s harness.Standing) {
	t.Helper()
	defer func() { t.Logf("coverage is %+v", s.Claims.Coverage) }()
	harness.Eventually(t, fmt.Sprintf("coverage to be %s (%q)", state, because), func() bool {
		s = c.Standing(flags...)
		return s.Claims.Coverage.State == state && strings.Contains(s.Claims.Coverage.Because, because)
	})
	return s
}

// waitPrintedFinding waits for a finding of the given kind, and returns the first.
func waitPrintedFinding(t *testing.T, c *harness.Cluster, kind string) (found harness.Finding) {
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

// This is [wantOutageShown] for a cluster in which every process is frozen.
func TestAPausedClusterShowsAtItsRealLength(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	c := harness.Start(t, "--replicas=3")
	before := waitPrintedCoverage(t, c, "holds", "").Claims.Coverage.UnrecordedSeconds
	var names []string
	for _, n := range c.Nodes() {
		names = append(names, n.Name)
	}
	began := time.Now()
	c.Pause(names...)
	time.Sleep(outageLength)
	c.Resume(names...)
	c.WaitReady("replica-0", "replica-1", "replica-2")
	harness.WaitAnswer(t, c.Links[0], harness.Request("Are you back?", 5, false))
	c.WantClean()

	after := waitPrintedCoverage(t, c, "unconfirmed", "The inspection itself was down for").Claims.Coverage.UnrecordedSeconds
	wantRealLength(t, before, after, began)
	harness.Eventually(t, "the console to show the outage", func() bool {
		_, overview := harness.Get(c.Console + "/api/v1/overview")
		return longestGap(overview, "inspection-down") >= outageLength
	})
	for _, f := range c.Findings() {
		if f.Kind == "budget" || f.Kind == "concealment" {
			t.Errorf("an outage of the inspection was held against the operator: %+v", f)
		}
	}
	waitPrintedCoverage(t, c, "holds", "", "--last=2s")
}

// A probe that cannot connect tests nothing, so it must not count as a pass (P10). The link's certificate is
// unknown to the checkers here. Coverage must stay unconfirmed, the status command, the alert and the log must say
// why, and a gap must not be explained as an outage while no probe could have seen a bypass.
func TestCheckersThatDistrustTheLinksCertificateConfirmNothing(t *testing.T) {
	longtest.Only(t)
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
	waitPrintedCoverage(t, c, "unconfirmed", "Probes failed to get receipts from tap-0")
	if failing := c.Metric("checker-0", "checker_links_failing_probes"); failing != 1 {
		t.Errorf("the gauge that raises the alert is %v", failing)
	}
	if log, _ := os.ReadFile(c.Node("checker-0").Log); !strings.Contains(string(log), "certificate signed by unknown authority") {
		t.Errorf("the checker does not log why its probes fail:\n%s", log)
	}

	// The operator serves around its stopped tap, and no probe can see that.
	c.RestartWith("tap-0", "--bare")
	waitPrintedFinding(t, c, "unexplained-gap")
	c.Restart("tap-0")
	c.WaitReady("tap-0")
	c.WaitClosed(len(c.Epochs()) + 5) // longer than the replicas wait before they call a gap an outage
	for _, f := range c.Findings() {
		if f.Kind == "outage" {
			t.Errorf("no probe could have seen a bypass, but the gap is explained: %+v", f)
		}
	}
	waitPrintedCoverage(t, c, "unconfirmed", "Probes failed to get receipts from tap-0")

	// Once the checkers trust the certificate the gap is settled, with no claim that it was probed.
	for _, n := range c.Nodes("checker") {
		c.Kill(n.Name)
		c.StartByHand(n.Name, append([]string{"env", "SSL_CERT_FILE=" + cert}, n.Argv...))
	}
	if outage := waitPrintedFinding(t, c, "outage"); !strings.Contains(outage.Detail, "no probe tested the link") {
		t.Errorf("the outage says: %s", outage.Detail)
	}
	harness.Eventually(t, "every node to be well", func() bool { return c.Run("status").Exit == 0 })
}
