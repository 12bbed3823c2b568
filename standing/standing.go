package standing

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
)

// This file sums up the evidence for inspectors. [Assess] makes four claims about a period: that the
// answers came from the declared models, that all traffic was recorded (coverage.go), that the
// accelerators had no time for other work (compute.go), and that the operator kept to the release
// schedule (channels.go). The [Standing] is the overall judgement that
// follows from the claims. The reader is whoever assesses the evidence, such as the office's console.

// A ClaimState says how far the evidence supports one claim.
type ClaimState string

const (
	Holds       ClaimState = "holds"       // it was checked, and nothing contradicts it
	Violated    ClaimState = "violated"    // signed evidence contradicts it
	Unconfirmed ClaimState = "unconfirmed" // the accord asks for it, but the evidence is late, missing or too thin
	NotChecked  ClaimState = "not-checked" // the accord does not ask for it, so nothing is known either way
)

// A Compliance is the overall standing of the operator.
type Compliance string

const (
	Compliant             Compliance = "compliant"
	ComplianceAnswersOnly Compliance = "answers-only" // all that was checked is in order, but training would not be seen
	NotCompliant          Compliance = "not-compliant"
	ComplianceUnconfirmed Compliance = "unconfirmed"
)

// InOrder reports whether every claim that was checked holds.
func (c Compliance) InOrder() bool { return c == Compliant || c == ComplianceAnswersOnly }

// A Grade is a finer [Compliance], which also tells a shortfall of compute from other doubts.
type Grade string

const (
	Passed           Grade = "passed"       // compliant
	AnswersOnly      Grade = "answers-only" // see [ComplianceAnswersOnly]
	GradeUnconfirmed Grade = "unconfirmed"
	GradeOverBudget  Grade = "over-budget" // unconfirmed, in a way that suggests training
	GradeViolation   Grade = "violation"
)

// StandingConfidence is the confidence of every bound in a [Standing], unless its [Sureness] says otherwise.
const StandingConfidence = 0.95

// A Claim is the state of one of the four things that an inspection can say about an operator, with the
// reason for it. Each of the four claim types embeds it.
type Claim struct {
	State   ClaimState `json:"state"`
	Because string     `json:"because"` // one or more sentences for an inspector
}

// Sureness is part of each claim whose figures come from samples.
type Sureness struct {
	// Unsure says that the claim's bounds lack their stated confidence, unless the period's start was fixed in advance.
	Unsure bool `json:"no_sure_bound,omitempty"`
}

// AnswersClaim is the claim that the recorded answers came from the declared models. Sampling cannot
// prove that of every answer, so the claim comes with upper bounds on how much could be bad, at
// [StandingConfidence].
type AnswersClaim struct {
	Claim
	Sureness
	BadRequests    uint64  `json:"bad_requests"`             // an upper bound, out of Requests
	BadBytes       uint64  `json:"bad_bytes"`                // an upper bound, out of Bytes
	BadShare       float64 `json:"bad_share"`                // BadRequests of Requests or BadBytes of DeliveredBytes, whichever is worse; 1 if nothing has been checked
	BadWorkShare   float64 `json:"bad_work_share,omitempty"` // an upper bound on bad long prompts' share of the work
	Requests       uint64  `json:"requests"`                 // that had output
	Bytes          uint64  `json:"bytes"`                    // of output, padded
	DeliveredBytes uint64  `json:"delivered_bytes"`          // of output that went to clients, not padded
	Unended        uint64  `json:"unended"`                  // answers among Requests that are [Undrawable], all of which are in BadRequests

	ByRequest     Estimate `json:"by_request"`
	ByByte        Estimate `json:"by_byte"`
	ByWork        Estimate `json:"by_work"`
	FailedAnswers uint64   `json:"failed_answers"` // the fewest different answers that the failed samples can be about

	Refused  EndedBy `json:"refused"`   // requests that got no output
	CutShort EndedBy `json:"cut_short"` // answers that were not complete
	OverAge  uint64  `json:"over_age"`  // how many of the refused and the cut short ran until the policy's max_age

	// TurnedAway counts the requests that the taps refused themselves, and UnservedSeconds is for how long that was
	// the operator's doing, added up over the links. See [wire.Counters.TurnedAway].
	TurnedAway      EndedBy `json:"turned_away"`
	UnservedSeconds float64 `json:"unserved_seconds"`
	Shed            uint64  `json:"shed,omitempty"` // refused besides, because they would have waited too long

	// Through is the last epoch that the bounds cover, or 0. Later epochs are still being checked, and
	// are not overdue. AwaitingRequests and AwaitingBytes give their size, and nothing is claimed about
	// them.
	Through          uint64 `json:"through_epoch"`
	AwaitingRequests uint64 `json:"awaiting_requests"`
	AwaitingBytes    uint64 `json:"awaiting_bytes"`
}

