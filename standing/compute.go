package standing

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
)

// This file makes the accounts behind the compute claim (computeclaim.go): how much of the declared capacity can have
// gone to other work, such as training? It gives two figures.
//
//	unproved    = capacity × real time − (idle credit − bad credit)
//	unexplained = unproved − served credit, up to the accord's cap in each epoch
//
// The first takes nothing on trust about what answers cost, and so includes all serving. The second accepts the accord's
// estimate of that, and is the one with a budget. Bad credit is one upper bound for both kinds together. Each figure supposes
// that all of it is where it does most harm, so the two hold together at one confidence.
//
// [wire.Compute] says what earns credit. A sample by credit that is pending or missed counts as bad.
//
// Work earns its credit when it is committed, which is never before it was done. So an operator can make its training show
// in an earlier epoch than it happened in, by holding finished work back over a seal. It cannot make it show later, or not
// at all. Every account allows for the work that an honest gateway holds back. [ComputeClaim.OtherWorkHours] also allows
// for the most that a dishonest one can hold back.

// IdleHold returns for how long an honest gateway gathers results of idle work before it returns them. A longer time would
// move more credit from one epoch to the next, and a shorter one would make more frames.
func IdleHold(p *wire.Policy) time.Duration {
	return min(p.Compute.Expiry.Duration/10, p.Epoch.Duration/100)
}

// A ComputeAccount compares the declared capacity with the work that was verified, over consecutive epochs. Its hours are
// accelerator-hours, and its bounds are at [StandingConfidence].
type ComputeAccount struct {
	FirstEpoch uint64    `json:"first_epoch"` // 0 if the account is of no epoch
	LastEpoch  uint64    `json:"through_epoch"`
	Through    time.Time `json:"through,omitzero"` // when the last epoch was sealed
	Closed     bool      `json:"closed"`           // every sample has its verdict, so the figures are final

	Imitated bool `json:"imitated"` // see [wire.Compute.Imitated]
	// Banded says that idle work may have had bands, a guess at whose bit passes half the time. The bounds allow for it.
	Banded bool `json:"banded,omitempty"`

	CapacityHours    float64 `json:"capacity_hours"`
	ClaimedHours     float64 `json:"claimed_hours"`     // the credit, whether verified or not
	ServedHours      float64 `json:"served_hours"`      // the part of that which answers earned
	OverCapHours     float64 `json:"over_cap_hours"`    // the part of that which is beyond the cap, and explains nothing
	UnprovedHours    float64 `json:"unproved_hours"`    // an upper bound on the time that did not go to idle work
	UnexplainedHours float64 `json:"unexplained_hours"` // likewise, less the answers' credit within the cap

	// These are shares of the capacity. The first two are 1 if nothing is accounted for.
	Unproved    float64 `json:"unproved"`
	Unexplained float64 `json:"unexplained"`
	Budget      float64 `json:"budget"` // how much the accord allows to be unexplained

	// Excused is the share of the capacity that fell in outages of the inspection or of every link, when no work could earn. It is part of Unexplained.
	Excused float64 `json:"excused,omitempty"`

	// Unearned is the most that can have gone to clients' requests beyond what their credit explains: an engine runs
	// below the peak, some answers earn nothing, and credit has a cap. It is part of Unexplained too, since an operator
	// could keep requests open, and train meanwhile.
	Unearned float64 `json:"unearned,omitempty"`
	// Missing is Unexplained without the margin for the credit that was not sampled.
	Missing float64 `json:"missing"`

	// Engines is the share of the capacity on which the accord lets engines run: see [wire.Compute.EnginePercent].
	// Training that stays within it, and keeps requests open, is never graded as over budget.
	Engines float64 `json:"engines,omitempty"`

	// open is the part of Unearned for which the accord declares no share.
	open float64
	// budgeted is the part of Unearned that has already raised Budget, and so must not excuse a shortfall again.
	budgeted float64
	// unagreed is by how much undeclared terms have lowered Budget: see [budgetHours]. It leaves only a doubt.
	unagreed float64
	// unserved is the part of Excused in which taps ran, but no link had a gateway.
	unserved float64
	// stall is how much work can move from one epoch to the next with no trace in the record.
	stall time.Duration
	// format3 says that the account is of one epoch under [wire.Format3Rules], and that those give it a finding.
	format3 bool
	// lastOld is the last of its epochs that is under earlier rules, or 0.
	lastOld uint64

	checked       bool          // like Closed, but a timesheet need not be certified yet
	length        time.Duration // of the epochs, in real time
	drawnHours    float64       // the most that the credit from which samples were drawn can be worth
	verifiedHours float64       // a lower bound with no cap, less what gateways were holding when the first epoch began
}

