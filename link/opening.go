package link

import "github.com/tapseal/tapseal/audit"

// An Opening is what lies behind one sample. It reaches the checkers as part of a [JointOpening].
type Opening struct {
	Exchange Exchange
	Answer   Piece        // all of the exchange's pieces up to the record's frame, as one
	Leaves   []audit.Leaf // of the record's frame, for a sample by byte
}

// Hashes returns the hashes of the text and the metadata that the opening claims.
func (o *Opening) Hashes(a *audit.Accord) (text, meta audit.Hash) {
	t := NewTranscript(a, &o.Exchange)
	t.Add(&o.Answer)
	return t.Hashes()
}

// Opens reports whether o is what the tap committed in r, the record that holds the sample.
func (o *Opening) Opens(a *audit.Accord, sample audit.Sample, r *audit.Record) bool {
	// Without this check, steps could pass for an ending and hash the same.
	if o.Answer.Check() != nil {
		return false
	}
	digest, ok := Committed(sample, r, o.Leaves)
	return ok && digest == audit.Digest(o.Hashes(a))
}

// Committed returns the digest that the tap committed for a sample, given the record that holds it.
// A sample by byte needs the leaves of the record's frame, and one by request needs none.
// It returns false if the leaves are not those.
func Committed(sample audit.Sample, r *audit.Record, leaves []audit.Leaf) (digest audit.Hash, ok bool) {
	if sample.By == audit.ByRequest {
		return r.Digest, len(leaves) == 0
	}
	i := sample.Piece(r, leaves)
	if i < 0 || uint64(len(leaves)) != r.Number || audit.FrameTree(leaves).Root() != r.Digest {
		return digest, false
	}
	return leaves[i].Digest, true
}
