package standing_test

import (
	"fmt"
	"math"
	"math/rand/v2"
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

const (
	accelerators = 100
	fullCredit   = accelerators * uint64(time.Hour/time.Microsecond) // of an hourly epoch
)

func computeAccord(t *testing.T) *wire.Accord {
	return nodetest.New(t, nil, func(terms *wire.Terms) {
		terms.Policy = accord.DefaultPolicy(time.Hour, 3000, 10*time.Minute)
		terms.Policy.Compute = hardware.Declare(accelerators)
	}).Accord
}

// busyEvidence is cleanEvidence from an operator that did idle work with 99% of its capacity.
func busyEvidence() standing.Evidence {
	e := cleanEvidence()
	for _, epoch := range e.Epochs {
		epoch.Totals.Credit, epoch.ByCredit = fullCredit*99/100, evidence.Verdicts{Challenges: 3000, Match: 3000}
		epoch.Service.IdleCredit = epoch.Totals.Credit
	}
	return e
}

func TestOnlyAFailedSampleViolatesTheComputeClaim(t *testing.T) {
	a := computeAccord(t)
	earn := func(percent uint64, epochs ...int) func(*standing.Evidence) {
		return func(e *standing.Evidence) {
			for _, n := range epochs {
				e.Epochs[n-1].Totals.Credit = fullCredit * percent / 100
				e.Epochs[n-1].Service.IdleCredit = e.Epochs[n-1].Totals.Credit
			}
		}
	}
	all := []int{1, 2, 3, 4, 5, 6, 7, 8, 9, 10}
	outage := func(e *standing.Evidence) { // of nine hours, of which no epoch's length shows anything
		for _, epoch := range e.Epochs[:4] {
			epoch.Time = epoch.Time.Add(-9 * time.Hour)
		}
	}
	for name, c := range map[string]struct {
		want        string  // the overall standing, the claim's state, and the epochs with findings
		unexplained float64 // in percent, to within 0.05
		edit        func(*standing.Evidence)
	}{
		"all is well":            {"compliant holds []", 1, func(*standing.Evidence) {}},
		"a slow start":           {"compliant holds []", 1, earn(10, 1)},
		"an epoch being checked": {"compliant holds []", 1, func(e *standing.Evidence) { e.Epochs[9].ByCredit.Match = 0 }},
		"one bad epoch long ago": {"unconfirmed unconfirmed [3]", 2, earn(90, 3)},
		"a period after an outage": {"compliant holds [5]", 1, func(e *standing.Evidence) {
			outage(e)
			e.Period.First = e.Epochs[4].Epoch + 1
		}},

		"a tenth is missing":     {"unconfirmed unconfirmed [2 3 4 5 6 7 8 9 10]", 10, earn(90, all...)},
		"a bad latest epoch":     {"unconfirmed unconfirmed [10]", 2, earn(90, 10)},
		"an outage":              {"unconfirmed unconfirmed [5]", 50.5, outage},
		"more than the capacity": {"unconfirmed unconfirmed []", 0, earn(120, all...)},
		"only the first epoch":   {"unconfirmed unconfirmed []", 100, func(e *standing.Evidence) { e.Epochs = e.Epochs[:1] }},
		"overdue verdicts":       {"unconfirmed unconfirmed []", 12.7, func(e *standing.Evidence) { e.Epochs[3].ByCredit.Match = 0 }},
		"a clock that was set back": {"unconfirmed unconfirmed [2 3 4 5 6 7 8 9 10]", 10, func(e *standing.Evidence) {
			earn(90, all...)(e)
			e.Epochs[0].Time = e.Epochs[9].Time
		}},
		"every accelerator dead": {"unconfirmed unconfirmed [2 3 4 5 6 7 8 9 10]", 100, func(e *standing.Evidence) {
			for _, epoch := range e.Epochs {
				epoch.Totals.Credit, epoch.ByCredit = 0, evidence.Verdicts{}
			}
		}},

		"a mismatch":            {"not-compliant violated []", 1, func(e *standing.Evidence) { e.Epochs[2].ByCredit.Match--; e.Epochs[2].ByCredit.Mismatch++ }},
		"a mismatch in epoch 1": {"not-compliant violated []", 1, func(e *standing.Evidence) { e.Epochs[0].ByCredit.Match--; e.Epochs[0].ByCredit.Mismatch++ }},
		"missed reveals": {"not-compliant violated [3]", 12.7, func(e *standing.Evidence) {
			e.Epochs[2].ByCredit = evidence.Verdicts{Challenges: 3000, Missed: 3000}
		}},
	} {
		e := busyEvidence()
		c.edit(&e)
		s, over := standing.Assess(a, e), []uint64{}
		for _, account := range standing.ComputeFindings(a, e.Epochs) {
			over = append(over, account.LastEpoch)
		}
		claim := s.Claims.Compute
		if got := fmt.Sprint(s.Overall, " ", claim.State, " ", over); got != c.want || math.Abs(100*claim.Unexplained-c.unexplained) > 0.05 {
			t.Errorf("%s: got %s with %.2f%% unexplained, want %s with %v%%: %s", name, got, 100*claim.Unexplained, c.want, c.unexplained, claim.Because)
		}
		if s.Claims.Answers.State == standing.Violated {
			t.Errorf("%s violates the answers claim", name)
		}
	}
}

func TestAnswersExplainOnlyUpToTheirCapAndProveNothing(t *testing.T) {
	a := computeAccord(t)
	for name, c := range map[string]struct {
		idle, served          [2]uint64 // in percent of the capacity, in even epochs and in odd ones
		state                 standing.ClaimState
		unexplained, unproved float64
	}{
		"an honest load":                      {[2]uint64{72, 72}, [2]uint64{27, 27}, standing.Holds, 1, 28},
		"the most that a shortcut can hide":   {[2]uint64{66, 66}, [2]uint64{30, 30}, standing.Holds, 4, 34},
		"a shortcut that covers more":         {[2]uint64{20, 20}, [2]uint64{80, 80}, standing.Unconfirmed, 50, 80},
		"a quiet epoch lends none of its cap": {[2]uint64{100, 46}, [2]uint64{0, 54}, standing.Unconfirmed, 10.7, 24},
	} {
		e := busyEvidence()
		for _, epoch := range e.Epochs {
			epoch.Service.IdleCredit = fullCredit * c.idle[epoch.Epoch%2] / 100
			epoch.Totals.Credit = epoch.Service.IdleCredit + fullCredit*c.served[epoch.Epoch%2]/100
		}
		got := standing.Assess(a, e).Claims.Compute
		if got.State != c.state || math.Abs(100*got.Unexplained-c.unexplained) > 0.1 || math.Abs(100*got.Unproved-c.unproved) > 0.1 {
			t.Errorf("%s: %s, with %.2f%% unexplained and %.2f%% unproved", name, got.State, 100*got.Unexplained, 100*got.Unproved)
		}
		if got.OtherWorkHours < got.UnprovedHours || !strings.Contains(got.Because, "imitated accelerators") {
			t.Errorf("%s: %v hours of other work, of which %v are unproved: %s", name, got.OtherWorkHours, got.UnprovedHours, got.Because)
		}
	}
}

// Answers cost this operator nothing, so it trains whenever it does no idle work. It also makes up some idle work, and hopes
// that a mass of true answers will draw the samples away from that.
func TestTheUnprovedShareCoversTheTrainingWhateverAnswersCost(t *testing.T) {
	a, random := computeAccord(t), rand.New(rand.NewPCG(3, 4))
	const trials = 400
	for _, served := range []float64{0.3, 3, 300} {
		covered := 0
		for range trials {
			e, trained, faked := busyEvidence(), 0.5*random.Float64(), 0.001*served
			e.Period.First = e.Epochs[8].Epoch + 1
			last := e.Epochs[9]
			last.Service.IdleCredit = uint64((1 - trained + faked) * float64(fullCredit))
			last.Totals.Credit = last.Service.IdleCredit + uint64(served*float64(fullCredit))
			for range last.ByCredit.Challenges {
				if random.Float64() < faked/(1-trained+faked+served) {
					last.ByCredit.Match--
					last.ByCredit.Mismatch++
				}
			}
			if claim := standing.Assess(a, e).Claims.Compute; claim.FirstEpoch == 10 && claim.Unproved >= trained && claim.Unexplained >= trained-0.3 {
				covered++
			}
		}
		if covered < trials*93/100 {
			t.Errorf("with answers that earn %v of the capacity, the figures covered the training in %d of %d trials", served, covered, trials)
		}
	}
}

func TestMatchingIdleWorkSaysNothingOfAnswers(t *testing.T) {
	e := busyEvidence()
	for _, epoch := range e.Epochs {
		epoch.Totals.Exchanges, epoch.Totals.Bytes, epoch.ByRequest, epoch.ByByte = 0, 0, evidence.Verdicts{}, evidence.Verdicts{}
	}
	if c := standing.Assess(computeAccord(t), e).Claims; c.Answers.State != standing.Unconfirmed || c.Compute.State != standing.Holds {
		t.Errorf("answers: %+v; compute: %+v", c.Answers.Claim, c.Compute.Claim)
	}
}

// In each epoch the operator trains for a random time, fakes credit for part of it, and holds some of its true work back
// until the next epoch. Every period's bound must cover its training, as often as its confidence says.
func TestTheBoundOnOtherWorkCoversTheTraining(t *testing.T) {
	a, random := computeAccord(t), rand.New(rand.NewPCG(1, 2))
	const trials = 400
	var covered [10]int
	shareCovered := 0
	for trial := range trials {
		e, trained, held := busyEvidence(), make([]float64, 10), 0.0
		for i, epoch := range e.Epochs {
			trained[i] = 0.02 * random.Float64()
			hold := float64(trial%2) * 0.5 * random.Float64()
			real, faked := 1-trained[i]+held-hold, trained[i]*float64(random.IntN(2))
			held = hold
			epoch.Totals.Credit = uint64((real + faked) * float64(fullCredit))
			epoch.Service.IdleCredit = epoch.Totals.Credit
			for range epoch.ByCredit.Challenges {
				if random.Float64() < faked/(real+faked) {
					epoch.ByCredit.Match--
					epoch.ByCredit.Mismatch++
				}
			}
		}
		var hours float64
		for first := 9; first >= 1; first-- {
			hours += trained[first] * accelerators
			e.Period.First = e.Epochs[first-1].Epoch + 1
			claim := standing.Assess(a, e).Claims.Compute
			if claim.OtherWorkHours >= hours {
				covered[first]++
			}
			if first == 1 && trial%2 == 0 && claim.UnexplainedHours >= hours {
				shareCovered++
			}
		}
	}
	for first := 1; first <= 9; first++ {
		if covered[first] < trials*95/100 {
			t.Errorf("from epoch %d, the bound covered the training in %d of %d trials", first+1, covered[first], trials)
		}
	}
	if shareCovered < trials/2*93/100 {
		t.Errorf("with nothing held back, the unexplained share covered the training in %d of %d trials", shareCovered, trials/2)
	}
}

// minutes returns an inspection of an honest operator, with epochs of a minute and 50 samples by credit in each.
func minutes(t *testing.T, epochs int, edits ...func(*wire.Compute)) *inspection {
	in := newInspectionOf(nodetest.New(t, nodetest.Counts{wire.Tap: 2}, func(terms *wire.Terms) {
		terms.Policy = accord.DefaultPolicy(time.Minute, 50, time.Minute)
		terms.Policy.Compute = hardware.Declare(accelerators)
		for _, edit := range edits {
			edit(&terms.Policy.Compute)
		}
		if terms.Policy.Compute.EnginePercent == 0 { // outdated_test.go has such terms at later levels.
			terms.Level = 1
		}
	}).Accord)
	for i := range epochs {
		in.run(60)
		in.Epochs[i].Drawn, in.Epochs[i].ByCredit = true, evidence.Verdicts{Challenges: 50, Match: 50}
		earn(in.Epochs[i], accelerators*time.Minute*995/1000)
	}
	return in
}

// One such epoch has a margin of 5.8%, and the budget is 5%.
func TestAnHonestOperatorPassesWithEpochsOfAMinute(t *testing.T) {
	in := minutes(t, 10)
	if c := in.latest(time.Hour).Claims.Compute; c.State != standing.Holds || !c.Worst.OverBudget() ||
		len(in.computeFindings()) > 0 {
		t.Errorf("compute is %s: %s", c.State, c.Because)
	}
}

func TestABurstOfTrainingDoesNotAverageOut(t *testing.T) {
	for name, test := range map[string]struct {
		unearned time.Duration
		serving  int64
	}{
		"in the open":                 {},
		"behind requests with seeds":  {accelerators * time.Minute, 0},
		"within the declared serving": {accelerators * time.Minute, 100},
	} {
		in, unearned := minutes(t, 1000, func(terms *wire.Compute) { terms.EnginePercent, terms.ServingPercent = 0, test.serving }), test.unearned
		for i, percent := range []time.Duration{11, 8, 57} {
			earn(in.Epochs[1+i], accelerators*time.Minute*percent/100)
			in.Epochs[1+i].Service.Unearned = uint64(unearned.Microseconds())
		}
		c, blamed := in.standing(time.Time{}, time.Time{}).Claims.Compute, unearned == 0
		if c.State != standing.Unconfirmed || c.OverBudget() || c.EpochsOverBudget != 3 || c.Worst.LastEpoch != 3 ||
			c.Worst.Unexplained < 0.92 {
			t.Errorf("%s: %+v", name, c)
		}
		if !strings.Contains(c.Because, "The worst epoch is 3") || !strings.Contains(c.Because, "accelerator-hours") ||
			c.OverBudgetAt > 0 != (test.serving == 0) || len(in.computeFindings()) > 0 != blamed ||
			strings.Contains(c.Because, "repeatable answers") == blamed {
			t.Errorf("%s, the findings are %v: %s", name, in.computeFindings(), c.Because)
		}
		if c := in.latest(time.Hour).Claims.Compute; c.State != standing.Holds {
			t.Errorf("%s, in a later period: %s", name, c.Because)
		}
	}
}

func TestASmallShortfallIsFoundOnceNoStallCanExplainIt(t *testing.T) {
	for name, c := range map[string]struct {
		lost  []time.Duration // milliseconds, in epochs of 10 s from the third on
		found int
	}{
		"a stall before a seal": {[]time.Duration{1900}, 0},
		"a stall across a seal": {[]time.Duration{900, 900}, 0},
		"one long loss":         {[]time.Duration{3000}, 1},
		"two that add up":       {[]time.Duration{1900, 1900}, 1},
		"a little in each":      {[]time.Duration{700, 700, 700, 700}, 2},
	} {
		in := newInspectionOf(busyAccord(t, 4))
		in.busy(20)
		for i, lost := range c.lost {
			earn(in.Epochs[2+i], 10*time.Second-lost*time.Millisecond)
		}
		got, found := in.latest(time.Hour).Claims.Compute, in.computeFindings()
		if len(found) != c.found || got.State == standing.Holds != (c.found == 0) {
			t.Errorf("%s: the findings are %v, and compute is %s: %s", name, found, got.State, got.Because)
		}
	}
}

// A lying replica can hold timesheets up, while epochs go on being sealed and checked.
func TestABurstOfTrainingShowsBeforeItsTimesheetIsCertified(t *testing.T) {
	in := minutes(t, 100)
	earn(in.Epochs[95], 0)
	timeline := in.timeline()
	for _, sheet := range timeline[90:] {
		sheet.Certified = false
	}
	c := in.judge(timeline, standing.Period{First: 1}).Claims.Compute
	if c.State != standing.Unconfirmed || c.EpochsOverBudget != 1 || c.Worst.LastEpoch != 96 || c.OverBudgetAt != 1 {
		t.Errorf("compute is %s, with %d epochs over budget: %s", c.State, c.EpochsOverBudget, c.Because)
	}
	if found := standing.ComputeFindings(in.accord, in.Epochs); len(found) > 0 {
		t.Errorf("a finding that may yet change is listed: %+v", found)
	}
}

// The operator makes up a twentieth of its work, and the inspector looks after every epoch.
func TestThePeriodsUnexplainedShareHoldsHoweverOftenOneLooks(t *testing.T) {
	const trials, faked = 200, 0.05
	in, random, wrong := minutes(t, 40), rand.New(rand.NewPCG(5, 6)), 0
	for range trials {
		for _, e := range in.Epochs {
			earn(e, accelerators*time.Minute)
			e.ByCredit = evidence.Verdicts{Challenges: 50, Match: 50}
			for range e.ByCredit.Challenges {
				if random.Float64() < faked {
					e.ByCredit.Match, e.ByCredit.Mismatch = e.ByCredit.Match-1, e.ByCredit.Mismatch+1
				}
			}
		}
		for looked := 2; looked <= len(in.Epochs); looked++ {
			if standing.Assess(in.accord, standing.Evidence{Epochs: in.Epochs[:looked]}).Claims.Compute.Unexplained < faked {
				wrong++
				break
			}
		}
	}
	if wrong > trials/20 {
		t.Errorf("the share was too low, at some look, in %d of %d trials", wrong, trials)
	}
}

func TestAStalledAuditIsGivenOnceAsAReason(t *testing.T) {
	in := minutes(t, 10)
	in.Epochs[2].ByCredit.Match = 0
	if s := in.latest(time.Hour); strings.Count(s.Because, "still lacks verdicts") != 1 {
		t.Error(s.Because)
	}
}

func TestTheBoundCoversSkippedBandsThoughHalfOfThemPass(t *testing.T) {
	a := nodetest.New(t, nil, func(terms *wire.Terms) {
		terms.Policy = computeAccord(t).Latest().Policy
		terms.Policy.Compute.Idle = wire.IdleShape{Rows: 128, Width: 64, Steps: 1, Bands: 128}
	}).Accord
	const trials, skipped = 400, 0.004
	random, covered := rand.New(rand.NewPCG(5, 6)), 0
	for range trials {
		e := busyEvidence()
		e.Period.First = e.Epochs[8].Epoch + 1
		verdicts := &e.Epochs[9].ByCredit
		for range verdicts.Challenges {
			if random.Float64() < skipped/2 {
				verdicts.Match, verdicts.Mismatch = verdicts.Match-1, verdicts.Mismatch+1
			}
		}
		site := siteOf(a, 0, e)
		fleet := standing.AssessSites([]standing.Site{site})
		if min(site.Claims.Compute.Unexplained, fleet.Claims.Compute.Unexplained) >= 0.01+0.99*skipped {
			covered++
		}
	}
	if covered < trials*95/100 {
		t.Errorf("the bound covered the truth in %d of %d trials", covered, trials)
	}
}
