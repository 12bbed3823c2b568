package wire

import (
	"cmp"
	"time"

	"github.com/tapseal/tapseal/core/canon"
)

// LongestWait returns the policy's Patience, or its default.
func (p *Policy) LongestWait() time.Duration { return cmp.Or(p.Patience.Duration, 24*time.Hour) }

// An Extension is a replica's word that an epoch's seal is waiting for some absent nodes. Taps pass their names on to the
// operator. It gives the epoch no more time.
type Extension struct {
	Epoch   uint64
	Awaited []string
	Signed
}

func (*Extension) Kind() string { return "extension" }

// Verify accepts only the newest key of the replica's, since an extension is never kept.
func (e *Extension) Verify(a *Accord) error { return a.CheckSigned(e) }

func (e *Extension) Body(c *canon.Coder) {
	c.U64(&e.Epoch)
	canon.List(c, &e.Awaited, func(name *string, c *canon.Coder) { c.Name(name) })
}
