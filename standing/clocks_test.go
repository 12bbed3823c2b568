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

// step sets a replica's clock in the middle of its last watch, at the given hundredth of it. As in a running
// replica, a step forwards ends the watch, and a step backwards does not.
func (in *inspection) step(replica string, to time.Duration, percent int) {
	by := to - in.clocks[replica]
	in.clocks[replica] = to
	for _, w := range slices.Backward(in.Watches) {
		if w.Signer != replica {
			continue
		}
		if by <= 0 {
			w.End = w.End.Add(by)
			return
		}
		ledger, real, next := (w.To-w.From)/100, w.Length/100, *w
		before, after := time.Duration(percent), time.Duration(percent+1)
		next.From, next.Length, next.Start, next.End = w.From+after*ledger, w.Length-after*real, w.Start.Add(after*real+by), w.End.Add(by)
		w.To, w.Length, w.End = w.From+before*ledger, before*real, w.Start.Add(before*real)
		in.Watches = append(in.Watches, &next)
		return
	}
}

// majorityDate returns the present as a seal would have it, from the reports of a random majority.
func (in *inspection) majorityDate(random *rand.Rand) time.Time {
	var errors []time.Duration
	for _, name := range in.accord.Names(wire.Replica) {
		if !in.away[name] {
			errors = append(errors, in.clocks[name])
		}
	}
	random.Shuffle(len(errors), func(i, j int) { errors[i], errors[j] = errors[j], errors[i] })
	errors = slices.Sorted(slices.Values(errors[:in.accord.Majority()]))
	return in.Now.Add(errors[len(errors)/2])
}

// story runs 30 epochs of an operator with busy accelerators. The seed of events places a mismatch, a bypass and an
// outage among them. With wrongClocks, any number of replicas' clocks are set, again and again, and so is the reader's.
func story(a *wire.Accord, events uint64, wrongClocks *rand.Rand) *inspection {
	in, random, replicas := newInspectionOf(a), rand.New(rand.NewPCG(events, 0)), a.Names(wire.Replica)
	mismatch, bypass, outage := random.IntN(30), random.IntN(30), 1+random.IntN(40)
	// With a bare majority running, a step looks like a suspended machine. If that majority is only two, the
	// other's word is not enough to deny it: see TestAnOutageThatOneClockAloneShowsGivesNoFindingOfCompute.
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
		in.serve(1)
		e := in.Epochs[i]
		e.Totals.Credit, e.ByCredit = uint64(e.Length/time.Microsecond)*99/100, evidence.Verdicts{Challenges: 3000, Match: 3000}
		e.Service.IdleCredit = e.Totals.Credit
		if i == mismatch {
			e.ByByte = evidence.Verdicts{Challenges: 100, Match: 99, Mismatch: 1}
		}
		if wrongClocks == nil {
			continue
		}
		for n, name := range replicas {
			if !in.away[name] && wrongClocks.IntN(4) == 0 {
				in.step(name, clockError(wrongClocks), 10+10*n)
			}
		}
		e.Time = in.majorityDate(wrongClocks)
	}
	in.Epochs[29].ByCredit.Match-- // The last is still being checked.
	if wrongClocks != nil {
		in.Now = in.Now.Add(clockError(wrongClocks))
		_, wall := standing.LastWatched(a, in.Watches)
		in.Skew = in.Now.Sub(wall) // as a reader measures it
	}
	in.Epochs = standing.TimeEpochs(a, in.CoverageEvidence)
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
	for _, c := range standing.ComputeFindings(in.accord, in.Epochs) {
		found = append(found, fmt.Sprintf("%d: %.0f%%", c.LastEpoch, 100*c.Unexplained))
	}
	return found
}

