package evidence

import (
	"errors"
	"fmt"
	"regexp"
	"strings"

	"github.com/tapseal/tapseal/core/canon"
	"github.com/tapseal/tapseal/core/wire"
)

// VerifyReleaseIn is like Verify, but refuses a tap's key that an amendment had retired by the given epoch.
// Otherwise whoever stole such a key could go on signing releases that are in no lane, and each would be
// taken as proof that the operator concealed traffic.
func VerifyReleaseIn(r *wire.Release, a *wire.Accord, epoch uint64) error {
	if err := a.CheckSignedSince(r, epoch); err != nil {
		return fmt.Errorf("%w, with a key that is in force in epoch %d", err, epoch)
	}
	return r.Verify(a)
}

// anyReceipt matches the start of a receipt of any format.
var anyReceipt = regexp.MustCompile(`^ts[1-9]\.`)

// ParseReceipt decodes a receipt, which it does not verify.
func ParseReceipt(text string) (*wire.Receipt, error) {
	if strings.HasPrefix(text, "ts1.") {
		return nil, fmt.Errorf("%w: a receipt of format version 1, which only a release of that version can check", canon.ErrMalformed)
	}
	rest, ok := strings.CutPrefix(text, wire.ReceiptPrefix)
	if !ok && anyReceipt.MatchString(text) {
		return nil, fmt.Errorf("%w: a receipt of a later format than this release reads, so upgrade it", canon.ErrMalformed)
	}
	data, err := wire.ReceiptEncoding.DecodeString(rest)
	if !ok || err != nil || wire.ReceiptEncoding.EncodedLen(len(data)) != len(rest) {
		return nil, fmt.Errorf("%w: not a receipt", canon.ErrMalformed)
	}
	r := &wire.Receipt{Legacy: len(data) > 0 && data[0] != 0}
	return r, canon.Decode(data, r.Code)
}

// VerifySigners verifies a receipt's release, and its vouchers if it has any or needs them.
func VerifySigners(r *wire.Receipt, a *wire.Accord) error {
	if err := r.Release.Verify(a); err != nil || !HasVouchers(r) {
		return err
	}
	return VerifyVouchers(&r.Release, r.Vouchers, a)
}

// HasVouchers reports whether a receipt has vouchers, or should have, since it ends an answer.
func HasVouchers(r *wire.Receipt) bool {
	return len(r.Vouchers) > 0 || r.Release.Tagged() && r.Finish != wire.Open
}

// VerifyVouchers checks that enough replicas have vouched for the lane and the tag of a release.
func VerifyVouchers(r *wire.Release, vouchers []wire.Signed, a *wire.Accord) error {
	if len(vouchers) != wire.Vouchers || vouchers[0].Signer >= vouchers[1].Signer {
		return errors.New("no two replicas vouch for the receipt's lane")
	}
	for _, signed := range vouchers {
		if err := (&wire.Voucher{Lane: r.Lane, Tag: r.Tag, Signed: signed}).Verify(a); err != nil {
			return err
		}
	}
	return nil
}

// ErrNotCovered means that a receipt is for other bytes than it was checked against.
var ErrNotCovered = errors.New("the receipt is not for this request and response: " +
	"save both bodies unchanged, and look for a proxy that rewrites them")

// CheckReceipt checks that the tree of a receipt's release has the given leaf. Package receipt/bodies computes that
// from a request and its response.
func CheckReceipt(r *wire.Receipt, leaf wire.Hash) error {
	if r.Release.Lane.Number == 0 { // Nobody could look it up, or complain of it.
		return errors.New("the receipt is for lane 0, and lanes are numbered from 1")
	}
	if r.Leaf >= r.Release.Pieces {
		return errors.New("the receipt is for no piece of its frame")
	}
	leaves := uint64(r.Release.Pieces)
	if r.Legacy { // a frame's tree has one more, for the sizes
		leaves++
	}
	if wire.CheckPath(leaf, uint64(r.Leaf), leaves, r.Path, r.Release.Root) != nil {
		return ErrNotCovered
	}
	return nil
}