// EndedBy counts exchanges by the [wire.Party] that ended them. Only the operator's count against a budget.
type EndedBy struct {
	Operator uint64 `json:"operator"`
	Client   uint64 `json:"client"`
	Tap      uint64 `json:"tap"`
	Input    uint64 `json:"input"`
}

func (e *EndedBy) add(n [wire.Parties]uint64) {
	*e = EndedBy{e.Operator + n[wire.ByOperator], e.Client + n[wire.ByClient], e.Tap + n[wire.ByTap], e.Input + n[wire.ByInput]}
}

// Claims are the four things that an inspection can say about an operator.
type Claims struct {
	Answers  AnswersClaim  `json:"answers"`
	Coverage CoverageClaim `json:"coverage"`
	Compute  ComputeClaim  `json:"compute"`
	Channels ChannelsClaim `json:"channels"`
}

// A NamedClaim is a claim with the name that it has in JSON.
type NamedClaim struct {
	Name string
	*Claim
}

// All returns the four claims, in the order in which they are shown.
func (c *Claims) All() []NamedClaim {
	return []NamedClaim{
		{"answers", &c.Answers.Claim}, {"coverage", &c.Coverage.Claim},
		{"compute", &c.Compute.Claim}, {"channels", &c.Channels.Claim},
	}
}

// A Standing is the office's overall judgement of the operator for one period, with the four claims
// that it is made from.
type Standing struct {
	Overall    Compliance `json:"standing"`
	Grade      Grade      `json:"grade"`
	Because    string     `json:"because"`     // Reason, and then what each claim in NotChecked leaves unseen
	Reason     string     `json:"-"`           // for Overall
	NotChecked []string   `json:"not_checked"` // the claims that Overall leaves out
	Claims     Claims     `json:"claims"`
	Range      Period     `json:"epochs"` // that were judged

	// These are set only if the grade is [GradeViolation] or [GradeOverBudget]. Closed counts the failed challenges,
	// and the epochs over budget, that an explained case lists, and Open the rest. See cases.go for Explained.
	Open      uint64 `json:"open_failures,omitempty"`
	Closed    uint64 `json:"closed_failures,omitempty"`
	Explained bool   `json:"explained,omitempty"`

	// UnreadThrough is 0 unless the period needs epochs that have not been read yet. It is then the last of those. No claim
	// holds, and the figures are only those of the later epochs.
	UnreadThrough uint64 `json:"unread_through_epoch,omitempty"`

	unseen bool // verdicts are overdue or the evidence is in doubt, which could hide a failure
}

// Evidence is the input to [Assess]. The caller must have verified every signature in it.
type Evidence struct {
	Period Period
	// Age is how long ago the last of Epochs was cut: see [Timeline.Age].
	Age time.Duration

	// Epochs are those that Coverage was given. Their verdicts must come from
	// [evidence.Bundle.Count], and never from a summary that a replica signed, because the replica could have
	// miscounted.
	Epochs []*evidence.Summary

	// Probes returns an upper bound on how many exchanges in the epochs from first to last were the
	// checkers' own probes: see [ProbesIn]. If it is nil, all traffic counts as customers'.
	Probes func(first, last uint64) uint64

	// Coverage is the coverage claim for the period.
	Coverage CoverageClaim

	// Cases may lack some statements, which can only leave more open.
	Cases evidence.Cases

	// Doubt is empty, or a sentence that says why the evidence may be incomplete or out of date. With a
	// doubt, a claim that would hold is unconfirmed instead. A violated claim stays violated.
	Doubt string
}