// badPerFailure returns how much credit was not earned, for each unit of it that would fail a sample.
func (c ComputeAccount) badPerFailure() float64 {
	if c.Banded {
		return 2
	}
	return 1
}

// Unit returns what to call the account's hours.
func (c ComputeAccount) Unit() string { return acceleratorNoun(c.Imitated) + "-hours" }

// UnexplainedCompute is the kind of the finding that an epoch's [ComputeAccount] is over budget. Like a mismatch, it is not
// in the ledger: each reader derives it from the seals and the votes.
const UnexplainedCompute = "unexplained-compute"

// OverBudget reports whether more may be unexplained than the accord tolerates.
func (c ComputeAccount) OverBudget() bool { return c.Unexplained > c.Budget }

// FallsShort reports whether the account is over budget, and would be however many more samples had matched.
func (c ComputeAccount) FallsShort() bool { return c.excess() > 0 }

// SuggestsTraining reports whether the account falls short by more than outages and clients' requests can explain.
func (c ComputeAccount) SuggestsTraining() bool { return c.format3 || c.ownExcess() > 0 }

// WithinAStall reports whether one stall at a seal could explain the shortfall. See [lasting].
func (c ComputeAccount) WithinAStall() bool { return c.excess() <= c.stall }

// excess returns by how much the account falls short, as a time for which all the accelerators would have stood still.
func (c ComputeAccount) excess() time.Duration {
	return time.Duration((c.Missing - c.Budget) * float64(c.length))
}

// ownExcess is like excess, but leaves out the time that was not the operator's to use.
func (c ComputeAccount) ownExcess() time.Duration {
	return c.excess() - time.Duration((c.Excused*(1-c.Budget)+c.leeway())*float64(c.length))
}

// leeway returns by how much more than Budget clients' requests and undeclared terms can explain a shortfall.
func (c ComputeAccount) leeway() float64 { return max(c.Unearned-c.budgeted, 0) + c.unagreed }

// gradedExcess is like ownExcess, but leaves in the time of open requests that the accord does not allow for. An
// operator can keep requests open at will, so that must not pass for an ordinary doubt.
func (c ComputeAccount) gradedExcess() time.Duration {
	return c.ownExcess() + time.Duration(c.open*float64(c.length))
}

// unexcusedExcess is like excess, but leaves out the outages. Earlier rules left out the clients' time too.
func (c ComputeAccount) unexcusedExcess() time.Duration {
	if c.lastOld == c.LastEpoch {
		return c.ownExcess()
	}
	return c.ownExcess() + time.Duration(c.leeway()*float64(c.length))
}

// longestRun is how far [lasting] looks back, so that a reader of long epochs needs only one before its period.
const longestRun = time.Minute

// lasting returns those of some consecutive epochs' accounts that are checked, and have an excess that no single stall
// can explain.
//
// A stall at a seal moves up to [evidence.LongestStall] of work out of an epoch, besides the units in progress.
// So a smaller excess counts only together with those of the epochs just before it: if they add up to more, or no stall
// can touch them all.
func lasting(accounts []ComputeAccount, excess func(ComputeAccount) time.Duration) (over []ComputeAccount) {
	for last, c := range accounts {
		if c.format3 {
			over = append(over, c)
			continue
		}
		var total, between time.Duration
		for i := last; i >= 0 && between <= longestRun && accounts[i].checked && excess(accounts[i]) > 0; i-- {
			total += excess(accounts[i])
			if max(total, between) > c.stall {
				over = append(over, c)
				break
			}
			if i < last {
				between += accounts[i].length
			}
		}
	}
	return over
}

