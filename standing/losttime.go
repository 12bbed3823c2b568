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
// A checker that only hears of a seal late has that much less of the next epoch. So each epoch is judged together with
// the next, and sheets must be consecutive.
func lostTime(a *wire.Accord, of CoverageEvidence, reports []*evidence.ProbeReport, sheets Timeline) []string {
	type made struct {
		checker    string
		run, epoch uint64
	}
	type pair struct {
		first, next *evidence.Timesheet
		slack       time.Duration
	}
	pairs := map[uint64]pair{}
	for _, e := range of.Period.Of(of.Epochs) {
		first, next := sheets.At(e.Epoch), sheets.At(e.Epoch+1)
		if e.Epoch > 1 && e.Rules == wire.CurrentRules && first != nil && next != nil && next.Certified {
			pairs[e.Epoch] = pair{first, next, max(a.TermsAt(e.Epoch).Policy.GapBudget.Duration, 10*time.Second)}
		}
	}
	surplus := map[made]time.Duration{}
	for _, r := range reports {
		if p, ok := pairs[r.Epoch]; ok && r.Length-p.first.Length > p.slack {
			surplus[made{r.Signer, r.Run, r.Epoch}] = r.Length - p.first.Length
		}
	}
	witness := map[uint64]string{}
	for _, r := range reports {
		epoch := r.Epoch - 1
		more, ok := surplus[made{r.Signer, r.Run, epoch}]
		if !ok {
			continue
		}
		p := pairs[epoch]
		if later := r.Length - p.next.Length; later > p.slack/2 || more+later <= p.slack {
			continue
		}
		if other := witness[epoch]; other != "" && other != r.Signer {
			return []string{fmt.Sprintf("Two checkers waited longer for epoch %d than the replicas say that it "+
				"lasted. An outage may be missing, as if the replicas' clocks had gone back during it.", epoch)}
		}
		witness[epoch] = r.Signer
	}
	return nil
}
