package standing_test

import (
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/standing"
	"github.com/tapseal/tapseal/test/support/nodetest"
)

func computeAccordWith(t *testing.T, edit func(*wire.Compute)) *wire.Accord {
	return nodetest.New(t, nil, func(terms *wire.Terms) {
		terms.Policy = computeAccord(t).Latest().Policy
		terms.Policy.Compute.Imitated, terms.Policy.Compute.EnginePercent = false, 0 // as in an old accord, unless edited
		edit(&terms.Policy.Compute)
		if terms.Policy.Compute.EnginePercent == 0 { // outdated_test.go has such terms at later levels.
			terms.Level = 1
		}
	}).Accord
}

// oldComputeAccord is computeAccord as it was before there was a share for engines.
func oldComputeAccord(t *testing.T) *wire.Accord {
	return computeAccordWith(t, func(terms *wire.Compute) { terms.Imitated = true })
}

// behindOpenRequests has an hourly epoch earn only some percent, while requests are open for all of it.
func behindOpenRequests(e *evidence.Summary, percent time.Duration) {
	earn(e, accelerators*time.Hour*percent/100)
	e.Service.Unearned = fullCredit
}

func TestOpenRequestsExcuseOnlyWhatTheEpochsTermsAndRulesAllow(t *testing.T) {
	for name, c := range map[string]struct {
		rules    wire.RuleSet
		serving  int64
		grade    standing.Grade
		findings int
	}{
		"nothing is declared": {wire.CurrentRules, 0, standing.GradeOverBudget, 0},
		"within the share":    {wire.CurrentRules, 30, standing.GradeUnconfirmed, 0},
		"beyond the share":    {wire.CurrentRules, 20, standing.GradeOverBudget, 1},
		"under format 4":      {wire.Format4Rules, 0, standing.GradeUnconfirmed, 0},
		"under format 3":      {wire.Format3Rules, 0, standing.GradeOverBudget, 1},
	} {
		a, e := computeAccordWith(t, func(terms *wire.Compute) { terms.ServingPercent = c.serving }), busyEvidence()
		behindOpenRequests(e.Epochs[4], 70)
		e.Epochs[4].Rules = c.rules
		if s, found := standing.Assess(a, e), standing.ComputeFindings(a, e.Epochs); s.Grade != c.grade || len(found) != c.findings {
			t.Errorf("%s: the grade is %s, with %d findings", name, s.Grade, len(found))
		}
	}
}

func TestAnOldEpochKeepsTheFindingThatAStallWouldNowExcuse(t *testing.T) {
	in := newInspectionOf(busyAccord(t, 4))
	in.busy(20)
	earn(in.Epochs[2], 8100*time.Millisecond)
	in.Epochs[2].Rules = wire.Format3Rules
	if found := in.computeFindings(); len(found) != 1 {
		t.Errorf("the findings are %v", found)
	}
}

func TestOpenRequestsDoNotTakeTheFirstEpochOutOfTheAccount(t *testing.T) {
	e := busyEvidence()
	behindOpenRequests(e.Epochs[0], 30)
	e.Epochs[0].Timesheet = &evidence.Timesheet{Gaps: evidence.Gaps{Length: time.Hour}, Excused: time.Minute, Certified: true}
	a := computeAccordWith(t, func(terms *wire.Compute) { terms.ServingPercent = 100 })
	if c := standing.Assess(a, e).Claims.Compute; c.State != standing.Unconfirmed || c.FirstEpoch != 1 {
		t.Errorf("compute is %s from epoch %d", c.State, c.FirstEpoch)
	}
}

func TestTheBudgetExcusesNoWorkBeyondTheCapacity(t *testing.T) {
	a := computeAccordWith(t, func(terms *wire.Compute) { terms.Budget = 0.72 })
	for name, c := range map[string]struct {
		even, odd time.Duration // for which each accelerator worked
		want      standing.ClaimState
	}{
		"always":                 {61 * time.Minute, 61 * time.Minute, standing.Unconfirmed},
		"in every other epoch":   {90 * time.Minute, 20 * time.Minute, standing.Unconfirmed},
		"after stalls at a seal": {time.Hour + 2*time.Second, time.Hour - 2*time.Second, standing.Holds},
	} {
		e := busyEvidence()
		for _, epoch := range e.Epochs {
			earn(epoch, accelerators*[...]time.Duration{c.even, c.odd}[epoch.Epoch%2])
		}
		if got := standing.Assess(a, e).Claims.Compute; got.State != c.want {
			t.Errorf("%s: compute is %s: %s", name, got.State, got.Because)
		}
	}
}

