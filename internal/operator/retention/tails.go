package retention

import (
	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/threads"
	"github.com/tapseal/tapseal/core/wire"
)

// At a real model's pace a frame has one token of each of a thousand answers, and nothing of theirs is in the
// processor's caches. To look each up, and to add to its text, takes eight misses in a row. So such an answer's
// latest tokens gather in a tail, in a table that its number indexes, and its [exchange] gets a dozen at a time.
//
// The table is only a cache. An answer whose place is taken has no tail, and neither has one whose pieces are large.

// A tail is what an open exchange has had since it was last brought up to date. It fills two cache lines.
type tail struct {
	x         *exchange // nil if the place is free
	number    uint64    // x.number
	frame     uint64    // what x.at.Block should be
	lastPiece int64     // what x.lastPiece should be

	textSize, metadataSize uint8
	metadata               [22]byte
	text                   [72]byte
}

// fits reports whether the tail has room for so many pieces like p.
func (t *tail) fits(pieces int, p *link.Piece) bool {
	return int(t.textSize)+pieces*len(p.Text) <= len(t.text) &&
		int(t.metadataSize)+pieces*len(p.Metadata) <= len(t.metadata)
}

// extend adds a piece, unless that says more than its text and metadata, or does not fit.
func (t *tail) extend(p *link.Piece) bool {
	if p.Finish != wire.Open || p.Server != "" || p.Profile != (wire.Hash{}) || !t.fits(1, p) {
		return false
	}
	t.textSize += uint8(copy(t.text[t.textSize:], p.Text))
	t.metadataSize += uint8(copy(t.metadata[t.metadataSize:], p.Metadata))
	return true
}

// empty brings the exchange up to date.
func (t *tail) empty(a *wire.Accord) {
	t.x.at.Block, t.x.lastPiece = t.frame, t.lastPiece
	if t.textSize > 0 || t.metadataSize > 0 {
		t.x.add(a, &link.Piece{Text: t.text[:t.textSize], Metadata: t.metadata[:t.metadataSize]})
		t.textSize, t.metadataSize = 0, 0
	}
}

// remove empties the tail, and frees its place.
func (t *tail) remove(a *wire.Accord) {
	t.empty(a)
	t.x = nil
}

// hashAll brings some tails' exchanges and their transcripts up to date, on several threads if they are many.
func hashAll(a *wire.Accord, some []*tail) {
	const part = 64
	threads.InParts(len(some), part, func(from, to int) {
		for _, t := range some[from:to] {
			t.empty(a)
			t.x.hashes(a)
		}
	})
}

// tails is the table. Its length is a power of two, or 0.
type tails []tail

// placesPerAnswer keeps the table so large that few answers last until their place is wanted again.
const placesPerAnswer = 4

func (ts tails) place(number uint64) *tail { return &ts[number&uint64(len(ts)-1)] }

// of returns an exchange's tail, or nil.
func (ts tails) of(number uint64) *tail {
	if len(ts) == 0 {
		return nil
	}
	if t := ts.place(number); t.number == number && t.x != nil {
		return t
	}
	return nil
}

// offer gives an exchange a tail, if its place is free and its latest piece was small. The exchange must have had that
// piece added, and must have no tail.
func (ts *tails) offer(x *exchange, latest *link.Piece, openExchanges int) {
	t := tail{x: x, number: x.number, frame: x.at.Block, lastPiece: x.lastPiece}
	if latest.Size() == 0 || !t.fits(2, latest) { // So an exchange that has a tail is known to have had output.
		return
	}
	if wanted := placesPerAnswer * openExchanges; wanted > len(*ts) {
		grown := make(tails, wire.PowerOfTwo(uint64(wanted)))
		for _, old := range *ts {
			if old.x != nil {
				*grown.place(old.number) = old
			}
		}
		*ts = grown
	}
	if place := ts.place(x.number); place.x == nil {
		*place = t
	}
}

// removeAll brings every exchange up to date, and frees the table.
func (ts *tails) removeAll(a *wire.Accord) {
	for i := range *ts {
		if t := &(*ts)[i]; t.x != nil {
			t.empty(a)
		}
	}
	*ts = nil
}
