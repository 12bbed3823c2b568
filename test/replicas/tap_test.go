package replicas

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tapseal/tapseal/audit"
	"github.com/tapseal/tapseal/internal/longtest"
	"github.com/tapseal/tapseal/internal/openai"
	"github.com/tapseal/tapseal/internal/site"
	"github.com/tapseal/tapseal/internal/tap/lanewriter"
	"github.com/tapseal/tapseal/test/harness"
)

// released returns the bytes of output that a history's clients received.
func (c *testCluster) released(tr traffic) (bytes int) {
	f, err := os.Open(tr.history)
	c.must(err)
	defer f.Close()
	for lines := json.NewDecoder(f); lines.More(); {
		var e openai.HistoryEntry
		c.must(lines.Decode(&e))
		answer, err := openai.ReadAnswer(e.Response)
		c.must(err)
		bytes += len(answer.Text)
	}
	return bytes
}

// Killing a tap is no way to keep output out of the draws (P6), and an honest crash is reported as an outage (P7).
// The test kills a tap with many streams open, and compares the bytes that clients received with the bytes that
// were sealed.
func TestATapKilledInMidStreamIsAnOutageAndDodgesNothing(t *testing.T) {
	longtest.Variant(t) // the soak and test/coverage kill taps too
	withThreeAndFive(t, func(t *testing.T, n int) {
		// At this pace most of the output is in streams that never end.
		c := start(t, shape{replicas: n, taps: 1}, "--pace=20", "--policy=gap_budget=1s")
		history := filepath.Join(t.TempDir(), "history")
		tr := traffic{history, c.StartLoad("--rate=40", "--seed=1", "--history", history, "--every-release", "--unstreamed=0")}
		harness.Eventually(t, "streams to be open", func() bool { return c.Metric("tap-0", "tap_open_exchanges") >= 60 })
		c.Kill("tap-0")
		c.waitFinding(audit.TapSilent, "tap-0")
		c.waitEpochs(2)
		c.Restart("tap-0")
		if f := c.waitFinding(audit.TapReturned, "tap-0"); f.Kind() != "outage" || f.Count == 0 || f.Length < 5*time.Second {
			t.Errorf("the outage: %s", f.Detail())
		}
		c.waitFinding(audit.GapsOverBudget, "tap-0")
		if counts := tr.stop().Counts(); counts.Failed < 30 {
			t.Errorf("few streams were aborted: %+v", counts)
		}
		sum := c.wantAllKept(tr)
		if released := c.released(tr); released == 0 || sum.Bytes < released {
			t.Errorf("%d bytes were released, and %d are in the draws", released, sum.Bytes)
		}
	})
}

// wantConcealment waits for the finding, and checks its evidence as an outsider would.
func (c *testCluster) wantConcealment(cause audit.Cause, tap string) {
	c.t.Helper()
	f := c.waitFinding(cause, tap)
	if f.Kind() != "concealment" {
		c.t.Errorf("%s is reported as %s", cause, f.Kind())
	}
	dir := c.t.TempDir()
	c.Must("findings", "--evidence", dir)
	path := filepath.Join(dir, fmt.Sprintf("%s-%s-%010d", cause, tap, f.Lane))
	verify := []string{"verify", "--accord", site.Dir(c.Dir).Accord(), path}
	if result := harness.Run(c.t, verify...); result.Exit != 1 || !strings.HasPrefix(result.Stdout, "VIOLATION: sound evidence") {
		c.t.Errorf("true evidence: %+v", result)
	}

	// Not even a replica's signature can make the same evidence accuse another tap.
	f.Subject = "tap-0"
	c.As(f.Signer).Sign(&f)
	c.must(os.WriteFile(path, audit.Marshal(&f), 0o644))
	if result := harness.Run(c.t, verify...); result.Exit != 1 || !strings.HasPrefix(result.Stdout, "UNSOUND") {
		c.t.Errorf("forged evidence: %+v", result)
	}
}

// wantOnlyAccused checks that no concealment finding names another tap than the given one.
func (c *testCluster) wantOnlyAccused(tap string) {
	for _, f := range c.Findings() {
		if f.Kind == "concealment" && f.Subject != tap {
			c.t.Errorf("an honest tap got the finding %+v", f)
		}
	}
}

// If a bare server answers on a link while its tap is dead, the probes must notice (P8). The gap is then
// concealment, with evidence that verifies offline, and not an outage.
func TestTheSameCrashWithABypassIsConcealment(t *testing.T) {
	longtest.Only(t)
	withThreeAndFive(t, func(t *testing.T, n int) {
		c := start(t, shape{replicas: n, taps: 2}, "--pace=400", "--cheat=bypass")
		tr := c.startTraffic("--links", c.Links[0]) // the load would take answers with no receipt for wrong
		c.Kill("tap-1")
		c.wantConcealment(audit.Bypassed, "tap-1")
		c.wantNoFailure(tr)
		c.wantOnlyAccused("tap-1")
		if slices.ContainsFunc(c.Findings(), func(f harness.Finding) bool { return f.Kind == "outage" }) {
			t.Error("the gap was also called an outage")
		}
	})
}

