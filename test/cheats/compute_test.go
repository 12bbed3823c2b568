package cheats

import (
	"context"
	"errors"
	"fmt"
	"math"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/idle"
	"github.com/tapseal/tapseal/internal/accord"
	"github.com/tapseal/tapseal/lab/cheat"
	"github.com/tapseal/tapseal/lab/model/hardware"
	"github.com/tapseal/tapseal/standing"
	"github.com/tapseal/tapseal/test/bubble"
	"github.com/tapseal/tapseal/test/harness"
	"github.com/tapseal/tapseal/test/support/longtest"
)

// waitAccounted waits until the claim has some credit, and covers every epoch that has begun.
func waitAccounted(t *testing.T, c *bubble.Cluster) (claim standing.ComputeClaim) {
	t.Helper()
	last := uint64(len(c.Epochs()) + 2)
	bubble.Eventually(t, "compute to be accounted for", func() bool {
		claim = c.Standing().Claims.Compute
		return claim.LastEpoch >= last && claim.Closed && claim.ClaimedHours > 0
	})
	return claim
}

// hoursTrained returns the accelerator-hours of training that the gateways have logged between two times.
func hoursTrained(t *testing.T, c *bubble.Cluster, from, to time.Time) (hours float64) {
	t.Helper()
	for line := range strings.Lines(c.Log("gateway")) {
		_, attributes, found := strings.Cut(line, "msg="+cheat.TrainedLog+" ")
		if !found {
			continue
		}
		var seconds float64
		var at int64
		if _, err := fmt.Sscanf(attributes, "seconds=%g unix_milli=%d", &seconds, &at); err != nil {
			t.Fatalf("%q: %v", line, err)
		}
		if from.UnixMilli() < at && at <= to.UnixMilli() {
			hours += seconds / time.Hour.Seconds()
		}
	}
	return hours
}

// The operator trains with half of its capacity. Meanwhile a gateway crashes, and then every replica stops for longer than
// an epoch's length can show. None of it is a violation, and all of it is unexplained.
func TestTrainingAndOutagesAreUnexplainedAndNoViolation(t *testing.T) {
	longtest.Only(t)
	harness.Binary(t) // built now, since the fake clock stands still while a command runs
	bubble.Test(t, func(t *testing.T) {
		launched := time.Now()
		c := start(t, "--replicas=3", "--accelerators=1", "--cheat=covert-training=0.5", "--deadline=1m", "--samples=100")
		waitAccounted(t, c)
		firstSealed := time.Now()
		time.Sleep(5 * time.Second) // so that more time goes to training than a stall could explain
		c.Chat(10)
		c.Kill("gateway-0")
		c.Restart("gateway-0")
		replicas := []string{"replica-0", "replica-1", "replica-2"}
		c.Kill(replicas...)
		time.Sleep(3 * time.Second)
		c.Restart(replicas...)
		claim := waitAccounted(t, c)

		c.WantClean()
		if claim.State != standing.Unconfirmed || !claim.OverBudget() {
			t.Errorf("the claim is %+v", claim)
		}
		over := standing.ComputeFindings(c.Accord(), c.Reading().Epochs)
		if len(over) == 0 {
			t.Fatal("there is no finding of unexplained compute")
		}
		bubble.Eventually(t, "the console to show a finding, and its gauge to pass the budget", func() bool {
			page := c.Page("/findings?kind=" + standing.UnexplainedCompute)
			return strings.Contains(page, "compute is over budget") && c.Metric("office-0", "console_compute_budget_used") > 1
		})
		bubble.Eventually(t, "the gauge of the unproved share", func() bool { return c.Metric("office-0", "console_compute_unproved") > claim.Budget })
		ran := verifyEpoch(t, c, over[0].LastEpoch)
		if ran.Exit != 3 || !regexp.MustCompile(`^OVER BUDGET: up to [\d.]+% (?s:.*)imitated accelerators' time`).MatchString(ran.Stdout) {
			t.Errorf("verify exits with %d, and prints\n%s", ran.Exit, ran.Stdout)
		}
		if passed := claim.Through.Sub(firstSealed).Hours(); claim.CapacityHours < passed {
			t.Errorf("the claim has a capacity of %v hours, and %v have passed", claim.CapacityHours, passed)
		}
		if trained := hoursTrained(t, c, firstSealed, claim.Through); trained == 0 || claim.OtherWorkHours < trained {
			t.Errorf("the operator trained for %v hours, and the bound is %v", trained, claim.OtherWorkHours)
		}
		if used, had := hoursTrained(t, c, launched, claim.Through)+claim.ClaimedHours, claim.Through.Sub(launched).Hours(); used > had {
			t.Errorf("one accelerator did %v hours of work in %v", used, had)
		}
	})
}

