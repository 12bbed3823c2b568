package shard

import (
	"encoding/binary"
	"iter"
	"slices"
)

// An Entry says what one file of a vault holds of one segment.
type Entry struct {
	// Header is that of the shards, without a block, an index or data. Its Limit is the lowest in any of them.
	Header Shard
	Blocks []uint32 // as offsets from the segment's start
	End    uint64   // one past the segment's last block if the file has the end mark, and otherwise 0
}

// Clone returns a copy that shares no memory.
func (e *Entry) Clone() *Entry { return &Entry{e.Header, slices.Clone(e.Blocks), e.End} }

// A Listing is entries in the form that vaults send each other. Thousands are compared in a second, beside the writes,
// so neither writing nor reading one allocates. The zero value is empty.
//
// Each entry begins with 0, or with 1 and its stream if that is not the last entry's. The rest is varints.
type Listing struct {
	Bytes  []byte
	stream Stream
}

// Add appends an entry.
func (l *Listing) Add(e *Entry) {
	h := &e.Header
	if len(l.Bytes) > 0 && h.Segment.Stream == l.stream {
		l.Bytes = append(l.Bytes, 0)
	} else {
		l.Bytes, l.stream = h.Segment.Stream.Append(append(l.Bytes, 1)), h.Segment.Stream
	}
	for _, n := range [...]uint64{
		h.Segment.Start, e.End, h.Limit, h.Born, h.Needs, uint64(h.Shape.Data), uint64(h.Shape.Parity),
		uint64(h.Placement.Ring), uint64(h.Placement.First), uint64(len(e.Blocks)),
	} {
		l.Bytes = binary.AppendUvarint(l.Bytes, n)
	}
	for _, block := range e.Blocks {
		l.Bytes = binary.AppendUvarint(l.Bytes, uint64(block))
	}
}

// Entries yields those of a listing, as far as it is well formed. Each overwrites the last.
func Entries(listing []byte) iter.Seq[*Entry] {
	return func(yield func(*Entry) bool) {
		var e Entry
		for c, h := (Cursor{Rest: listing}), &e.Header; len(c.Rest) > 0; {
			if c.Byte() != 0 {
				h.Segment.Stream = c.stream()
			}
			h.Segment.Start, e.End, h.Limit, h.Born, h.Needs = c.Number(), c.Number(), c.Number(), c.Number(), c.Number()
			h.Shape = Shape{Data: int(c.Number()), Parity: int(c.Number())}
			h.Placement, e.Blocks = Placement{Ring: uint32(c.Number()), First: uint32(c.Number())}, e.Blocks[:0]
			for n := c.Number(); n > 0 && !c.Failed; n-- {
				e.Blocks = append(e.Blocks, uint32(c.Number()))
			}
			if c.Failed || !yield(&e) {
				return
			}
		}
	}
}
