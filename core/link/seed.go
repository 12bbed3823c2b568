package link

import (
	"encoding/binary"
	"errors"
	"slices"

	"github.com/tapseal/tapseal/core/canon"
	"github.com/tapseal/tapseal/core/wire"
)

// This file defines how idle work crosses the link. A seed is an exchange that the tap itself begins, with no client.
// Its random salt stands for many units of idle work, and its answer is one piece with the results of those that were
// done. So a seed is retained, committed, sealed and opened like any other exchange, and costs one record however many
// units it has. The results are the piece's metadata. It has no output, so it is not traffic.

const (
	// IdleWindow is how many seeds a tap keeps open on each gateway, on a connection of their own.
	IdleWindow = 8
	// SeedUnits is how many units of idle work one seed stands for.
	// A unit with bands counts as [wire.IdleShape.Results].
	SeedUnits = 1024
	// ResultSize is how many bytes of a unit's hash are committed. The rest is in no opening, so a checker shows with
	// it that it really computed the unit.
	ResultSize = 16

	// IdleModel is the model that a seed asks for. No accord can declare a model of that name.
	IdleModel = "(idle)"
)

// SeedRequest returns the request of a seed. It holds the shape of the units, so that an amendment cannot change the
// meaning of work that is under way.
func SeedRequest(shape wire.IdleShape) Request {
	prompt := canon.Encode(shape.Code)
	if shape.Bands > 0 {
		prompt = binary.BigEndian.AppendUint32(prompt, uint32(shape.Bands))
	}
	return Request{Model: IdleModel, Prompt: prompt}
}

// Idle reports whether the request is that of a seed.
func (r *Request) Idle() bool { return r.Model == IdleModel }

// IdleResults are the results of a seed's units, [ResultSize] bytes for each, in order. Each unit has a fixed place, so
// none can be claimed twice. A unit that was not done has zeros there, and the results never end with such a unit. The zero
// value has no results.
type IdleResults []byte

// Result returns the result of a unit.
func (r IdleResults) Result(unit int) [ResultSize]byte { return [ResultSize]byte(r[unit*ResultSize:]) }

// Done returns the units that have results, in order.
func (r IdleResults) Done() (units []int) {
	for unit := range len(r) / ResultSize {
		if r.Result(unit) != [ResultSize]byte{} {
			units = append(units, unit)
		}
	}
	return units
}

// checkSeedAnswer returns an error unless p could be the answer to a seed: it has results and nothing else, or it gives the
// seed up.
func (p *Piece) checkSeedAnswer() error {
	n := len(p.Metadata)
	switch {
	case len(p.Text) > 0 || p.Profile != wire.Hash{} || p.Usage != wire.Usage{} || p.Finish == wire.Open || p.Finish.Complete():
		return errors.New("the answer to a seed must be one piece without output")
	case (p.Finish == wire.Worked) != (n > 0):
		return errors.New("the answer to a seed must have results if and only if it ends as worked")
	case n%ResultSize != 0 || n > SeedUnits*ResultSize || n > 0 && slices.Max(p.Metadata[n-ResultSize:]) == 0:
		return errors.New("the results of idle work are malformed")
	}
	return nil
}
