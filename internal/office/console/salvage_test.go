package console

import (
	"testing"

	"github.com/tapseal/tapseal/audit"
	"github.com/tapseal/tapseal/internal/node/nodetest"
	"github.com/tapseal/tapseal/internal/office/evidence"
)

// A lying replica has erased an epoch with mismatches, before this console ever read the ledger (P9).
func TestAFailureFromSavedEvidenceIsListedCountedAndReported(t *testing.T) {
	cluster := nodetest.New(t, nil)
	bundle := cluster.MismatchedEpoch()
	for _, name := range cluster.Accord.Names(audit.Replica) {
		cluster.ServeSaved(name, nodetest.Chunks(bundle))
	}
	c := newConsole(cluster.Self("office-0"), Options{}, func() error { return nil })
	c.salvage(t.Context(), evidence.NewReader(c.self, ""))

	s := c.snapshot.Load()
	if len(s.findings) != 1 || s.findings[0].Kind != "mismatch" || s.failed() != float64(len(bundle.Challenges)) {
		t.Fatalf("%d findings, and %v failed challenges", len(s.findings), s.failed())
	}
	if report := get[Report](t, c, "/findings/"+s.findings[0].ID); len(report.Challenges)+report.More != len(bundle.Challenges) {
		t.Errorf("the report has %d challenges, and %d more", len(report.Challenges), report.More)
	}
}