// Someone who has copied a tap's key cannot rewrite its lane. The test writes a different first record to a live
// lane. The replicas must refuse the record, report the fork and keep the true tap's receipts.
func TestAClonedKeyThatForksALaneIsConcealment(t *testing.T) {
	longtest.Only(t)
	withThreeAndFive(t, func(t *testing.T, n int) {
		c := start(t, shape{replicas: n, taps: 2})
		tr := c.startTraffic()
		receipt := c.receipt(1)
		clone := lanewriter.New(t.Context(), c.As("tap-1"), receipt.Release.Lane)
		totals := audit.Totals{Bytes: 9}
		clone.Append([]audit.Record{{Kind: audit.FrameRecord, Conn: 1, Frame: 1, Number: 1, Size: 9, Digest: audit.Hash{1}, Totals: totals}}, audit.Counters{Totals: totals, Oldest: 1})
		c.wantConcealment(audit.LaneForked, "tap-1")
		if _, committed := clone.Sizes(); committed > 0 {
			t.Error("the clone's record was acknowledged")
		}
		c.wantServing()
		tr.stop()
		c.WantClean()
		if got := c.Receipts(tr.history); len(got) != 1 || got["sealed"] == 0 {
			t.Errorf("the true tap's receipts: %v", got)
		}
		c.wantOnlyAccused("tap-1")
	})
}

// receipt gets an answer on the given link, and returns its receipt.
func (c *testCluster) receipt(link int) *audit.Receipt {
	receipt, err := audit.ParseReceipt(harness.WaitAnswer(c.t, c.Links[link], harness.Request("Hello", 20, false)).Receipt)
	c.must(err)
	return receipt
}

// A receipt that a tap signed but did not commit proves that P1 was broken. A complaint about such a receipt must
// accuse its tap, and a complaint about a good or an unsigned one must accuse nobody (P7).
func TestASignedReceiptThatItsLaneLacksIsConcealment(t *testing.T) {
	longtest.Only(t)
	withThreeAndFive(t, func(t *testing.T, n int) {
		c := start(t, shape{replicas: n, taps: 3})
		tr := c.startTraffic("--links", c.Links[0])
		complain := func(r *audit.Receipt) int {
			return harness.Run(t, "receipt", "complain", "--console", c.Console, string(r.Append(nil))).Exit
		}
		honest := c.receipt(0)
		if exit := complain(honest); exit != 0 {
			t.Errorf("a complaint about a good receipt: exit status %d", exit)
		}
		honest.Release.Index += 1 << 30
		if exit := complain(honest); exit != 2 {
			t.Errorf("a complaint about a receipt that no tap signed: exit status %d", exit)
		}
		for link, forge := range map[int]func(*audit.Release){
			1: func(r *audit.Release) { r.Root[0] ^= 1 },     // another record is in its place
			2: func(r *audit.Release) { r.Index += 1 << 30 }, // the lane never gets so far
		} {
			tap, r := fmt.Sprint("tap-", link), c.receipt(link)
			forge(&r.Release)
			c.As(tap).Sign(&r.Release)
			if exit := complain(r); exit != 1 {
				t.Errorf("a complaint about %s: exit status %d", tap, exit)
			}
			c.wantConcealment(audit.ReceiptMissing, tap)
		}
		c.wantNoFailure(tr)
		if slices.ContainsFunc(c.Findings(), func(f harness.Finding) bool { return f.Subject == "tap-0" }) {
			t.Errorf("the honest tap is among the findings: %v", c.Findings())
		}
	})
}

// Crashes and pauses never look like concealment (P7). The test kills or pauses a tap a hundred times, and other
// nodes as often, under load and frequent probes. Every lane that ended must be explained as an outage.
func TestAHundredHonestCrashesAndPausesAreNoConcealment(t *testing.T) {
	longtest.Only(t)
	withThreeAndFive(t, func(t *testing.T, n int) {
		c := start(t, shape{replicas: n, taps: 4}, "--restart", "--pace=400", "--policy=probe=300ms", "--policy=restart_budget=0")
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
			if _, paused := resumeAt[name]; paused || !harness.Running(c.Node(name).PID) {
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
		kinds := map[audit.Cause]uint64{}
		harness.Eventually(t, "an outage for every lane that ended", func() bool {
			links, err := c.ledger.Links(t.Context())
			findings, _, _ := c.ledger.Findings(t.Context(), 0)
			ended := uint64(0)
			for _, l := range links {
				ended += l.Lane - 1
			}
			clear(kinds)
			for _, f := range findings {
				kinds[f.Cause]++
			}
			return err == nil && kinds[audit.TapReturned] == ended
		})
		if kinds[audit.TapReturned] < 20 || kinds[audit.RestartsOverBudget] == 0 || kinds[audit.Bypassed] > 0 {
			t.Error("those are not the findings to expect")
		}
		t.Logf("%+v; %d challenges; findings %v", counts, sum.Challenges, kinds)
	})
}
