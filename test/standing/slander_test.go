package standing

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tapseal/tapseal/lab/cheat"
	"github.com/tapseal/tapseal/test/harness"
)

type datedFinding struct {
	Cause, Subject, Detail string
	Epoch                  int
	Time                   time.Time
}

// findingsDespiteSlander waits for a complete list of the findings, which cannot be had during an election. It fails the test
// if any list, complete or not, has one of the slandering replica's lies.
func findingsDespiteSlander(t *testing.T, c *harness.Cluster) (findings []datedFinding) {
	t.Helper()
	harness.Eventually(t, "a complete list of the findings", func() bool {
		result := c.Run("findings", "--json")
		findings = harness.Lines[datedFinding](t, result.Stdout)
		for _, f := range findings {
			if strings.Contains(f.Detail, fmt.Sprint(cheat.Slandered)) || strings.Contains(f.Detail, "1h0m0s") {
				t.Fatalf("one replica's word is listed as a finding: %+v", f)
			}
		}
		return result.Exit == 0
	})
	return findings
}

func awaitFinding(t *testing.T, c *harness.Cluster, cause, subject string) (found datedFinding) {
	t.Helper()
	harness.Eventually(t, "a finding of "+cause, func() bool {
		findings := findingsDespiteSlander(t, c)
		i := slices.IndexFunc(findings, func(f datedFinding) bool { return f.Cause == cause && f.Subject == subject })
		if i >= 0 {
			found = findings[i]
		}
		return i >= 0
	})
	return found
}

// One replica's false findings reach no reader, and keep out no true ones, though it writes them under the same keys (P9).
func TestAReplicaThatSlandersFramesNobodyAndSuppressesNothing(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, "--replicas=4", "--taps=2", "--vaults=3", "--policy=restart_budget=0", "--cheat=slandering-replica")
	harness.Eventually(t, "an answer from "+cheat.Victim, func() bool { return harness.Post(c.Links[1], harness.Request("Hello?", 5, false)).Whole() })
	c.WaitClosed(len(c.Epochs()) + 2)
	findingsDespiteSlander(t, c)
	if because := c.Standing().Because; strings.Contains(because, "aborted answers") {
		t.Errorf("the standing rests on one replica's word: %s", because)
	}

	// With an honest replica down as well, the two that are left must agree.
	c.Kill("replica-3", cheat.Victim)
	awaitFinding(t, c, "tap-silent", cheat.Victim)
	awaitFinding(t, c, "restarts-over-budget", cheat.Victim)
	c.Restart(cheat.Victim)
	awaitFinding(t, c, "tap-returned", cheat.Victim)
}

// One replica cannot move a true concealment into a later period (P9).
func TestAReplicaCannotRedateConcealment(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, "--replicas=4", "--taps=1", "--vaults=3", "--policy=probe=100ms", "--cheat=split=0.5", "--cheat=slandering-replica")
	earliest := func() (found datedFinding) {
		for _, f := range findingsDespiteSlander(t, c) {
			if f.Cause == "bypassed" && (found.Cause == "" || f.Time.Before(found.Time)) {
				found = f
			}
		}
		return found
	}
	awaitFinding(t, c, "bypassed", "tap-0")
	first := earliest()
	c.WaitClosed(first.Epoch + 6)
	if later := earliest(); later.Cause == "" || later.Epoch > first.Epoch || later.Time.After(first.Time) {
		t.Errorf("the finding %+v has become %+v", first, later)
	}
}
