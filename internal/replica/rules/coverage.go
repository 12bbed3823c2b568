package rules

import (
	"fmt"

	"github.com/tapseal/tapseal/audit"
	"github.com/tapseal/tapseal/internal/replica/kv"
)

// Coverage is the share of real time in which each link's tap was recording. This file stores the two kinds of
// evidence for it. A watch is a replica's statement of which lanes it saw growing, and for how long. A probe report is
// a checker's count of the probes, or test requests, that it sent to each link, and of those that got a receipt.
// Unlike other facts, both are overwritten by later versions. audit.AssessCoverage draws the conclusions.

// maxProbeReports is how many reports one checker may make on one epoch. A checker begins a new report whenever it
// restarts.
const maxProbeReports = 16

// SaveWatches signs this replica's watches, and writes each over any shorter version of itself.
func (s State) SaveWatches(unsaved []*audit.Watch) (t kv.Txn) {
	for _, watch := range unsaved {
		t.Put = append(t.Put, s.signed(watch))
	}
	return t
}

// admitProbeReport takes a checker's report, which may replace an earlier version of the same report.
func (s State) admitProbeReport(r *audit.ProbeReport) (*kv.Txn, error) {
	if r.Epoch > s.LastSealed()+1 {
		return nil, fmt.Errorf("epoch %d has not begun", r.Epoch)
	}
	held, exists := keyOf(r).lookup(s)
	if !exists && probeReports.under(r.Signer).under(padded(r.Epoch)).count(s) >= maxProbeReports {
		return nil, fmt.Errorf("%s already has %d probe reports for epoch %d", r.Signer, maxProbeReports, r.Epoch)
	}
	if exists && held.Version >= r.Version {
		return nil, ConflictError(r, factEntry(held))
	}
	t := put(factEntry(r))
	t.Unchanged = []kv.Entry{keyOf(r).unchanged(s)}
	return &t, nil
}

// LatestProbeReports returns the latest report of each checker that has made one.
// That is the most recently written of its reports on its highest epoch.
func (s State) LatestProbeReports() (reports []*audit.ProbeReport) {
	for _, checker := range s.Accord.Names(audit.Checker) {
		own := probeReports.under(checker)
		var latest kv.Entry
		for e := range s.View.Range(own.under(padded(own.lastNumber(s))).name, "") {
			if e.Revision > latest.Revision {
				latest = e
			}
		}
		if latest.Revision > 0 {
			reports = append(reports, own.parse(latest))
		}
	}
	return reports
}

// probesFail reports whether at least two checkers get no receipts from a link even while its tap runs. If their
// probes do not reach the link, they could not notice the operator serving around the tap either. So the link's gaps
// stay unexplained until the probes work again.
func (s State) probesFail(tap string) bool {
	failing := map[string]bool{}
	for _, report := range s.LatestProbeReports() {
		if report.Failure(tap).Ongoing && report.Verify(s.Accord) == nil {
			failing[report.Signer] = true
		}
	}
	return len(failing) >= 2
}

func isObservation(key string) bool { return watches.contains(key) || probeReports.contains(key) }

// ObservationsPage returns up to limit encoded watches and probe reports that were
// written after a revision, and the revision from which to ask for the next page.
func (s State) ObservationsPage(after uint64, limit int) (page [][]byte, cursor uint64) {
	return s.page(after, limit, isObservation)
}

// SavedObservationsPage is like [State.ObservationsPage], for the saved evidence.
func (s State) SavedObservationsPage(after uint64, limit int) (page [][]byte, cursor uint64) {
	return s.saved().ObservationsPage(after, limit)
}

// IsNewObservation reports whether f is a watch or a probe report of which the saved evidence has no version as late.
func (s State) IsNewObservation(f audit.Fact) bool {
	switch f := f.(type) {
	case *audit.Watch:
		held, has := keyOf(f).lookup(s.saved())
		return !has || f.To > held.To
	case *audit.ProbeReport:
		held, has := keyOf(f).lookup(s.saved())
		return !has || f.Version > held.Version
	}
	return false
}
