package standing

import (
	"fmt"
	"slices"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
)

// This file is part of the coverage claim (coverage.go). It says what findings mean for a period. A finding belongs to
// the periods that have its epoch.

// Has reports whether a finding belongs to the period. An undated one is in no period that has ended, since its date
// could take it out again. It is in any other in which two replicas first saw it, unless two saw it before.
func (p Period) Has(f *evidence.Finding) bool {
	if !f.Undated() {
		return p.Includes(f.Epoch)
	}
	within := map[string]bool{}
	for _, m := range f.Measurements {
		if p.Includes(m.Epoch) {
			within[m.Signer] = true
		}
	}
	return !p.Ended && len(within) >= 2 && p.Includes(f.Epoch)
}

// coverageFindings returns the taps with proven concealment in the period, and a sentence for each kind
// of finding that leaves the claim unconfirmed. An [evidence.TapSilent] finding raises no doubt once a finding of
// an outage or of concealment explains the same lane. But if that concealment was found only after the period's end,
// the gap stays in doubt, since the concealment may have begun within the period.
func (p Period) coverageFindings(a *wire.Accord, findings []*evidence.Finding) (concealed, doubts []string) {
	explained, concealedLater := map[wire.LaneID]bool{}, map[wire.LaneID]bool{}
	for _, f := range findings {
		lane := wire.LaneID{Tap: f.Subject, Number: f.Lane}
		if f.Kind() == "outage" || f.Kind() == "concealment" {
			explained[lane] = true
		}
		if f.Kind() == "concealment" && p.isAfter(f.Epoch) {
			concealedLater[lane] = true
		}
	}
	subjects := map[evidence.Cause][]string{}
	for _, f := range findings {
		n, _ := a.InForce(f.Epoch).Node(f.Subject)
		lane := wire.LaneID{Tap: f.Subject, Number: f.Lane}
		switch {
		case !p.Has(f) && !(f.Cause == evidence.RecordsLost && f.Count > 0 && p.Includes(f.Count)): // Its tap may have come back late.
		case f.Kind() == "concealment":
			concealed = append(concealed, f.Subject)
		case n.Role != wire.Tap && f.Cause != evidence.ReceiptUnproven && f.Cause != evidence.RecordsLost:
			// not about a link, or about one that an amendment retired, which is expected to be silent
		case f.Cause != evidence.TapSilent || !explained[lane] || concealedLater[lane]:
			subjects[f.Cause] = append(subjects[f.Cause], f.Subject)
		}
	}
	for _, kind := range []struct {
		cause  evidence.Cause
		format string
	}{
		{evidence.BypassUnproven, "Two checkers got answers without a receipt from %s, but over plain HTTP or under a certificate that no tap confirms, so it is not proved who is to blame."},
		{evidence.ReceiptUnproven, "A receipt from %s is not in the record, but it is not proved who is to blame."},
		{evidence.RecordsLost, "The replicas may have lost answers that were committed through %s."},
		{evidence.TapSilent, "Nothing yet shows whether traffic went around %s during a gap."},
		{evidence.GapsOverBudget, "The evidence puts %s over the budget for gaps."},
		{evidence.RestartsOverBudget, "The evidence puts %s over the budget for restarts."},
		{evidence.InputOverBudget, "The evidence puts %s over the budget for refused requests."},
		{evidence.AbortsOverBudget, "The evidence puts %s over the budget for aborted answers."},
	} {
		if taps := subjects[kind.cause]; len(taps) > 0 {
			doubts = append(doubts, fmt.Sprintf(kind.format, evidence.ListNames(taps)))
		}
	}
	return concealed, doubts
}

