package standing

import (
	"cmp"
	"math"
	"net/netip"
	"net/url"
	"slices"
	"strings"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
)

// This file is part of the coverage claim (coverage.go). It works out from the checkers' probe reports
// whether they would have noticed a bypass, which is model output that went around a tap. It takes two
// checkers to prove a bypass, so a link counts as probed only while at least two of them get receipts
// from it.

// ProbeSpeedup is how many times more often a checker probes a link while its tap is not recording, unless it has
// secret requests, which that would give away.
const ProbeSpeedup = 8

// countProbes fills in each link's counts of probes and receipts, from the period's reports.
// A report identifies a link only by its position among the taps of its epoch's terms, and an
// amendment can change those positions. So the reports are first summed separately for each set of terms.
func (c *CoverageClaim) countProbes(a *wire.Accord, reports []*evidence.ProbeReport) {
	type source struct {
		terms   *wire.Accord
		checker string
	}
	type counts struct{ sent, receipted, excused uint64 }
	sums := map[source][]counts{}
	for _, r := range reports {
		from := source{a.At(r.Epoch), r.Signer}
		if sums[from] == nil {
			sums[from] = make([]counts, len(r.Links))
		}
		sum := sums[from]
		for i, l := range r.Links {
			sum[i].sent += uint64(l.Sent)
			sum[i].receipted += uint64(l.Receipted)
			sum[i].excused += uint64(l.Excused)
		}
	}
	for i := range c.Links {
		l := &c.Links[i]
		var sent, receipted, excused []uint64
		for _, checker := range a.Checkers() {
			own := ReportedProbes{Checker: checker}
			for from, sum := range sums {
				if at := slices.Index(from.terms.Own().Names(wire.Tap), l.Tap); at >= 0 && from.checker == checker {
					own.Probes += sum[at].sent
					own.Receipts += sum[at].receipted
					own.Excused += sum[at].excused
				}
			}
			l.Reported = append(l.Reported, own)
			sent, receipted = append(sent, own.Probes), append(receipted, own.Receipts)
			excused = append(excused, own.Excused)
		}
		l.Probes, l.Receipts = evidence.MedianChecker(sent), evidence.MedianChecker(receipted)
		l.Excused = evidence.MedianChecker(excused)
	}
}

// probeDoubts returns a sentence for each way in which probes could have missed a bypass.
func (c *CoverageClaim) probeDoubts(a *wire.Accord, reports []*evidence.ProbeReport, firstEpoch uint64) (doubts []string) {
	failing := unprobedLinks(a, reports, firstEpoch)
	if len(failing) > 0 {
		doubts = append(doubts, "Probes failed to get receipts from "+evidence.ListNames(failing)+" although the tap was running, so a bypass could have gone unseen. The checkers' logs give the error.")
	}
	var seldom []string
	for _, l := range c.Links {
		// Two checkers must each have at least one receipt, and at least expected/4 - 2 of
		// them, with the excused probes. A checker that is working does not fall that far short by chance.
		enough := max(1, l.expected/4-2)
		if (l.Receipts == 0 || float64(l.Receipts+l.Excused) < enough) && !slices.Contains(failing, l.Tap) {
			seldom = append(seldom, l.Tap)
		}
	}
	if len(seldom) > 0 {
		doubts = append(doubts, "Too few probes have got a receipt from "+evidence.ListNames(seldom)+" to show that a bypass would be seen.")
	}
	return doubts
}

// OnLoopback reports whether a link's URL is on the checker's own machine, where nobody is on the path to forge a bypass.
func OnLoopback(link string) bool {
	u, err := url.Parse(link)
	if err != nil {
		return false
	}
	address, _ := netip.ParseAddr(u.Hostname())
	return address.IsLoopback()
}

// plainLinks returns a sentence if a link was served in the clear in one of the epochs. Anybody on the path could then
// have forged a bypass, so none could be proved. Epochs under earlier rules passed all the same.
func plainLinks(a *wire.Accord, sheets Timeline, epochs []*evidence.Summary) []string {
	var lastOld uint64
	for _, e := range epochs {
		if !e.Rules.Since(wire.Format6Rules) {
			lastOld = e.Epoch
		}
	}
	plain := map[string]bool{}
	var seen *wire.Accord
	for _, t := range sheets {
		if terms := a.At(t.Epoch); t.Epoch > lastOld && terms != seen {
			seen = terms
			for _, n := range terms.Latest().Nodes {
				if n.Role == wire.Tap && strings.HasPrefix(n.Public, "http://") && !OnLoopback(n.Public) {
					plain[n.Name] = true
				}
			}
		}
	}
	if len(plain) == 0 {
		return nil
	}
	return []string{"The accord has no https address for " + evidence.ListNames(inAccordOrder(a, plain)) +
		", so a bypass could not have been proved."}
}