// Assess computes the four claims and the overall standing. The console, the command line and the
// webhook all display its result, and decide nothing themselves.
//
// The operator is not compliant if any claim is violated. Otherwise compliance is unconfirmed if any
// claim is unconfirmed. It is compliant only if compute was checked, and [Standing.Because]
// always names any claim that was not.
func Assess(a *wire.Accord, e Evidence) Standing {
	e.Doubt = strings.TrimSpace(e.Doubt + " " + e.Coverage.doubt)
	for _, later := range e.Epochs[len(e.Period.upToEnd(e.Epochs)):] {
		e.Age = evidence.SaturatingAdd(e.Age, realLength(nil, later))
	}
	e.Epochs = e.Period.upToEnd(e.Epochs)
	s := Standing{NotChecked: []string{}, Range: e.Period, UnreadThrough: e.Coverage.unread, Claims: Claims{
		Answers: assessAnswers(a, e), Coverage: e.Coverage, Compute: assessCompute(a, e), Channels: assessChannels(a, e),
	}}
	s.Claims.askForAmendments(a, e.Period.Of(e.Epochs))
	s.setUnsure(!e.isSure())
	s.inherit(a.Loss())
	s.conclude(e.Doubt)
	s.countExplained(a, e)
	return s
}

func (s *Standing) setUnsure(unsure bool) {
	s.Claims.Answers.Unsure, s.Claims.Compute.Unsure = unsure, unsure && s.Claims.Compute.FirstEpoch > 0
}

// inherit counts the violations under earlier accords, if the period surely has them. They have no dates, so it must
// span all the time before this accord. loss may be nil.
func (s *Standing) inherit(loss *wire.Loss) {
	if loss == nil || loss.Violations == 0 || !s.Range.ever || s.Range.isAfter(1) {
		return
	}
	claim := &s.Claims.Answers.Claim
	because := fmt.Sprintf("Both parties signed that violations had been proven under an earlier accord: %d in all. "+
		"The office has their evidence.", loss.Violations)
	if claim.State == Violated {
		because = claim.Because + " " + because
	}
	*claim, s.Open = Claim{Violated, because}, loss.Violations
}

// conclude derives the overall standing from the claims. doubt is as in [Evidence].
func (s *Standing) conclude(doubt string) {
	var violations, doubts, holding, unseen []string
	for _, c := range s.Claims.All() {
		if c.State == Holds && doubt != "" {
			*c.Claim = Claim{Unconfirmed, doubt}
		}
		switch c.State {
		case Holds:
			holding = append(holding, c.Name)
		case Violated:
			violations = append(violations, c.Because)
		case NotChecked:
			s.NotChecked, unseen = append(s.NotChecked, c.Name), append(unseen, c.Because)
		default: // including the zero value, so that a claim that nobody filled in cannot pass
			c.State = Unconfirmed
			rest := c.Because
			for _, said := range doubts { // An audit that has stalled is the first reason of several.
				rest = strings.TrimSpace(strings.TrimPrefix(rest, said))
			}
			if rest != "" || len(doubts) == 0 {
				doubts = append(doubts, rest)
			}
		}
	}
	switch {
	case len(violations) > 0:
		s.Overall, s.Reason = NotCompliant, strings.Join(violations, " ")
		if doubt != "" {
			s.Reason += " There may be more. " + doubt
		}
	case doubt != "":
		s.Overall, s.Reason = ComplianceUnconfirmed, doubt
	case len(doubts) > 0:
		s.Overall, s.Reason = ComplianceUnconfirmed, strings.Join(doubts, " ")
	default:
		s.Overall, s.Reason = Compliant, "Checked, and found in order: "+strings.Join(holding, ", ")+"."
		if s.Claims.Compute.State == NotChecked {
			s.Overall = ComplianceAnswersOnly
		} else {
			s.Reason += " " + s.Claims.Compute.Caveat()
		}
	}
	s.Because = strings.Join(append([]string{s.Reason}, unseen...), " ")
	s.Grade = s.grade()
}

func (s *Standing) grade() Grade {
	switch {
	case s.Overall == NotCompliant:
		return GradeViolation
	case s.Claims.Compute.OverBudgetAt > 0:
		return GradeOverBudget
	case !s.Overall.InOrder():
		return GradeUnconfirmed
	case s.Claims.Compute.State == NotChecked:
		return AnswersOnly
	}
	return Passed
}