// earlierBypassDoubts returns a sentence if a bypass that was found before the period may have gone on during it.
//
// A lane gets only one finding of a bypass, and reports of the first form show further ones only as probes that got no receipt. That changes once
// the tap has a later lane, which the reader knows only if that lane has a finding of its own.
func (c *CoverageClaim) earlierBypassDoubts(p Period, findings []*evidence.Finding) []string {
	bypassedLane, latestLane := map[string]uint64{}, map[string]uint64{} // by tap, as of the period's start
	for _, f := range findings {
		if f.Epoch >= p.First {
			continue
		}
		if f.Cause <= evidence.LaneForked || f.Cause == evidence.BypassUnproven { // These have evidence of their lane.
			latestLane[f.Subject] = max(latestLane[f.Subject], f.Lane)
		}
		if f.Cause == evidence.Bypassed || f.Cause == evidence.BypassUnproven {
			bypassedLane[f.Subject] = max(bypassedLane[f.Subject], f.Lane)
		}
	}
	var taps []string
	for _, l := range c.Links {
		lacking := 0
		for _, r := range l.Reported {
			if r.Receipts < r.Probes {
				lacking++
			}
		}
		if lane, bypassed := bypassedLane[l.Tap]; bypassed && lane == latestLane[l.Tap] && lacking >= 2 {
			taps = append(taps, l.Tap)
		}
	}
	if len(taps) == 0 {
		return nil
	}
	return []string{"Before this period, probes found a way around " + evidence.ListNames(taps) + ". Some probes there still get no receipt, so that may be going on."}
}

// repeatedReceiptDoubts returns a sentence if a finding about a receipt, from before the period, has had to stand for another receipt
// in or after it. Its count is the last epoch in which that happened.
func (p Period) repeatedReceiptDoubts(findings []*evidence.Finding) []string {
	var taps []string
	for _, f := range findings {
		aboutReceipt := f.Cause == evidence.ReceiptMissing || f.Cause == evidence.ReceiptUnproven
		if aboutReceipt && f.Count > 0 && f.Count >= p.First && f.Epoch < p.First {
			taps = append(taps, f.Subject)
		}
	}
	if len(taps) == 0 {
		return nil
	}
	return []string{"Before this period, a receipt from " + evidence.ListNames(taps) + " was found to be off the record. Another has been found since it began."}
}

// laterReceiptDoubts returns a sentence if a receipt that was found to be off the record after the period may have been
// given during it. A receipt has no date, and its holder can complain until its epoch's receipt window ends.
func (c *CoverageClaim) laterReceiptDoubts(a *wire.Accord, p Period, findings []*evidence.Finding) []string {
	var taps []string
	for _, f := range findings {
		aboutReceipt := f.Cause == evidence.ReceiptMissing || f.Cause == evidence.ReceiptUnproven || f.Cause == evidence.LaneForked
		if !aboutReceipt || !p.isAfter(f.Epoch) {
			continue
		}
		policy := &a.InForce(p.Last).Policy
		lastComplaint := c.Through.Add(policy.Epoch.Duration).Add(policy.Deadline.Duration).
			Add(policy.Grace.Duration).Add(policy.ReceiptWindow.Duration)
		if !f.Time.After(lastComplaint) {
			taps = append(taps, f.Subject)
		}
	}
	if len(taps) == 0 {
		return nil
	}
	return []string{"Soon after this period, something that " + evidence.ListNames(taps) + " signed was found to be off the record. The signing may have been within it."}
}

// undatedDoubts returns a sentence if a finding that bears on coverage is about to get its date, which may be in the
// period.
func (p Period) undatedDoubts(undated []*evidence.Finding) []string {
	var taps []string
	for _, f := range undated {
		inPeriod := slices.ContainsFunc(f.Measurements, func(m evidence.Measurement) bool { return !p.isAfter(m.Epoch) })
		if inPeriod && (f.Kind() == "concealment" || f.Kind() == "unexplained-gap" || f.Kind() == "budget") {
			taps = append(taps, f.Subject)
		}
	}
	if len(taps) == 0 {
		return nil
	}
	return []string{"There is a new finding about " + evidence.ListNames(taps) + ", and the replicas have not " +
		"yet agreed on its date."}
}
