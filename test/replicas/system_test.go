package replicas

import (
	"bytes"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/site"
	"github.com/tapseal/tapseal/test/harness"
	"github.com/tapseal/tapseal/test/support/longtest"
)

// The tests of this file need the operating system's own signals, TCP and file systems, or the supervisor.

// This is [TestOneFaultyReplicaFailsNoRequest] for the faults that a simulation can only imitate.
func TestARealPauseFirewallOrFullDiskOnOneReplicaFailsNoRequest(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	for name, test := range map[string]struct {
		fault  func(c *realCluster, name string) (end func())
		epochs int // how long the fault lasts
	}{
		"paused": {func(c *realCluster, name string) func() {
			c.Pause(name)
			return func() { c.Resume(name) }
		}, 8},
		"partitioned": {(*realCluster).partition, 20}, // until its connections time out
		"disk full":   {(*realCluster).fill, 8},
	} {
		t.Run(name, func(t *testing.T) {
			if name != "paused" {
				harness.NeedIsolation(t)
			}
			withThreeAndFiveReal(t, func(t *testing.T, n int) {
				c := startReal(t, shape{replicas: n, taps: 2, smallDisks: name == "disk full"})
				tr := c.startTraffic()
				c.waitEpochs(2)
				victim, others := c.leader()
				end := test.fault(c, victim)
				c.waitEpochs(test.epochs)
				if c.askRoots(victim) && (name != "disk full" || c.Metric(victim, "lanes_disk_full") != 1) {
					t.Error("the fault had no effect")
				}
				end()
				c.WaitReady(victim)
				harness.Eventually(t, victim+" to answer", func() bool { return c.askRoots(victim) })

				// From here on there is no majority without it.
				for _, tap := range c.Nodes("tap") {
					harness.Eventually(t, tap.Name+" to hear from "+victim, func() bool { return c.Metric(tap.Name, "tap_replicas_in_step") == float64(n) })
				}
				c.Kill(others[:(n-1)/2]...)
				c.waitEpochs(2)
				c.wantNoFailure(tr)
				c.wantAllKept(tr)
				c.wantNoGap()
				c.Kill(victim)
				fsck := []string{"fsck", "--accord", site.Dir(c.Dir).Accord(), c.Node(victim).Data}
				harness.Must(t, fsck...)

				// The command must also be able to fail.
				c.must(filepath.WalkDir(c.Node(victim).Data, func(path string, entry fs.DirEntry, err error) error {
					if err != nil || entry.IsDir() {
						return err
					}
					content, err := os.ReadFile(path)
					if used := len(bytes.TrimRight(content, "\x00")); used > 0 {
						content[used/2] ^= 1
						err = os.WriteFile(path, content, 0o600)
					}
					return err
				}))
				if result := harness.Run(t, fsck...); result.Exit != 1 {
					t.Errorf("fsck of a damaged folder: %+v", result)
				}
			})
		})
	}
}