// Each story is told twice, with true clocks and with wrong ones, and must have the same epochs, figures and judgement.
// The one exception is a period before an outage, which may be unconfirmed for its dates: see TestTimeThatClocksLostCannotBeToldFromSlowClocks.
func TestWrongClocksChangeNoFindingAndNoPeriod(t *testing.T) {
	var exposed, excused int // claims about periods before an outage, and those of them that were in doubt
	for replicas := 3; replicas <= 6; replicas++ {
		a := busyAccord(t, replicas)
		for seed := range longtest.Pick[uint64](15, 100) {
			right, wrong := story(a, seed, nil), story(a, seed, rand.New(rand.NewPCG(seed, 1)))
			if got, want := wrong.computeFindings(), right.computeFindings(); !slices.Equal(got, want) || len(want) > 1 {
				t.Fatalf("%d replicas, seed %d: the findings of compute are %v, and with true clocks %v", replicas, seed, got, want)
			}
			// Periods begin and end in the middle of an epoch, since a seal's own date decides near it.
			for last := 5 * time.Second; last < 400*time.Second; last += 30 * time.Second {
				for _, length := range []time.Duration{0, 40 * time.Second} {
					// The finding's date may add it to a period that began just after it.
					byDate := func() bool {
						found := right.Now.Sub(right.Findings[0].Time)
						return found > last+length && found < last+length+25*time.Second
					}
					judge := func(in *inspection) standing.Claims {
						from, to := in.Now.Add(-last-length), in.Now.Add(-last)
						if length == 0 {
							to = time.Time{}
						}
						return in.standing(from, to).Claims
					}
					got, want := judge(wrong), judge(right)
					beforeOutage := slices.ContainsFunc(right.Epochs, func(e *evidence.Summary) bool {
						return e.Elapsed > time.Minute && right.Now.Add(-last-length).Before(e.Time)
					})
					for i, c := range got.All() {
						inDoubt := beforeOutage && c.State == standing.Unconfirmed && strings.Contains(c.Because, "dates are uncertain")
						if truth := want.All()[i]; inDoubt && truth.State == standing.Violated && !strings.HasSuffix(c.Because, truth.Because) {
							t.Fatalf("%d replicas, seed %d, from %v ago for %v: %s\nleaves out: %s", replicas, seed, last+length, length, c.Because, truth.Because)
						}
						if beforeOutage {
							exposed++
						}
						if inDoubt && want.All()[i].State != standing.Unconfirmed {
							excused++
						}
						if inDoubt || c.Name == "coverage" && byDate() {
							*c.Claim = *want.All()[i].Claim
						}
					}
					verdict := func(c standing.Claims) string {
						return fmt.Sprintln(c.Answers, c.Coverage.State, c.Compute.State, c.Compute.FirstEpoch, c.Compute.LastEpoch, c.Compute.ClaimedHours, c.Compute.EpochsOverBudget, c.Compute.OverBudgetAt)
					}
					secondsOff := max(math.Abs(got.Coverage.UnrecordedSeconds-want.Coverage.UnrecordedSeconds),
						3600*math.Abs(got.Compute.CapacityHours-want.Compute.CapacityHours), 3600*math.Abs(got.Compute.UnexplainedHours-want.Compute.UnexplainedHours))
					if verdict(got) != verdict(want) || secondsOff > 5 {
						t.Fatalf("%d replicas, seed %d, from %v ago for %v: %v s unrecorded, %s\nand with true clocks %v s, %s",
							replicas, seed, last+length, length, got.Coverage.UnrecordedSeconds, verdict(got), want.Coverage.UnrecordedSeconds, verdict(want))
					}
				}
			}
		}
	}
	if excused*10 > exposed { // The exception must stay one.
		t.Errorf("%d of the %d claims about periods before an outage were unconfirmed only for their dates", excused, exposed)
	}
}

