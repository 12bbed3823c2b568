package evidence

import (
	"fmt"

	"github.com/tapseal/tapseal/core/canon"
	"github.com/tapseal/tapseal/core/wire"
)

// MaxPageBytes ends a page of a replica's facts early, so that it fits in one message. A single fact can hold a whole seal.
const MaxPageBytes = 4 * wire.MaxSeal

// factConstructors has a function for each kind of fact, which returns an empty one to decode into.
var factConstructors = []func() wire.Fact{
	func() wire.Fact { return new(Vote) },
	func() wire.Fact { return new(wire.Reveal) },
	func() wire.Fact { return new(wire.Lapse) },
	func() wire.Fact { return new(wire.LaneClaim) },
	func() wire.Fact { return new(wire.Seal) },
	func() wire.Fact { return new(wire.Cosignature) },
	func() wire.Fact { return new(wire.Draw) },
	func() wire.Fact { return new(wire.Amendment) },
	func() wire.Fact { return new(Probe) },
	func() wire.Fact { return new(ProbeReport) },
	func() wire.Fact { return new(Watch) },
	func() wire.Fact { return new(Measurement) },
	func() wire.Fact { return new(Incident) },
	func() wire.Fact { return new(Exhibit) },
	func() wire.Fact { return new(Summary) },
	func() wire.Fact { return new(wire.Attestation) },
	func() wire.Fact { return new(Note) },
	func() wire.Fact { return new(wire.Published) },
	func() wire.Fact { return new(Endorsement) },
	func() wire.Fact { return new(Certificate) },
	func() wire.Fact { return new(wire.Order) },
	func() wire.Fact { return new(RosterNotice) },
	func() wire.Fact { return new(Question) },
	func() wire.Fact { return new(Reply) },
	func() wire.Fact { return new(Opinion) },
	func() wire.Fact { return new(Closure) },
	func() wire.Fact { return new(Filing) },
	func() wire.Fact { return new(Withdrawal) },
}

// ParseFact decodes a fact of any kind, which it does not verify.
func ParseFact(data []byte) (wire.Fact, error) {
	kind := wire.KindOf(data)
	for _, empty := range factConstructors {
		if f := empty(); f.Kind() == kind {
			return f, wire.Unmarshal(data, f)
		}
	}
	return nil, fmt.Errorf("%w: not a fact", canon.ErrMalformed)
}
