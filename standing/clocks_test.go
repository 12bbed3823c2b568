package standing_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/accord"
	"github.com/tapseal/tapseal/lab/model/hardware"
	"github.com/tapseal/tapseal/standing"
	"github.com/tapseal/tapseal/test/support/longtest"
	"github.com/tapseal/tapseal/test/support/nodetest"
)

// clockError returns 0, or from three seconds to 400 days, either way.
func clockError(random *rand.Rand) time.Duration {
	sizes := []time.Duration{0, 0, 3 * time.Second, 8 * time.Second, time.Minute, time.Hour, 24 * time.Hour, 400 * 24 * time.Hour}
	return sizes[random.IntN(len(sizes))] * time.Duration(1-2*random.IntN(2))
}

// majorityDate returns the present as a seal would have it, from the reports of a random majority.
func (in *inspection) majorityDate(random *rand.Rand) time.Time {
	var errors []time.Duration
	for _, name := range in.accord.Replicas() {
		if !in.away[name] {
			errors = append(errors, in.clocks[name])
		}
	}
	random.Shuffle(len(errors), func(i, j int) { errors[i], errors[j] = errors[j], errors[i] })
	errors = slices.Sorted(slices.Values(errors[:in.accord.Majority()]))
	return in.Now.Add(errors[len(errors)/2])
}

// story runs 30 epochs of an operator with busy accelerators. The seed of events places a mismatch, a bypass and an
// outage among them. With wrongClocks, any number of replicas' clocks are set, again and again.
func story(a *wire.Accord, events uint64, wrongClocks *rand.Rand) *inspection {
	in, random, replicas := newInspectionOf(a), rand.New(rand.NewPCG(events, 0)), a.Replicas()
	mismatch, bypass, outage := random.IntN(30), random.IntN(30), 1+random.IntN(40)
	in.away[replicas[0]] = len(replicas) > 3 && random.IntN(3) == 0
	for i := range 30 {
		if i == outage {
			in.run(2)
			in.Epochs = in.Epochs[:i] // It stays open.
			in.down(68)
		}
		if i == bypass {
			in.find(evidence.Bypassed)
			if wrongClocks != nil {
				in.Findings[0].Time = in.majorityDate(wrongClocks)
			}
		}
		for n, name := range replicas {
			if wrongClocks != nil && n != 1+i%2 && wrongClocks.IntN(4) == 0 {
				// If all jump at once, they may have been suspended.
				in.clocks[name] = clockError(wrongClocks)
			}
		}
		in.serve(1)
		e := in.Epochs[i]
		e.Totals.Credit, e.ByCredit = uint64(e.Length/time.Microsecond)*99/100, evidence.Verdicts{Challenges: 3000, Match: 3000}
		e.Service.IdleCredit = e.Totals.Credit
		if i == mismatch {
			e.ByByte = evidence.Verdicts{Challenges: 100, Match: 99, Mismatch: 1}
		}
		if wrongClocks != nil {
			e.Time = in.majorityDate(wrongClocks)
		}
	}
	in.Epochs[29].ByCredit.Match-- // The last is still being checked.
	return in
}

func busyAccord(t *testing.T, replicas int) *wire.Accord {
	return nodetest.New(t, nodetest.Counts{wire.Tap: 2, wire.Replica: replicas}, func(terms *wire.Terms) {
		terms.Policy = accord.DefaultPolicy(10*time.Second, 200, 10*time.Second)
		terms.Policy.Compute = hardware.Declare(1)
	}).Accord
}

// computeFindings lists the epochs that are over their budget, with their unexplained shares.
func (in *inspection) computeFindings() (found []string) {
	in.timeline()
	for _, c := range standing.ComputeFindings(in.accord, in.Epochs) {
		found = append(found, fmt.Sprintf("%d: %.0f%%", c.LastEpoch, 100*c.Unexplained))
	}
	return found
}

// Each story is told twice, with true clocks and with wrong ones, and must have the same epochs, figures and judgement.
// Only the dates may differ, and those never fall.
func TestWrongClocksChangeNoFindingAndNoPeriod(t *testing.T) {
	for replicas := 3; replicas <= 6; replicas++ {
		a := busyAccord(t, replicas)
		for seed := range longtest.Pick[uint64](15, 100) {
			right, wrong := story(a, seed, nil), story(a, seed, rand.New(rand.NewPCG(seed, 1)))
			if got, want := wrong.computeFindings(), right.computeFindings(); !slices.Equal(got, want) || len(want) > 1 {
				t.Fatalf("%d replicas, seed %d: the findings of compute are %v, and with true clocks %v", replicas, seed, got, want)
			}
			if slices.ContainsFunc(wrong.timeline(), func(s *evidence.Timesheet) bool { return !s.End.After(s.Start) }) {
				t.Fatalf("%d replicas, seed %d: a date has fallen", replicas, seed)
			}
			for last := 5 * time.Second; last < 400*time.Second; last += 30 * time.Second {
				for _, length := range []time.Duration{0, 40 * time.Second} {
					verdict := func(in *inspection) string {
						timeline := in.timeline()
						p := timeline.Latest(last + length)
						p.Last, p.Ended = timeline.Latest(last).First, length > 0
						c := in.judge(timeline, p).Claims
						return fmt.Sprintln(p, c.Answers, c.Coverage.Claim, c.Coverage.UnrecordedSeconds, c.Compute.Claim,
							c.Compute.CapacityHours,
							c.Compute.UnexplainedHours, c.Compute.EpochsOverBudget, c.Compute.OverBudgetAt)
					}
					if got, want := verdict(wrong), verdict(right); got != want {
						t.Fatalf("%d replicas, seed %d, from %v ago for %v: %s\nand with true clocks %s", replicas, seed, last+length,
							length, got, want)
					}
				}
			}
		}
	}
}

