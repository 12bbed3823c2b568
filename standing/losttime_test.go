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

func TestCheckersThatHearLateOfSeveralSealsLeaveNoDoubtOnceTheyCatchUp(t *testing.T) {
	const m, s = time.Minute, time.Second
	slack := deployed(t, 5*m).InForce(1).Policy.GapBudget.Duration
	for name, c := range map[string]struct {
		more [6]time.Duration // that every checker waits in each epoch
		want standing.ClaimState
	}{
		"they hear late of two":                {[...]time.Duration{0, 2 * m, 0, -2 * m, 0, 0}, standing.Holds},
		"they catch up in steps":               {[...]time.Duration{0, 3 * m, -m, -m, -m, 0}, standing.Holds},
		"time is lost, and they hear late":     {[...]time.Duration{0, 2 * m, 0, 2 * m, -2 * m, 0}, standing.Unconfirmed},
		"time is lost, and their clocks drift": {[...]time.Duration{0, slack + s, 0, -s / 2, -s / 2, 0}, standing.Unconfirmed},
		"time is lost, and they later stop":    {[...]time.Duration{0, 2 * m, 0, 0, 0, -2 * m}, standing.Unconfirmed},
	} {
		in := newInspectionOf(deployed(t, 5*m))
		for range c.more {
			in.run(300)
		}
		sealUnder(wire.CurrentRules, in.Epochs)
		for _, r := range in.Reports {
			r.Length = 5*m + c.more[r.Epoch-1]
		}
		if got := in.coverage(); got.State != c.want {
			t.Errorf("if %s, coverage is %s: %s", name, got.State, got.Because)
		}
	}
}
