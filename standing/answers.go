package standing

import (
	"fmt"
	"slices"
	"strings"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
)

// This file makes the answers claim. Start at [assessAnswers].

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

	// Unread counts the epochs that the bounds should cover, and whose evidence could not be read. Through and the
	// amounts then end before the first of them, and BadShare is 1. The estimates still have every sample that was read.
	Unread int `json:"unread_epochs,omitempty"`

	// OnlyEarlier says that the claim is violated only by what a successor accord carries. That is a bare count, which may
	// as well be of violations of the other claims.
	OnlyEarlier bool `json:"only_earlier_violations,omitempty"`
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

// onAnswers returns those of an epoch's verdicts whose failure violates the answers claim.
func onAnswers(s *evidence.Summary) []evidence.Verdicts {
	return []evidence.Verdicts{s.ByRequest, s.ByByte, s.ByWork, s.FailedAnswersByCredit, s.FollowUps}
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
	failures := describeFailures(due, "did not match the declared model", onAnswers)
	stalled := e.stalled(a)
	switch {
	case failures != "":
		c.Claim = Claim{Violated, failures + describeFollowUps(due)}
	case c.Unread > 0:
		c.Claim = Claim{Unconfirmed, e.whyUnread()}
	case stalled != "":
		c.Claim = Claim{Unconfirmed, stalled}
	case slices.ContainsFunc(due, func(s *evidence.Summary) bool { return s.Verdicts().Unreplayed > 0 }):
		c.Claim = Claim{Unconfirmed, unreplayed}
	case diluted >= 0:
		c.Claim = Claim{Unconfirmed, thinDraw(due[diluted])}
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
		if isUnread(epoch) {
			c.Unread++
		}
	}
	sites = slices.Clone(sites)
	for i := range sites {
		sites[i] = upTo(sites[i], isUnread)
	}
	due = slices.Concat(sites...)
	for _, epoch := range due {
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
	if c.Unread > 0 {
		c.BadShare = 1
	}
	return match
}

func thinDraw(e *evidence.Summary) string {
	return fmt.Sprintf("Epoch %d had more traffic than the accord's ceiling on samples covers, so its draw was thinner than agreed.", e.Epoch)
}

const nothingChecked = "No answer from this period has been checked yet."

const unreplayed = "The checkers could not replay some random samples, or the operator withdrew the tap's key and did not show them. They count as bad, and accuse nobody."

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
