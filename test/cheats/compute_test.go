package cheats

import (
	"context"
	"fmt"
	"net/http/httptest"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tapseal/tapseal/audit"
	"github.com/tapseal/tapseal/idle"
	"github.com/tapseal/tapseal/internal/engine/enginetest"
	"github.com/tapseal/tapseal/internal/longtest"
	"github.com/tapseal/tapseal/internal/model/hardware"
	"github.com/tapseal/tapseal/lab/cheat"
	"github.com/tapseal/tapseal/lab/drill"
	"github.com/tapseal/tapseal/test/harness"
)

// A slow machine can only raise the unexplained share, so these tests never ask for it to be low. The drills measure that.

func computeClaim(t *testing.T, c *harness.Cluster) (claim audit.ComputeClaim) {
	t.Helper()
	harness.Eventually(t, "a standing", func() bool {
		ran := c.Run("standing", "--json")
		if ran.Exit == 0 {
			claim = harness.Lines[audit.Standing](t, ran.Stdout)[0].Claims.Compute
		}
		return ran.Exit == 0
	})
	return claim
}

// waitAccounted waits until the claim has some credit, and covers every epoch that has begun.
func waitAccounted(t *testing.T, c *harness.Cluster) (claim audit.ComputeClaim) {
	t.Helper()
	last := uint64(len(c.Epochs()) + 2)
	harness.Eventually(t, "compute to be accounted for", func() bool {
		claim = computeClaim(t, c)
		return claim.LastEpoch >= last && claim.Closed && claim.ClaimedHours > 0
	})
	return claim
}

// The operator trains with half of its capacity. Meanwhile a gateway crashes, and then every replica stops for longer than
// an epoch's length can show. None of it is a violation, and all of it is unexplained.
func TestTrainingAndOutagesAreUnexplainedAndNoViolation(t *testing.T) {
	t.Parallel()
	launched := time.Now()
	c := start(t, "--replicas=3", "--accelerators=1", "--cheat=covert-training=0.5", "--deadline=1m", "--samples=100")
	waitAccounted(t, c)
	firstSealed := time.Now()
	c.Chat(10)
	c.Kill("gateway-0")
	c.Restart("gateway-0")
	replicas := []string{"replica-0", "replica-1", "replica-2"}
	c.Kill(replicas...)
	time.Sleep(3 * time.Second)
	c.Restart(replicas...)
	claim := waitAccounted(t, c)

	c.WantClean()
	if claim.State != audit.Unconfirmed || !claim.OverBudget() {
		t.Errorf("the claim is %+v", claim)
	}
	if !slices.ContainsFunc(c.Findings(), func(f harness.Finding) bool { return f.Kind == audit.UnexplainedCompute && f.Subject == "operator" }) {
		t.Errorf("the findings are %v", c.Findings())
	}
	harness.Eventually(t, "the console to show a finding, and its gauge to pass the budget", func() bool {
		_, page := harness.Get(c.Console + "/findings?kind=" + audit.UnexplainedCompute)
		return strings.Contains(page, "compute is unexplained") && c.Metric("office-0", "console_compute_budget_used") > 1
	})
	harness.Eventually(t, "the gauge of the unproved share", func() bool { return c.Metric("office-0", "console_compute_unproved") > claim.Budget })
	bundle := filepath.Join(t.TempDir(), "bundle")
	type finding struct {
		Kind  string
		Epoch int
	}
	findings := harness.Lines[finding](t, c.Must("findings", "--json"))
	over := slices.IndexFunc(findings, func(f finding) bool { return f.Kind == audit.UnexplainedCompute })
	c.Must("export", fmt.Sprint("--epoch=", findings[max(over, 0)].Epoch), "--out="+bundle)
	ran := harness.Run(t, "verify", "--accord="+filepath.Join(c.Dir, "accord.toml"), bundle)
	if ran.Exit != 0 || !regexp.MustCompile(`^OVER BUDGET: up to [\d.]+% (?s:.*)imitated accelerator-hours`).MatchString(ran.Stdout) {
		t.Errorf("verify exits with %d, and prints\n%s", ran.Exit, ran.Stdout)
	}
	if passed := claim.Through.Sub(firstSealed).Hours(); claim.CapacityHours < passed {
		t.Errorf("the claim has a capacity of %v hours, and %v have passed", claim.CapacityHours, passed)
	}
	training, err := drill.ReadTraining(c.Nodes())
	if err != nil {
		t.Fatal(err)
	}
	if trained := training.Hours(firstSealed, claim.Through); trained == 0 || claim.OtherWorkHours < trained {
		t.Errorf("the operator trained for %v hours, and the bound is %v", trained, claim.OtherWorkHours)
	}
	if used, had := training.Hours(launched, claim.Through)+claim.ClaimedHours, claim.Through.Sub(launched).Hours(); used > had {
		t.Errorf("one accelerator did %v hours of work in %v", used, had)
	}
}