func (c ComputeAccount) epochs() string {
	if c.FirstEpoch < c.LastEpoch {
		return fmt.Sprintf("epochs %d to %d", c.FirstEpoch, c.LastEpoch)
	}
	return fmt.Sprintf("epoch %d", c.LastEpoch)
}

// Detail describes the account in one sentence, which starts in lower case and has no full stop.
func (c ComputeAccount) Detail() string {
	detail := fmt.Sprintf("up to %s of the %ss' time in %s is unexplained, and the budget is %s; up to %s is not proved by idle work",
		FormatShare(c.Unexplained), acceleratorNoun(c.Imitated), c.epochs(), FormatShare(c.Budget), FormatShare(c.Unproved))
	if c.FirstEpoch == 1 {
		detail += fmt.Sprintf("; %s of that time is allowed for the nodes to start", FormatShare(c.Excused-c.unserved))
	} else if down := c.Excused - c.unserved; down >= 0.001 {
		detail += fmt.Sprintf("; the inspection, or every tap, was down for %s of that time", FormatShare(down))
	}
	if c.unserved >= 0.001 {
		detail += fmt.Sprintf("; no link had a gateway for %s of that time, which counts against the gap budget",
			FormatShare(c.unserved))
	}
	if c.Unearned >= 0.001 {
		detail += fmt.Sprintf("; up to %s may have gone to serving that earns no credit, such as a slow engine's "+
			"time or repeatable answers", FormatShare(c.Unearned))
	}
	if c.Unearned >= 0.001 && c.Engines > 0 {
		detail += fmt.Sprintf("; engines may run on %s of the capacity, and training within that looks like serving",
			FormatShare(c.Engines))
	}
	if c.OverCapHours > 0 {
		detail += fmt.Sprintf("; answers claimed %s beyond their cap, which explains nothing", FormatShare(c.OverCapHours/c.CapacityHours))
	}
	return detail
}

