package wire

import "github.com/tapseal/tapseal/core/canon"

// A LaneTag is a random name for a lane. If the replicas and a tap go back to old disks, the tap uses a lane's number a
// second time, but never its tag. So a release that names the tag of a lane which the ledger has, and a record which
// that lane lacks, is no true release from a lost time.
type LaneTag [16]byte

// A Voucher is a replica's word that it has saved the claim to a lane with some tag. Clients require [Vouchers] of
// them, so whoever has a tap's key cannot make up a tag, and pass a forgery off as a lost record.
type Voucher struct {
	Lane LaneID
	Tag  LaneTag
	Signed
}

// Vouchers is how many replicas vouch for a lane, so that one of them is honest.
const Vouchers = 2

func (*Voucher) Kind() string             { return "voucher" }
func (v *Voucher) Verify(a *Accord) error { return a.CheckSigned(v) }

func (v *Voucher) Body(c *canon.Coder) {
	v.Lane.Code(c)
	c.Fixed(v.Tag[:])
}
