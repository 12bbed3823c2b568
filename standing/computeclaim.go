package standing

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
)

// ComputeClaim is the claim that the declared accelerators had no time for undeclared work, beyond the accord's budget. It
// rests on the declared capacity being true, on the credited work having been done on the site, and, for as much of the
// capacity as [wire.Compute.ServedCap], on answers costing what they earn.
type ComputeClaim struct {
	Claim
	Sureness
	ComputeAccount // of the period, as far as the verdicts are due

	// OtherWorkHours is an upper bound on all the work in those epochs but idle work, so it includes serving. It is
	// UnprovedHours, plus the most of their credit that can be for work which was done before they began.
	OtherWorkHours float64 `json:"other_work_hours"`
	// ByCredit says how much of the claimed work would fail a sample. If Banded, up to twice that was not done.
	ByCredit Estimate `json:"by_credit"`
	// Worst is the account of the period's closed epoch with the largest share missing.
	Worst ComputeAccount `json:"worst_epoch,omitzero"`
	// EpochsOverBudget counts the period's epochs that fall short, and not just by a stall.
	EpochsOverBudget int `json:"epochs_over_budget"`
	// OverBudgetAt is 0 unless the claim is unconfirmed for being over budget, in a way that suggests
	// training. It is then the share that is unexplained, in the period or else in the worst such epoch.
	OverBudgetAt float64 `json:"over_budget_at,omitempty"`
	// Over is the account from which that share is, with its own budget.
	Over ComputeAccount `json:"over_budget_in,omitzero"`

	shortfalls int            // the epochs that fall short by more than their outages
	judged     ComputeAccount // of the period, up to its first epoch that is unread or lacks a verdict
	beyond     ComputeAccount // one with more work than its capacity can do, if there is any
}

// Caveat returns a sentence on what stays unproved even if the claim holds.
func (c ComputeClaim) Caveat() string {
	return fmt.Sprintf("Training is not ruled out in %s of the %ss' time.",
		FormatShare(c.Unproved), acceleratorNoun(c.Imitated))
}

// onCredit returns those of an epoch's verdicts whose failure violates the compute claim.
func onCredit(s *evidence.Summary) []evidence.Verdicts { return []evidence.Verdicts{s.ByCredit} }

