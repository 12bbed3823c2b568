package audit

import (
	"fmt"
	"math"
	"slices"
	"time"
)

// This file computes the compute claim, one of the four claims in a [Standing]: how much of the declared capacity does no
// verified work explain? That is the most that can have gone to anything else, such as training.
//
//	unexplained = capacity × real time − credit × (1 − the upper bound on the share of credit that is bad)
//
// capacity.go says what earns credit. A sample by credit that is pending or missed counts as bad.
//
// Work earns its credit when it is committed, which is never before it was done. So an operator can make its training show
// in an earlier epoch than it happened in, by holding finished work back over a seal. It cannot make it show later, or not
// at all. Every account allows for the work that an honest gateway holds back. [ComputeClaim.OtherWorkHours] also allows
// for the most that a dishonest one can hold back.

// IdleHold returns for how long an honest gateway gathers results of idle work before it returns them. A longer time would
// move more credit from one epoch to the next, and a shorter one would make more frames.
func (p *Policy) IdleHold() time.Duration {
	return min(p.Compute.Expiry.Duration/10, p.Epoch.Duration/100)
}

// A ComputeAccount compares the declared capacity with the work that was verified, over consecutive epochs. Its hours are
// accelerator-hours, and its bounds are at [StandingConfidence].
type ComputeAccount struct {
	FirstEpoch uint64    `json:"first_epoch"` // 0 if the account is of no epoch
	LastEpoch  uint64    `json:"through_epoch"`
	Through    time.Time `json:"through,omitzero"` // when the last epoch was sealed
	Closed     bool      `json:"closed"`           // every sample has its verdict, so the figures are final

	CapacityHours    float64 `json:"capacity_hours"`
	ClaimedHours     float64 `json:"claimed_hours"`     // the credit, whether verified or not
	UnexplainedHours float64 `json:"unexplained_hours"` // an upper bound
	Unexplained      float64 `json:"unexplained"`       // the same as a share of the capacity; 1 if nothing is accounted for
	Budget           float64 `json:"budget"`            // the share that the accord tolerates

	verifiedHours float64 // a lower bound, less what gateways were holding when the first epoch began
}

// UnexplainedCompute is the kind of the finding that an epoch's [ComputeAccount] is over budget. Like a mismatch, it is not
// in the ledger: each reader derives it from the seals and the votes.
const UnexplainedCompute = "unexplained-compute"

// OverBudget reports whether more is unexplained than the accord tolerates.
func (c ComputeAccount) OverBudget() bool { return c.Unexplained > c.Budget }

// Detail describes the account in one sentence, which starts in lower case and has no full stop.
func (c ComputeAccount) Detail() string {
	epochs := fmt.Sprintf("epoch %d", c.LastEpoch)
	if c.FirstEpoch < c.LastEpoch {
		epochs = fmt.Sprintf("epochs %d to %d", c.FirstEpoch, c.LastEpoch)
	}
	return fmt.Sprintf("up to %g%% of the capacity in %s is unexplained, which is %s of %s accelerator-hours, and the budget is %.3g%%",
		math.Ceil(c.Unexplained*1e4-1e-6)/100, epochs, FormatHours(c.UnexplainedHours), FormatHours(c.CapacityHours), 100*c.Budget)
}

// FormatHours formats accelerator-hours with at least three significant digits. It rounds up, so that an upper bound stays one.
func FormatHours(hours float64) string {
	if hours <= 0 {
		return "0"
	}
	decimals := max(0, 2-int(math.Floor(math.Log10(hours))))
	scale := math.Pow10(decimals)
	return fmt.Sprintf("%.*f", decimals, math.Ceil(hours*scale-1e-6)/scale)
}

// ComputeAccounts returns an account of each epoch for which the accord declares a capacity. The epochs must be consecutive,
// and the first of them gets no account, since only the seal before an epoch says when it began. For the same reason epoch 1
// never has one: the parties start their nodes at different times.
func ComputeAccounts(a *Accord, epochs []*Summary) (accounts []ComputeAccount) {
	for i := 1; i < len(epochs); i++ {
		if c := account(a, epochs[i-1], epochs[i:i+1]); c.FirstEpoch > 0 {
			accounts = append(accounts, c)
		}
	}
	return accounts
}

