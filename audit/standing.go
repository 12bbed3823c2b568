package audit

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"time"
)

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
	NotCompliant          Compliance = "not-compliant"
	ComplianceUnconfirmed Compliance = "unconfirmed"
)

// StandingConfidence is the confidence of every bound in a [Standing].
const StandingConfidence = 0.95

// A Claim is the part that all four claims share.
type Claim struct {
	State   ClaimState `json:"state"`
	Because string     `json:"because"` // one or more sentences for an inspector
}

// AnswersClaim bounds the recorded output that did not come from a declared model.
type AnswersClaim struct {
	Claim
	BadRequests uint64  `json:"bad_requests"` // an upper bound, out of Requests
	BadBytes    uint64  `json:"bad_bytes"`    // an upper bound, out of Bytes
	BadShare    float64 `json:"bad_share"`    // the worse of the two shares; 1 if nothing has been checked
	Requests    uint64  `json:"requests"`
	Bytes       uint64  `json:"bytes"`

	// Through is the last epoch that the bounds cover, or 0. Later epochs are being checked and
	// are not due yet. Nothing is claimed about the requests and bytes that they hold.
	Through          uint64 `json:"through_epoch"`
	AwaitingRequests uint64 `json:"awaiting_requests"`
	AwaitingBytes    uint64 `json:"awaiting_bytes"`
}

// ComputeClaim bounds the declared capacity that no verified work explains.
type ComputeClaim struct {
	Claim
	Unexplained float64 `json:"unexplained"` // a share of capacity; all of it, if it is not checked
}