// Of three replicas one is dead, and another's clock jumps. That replica may have been suspended for so long, so
// the time counts as unrecorded. But it is that replica's word alone.
func TestAnOutageThatOneClockAloneShowsGivesNoFindingOfCompute(t *testing.T) {
	in := newInspectionOf(busyAccord(t, 3))
	in.away["replica-0"] = true
	for i := range 6 {
		in.serve(1)
		e := in.Epochs[i]
		e.Totals.Credit, e.ByCredit = uint64(e.Length/time.Microsecond), evidence.Verdicts{Challenges: 3000, Match: 3000}
		e.Service.IdleCredit = e.Totals.Credit
		if i == 2 {
			in.step("replica-1", time.Hour, 50)
		}
		e.Time = in.Now.Add(in.clocks["replica-1"])
	}
	in.Epochs = standing.TimeEpochs(in.accord, in.CoverageEvidence)
	whole, later := in.standing(time.Time{}, time.Time{}), in.standing(in.Now.Add(-25*time.Second), time.Time{})
	if found := in.computeFindings(); len(found) > 0 || whole.Claims.Coverage.State != standing.Unconfirmed || later.Overall != standing.Compliant {
		t.Errorf("the findings of compute are %v.\nThe whole life: %s\nA later period: %s", found, whole.Because, later.Because)
	}
}

// The replicas crash just after the third seal, so no watch shows on which side of it the outage lies.
func TestNoDateHidesAnOutageBesideASealFromTheAccountOfCompute(t *testing.T) {
	for _, off := range []time.Duration{0, 20 * time.Second, -20 * time.Second, 400 * 24 * time.Hour, -400 * 24 * time.Hour} {
		for misdated := range 6 {
			in := newInspectionOf(busyAccord(t, 4))
			in.serve(3)
			in.down(70)
			in.serve(3)
			in.Epochs[misdated].Time = in.Epochs[misdated].Time.Add(off)
			var seconds []float64
			for _, e := range standing.TimeEpochs(in.accord, in.CoverageEvidence) {
				seconds = append(seconds, math.Round(e.Elapsed.Seconds()))
			}
			if seconds[2]+seconds[3] != 90 || off == 0 && seconds[3] != 80 || seconds[0]+seconds[1]+seconds[4]+seconds[5] != 40 {
				t.Errorf("with seal %d off by %v, the epochs lasted %v seconds", misdated+1, off, seconds)
			}
		}
	}
}

// Only the reader's clock is wrong, so the dates mean what the replicas' clocks showed. But the reader cannot know that.
func TestAReadersWrongClockNeverMovesAViolationToOtherDates(t *testing.T) {
	a := busyAccord(t, 4)
	for seed := range longtest.Pick[uint64](6, 50) {
		right := story(a, seed, nil)
		for _, off := range []time.Duration{25 * time.Second, -25 * time.Second, 100 * time.Second, -100 * time.Second, time.Hour, -time.Hour} {
			wrong := story(a, seed, nil)
			wrong.Now, wrong.Skew, wrong.Dated = wrong.Now.Add(off), off, true
			wrong.Epochs = standing.TimeEpochs(a, wrong.CoverageEvidence)
			for last := 15 * time.Second; last < 400*time.Second; last += 30 * time.Second {
				from := right.Now.Add(-last)
				for _, to := range []time.Time{{}, from.Add(10 * time.Second)} {
					got, want := wrong.standing(from, to).Claims, right.standing(from, to).Claims
					for i, c := range got.All() {
						if truth := want.All()[i]; c.State != truth.State && c.State != standing.Unconfirmed {
							t.Fatalf("seed %d, off by %v, from %v ago to %v: %s is %s: %s\nWith a true clock: %s", seed, off, last, to, c.Name, c.State, c.Because, truth.Because)
						}
					}
				}
			}
			// A period that reads the same in both places is still judged.
			if whole := wrong.standing(right.Now.Add(-3*time.Hour), right.Now.Add(3*time.Hour)); whole.Overall != standing.NotCompliant {
				t.Errorf("seed %d, off by %v: %s", seed, off, whole.Because)
			}
		}
	}
}
