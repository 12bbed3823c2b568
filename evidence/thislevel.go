//go:build !nextlevel

package evidence

import (
	"github.com/tapseal/tapseal/core/canon"
	"github.com/tapseal/tapseal/core/wire"
)

// A voteForm is what the level of a vote's epoch adds to the vote. So far no level adds anything: see nextlevel.go.
type voteForm struct{}

// SetForm gives a vote, which is yet to be signed, the form that its epoch's level asks for.
func (v *Vote) SetForm(*wire.Accord) { v.form = voteForm{} }

func (*Vote) checkForm(*wire.Accord) error { return nil }

func (v *Vote) codeEpoch(c *canon.Coder) { c.U64(&v.Epoch) }
