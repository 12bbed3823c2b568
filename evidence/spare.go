package evidence

import (
	"bytes"

	"github.com/tapseal/tapseal/core/canon"
	"github.com/tapseal/tapseal/core/wire"
)

// NeedsSpare reports whether the offices and the checkers keep a copy of a recent fact, in case the replicas are restored
// to before it. Every kind of fact does, unless it is listed here as one that its maker would give or make again.
func NeedsSpare(f wire.Fact) bool {
	switch f := f.(type) {
	case *wire.LaneClaim, *wire.Attestation, *wire.Cosignature, *wire.Lapse, *Watch:
		return false
	case *ProbeReport:
		return len(f.Doubts) > 0
	}
	return AuditedEpoch(f) == 0
}

// AuditedEpoch returns the epoch of a draw, a batch of reveals, a vote or a list of verdicts, and otherwise 0. An honest
// operator's vaults have those made again, with the same verdicts. So they need spares only while that epoch has a
// failure and is not settled.
func AuditedEpoch(f wire.Fact) uint64 {
	switch f := f.(type) {
	case *wire.Draw:
		return f.Epoch
	case *Vote:
		return f.Epoch
	case *Certificate:
		if f.Slot.Matter == Reveals || f.Slot.Matter == Endings {
			return f.Slot.Epoch
		}
	}
	return 0
}

// archiveSpare begins the spare of a bundle's certificate, which is of no use without the bundle. It is no kind of fact.
const archiveSpare = "\x0darchive-spare"

type attached struct{ fact, bundle []byte }

func (a *attached) code(c *canon.Coder) {
	c.Bytes(&a.fact)
	c.Bytes(&a.bundle)
}

// SpareWithBundle returns the spare of an encoded certificate of an [Archive], and of the packed bundle that it names.
func SpareWithBundle(certificate, bundle []byte) []byte {
	return append([]byte(archiveSpare), canon.Encode((&attached{certificate, bundle}).code)...)
}

// ParseSpare returns the unverified fact in a spare, and any bundle that comes with it.
func ParseSpare(data []byte) (_ wire.Fact, bundle []byte, _ error) {
	a := attached{fact: data}
	if rest, ok := bytes.CutPrefix(data, []byte(archiveSpare)); ok {
		if err := canon.Decode(rest, a.code); err != nil {
			return nil, nil, err
		}
	}
	f, err := ParseFact(a.fact)
	return f, a.bundle, err
}
