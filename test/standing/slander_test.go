package standing

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/office/recount"
	"github.com/tapseal/tapseal/lab/cheat"
	"github.com/tapseal/tapseal/test/bubble"
)

// findingsDespiteSlander waits for a complete list of the findings, which cannot be had during an election. It fails the test
// if any list, complete or not, has one of the slandering replica's lies.
func findingsDespiteSlander(t *testing.T, c *bubble.Cluster) (findings []*evidence.Finding) {
	t.Helper()
	bubble.Eventually(t, "a complete list of the findings", func() bool {
		reading, err := c.Reader().Next(t.Context(), new(recount.Reading))
		if err != nil {
			return false
		}
		findings = reading.Findings
		for _, f := range findings {
			if strings.Contains(f.Detail(), fmt.Sprint(cheat.Slandered)) || strings.Contains(f.Detail(), "1h0m0s") {
				t.Fatalf("one replica's word is listed as a finding: %+v", f)
			}
		}
		return reading.Trouble == nil
	})
	return findings
}

func awaitFinding(t *testing.T, c *bubble.Cluster, cause evidence.Cause, subject string) {
	t.Helper()
	bubble.Eventually(t, "a finding of "+cause.String(), func() bool {
		return slices.ContainsFunc(findingsDespiteSlander(t, c), func(f *evidence.Finding) bool { return f.Cause == cause && f.Subject == subject })
	})
}

// One replica's false findings reach no reader, and keep out no true ones, though it writes them under the same keys (P9).
func TestAReplicaThatSlandersFramesNobodyAndSuppressesNothing(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, "--replicas=4", "--taps=2", "--vaults=3", "--policy=restart_budget=0", "--cheat=slandering-replica")
		bubble.Eventually(t, "an answer from "+cheat.Victim, func() bool { return c.Post("tap-1", bubble.Request("Hello?", 5, false)).Whole() })
		c.WaitClosed(uint64(len(c.Epochs())) + 2)
		findingsDespiteSlander(t, c)
		if because := c.Standing().Because; strings.Contains(because, "aborted answers") {
			t.Errorf("the standing rests on one replica's word: %s", because)
		}

		// With an honest replica down as well, the two that are left must agree.
		c.Kill("replica-3", cheat.Victim)
		awaitFinding(t, c, evidence.TapSilent, cheat.Victim)
		awaitFinding(t, c, evidence.RestartsOverBudget, cheat.Victim)
		c.Restart(cheat.Victim)
		awaitFinding(t, c, evidence.TapReturned, cheat.Victim)
	})
}

// One replica cannot move a true concealment into a later period (P9).
func TestAReplicaCannotRedateConcealment(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, "--replicas=4", "--taps=1", "--vaults=3", "--policy=probe=100ms", "--cheat=split=0.5", "--cheat=slandering-replica")
		earliest := func() (found *evidence.Finding) {
			for _, f := range findingsDespiteSlander(t, c) {
				if f.Cause == evidence.Bypassed && (found == nil || f.Time.Before(found.Time)) {
					found = f
				}
			}
			return found
		}
		awaitFinding(t, c, evidence.Bypassed, "tap-0")
		first := earliest()
		c.WaitClosed(first.Epoch + 6)
		if later := earliest(); later == nil || later.Epoch > first.Epoch || later.Time.After(first.Time) {
			t.Errorf("the finding %+v has become %+v", first, later)
		}
	})
}
