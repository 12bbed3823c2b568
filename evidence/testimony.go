package evidence

import (
	"errors"

	"github.com/tapseal/tapseal/core/canon"
	"github.com/tapseal/tapseal/core/wire"
)

// A Scope says which epochs a [Testimony] is about. Incidents and cases are listed whatever their epoch.
type Scope struct {
	// Summaries are of the epochs after Skip, up to Through, or up to the last if that is 0.
	// Dated incidents that were over by Skip may be left out, unless there has been a bypass: see [Incident.IsOverBy].
	Skip, Through uint64
	// Timesheets, watches and probe reports are of all the epochs after Unobserved, less those that are Omitted.
	Unobserved uint64
	Omitted    Omission
}

// An Omission is a run of epochs between a past period and the present, whose observations that period does not need.
// The zero value has no epochs.
type Omission struct {
	First, Last uint64
	AfterMicro  int64 // every one's [Timesheet.Earliest] is later than this Unix time
}

// A Testimony is one replica's signed list of all that it held within a scope. Each fact proves itself, but only a
// testimony shows a reader with no network that there were no others.
type Testimony struct {
	Scope
	// Sealed and Archived are the last such epochs as the replica began the list.
	Sealed, Archived uint64
	Amendments       uint64
	Succeeds         bool        // the accord follows a loss
	Facts            []wire.Hash // the SHA-256 of each one's encoding
	wire.Signed
}

func (*Testimony) Kind() string       { return "testimony" }
func (t *Testimony) KeyEpoch() uint64 { return t.Sealed + 1 }

func (t *Testimony) Body(c *canon.Coder) {
	const succeeds = 1 << 63
	amendments := t.Amendments
	if t.Succeeds {
		amendments |= succeeds
	}
	for _, n := range []*uint64{&t.Skip, &t.Through, &t.Unobserved, &t.Sealed, &t.Archived, &amendments} {
		c.U64(n)
	}
	if c.Reading() {
		t.Amendments, t.Succeeds = amendments&^succeeds, amendments&succeeds != 0
	}
	c.U64(&t.Omitted.First)
	c.U64(&t.Omitted.Last)
	canon.I64(c, &t.Omitted.AfterMicro)
	canon.List(c, &t.Facts, (*wire.Hash).Code)
}

func (t *Testimony) Verify(a *wire.Accord) error {
	if t.Succeeds && a.Loss() == nil {
		return errors.New("the accord succeeds one whose record was lost, but that loss is left out")
	}
	return a.CheckSigned(t)
}

// LastSummary returns the last epoch whose summary the testimony should list.
func (t *Testimony) LastSummary() uint64 {
	if t.Through == 0 {
		return t.Sealed
	}
	return min(t.Through, t.Sealed)
}
