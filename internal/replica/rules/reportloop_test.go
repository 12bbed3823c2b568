package rules_test

import (
	"testing"
	"time"

	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/test/support/rulestest"
)

func TestACheckerCanReportABypassAfterACrashLoop(t *testing.T) {
	w := rulestest.New(t, 1)
	offer := func(run uint64, doubts ...evidence.LinkDoubt) error {
		r := &evidence.ProbeReport{Epoch: 1, Run: run, Version: 1, Length: time.Second, Doubts: doubts}
		r.Links = make([]evidence.LinkProbes, 1)
		return w.Offer(r, "checker-0", nil)
	}
	run, sighting := uint64(1), evidence.LinkDoubt{Tap: "tap-0", Bypassed: 1}
	for offer(run) == nil && run < 1000 {
		run++
	}
	must(t, offer(run, sighting))
	for offer(run, sighting) == nil && run < 1000 {
		run++
	}
	if run > 100 {
		t.Errorf("a checker has made %d reports of one epoch", run)
	}
}