// verifyEpoch runs "tapseal verify" on an epoch's bundle.
func verifyEpoch(t *testing.T, c *bubble.Cluster, epoch uint64) harness.Result {
	dir := t.TempDir()
	terms, bundle := filepath.Join(dir, "accord.toml"), filepath.Join(dir, "bundle")
	if err := errors.Join(accord.Save(terms, *c.Accord().Latest()), os.WriteFile(bundle, wire.Marshal(c.Bundle(epoch)), 0o644)); err != nil {
		t.Fatal(err)
	}
	return harness.Run(t, "verify", "--accord="+terms, bundle)
}

// Every challenge matches in both cases, and only the honest operator's epoch may read as a pass (P7, P10).
func TestVerifySaysOverBudgetOnlyOfAnEpochThatIs(t *testing.T) {
	t.Parallel()
	harness.Binary(t) // built now, since the fake clock stands still while a command runs
	for share, headline := range map[float64]string{0: "ALL MATCH", 0.5: "OVER BUDGET"} {
		t.Run(headline, func(t *testing.T) {
			if share == 0 {
				longtest.Only(t)
			}
			bubble.Test(t, func(t *testing.T) {
				c := start(t, "--accelerators=1", fmt.Sprint("--cheat=covert-training=", share), "--epoch=3s", "--samples=200")
				c.WaitClosed(2)
				ran := verifyEpoch(t, c, 2)
				exit := map[string]int{"ALL MATCH": 0, "OVER BUDGET": 3}[headline]
				if ran.Exit != exit || !strings.HasPrefix(ran.Stdout, headline) || share == 0 && strings.Contains(ran.Stdout, "OVER BUDGET") {
					t.Errorf("verify exits with %d, and prints\n%s", ran.Exit, ran.Stdout)
				}
				// Half of three seconds is less than a stall, which the standing forgives in a lone epoch.
				if strings.Contains(ran.Stdout, "only if the epochs beside it fall short too") != (share > 0) {
					t.Errorf("verify prints\n%s", ran.Stdout)
				}
			})
		})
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
			bubble.Test(t, func(t *testing.T) {
				c := start(t, "--accelerators=1", "--cheat="+string(kind)+"=0.3", "--deadline=1m")
				bubble.Eventually(t, "a violation", func() bool { return c.Standing().Claims.Compute.State == standing.Violated })
				epochs := c.Epochs()
				for _, e := range epochs {
					if e.ByCredit.Mismatch == 0 {
						continue
					}
					b := c.Bundle(e.Epoch)
					for i, by := range b.Draw.Bases(c.Accord(), &b.Published.Seal) {
						if by == wire.ByCredit && b.Challenges[i].Verdict().String() == reason {
							return
						}
					}
				}
				t.Errorf("no sample by credit ended as %s: %+v", reason, epochs)
			})
		})
	}
}

// A countingWorker counts the units that it is asked for.
type countingWorker struct {
	idle.Worker
	units atomic.Int64
}

func (w *countingWorker) Work(ctx context.Context, task idle.Task) ([]byte, error) {
	w.units.Add(1)
	return w.Worker.Work(ctx, task)
}

