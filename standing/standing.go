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

// This file sums up the evidence for inspectors. [Assess] makes four claims about a period: that the
// answers came from the declared models (answers.go), that all traffic was recorded (coverage.go), that the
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

// inherit counts the violations under earlier accords, if the period surely has them. loss may be nil.
func (s *Standing) inherit(loss *wire.Loss) {
	if loss == nil || loss.Violations == 0 || !s.Range.HasEarlierAccords() {
		return
	}
	claim := &s.Claims.Answers.Claim
	because := fmt.Sprintf("Both parties signed that violations had been proven under an earlier accord: %d in all. "+
		"Ask the office what it has kept of them.", loss.Violations)
	s.Claims.Answers.OnlyEarlier = claim.State != Violated
	if claim.State == Violated {
		because = claim.Because + " " + because
	}
	*claim, s.Open = Claim{Violated, because}, loss.Violations
}

// conclude derives the overall standing from the claims. doubt is as in [Evidence].
func (s *Standing) conclude(doubt string) {
	var violations, doubts, holding, unseen []string
	if c := &s.Claims.Compute; c.OverBudgetAt > 0 && c.State == Unconfirmed { // That gives the grade, so it is said first.
		doubts = append(doubts, c.Because)
	}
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
				if strings.Contains(said, rest) {
					rest = ""
				}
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
		if s.Claims.Compute.OverBudgetAt > 0 {
			s.Reason = strings.TrimSpace(strings.Replace(doubts[0], doubt+" ", "", 1) + " " + doubt)
		}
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

// isUnread reports whether the reader lacks an epoch's evidence. The zeros in such a summary are no counts.
func isUnread(e *evidence.Summary) bool { return e.Unverified }

// whyUnread returns the reason for a claim that lacks the evidence of some epoch.
func (e Evidence) whyUnread() string {
	return cmp.Or(e.Doubt, "The evidence of some of this period's epochs could not be read.")
}

// upTo returns some epochs, up to but without the first that passes a test.
func upTo(epochs []*evidence.Summary, test func(*evidence.Summary) bool) []*evidence.Summary {
	if i := slices.IndexFunc(epochs, test); i >= 0 {
		return epochs[:i]
	}
	return epochs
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
