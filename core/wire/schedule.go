package wire

import (
	"errors"
	"time"

	"github.com/tapseal/tapseal/core/canon"
)

// This file defines the release schedule. Answers that all match can still spell out a secret, by where their pieces
// end and when they come. Under a schedule, a tap hides both: it buffers each answer, and releases a fixed number of
// bytes on each tick of its own clock. The operator can then only be ready or not, so the tap counts each such
// choice in [Choices], and the accord puts a price in bits on each. Package standing makes a claim from the sum.

// A Schedule is the accord's release schedule. The zero value means that there is none.
type Schedule struct {
	Tick  Duration `toml:"tick"`  // the time between releases
	Bytes uint32   `toml:"bytes"` // of each answer's text, at each tick
	// Lead is how long before a tick the tap decides what to release. It must cover a commit.
	Lead Duration `toml:"lead"`

	// The prices of the unusual choices. A price of n bits stands for a probability of 2^-n, and the usual choice has the
	// probability that is left. Any prices cover what those choices can carry, most tightly if they are the real odds.
	WaitBits  uint8 `toml:"wait_bits"`  // an answer is not ready to begin
	StallBits uint8 `toml:"stall_bits"` // a stream that has begun is not ready to go on
	ErrorBits uint8 `toml:"error_bits"` // a request is refused, or an answer is cut short

	// The operator promises Pace tokens a second to each stream that has begun, while a link has at most Streams
	// answers open. Only a stall or a cut that breaks this promise is its own doing, and not even that once a gateway has
	// said that it is behind. Clients can cause all the others.
	Pace    uint32 `toml:"pace"`
	Streams uint32 `toml:"streams"`

	// Budget is how many own bits, which are the price of such stalls and cuts, one link may have in one epoch. More is a finding.
	Budget uint64 `toml:"budget"`
	// Limit is how many bits may be counted in an epoch in all, whoever caused them, or 0 for no limit. More accuses nobody, but
	// leaves the claim unconfirmed.
	Limit uint64 `toml:"limit"`
}

// ErrorKindBits is added to the price of an error, because a client can tell fewer than 16 kinds apart.
const ErrorKindBits = 4

// On reports whether the accord sets a schedule.
func (s Schedule) On() bool { return s != Schedule{} }

func (s *Schedule) code(c *canon.Coder) {
	CodeDuration(c, &s.Tick.Duration)
	c.U32(&s.Bytes)
	CodeDuration(c, &s.Lead.Duration)
	c.U8(&s.WaitBits)
	c.U8(&s.StallBits)
	c.U8(&s.ErrorBits)
	c.U32(&s.Pace)
	c.U32(&s.Streams)
	c.U64(&s.Budget)
	c.U64(&s.Limit)
	c.Require(s.On(), "empty schedule")
}

// check validates a schedule for the declared models.
func (s Schedule) check(models []Model) error {
	switch {
	case !s.On():
		return nil
	case s.Tick.Duration < time.Millisecond || s.Tick.Duration > 2*time.Second || s.Lead.Duration <= 0 || s.Lead.Duration > s.Tick.Duration/2:
		return errors.New("a schedule needs a tick from 1ms to 2s, and a lead of up to half of that")
	case s.Bytes == 0 || s.Pace == 0 || s.Streams == 0:
		return errors.New("a schedule needs bytes, a pace and a number of streams")
	case s.WaitBits < 1 || s.StallBits < 1 || s.ErrorBits < 2 || max(s.WaitBits, s.StallBits, s.ErrorBits) > 32:
		return errors.New("a schedule's prices must be from 1 to 32 bits, and that of an error at least 2, so that the usual choice has a probability")
	}
	for _, m := range models {
		if m.MetadataPerToken == 0 {
			return errors.New("under a schedule every profile needs metadata_per_token, by which taps count tokens")
		}
	}
	return nil
}

// withoutBudgets returns the terms that an amendment may not change. A lane's counters run on across epochs, and
// mean something only under one clock and one set of prices.
func (s Schedule) withoutBudgets() Schedule {
	s.Budget, s.Limit = 0, 0
	return s
}

// Choices count the decisions by which the operator could affect what clients saw. Whenever an answer is due, exactly
// one of the first five counters goes up.
type Choices struct {
	Begins uint64 // an answer was ready to begin
	Waits  uint64 // an answer was not ready to begin
	OnTime uint64 // a stream was ready to go on; or a link's tick as a whole was on time
	Stalls uint64 // a stream was not ready to go on; or a tick was late
	Errors uint64 // a request was refused, an answer was cut short, a lane ended, or the gateways changed /health

	SteeringBits uint64 // the tokens, each times its profile's [Profile.SteeringBits]
	OwnBits      uint64 // the price of those stalls and errors that broke the operator's promise of a pace
}

// Counts returns the counters, in the order of their encoding.
func (n *Choices) Counts() [7]*uint64 {
	return [...]*uint64{&n.Begins, &n.Waits, &n.OnTime, &n.Stalls, &n.Errors, &n.SteeringBits, &n.OwnBits}
}

// CodeRareCounts describes the encoding of the [Counters] that are often zero. A byte says which of them follow.
// lane has those that only a head carries, and is nil for a sum of lanes.
func CodeRareCounts(c *canon.Coder, lane *Counters, shed, unearned *uint64, n *Choices) {
	follow := uint8(4*min(*shed, 1) + 2*min(*unearned, 1))
	if *n != (Choices{}) {
		follow++
	}
	if lane == nil {
		canon.Enum(c, &follow, 7)
	} else {
		if lane.Draining {
			follow += 8
		}
		if lane.Extra != (Extra{}) {
			follow += 16
		}
		canon.Enum(c, &follow, 31)
		if c.Reading() {
			lane.Draining = follow&8 != 0
		}
		if follow&16 != 0 {
			lane.Extra.code(c)
		}
	}
	if follow&4 != 0 {
		c.U64(shed)
		c.Require(*shed > 0, "empty count")
	}
	if follow&2 != 0 {
		c.U64(unearned)
		c.Require(*unearned > 0, "empty count")
	}
	if follow&1 == 0 {
		return
	}
	for _, count := range n.Counts() {
		c.U64(count)
	}
	c.Require(*n != Choices{}, "empty choices")
}
