package evidence

import (
	"github.com/tapseal/tapseal/core/canon"
	"github.com/tapseal/tapseal/core/wire"
)

// codeAccord encodes or decodes an accord's first terms and its amendments.
func codeAccord(first *wire.Terms, amendments *[]wire.Amendment) func(*canon.Coder) {
	return func(c *canon.Coder) {
		first.Code(c)
		canon.List(c, amendments, wire.CodeSigned)
	}
}

// MarshalAccord returns the accord's first terms and its amendments, in the encoding that is hashed and signed. With
// them, whoever knows the accord's identity can verify any statement.
func MarshalAccord(a *wire.Accord) []byte {
	return canon.Encode(codeAccord(a.At(0).Latest(), new(a.Amendments())))
}

// ParseAccord reverses [MarshalAccord], and verifies each amendment. Anybody can make up an accord, so the caller
// must compare the result's ID with one that it trusts.
func ParseAccord(data []byte) (*wire.Accord, error) {
	var first wire.Terms
	var amendments []wire.Amendment
	if err := canon.Decode(data, codeAccord(&first, &amendments)); err != nil {
		return nil, err
	}
	a, err := wire.NewAccord(first)
	if err != nil {
		return nil, err
	}
	for i := range amendments {
		if a, err = a.Amend(&amendments[i]); err != nil {
			return nil, err
		}
	}
	return a, nil
}

// CheckServable returns nil if taps may admit requests for the named model, and otherwise says why not.
func CheckServable(ts wire.Attestations, a *wire.Accord, name string) error {
	for profile := range a.ProfilesOf(name) {
		if ts.CheckProfile(a, name, profile) == nil {
			return nil
		}
	}
	_, first := a.Model(name)
	return ts.CheckProfile(a, name, first)
}

// RetiredBy reports whether the named node was retired from the given epoch or an earlier one.
func RetiredBy(a *wire.Accord, name string, epoch uint64) bool {
	_, retired := a.At(epoch).Retirement(name)
	return retired
}
