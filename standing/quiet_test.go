package standing_test

import (
	"strings"
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/standing"
	"github.com/tapseal/tapseal/test/support/nodetest"
)

func TestAQuietEpochDoesNotGetTheBudgetOfABusyOne(t *testing.T) {
	for name, c := range map[string]struct {
		rules    wire.RuleSet
		quiet    int64
		open     uint64 // percent of the epoch
		grade    standing.Grade
		findings int
	}{
		"with no traffic":         {wire.CurrentRules, 0, 0, standing.GradeUnconfirmed, 0},
		"with a little":           {wire.CurrentRules, 0, 5, standing.GradeUnconfirmed, 0},
		"with enough":             {wire.CurrentRules, 0, 20, standing.Passed, 0},
		"beyond what is declared": {wire.CurrentRules, 12, 0, standing.GradeOverBudget, 1},
		"within it":               {wire.CurrentRules, 55, 0, standing.Passed, 0},
		"before the upgrade":      {wire.Format4Rules, 0, 0, standing.Passed, 0},
	} {
		a := computeAccordWith(t, func(terms *wire.Compute) {
			terms.Budget, terms.QuietPercent, terms.RequestWidth = 0.72, c.quiet, 1
		})
		e := busyEvidence()
		earn(e.Epochs[4], accelerators*time.Hour/2)
		e.Epochs[4].Rules, e.Epochs[4].Service.Unearned = c.rules, fullCredit*c.open/100
		s, found := standing.Assess(a, e), standing.ComputeFindings(a, e.Epochs)
		if s.Grade != c.grade || len(found) != c.findings {
			t.Errorf("%s, half an epoch of training is %s, with %d findings", name, s.Grade, len(found))
		}
	}
}

// Taps take each request to occupy every accelerator here, so one that is open throughout counts as the whole capacity.
func TestOneOpenRequestGetsTheWholeBudgetOnlyIfItIsDeclaredThatWide(t *testing.T) {
	for name, c := range map[string]struct {
		width, quiet int64
		requests     uint64
		grade        standing.Grade
	}{
		"by default":                       {0, 0, 1, standing.GradeUnconfirmed},
		"with a quiet share":               {0, 12, 1, standing.GradeUnconfirmed},
		"with one for each accelerator":    {0, 12, accelerators, standing.Passed},
		"if requests are declared as wide": {accelerators, 12, 1, standing.Passed},
	} {
		a := computeAccordWith(t, func(terms *wire.Compute) {
			terms.Budget, terms.QuietPercent, terms.RequestWidth = 0.72, c.quiet, c.width
		})
		e := busyEvidence()
		behindOpenRequests(e.Epochs[4], 35)
		e.Epochs[4].Service.Unearned *= c.requests
		s, found := standing.Assess(a, e), standing.ComputeFindings(a, e.Epochs)
		namesTerm := strings.Contains(s.Claims.Compute.Because, "request_width")
		if s.Grade != c.grade || len(found) > 0 || namesTerm == (c.grade == standing.Passed) {
			t.Errorf("%s, the grade is %s, with %d findings: %s", name, s.Grade, len(found), s.Claims.Compute.Because)
		}
	}
}

func TestAPassSaysFirstHowMuchTrainingCouldHide(t *testing.T) {
	a, e := computeAccordWith(t, func(terms *wire.Compute) { terms.Budget, terms.RequestWidth = 0.72, 1 }), busyEvidence()
	for _, epoch := range e.Epochs {
		behindOpenRequests(epoch, 40)
	}
	s := standing.Assess(a, e)
	if s.Grade != standing.Passed || !strings.Contains(s.Reason, "Training is not ruled out in 60.") {
		t.Errorf("%s: %s", s.Grade, s.Reason)
	}
}

func TestOpenRequestsLowerNoGradeOnImitatedAcceleratorsEither(t *testing.T) {
	e := busyEvidence()
	behindOpenRequests(e.Epochs[4], 70)
	if s := standing.Assess(oldComputeAccord(t), e); s.Grade != standing.GradeOverBudget {
		t.Errorf("%s: %s", s.Grade, s.Because)
	}
}

func TestALateDrawExcusesOnlyTheTimeWithoutSeeds(t *testing.T) {
	a := computeAccordWith(t, func(terms *wire.Compute) { terms.ServingPercent = 1 })
	for stopped, findings := range map[time.Duration]int{30 * time.Minute: 0, 20 * time.Minute: 1} {
		e := busyEvidence()
		earn(e.Epochs[4], accelerators*time.Hour/2)
		e.Epochs[4].Service.Undrawn = uint64(stopped.Microseconds())
		c, found := standing.Assess(a, e).Claims.Compute, standing.ComputeFindings(a, e.Epochs)
		if c.State != standing.Unconfirmed || len(found) != findings {
			t.Errorf("after %v without seeds, compute is %s, with %d findings", stopped, c.State, len(found))
		}
	}
}

// Workers that finish together leave several short epochs with no credit, and then one with all of it.
func TestEpochsThatAreShorterThanAUnitOfWorkAreJudgedTogether(t *testing.T) {
	const unit = 25 // seconds
	a := nodetest.New(t, nil, func(terms *wire.Terms) {
		terms.Policy = busyAccord(t, 4).Latest().Policy
		c := &terms.Policy.Compute
		c.Expiry.Duration, c.Rate = time.Minute, c.Idle.Operations()/unit
	}).Accord
	for every, training := range map[int]bool{unit: false, 2 * unit: true} {
		in := newInspectionOf(a)
		in.busy(20)
		for i, e := range in.Epochs {
			earn(e, time.Duration(10*(i+1)/every-10*i/every)*unit*time.Second)
		}
		if found := in.computeFindings(); len(found) > 0 != training {
			t.Errorf("with a unit every %d s, the findings are %v", every, found)
		}
	}
}

// Open requests raise the budget and excuse a shortfall, and answers explain time. Together they reach only as far as
// the engines' share, above the quiet budget.
func TestNothingThatAnOperatorSendsItselfHidesTrainingBeyondTheEnginesShare(t *testing.T) {
	for name, c := range map[string]struct {
		budget       float64
		idle, served uint64 // percent of the epoch
		grade        standing.Grade
	}{
		"within the share and the budget":  {0.72, 52, 0, standing.Passed},
		"within the share alone":           {0.2, 52, 0, standing.GradeUnconfirmed},
		"beyond the share, but the budget": {0.72, 45, 0, standing.GradeOverBudget},
		"beyond both":                      {0.2, 45, 0, standing.GradeOverBudget},
		"behind answers up to their cap":   {0.2, 45, 30, standing.GradeOverBudget},
		"behind answers beyond their cap":  {0.2, 10, 90, standing.GradeOverBudget},
	} {
		a := computeAccordWith(t, func(terms *wire.Compute) {
			terms.Budget, terms.QuietPercent, terms.EnginePercent, terms.RequestWidth = c.budget, 10, 40, 1
			terms.ServedCap = 0.3
		})
		e := busyEvidence()
		epoch := e.Epochs[4]
		epoch.Totals.Credit, epoch.Service.IdleCredit = fullCredit*(c.idle+c.served)/100, fullCredit*c.idle/100
		epoch.Service.Unearned = 100 * fullCredit
		s, found := standing.Assess(a, e), standing.ComputeFindings(a, e.Epochs)
		if s.Grade != c.grade || len(found) > 0 != (c.grade == standing.GradeOverBudget) {
			t.Errorf("%s, the grade is %s, with %d findings: %s", name, s.Grade, len(found), s.Claims.Compute.Because)
		}
	}
}
