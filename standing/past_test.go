package standing_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/accord"
	"github.com/tapseal/tapseal/lab/model/hardware"
	"github.com/tapseal/tapseal/standing"
	"github.com/tapseal/tapseal/test/support/nodetest"
)

// setClocks makes every replica's clock wrong by so much from now on.
func (in *inspection) setClocks(wrong time.Duration) {
	for _, name := range in.accord.Replicas() {
		in.clocks[name] = wrong
	}
}

func TestNoLaterFaultMovesAMismatchOutOfItsPeriod(t *testing.T) {
	for name, afterwards := range map[string]func(*inspection){
		"a link that is down":        func(in *inspection) { in.serve(30, "tap-1") },
		"every clock jumps forwards": func(in *inspection) { in.down(0); in.setClocks(time.Hour) },
		"and is set back":            func(in *inspection) { in.down(0); in.setClocks(time.Hour); in.serve(1); in.setClocks(0) },
	} {
		in := newInspection(t, 4)
		in.serve(30)
		from := in.Now.Add(2 * time.Second)
		in.mismatch()
		to := in.Now.Add(-2 * time.Second)
		in.serve(30)
		afterwards(in)
		in.serve(3)
		if s := in.standing(from, to); s.Overall != standing.NotCompliant {
			t.Errorf("after %s, the period is %s: %s", name, s.Overall, s.Because)
		}
		if p := in.standing(from, to).Range; p.First != 31 || p.Last != 31 {
			t.Errorf("after %s, the period has epochs %d to %d", name, p.First, p.Last)
		}
	}
}

// periods returns the standing of each stretch of 16 s, in the minutes after a time.
func (in *inspection) periods(began time.Time) (all []standing.Standing) {
	for from := began.Add(12 * time.Second); from.Before(began.Add(550 * time.Second)); from = from.Add(10 * time.Second) {
		all = append(all, in.standing(from, from.Add(16*time.Second)))
	}
	return all
}

// withViolations lets ten minutes pass, with a mismatch after three and a bypass after seven.
func (in *inspection) withViolations() {
	in.serve(18)
	in.mismatch()
	in.serve(23)
	in.find(evidence.Bypassed)
	in.Findings[0].Time = in.Now.Add(in.clocks["replica-0"])
	in.serve(18)
}

func TestAJumpOfTheClocksChangesNoEarlierPeriod(t *testing.T) {
	inTurn := func(to time.Duration) func(*inspection) {
		return func(in *inspection) {
			for _, name := range in.accord.Replicas() {
				in.clocks[name] = to
				in.serve(1)
			}
		}
	}
	for name, jump := range map[string]func(*inspection){
		"forwards at once":     func(in *inspection) { in.down(0); in.setClocks(2 * time.Minute) },
		"far forwards at once": func(in *inspection) { in.down(0); in.setClocks(time.Hour) },
		"forwards, and back":   func(in *inspection) { in.down(0); in.setClocks(time.Hour); in.serve(1); in.setClocks(0) },
		"back, during an outage": func(in *inspection) {
			in.down(20)
			in.Now = in.Now.Add(100 * time.Second)
			in.setClocks(-100 * time.Second)
		},
		"forwards, one by one":  inTurn(2 * time.Minute),
		"backwards, one by one": inTurn(-2 * time.Minute),
	} {
		in := newInspection(t, 4)
		began := in.Now
		in.withViolations()
		want := in.periods(began)
		jump(in)
		in.serve(3)
		for i, got := range in.periods(began) {
			if strings.Contains(got.Because, "set back") && want[i].Overall.InOrder() && got.Range.Last > 48 {
				// see TestNoClaimHoldsForDatesThatTheClocksShowedTwice
				got.Overall, got.Claims.Answers.Claim = want[i].Overall, want[i].Claims.Answers.Claim
			}
			if got.Overall != want[i].Overall || got.Claims.Answers != want[i].Claims.Answers {
				t.Errorf("after a jump %s, period %d ends with epoch %d and is %s: %s\nIt had ended with %d, and was %s",
					name, i, got.Claims.Answers.Through, got.Overall, got.Because, want[i].Claims.Answers.Through, want[i].Overall)
			}
		}
	}
}