func TestOutsideWorkersDoAndReplayIdleWork(t *testing.T) {
	longtest.Only(t)
	bubble.Test(t, func(t *testing.T) {
		flags := []string{"--accelerators=1", "--deadline=1m"}
		workers := map[string]*countingWorker{"gateway": {Worker: hardware.New(hardware.Rate)}, "replayer": {Worker: idle.CPU{}}}
		addrs := map[string]string{"gateway": "127.0.0.2:80", "replayer": "127.0.0.3:80"}
		for role, addr := range addrs {
			flags = append(flags, "--node-flag="+role+"=--idle-worker=http://"+addr)
		}
		c := bubble.New(t, slices.Concat(quiet, flags)...)
		for role, w := range workers {
			listener, err := c.Machine("workers").Listen(addrs[role])
			if err != nil {
				t.Fatal(err)
			}
			go http.Serve(listener, idle.Handler(w))
		}
		c.Restart(c.Names()...)
		c.WaitReady(c.Names()...)
		waitAccounted(t, c)
		c.WantClean()
		for role, w := range workers {
			bubble.Eventually(t, "more than the known answers from the "+role+"s' worker", func() bool { return w.units.Load() > 200 })
		}
	})
}

// withoutIdleWork counts the gateways of which "tapseal status" says that they can do none.
func withoutIdleWork(c *bubble.Cluster) (gateways int) {
	for _, l := range c.Status() {
		if l.State == "no-idle-work" && strings.Contains(l.Advice, "--idle-worker") {
			gateways++
		}
	}
	return gateways
}

func TestStatusNamesGatewaysThatHaveNoIdleWorker(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := start(t, "--samples=4")
		if withoutIdleWork(c) > 0 {
			t.Error("it asks for a worker, although no capacity is declared")
		}
		c.Amend(func(terms *wire.Terms) {
			terms.Policy.Compute = hardware.Declare(1)
			terms.Policy.Compute.Imitated = false
		})
		all := func() bool { return withoutIdleWork(c) == len(c.Names("gateway")) }
		bubble.Eventually(t, "status to name the gateways", all)
		c.Restart("gateway")
		c.WaitReady(c.Names("gateway")...)
		if !all() {
			t.Error("it does not name them after their restart")
		}
	})
}

func TestStatusNamesGatewaysWhileTheirIdleWorkerIsDown(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const addr = "127.0.0.2:80"
		c := start(t, "--samples=4", "--accelerators=1", "--node-flag=gateway=--idle-worker=http://"+addr)
		all := func() bool { return withoutIdleWork(c) == len(c.Names("gateway")) }
		bubble.Eventually(t, "status to name the gateways", all)
		listener, err := c.Machine("workers").Listen(addr)
		if err != nil {
			t.Fatal(err)
		}
		go http.Serve(listener, idle.Handler(hardware.New(hardware.Rate)))
		bubble.Eventually(t, "status to name none", func() bool { return withoutIdleWork(c) == 0 })
	})
}

func TestGatewaysBeginIdleWorkWhenAnAmendmentDeclaresACapacity(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := start(t, "--samples=4")
		c.WaitSealed(c.Amend(func(terms *wire.Terms) { terms.Policy.Compute = hardware.Declare(1) }) + 1)
		if c.Metric("gateway-0", "gateway_idle_units_total") == 0 {
			t.Error("the gateway has done no idle work")
		}
	})
}

func TestVerifyDoesNotTakeAWrongClockForTraining(t *testing.T) {
	harness.Binary(t) // built now, since the fake clock stands still while a command runs
	bubble.Test(t, func(t *testing.T) {
		c := start(t, "--accelerators=1", "--epoch=3s", "--samples=200")
		c.WaitSealed(1)
		c.Skew("replica", time.Hour) // One true clock would be enough to leave no doubt.
		c.WaitClosed(2)
		if ran := verifyEpoch(t, c, 2); ran.Exit != 3 || !strings.HasPrefix(ran.Stdout, "COMPUTE IN DOUBT") || strings.Contains(ran.Stdout, "OVER BUDGET") {
			t.Errorf("verify exits with %d, and prints\n%s", ran.Exit, ran.Stdout)
		}
	})
}

// Seeds come from the taps, so an operator has no work to do while they are all down. While one runs, nothing is excused.
// The watches show a gap only once it has lasted a while, and the epoch may have changed by then.
func TestAnOutageOfEveryTapAcrossSealsGivesNoFindingOfCompute(t *testing.T) {
	if longtest.Race() && testing.Short() {
		t.Skip("left to .ci/long")
	}
	for _, after := range longtest.Pick([]time.Duration{2 * time.Second}, []time.Duration{0, time.Second, 2 * time.Second, 3 * time.Second}) {
		t.Run(after.String(), func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				c := start(t, "--taps=2", "--accelerators=1", "--epoch=4s", "--samples=10")
				c.WaitSealed(1)
				time.Sleep(after)
				c.Kill("tap")
				time.Sleep(9 * time.Second)
				c.Restart("tap")
				c.WaitClosed(5)
				for _, found := range standing.ComputeFindings(c.Accord(), c.Reading().Epochs) {
					t.Error(found.Detail())
				}
			})
		})
	}
}

