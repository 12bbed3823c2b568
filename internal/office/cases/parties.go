package cases

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tapseal/tapseal/core/canon"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
)

// This file is the office's side of what the operator and the checkers do in a case. They call the console's public
// routes, with their keys and no token. So no reply passes through a tap.

// maxReplies bounds what the operator can have the replicas store for one case.
const maxReplies = 8

// maxFilings bounds what replies that were refused, or did not arrive, can leave there. Each leaves up to two.
const maxFilings = 16 * maxReplies

var errFull = InvalidError(fmt.Sprintf("A case takes at most %d replies.", maxReplies))

// passLife is how far a pass's time may be from the office's.
const passLife = 10 * time.Minute

// A Pass lets the holder of the operator's key read the cases. Nobody stores one.
type Pass struct {
	Unix int64 // when it was signed
	wire.Signed
}

func (*Pass) Kind() string          { return "pass" }
func (p *Pass) Body(c *canon.Coder) { canon.I64(c, &p.Unix) }

// Verify accepts only the key that would agree to the next amendment.
func (p *Pass) Verify(a *wire.Accord) error {
	if a.CheckSigned(p) != nil {
		return errors.New("that is not the operator's key in this accord")
	}
	if time.Since(time.Unix(p.Unix, 0)).Abs() > passLife {
		return fmt.Errorf("your clock is more than %v from the office's", passLife)
	}
	return nil
}

// A Docket is what a pass gets. Its reader must verify all of it.
type Docket struct {
	Amendments [][]byte `json:"amendments"`
	Statements [][]byte `json:"statements"`
}

// NewDocket encodes all the cases.
func NewDocket(a *wire.Accord, all evidence.Cases) (d Docket) {
	for _, m := range a.Amendments() {
		d.Amendments = append(d.Amendments, wire.Marshal(&m))
	}
	for _, c := range all.All() {
		for _, f := range c.Facts() {
			d.Statements = append(d.Statements, wire.Marshal(f))
		}
	}
	return d
}

// Verify returns the docket's cases, and the accord with its amendments.
func (d Docket) Verify(a *wire.Accord) (_ *wire.Accord, all evidence.Cases, err error) {
	amendments := make([]wire.Amendment, len(d.Amendments))
	for i, data := range d.Amendments {
		if err := wire.Unmarshal(data, &amendments[i]); err != nil {
			return nil, all, err
		}
	}
	if a, err = a.Merge(amendments); err != nil {
		return nil, all, err
	}
	var facts []wire.Fact
	for _, data := range d.Statements {
		f, err := evidence.ParseCaseFact(data)
		if err == nil {
			err = f.Verify(a)
		}
		if err != nil {
			return nil, all, err
		}
		facts = append(facts, f)
	}
	return a, all.With(facts...), nil
}

// Admit returns nil if the office should file a verified statement that another party sends. Only the replicas know of withdrawn
// keys, and refuse those themselves.
func Admit(a *wire.Accord, all evidence.Cases, f evidence.CaseFact, now time.Time) error {
	c := all.Named(f.CaseID().String())
	switch {
	case c == nil || c.ID != f.CaseID():
		return InvalidError("There is no such case.")
	case all.Has(f):
		return nil
	case evidence.CheckSigner(wire.LiveKeys{Accord: a}, f) != nil:
		return InvalidError("An amendment has replaced the key that signed this.")
	}
	switch f := f.(type) {
	case *evidence.Reply:
		return admitReply(c, f, now)
	case *evidence.Opinion: // It may come after the closure.
		if c.Reply(f.Reply) == nil {
			return InvalidError("The case has no such reply.")
		}
		// What a stolen key said before it was replaced must not silence the checker.
		same := func(o *evidence.Opinion) bool {
			return o.Signer == f.Signer && o.Reply == f.Reply && evidence.CheckSigner(wire.LiveKeys{Accord: a}, o) == nil
		}
		if slices.ContainsFunc(c.Opinions, same) {
			return InvalidError("This checker has already given its opinion of that reply.")
		}
		return nil
	}
	return InvalidError("Only a reply or an opinion is taken here.")
}

func admitReply(c *evidence.Case, r *evidence.Reply, now time.Time) error {
	switch {
	case len(c.Closures) > 0:
		return errClosed
	case len(c.Replies) >= maxReplies, len(c.Filings) >= maxFilings:
		return errFull
	case int(r.Number) != len(c.Replies)+1:
		return InvalidError("Another reply has come meanwhile. Look at the case, and reply again.")
	case r.Day < evidence.DayOf(now.Add(-passLife)) || r.Day > evidence.DayOf(now.Add(passLife)):
		return InvalidError("The reply is not dated today.")
	}
	return nil
}
