package restarts

import (
	"slices"
	"testing"
	"time"

	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/test/bubble"
	"github.com/tapseal/tapseal/test/support/longtest"
)

// restartReplicasInTurn never leaves the cluster without a majority.
func restartReplicasInTurn(c *bubble.Cluster) {
	for _, name := range c.Names("replica") {
		c.Restart(name)
		c.WaitReady(name)
	}
}

func waitFinding(t *testing.T, c *bubble.Cluster, cause evidence.Cause) (found *evidence.Finding) {
	t.Helper()
	if !bubble.Within(5*time.Second, func() bool {
		return slices.ContainsFunc(c.Findings(), func(f *evidence.Finding) bool { found = f; return f.Cause == cause })
	}) {
		t.Fatalf("there is no finding %v", cause)
	}
	return found
}

// Each of two gaps is within the budget, and together they are over it (P10).
func TestGapsAddUpAcrossRestartsOfTheReplicas(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, "--taps=1", "--vaults=3", "--samples=2", "--epoch=30s", "--policy=gap_budget=9s", "--policy=silence=1s")
		var down time.Duration
		for range 2 {
			began := time.Now()
			c.Kill("tap-0")
			time.Sleep(6500 * time.Millisecond)
			restartReplicasInTurn(c)
			c.Restart("tap-0")
			c.WaitAnswer("tap-0", short)
			down += time.Since(began)
		}
		c.WaitSealed(1)
		if f := waitFinding(t, c, evidence.TapReturned); f.Length < 5*time.Second {
			t.Errorf("a gap of over 6 s is given as %v", f.Length)
		}
		if f := waitFinding(t, c, evidence.GapsOverBudget); f.Length > down {
			t.Errorf("gaps of %v are given as %v", down, f.Length)
		}
	})
}

func TestADelayIsReportedThoughTheReplicasKeepRestarting(t *testing.T) {
	longUnderRace(t)
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, "--taps=1", "--vaults=3", "--samples=2", "--epoch=4s", "--policy=overdue=8s")
		c.Chat(1)
		c.Kill("office")
		c.WaitSealed(1)
		began := time.Now()
		for range 4 {
			time.Sleep(4 * time.Second)
			restartReplicasInTurn(c)
		}
		c.Restart("office")
		if f := waitFinding(t, c, evidence.DrawOverdue); f.Length > time.Since(began) {
			t.Errorf("a delay of %v is given as %v", time.Since(began), f.Length)
		}
	})
}

// longUnderRace leaves a test out of the gate's run under the race detector, where it takes a minute or so.
func longUnderRace(t *testing.T) {
	if longtest.Race() && testing.Short() {
		t.Skip("left to .ci/long")
	}
}

// The gap is shorter than the policy's silence, so its lane has no fence. The replicas' restarts must not pass for the tap's being heard.
func TestAGapKeepsItsLengthIfReplicasRestartBeforeItsFence(t *testing.T) {
	longUnderRace(t)
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, "--taps=1", "--vaults=3", "--samples=2", "--epoch=18s", "--policy=silence=15s", "--policy=gap_budget=4s")
		c.Chat(1)
		began := time.Now()
		c.Kill("tap-0")
		time.Sleep(6 * time.Second)
		restartReplicasInTurn(c)
		c.Restart("tap-0")
		c.WaitAnswer("tap-0", short)
		down := time.Since(began)
		c.WaitSealed(1)
		if f := waitFinding(t, c, evidence.TapReturned); f.Length < 4*time.Second || f.Length > down+time.Second/2 {
			t.Errorf("a gap of %v is given as %v", down, f.Length)
		}
		waitFinding(t, c, evidence.GapsOverBudget)
	})
}
