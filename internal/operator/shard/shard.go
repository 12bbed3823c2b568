// Package shard defines the form in which the operator's data is sent to the vaults and stored on their disks. It
// does no I/O. Read shard.go first, for the names and the encoding. stripe.go has the encryption and the erasure
// code, placement.go says which vault holds which shard, twin.go how a write gets past late vaults, shared.go how
// requests share text, racks.go how data bears the loss of a rack,
// and header.go shortens the headers of small shards on disk.
//
// What a gateway retains for one connection from a tap is split into streams, one for each [Kind]. A stream is a
// series of numbered blocks. Consecutive blocks are compressed together as a segment, so a block can be read only
// together with the earlier blocks of its segment. Each block is encrypted and then erasure-coded into a stripe of
// shards, one shard for each of up to nine vaults.
//
// A shard is immutable, and its checksum goes with it from the gateway to the reader. Its header says what it is
// part of, which vault should hold it and when it may be pruned. The vaults therefore need no consensus: any intact
// shard, found anywhere, can be used.
package shard

import (
	"cmp"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"math"

	"github.com/tapseal/tapseal/core/link"
)

// Kind says what a stream holds. Requests are kept apart from frames so that opening a long answer, which reads
// several segments of frames, does not also read everybody else's prompts.
type Kind uint8

const (
	Frames   Kind = iota // one block for each frame; the block's number is the frame's number
	Requests             // ordinary requests, many to a block
	Bulk                 // large requests, each in a segment of its own
	Copies               // second copies of long answers; each segment belongs to one exchange

	twinKind Kind = 4 // added to one of the first three, it gives the kind of its twins (see twin.go)

	Shared Kind = 8 // large requests that share their text with others (see shared.go)
)

// A Stream names one of a connection's series of blocks. Block numbers do not repeat within a stream.
type Stream struct {
	Conn link.ConnID
	Kind Kind
}

// A Segment names the run of a stream's blocks that begins at block Start.
type Segment struct {
	Stream Stream
	Start  uint64
}

// Compare orders segments by stream, and within a stream by their first block.
func (s Segment) Compare(other Segment) int {
	a, b := s.Stream, other.Stream
	return cmp.Or(a.Conn.Lane.Compare(b.Conn.Lane), cmp.Compare(a.Conn.Conn, b.Conn.Conn), cmp.Compare(a.Kind, b.Kind), cmp.Compare(s.Start, other.Start))
}

// A Shard is one vault's part of one block.
//
// A shard with no Data is an end mark. It says that Block was the segment's last block and that every block of the
// segment was confirmed, and it gives the segment's exact Limit.
type Shard struct {
	Segment Segment
	Block   uint64
	// Limit is the gateway's promise that every exchange in this segment, and in the stream's earlier segments, has a
	// lower number. (A tap numbers the exchanges of its lane in order of arrival.) A vault may prune the segment once
	// the lane's GC watermark, the lowest exchange number that may still be drawn, has reached Limit.
	//
	// A gateway must often choose the limit before it knows what the segment will hold, so it promises a generous
	// one, and gives the exact one in the end mark. The lowest Limit that a vault has seen for a segment applies. For
	// example, a segment's shards may promise 2000. If its highest exchange turns out to be 1041, its end mark says
	// 1042.
	Limit     uint64
	Shape     Shape
	Placement Placement
	Index     int // the shard's position in its stripe
	Padding   int // bytes added to the block so that it divides evenly into Shape.Data parts
	Data      []byte

	// These are set only in a stream of the kind Shared. Born is the oldest epoch that could still be opened when the
	// segment was written, as far as its gateway knew, and at least 1. Needs is the lowest Born of its sources, or 0 if it
	// has none.
	Born, Needs uint64
}

