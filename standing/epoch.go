package standing

import (
	"slices"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
)

// EpochDoubts returns a sentence for each budget that an epoch's own seals put it over, and for a draw that was too thin.
// Each leaves a claim unconfirmed in every period that has the epoch, so a reader of one bundle may not pass it.
//
// It leaves out compute, which has [ComputeAccountOf], and the time that went unrecorded, which findings outside the
// bundle can explain.
func EpochDoubts(a *wire.Accord, e *evidence.Summary) []string {
	_, doubts := Period{}.coverageFindings(a, e.Findings)
	doubts = append(doubts, earlySealDoubts(a, []*evidence.Summary{e})...)
	if e.Diluted(a) {
		doubts = append(doubts, thinDraw(e))
	}
	return slices.DeleteFunc(append(doubts, overSignallingBudget(a, e)), func(doubt string) bool { return doubt == "" })
}
