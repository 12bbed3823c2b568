package evidence

import (
	"errors"
	"fmt"

	"github.com/tapseal/tapseal/core/canon"
	"github.com/tapseal/tapseal/core/wire"
)

// A NonInclusionProof shows that a tap's key signed a [wire.Release], the signed part of a receipt, for a
// record that is not in the tap's lane. The proof takes one of three forms:
//
//   - Head, Record and Path show that the lane has a different record at the release's index.
//   - Closing shows that the lane was closed before it reached that index.
//   - Fences show that a majority fenced the lane before it reached that index. This form is for a lane
//     that was never opened, and so is in no seal.
type NonInclusionProof struct {
	Release wire.Release
	Claim   *wire.LaneClaim // of the release's lane, if the release is masked and the lane was opened

	Head   *wire.Head  // a head of the lane that covers the release's index
	Record wire.Record // the record at that index
	Path   []wire.Hash // the record's inclusion path to Head

	Closing *wire.Published // the epoch whose seal closed the lane

	Fences []wire.HeadReport
}

func (l *NonInclusionProof) code(c *canon.Coder) {
	wire.CodeSigned(&l.Release, c)
	canon.Optional(c, &l.Claim, wire.CodeSigned)
	canon.Optional(c, &l.Head, wire.CodeSigned)
	if l.Head != nil {
		l.Record.Code(c)
		canon.List(c, &l.Path, (*wire.Hash).Code)
	}
	canon.Optional(c, &l.Closing, (*wire.Published).Code)
	canon.List(c, &l.Fences, wire.CodeSigned)
}

// Index returns the index of the record that the release names, unmasked if the proof has the claim.
func (l *NonInclusionProof) Index() uint64 { return l.Release.IndexWith(l.Claim) }

// Cause returns [ReceiptMissing] if the proof holds even though one replica lies, and otherwise [ReceiptUnproven].
func (l *NonInclusionProof) Cause(a *wire.Accord) Cause {
	reports := l.Fences
	if l.Closing != nil {
		reports = l.Closing.Seal.Reports
	}
	if l.Head == nil && wire.CountSigners(reports) < ConclusiveReports(a) {
		return ReceiptUnproven
	}
	return ReceiptMissing
}

// Verify checks that the release is genuine, and that the evidence contradicts it.
func (l *NonInclusionProof) Verify(a *wire.Accord) error {
	r := &l.Release
	if err := r.Verify(a); err != nil {
		return err
	}
	// Without the claim, a masked release could name any record. Only an empty lane is sure to lack that one.
	index := r.Index
	if r.Masked() {
		index = 0
	}
	if l.Claim != nil {
		if !r.Masked() || l.Claim.Lane != r.Lane || !SignedWithOneKey(a, l.Claim, r, wire.Tap) {
			return errors.New("the claim does not unmask the release")
		}
		index = r.IndexWith(l.Claim)
	} else if r.Masked() && l.Head != nil {
		return errors.New("a masked release needs its lane's claim")
	}
	switch {
	case l.Head != nil && l.Closing == nil && len(l.Fences) == 0:
		if l.Head.Lane != r.Lane || Promised(r, &l.Record) {
			return errors.New("the record does not contradict the release")
		}
		if err := wire.CheckPath(wire.LeafHash(l.Record.Append(nil)), index, l.Head.Size, l.Path, l.Head.Root); err != nil {
			return err
		}
		return l.Head.Verify(a)
	case l.Closing != nil && l.Head == nil && len(l.Fences) == 0:
		if e := l.Closing.Seal.Entry(r.Lane); e == nil || !e.Closed || index < e.Head.Size {
			return errors.New("the epoch did not close the lane short of the release")
		}
		return l.Closing.Verify(a)
	case l.Closing != nil || l.Head != nil:
		return errors.New("a missing receipt has one proof, not two")
	case wire.CountSigners(l.Fences) < a.Majority():
		return errors.New("no majority of replicas has fenced the lane")
	}
	for i := range l.Fences {
		if held := l.Fences[i].Held(r.Lane); !held.Fenced || index < held.Size {
			return fmt.Errorf("%s did not fence the lane short of the release", l.Fences[i].Signer)
		}
		if err := l.Fences[i].Verify(a); err != nil {
			return err
		}
	}
	return nil
}

// ConclusiveReports returns how many replicas' reports it takes to prove that a record was never committed,
// even if one of them lies. That many share two replicas with every majority. With four or six replicas
// it is a majority, and with three or five it is one more.
func ConclusiveReports(a *wire.Accord) int {
	return len(a.Replicas()) - a.Majority() + 2
}
