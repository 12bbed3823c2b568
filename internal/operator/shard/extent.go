package shard

import "encoding/binary"

// An Extent says that a segment was confirmed from its start through a block. A gateway sends its latest extents to the tap
// with each frame, and the vaults read them there. So they know what they should hold even if none of them has a trace of it.
type Extent struct {
	// Header is that of the block's shards, without an index or data.
	Header Shard
	// Needed is above every exchange number in those blocks, and at most the segment's exact limit. So once the lane's
	// watermark has reached it, the extent proves nothing: the blocks may have been pruned.
	Needed uint64
	// Key is the [Fingerprint] of the retention key that the blocks are under.
	Key uint64
}

// Append appends the extent's encoding: the header as that of a shard, and the two numbers as varints.
func (e *Extent) Append(b []byte) []byte {
	return binary.AppendUvarint(binary.AppendUvarint(e.Header.Append(b), e.Needed), e.Key)
}

// ParseExtents decodes extents that follow one another.
func ParseExtents(b []byte) (extents []Extent, _ error) {
	for len(b) > 0 {
		header, size, err := Parse(b)
		c := Cursor{Rest: b[size:]}
		e := Extent{header, c.Number(), c.Number()}
		if err != nil || c.Failed || len(header.Data) > 0 {
			return nil, ErrDamaged
		}
		e.Header.Data = nil
		extents, b = append(extents, e), c.Rest
	}
	return extents, nil
}
