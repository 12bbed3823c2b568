package rules

import (
	"math"
	"slices"
	"strings"
	"time"

	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/replica/kv"
)

// Coverage is the share of real time in which each link's tap was recording. This file reads the evidence for it, which
// is called observations: the epochs' timesheets, and the checkers' reports of their probes. standing.AssessCoverage
// draws the conclusions.

// LatestProbeReports returns the latest report of each checker that has made one.
// That is the most recently saved of its reports on its highest epoch.
func (s State) LatestProbeReports() (reports []*evidence.ProbeReport) {
	for _, checker := range s.Accord.Checkers() {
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
		if report.Failure(tap).Ongoing {
			failing[report.Signer] = true
		}
	}
	return len(failing) >= 2
}

// PlaceBits is how many of the low bits of a cursor of observations say how many of a chapter's have been sent. The
// rest are the revision just before that chapter's.
const PlaceBits = 20

// ObservationsPage is like [State.SavedPage], for the timesheets and probe reports of the epochs from first to last.
// It passes over a filed epoch that it cannot read. The caller knows that by the missing timesheet.
func (s State) ObservationsPage(first, last, after uint64, limit int) (page [][]byte, cursor uint64, _ error) {
	p, revision := pager{limit: limit}, after>>PlaceBits
	for e := range s.View.Since(revision) {
		p.sent, p.seen = 0, 0
		if epoch := observedIn(e.Key); epoch >= max(first, 1) && epoch <= last && !p.add(e.Value) {
			return p.page, e.Revision << PlaceBits, nil
		}
		if !chapters.contains(e.Key) {
			continue
		}
		if e.Revision == revision+1 {
			p.sent = after % (1 << PlaceBits)
		}
		ch := chapters.parse(e)
		for epoch := max(first, ch.First); epoch <= min(last, ch.Last); epoch++ {
			c, err := s.ReadChapter(ch.ChapterID, epoch)
			if err != nil {
				continue
			}
			if !p.add(append(c.reports, c.timesheet)...) {
				return p.page, (e.Revision-1)<<PlaceBits + p.seen, nil
			}
		}
	}
	return p.page, s.View.Revision() << PlaceBits, nil
}

// observedIn returns the epoch of the timesheet or probe report that a key holds, or 0.
func observedIn(key string) uint64 {
	if rest, isReport := strings.CutPrefix(key, probeReports.name); isReport {
		checker, _, _ := strings.Cut(rest, "/")
		return probeReports.under(checker).numberIn(key)
	}
	if timesheets.contains(key) {
		return timesheets.numberIn(key)
	}
	return 0
}

// longestLife is more ledger time than can have passed, and leaves room to add any wait to it.
const longestLife = math.MaxInt64 / 2

// WatchedUntil returns the latest ledger time that the saved watches prove to have been reached, or beyond if that is later.
// It takes the word of the named replica, which is this one, or of any two. A key that has been replaced proves nothing.
func (s State) WatchedUntil(self string, beyond time.Duration) time.Duration {
	ends := []time.Duration{beyond, beyond}
	for _, replica := range s.Accord.Replicas() {
		w := s.lastWatch(replica)
		if w == nil || w.To <= beyond || w.To > longestLife || s.Accord.CheckSignedSince(w, math.MaxUint64) != nil {
			continue
		}
		ends = append(ends, w.To)
		if replica == self {
			ends = append(ends, w.To)
		}
	}
	slices.Sort(ends)
	return ends[len(ends)-2]
}
