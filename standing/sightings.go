package standing

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
)

// This file is part of the coverage claim (coverage.go). It judges the doubts in the checkers' probe reports
// ([evidence.LinkDoubt]): output that came with no valid receipt, and times in which nobody was probing.
//
// A report belongs to one epoch. So unlike a finding, of which a lane gets only one, it shows in which periods a bypass went on.

const (
	// A network breaks a connection now and then. So a checker may see allowedBreaks answers of one link break off, and
	// one more for each probesPerBreak probes that it has sent there since.
	allowedBreaks  = 2
	probesPerBreak = 1000
)

// sightings returns the taps on which two checkers saw a bypass go on that was found before the period, and a sentence for each
// other way in which probes may have got output with no receipt. The reports are those of the period's epochs.
func (p Period) sightings(a *wire.Accord, reports []*evidence.ProbeReport, findings []*evidence.Finding) (concealed,
	doubts []string) {
	var suspect, witnesses, breaking []string
	byChecker := map[string][]*evidence.ProbeReport{}
	doubted := map[string]bool{}
	for _, r := range reports {
		byChecker[r.Signer] = append(byChecker[r.Signer], r)
		for _, d := range r.Doubts {
			doubted[d.Tap] = true
		}
	}
	for _, tap := range inAccordOrder(a, doubted) {
		proving, overBudget := 0, 0
		for _, checker := range a.Checkers() {
			own := byChecker[checker]
			bypassed := slices.ContainsFunc(own, func(r *evidence.ProbeReport) bool { return r.Doubt(tap).Bypassed > 0 })
			if bypassed {
				proving++
			}
			if bypassed || slices.ContainsFunc(own, func(r *evidence.ProbeReport) bool { return r.Doubt(tap).Odd > 0 }) {
				suspect, witnesses = append(suspect, tap), append(witnesses, checker)
			}
			if breaksTooOften(a, own, tap) {
				overBudget++
			}
		}
		foundBefore := func(f *evidence.Finding) bool {
			return f.Cause == evidence.Bypassed && f.Subject == tap && f.Epoch < p.First
		}
		if proving >= 2 && slices.ContainsFunc(findings, foundBefore) {
			concealed = append(concealed, tap)
		}
		if overBudget >= 2 {
			breaking = append(breaking, tap)
		}
	}
	if len(suspect) > 0 {
		doubts = append(doubts, fmt.Sprintf("Probes of %s got what may be model output, with no valid receipt. That rests on the word of %s, and does not prove who is to blame. The checkers' logs say more.",
			evidence.ListNames(suspect), evidence.ListNames(witnesses)))
	}
	if len(breaking) > 0 {
		doubts = append(doubts, "Two checkers' answers from "+evidence.ListNames(breaking)+" kept breaking off before their receipts, although the tap was running. A bad network would look like this, and so would a bypass.")
	}
	return concealed, doubts
}

// breaksTooOften reports whether, in any run of epochs, more of one checker's answers from a link broke off than is allowed.
func breaksTooOften(a *wire.Accord, own []*evidence.ProbeReport, tap string) bool {
	var breaks float64
	for _, r := range slices.SortedStableFunc(slices.Values(own), byEpoch) {
		breaks += float64(r.Doubt(tap).Broken)
		if breaks == 0 {
			continue
		}
		if i := slices.Index(a.InForce(r.Epoch).Names(wire.Tap), tap); i >= 0 {
			breaks = max(0, breaks-float64(r.Links[i].Sent)/probesPerBreak)
		}
		if breaks > allowedBreaks {
			return true
		}
	}
	return false
}

// waitingProbes returns a sentence if probes that have not ended may yet show a bypass in the period.
//
// For a past period, one probe that was sent before its end is enough. A checker that stops loses its probes, and its last
// figure grows no more, so that doubt soon lapses. In a period that is still going on there are always probes under way, so
// two checkers must each have waited for too long.
func waitingProbes(a *wire.Accord, e CoverageEvidence) []string {
	past, age := e.Period.asked || e.Period.Ended, time.Duration(0)
	if e.Period.Ended {
		age = e.Timeline.Age(e.Period.Last)
	}
	var waiting []string
	for checker, r := range latestReports(e.Reports) {
		longest := evidence.MostUnprobed(&a.InForce(r.Epoch).Policy)
		if past {
			longest = max(age-reportLag, 0)
		}
		if r.Waiting > longest {
			waiting = append(waiting, checker)
		}
	}
	if len(waiting) == 0 || !past && len(waiting) < 2 {
		return nil
	}
	return []string{"Probes by " + evidence.ListNames(waiting) + " are still waiting for their answers, and may yet show a bypass in this period."}
}

// An absence follows one checker's probing of one link, through consecutive epochs.
type absence struct {
	length time.Duration // since the checker was last known to be getting receipts
	since  int           // the index of the epoch in which that began
}

