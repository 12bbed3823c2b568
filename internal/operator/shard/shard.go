// Package shard is the form in which the operator's data is sent to vaults and
// lies on their disks. It does no I/O.
//
// What a connection retains is split into tracks. A track is a series of
// numbered blocks, cut into segments; a block can be read only together with
// the earlier blocks of its segment. Each block is encrypted and erasure-coded
// into a stripe of shards.
//
// A shard is immutable, checksummed from the gateway to the reader, and
// describes itself fully, down to where it belongs and when it may be dropped. Vaults therefore need
// no agreement, and any intact shard found anywhere is of use.
package shard

import (
	"cmp"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"math"

	"github.com/tapseal/tapseal/link"
)

// Kind says what a track holds. Requests lie apart from frames so that opening
// a long stream does not read everybody else's prompts.
type Kind uint8

const (
	Frames   Kind = iota // a block for each frame, under the frame's number
	Requests             // ordinary requests, many to a block
	Bulk                 // large requests, a segment for each
	Copies               // second copies of long answers; each segment belongs to one exchange
)

// Stream names one of a connection's four series of blocks.
type Stream struct {
	Conn link.ConnID
	Kind Kind
}

// Segment names the run of a track's blocks that begins at block Start.
type Segment struct {
	Stream Stream
	Start  uint64
}

// Compare orders segments by track, and within a track by start.
func (s Segment) Compare(other Segment) int {
	a, b := s.Stream, other.Stream
	return cmp.Or(a.Conn.Lane.Compare(b.Conn.Lane), cmp.Compare(a.Conn.Conn, b.Conn.Conn), cmp.Compare(a.Kind, b.Kind), cmp.Compare(s.Start, other.Start))
}

// Shard is one vault's part of one block. With no Data it is an end mark: it
// says that Block was the segment's last and that all of its blocks were
// confirmed, and it gives the exact Limit.
type Shard struct {
	Segment Segment
	Block   uint64
	// Limit is the writer's promise that every exchange in this segment, and in
	// the track's earlier ones, has a lower number. The lowest Limit seen holds.
	Limit     uint64
	Shape     Shape
	Placement Placement
	Index     int // place in the stripe
	Padding   int // bytes added to the block to make it divide evenly
	Data      []byte
}

const (
	// Version is the first byte of every shard.
	Version = 0xA2
	// MaxSize bounds a shard's encoding.
	MaxSize = 64 << 20
	// MaxBlocks bounds the blocks of a segment.
	MaxBlocks = 1 << 14
	// CopyBlocks is how many block numbers each segment of a Copies track reserves. Many of
	// them grow at the same time, and each starts at a multiple of this.
	CopyBlocks = 32
	// AfterAll is the start of a segment that follows all others and has only an end mark.
	// Its limit covers a whole track whose writer can no longer end its last segment itself.
	AfterAll = 1 << 62
)

// ErrDamaged means that bytes are not what a gateway wrote.
var ErrDamaged = errors.New("damaged shard")

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// Append appends the shard's encoding, in which numbers are varints: Version, a
// CRC-32C of all that follows it, track, start, block less start, limit, ring and first
// position, a byte for the shape, a byte for index and padding, and the data after its length.
func (s *Shard) Append(b []byte) []byte {
	at := len(b)
	b = append(b, Version, 0, 0, 0, 0)
	b = s.Segment.Stream.Append(b)
	b = binary.AppendUvarint(b, s.Segment.Start)
	b = binary.AppendUvarint(b, s.Block-s.Segment.Start)
	b = binary.AppendUvarint(b, s.Limit)
	b = binary.AppendUvarint(b, uint64(s.Placement.Ring))
	b = binary.AppendUvarint(b, uint64(s.Placement.First))
	b = append(b, byte(s.Shape.Data<<4|s.Shape.Parity), byte(s.Index<<4|s.Padding))
	b = binary.AppendUvarint(b, uint64(len(s.Data)))
	b = append(b, s.Data...)
	binary.BigEndian.PutUint32(b[at+1:], crc32.Checksum(b[at+5:], castagnoli))
	return b
}

// Parse decodes the shard at the front of b, and returns the length of its
// encoding. Data points into b.
func Parse(b []byte) (Shard, int, error) {
	if len(b) < 5 || b[0] != Version {
		return Shard{}, 0, ErrDamaged
	}
	c := Cursor{Rest: b[5:]}
	var s Shard
	s.Segment = Segment{Stream: c.stream(), Start: c.Number()}
	offset := c.Number()
	s.Block, s.Limit = s.Segment.Start+offset, c.Number()
	ring, first := c.Number(), c.Number()
	s.Placement = Placement{Ring: uint32(ring), First: uint32(first)}
	shape, indexAndPadding := int(c.Byte()), int(c.Byte())
	s.Shape, s.Index, s.Padding = Shape{Data: shape >> 4, Parity: shape & 15}, indexAndPadding>>4, indexAndPadding&15
	s.Data = c.Field()
	size := len(b) - len(c.Rest)
	if c.Failed || size > MaxSize || max(ring, first) > math.MaxUint32 || offset >= MaxBlocks || !s.Shape.Valid() || s.Index >= s.Shape.Width() || s.Padding >= s.Shape.Data ||
		binary.BigEndian.Uint32(b[1:]) != crc32.Checksum(b[5:size], castagnoli) {
		return Shard{}, 0, ErrDamaged
	}
	return s, size, nil
}

// Append appends the track's encoding.
func (t Stream) Append(b []byte) []byte {
	b = AppendField(b, []byte(t.Conn.Lane.Tap))
	b = binary.AppendUvarint(b, t.Conn.Lane.Number)
	b = binary.AppendUvarint(b, uint64(t.Conn.Conn))
	return append(b, byte(t.Kind))
}

// ParseStream is the inverse of Track.Append.
func ParseStream(b []byte) (Stream, error) {
	c := Cursor{Rest: b}
	t := c.stream()
	if c.Failed || len(c.Rest) > 0 {
		return Stream{}, errors.New("malformed track")
	}
	return t, nil
}

func (c *Cursor) stream() (t Stream) {
	tap := c.Field()
	t.Conn.Lane.Number = c.Number()
	t.Conn.Conn = uint32(c.Number())
	t.Kind = Kind(c.Byte())
	if t.Kind > Copies || len(tap) > 255 {
		c.Failed = true
		return Stream{}
	}
	t.Conn.Lane.Tap = string(tap)
	return t
}