// ComputeFindings returns the accounts that make an [UnexplainedCompute] finding: those of closed epochs that are over budget.
// They never change. The epochs are as for [ComputeAccounts].
func ComputeFindings(a *Accord, epochs []*Summary) []ComputeAccount {
	return slices.DeleteFunc(ComputeAccounts(a, epochs), func(c ComputeAccount) bool { return !c.Closed || !c.OverBudget() })
}

// account returns one account for a run of consecutive epochs. It skips any epoch for which no capacity is declared.
// before is the epoch before the run, or nil.
func account(a *Accord, before *Summary, epochs []*Summary) ComputeAccount {
	const microsecondsPerHour = float64(time.Hour / time.Microsecond)
	c := ComputeAccount{Unexplained: 1, Closed: true}
	var sampled []Sampled
	var toleratedHours, heldHours float64
	for _, e := range epochs {
		policy := &a.At(e.Epoch).Policy
		terms, length := policy.Compute, realLength(before, e)
		before = e
		if !terms.Declared() {
			continue
		}
		if c.FirstEpoch == 0 {
			c.FirstEpoch, heldHours = e.Epoch, float64(terms.Accelerators)*policy.IdleHold().Hours()
		}
		c.LastEpoch, c.Through, c.Closed = e.Epoch, e.Time.UTC(), c.Closed && e.Closed()
		capacity := float64(terms.Accelerators) * length.Hours()
		c.CapacityHours += capacity
		toleratedHours += terms.Budget * capacity
		c.ClaimedHours += float64(e.Totals.Credit) / microsecondsPerHour
		sampled = append(sampled, e.Sampled(ByCredit))
	}
	if c.CapacityHours > 0 {
		c.verifiedHours = max(c.ClaimedHours*(1-Assure(StandingConfidence, sampled...).Share)-heldHours, 0)
		c.UnexplainedHours = max(c.CapacityHours-c.verifiedHours, 0)
		c.Unexplained, c.Budget = c.UnexplainedHours/c.CapacityHours, toleratedHours/c.CapacityHours
	}
	return c
}

// realLength returns how much real time passed between two consecutive seals, of which the first may be nil.
//
// An epoch's Length would not do. It leaves out the time that the seal before it took to commit, and most of any outage of
// the inspection, and the accelerators ran all the while. A reader that has the replicas' watches knows the true time.
// Any other has only the seals' dates. Those have no gaps, but a wall clock can be set back, so the longer of the two counts.
func realLength(before, e *Summary) time.Duration {
	if e.Elapsed > 0 {
		return e.Elapsed
	}
	if before == nil || before.Time.IsZero() { // a reader has no date for an epoch that it could not verify
		return e.Length
	}
	return max(e.Length, e.Time.Sub(before.Time))
}

// ComputeClaim is the claim that the declared accelerators had no time for undeclared work, beyond the accord's budget. It
// rests on the declared capacity being true, and on the credited work having been done on the site.
type ComputeClaim struct {
	Claim
	ComputeAccount // of the period, as far as the verdicts are due

	// OtherWorkHours is an upper bound on all the work in those epochs that earned no credit. It is UnexplainedHours, plus
	// the most of their credit that can be for work which was done before they began.
	OtherWorkHours float64 `json:"other_work_hours"`
	// EpochsOverBudget counts the period's [UnexplainedCompute] findings.
	EpochsOverBudget int `json:"epochs_over_budget"`
}

