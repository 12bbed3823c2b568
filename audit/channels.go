package audit

import (
	"fmt"
	"math"
	"time"
)

// This file makes the channels claim, from the choices that taps count under a release schedule (schedule.go).

// ChannelsClaim bounds what the operator could have signalled to clients through answers that all match, and through
// the timing of its openings. It does not cover whoever reads the lanes, or watches the taps write them.
type ChannelsClaim struct {
	Claim
	Bits *uint64 `json:"bits"` // the sum of the next three; nil if there is no bound

	ChoiceBits   uint64 `json:"choice_bits"`   // by when answers began, and by stalls, cuts and refusals
	SteeringBits uint64 `json:"steering_bits"` // by batching that changes an answer's text
	OpeningBits  uint64 `json:"opening_bits"`  // by when and where openings were handed in

	// OwnBits is the part of ChoiceBits that no client could have caused. The schedule's budget is on these.
	OwnBits uint64 `json:"own_bits"`
	// Through is the last epoch that the bound covers, or 0. Seconds is the total length of the epochs that it covers.
	Through uint64  `json:"through_epoch"`
	Seconds float64 `json:"seconds"`
}

// PostInterval is how often a tap posts the openings that it has taken. It keeps to its own clock, so that a vault cannot
// choose the moment more finely than this.
const PostInterval = 250 * time.Millisecond

// openingBits returns what the vaults can signal while they answer an epoch's challenges. For each challenge they choose
// three things, which are the three terms of the sum:
//
//   - When to hand the opening in. That can be any [PostInterval] before the service is stopped for lateness.
//   - For each tap, whether it gets the opening too, and if so in which of the next three or so intervals. After those,
//     every tap knows that the challenge is revealed, and refuses the opening.
//   - Which other challenge shares the opening.
func openingBits(a *Accord, epoch *Summary) float64 {
	challenges := float64(epoch.Verdicts().Challenges)
	if challenges == 0 {
		return 0
	}
	terms := a.At(epoch.Epoch)
	p := &terms.Policy
	window := p.Deadline.Seconds() * max(1, challenges/float64(p.Samples))
	moments := 1 + (window+p.Overdue.Seconds())/PostInterval.Seconds()
	return challenges * (math.Log2(moments) + 2*float64(len(terms.Names(Tap))) + math.Log2(challenges))
}

// assessChannels computes the channels claim. It is never violated, because a crash spends bits just as a signal does.
func assessChannels(a *Accord, e Evidence) ChannelsClaim {
	var c ChannelsClaim
	if !a.Policy.Schedule.On() {
		c.Claim = Claim{NotChecked, "The accord sets no release schedule, so signalling through correct answers is not limited."}
		return c
	}
	var choices, steering, openings, own float64
	doubt := e.stalled(a)
	for _, epoch := range e.Coverage.EpochsSince(e.Epochs, e.From) {
		if !epoch.Drawn { // its counts are not known yet
			break
		}
		s, n := a.At(epoch.Epoch).Policy.Schedule, epoch.Service.Choices
		chosen, steered, opened := s.Bits(n), float64(n.SteeringBits), openingBits(a, epoch)
		choices += chosen
		steering += steered
		openings += opened
		own += float64(n.OwnBits)
		c.Seconds += epoch.Length.Seconds()
		c.Through = epoch.Epoch
		if worst := epoch.Service.MostOwnBits; worst > s.Budget {
			doubt = fmt.Sprintf("In epoch %d, the operator's own stalls and cuts on one link could have signalled %d bits, and its budget is %d. A fault can cause that too.", epoch.Epoch, worst, s.Budget)
		} else if all := roundUpBits(chosen + steered + opened); s.Limit > 0 && all > s.Limit {
			doubt = fmt.Sprintf("Epoch %d could have carried %d bits, and the accord's limit is %d. Clients can cause that too.", epoch.Epoch, all, s.Limit)
		}
	}
	if c.Through == 0 {
		c.Claim = Claim{Unconfirmed, "No epoch from this period has been counted for signalling yet."}
		return c
	}
	c.ChoiceBits, c.SteeringBits, c.OpeningBits, c.OwnBits = roundUpBits(choices), roundUpBits(steering), roundUpBits(openings), roundUpBits(own)
	c.Bits = new(c.ChoiceBits + c.SteeringBits + c.OpeningBits)
	c.Claim = Claim{Unconfirmed, doubt}
	if doubt == "" {
		c.Claim = Claim{Holds, fmt.Sprintf("Taps released answers every %v by their own clocks, and the operator's stalls and cuts stayed within its budget. "+
			"The bound is on what clients saw in answers that match, and on the timing of openings. It leaves out the taps' traffic to the replicas.", a.Policy.Schedule.Tick)}
	}
	return c
}

// roundUpBits rounds up. It caps the result at 2⁶², so that the sum of three results cannot overflow.
func roundUpBits(bits float64) uint64 { return uint64(min(math.Ceil(bits), 1<<62)) }