// unprobedStretches returns a sentence if, in one of the epochs, two checkers had each gone for too long without a receipt
// from some link. The totals for the period are not enough: a day without checkers would vanish in a good month.
//
// A running checker measures its own waits. The time in which it was not running is what its reports leave of each epoch.
func unprobedStretches(a *wire.Accord, reports []*evidence.ProbeReport, epochs Timeline) []string {
	type source struct {
		checker string
		epoch   uint64
	}
	type process struct {
		checker string
		run     uint64
	}
	own, lastEpoch := map[source][]*evidence.ProbeReport{}, map[process]uint64{}
	for _, r := range reports {
		own[source{r.Signer, r.Epoch}] = append(own[source{r.Signer, r.Epoch}], r)
		lastEpoch[process{r.Signer, r.Run}] = max(lastEpoch[process{r.Signer, r.Run}], r.Epoch)
	}

	type place struct {
		tap   string
		epoch int // an index
	}
	checkers := a.Checkers()
	tooLong := map[place][]time.Duration{} // for each checker, the longest absence that touches the epoch, if it was too long
	for n, checker := range checkers {
		note := func(tap string, epoch int, length time.Duration) {
			at := place{tap, epoch}
			if tooLong[at] == nil {
				tooLong[at] = make([]time.Duration, len(checkers))
			}
			tooLong[at][n] = max(tooLong[at][n], length)
		}
		var terms *wire.Accord
		var taps []string
		var absences []absence  // one for each of taps
		var runsInto uint64     // the last epoch of any process that has reported on an earlier one
		var ahead time.Duration // how far the earlier reports reach into this epoch
		for i, e := range epochs {
			if now := a.At(e.Epoch); now != terms {
				before, had := taps, absences
				if terms != nil &&
					evidence.MostUnprobed(&now.Own().Policy) < evidence.MostUnprobed(&terms.Own().Policy) {
					before, ahead = nil, 0 // A wait is judged by the terms of its own time.
				}
				if terms != nil && addsALink(terms, now) {
					ahead = 0 // Those probes went to the links of the earlier terms.
				}
				terms, taps, absences = now, now.Own().Names(wire.Tap), nil
				for _, tap := range taps {
					if at := slices.Index(before, tap); at >= 0 {
						absences = append(absences, had[at])
					} else {
						absences = append(absences, absence{since: i})
					}
				}
			}
			made, most := own[source{checker, e.Epoch}], evidence.MostUnprobed(&terms.Own().Policy)
			var outlasted []bool // for each report, whether its process ran to the epoch's end
			for _, r := range made {
				outlasted = append(outlasted, r.Length == 0 || lastEpoch[process{checker, r.Run}] > e.Epoch)
				for _, d := range r.Doubts {
					if d.Quiet > most {
						note(d.Tap, i, d.Quiet)
					}
				}
			}
			for link, tap := range taps {
				away, ended := e.Length-e.Down.Total(), false
				probed := len(made) == 0
				for k, r := range made {
					if r.Links[link].Receipted == 0 && r.Links[link].Excused == 0 {
						continue
					}
					away = max(0, away-r.Length)
					if r.Length == 0 { // A report of the first form speaks for its whole epoch.
						away = 0
					}
					ended, probed = ended || outlasted[k], true
				}
				if probed && runsInto > e.Epoch { // It ran throughout, however late it heard that the epoch had begun.
					away = max(0, away-ahead)
				}
				s := &absences[link]
				s.length = evidence.SaturatingAdd(s.length, away)
				if s.length > most {
					for ; s.since < i; s.since++ {
						note(tap, s.since, s.length)
					}
					note(tap, i, s.length)
				}
				if ended {
					*s = absence{since: i + 1}
				}
			}
			for _, r := range made {
				runsInto = max(runsInto, lastEpoch[process{checker, r.Run}])
				ahead = evidence.SaturatingAdd(ahead, r.Length)
			}
			ahead = max(0, ahead-e.Length)
		}
	}

	unprobed, longest := map[string]bool{}, time.Duration(0)
	for at, lengths := range tooLong {
		if two := evidence.MedianChecker(lengths); two > 0 {
			unprobed[at.tap], longest = true, max(longest, two)
		}
	}
	if len(unprobed) == 0 {
		return nil
	}
	return []string{fmt.Sprintf("For %s, fewer than two checkers got a receipt from %s, so a bypass could not have been proved.",
		spell(longest), evidence.ListNames(slices.Collect(maps.Keys(unprobed))))}
}

// addsALink reports whether the later terms have a link that the earlier ones lack, or have at another address.
func addsALink(earlier, later *wire.Accord) bool {
	return slices.ContainsFunc(later.Own().Names(wire.Tap), func(tap string) bool {
		was, _ := earlier.Directory().Node(tap)
		is, _ := later.Directory().Node(tap)
		return was.Public != is.Public || !slices.Contains(earlier.Own().Names(wire.Tap), tap)
	})
}
