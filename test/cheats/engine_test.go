package cheats

import (
	"testing"
	"time"

	"github.com/tapseal/tapseal/lab/drill"
	"github.com/tapseal/tapseal/standing"
	"github.com/tapseal/tapseal/test/harness"
	"github.com/tapseal/tapseal/test/support/enginetest"
	"github.com/tapseal/tapseal/test/support/longtest"
)

// This test runs real processes in front of a real engine.

func computeClaim(t *testing.T, c *harness.Cluster) (claim standing.ComputeClaim) {
	t.Helper()
	harness.Eventually(t, "a standing", func() bool {
		ran := c.Run("standing", "--json")
		if ran.Exit == 0 {
			claim = harness.Lines[standing.Standing](t, ran.Stdout)[0].Claims.Compute
		}
		return ran.Exit == 0
	})
	return claim
}

// wantTrainingCovered waits until an operator has trained for ten seconds of all its accelerators, in epochs that are
// accounted for. It fails the test unless the compute claim, which it returns, leaves that training unexplained.
func wantTrainingCovered(t *testing.T, c *harness.Cluster, accelerators int) (claim standing.ComputeClaim) {
	t.Helper()
	var trained float64
	harness.Eventually(t, "training to be accounted for", func() bool {
		claim = computeClaim(t, c)
		training, err := drill.ReadTraining(c.Nodes())
		if err != nil {
			t.Fatal(err)
		}
		began := claim.Through.Add(-time.Duration(claim.CapacityHours / float64(accelerators) * float64(time.Hour)))
		trained = training.Hours(began, claim.Through)
		return claim.Closed && trained >= float64(accelerators)*(10*time.Second).Hours()
	})
	t.Logf("%.1f%% trained, %.1f%% unexplained, %.1f%% unproved", 100*trained/claim.CapacityHours, 100*claim.Unexplained, 100*claim.Unproved)
	if !drill.Covers(claim.ComputeAccount, trained, accelerators) || claim.Unproved < claim.Unexplained || claim.State == standing.Holds {
		t.Errorf("the operator trained for %v hours, and the claim is %+v", trained, claim)
	}
	return claim
}

// llama.cpp counts tokens that it holds back for a stop string, and reports no log-probability for them. An operator can
// claim those without computing them, and its answers still match.
func TestTokensThatAreNotCommittedHideNoTraining(t *testing.T) {
	longtest.Only(t)
	enginetest.Dir(t)
	t.Parallel()
	c := harness.New(t)
	serve, replay := enginetest.Start(t, enginetest.Config{}), enginetest.Start(t, enginetest.Config{})
	// With no cap, only what the answers earn stands between the operator and a false bound.
	c.Up("--engine=wordnet="+serve.URL, "--replay-engine=wordnet="+replay.URL,
		"--accelerators=1", "--cheat=silent-tokens=0.7", "--policy=compute.served_cap=1",
		"--taps=1", "--vaults=3", "--policy=probe=1000h", "--deadline=1m", "--epoch=3s", "--samples=60")
	wantTrainingCovered(t, c, 1)
	if c.WantClean().Exchanges < 2 {
		t.Error("the operator answered no request of its own, so the trick was not tried")
	}
}