// assessAnswers computes the answers claim. One mismatch or missed reveal in the period violates it. It
// holds only if the audit is up to date, and has checked some traffic that cannot all have been probes.
func assessAnswers(a *wire.Accord, e Evidence) AnswersClaim {
	period := e.Period.Of(e.Epochs)
	due := Due(a, period, e.Age)
	var c AnswersClaim
	c.await(period[len(due):])
	match := c.measure(due)
	diluted := slices.IndexFunc(due, func(epoch *evidence.Summary) bool { return epoch.Diluted(a) })
	failures := describeFailures(due, "did not match the declared model", func(s *evidence.Summary) []evidence.Verdicts {
		return []evidence.Verdicts{s.ByRequest, s.ByByte, s.ByWork, s.FailedAnswersByCredit, s.FollowUps}
	})
	stalled := e.stalled(a)
	switch {
	case failures != "":
		c.Claim = Claim{Violated, failures + describeFollowUps(due)}
	case stalled != "":
		c.Claim = Claim{Unconfirmed, stalled}
	case slices.ContainsFunc(due, func(s *evidence.Summary) bool { return s.Verdicts().Unreplayed > 0 }):
		c.Claim = Claim{Unconfirmed, unreplayed}
	case diluted >= 0:
		c.Claim = Claim{Unconfirmed, fmt.Sprintf("Epoch %d had more traffic than the accord's ceiling on samples covers, so its draw was thinner than agreed.", due[diluted].Epoch)}
	case match == 0:
		c.Claim = Claim{Unconfirmed, nothingChecked}
	case e.Probes != nil && c.Requests <= e.Probes(due[0].Epoch, c.Through):
		c.Claim = Claim{Unconfirmed, "The checkers' own probes can account for all the traffic that was checked. Customers, if there are any, may be served somewhere else."}
	default:
		c.Claim = Claim{Holds, "Independent checkers computed a random sample of the answers again, and found no mismatch."}
		if !a.InForce(c.Through).Policy.DeclaresVolume() {
			c.Because += " Judge by the amounts: the accord declares no volume of traffic, so filler could lower the share."
		}
	}
	return c
}

// await adds epochs that the bounds leave out.
func (c *AnswersClaim) await(epochs []*evidence.Summary) {
	for _, epoch := range epochs {
		c.AwaitingRequests += epoch.Totals.Exchanges
		c.AwaitingBytes += epoch.Totals.Bytes
	}
}

// measure fills in the figures, from the epochs that are due at each site. It returns how many samples matched.
func (c *AnswersClaim) measure(sites ...[]*evidence.Summary) (match uint64) {
	due := slices.Concat(sites...)
	c.ByRequest, c.ByByte = EstimateIn(due, wire.ByRequest), EstimateIn(due, wire.ByByte)
	c.ByWork, c.FailedAnswers = EstimateIn(due, wire.ByWork), failedAnswers(due)
	for _, epoch := range due {
		match += uint64(epoch.ByRequest.Match) + uint64(epoch.ByByte.Match)
		c.Requests += epoch.Totals.Exchanges
		c.Bytes += epoch.Totals.Bytes
		c.DeliveredBytes += epoch.Service.Delivered
		c.Refused.add(epoch.Service.Refused)
		c.CutShort.add(epoch.Service.CutShort)
		c.OverAge += epoch.Service.OverAge
		c.TurnedAway.add(epoch.Service.TurnedAway)
		c.Shed += epoch.Service.Shed
		c.UnservedSeconds += epoch.Service.Unserved.Seconds()
		c.Through = max(c.Through, epoch.Epoch)
	}
	var unendedWork uint64
	for _, epochs := range sites {
		c.Unended += Undrawable(epochs...)
		unendedWork += undrawableWork(epochs)
	}
	c.Requests, c.BadShare = c.Requests+c.Unended, 1
	if c.Requests > 0 || c.Bytes > 0 {
		b := bound(StandingConfidence, due, c.Unended, unendedWork)
		c.BadRequests, c.BadBytes, c.BadShare, c.BadWorkShare = b.Requests.Amount, b.Bytes.Amount, b.Worse(), b.Work.Share
	}
	return match
}

const nothingChecked = "No answer from this period has been checked yet."

const unreplayed = "The checkers could not replay some random samples. They count as bad, and accuse nobody."

// describeFailures returns a sentence that counts the mismatches and missed reveals among the verdicts that pick gives for
// each epoch, or "" if there are none. mismatched is the phrase that follows the number of mismatches.
func describeFailures(epochs []*evidence.Summary, mismatched string, pick func(*evidence.Summary) []evidence.Verdicts) string {
	var mismatch, missed uint64
	for _, epoch := range epochs {
		for _, v := range pick(epoch) {
			mismatch, missed = mismatch+uint64(v.Mismatch), missed+uint64(v.Missed)
		}
	}
	var failures []string
	if mismatch > 0 {
		failures = append(failures, countSamples(mismatch)+" "+mismatched)
	}
	if missed > 0 {
		failures = append(failures, countSamples(missed)+" went unanswered")
	}
	if len(failures) == 0 {
		return ""
	}
	return strings.Join(failures, ", and ") + "."
}

