package rules_test

import (
	"errors"
	"math"
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/replica/kv"
	"github.com/tapseal/tapseal/internal/replica/rules"
	"github.com/tapseal/tapseal/test/support/rulestest"
)

func TestAProbeReportIsReplacedOnlyByALaterVersionAndFewAreKept(t *testing.T) {
	w := rulestest.New(t, 1)
	offer := func(epoch, run uint64, version uint32) error {
		return w.Offer(&evidence.ProbeReport{Epoch: epoch, Run: run, Version: version, Links: make([]evidence.LinkProbes, 1)}, "checker-0", nil)
	}
	must(t, errors.Join(offer(1, 7, 1), offer(1, 7, 3), offer(1, 7, 3)))
	must(t, offer(1, 7, 2))
	if kept := w.State().LatestProbeReports()[0]; kept.Version != 3 {
		t.Errorf("an older version has replaced the latest: %+v", kept)
	}
	if offer(2, 7, 1) == nil {
		t.Error("a report on an epoch that has not begun was taken")
	}
	for run := range uint64(2 * rules.MaxProbeReports) {
		offer(1, 100-run, 1)
	}
	if n := w.View.Count("probes/"); n != rules.MaxProbeReports {
		t.Errorf("a replica holds %d reports", n)
	}
	must(t, offer(1, 90, 2))
	if latest := w.State().LatestProbeReports()[0]; latest.Run != 90 {
		t.Errorf("the latest report is %+v", latest)
	}
}

func TestAGapStaysUnexplainedWhileTwoCheckersGetNoReceipts(t *testing.T) {
	w, _ := crashed(t)
	report := func(checker string, version uint32, ongoing bool) {
		failures := []evidence.LinkFailure{{Tap: "tap-0", Length: time.Minute, Ongoing: ongoing}}
		must(t, w.Offer(&evidence.ProbeReport{Epoch: 1, Version: version, Links: make([]evidence.LinkProbes, 1), Failures: failures}, checker, nil))
	}
	report("checker-0", 1, true)
	report("checker-1", 1, true)
	w.Pass(400 * time.Millisecond)
	w.Open("tap-0")
	w.Pass(10 * time.Second)
	w.WantFindings(evidence.TapSilent)
	report("checker-1", 2, false)
	w.Pass(time.Second)
	if f := w.WantFindings(evidence.TapSilent, evidence.TapReturned)[1]; f.Count != 0 {
		t.Error(f.Detail())
	}
}

// Only whoever holds the replica's key can sign such a watch. The next deadline would not fit in a number, and the replica would panic.
func TestAWatchFromTheEndOfTimeProvesNothing(t *testing.T) {
	w := rulestest.New(t, 1)
	for _, to := range []time.Duration{time.Hour, math.MaxInt64} {
		watch := &evidence.Watch{Epoch: 1, To: to}
		w.SignAs(watch, "replica-0")
		w.Commit(kv.Txn{Put: []kv.Entry{{Key: watch.Key(), Value: wire.Marshal(watch)}}})
		if got := w.State().WatchedUntil("replica-0", 0); (got == to) != (to == time.Hour) {
			t.Errorf("a watch until %v proves %v", to, got)
		}
	}
}