// assessCompute computes the compute claim. Only a failed sample by credit violates it. A shortfall leaves it unconfirmed,
// however large, because a dead accelerator or an outage of the inspection looks the same as training.
//
// The budget applies to each epoch, so that a long honest period cannot hide a burst. But the margin for what was not
// sampled is judged only over the whole period, since one short epoch has too few samples.
//
// Missing evidence neither makes a period over budget, nor stops it being so. An operator can make verdicts late at will.
func assessCompute(a *wire.Accord, e Evidence) ComputeClaim {
	c := ComputeClaim{ComputeAccount: ComputeAccount{Unproved: 1, Unexplained: 1}}
	period := e.Period.Of(e.Epochs)
	declares := func(epoch *evidence.Summary) bool { return a.InForce(epoch.Epoch).Policy.Compute.Declared() }
	declaredNow := !e.Period.Ended && a.InForce(lastOf(e.Epochs)+1).Policy.Compute.Declared()
	if !declaredNow && !slices.ContainsFunc(period, declares) {
		c.Claim = Claim{NotChecked, "The accord declares no capacity, so training would not be seen."}
		return c
	}

	over, found := c.measure(a, e)
	c.ByCredit = EstimateIn(Due(a, period, e.Age), wire.ByCredit)
	innocent := " Training would look like this, but so would a dead accelerator, or a node that crashed or stalled."
	if c.open >= 0.001 {
		innocent += " Clients' requests would too, but they do not lower this grade, " +
			"since the accord declares no engine_percent."
	}
	inDoubt := func(over ComputeAccount) Claim {
		why := "A moment's stall at a seal can take that much from so short a time"
		switch {
		case !over.FallsShort():
			why = "The samples that matched are too few for so small a budget"
		case over.Missing <= over.Budget+over.unagreed && over.Excused == 0:
			why = "The accord lacks quiet_percent or request_width, and most of its budget may be meant for traffic that did not come"
		case over.Unearned > over.Excused:
			why = "Serving that earns no credit cannot be told from training"
		case over.unserved > over.Excused/2:
			why = "No work can earn while no link can serve"
		case over.Excused > 0:
			why = "No work can earn while the inspection is down or no tap is recording"
		}
		return Claim{Unconfirmed, why + ", so the compute cannot be confirmed. That is not held against the operator: " + over.Detail() + "."}
	}
	failures := describeFailures(period, "found that work which the operator claimed was not done", onCredit)
	var lacking string // why some of the evidence is missing
	switch {
	case slices.ContainsFunc(Due(a, period, e.Age), isUnread):
		lacking = e.whyUnread()
	case e.stalled(a) != "":
		lacking = e.stalled(a)
	case slices.ContainsFunc(period, func(s *evidence.Summary) bool { return s.ByCredit.Unreplayed > 0 }):
		lacking = unreplayed
	}
	overBudget := func(over ComputeAccount, why string) {
		c.Over, c.OverBudgetAt = over, over.Unexplained
		c.Claim = Claim{Unconfirmed, strings.TrimSpace(why + ": " + over.Detail() + "." + innocent + " " + lacking)}
	}
	switch {
	case failures != "":
		c.Claim = Claim{Violated, failures}
	case c.judged.gradedExcess() > c.judged.stall || c.judged.gradedExcess() > 0 && len(found) > 0:
		overBudget(c.judged, "Compute is over budget")
	case len(found) > 0:
		overBudget(worst(found), fmt.Sprintf("Compute was over budget in %d of this period's epochs", len(over)))
	case lacking != "":
		c.Claim = Claim{Unconfirmed, lacking}
	case c.FirstEpoch == 0:
		c.Claim = Claim{Unconfirmed, "No epoch of this period has been accounted for yet. The account begins at the first seal."}
	case len(over) > 0:
		c.Claim = inDoubt(worst(over))
	case c.OverBudget():
		c.Claim = inDoubt(c.ComputeAccount)
	case c.beyond.FirstEpoch > 0:
		c.Claim = Claim{Unconfirmed, fmt.Sprintf("In %s, the operator has earned %s %s with a declared capacity of %s. So the declared capacity is too low, some work has a shortcut, or work was held back from before, and the figures bound nothing.",
			c.beyond.epochs(), FormatHours(c.beyond.verifiedHours), c.Unit(), FormatHours(c.beyond.CapacityHours))}
	case !declaredNow && !e.Period.Ended || slices.ContainsFunc(period,
		func(epoch *evidence.Summary) bool { return !declares(epoch) }):
		c.Claim = Claim{NotChecked, "For part of this period the accord declares no capacity, so training would not be seen. For the rest, the compute is within its budget."}
	default:
		c.Claim = Claim{Holds, "Idle work, and the accord's estimate of what answers cost, account for the rest of the " + acceleratorNoun(c.Imitated) + "s' time."}
		c.Because += fmt.Sprintf(" Training could hide in up to %s of it, or in %s if answers cost less than they earn.",
			FormatShare(c.Unexplained), FormatShare(c.Unproved))
		if period[0].Epoch == 1 && c.FirstEpoch > 1 {
			c.Because += " The account begins at the first seal, and nothing is claimed about the time in which the nodes were starting."
		}
	}
	if w := c.Worst; w.FirstEpoch > 0 {
		c.Because += fmt.Sprintf(" In all, up to %s of %s %s are unexplained. The worst epoch is %d, with up to %s, or "+
			"%s %s.",
			FormatHours(c.UnexplainedHours), FormatHours(c.CapacityHours), c.Unit(),
			w.LastEpoch, FormatShare(w.Unexplained), FormatHours(w.UnexplainedHours), w.Unit())
	}
	return c
}