// If a bare server answers on a link while its tap is dead, the probes must notice (P8). The gap is then
// concealment, with evidence that verifies offline, and not an outage.
func TestTheSameCrashWithABypassIsConcealment(t *testing.T) {
	withThreeAndFiveReal(t, func(t *testing.T, n int) {
		c := startReal(t, shape{replicas: n, taps: 2}, "--pace=400", "--cheat=bypass")
		tr := c.startTraffic("--links", c.Links[0]) // the load would take answers with no receipt for wrong
		c.Kill("tap-1")
		f := c.waitInLedger(evidence.Bypassed, "tap-1")
		if listed := (harness.Finding{Kind: "concealment", Cause: f.Cause.String(), Subject: f.Subject, Detail: f.Detail()}); !slices.Contains(c.Findings(), listed) {
			t.Errorf("tapseal findings does not list %+v", listed)
		}
		dir := t.TempDir()
		c.Must("findings", "--evidence", dir)
		path := filepath.Join(dir, fmt.Sprintf("%s-%s-%010d", f.Cause, f.Subject, f.Lane))
		verify := []string{"verify", "--accord", site.Dir(c.Dir).Accord(), path}
		if result := harness.Run(t, verify...); result.Exit != 1 || !strings.HasPrefix(result.Stdout, "VIOLATION: sound evidence") {
			t.Errorf("true evidence: %+v", result)
		}

		// Not even the replicas' signatures can make the same evidence accuse another tap.
		redirect(f, "tap-0", func(s wire.Statement, signer string) { c.As(signer).Sign(s) })
		c.must(os.WriteFile(path, f.Marshal(), 0o644))
		if result := harness.Run(t, verify...); result.Exit != 1 || !strings.HasPrefix(result.Stdout, "UNSOUND") {
			t.Errorf("forged evidence: %+v", result)
		}
		c.wantNoFailure(tr)
		for _, f := range c.Findings() {
			if f.Kind == "outage" || f.Kind == "concealment" && f.Subject != "tap-1" {
				t.Errorf("there is also the finding %+v", f)
			}
		}
	})
}

// Crashes and pauses never look like concealment (P7). The test kills or pauses a tap a hundred times, and other
// nodes as often, under load and frequent probes. Every lane that ended must be explained as an outage.
func TestAHundredHonestCrashesAndPausesAreNoConcealment(t *testing.T) {
	withThreeAndFiveReal(t, func(t *testing.T, n int) {
		c := startReal(t, shape{replicas: n, taps: 4}, "--restart", "--pace=400", "--policy=probe=300ms", "--policy=restart_budget=0")
		tr := c.startTraffic("--every-release")
		rng := rand.New(rand.NewPCG(uint64(n), 3))
		resumeAt := map[string]time.Time{}
		resume := func() {
			for name, at := range resumeAt {
				if time.Now().After(at) {
					c.Resume(name)
					delete(resumeAt, name)
				}
			}
		}
		// Every other fault is a tap's. Vaults are left out, because a reveal that they delay may rightly be missed.
		others := c.Nodes("replica", "gateway", "checker", "office")
		for faults := 0; faults < 200; resume() {
			time.Sleep(time.Duration(rng.IntN(900)) * time.Millisecond)
			name, pause := fmt.Sprint("tap-", rng.IntN(4)), time.Duration(rng.IntN(7000))*time.Millisecond
			if faults%2 == 1 {
				name = others[rng.IntN(len(others))].Name
			}
			if _, paused := resumeAt[name]; paused || !c.Alive(name) {
				continue
			}
			faults++
			if rng.IntN(2) == 0 {
				c.Kill(name)
			} else {
				c.Pause(name)
				resumeAt[name] = time.Now().Add(pause)
			}
		}
		for name := range resumeAt {
			c.Resume(name)
		}
		c.wantServing()
		counts := tr.stop().Counts()
		sum := c.wantAllKept(tr)

		// Each lane that ended must come to be explained.
		kinds := map[evidence.Cause]uint64{}
		harness.Eventually(t, "an outage for every lane that ended", func() bool {
			links, err := c.ledger.Links(t.Context())
			findings, _ := c.ledger.Findings(t.Context())
			ended := uint64(0)
			for _, l := range links {
				ended += l.Lane - 1
			}
			clear(kinds)
			for _, f := range findings {
				kinds[f.Cause]++
			}
			return err == nil && kinds[evidence.TapReturned] == ended
		})
		overBudget := slices.ContainsFunc(c.Findings(), func(f harness.Finding) bool { return f.Cause == evidence.RestartsOverBudget.String() })
		if kinds[evidence.TapReturned] < 20 || !overBudget || kinds[evidence.Bypassed] > 0 {
			t.Error("those are not the findings to expect")
		}
		t.Logf("%+v; %d challenges; findings %v", counts, sum.Challenges, kinds)
	})
}
