package evidence

import (
	"errors"
	"fmt"

	"github.com/tapseal/tapseal/core/canon"
	"github.com/tapseal/tapseal/core/wire"
)

// This file defines what a user keeps. The replicas delete an epoch's records when its receipt window ends, and
// can then no longer look a receipt up. An [Inclusion] that was fetched before that stays valid for ever.

// An Inclusion shows that the record which a release promised is part of a published epoch. The office makes and
// signs it.
//
// It normally has an [InclusionPath], and then rests on the replicas' cosignatures, and not on the office's word.
// A masked release has none. A path shows the record's index and the lane's counters, which the operator can
// steer, so it would give the operator the very channel to clients that a release schedule closes.
type Inclusion struct {
	Release wire.Release
	Epoch   uint64
	Path    *InclusionPath // nil if, and only if, the release is masked
	wire.Signed
}

// An InclusionPath leads from a record to a cosigned root of the epoch log, through three Merkle trees: the
// lane's, the epoch's and the log's. It shows nothing of the epoch's other lanes.
type InclusionPath struct {
	Record       wire.Proof        // up to the lane's head in Entry
	Entry        wire.Entry        // the lane's, in the epoch's seal
	Leaf, Leaves uint32            // the entry's position in the epoch's tree, and that tree's size
	ToEpochRoot  []wire.Hash       // the entry's inclusion path
	EpochRoot    wire.Hash         // the last leaf of the log that is cosigned
	Earlier      wire.CompactRange // that leaf's inclusion path
	Cosignatures []wire.Cosignature
}

func (*Inclusion) Kind() string       { return "inclusion" }
func (n *Inclusion) KeyEpoch() uint64 { return n.Epoch }

func (n *Inclusion) Body(c *canon.Coder) {
	wire.CodeSigned(&n.Release, c)
	c.U64(&n.Epoch)
	canon.Optional(c, &n.Path, (*InclusionPath).code)
}

func (p *InclusionPath) code(c *canon.Coder) {
	p.Record.Code(c)
	p.Entry.Code(c)
	c.U32(&p.Leaf)
	c.U32(&p.Leaves)
	canon.List(c, &p.ToEpochRoot, (*wire.Hash).Code)
	p.EpochRoot.Code(c)
	p.Earlier.Code(c)
	canon.List(c, &p.Cosignatures, wire.CodeSigned)
}

// NewInclusionPath extends the proof of a lane's record up to the epoch's cosignatures. It fails unless the record is
// the one that the release promised, and is in this epoch. p must have been verified.
func NewInclusionPath(p *wire.Published, r *wire.Release, record wire.Proof) (*InclusionPath, error) {
	s := &p.Seal
	for i, entry := range s.Cut {
		if entry.Head.Lane != r.Lane {
			continue
		}
		tree := s.Tree()
		path := &InclusionPath{
			Record: record, Entry: entry, Leaf: uint32(1 + i), Leaves: uint32(1 + len(s.Cut)), ToEpochRoot: tree.AppendPath(nil, 1+i),
			EpochRoot: tree.Root(), Earlier: s.Earlier, Cosignatures: p.Cosignatures,
		}
		return path, path.checkHolds(r)
	}
	return nil, fmt.Errorf("lane %s is not in epoch %d", r.Lane, s.Epoch)
}

// checkHolds checks the path from the release up to the epoch's root.
func (p *InclusionPath) checkHolds(r *wire.Release) error {
	head, record := &p.Entry.Head, &p.Record
	if head.Lane != r.Lane || record.Index != r.Index || !Promised(r, &record.Record) {
		return errors.New("the proof is for another record than the release's")
	}
	if record.Index < p.Entry.FromSize {
		return errors.New("the record is from an earlier epoch")
	}
	if err := wire.CheckPath(wire.LeafHash(record.Record.Append(nil)), record.Index, head.Size, record.Path, head.Root); err != nil {
		return fmt.Errorf("the record is not in lane %s: %w", r.Lane, err)
	}
	if err := wire.CheckPath(wire.LeafHash(canon.Encode(p.Entry.Code)), uint64(p.Leaf), uint64(p.Leaves), p.ToEpochRoot, p.EpochRoot); err != nil {
		return fmt.Errorf("the lane is not under the epoch's root: %w", err)
	}
	return nil
}

// Verify checks the release, the office's signature and the path.
func (n *Inclusion) Verify(a *wire.Accord) error {
	if err := errors.Join(n.Release.Verify(a), a.CheckSigned(n)); err != nil {
		return err
	}
	if n.Release.Masked() && !a.Limits().Schedule.On() {
		return errors.New("the release is masked, but the accord has no release schedule")
	}
	if n.Release.Masked() != (n.Path == nil) {
		return errors.New("a proof of inclusion must have a path, unless its release is masked")
	}
	if n.Path == nil {
		return nil
	}
	if err := errors.Join(n.Path.checkHolds(&n.Release), n.Path.Earlier.CheckPrecedes(n.Epoch)); err != nil {
		return err
	}
	return a.CheckCosigned(n.Epoch, n.Path.Earlier.LogRoot(n.Path.EpochRoot), n.Path.Cosignatures)
}

// Promised reports whether rec, the lane's record at the release's index, is the one that r promised. The release of a
// legacy receipt has the root of the frame's own tree.
func Promised(r *wire.Release, rec *wire.Record) bool {
	return (rec.Kind == wire.FrameRecord || rec.Kind == wire.TickRecord) &&
		(rec.Nonce == r.Nonce() || rec.HasPieces(uint64(r.Pieces)) && rec.Digest == r.Root)
}
