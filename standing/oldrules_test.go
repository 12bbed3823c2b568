package standing_test

import (
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/standing"
)

func sealUnder(rules wire.RuleSet, epochs []*evidence.Summary) {
	for _, e := range epochs {
		e.Rules = rules
	}
}

func TestAClaimThatHeldUnderEarlierRulesStillHolds(t *testing.T) {
	windows := func(rules wire.RuleSet, used ...evidence.Interruption) standing.Claim {
		in := newInspectionOf(deployed(t, 5*time.Minute))
		for i := range used {
			in.run(300)
			used[i].Tap = "tap-1"
			in.Epochs[i].Interruptions = used[i : i+1]
		}
		sealUnder(rules, in.Epochs)
		return in.judge(in.timeline(), standing.Period{First: uint64(len(used))}).Claims.Coverage.Claim
	}
	for name, judge := range map[string]func(wire.RuleSet) standing.Claim{
		"a first epoch behind open requests": func(rules wire.RuleSet) standing.Claim {
			e := busyEvidence()
			behindOpenRequests(e.Epochs[0], 30)
			e.Epochs[0].Timesheet = &evidence.Timesheet{Gaps: evidence.Gaps{Length: time.Hour}, Certified: true}
			sealUnder(rules, e.Epochs[:1])
			return standing.Assess(oldComputeAccord(t), e).Claims.Compute.Claim
		},
		"work beyond the capacity": func(rules wire.RuleSet) standing.Claim {
			e := busyEvidence()
			for _, epoch := range e.Epochs[:5] {
				earn(epoch, accelerators*90*time.Minute)
			}
			sealUnder(rules, e.Epochs[:5])
			a := computeAccordWith(t, func(terms *wire.Compute) { terms.Budget = 0.72 })
			return standing.Assess(a, e).Claims.Compute.Claim
		},
		"a restart after an overspent epoch": func(rules wire.RuleSet) standing.Claim {
			return windows(rules, evidence.Interruption{Restarts: 50}, evidence.Interruption{Restarts: 1})
		},
	} {
		if c := judge(wire.Format4Rules); c.State != standing.Holds {
			t.Errorf("%s: after the upgrade, the claim is %s: %s", name, c.State, c.Because)
		}
		if c := judge(wire.CurrentRules); c.State != standing.Unconfirmed {
			t.Errorf("%s: in a new epoch, the claim %s", name, c.State)
		}
	}
	three := evidence.Interruption{Restarts: 3}
	if c := windows(wire.Format4Rules, three, three, evidence.Interruption{Refused: 1}); c.State == standing.Holds {
		t.Error("the upgrade has cleared a period that was in doubt")
	}
}

func TestOldEpochsExcuseNoLaterWorkBeyondTheCapacity(t *testing.T) {
	a, e := computeAccordWith(t, func(terms *wire.Compute) { terms.Budget = 0.72 }), busyEvidence()
	sealUnder(wire.Format4Rules, e.Epochs[:5])
	for _, epoch := range e.Epochs[5:] {
		earn(epoch, accelerators*(time.Hour+5*time.Second))
	}
	if c := standing.Assess(a, e).Claims.Compute; c.State != standing.Unconfirmed {
		t.Errorf("compute %s: %s", c.State, c.Because)
	}
}

func TestAnUpgradeOpensNoItemInAnOldPeriod(t *testing.T) {
	e := busyEvidence()
	earn(e.Epochs[2], 0)
	behindOpenRequests(e.Epochs[6], 30)
	sealUnder(wire.Format4Rules, e.Epochs)
	if s := standing.Assess(oldComputeAccord(t), e); s.Open != 1 {
		t.Errorf("%d failures are open", s.Open)
	}
}

func TestRestartsThatWereKeptOverAnUpgradeLeaveADoubt(t *testing.T) {
	in := newInspectionOf(deployed(t, 5*time.Minute))
	in.run(300)
	in.run(300)
	sealUnder(wire.Format4Rules, in.Epochs[:1])
	in.Epochs[1].Interruptions = evidence.Interruptions{{Tap: "tap-1", Restarts: 8}}
	if c := in.coverage(); c.State != standing.Unconfirmed {
		t.Errorf("coverage %s: %s", c.State, c.Because)
	}
}