// Of three replicas one is dead, and another's clock jumps. Had that replica been suspended for so long, the third
// would have seen ledger time stand still.
func TestAnOutageThatOneClockAloneShowsGivesNoFindingOfCompute(t *testing.T) {
	in := newInspectionOf(busyAccord(t, 3))
	in.away["replica-0"] = true
	for i := range 6 {
		in.serve(1)
		e := in.Epochs[i]
		e.Totals.Credit, e.ByCredit = uint64(e.Length/time.Microsecond), evidence.Verdicts{Challenges: 3000, Match: 3000}
		e.Service.IdleCredit = e.Totals.Credit
		e.Time = in.Now.Add(in.clocks["replica-1"])
		if i == 1 {
			in.clocks["replica-1"] = time.Hour
		}
	}
	whole, later := in.standing(time.Time{}, time.Time{}), in.standing(in.Now.Add(-25*time.Second), time.Time{})
	if found := in.computeFindings(); len(found) > 0 || whole.Overall != standing.Compliant ||
		later.Overall != standing.Compliant {
		t.Errorf("the findings of compute are %v.\nThe whole life: %s\nA later period: %s", found, whole.Because, later.Because)
	}
}

// The replicas crash just after the third seal.
func TestNoDateHidesAnOutageBesideASealFromTheAccountOfCompute(t *testing.T) {
	for _, off := range []time.Duration{0, 20 * time.Second, -20 * time.Second, 400 * 24 * time.Hour, -400 * 24 * time.Hour} {
		for misdated := range 6 {
			in := newInspectionOf(busyAccord(t, 4))
			in.serve(3)
			in.down(70)
			in.serve(3)
			in.Epochs[misdated].Time = in.Epochs[misdated].Time.Add(off)
			var seconds []float64
			for _, e := range in.timeline() {
				seconds = append(seconds, math.Round(e.Length.Seconds()))
			}
			if !slices.Equal(seconds, []float64{10, 10, 10, 80, 10, 10}) {
				t.Errorf("with seal %d off by %v, the epochs lasted %v seconds", misdated+1, off, seconds)
			}
		}
	}
}

// A reader whose clock is fast asks for dates that the replicas have not reached. Nothing else depends on its clock.
func TestAReadersWrongClockNeverMovesAViolationToOtherDates(t *testing.T) {
	in := newInspection(t, 4)
	in.serve(5)
	in.mismatch()
	in.serve(2)
	for _, fast := range []time.Duration{40 * time.Second, time.Hour} {
		if s := in.standing(in.Now.Add(fast-25*time.Second), time.Time{}); s.Overall != standing.ComplianceUnconfirmed ||
			!strings.Contains(s.Because, "clock") {
			t.Errorf("with a clock that is %v fast: %s", fast, s.Because)
		}
	}
}

// Every clock is set back by a minute, so the dates of the next minute have been shown before.
func TestNoClaimHoldsForDatesThatTheClocksShowedTwice(t *testing.T) {
	in := newInspection(t, 4)
	in.serve(20)
	in.setClocks(-time.Minute)
	shown := func() time.Time { return in.Now.Add(-time.Minute) }
	in.serve(1)
	from := shown()
	in.mismatch()
	to := shown()
	in.serve(10)
	later := shown()
	in.serve(3)
	for _, e := range in.Epochs[20:] {
		e.Time = e.Time.Add(-time.Minute)
	}
	if s := in.standing(from, to); s.Overall != standing.ComplianceUnconfirmed ||
		!strings.Contains(s.Because, "set back") {
		t.Errorf("the mismatch's dates are %s: %s", s.Overall, s.Because)
	}
	if s := in.standing(from, later); s.Overall != standing.NotCompliant {
		t.Errorf("a period that has both times is %s: %s", s.Overall, s.Because)
	}
	for _, s := range []standing.Standing{in.standing(later, time.Time{}),
		in.standing(time.Time{}, from.Add(-time.Minute))} {
		if !s.Overall.InOrder() {
			t.Errorf("epochs %+v are %s: %s", s.Range, s.Overall, s.Because)
		}
	}
}