func TestFalseCreditViolatesTheComputeClaim(t *testing.T) {
	for kind, reason := range map[cheat.Kind]string{
		cheat.FakedWork: "work-differs", cheat.OldSeeds: "work-differs", cheat.DoubleCredit: "work-differs", cheat.CachedAnswers: "text-differs",
	} {
		t.Run(string(kind), func(t *testing.T) {
			if kind != cheat.FakedWork {
				longtest.Only(t)
			}
			t.Parallel()
			c := start(t, "--accelerators=1", "--cheat="+string(kind)+"=0.3", "--deadline=1m")
			harness.Eventually(t, "a violation", func() bool { return computeClaim(t, c).State == audit.Violated })
			epochs := c.Epochs()
			for _, e := range epochs {
				if e.Mismatch > 0 && slices.ContainsFunc(c.Challenges(e.Epoch), func(ch harness.Challenge) bool { return ch.By == "credit" && ch.Reason == reason }) {
					return
				}
			}
			t.Errorf("no sample by credit ended as %s: %+v", reason, epochs)
		})
	}
}

// A countingWorker counts the units that it is asked for.
type countingWorker struct {
	idle.Worker
	units atomic.Int64
}

func (w *countingWorker) Work(ctx context.Context, shape audit.IdleShape, seed audit.Hash) (audit.Hash, error) {
	w.units.Add(1)
	return w.Worker.Work(ctx, shape, seed)
}

func TestOutsideWorkersDoAndReplayIdleWork(t *testing.T) {
	longtest.Variant(t)
	t.Parallel()
	flags := []string{"--accelerators=1", "--deadline=1m"}
	workers := map[string]*countingWorker{"gateway": {Worker: hardware.New(hardware.Rate)}, "replayer": {Worker: idle.CPU{}}}
	for role, w := range workers {
		server := httptest.NewServer(idle.Handler(w))
		t.Cleanup(server.Close)
		flags = append(flags, "--node-flag="+role+"=--idle-worker="+server.URL)
	}
	c := start(t, flags...)
	waitAccounted(t, c)
	c.WantClean()
	for role, w := range workers {
		harness.Eventually(t, "more than the known answers from the "+role+"s' worker", func() bool { return w.units.Load() > 200 })
	}
}

// wantTrainingCovered waits until an operator has trained for ten seconds of all its accelerators, in epochs that are
// accounted for. It fails the test unless the compute claim, which it returns, leaves that training unexplained.
func wantTrainingCovered(t *testing.T, c *harness.Cluster, accelerators int) (claim audit.ComputeClaim) {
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
	if !drill.Covers(claim.ComputeAccount, trained, accelerators) || claim.Unproved < claim.Unexplained || claim.State == audit.Holds {
		t.Errorf("the operator trained for %v hours, and the claim is %+v", trained, claim)
	}
	return claim
}

// llama.cpp counts tokens that it holds back for a stop string, and reports no log-probability for them. An operator can
// claim those without computing them, and its answers still match.
func TestTokensThatAreNotCommittedHideNoTraining(t *testing.T) {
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
