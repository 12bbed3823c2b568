package audit

import (
	"fmt"

	"github.com/tapseal/tapseal/core/canon"
	"github.com/tapseal/tapseal/core/wire"
)

// MaxPageBytes ends a page of a replica's facts early, so that it fits in one message. A single fact can hold a whole seal.
const MaxPageBytes = 4 * MaxSeal

// factConstructors has a function for each kind of fact, which returns an empty one to decode into.
var factConstructors = []func() Fact{
	func() Fact { return new(Vote) },
	func() Fact { return new(Reveal) },
	func() Fact { return new(Lapse) },
	func() Fact { return new(LaneClaim) },
	func() Fact { return new(Seal) },
	func() Fact { return new(Cosignature) },
	func() Fact { return new(Draw) },
	func() Fact { return new(Amendment) },
	func() Fact { return new(Probe) },
	func() Fact { return new(ProbeReport) },
	func() Fact { return new(Watch) },
	func() Fact { return new(Measurement) },
	func() Fact { return new(Incident) },
	func() Fact { return new(Exhibit) },
	func() Fact { return new(Summary) },
	func() Fact { return new(Attestation) },
	func() Fact { return new(Note) },
	func() Fact { return new(Published) },
	func() Fact { return new(Endorsement) },
	func() Fact { return new(Certificate) },
}

// ParseFact decodes a fact of any kind, which it does not verify.
func ParseFact(data []byte) (Fact, error) {
	kind := wire.KindOf(data)
	for _, empty := range factConstructors {
		if f := empty(); f.Kind() == kind {
			return f, Unmarshal(data, f)
		}
	}
	return nil, fmt.Errorf("%w: not a fact", canon.ErrMalformed)
}