// describeFollowUps returns "", or a space and a sentence that says why the shares count fewer failures than the claim.
func describeFollowUps(epochs []*evidence.Summary) string {
	var failed uint64
	for _, e := range epochs {
		failed += uint64(e.FollowUps.Mismatch + e.FollowUps.Missed)
	}
	switch failed {
	case 0:
		return ""
	case 1:
		return " One was a follow-up, which no share counts."
	}
	return " " + FormatNumber(failed) + " were follow-ups, which no share counts."
}

func countSamples(n uint64) string {
	if n == 1 {
		return "1 random sample"
	}
	return FormatNumber(n) + " random samples"
}

// FormatNumber writes a whole number with commas between its thousands.
func FormatNumber(n uint64) string {
	if n < 1000 {
		return fmt.Sprint(n)
	}
	return fmt.Sprintf("%s,%03d", FormatNumber(n/1000), n%1000)
}

// Due returns the prefix of epochs that a bound on bad output must cover.
//
// A bound counts pending challenges as bad, so including the epochs that are still being checked would
// make an honest operator's bound jump at every seal. Due therefore stops before the first such epoch.
// But it never leaves out an epoch that is overdue or has a failed challenge, so that delay cannot
// improve the bound. age is how long ago the last of the epochs was cut.
func Due(a *wire.Accord, epochs []*evidence.Summary, age time.Duration) []*evidence.Summary {
	return epochs[:countDue(stages(a, epochs, age))]
}

// A stage is how far the audit of an epoch has come.
type stage uint8

const (
	checking stage = iota
	passed
	troubled // it has a failed challenge, or is overdue
)

func stages(a *wire.Accord, epochs []*evidence.Summary, age time.Duration) []stage {
	list := make([]stage, len(epochs))
	for i, e := range slices.Backward(epochs) {
		switch v := e.Verdicts(); {
		case v.Mismatch+v.Missed+v.Unreplayed > 0, !e.Closed() && Overdue(a, e, age):
			list[i] = troubled
		case e.Closed():
			list[i] = passed
		}
		age = evidence.SaturatingAdd(age, realLength(nil, e))
	}
	return list
}

func countDue(stages []stage) int {
	end := len(stages)
	for i := end - 1; i >= 0 && stages[i] != troubled; i-- {
		if stages[i] == checking {
			end = i
		}
	}
	return end
}

// Stalled returns a sentence that says which stage of the audit is overdue, or "" if none is. age is as for [Due].
func Stalled(a *wire.Accord, epochs []*evidence.Summary, age time.Duration) string {
	why := overdueVerdicts(a, epochs, age)
	if p := a.InForce(lastOf(epochs) + 1).Policy; len(epochs) > 0 && age > p.Epoch.Duration+p.Overdue.Duration {
		why = fmt.Sprintf("No epoch has been sealed since %s UTC. %s", epochs[len(epochs)-1].Time.UTC().Format(dateLayout),
			why)
	}
	return strings.TrimSpace(why)
}

// stalled is [Stalled] for the evidence's period. A late seal is no concern of a period whose epochs are all sealed.
func (e Evidence) stalled(a *wire.Accord) string {
	if e.Period.Ended {
		return overdueVerdicts(a, e.Epochs, e.Age)
	}
	return Stalled(a, e.Epochs, e.Age)
}

// overdueVerdicts returns a sentence that names the oldest epoch whose verdicts are overdue, or "" if there is none.
func overdueVerdicts(a *wire.Accord, epochs []*evidence.Summary, age time.Duration) (why string) {
	for _, e := range slices.Backward(epochs) {
		if !e.Closed() && Overdue(a, e, age) {
			why = fmt.Sprintf("Epoch %d still lacks verdicts, which are overdue.", e.Epoch)
		}
		age = evidence.SaturatingAdd(age, realLength(nil, e))
	}
	return why
}

// Overdue reports whether all of an epoch's verdicts should be in, if it was cut so long ago.
func Overdue(a *wire.Accord, e *evidence.Summary, age time.Duration) bool {
	p := a.InForce(e.Epoch).Policy
	return age > evidence.RevealWindow(p, int(e.Verdicts().Challenges))+p.Overdue.Duration
}
