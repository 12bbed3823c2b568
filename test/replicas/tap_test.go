package replicas

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/quorum"
	"github.com/tapseal/tapseal/core/tap/lanewriter"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/lab/load"
	"github.com/tapseal/tapseal/lab/openaiclient"
	"github.com/tapseal/tapseal/receipt"
	"github.com/tapseal/tapseal/test/bubble"
	"github.com/tapseal/tapseal/test/support/longtest"
)

// released returns the bytes of output that the traffic's clients received.
func (c *testCluster) released(tr traffic) (total uint64) {
	for _, a := range c.answers(tr) {
		answer, err := openaiclient.ReadAnswer(a.Response)
		c.must(err)
		total += uint64(len(answer.Text))
	}
	return total
}

// Killing a tap is no way to keep output out of the draws (P6), and an honest crash is reported as an outage (P7).
// The test kills a tap with many streams open, and compares the bytes that clients received with the bytes that
// were sealed.
func TestATapKilledInMidStreamIsAnOutageAndDodgesNothing(t *testing.T) {
	longtest.Only(t)
	withThreeAndFive(t, func(t *testing.T, n int) {
		// At this pace most of the output is in streams that never end.
		c := start(t, shape{replicas: n, taps: 1}, "--pace=20", "--policy=gap_budget=1s")
		history := new(bytes.Buffer)
		tr := traffic{history, c.StartReferenceLoad(load.Config{Rate: 40, Seed: 1, History: history, EveryRelease: true})}
		bubble.Eventually(t, "streams to be open", func() bool { return c.Metric("tap-0", "tap_open_exchanges") >= 60 })
		c.Kill("tap-0")
		c.waitFinding(evidence.TapSilent, "tap-0")
		c.waitEpochs(2)
		c.Restart("tap-0")
		if f := c.waitFinding(evidence.TapReturned, "tap-0"); f.Kind() != "outage" || f.Count == 0 || f.Length < 5*time.Second {
			t.Errorf("the outage: %s", f.Detail())
		}
		c.waitFinding(evidence.GapsOverBudget, "tap-0")
		if counts := tr.stop().Counts(); counts.Failed < 30 {
			t.Errorf("few streams were aborted: %+v", counts)
		}
		sum := c.wantAllKept(tr)
		if released := c.released(tr); released == 0 || sum.Bytes < released {
			t.Errorf("%d bytes were released, and %d are in the draws", released, sum.Bytes)
		}
	})
}

// redirect makes a finding of concealment name another tap, and has the replicas sign their part of it again.
func redirect(f *evidence.Finding, tap string, sign func(s wire.Statement, signer string)) {
	f.Subject, f.Exhibit.Subject = tap, tap
	sign(f.Exhibit, f.Exhibit.Signer)
	for i, m := range f.Measurements {
		f.Measurements[i].Subject = tap
		sign(&f.Measurements[i], m.Signer)
	}
}

// wantConcealment waits for the finding, and checks its evidence as an outsider would.
func (c *testCluster) wantConcealment(cause evidence.Cause, tap string) {
	c.t.Helper()
	found := c.waitFinding(cause, tap)
	var f evidence.Finding
	c.must(f.Unmarshal(found.Marshal()))
	if err := f.Verify(c.Accord()); err != nil || f.Kind() != "concealment" {
		c.t.Errorf("%s is reported as %s: %v", cause, f.Kind(), err)
	}

	// Not even the replicas' signatures can make the same evidence accuse another tap.
	redirect(&f, "tap-0", func(s wire.Statement, signer string) { c.As(signer).Sign(s) })
	if f.Verify(c.Accord()) == nil {
		c.t.Error("forged evidence verifies")
	}
}