// ChannelsClaim bounds what the operator could have signalled through answers that all match.
type ChannelsClaim struct {
	Claim
	Bits *uint64 `json:"bits"` // nil if there is no bound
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

// A Standing is everything that the office may say about the operator over one period.
type Standing struct {
	Overall    Compliance `json:"standing"`
	Because    string     `json:"because"`     // it always names the claims in NotChecked
	NotChecked []string   `json:"not_checked"` // the claims that Overall leaves out
	Claims     Claims     `json:"claims"`
}

// Evidence is what a reader has verified for itself. [Assess] checks no signatures.
type Evidence struct {
	// The period runs from From, which is zero for the inspection's whole life, until
	// Read, when the evidence was read. Both are by the reader's clock.
	From, Read time.Time

	// Epochs are all the published epochs, in order, whatever the period. Their verdicts
	// must come from [Bundle.Count], and never from a summary that a replica signed.
	Epochs []*Summary

	// Probes returns the most exchanges of a range of epochs that can have been the checkers' probes.
	// If it is nil, no traffic is taken for probes.
	Probes func(first, last uint64) uint64

	// Coverage is the coverage claim for the period.
	Coverage CoverageClaim

	// Doubt is a sentence that says why the evidence may be incomplete or out of date, or is empty.
	// While there is one, no claim holds. A violation that was proved stays a violation.
	Doubt string
}

// Assess computes the four claims and the overall standing. The console, the command line and
// the webhook all show what it returns, and decide nothing themselves.
//
// The overall standing is that of the worst claim that the accord asks for.
func Assess(a *Accord, e Evidence) Standing {
	s := Standing{NotChecked: []string{}, Claims: Claims{
		Answers:  assessAnswers(a, e),
		Coverage: e.Coverage,
		Compute:  ComputeClaim{Claim{NotChecked, "The accord declares no capacity, so compute is not accounted for. Work that sends nothing out, such as training, would not be seen."}, 1},
		Channels: ChannelsClaim{Claim{NotChecked, "The accord sets no release schedule, so signalling through correct answers is not limited."}, nil},
	}}
	var violations, doubts, holding []string
	for _, c := range s.Claims.All() {
		if c.State == Holds && e.Doubt != "" {
			*c.Claim = Claim{Unconfirmed, e.Doubt}
		}
		switch c.State {
		case Holds:
			holding = append(holding, c.Name)
		case Violated:
			violations = append(violations, c.Because)
		case NotChecked:
			s.NotChecked = append(s.NotChecked, c.Name)
		default: // so that a claim that nobody filled in cannot pass
			c.State = Unconfirmed
			doubts = append(doubts, c.Because)
		}
	}
	switch {
	case len(violations) > 0:
		s.Overall, s.Because = NotCompliant, strings.Join(violations, " ")
	case e.Doubt != "":
		s.Overall, s.Because = ComplianceUnconfirmed, e.Doubt
	case len(doubts) > 0:
		s.Overall, s.Because = ComplianceUnconfirmed, strings.Join(doubts, " ")
	default:
		s.Overall, s.Because = Compliant, "Checked, and found in order: "+strings.Join(holding, ", ")+"."
	}
	if len(s.NotChecked) > 0 {
		s.Because += " Not checked at all: " + strings.Join(s.NotChecked, ", ") + "."
	}
	return s
}

func assessAnswers(a *Accord, e Evidence) AnswersClaim {
	period := e.Coverage.EpochsSince(e.Epochs, e.From)
	due := Due(a, period, e.Read)
	c := AnswersClaim{BadShare: 1}
	for _, epoch := range period[len(due):] {
		c.AwaitingRequests += epoch.Totals.Exchanges
		c.AwaitingBytes += epoch.Totals.Bytes
	}
	var match, mismatch, missed uint64
	for _, epoch := range due {
		v := epoch.Verdicts()
		match, mismatch, missed = match+uint64(v.Match), mismatch+uint64(v.Mismatch), missed+uint64(v.Missed)
		c.Requests += epoch.Totals.Exchanges
		c.Bytes += epoch.Totals.Bytes
		c.Through = epoch.Epoch
	}
	if bound := Bound(StandingConfidence, due...); c.Requests > 0 || c.Bytes > 0 {
		c.BadRequests, c.BadBytes, c.BadShare = bound.Requests.Amount, bound.Bytes.Amount, bound.Worse()
	}

	var failures []string
	if mismatch > 0 {
		failures = append(failures, challenges(mismatch)+" did not match the declared model")
	}
	if missed > 0 {
		failures = append(failures, challenges(missed)+" went unanswered")
	}
	switch stalled := Stalled(a, e.Epochs, e.Read); {
	case len(failures) > 0:
		c.Claim = Claim{Violated, "In this period, " + strings.Join(failures, ", and ") + "."}
	case stalled != "":
		c.Claim = Claim{Unconfirmed, stalled}
	case match == 0:
		c.Claim = Claim{Unconfirmed, "No answer from this period has been checked yet."}
	case e.Probes != nil && c.Requests <= e.Probes(due[0].Epoch, c.Through):
		c.Claim = Claim{Unconfirmed, "The checkers' own probes can account for all the traffic that was checked. Customers, if there are any, may be served somewhere else."}
	default:
		c.Claim = Claim{Holds, "Independent checkers replayed " + challenges(match) + ", picked at random from the recorded traffic, and found no mismatch."}
	}
	return c
}

func challenges(n uint64) string {
	if n == 1 {
		return "1 challenge"
	}
	return fmt.Sprintf("%d challenges", n)
}

// Due returns the epochs that a bound must cover. It stops before the first epoch that is still
// being checked, unless that epoch or a later one is overdue or has a failed challenge. Counting
// challenges as bad while they are normally pending would make an honest operator's bound jump at every seal.
func Due(a *Accord, epochs []*Summary, now time.Time) []*Summary {
	end, later := len(epochs), time.Duration(0)
	for i, e := range slices.Backward(epochs) {
		v := e.Verdicts()
		if v.Mismatch+v.Missed > 0 || !e.Closed() && e.overdue(a, now, later) {
			break
		}
		if !e.Closed() {
			end = i
		}
		later = saturatingAdd(later, e.Length)
	}
	return epochs[:end]
}

// Stalled returns a sentence that says which step of the audit is overdue, or "" if none is.
func Stalled(a *Accord, epochs []*Summary, now time.Time) (why string) {
	var later time.Duration
	for _, e := range slices.Backward(epochs) { // so that the oldest is named
		if !e.Closed() && e.overdue(a, now, later) {
			why = fmt.Sprintf("Epoch %d still lacks verdicts, which are overdue.", e.Epoch)
		}
		later = saturatingAdd(later, e.Length)
	}
	if n := len(epochs); n > 0 {
		last, p := epochs[n-1], a.At(epochs[n-1].Epoch+1).Policy
		if now.Sub(last.Time) > p.Epoch.Duration+p.Overdue.Duration {
			why = strings.TrimSpace(fmt.Sprintf("No epoch has been sealed since %s UTC. %s", last.Time.UTC().Format("2 Jan 2006, 15:04:05"), why))
		}
	}
	return why
}

// overdue reports whether the epoch's verdicts should all be in by now. The seal's date comes from
// one replica's clock, and could be in the future, so the total length of the later epochs counts too.
func (s *Summary) overdue(a *Accord, now time.Time, later time.Duration) bool {
	p := a.At(s.Epoch).Policy
	return max(now.Sub(s.Time), later) > p.Deadline.Duration+p.Overdue.Duration
}

func saturatingAdd(a, b time.Duration) time.Duration { return a + min(b, math.MaxInt64-a) }