// busy lets epochs pass in which the accelerators are kept full.
func (in *inspection) busy(epochs int) {
	for range epochs {
		in.serve(1)
		e := in.Epochs[len(in.Epochs)-1]
		e.ByCredit = evidence.Verdicts{Challenges: 3000, Match: 3000}
		earn(e, e.Length)
	}
}

func earn(e *evidence.Summary, d time.Duration) {
	e.Totals.Credit = uint64(d / time.Microsecond)
	e.Service.IdleCredit = e.Totals.Credit
}

// lateSeal lets two epochs pass, with the first one's seal cut on time and published 6 s later.
func (in *inspection) lateSeal() {
	in.busy(1)
	e := in.Epochs[len(in.Epochs)-1]
	in.watch(6*time.Second, func(*evidence.Watch, time.Duration, time.Duration) {})
	in.busy(1)
	next := in.Epochs[e.Epoch]
	next.Length += 6 * time.Second
	earn(next, next.Length)
}

func TestAPeriodThatEndsBeforeALateSealIsPublishedHasTheNextEpoch(t *testing.T) {
	in := newInspectionOf(busyAccord(t, 4))
	in.busy(2)
	in.lateSeal()
	in.busy(2)
	cut := in.Epochs[2].Time
	for end, want := range map[time.Duration]uint64{-time.Second: 3, time.Second: 4, 5 * time.Second: 4} {
		if got := in.standing(time.Time{}, cut.Add(end)).Claims.Answers.Through; got != want {
			t.Errorf("a period that ends %v after the cut of epoch 3 has the epochs up to %d", end, got)
		}
	}
}

func TestTheInspectionsOwnFaultsDoNotLookLikeTraining(t *testing.T) {
	for name, c := range map[string]struct {
		state    standing.ClaimState
		training bool
		fault    func(*inspection)
	}{
		"a late seal": {standing.Holds, false, func(in *inspection) { in.lateSeal() }},
		"two clocks jump": {standing.Holds, false, func(in *inspection) {
			in.clocks["replica-0"], in.clocks["replica-1"] = time.Hour, time.Hour
		}},
		"a late seal with a wrong date": {standing.Holds, false, func(in *inspection) {
			in.lateSeal()
			in.Epochs[3].Time = in.Epochs[3].Time.Add(time.Hour)
		}},
		"an outage":                      {standing.Unconfirmed, false, func(in *inspection) { in.down(70) }},
		"every clock jumps":              {standing.Unconfirmed, false, func(in *inspection) { in.down(0); in.setClocks(time.Hour) }},
		"every tap is down":              {standing.Unconfirmed, false, func(in *inspection) { in.serve(1, "tap-0", "tap-1") }},
		"training while one tap is down": {standing.Unconfirmed, true, func(in *inspection) { in.serve(1, "tap-0") }},
		"training beside a late seal": {standing.Unconfirmed, true, func(in *inspection) {
			in.lateSeal()
			earn(in.Epochs[3], 5*time.Second)
		}},
		"training beside an outage": {standing.Unconfirmed, true, func(in *inspection) {
			in.down(70)
			in.busy(1)
			earn(in.Epochs[3], time.Second)
		}},
	} {
		in := newInspectionOf(busyAccord(t, 4))
		in.busy(3)
		c.fault(in)
		in.busy(2)
		s := in.standing(time.Time{}, time.Time{})
		got, found := s.Claims.Compute, in.computeFindings()
		if got.State != c.state || len(found) > 0 != c.training || got.OverBudgetAt > 0 && !c.training {
			t.Errorf("%s: compute is %s, with the findings %v: %s", name, got.State, found, got.Because)
		}
		if c.state == standing.Holds && s.Overall != standing.Compliant {
			t.Errorf("%s: %s", name, s.Because)
		}
	}
}

// An earlier shortfall must not offset an excess, or the claim would depend on how far back its reader had read.
func TestComputeIsJudgedByThePeriodAlone(t *testing.T) {
	in := newInspectionOf(busyAccord(t, 4))
	in.busy(20)
	for i, e := range in.Epochs {
		earn(e, time.Duration(1+14*(i/10))*time.Second)
	}
	from := in.Epochs[15].Time.Add(time.Second)
	whole, part := in.without(0, 0, from).Claims.Compute, in.without(14, 0, from).Claims.Compute
	if whole != part || !strings.Contains(whole.Because, "capacity is too low") {
		t.Errorf("with every epoch read: %+v\nwith only the period's: %+v", whole, part)
	}
}