// Someone who has copied a tap's key cannot rewrite its lane. The test writes a different first record to a live
// lane. The replicas must refuse the record, report the fork and keep the true tap's receipts.
func TestAClonedKeyThatForksALaneIsConcealment(t *testing.T) {
	longtest.Only(t)
	withThreeAndFive(t, func(t *testing.T, n int) {
		c := start(t, shape{replicas: n, taps: 2})
		tr := c.startTraffic()
		clone := lanewriter.New(t.Context(), c.As("tap-1"), c.receipt(1).Release.Lane)
		totals := wire.Totals{Bytes: 9}
		clone.Append([]wire.Record{{Kind: wire.FrameRecord, Conn: 1, Frame: 1, Number: 1, Size: 9, Digest: wire.Hash{1}, Totals: totals}}, wire.Counters{Totals: totals, Oldest: 1})
		c.wantConcealment(evidence.LaneForked, "tap-1")
		if _, committed := clone.Sizes(); committed > 0 {
			t.Error("the clone's record was acknowledged")
		}
		c.wantServing()
		tr.stop()
		c.WantClean()
		c.WantSealed(c.answers(tr)...)
		c.wantNoFinding("the other tap is honest", func(f *evidence.Finding) bool { return f.Kind() == "concealment" && f.Subject != "tap-1" })
	})
}

// receipt gets an answer on the given link, and returns its receipt.
func (c *testCluster) receipt(link int) *wire.Receipt {
	r, err := evidence.ParseReceipt(c.WaitAnswer(fmt.Sprint("tap-", link), bubble.Request("Hello", 20, false)).Receipt)
	c.must(err)
	return r
}

// A receipt that a tap signed but did not commit proves that P1 was broken. A complaint about such a receipt must
// accuse its tap, and a complaint about a good or an unsigned one must accuse nobody (P7).
func TestASignedReceiptThatItsLaneLacksIsConcealment(t *testing.T) {
	longtest.Only(t)
	withThreeAndFive(t, func(t *testing.T, n int) {
		c := start(t, shape{replicas: n, taps: 3})
		tr := c.startTraffic(c.firstLinkOnly)
		console, err := receipt.NewConsole(c.Node("office-0").Public, c.HTTP)
		c.must(err)
		honest := c.receipt(0)
		if status, err := console.Complain(t.Context(), &honest.Release); err != nil || status.State == receipt.Missing {
			t.Errorf("a complaint about a good receipt: %q, %v", status.State, err)
		}
		honest.Release.Index += 1 << 30
		if status, err := console.Complain(t.Context(), &honest.Release); err == nil {
			t.Errorf("a complaint about a receipt that no tap signed: %q", status.State)
		}
		for link, forge := range map[int]func(*wire.Release){
			1: func(r *wire.Release) { r.Root[0] ^= 1 },     // another record is in its place
			2: func(r *wire.Release) { r.Index += 1 << 30 }, // the lane never gets so far
		} {
			tap, r := fmt.Sprint("tap-", link), c.receipt(link)
			forge(&r.Release)
			c.As(tap).Sign(&r.Release)
			if status, err := console.Complain(t.Context(), &r.Release); err != nil || status.State != receipt.Missing {
				t.Errorf("a complaint about %s: %q, %v", tap, status.State, err)
			}
			c.wantConcealment(evidence.ReceiptMissing, tap)
		}
		c.wantNoFailure(tr)
		c.wantNoFinding("tap-0 is honest", func(f *evidence.Finding) bool { return f.Subject == "tap-0" })
	})
}

// The tap starts with a replica that is cut off from the one that seals, and that leads a quarter of the rounds.
func TestOneCutLinkBetweenReplicasFailsNoRequest(t *testing.T) {
	longUnderRace(t)
	bubble.Test(t, func(t *testing.T) {
		c := start(t, shape{replicas: 4, taps: 1}, "--vaults=3", "--samples=4", "--epoch=2s", "--policy=overdue=4s")
		first := c.replicas[int(quorum.New(c.As("tap-0")).Preferred.Load())%len(c.replicas)]
		leader, _ := c.leader()
		for ; leader == first; leader, _ = c.leader() {
			c.Kill(first)
			c.waitEpochs(2)
			c.Restart(first)
			c.WaitReady("replica")
		}
		c.Partition([]string{first}, []string{leader})
		time.Sleep(2 * time.Second)
		stop := c.StartLoad(bubble.Load{Rate: 5})
		time.Sleep(20 * time.Second)
		if failed := stop().Failed(); len(failed) > 0 {
			t.Errorf("%d requests failed", len(failed))
		}
	})
}