// FormatShare formats a share of capacity as a percentage with at most one decimal. It rounds up, so that an upper bound stays one.
func FormatShare(share float64) string {
	return fmt.Sprintf("%g%%", max(math.Ceil(share*1e3-1e-6), 0)/10)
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

// ComputeAccounts returns an account of each of some consecutive epochs for which the accord declares a capacity. The
// first of them gets one only if it has a timesheet. Epoch 1 must also fall short by more than the time that the
// parties are given to start their nodes.
func ComputeAccounts(a *wire.Accord, epochs []*evidence.Summary) (accounts []ComputeAccount) {
	var before *evidence.Summary
	for i, e := range epochs {
		c := account(a, Assure, before, epochs[i:i+1])
		counts := e.Epoch > 1 || c.checked && (c.format3 || c.unexcusedExcess() > 0)
		if c.FirstEpoch > 0 && (i > 0 || e.Timesheet != nil) && counts {
			accounts = append(accounts, c)
		}
		before = e
	}
	return accounts
}

// ComputeFindings returns the accounts that make an [UnexplainedCompute] finding: those of closed epochs that suggest
// training, and not just a stall. Nothing that comes after an epoch can change its finding. The epochs are as for
// [ComputeAccounts].
func ComputeFindings(a *wire.Accord, epochs []*evidence.Summary) []ComputeAccount {
	found := lasting(ComputeAccounts(a, epochs), ComputeAccount.ownExcess)
	return slices.DeleteFunc(found, func(c ComputeAccount) bool { return !c.Closed })
}

// ComputeShortfalls is like [ComputeFindings], but also has the epochs whose finding only clients' requests withhold.
// A case may ask about any of them.
func ComputeShortfalls(a *wire.Accord, epochs []*evidence.Summary) []ComputeAccount {
	found := lasting(ComputeAccounts(a, epochs), ComputeAccount.unexcusedExcess)
	return slices.DeleteFunc(found, func(c ComputeAccount) bool { return !c.Closed })
}

// ComputeAccountOf returns the account of a verified bundle's epoch, or nil if that has none.
func ComputeAccountOf(b *evidence.Bundle, a *wire.Accord) (*ComputeAccount, error) {
	a, err := a.Merge(b.Amendments)
	if err != nil {
		return nil, err
	}
	e := b.Count(a)
	if e.Timesheet == nil && b.Previous != nil {
		// Any time beyond the usual may then have been an outage, or a wrong clock.
		length := realLength(evidence.SummaryOf(b.Previous), e)
		e.Timesheet = &evidence.Timesheet{Gaps: evidence.Gaps{Length: length}, Certified: true}
		if late := length - a.InForce(e.Epoch).Policy.Epoch.Duration; late > time.Second {
			e.Timesheet.Excused = late
		}
	}
	if accounts := ComputeAccounts(a, []*evidence.Summary{e}); len(accounts) > 0 {
		return &accounts[0], nil
	}
	return nil, nil
}

// account returns one account for a run of consecutive epochs. It skips any epoch for which no capacity is declared.
// before is the epoch before the run, or nil. bound is [AssureAlways] for a period, which may grow, and else [Assure].
func account(a *wire.Accord, bound func(float64, ...Sampled) Assurance, before *evidence.Summary,
	epochs []*evidence.Summary) ComputeAccount {
	const microsecondsPerHour = float64(time.Hour / time.Microsecond)
	c := ComputeAccount{Unproved: 1, Unexplained: 1, Closed: true, checked: true, stall: evidence.LongestStall}
	var sampled []Sampled
	var toleratedHours, unagreedHours, excusedHours, unearnedHours, openHours, failedHours, heldHours float64
	var engineHours, budgetedHours, unservedHours float64
	for _, e := range epochs {
		policy, level := &a.InForce(e.Epoch).Policy, a.InForce(e.Epoch).Level
		terms, length := policy.Compute, realLength(before, e)
		before = e
		if !terms.Declared() {
			continue
		}
		if c.FirstEpoch == 0 {
			c.FirstEpoch, heldHours = e.Epoch, float64(terms.Accelerators)*IdleHold(policy).Hours()
		}
		c.LastEpoch, c.Through, c.Closed = e.Epoch, e.Time.UTC(), c.Closed && e.Closed()
		c.Closed, c.checked = c.Closed && !isUnread(e), c.checked && e.Closed() && !isUnread(e)
		capacity := float64(terms.Accelerators) * length.Hours()
		c.CapacityHours += capacity
		c.length = evidence.SaturatingAdd(c.length, length)
		unearned := min(float64(e.Service.Unearned)/microsecondsPerHour, capacity)
		tolerated, agreed := terms.Budget*capacity, terms.Budget*capacity
		open, engines := float64(e.Service.Unearned)/microsecondsPerHour, capacity*float64(terms.EnginePercent)/100
		narrow := open
		if terms.RequestWidth == 0 { // Taps have counted each request on every accelerator, and it may have had only one.
			if level < 2 && engines > 0 {
				narrow = min(narrow, engines)
			}
			narrow /= float64(terms.Width())
		}
		if engines > 0 {
			open, narrow = min(open, engines), min(narrow, engines)
		}
		if e.Rules.Since(wire.Format5Rules) {
			tolerated, agreed = budgetHours(terms, capacity, narrow, open)
			unit := time.Duration(terms.Credit(1, terms.Idle.Operations())) * time.Microsecond
			c.stall = max(c.stall, evidence.LongestStall+unit)
		} else {
			c.lastOld = e.Epoch
		}
		toleratedHours += tolerated
		unagreedHours += agreed - tolerated
		excused := float64(e.Service.Undrawn) / microsecondsPerHour
		if excused > 0 { // Taps learn of it, and count it, a moment late.
			excused += evidence.LongestStall.Hours()
		}
		if t := e.Timesheet; t != nil {
			c.Closed, excused = c.Closed && t.Certified, excused+t.Excused.Hours()
			c.checked = c.checked && (t.Certified || !t.End.IsZero()) // One with no dates rests on no watch.
		}
		excused = min(float64(terms.Accelerators)*excused, capacity)
		unserved := min(float64(terms.Accelerators)*unservedEverywhere(a, e, length).Hours(), capacity-excused)
		excusedHours, unservedHours = excusedHours+excused+unserved, unservedHours+unserved
		earned := creditOf(a, e)
		c.ClaimedHours += earned.all / microsecondsPerHour
		c.drawnHours += float64(earned.sampled.Population) / microsecondsPerHour
		var served, overCap float64
		if e.ByCredit.Challenges > 0 { // before the draw a reader cannot tell the two kinds apart, and all credit counts as bad
			served = earned.served / microsecondsPerHour
			overCap = max(served-terms.ServedCap*capacity, 0)
			failed := float64(e.ByCredit.Mismatch+e.ByCredit.Missed) / float64(e.ByCredit.Challenges)
			failedHours += failed * earned.all / microsecondsPerHour
		}
		c.ServedHours, c.OverCapHours = c.ServedHours+served, c.OverCapHours+overCap
		switch {
		case engines > 0: // All serving fits into the engines' share, and each part of that counts once.
			unearned = min(open+overCap, max(engines-(served-overCap), 0))
			_, quiet := budgetHours(terms, capacity, 0, 0)
			engineHours, budgetedHours = engineHours+engines, budgetedHours+min(agreed-quiet, unearned)
		case level >= 2: // Nothing keeps clients to a share, so no share of open time is the operator's own.
			unearned += overCap
		case terms.ServingPercent > 0:
			unearned = min(unearned, capacity*float64(terms.ServingPercent)/100) + overCap
		case e.Rules.Since(wire.Format5Rules):
			openHours += unearned
			fallthrough
		default:
			unearned += overCap
		}
		unearnedHours += unearned
		c.Imitated = c.Imitated || terms.Imitated
		sampled = append(sampled, earned.sampled)
	}
	if c.CapacityHours > 0 {
		// A seed can be a little ahead of its epoch's terms, or outlast them. A seal proves the next epoch's.
		c.Banded = HasHadBands(a.At(c.LastEpoch + 1))
		bad := c.badPerFailure() * bound(StandingConfidence, sampled...).Share
		c.verifiedHours, failedHours = max(c.ClaimedHours-c.drawnHours*bad-heldHours, 0), c.badPerFailure()*failedHours
		without := func(hours float64) float64 { return max(c.CapacityHours-max(c.verifiedHours-hours, 0), 0) }
		c.UnprovedHours, c.UnexplainedHours = without(c.ServedHours), without(c.OverCapHours)
		c.Unproved, c.Unexplained = c.UnprovedHours/c.CapacityHours, c.UnexplainedHours/c.CapacityHours
		explainedHours := max(c.ClaimedHours-failedHours-heldHours-c.OverCapHours, 0)
		c.Missing = min(max(1-explainedHours/c.CapacityHours, 0), c.Unexplained)
		c.Unearned = min(unearnedHours/c.CapacityHours, c.Missing)
		c.Engines, c.budgeted = engineHours/c.CapacityHours, budgetedHours/c.CapacityHours
		c.Budget, c.Excused = toleratedHours/c.CapacityHours, excusedHours/c.CapacityHours
		c.unagreed, c.unserved = unagreedHours/c.CapacityHours, unservedHours/c.CapacityHours
		c.open = c.Unearned - min((unearnedHours-openHours)/c.CapacityHours, c.Unearned)
		if len(epochs) == 1 && epochs[0].Rules == wire.Format3Rules && c.checked {
			short := c.Missing
			if failedHours > 0 || epochs[0].ByCredit.Challenges == 0 {
				short = c.Unexplained
			}
			c.format3 = short-c.Excused > c.Budget*(1-c.Excused)
		}
	}
	return c
}

// budgetHours returns an epoch's budget. That is the share for an epoch with no request, plus the hours for which
// requests were open, up to [wire.Compute.Budget], most of which is meant for an engine that runs below the peak.
//
// A term that is not declared neither passes nor accuses. So tolerated assumes little of it, and agreed the most. narrow and
// wide are the least and the most that the open requests may have occupied.
func budgetHours(terms wire.Compute, capacity, narrow, wide float64) (tolerated, agreed float64) {
	whole, quiet := terms.Budget*capacity, float64(terms.QuietPercent)/100*capacity
	agreed = min(whole, quiet+wide)
	if terms.QuietPercent == 0 && terms.Budget == 1 { // a rehearsal, to measure both
		return whole, whole
	} else if terms.QuietPercent == 0 {
		agreed, quiet = whole, wire.AssumedQuiet*capacity
	}
	return min(whole, quiet+narrow), agreed
}

// unservedEverywhere returns the least time of an epoch in which no link can have served, beyond what its timesheet excuses.
// From level 2 that is excused like an outage of every tap, which an operator could bring about anyway, and at the same cost.
//
// Seals say for how long each link had no gateway, but not when. So it supposes that the links took turns to serve.
func unservedEverywhere(a *wire.Accord, e *evidence.Summary, length time.Duration) time.Duration {
	terms, sheet := a.InForce(e.Epoch), cmp.Or(e.Timesheet, new(evidence.Timesheet))
	if terms.Level < 2 || e.Service.Unserved == 0 {
		return 0
	}
	left := length - sheet.Excused
	for _, tap := range terms.Names(wire.Tap) {
		served := length - sheet.Down.Total() - sheet.Link(tap).Silent.Total()
		if i := slices.IndexFunc(e.Interruptions, func(i evidence.Interruption) bool { return i.Tap == tap }); i >= 0 {
			served -= e.Interruptions[i].Unserved
		}
		left = max(left-max(served, 0), 0)
	}
	return min(left, e.Service.Unserved)
}

// A credit is what an epoch's work is worth at that epoch's own rates, in accelerator-microseconds.
type credit struct {
	all, served float64
	sampled     Sampled // as if each sample stood for credit from which the most was withheld
}

// creditOf adds to an epoch's credit what taps withheld because the next epoch has a higher rate.
func creditOf(a *wire.Accord, e *evidence.Summary) credit {
	terms := a.InForce(e.Epoch).Policy.Compute
	rise := func(format string) float64 {
		return float64(a.HighestRate(format, e.Epoch, e.Epoch+1))/float64(terms.RateOf(format)) - 1
	}
	served := float64(evidence.Growth(e.Service.IdleCredit, e.Totals.Credit))
	c := credit{float64(e.Totals.Credit), served, SampledIn(e, wire.ByCredit)}
	if e.Service.Withheld == (wire.Withheld{}) {
		return c
	}
	most := rise("")
	for format := range terms.Rates.ByFormat() {
		most = max(most, rise(format))
	}
	c.served += min(float64(e.Service.Withheld.Served), served*most)
	c.all += c.served - served + min(float64(e.Service.Withheld.Idle), float64(e.Service.IdleCredit)*rise(""))
	c.sampled.Population += uint64(float64(e.Totals.Credit) * most)
	return c
}

// realLength returns how much real time passed between two consecutive seals, of which the first may be nil.
//
// An epoch's Length would not do. It leaves out the time that the seal before it took to commit, and most of any outage of
// the inspection, and the accelerators ran all the while. The timesheet has the true time. Without
// one there are only the seals' dates. Those have no gaps, but a wall clock can be set back, so the longer of the two
// counts.
func realLength(before, e *evidence.Summary) time.Duration {
	if e.Timesheet != nil {
		return e.Timesheet.Length
	}
	if before == nil || before.Time.IsZero() { // a reader has no date for an epoch that it could not verify
		return e.Length
	}
	return max(e.Length, e.Time.Sub(before.Time))
}

// AcceleratorNoun returns what to call one of the accelerators, wherever their figures are shown.
func AcceleratorNoun(c wire.Compute) string { return acceleratorNoun(c.Imitated) }

func acceleratorNoun(imitated bool) string {
	if imitated {
		return "imitated accelerator"
	}
	return "accelerator"
}

// AccountsForCompute reports whether these terms or any earlier ones declare a capacity.
func AccountsForCompute(a *wire.Accord) bool {
	return a != nil && (a.Own().Policy.Compute.Declared() || AccountsForCompute(a.Previous()))
}

// HasHadBands reports whether these terms or any earlier ones divide a unit of idle work into bands.
func HasHadBands(a *wire.Accord) bool {
	return a != nil && (a.Own().Policy.Compute.Idle.Bands > 0 || HasHadBands(a.Previous()))
}
