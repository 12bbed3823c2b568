package standing

import (
	"math"
	"slices"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
)

// EpochDoubts returns a sentence for each budget that an epoch's own seals or timesheet put it over, and for a draw that was too thin.
// Each leaves a claim unconfirmed in every period that has the epoch, so a reader of one bundle may not pass it.
//
// It leaves out compute, which has [ComputeAccountOf], and the inspection's own outages. It also leaves out gaps within the
// budget, which are in order only if findings outside the bundle explain them.
func EpochDoubts(a *wire.Accord, e *evidence.Summary) []string {
	_, doubts := Period{}.coverageFindings(a, e.Findings)
	doubts = append(doubts, earlySealDoubts(a, []*evidence.Summary{e})...)
	doubts = append(doubts, ownGapDoubts(a, e.Timesheet)...)
	if e.Diluted(a) {
		doubts = append(doubts, thinDraw(e))
	}
	return slices.DeleteFunc(append(doubts, overSignallingBudget(a, e)), func(doubt string) bool { return doubt == "" })
}

// ownGapDoubts returns a sentence if some taps were away for longer than the budget in one epoch. t may be nil.
func ownGapDoubts(a *wire.Accord, t *evidence.Timesheet) []string {
	if t == nil {
		return nil
	}
	var c CoverageClaim
	terms := a.InForce(t.Epoch)
	for _, tap := range terms.Names(wire.Tap) {
		l := LinkCoverage{Tap: tap, declared: math.MaxInt64} // so that only what is too much in any period counts
		l.addGaps(t, 0, &terms.Policy)
		l.Gaps = l.wholeGaps(LinkSilent)
		c.Links = append(c.Links, l)
	}
	return c.gapDoubts()
}
