package wire

import (
	"cmp"
	"slices"
	"time"

	"github.com/tapseal/tapseal/core/canon"
)

// A receipt has no date, so it cannot show that its key has been replaced or withdrawn since. Replicas therefore lease a tap its
// key, for a short time and again and again. A tap sends its latest leases with each answer whose client checks receipts. A client
// refuses a new answer unless two replicas' leases are recent, so a thief is shut out soon after the replicas stop renewing.
//
// Leases are no part of a receipt. Nothing that is saved, looked up, probed or complained of depends on one, so no clock can accuse anybody.

// A Lease is a replica's word that a tap's key was in force at some time.
type Lease struct {
	Tap    string
	TapKey Key
	Date   uint64 // in seconds since 1970, by the replica's clock
	Signed
}

// LeaseTerm is how far a lease's date may be from the time at which a client sends its request.
const LeaseTerm = time.Hour

func (*Lease) Kind() string { return "lease" }

// Verify accepts only the newest key of the replica's, since a lease is never kept.
func (l *Lease) Verify(a *Accord) error { return a.CheckSigned(l) }

func (l *Lease) Body(c *canon.Coder) {
	c.Name(&l.Tap)
	c.Fixed(l.TapKey[:])
	c.U64(&l.Date)
}

// Leases are those of several replicas for one key, in rising order of their signers.
type Leases []Lease

// With returns a copy that has some newer leases, each in place of its signer's last.
func (ls Leases) With(newer ...Lease) Leases {
	all := slices.Concat(newer, ls)
	slices.SortStableFunc(all, func(a, b Lease) int { return cmp.Compare(a.Signer, b.Signer) })
	return slices.CompactFunc(all, func(a, b Lease) bool { return a.Signer == b.Signer })
}

// Code encodes or decodes all but Tap and TapKey, which a client knows from its receipt.
func (ls *Leases) Code(c *canon.Coder) {
	const mostReplicas = 6
	canon.ListUpTo(c, mostReplicas, (*[]Lease)(ls), func(l *Lease, c *canon.Coder) {
		c.U64(&l.Date)
		c.Name(&l.Signer)
		c.Fixed(l.Signature[:])
	})
	for i := 1; i < len(*ls); i++ {
		c.Require((*ls)[i-1].Signer < (*ls)[i].Signer, "the leases are out of order")
	}
}

// Header returns the leases as a response's header has them.
func (ls Leases) Header() string { return ReceiptEncoding.EncodeToString(canon.Encode(ls.Code)) }
