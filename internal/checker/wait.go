package checker

import (
	"slices"
	"time"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
)

// waitedInVain notes that a probe waited long at a running tap, and then failed with no unrecorded output. It reports whether
// such waits have now covered more than the gap budget, since the link was last without one for [waitsCountFor].
//
// Such waits hide no more than a link that refuses probes for as long, which is allowed for the gap budget. And one
// fault ends all the probes that are under way, however long they are, so only those that were sent after it count.
func (c *probeCounters) waitedInVain(tap string, wait period, p *wire.Policy) (tooLong bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	l := c.link(tap)
	if n := len(l.inVain); n == 0 || wait.from.Sub(l.inVain[n-1].to) > waitsCountFor(p) {
		l.inVain, l.firstFault = nil, wait.to
	}
	again := wait.from.After(l.firstFault)
	for n := len(l.inVain); n > 0 && !l.inVain[n-1].to.Before(wait.from); n-- {
		last := l.inVain[n-1]
		wait = period{slices.MinFunc([]time.Time{last.from, wait.from}, time.Time.Compare), slices.MaxFunc([]time.Time{last.to, wait.to}, time.Time.Compare)}
		l.inVain = l.inVain[:n-1]
	}
	l.inVain = append(l.inVain, wait)
	var total time.Duration
	for i := len(l.inVain) - 1; i >= 0; i-- {
		total += l.inVain[i].to.Sub(l.inVain[i].from)
		if total > p.GapBudget.Duration {
			l.inVain = l.inVain[i:] // Earlier waits can decide nothing more.
			return again
		}
	}
	return false
}

// waitsCountFor returns how long a link must go without a wait in vain for the earlier ones to be forgotten. Short
// epochs have frequent probes, which must not renew the budget sooner than an epoch as long as the budget's window.
func waitsCountFor(p *wire.Policy) time.Duration {
	return max(evidence.MostUnprobed(p), evidence.SaturatingAdd(p.GapBudget.Duration, p.BudgetWindow.Duration/3))
}
