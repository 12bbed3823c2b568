package console

import (
	"testing"
	"time"

	"github.com/tapseal/tapseal/audit"
	"github.com/tapseal/tapseal/internal/office/evidence"
	"github.com/tapseal/tapseal/test/support/nodetest"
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
	c.wantOnPage(t, "/?period=all", "is not in compliance", "There may be more")
	c.wantOnPage(t, "/downloads/epochs/1", "epoch-1.bundle")
}

// A lying replica has archived epoch 2 before checker-2 could vote. Only its absence from epoch 1 is real (P9).
func TestVotesThatWereCutOffAreNoAbsence(t *testing.T) {
	w := newWorld(3)
	w.epochs[0].Participation[2].Votes, w.epochs[1].Participation[2].Votes = 2990, 2000
	w.find(audit.CheckerAbsent, "checker-2", 0, time.Minute)
	o := get[Overview](t, w.console(t, Options{}), "/overview")
	if c := o.Checkers[2]; c.Backlog != 0 || c.Behind || len(o.Attention) != 1 || o.Attention[0].Page != "/findings/checker-absent/checker-2/1" {
		t.Errorf("the checker is shown as %+v, with %+v", c, o.Attention)
	}
}