func TestWorkThatNoSampleCanReachCountsAsBad(t *testing.T) {
	for name, hide := range map[string]func(e []*evidence.Summary){
		"unended":   func(e []*evidence.Summary) { e[2].Unfinished.UnendedWork = 1 << 40 },
		"open":      func(e []*evidence.Summary) { e[9].Unfinished.OpenWork = 1 << 40 },
		"uncounted": func(e []*evidence.Summary) { e[0].Rules = wire.Format3Rules },
	} {
		e := cleanEvidence()
		hide(e.Epochs)
		if got := standing.Assess(hourlyAccord(t), e).Claims.Answers.BadWorkShare; got < 0.9 {
			t.Errorf("with %s work, the bound is %v", name, got)
		}
	}
}

func TestAnOverspentEpochStaysInTheWindowOfALaterPeriod(t *testing.T) {
	for later, want := range map[evidence.Interruption]standing.ClaimState{
		{Tap: "tap-1", Restarts: 1}: standing.Unconfirmed,
		{Tap: "tap-1", Refused: 1}:  standing.Holds,
	} {
		in := newInspectionOf(deployed(t, 5*time.Minute))
		for range 5 {
			in.run(300)
		}
		in.Epochs[1].Interruptions = evidence.Interruptions{{Tap: "tap-1", Restarts: 50}}
		in.Epochs[3].Interruptions = evidence.Interruptions{later}
		if c := in.judge(in.timeline(), standing.Period{First: 3}).Claims.Coverage; c.State != want {
			t.Errorf("after %+v, coverage is %s: %s", later, c.State, c.Because)
		}
	}
}

func TestAWindowExcusesTheAnswersOfOneCrash(t *testing.T) {
	in := newInspectionOf(deployed(t, 5*time.Minute))
	for _, want := range []standing.ClaimState{standing.Holds, standing.Unconfirmed} {
		in.run(300)
		crash := evidence.Interruption{Tap: "tap-1", Aborted: 1e6, Crash: wire.Crash{Aborted: 1e6}}
		in.Epochs[len(in.Epochs)-1].Interruptions = evidence.Interruptions{crash}
		if c := in.coverage(); c.State != want {
			t.Errorf("after %d crashes, coverage is %s: %s", len(in.Epochs), c.State, c.Because)
		}
	}
}

func TestAnEpochWithNoDateIsInNoDatedPeriod(t *testing.T) {
	in := minutes(t, 10)
	in.Epochs[8].ByRequest = evidence.Verdicts{Challenges: 1, Mismatch: 1}
	whole := in.timeline()
	for _, read := range []standing.Timeline{nil, whole[:2]} {
		s := in.judge(read, read.Between(whole[0].End, whole[4].End))
		if s.Overall != standing.ComplianceUnconfirmed {
			t.Errorf("with %d timesheets, the clean period is %s: %s", len(read), s.Overall, s.Because)
		}
	}
}

func TestASiteWithNoAccountLeavesTheFleetsComputeUnbounded(t *testing.T) {
	a, young := computeAccord(t), busyEvidence()
	young.Epochs = young.Epochs[:1]
	all := standing.AssessSites([]standing.Site{siteOf(a, 0, busyEvidence()), siteOf(a, 1, young)})
	if c := all.Claims.Compute; c.Unexplained != 1 {
		t.Errorf("%v is unexplained: %s", c.Unexplained, c.Because)
	}
}

func TestNothingIsExplainedWhileAnotherSiteMayHideAFailure(t *testing.T) {
	a, failed := computeAccordWith(t, func(terms *wire.Compute) { terms.ServingPercent = 100 }), busyEvidence()
	failed.Epochs[2].ByRequest = evidence.Verdicts{Challenges: 1, Mismatch: 1}
	explained := siteOf(a, 0, failed)
	explained.Explained = true
	for name, edit := range map[string]func(*evidence.Summary){
		"":                   func(*evidence.Summary) {},
		"overdue verdicts":   unjudge,
		"an unexplained gap": func(e *evidence.Summary) { behindOpenRequests(e, 30) },
	} {
		other := busyEvidence()
		edit(other.Epochs[3])
		if all := standing.AssessSites([]standing.Site{explained, siteOf(a, 1, other)}); all.Explained != (name == "") {
			t.Errorf("beside %q, explained is %v", name, all.Explained)
		}
	}
}

func TestAnEpochOverBudgetIsOpenThoughItHasNoFinding(t *testing.T) {
	e := busyEvidence()
	earn(e.Epochs[2], 0)
	behindOpenRequests(e.Epochs[6], 30)
	if s := standing.Assess(computeAccord(t), e); s.Open != 2 {
		t.Errorf("%d failures are open", s.Open)
	}
}

func TestOnlyAStandingThatLookedForTrainingIsCompliant(t *testing.T) {
	all := standing.AssessSites([]standing.Site{
		siteOf(computeAccord(t), 0, busyEvidence()), siteOf(hourlyAccord(t), 1, cleanEvidence()),
	})
	if all.Overall != "answers-only" || all.BySite[0].Overall != "answers-only" || all.BySite[1].Overall != "compliant" {
		t.Errorf("the sites are %v, and together %s", all.Sites, all.Overall)
	}
}
