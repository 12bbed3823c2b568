//go:build linux

package promises

import (
	"maps"
	"slices"

	"github.com/tapseal/tapseal/test/promises/verify"
)

// This file checks that every byte which a client got is in the draw. A receipt shows no size, so the bytes
// are compared with what does: each epoch's total, and the leaves of the frames that are opened.

// A pieceSize is what a client can tell of a piece's size.
type pieceSize struct {
	bytes uint32
	exact bool // otherwise the piece has at least so many
	text  int  // the length of the answer's text, to the end of the piece
}

// A leaf is a piece that a client got.
type leaf struct {
	salt verify.Hash
	last bool // its answer ends with it
	pieceSize
}

// released takes a sound receipt.
func (h *history) released(r verify.Receipt, size pieceSize) {
	defer h.lock()()
	l := h.lane(r.Lane)
	f := h.sawRelease(l, r.Release)
	// The padding is counted too. Otherwise it would leave room in the epoch's total for bytes that are missing.
	l.unplaced[r.Index] += uint64(verify.Pad(f.released+size.bytes) - verify.Pad(f.released))
	f.released, f.leaves = f.released+size.bytes, append(f.leaves, leaf{r.Salt, r.Finish != 0, size})
	h.place(l, r.Index)
}

// sawRelease returns the record that a release is for, which all receipts must agree on. The caller holds the lock.
func (h *history) sawRelease(l *lane, r verify.Release) *frame {
	if l.frames[r.Index] == nil {
		l.frames[r.Index] = &frame{pieces: r.Pieces, root: r.Root}
	}
	f := l.frames[r.Index]
	if f.pieces != r.Pieces || f.root != r.Root {
		h.violate("P1", "two receipts differ about record %d of lane %v", r.Index, r.Lane)
	}
	return f
}

// hasFramesSize reports whether a record's size is padded. A tap that masks its records may also add to a frame what
// an answer's padded frames lack of a power of two.
func hasFramesSize(r verify.Record) bool {
	return verify.Pad(r.Size) == r.Size || r.Masked() && r.Size%verify.Pad(1) == 0
}

// sawLeaves takes a sound opening of a sample by byte.
func (h *history) sawLeaves(name string, c verify.Challenge, o verify.Opening) {
	defer h.lock()()
	sizes := o.Sizes
	total, padded := uint32(0), -1 // the last leaf with any output has the padding
	for i, size := range sizes {
		total += size
		if size > 0 {
			padded = i
		}
	}
	if total != c.Record.Size || !hasFramesSize(c.Record) {
		h.violate("P6", "%s has leaves of %d bytes, in a frame that is recorded as %d", name, total, c.Record.Size)
	}
	f := h.lane(c.Lane).frames[c.Index]
	if f == nil {
		return
	}
	// A receipt does not say which leaf its piece has. An opening does, for its own exchange.
	if f.opened == nil {
		f.opened = map[verify.Hash]int{}
	}
	f.opened[o.Salt] = o.Leaf
	if int(f.pieces) > len(sizes) {
		h.violate("P6", "%s has %d leaves, in a frame with %d receipts", name, len(sizes), f.pieces)
	}
	goOn := 0 // the pieces that are known to end no answer
	for _, got := range f.leaves {
		h.count("sizes of pieces compared with what a client got", 1)
		if !got.last {
			goOn++
		}
		if got.salt != o.Salt {
			continue
		}
		h.count("opened leaves tied to a client's receipt", 1)
		if got.text != o.Length || got.last != (o.Ending.Finish != 0) {
			h.violate("P6", "%s reaches byte %d, and its client's receipt byte %d", name, o.Length, got.text)
		}
	}
	if !eachHasALeaf(f.leaves, sizes, padded, f.opened) {
		h.violate("P6", "%s records pieces of %v bytes, and clients got %v in it", name, sizes, f.leaves)
	}
	if goOn == len(sizes) {
		h.count("frames that end no answer, and so may not be enlarged", 1)
		if verify.Pad(total) != total {
			h.violate("P6", "%s is enlarged to %d bytes, though no answer ends in it", name, total)
		}
	}
}

// eachHasALeaf reports whether the pieces can be given different leaves that have their sizes. The leaf at the index
// padded may be larger than its piece. opened has the leaves whose exchanges are known, by their salts.
func eachHasALeaf(pieces []leaf, sizes []uint32, padded int, opened map[verify.Hash]int) bool {
	var free, atLeast []uint32
	taken, hasPadding := slices.Collect(maps.Values(opened)), padded
	for i, size := range sizes {
		if i != padded && !slices.Contains(taken, i) {
			free = append(free, size)
		}
	}
	if slices.Contains(taken, padded) {
		padded = -1
	}
	for _, p := range pieces {
		own, known := opened[p.salt]
		switch i := slices.Index(free, p.bytes); {
		case known && (sizes[own] < p.bytes || sizes[own] > p.bytes && p.exact && own != hasPadding):
			return false
		case known:
		case !p.exact:
			atLeast = append(atLeast, p.bytes)
		case i >= 0:
			free = slices.Delete(free, i, i+1)
		case padded >= 0 && sizes[padded] >= p.bytes:
			padded = -1
		default:
			return false
		}
	}
	if padded >= 0 {
		free = append(free, sizes[padded])
	}
	slices.Sort(free)
	slices.Sort(atLeast)
	return len(free) >= len(atLeast) &&
		slices.EqualFunc(free[len(free)-len(atLeast):], atLeast, func(size, least uint32) bool { return size >= least })
}