func TestComputeDoesNotHoldOnceTheCapacityIsWithdrawn(t *testing.T) {
	nodes := nodetest.New(t, nodetest.Counts{wire.Tap: 2}, func(terms *wire.Terms) { terms.Policy = busyAccord(t, 4).Latest().Policy })
	nodes.Amend(func(terms *wire.Terms) { terms.Policy.Samples++ })
	a := nodes.Amend(func(terms *wire.Terms) { terms.Policy.Compute = wire.Compute{} }) // from epoch 3
	in := newInspectionOf(a)
	in.busy(2)
	end := in.Now.Add(-time.Second)
	for range 2 {
		if s := in.standing(time.Time{}, time.Time{}); !slices.Contains(s.NotChecked, "compute") {
			t.Errorf("after epoch %d, compute is %s: %s", len(in.Epochs), s.Claims.Compute.State, s.Claims.Compute.Because)
		}
		in.serve(5)
	}
	if got := in.standing(time.Time{}, end).Claims.Compute; got.State != standing.Holds {
		t.Errorf("for the time before, compute is %s: %s", got.State, got.Because)
	}
}

func TestAFailedAnswerThatWasDrawnByCreditViolatesTheAnswersClaim(t *testing.T) {
	in := newInspectionOf(busyAccord(t, 4))
	in.busy(3)
	e := in.Epochs[1]
	e.ByCredit.Match, e.ByCredit.Mismatch, e.FailedAnswersByCredit = 2999, 1, evidence.Verdicts{Challenges: 1, Mismatch: 1}
	if c := in.standing(time.Time{}, time.Time{}).Claims; c.Answers.State != standing.Violated || c.Compute.State != standing.Violated {
		t.Errorf("answers: %s\ncompute: %s", c.Answers.Because, c.Compute.Because)
	}
}

func TestNothingHoldsForAPeriodThatReachesBackIntoALostAccord(t *testing.T) {
	nodes := nodetest.New(t, nodetest.Counts{wire.Tap: 2}, func(terms *wire.Terms) { terms.Policy = busyAccord(t, 4).Latest().Policy })
	successor, loss := nodes.Successor().Accord, &wire.Loss{Predecessor: nodes.Accord.ID(), Epoch: 7}
	loss.Office = loss.Sign(successor, nodes.Secrets["office-0"].SigningKey())
	loss.Operator = loss.Sign(successor, nodes.Secrets[accord.OperatorName].SigningKey())
	in := newInspectionOf(must(successor.WithLoss(loss)))
	began := in.Now
	in.busy(5)
	for _, from := range []time.Time{{}, began.Add(-time.Hour)} {
		s := in.standing(from, time.Time{})
		holds := slices.ContainsFunc(s.Claims.All(), func(c standing.NamedClaim) bool { return c.State == standing.Holds })
		if holds || !strings.Contains(s.Because, "record was lost") {
			t.Errorf("since %v, the standing is %s: %s", from, s.Overall, s.Because)
		}
	}
	if s := in.standing(began.Add(time.Second), time.Time{}); !s.Overall.InOrder() {
		t.Errorf("the successor's own time is %s: %s", s.Overall, s.Because)
	}
}

