package standing_test

import (
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/standing"
)

func TestCheckersClocksShowAnOutageThatTheReplicasLost(t *testing.T) {
	const m = time.Minute
	for name, c := range map[string]struct {
		rules    wire.RuleSet
		checkers string           // those before it wait longer
		more     [4]time.Duration // in each epoch
		want     standing.ClaimState
	}{
		"two minutes are lost":     {wire.CurrentRules, "checker-2", [...]time.Duration{0, 2 * m, 0, 0}, standing.Unconfirmed},
		"one checker says so":      {wire.CurrentRules, "checker-1", [...]time.Duration{0, 2 * m, 0, 0}, standing.Holds},
		"they hear of a seal late": {wire.CurrentRules, "checker-3", [...]time.Duration{0, 2 * m, -2 * m, 0}, standing.Holds},
		"before the upgrade":       {wire.Format4Rules, "checker-3", [...]time.Duration{0, 2 * m, 0, 0}, standing.Holds},
	} {
		in := newInspectionOf(deployed(t, 5*m))
		for range c.more {
			in.run(300)
		}
		sealUnder(c.rules, in.Epochs)
		for _, r := range in.Reports {
			r.Length = 5 * m
			if r.Signer < c.checkers {
				r.Length += c.more[r.Epoch-1]
			}
		}
		if got := in.coverage(); got.State != c.want {
			t.Errorf("if %s, coverage is %s: %s", name, got.State, got.Because)
		}
	}
}