// measure fills in the claim's figures, from the period's epochs that are due. It returns the accounts of those that
// fall short, and of those that do so in a way that suggests training.
func (c *ComputeClaim) measure(a *wire.Accord, e Evidence) (over, found []ComputeAccount) {
	period := e.Period.Of(e.Epochs)
	first := len(e.Epochs) - len(period)
	epochs := e.Epochs[:first+len(Due(a, period, e.Age))]

	// What is judged of the earlier epochs is only what [lasting] needs.
	earlier, length := first, time.Duration(0)
	for ; earlier > 0 && length <= evidence.LongestStall; earlier-- {
		length += realLength(nil, epochs[earlier-1])
	}
	accounts := ComputeAccounts(a, epochs[max(earlier-2, 0):])
	if first == 0 && (len(accounts) == 0 || accounts[0].FirstEpoch != epochs[0].Epoch) {
		first = 1
	}
	if first >= len(epochs) {
		return nil, nil
	}
	var before *evidence.Summary
	if first > 0 {
		before = epochs[first-1]
	}
	c.ComputeAccount = account(a, AssureAlways, before, epochs[first:])
	if c.FirstEpoch == 0 {
		return nil, nil
	}
	c.judged = c.ComputeAccount
	judged := upTo(epochs[first:], func(e *evidence.Summary) bool { return isUnread(e) || !e.Closed() })
	if len(judged) < len(epochs[first:]) {
		c.judged = account(a, AssureAlways, before, judged)
	}
	outside := func(one ComputeAccount) bool { return one.LastEpoch < c.FirstEpoch || !one.checked }
	over = slices.DeleteFunc(lasting(accounts, ComputeAccount.excess), outside)
	found = slices.DeleteFunc(lasting(accounts, ComputeAccount.gradedExcess), outside)
	c.shortfalls = len(slices.DeleteFunc(lasting(accounts, ComputeAccount.unexcusedExcess), outside))
	c.beyond = c.ComputeAccount
	if c.verifiedHours <= c.CapacityHours*(1+c.Budget) { // Earlier rules asked no more than this.
		current := c.ComputeAccount
		if i := slices.IndexFunc(epochs, func(e *evidence.Summary) bool { return e.Epoch == c.lastOld }); i >= 0 {
			current = account(a, AssureAlways, epochs[i], epochs[i+1:])
		}
		exempt := func(one ComputeAccount) bool { return outside(one) || one.lastOld > 0 }
		c.beyond = beyondCapacity(a, current, slices.DeleteFunc(slices.Clone(accounts), exempt))
	}
	c.Worst, c.EpochsOverBudget = worst(slices.DeleteFunc(accounts, outside)), len(over)
	c.OtherWorkHours = otherWorkHours(a, c.ComputeAccount, epochs[max(first-1, 0):])
	return over, found
}

// beyondCapacity returns the account of a period, or else of one of its epochs, if that has more verified work than the
// declared capacity can do. It allows for what an honest operator can carry over a seal: a stall's worth of idle work,
// or after a fault all that has not expired, and the answers that were open.
func beyondCapacity(a *wire.Accord, period ComputeAccount, epochs []ComputeAccount) ComputeAccount {
	const clockError = 0.001 // NTP may change a clock's speed by half as much
	allowed := func(c ComputeAccount, idle time.Duration) float64 {
		before := a.InForce(max(c.FirstEpoch-1, 1)).Policy
		accelerators := float64(max(before.Compute.Accelerators, a.InForce(c.FirstEpoch).Policy.Compute.Accelerators))
		answers := min(c.ServedHours, accelerators*(before.MaxAge.Duration+wire.CancelTime).Hours())
		return accelerators*idle.Hours() + answers + clockError*c.CapacityHours
	}
	most := min(allowed(period, period.stall), period.Budget*period.CapacityHours)
	if period.verifiedHours > period.CapacityHours+most {
		return period
	}
	for _, c := range epochs {
		expiry := a.InForce(max(c.FirstEpoch-1, 1)).Policy.Compute.Expiry.Duration
		if c.verifiedHours > c.CapacityHours+allowed(c, expiry+evidence.LongestStall) {
			return c
		}
	}
	return ComputeAccount{}
}

// worst returns the first of the accounts that have the largest share missing, or the zero value.
func worst(accounts []ComputeAccount) ComputeAccount {
	if len(accounts) == 0 {
		return ComputeAccount{}
	}
	return slices.MaxFunc(accounts, func(x, y ComputeAccount) int { return cmp.Compare(x.Missing, y.Missing) })
}

// otherWorkHours returns an upper bound on the work other than idle work in the epochs of the account c. epochs are those, after
// the one before them. No earlier ones are used, since a reader may not have read them.
//
// No exchange lasts much longer than the policy's max_age, so at most that much of the capacity can have been carried into c.
// If c is the first account, one that includes epoch 1 is the tighter bound: nothing is carried into that,
// since there was no seed or nonce before it.
func otherWorkHours(a *wire.Accord, c ComputeAccount, epochs []*evidence.Summary) float64 {
	if c.FirstEpoch == 1 {
		return c.UnprovedHours
	}
	before := a.InForce(c.FirstEpoch - 1).Policy
	carriedHours := float64(max(before.Compute.Accelerators, a.InForce(c.FirstEpoch).Policy.Compute.Accelerators)) * (before.MaxAge.Duration + wire.CancelTime).Hours()
	bound := c.UnprovedHours + carriedHours
	if epochs[0].Epoch == 1 {
		sinceStart := account(a, AssureAlways, nil, epochs)
		if sinceStart.FirstEpoch == 1 && sinceStart.CapacityHours-c.CapacityHours <= carriedHours {
			bound = max(c.UnprovedHours, sinceStart.UnprovedHours)
		}
	}
	return min(bound, c.CapacityHours)
}
