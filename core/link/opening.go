package link

import "github.com/tapseal/tapseal/core/wire"

// An Opening is the request and the output behind one sample's committed hash. It reaches the checkers
// as part of a [JointOpening].
//
// A sample falls in one record of a tap's log, and there are two kinds:
//
//   - A sample by request or by credit falls in an exchange record, which holds the digest of a whole exchange.
//   - A sample by byte falls in a frame record, which holds the Merkle root over the frame's leaves. Each
//     leaf stands for one piece, and holds the digest of that piece's exchange up to the piece's end.
type Opening struct {
	Exchange Exchange
	Answer   Piece       // the exchange's pieces up to and including the record's frame, joined into one
	Leaves   []wire.Leaf // all the leaves of the record's frame, for a sample by byte; otherwise empty
}

// Transcript returns the transcript of the request and the answer that the opening claims.
func (o *Opening) Transcript(a *wire.Accord) *Transcript {
	t := NewTranscript(a, &o.Exchange)
	t.Add(&o.Answer)
	return t
}

// Opens reports whether o is what the tap committed in r, the record that holds the sample.
func (o *Opening) Opens(a *wire.Accord, sample wire.Sample, r *wire.Record) bool {
	digest, ok := Committed(sample, r, o.Leaves)
	return ok && o.Answer.checkWhole() == nil && digest == o.Transcript(a).Digest(r.Nonce)
}

// Committed returns the digest that the tap committed for a sample, given the record that holds it.
//
// For a sample by request or by credit, the digest is in the record, and leaves must be empty. For a sample by byte,
// the record has only the root over its frame, and leaves must be that frame's leaves. If leaves breaks
// either rule, ok is false.
func Committed(sample wire.Sample, r *wire.Record, leaves []wire.Leaf) (digest wire.Hash, ok bool) {
	if sample.By != wire.ByByte {
		return r.Digest, len(leaves) == 0
	}
	i := sample.Piece(r, leaves)
	if i < 0 || !r.HasPieces(uint64(len(leaves))) || wire.FrameTree(r.Nonce, leaves).Root() != r.Digest {
		return digest, false
	}
	return leaves[i].Digest, true
}