const (
	// Version is the first byte of every shard.
	Version = 0xA2
	// MaxSize bounds a shard's encoding.
	MaxSize = 64 << 20
	// MaxBlocks bounds the blocks of a segment.
	MaxBlocks = 1 << 14
	// CopyBlocks is how many block numbers each segment of a Copies stream reserves. In other streams, a segment ends
	// before the next begins. Here each long answer has its own segment, and many grow at the same time, so each
	// starts at its own multiple of CopyBlocks.
	CopyBlocks = 32
	// AfterAll is the start of a pseudo-segment that follows all the real segments of a stream and has only an end
	// mark. Since a limit also covers earlier segments, that mark gives an exact limit to the whole stream. A gateway
	// writes that mark when a tap tells it that another connection has closed, because that connection's gateway may
	// have died without ending its last segment.
	AfterAll = 1 << 62
)

// ErrDamaged means that bytes are not what a gateway wrote.
var ErrDamaged = errors.New("damaged shard")

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// Append appends the shard's encoding, which consists of:
//
//   - the byte Version;
//   - a big-endian CRC-32C of everything that follows it;
//   - the stream (see [Stream.Append]);
//   - as varints, the segment's start, the block minus that start, the limit, and the placement's ring and first
//     position;
//   - in a stream of the kind Shared, Born and Needs as varints;
//   - one byte with the numbers of data and parity shards, and one with the index and the padding, at four bits
//     each;
//   - the data, after its length as a varint.
func (s *Shard) Append(b []byte) []byte {
	at := len(b)
	b = append(b, Version, 0, 0, 0, 0)
	b = s.Segment.Stream.Append(b)
	b = binary.AppendUvarint(b, s.Segment.Start)
	b = binary.AppendUvarint(b, s.Block-s.Segment.Start)
	b = binary.AppendUvarint(b, s.Limit)
	b = binary.AppendUvarint(b, uint64(s.Placement.Ring))
	b = binary.AppendUvarint(b, uint64(s.Placement.First))
	if s.Segment.Stream.Kind == Shared {
		b = binary.AppendUvarint(binary.AppendUvarint(b, s.Born), s.Needs)
	}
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
	if s.Segment.Stream.Kind == Shared {
		s.Born, s.Needs = c.Number(), c.Number()
	}
	shape, indexAndPadding := int(c.Byte()), int(c.Byte())
	s.Shape, s.Index, s.Padding = Shape{Data: shape >> 4, Parity: shape & 15}, indexAndPadding>>4, indexAndPadding&15
	s.Data = c.Field()
	size := len(b) - len(c.Rest)
	inRange := size <= MaxSize && max(ring, first) <= math.MaxUint32 && offset < MaxBlocks
	fitsShape := s.Shape.Valid() && s.Index < s.Shape.Width() && s.Padding < s.Shape.Data
	if c.Failed || !inRange || !fitsShape {
		return Shard{}, 0, ErrDamaged
	}
	if binary.BigEndian.Uint32(b[1:]) != crc32.Checksum(b[5:size], castagnoli) {
		return Shard{}, 0, ErrDamaged
	}
	return s, size, nil
}

// Append appends the stream's encoding: the tap's name after its length, the lane's and the connection's numbers as
// varints, and a byte for the kind.
func (t Stream) Append(b []byte) []byte {
	b = AppendField(b, []byte(t.Conn.Lane.Tap))
	b = binary.AppendUvarint(b, t.Conn.Lane.Number)
	b = binary.AppendUvarint(b, uint64(t.Conn.Conn))
	return append(b, byte(t.Kind))
}

// ParseStream is the inverse of [Stream.Append].
func ParseStream(b []byte) (Stream, error) {
	c := Cursor{Rest: b}
	t := c.stream()
	if c.Failed || len(c.Rest) > 0 {
		return Stream{}, errors.New("malformed stream name")
	}
	return t, nil
}

func (c *Cursor) stream() (t Stream) {
	tap := c.Field()
	t.Conn.Lane.Number = c.Number()
	t.Conn.Conn = uint32(c.Number())
	t.Kind = Kind(c.Byte())
	if t.Kind > Bulk|twinKind && t.Kind != Shared || len(tap) > 255 {
		c.Failed = true
		return Stream{}
	}
	t.Conn.Lane.Tap = string(tap)
	return t
}
