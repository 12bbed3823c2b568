package wire

import (
	"cmp"
	"time"

	"github.com/tapseal/tapseal/core/canon"
)

// LongestWait returns the policy's Patience, or its default.
func (p *Policy) LongestWait() time.Duration { return cmp.Or(p.Patience.Duration, 24*time.Hour) }

// An Extension is a replica's word that an epoch's seal is waiting for some absent nodes, and that the links may serve
// meanwhile. A tap otherwise takes a late seal for one that is being hidden from it.
type Extension struct {
	Epoch   uint64
	Awaited []string // empty once they are back
	Signed
}

func (*Extension) Kind() string { return "extension" }

// Verify accepts only the newest key of the replica's, since an extension is never kept.
func (e *Extension) Verify(a *Accord) error { return a.CheckSigned(e) }

func (e *Extension) Body(c *canon.Coder) {
	c.U64(&e.Epoch)
	canon.List(c, &e.Awaited, func(name *string, c *canon.Coder) { c.Name(name) })
}
