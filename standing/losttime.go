package standing

import (
	"fmt"
	"time"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
)

// lostTime returns a sentence if two checkers waited much longer for an epoch to end than its timesheet says. Replicas
// whose machines restart can time that only by their wall clocks, which may have gone back meanwhile.
//
// A checker that only hears of a seal late has that much less of a later epoch. So each epoch is judged together with
// those after it, and sheets must be consecutive.
func lostTime(a *wire.Accord, of CoverageEvidence, reports []*evidence.ProbeReport, sheets Timeline) []string {
	type run struct {
		checker string
		number  uint64
	}
	runs := map[run]waits{}
	for _, r := range reports {
		by := run{r.Signer, r.Run}
		if runs[by] == nil {
			runs[by] = waits{}
		}
		if sheet := sheets.At(r.Epoch); sheet != nil && sheet.Certified {
			runs[by][r.Epoch] = r.Length - sheet.Length
		}
	}
	for _, e := range of.Period.Of(of.Epochs) {
		if e.Epoch == 1 || !e.Rules.Since(wire.Format5Rules) {
			continue
		}
		slack, witness := max(a.InForce(e.Epoch).Policy.GapBudget.Duration, 10*time.Second), ""
		for by, w := range runs {
			if !w.lost(e.Epoch, slack) {
				continue
			}
			if witness != "" && witness != by.checker {
				return []string{fmt.Sprintf("Two checkers waited longer for epoch %d than the replicas say that it "+
					"lasted. An outage may be missing, as if the replicas' clocks had gone back during it.", e.Epoch)}
			}
			witness = by.checker
		}
	}
	return nil
}

// waits has how much longer each epoch was for one run of a checker than its timesheet says.
type waits map[uint64]time.Duration

// lost reports whether an epoch was longer by more than slack, and the later ones did not make up for that.
func (w waits) lost(epoch uint64, slack time.Duration) bool {
	has := func(epoch uint64) bool { _, ok := w[epoch]; return ok }
	if w[epoch] <= slack || !has(epoch+1) || w[epoch+1] > slack/2 {
		return false
	}
	more := w[epoch] + w[epoch+1]
	for later := epoch + 2; more > slack && has(later+1); later++ { // A run's last report may be of part of its epoch.
		if w[later].Abs() >= time.Second { // Less is drift, which adds up.
			more += w[later]
		}
	}
	return more > slack
}
