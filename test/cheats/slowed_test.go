package cheats

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/standing"
	"github.com/tapseal/tapseal/test/bubble"
)

// A tap sees only its own link, but the links share the operator's accelerators and vaults. So a client of one can put the
// streams of another behind the pace, and that is not the operator's doing (P7).
func TestClientsOfAnotherLinkCannotSpendTheOperatorsBudgetForStalls(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := start(t, "--taps=2", "--gateways=1", "--accelerators=1", "--pace=50", "--release-tick=100ms", "--policy=schedule.budget=5", "--epoch=2s", "--samples=2", "--deadline=1m")
		streams := c.StartLoad(bubble.Load{Rate: 2, To: []string{"tap-0"}, Body: func(int) string { return bubble.Request("Hello", 100, true) }})
		time.Sleep(time.Second)
		flood := c.StartLoad(bubble.Load{Rate: 1000, Timeout: 3 * time.Second, To: []string{"tap-1"}, Body: func(int) string { return bubble.Request("Hello", 1000, true) }})
		time.Sleep(2 * time.Second)
		flood()
		var slowest time.Duration
		for _, a := range streams().Whole() {
			slowest = max(slowest, a.Ended.Sub(a.Sent))
		}
		claim := channelsThrough(t, c, c.Settle().Epoch)
		t.Logf("the slowest stream took %v, and the claim is %+v", slowest, claim)
		if slowest < 2500*time.Millisecond {
			t.Error("the flood did not slow the streams, which take 2.24 s without it")
		}
		// The stalls could hide a signal, so the claim need not hold. But nothing may blame the operator.
		blamed := slices.ContainsFunc(c.Findings(), func(f *evidence.Finding) bool { return f.Cause == evidence.SignallingOverBudget })
		if claim.OwnBits > 0 || blamed || claim.State != standing.Holds && (claim.State != standing.Unconfirmed || !strings.Contains(claim.Because, "is not held against the operator")) {
			t.Error("the flood counted against the operator")
		}
	})
}