// unprobedLinks returns the links on which a bypass could have gone unproved because probes were failing.
// It returns a link if both of these hold:
//
//   - Some checker reports an [evidence.LinkFailure] that is still going on, or that lasted longer than the gap
//     budget.
//   - Fewer than two checkers were reporting at that time without such a failure of the link.
func unprobedLinks(a *wire.Accord, reports []*evidence.ProbeReport, firstEpoch uint64) (taps []string) {
	latest, ofEpoch := latestReports(reports), map[uint64][]*evidence.ProbeReport{}
	var lastEpoch uint64
	for _, r := range reports {
		ofEpoch[r.Epoch], lastEpoch = append(ofEpoch[r.Epoch], r), max(lastEpoch, r.Epoch)
	}
	for _, r := range reports {
		if r.Epoch < firstEpoch {
			continue
		}
		// Checkers do not report in step, so "at the time" includes a few epochs on either side.
		p := a.InForce(r.Epoch).Policy
		near := 1 + uint64(reportLag/p.Epoch.Duration)
		current := r == latest[r.Signer] && lastEpoch-r.Epoch <= near
		for _, f := range r.Failures {
			matters := f.Length > p.GapBudget.Duration || f.Ongoing && current
			if !matters || slices.Contains(taps, f.Tap) {
				continue
			}
			failed := map[string]bool{} // has an entry for each checker that reported at the time
			for step := range 2*near + 1 {
				for _, other := range ofEpoch[r.Epoch-near+step] {
					its := other.Failure(f.Tap)
					failed[other.Signer] = failed[other.Signer] || its.Ongoing || its.Length > p.GapBudget.Duration
				}
			}
			working := 0
			for _, hadFailure := range failed {
				if !hadFailure {
					working++
				}
			}
			if working < 2 {
				taps = append(taps, f.Tap)
			}
		}
	}
	return taps
}

// latestReports returns each checker's last report. The reports must be given in the order in which they
// were last written.
func latestReports(reports []*evidence.ProbeReport) map[string]*evidence.ProbeReport {
	latest := map[string]*evidence.ProbeReport{}
	for _, r := range reports {
		if before := latest[r.Signer]; before == nil || r.Epoch >= before.Epoch {
			latest[r.Signer] = r
		}
	}
	return latest
}

// ProbesIn returns an upper bound on how many exchanges in some consecutive epochs were the checkers'
// probes. If the bound covers all the traffic, the operator may be serving its customers somewhere
// else.
//
// A checker process that has died, or cannot reach the replicas, may have sent probes after its last
// report. The bound allows for the expected number of those, until another process of the same checker
// reports.
//
// One checker could report too few, so that its probes pass for customers, or too many, so that customers
// pass for probes. So a checker's count is believed only as far as chance explains how it differs from the
// median checker's.
func ProbesIn(a *wire.Accord, reports []*evidence.ProbeReport, epochs []*evidence.Summary) uint64 {
	if len(epochs) == 0 {
		return 0
	}
	first, last := epochs[0].Epoch, epochs[len(epochs)-1].Epoch

	// sums[i] is how many probes a checker is expected to send in the first i of the epochs.
	sums, links := make([]float64, len(epochs)+1), map[*wire.Accord]float64{}
	for i, e := range epochs {
		terms := a.At(e.Epoch)
		if links[terms] == 0 {
			links[terms] = float64(len(terms.Own().Names(wire.Tap)))
		}
		sums[i+1] = sums[i] + links[terms]*float64(e.Length)/float64(terms.Own().Policy.Probe.Duration)
	}

	var sent []float64
	for _, checker := range a.Checkers() {
		var delivered, unreported float64
		runs := probeRuns(reports, checker)
		if first > 1 { // The checker may have had a process whose reports are too old to have been read.
			to := last
			if len(runs) > 0 {
				to = min(last, runs[0][0].Epoch)
			}
			if to >= first {
				unreported = sums[to-first+1]
			}
		}
		for i, run := range runs {
			for j, r := range run {
				// A checker hears of a seal late, so a report may count probes from any epoch up to
				// that of its process's next report.
				if r.Epoch <= last && run[min(j+1, len(run)-1)].Epoch >= first {
					delivered += float64(r.Delivered)
				}
			}
			from, to := run[len(run)-1].Epoch, last
			if i+1 < len(runs) {
				to = min(last, max(from, runs[i+1][0].Epoch))
			}
			from = max(from, first)
			if from <= to {
				unreported += sums[to-first+1] - sums[from-first]
			}
		}
		if unreported > 0 {
			unreported += 3*math.Sqrt(unreported) + 1 // three standard deviations of a Poisson count
		}
		sent = append(sent, delivered+unreported)
	}
	chance := func(n float64) float64 { return 5*math.Sqrt(n) + 10 }
	median := evidence.MedianChecker(sent)
	usual := max(median, sums[len(epochs)]) // The other two may be unable to reach the links.
	var bound float64
	for _, n := range sent {
		bound += min(max(n, median-chance(median)), usual+chance(usual))
	}
	return uint64(math.Ceil(bound))
}

// probeRuns groups a checker's reports by the process that made them. The groups, and the reports in
// each, are in order of epoch.
func probeRuns(reports []*evidence.ProbeReport, checker string) (runs [][]*evidence.ProbeReport) {
	own := slices.DeleteFunc(slices.Clone(reports), func(r *evidence.ProbeReport) bool { return r.Signer != checker })
	slices.SortStableFunc(own, byEpoch)
	index := map[uint64]int{}
	for _, r := range own {
		i, ok := index[r.Run]
		if !ok {
			i = len(runs)
			index[r.Run] = i
			runs = append(runs, nil)
		}
		runs[i] = append(runs[i], r)
	}
	return runs
}

func byEpoch(x, y *evidence.ProbeReport) int { return cmp.Compare(x.Epoch, y.Epoch) }