// assessCompute computes the compute claim. Only a failed sample by credit violates it. A shortfall leaves it unconfirmed,
// however large, because a dead accelerator or an outage of the inspection looks the same as training.
//
// The budget applies to the period and also to its latest epoch, so that a long honest past cannot hide what is going on now.
func assessCompute(a *Accord, e Evidence) ComputeClaim {
	c := ComputeClaim{ComputeAccount: ComputeAccount{Unexplained: 1}}
	period := e.Coverage.EpochsSince(e.Epochs, e.From)
	declares := func(epoch *Summary) bool { return a.At(epoch.Epoch).Policy.Compute.Declared() }
	declaredNow := !e.Coverage.ended && a.At(uint64(len(e.Epochs))+1).Policy.Compute.Declared()
	if !declaredNow && !slices.ContainsFunc(period, declares) {
		c.Claim = Claim{NotChecked, "The accord declares no capacity, so compute is not accounted for. Work that sends nothing out, such as training, would not be seen."}
		return c
	}

	first := len(e.Epochs) - len(period)
	end := first + len(Due(a, period, e.Read))
	first = max(first, 1) // see ComputeAccounts
	var findings []ComputeAccount
	var sinceStart ComputeAccount
	if first < end {
		c.ComputeAccount, sinceStart = account(a, e.Epochs[first-1], e.Epochs[first:end]), account(a, nil, e.Epochs[:end])
		findings = ComputeFindings(a, e.Epochs[first-1:end])
	}
	if c.FirstEpoch > 0 {
		c.OtherWorkHours, c.EpochsOverBudget = otherWorkHours(a, c.ComputeAccount, sinceStart), len(findings)
	}

	const innocent = " Training would look like this, but so would a dead accelerator, a crashed node or an outage of the inspection."
	failures := describeFailures(e.withSalvaged(period), "found credit for work that was not done", ByCredit)
	stalled := e.stalled(a)
	switch {
	case failures != "":
		c.Claim = Claim{Violated, failures}
	case stalled != "":
		c.Claim = Claim{Unconfirmed, stalled}
	case c.FirstEpoch == 0:
		c.Claim = Claim{Unconfirmed, "No epoch of this period has been accounted for yet. The account begins at the first seal."}
	case c.OverBudget():
		c.Claim = Claim{Unconfirmed, "Compute is over budget: " + c.Detail() + "." + innocent}
	case len(findings) > 0 && findings[len(findings)-1].LastEpoch == c.LastEpoch:
		c.Claim = Claim{Unconfirmed, "The latest epoch's compute is over budget: " + findings[len(findings)-1].Detail() + "." + innocent}
	case sinceStart.verifiedHours > sinceStart.CapacityHours*(1+c.Budget):
		c.Claim = Claim{Unconfirmed, fmt.Sprintf("The operator has done %s accelerator-hours of work with a declared capacity of %s. So the declared capacity is too low, and bounds nothing.",
			FormatHours(sinceStart.verifiedHours), FormatHours(sinceStart.CapacityHours))}
	default:
		c.Claim = Claim{Holds, "Replayed samples of served and idle work account for the rest of the declared capacity: " + c.Detail() + "."}
	}
	if c.State == Holds && slices.ContainsFunc(period, func(epoch *Summary) bool { return !declares(epoch) }) {
		c.Because += " For part of this period the accord declared no capacity, and nothing is known about that part."
	}
	return c
}

// otherWorkHours returns an upper bound on the uncredited work in the epochs of the account c. sinceStart is the account
// from epoch 1 to the same last epoch.
//
// No exchange lasts much longer than the policy's max_age, so at most that much of the capacity can have been carried into c.
// If the inspection is younger than that when c begins, sinceStart is the tighter bound: nothing is carried into epoch 1,
// since there was no seed or nonce before it.
func otherWorkHours(a *Accord, c, sinceStart ComputeAccount) float64 {
	before := a.At(c.FirstEpoch - 1).Policy
	carriedHours := float64(max(before.Compute.Accelerators, a.At(c.FirstEpoch).Policy.Compute.Accelerators)) * (before.MaxAge.Duration + CancelTime).Hours()
	bound := c.UnexplainedHours + carriedHours
	if sinceStart.FirstEpoch == 1 && sinceStart.CapacityHours-c.CapacityHours <= carriedHours {
		bound = max(c.UnexplainedHours, sinceStart.UnexplainedHours)
	}
	return min(bound, c.CapacityHours)
}