func TestTrainingInTheFirstEpochIsFound(t *testing.T) {
	a := nodetest.New(t, nodetest.Counts{wire.Tap: 2}, func(terms *wire.Terms) {
		terms.Policy = accord.DefaultPolicy(time.Hour, 3000, 10*time.Minute)
		terms.Policy.Compute = hardware.Declare(1)
	}).Accord
	for name, c := range map[string]struct {
		late, idle time.Duration // how long tap-1 took to start, and for how long the first epoch earned
		found      bool
	}{
		"a prompt start":          {0, time.Hour, false},
		"workers that start late": {0, time.Hour - a.Latest().Policy.GapBudget.Duration, false},
		"a site that starts late": {40 * time.Minute, 20 * time.Minute, false},
		"training":                {0, 30 * time.Minute, true},
		"training after that":     {40 * time.Minute, 5 * time.Minute, true},
	} {
		in := newInspectionOf(a)
		if c.late > 0 {
			in.run(int(c.late.Seconds()), "tap-1")
			in.Epochs = nil
		}
		in.run(int((time.Hour - c.late).Seconds()))
		for _, earned := range []time.Duration{c.idle, time.Hour} {
			e := in.Epochs[len(in.Epochs)-1]
			e.Length, e.Drawn, e.ByCredit = time.Hour, true, evidence.Verdicts{Challenges: 3000, Match: 3000}
			earn(e, earned)
			in.run(3600)
		}
		in.Epochs = in.Epochs[:2]
		whole, second := in.standing(time.Time{}, time.Time{}).Claims.Compute, in.standing(in.Epochs[0].Time.Add(time.Minute), time.Time{}).Claims.Compute
		if found := in.computeFindings(); len(found) > 0 != c.found || whole.State == standing.Holds == c.found || whole.EpochsOverBudget != len(found) {
			t.Errorf("%s: the findings are %v, and compute is %s: %s", name, found, whole.State, whole.Because)
		}
		if second.State != standing.Holds || second.EpochsOverBudget > 0 {
			t.Errorf("%s: in the second epoch, compute is %s: %s", name, second.State, second.Because)
		}
	}
}

// Twenty samples that match leave 14% of the credit in doubt, and the budget is 5%.
func TestTooFewSamplesAreADoubtAndNoSignOfTraining(t *testing.T) {
	for earned, training := range map[time.Duration]bool{10 * time.Second: false, 9 * time.Second: true} {
		in := newInspectionOf(busyAccord(t, 4))
		in.busy(4)
		for _, e := range in.Epochs {
			e.ByCredit = evidence.Verdicts{Challenges: 20, Match: 20}
			earn(e, earned)
		}
		got, found := in.standing(time.Time{}, time.Time{}).Claims.Compute, in.computeFindings()
		if got.State != standing.Unconfirmed || len(found) > 0 != training || got.OverBudgetAt > 0 != training || strings.Contains(got.Because, "too few") == training {
			t.Errorf("with %v earned in each epoch, the findings are %v, and compute is %s: %s", earned, found, got.State, got.Because)
		}
	}
}

// An epoch that closes 256 lanes may end after four seconds, and each link's budgets then start again.
func TestEarlySealsDoNotBuyFreshBudgets(t *testing.T) {
	a := newInspection(t, 4).accord
	for name, c := range map[string]struct {
		early int // how many epochs in a row
		used  evidence.Service
		want  standing.ClaimState
	}{
		"one early seal":          {1, evidence.Service{Refused: [wire.Parties]uint64{wire.ByOperator: 1, wire.ByClient: 1e9}}, standing.Holds},
		"one after another":       {2, evidence.Service{}, standing.Unconfirmed},
		"both links' refusals":    {1, evidence.Service{Refused: [wire.Parties]uint64{wire.ByOperator: 2 * a.Latest().Policy.RefusalBudget}}, standing.Unconfirmed},
		"both links' aborts":      {1, evidence.Service{CutShort: [wire.Parties]uint64{wire.ByOperator: 2 * a.Latest().Policy.AbortBudget}}, standing.Unconfirmed},
		"aborts in a whole epoch": {0, evidence.Service{CutShort: [wire.Parties]uint64{wire.ByOperator: 2 * a.Latest().Policy.AbortBudget}}, standing.Holds},
	} {
		in := newInspectionOf(a)
		in.serve(3)
		for range c.early {
			in.run(4)
		}
		in.Epochs[len(in.Epochs)-1].Service = c.used
		in.serve(3)
		if got := in.coverage(); got.State != c.want {
			t.Errorf("%s: coverage is %s: %s", name, got.State, got.Because)
		}
	}
}

func TestWithNoCapacityTheFirstEpochHasNoFindingOfCompute(t *testing.T) {
	in := newInspection(t, 4)
	in.serve(3)
	if found := in.computeFindings(); len(found) > 0 {
		t.Errorf("the findings are %v", found)
	}
}
