package wire

import "github.com/tapseal/tapseal/core/canon"

// A VerdictList is one replica's statement of an epoch's verdicts so far. Vaults act on a majority's, never on a tap's
// word.
type VerdictList struct {
	Epoch   uint64
	Reasons []byte // one for each challenge, which is 0 until it has a verdict
	Signed
}

func (*VerdictList) Kind() string             { return "verdicts" }
func (l *VerdictList) KeyEpoch() uint64       { return l.Epoch }
func (l *VerdictList) Verify(a *Accord) error { return a.CheckSigned(l) }

func (l *VerdictList) Body(c *canon.Coder) {
	c.U64(&l.Epoch)
	c.Bytes(&l.Reasons)
}

// VerdictLists are the equal lists of a majority of the replicas.
type VerdictLists []VerdictList

func (p *VerdictLists) Code(c *canon.Coder) { canon.List(c, (*[]VerdictList)(p), CodeSigned) }
