package standing

import (
	"cmp"
	"fmt"
	"math"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
)

// This file makes the channels claim, from the choices that taps count under a release schedule ([wire.Schedule]).

// ChannelsClaim says whether the choices that taps counted against the operator stayed within their budget. It is no
// bound on what was signalled, because nothing counts every channel. The operator can, for example, load a tap's
// processor, and an accomplice can time that.
type ChannelsClaim struct {
	Claim
	// ChoiceBits is the price of when answers began, and of stalls, cuts and refusals, whoever caused them.
	// SteeringBits is the price of batching that changes an answer's text. The schedule's limit is on their sum.
	ChoiceBits   uint64 `json:"choice_bits"`
	SteeringBits uint64 `json:"steering_bits"`
	// OwnBits is the part of ChoiceBits that no client could have caused. The schedule's budget is on these.
	OwnBits uint64 `json:"own_bits"`
	// ReplyBits is what the operator could choose in its replies to cases, on the period's days. Those pass no tap.
	ReplyBits uint64 `json:"reply_bits"`
	// Through is the last epoch that was counted, or 0. Seconds is the total length of the epochs that were.
	Through uint64  `json:"through_epoch"`
	Seconds float64 `json:"seconds"`
}

// uncountedChannels goes with every claim that holds, so that no reader takes it for a bound. The rates are from
// docs/inspect/signalling.md.
const uncountedChannels = "That does not show that nothing was signalled. Waits, refusals and a few stalls that the operator puts down to load are outside the budget. " +
	"And taps count neither the load that the operator puts on them, which an accomplice can read from the timing of TLS handshakes and which has carried 700 bits a second in a trial, " +
	"nor their own traffic to the replicas, which has carried 2,000."

// assessChannels computes the channels claim. It is never violated, because a crash spends bits just as a signal does.
func assessChannels(a *wire.Accord, e Evidence) ChannelsClaim {
	var c ChannelsClaim
	if !a.Limits().Schedule.On() {
		c.Claim = Claim{NotChecked, "The accord sets no release schedule, so secrets could be signalled through correct answers."}
		return c
	}
	var choices, steering, own float64
	doubt := e.stalled(a)
	for _, epoch := range e.Period.Of(e.Epochs) {
		if !epoch.Drawn { // its counts are not known yet
			break
		} else if isUnread(epoch) {
			doubt = cmp.Or(doubt, e.whyUnread())
			continue
		}
		s, n := a.InForce(epoch.Epoch).Policy.Schedule, epoch.Service.Choices
		chosen, steered := ChoiceBits(s, n), float64(n.SteeringBits)
		choices += chosen
		steering += steered
		own += float64(n.OwnBits)
		c.Seconds += epoch.Length.Seconds()
		c.Through = epoch.Epoch
		doubt = cmp.Or(overSignallingBudget(a, epoch), doubt)
	}
	if c.Through == 0 {
		c.Claim = Claim{Unconfirmed, "No epoch from this period has been counted for signalling yet."}
		return c
	}
	c.ChoiceBits, c.SteeringBits, c.OwnBits = roundUpBits(choices), roundUpBits(steering), roundUpBits(own)
	c.Claim = Claim{Unconfirmed, doubt}
	if doubt == "" {
		c.Claim = Claim{Holds, fmt.Sprintf("Taps released answers every %v by their own clocks, and the operator's counted stalls and cuts stayed within their budget. %s",
			a.Limits().Schedule.Tick, uncountedChannels)}
	}
	c.ReplyBits = replyBits(e)
	if c.ReplyBits > 0 {
		c.Because += fmt.Sprintf(" The operator's replies to the office's questions could carry another %d bits.", c.ReplyBits)
	}
	return c
}

// overSignallingBudget returns a sentence if an epoch's choices leave the claim unconfirmed, and otherwise "".
func overSignallingBudget(a *wire.Accord, epoch *evidence.Summary) string {
	s, n := a.InForce(epoch.Epoch).Policy.Schedule, epoch.Service.Choices
	if !s.On() {
		return ""
	} else if worst := epoch.Service.MostOwnBits; worst > s.Budget {
		return fmt.Sprintf("In epoch %d, the operator's own stalls and cuts on one link were counted as %d bits, and its budget is %d. A fault can cause that too.", epoch.Epoch, worst, s.Budget)
	} else if all := roundUpBits(ChoiceBits(s, n) + float64(n.SteeringBits)); s.Limit > 0 && all > s.Limit {
		return fmt.Sprintf("In epoch %d, taps counted choices of %d bits in all, and the accord's limit is %d. Clients can cause that too.", epoch.Epoch, all, s.Limit)
	} else if links := len(a.InForce(epoch.Epoch).Names(wire.Tap)); s.Limit == 0 && unusualStallBits(s, n) > float64(s.Budget)*float64(links) {
		return fmt.Sprintf("In epoch %d, streams stalled far more often than the schedule's prices expect, and the accord sets no limit that allows that. "+
			"Load can cause it, and is not held against the operator. But an operator can also put a signal down to load.", epoch.Epoch)
	}
	return ""
}

func replyBits(e Evidence) (bits uint64) {
	for _, c := range e.Cases.All() {
		for _, r := range c.Replies {
			if evidence.DayOf(e.Coverage.From) <= r.Day && r.Day <= evidence.DayOf(e.Coverage.Through) {
				bits += 8 * uint64(1+len(r.Explanation)+len(r.Signature)) // with a byte for its cause
			}
		}
	}
	return bits
}

// unusualStallBits returns the price of the stalls beyond twice as many as that price takes to be usual, whoever caused them.
func unusualStallBits(s wire.Schedule, n wire.Choices) float64 {
	usual := math.Ldexp(float64(n.OnTime)+float64(n.Stalls), -int(s.StallBits))
	return max(0, float64(n.Stalls)-2*usual) * float64(s.StallBits)
}

// roundUpBits rounds up. It caps the result, so that counters at their end still convert to an integer.
func roundUpBits(bits float64) uint64 { return uint64(min(math.Ceil(bits), 1<<62)) }

// ChoiceBits returns the price of the choices, without the steering.
//
// At each choice, the probabilities of all that a client could see add up to at most 1. So at most 2^b different runs
// of choices cost b bits or less (Kraft's inequality), and no code can carry more bits than it is charged.
func ChoiceBits(s wire.Schedule, n wire.Choices) float64 {
	usual := func(unusual uint8) float64 {
		return -math.Log2(1 - math.Ldexp(1, -int(unusual)) - math.Ldexp(1, -int(s.ErrorBits)))
	}
	return float64(n.Begins)*usual(s.WaitBits) + float64(n.Waits)*float64(s.WaitBits) +
		float64(n.OnTime)*usual(s.StallBits) + float64(n.Stalls)*float64(s.StallBits) +
		float64(n.Errors)*float64(s.ErrorBits+wire.ErrorKindBits)
}