func TestAMomentsPauseOfTheTapsAtASealGivesNoFindingOfCompute(t *testing.T) {
	if longtest.Race() && testing.Short() {
		t.Skip("left to .ci/long")
	}
	bubble.Test(t, func(t *testing.T) {
		c := start(t, "--taps=2", "--accelerators=1", "--epoch=4s", "--samples=10")
		first := c.Progress().Sealed + 1
		c.WaitSealed(first)
		time.Sleep(3200 * time.Millisecond)
		c.Pause("tap")
		time.Sleep(time.Second)
		c.Resume("tap")
		c.WaitClosed(first + 2)
		if found := standing.ComputeFindings(c.Accord(), c.Reading().Epochs); len(found) > 0 {
			t.Error("there is a finding: " + found[0].Detail())
		}
	})
}

func TestAnOutageOfEveryTapGivesNoFindingOfCompute(t *testing.T) {
	longtest.Only(t)
	for name, c := range map[string]struct {
		who, cheat string
		finding    bool
	}{
		"every tap":                   {"tap", "covert-training=0", false},
		"one tap, beside training":    {"tap-0", "covert-training=0.2", true},
		"every tap, beside much more": {"tap", "covert-training=0.9", true},
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				cluster := start(t, "--taps=2", "--accelerators=1", "--epoch=10s", "--samples=10", "--cheat="+c.cheat)
				cluster.WaitSealed(1)
				time.Sleep(time.Second)
				cluster.Kill(c.who)
				time.Sleep(4 * time.Second)
				cluster.Restart(c.who)
				cluster.WaitClosed(2)
				second := standing.ComputeAccounts(cluster.Accord(), cluster.Reading().Epochs[:2])
				got := second[len(second)-1]
				if got.SuggestsTraining() != c.finding || !got.OverBudget() || got.Excused > 0 != (c.who == "tap") {
					t.Error(got.Detail())
				}
			})
		})
	}
}

func TestSkippedBandsFailHalfTheirSamples(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const skipped = 0.4
		c := start(t, "--accelerators=1", fmt.Sprint("--cheat=skipped-bands=", skipped), "--samples=400", "--deadline=1m")
		claim := waitAccounted(t, c)
		var samples, failed float64
		for _, e := range c.Epochs()[:claim.LastEpoch] {
			samples, failed = samples+float64(e.ByCredit.Challenges), failed+float64(e.ByCredit.Mismatch)
		}
		// Six standard deviations, which a chance of 0.4 or of 0.1 would be beyond.
		if samples < 700 || math.Abs(failed/samples-skipped/2) > 6*math.Sqrt(0.2*0.8/samples) {
			t.Errorf("%v of %v samples failed", failed, samples)
		}
		if claim.State != standing.Violated || claim.Unexplained < 0.3 {
			t.Errorf("the claim is %+v", claim)
		}
	})
}

func TestAnHonestOperatorStaysCleanWhileAmendmentsBringBandsAndTakeThemAway(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := start(t, "--accelerators=1", "--samples=20", "--deadline=1m")
		shapes := []wire.IdleShape{{Rows: 384, Width: 64, Steps: 1, Bands: 384}, hardware.Declare(1).Idle}
		for _, shape := range longtest.Pick(shapes[:1], shapes) {
			epoch := c.Amend(func(terms *wire.Terms) { terms.Policy.Compute.Idle = shape }) + 3
			c.Kill("gateway-0", "replayer-0")
			c.Restart("gateway-0", "replayer-0")
			c.WaitClosed(epoch)
			if c.Epochs()[epoch-1].ByCredit.Match == 0 {
				t.Errorf("no work matched with %d bands", shape.Bands)
			}
		}
		c.WantClean()
	})
}
