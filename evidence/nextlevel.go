//go:build nextlevel

package evidence

import (
	"errors"

	"github.com/tapseal/tapseal/core/canon"
	"github.com/tapseal/tapseal/core/wire"
)

// This file is for tests alone, and shows how to change a signed format. From level 3, a vote names the terms that it was cast under.
//
// The encoding says which form it has, so that it can be decoded with no accord. The form goes by the level of the statement's
// own epoch, and not of the open one. So it is the same whoever checks it, and whenever, and old votes verify for ever.

type voteForm struct{ terms wire.Hash } // zero before level 3

func formOf(a *wire.Accord, epoch uint64) voteForm {
	if a.InForce(epoch).Level < 3 {
		return voteForm{}
	}
	return voteForm{a.At(epoch).Version()}
}

// SetForm gives a vote, which is yet to be signed, the form that its epoch's level asks for.
func (v *Vote) SetForm(a *wire.Accord) { v.form = formOf(a, v.Epoch) }

func (v *Vote) checkForm(a *wire.Accord) error {
	if v.form != formOf(a, v.Epoch) {
		return errors.New("the vote does not have the form of its epoch's level")
	}
	return nil
}

func (v *Vote) codeEpoch(c *canon.Coder) {
	const namesTerms = 1 << 63
	marked := v.Epoch
	if v.form != (voteForm{}) {
		marked |= namesTerms
	}
	c.U64(&marked)
	if c.Reading() {
		v.Epoch, v.form = marked&^namesTerms, voteForm{}
	}
	if marked&namesTerms != 0 {
		v.form.terms.Code(c)
		c.Require(v.form != voteForm{}, "the vote names no terms")
	}
}
