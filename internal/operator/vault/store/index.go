package store

import (
	"bytes"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/tapseal/tapseal/internal/disk"
	"github.com/tapseal/tapseal/internal/operator/shard"
	"github.com/tapseal/tapseal/proto/vaultpb"
)

// An index says where each shard of one file lies. It is divided into sections of a few
// kilobytes, so that finding a segment takes one small read, whatever the size of the store.
type index struct {
	size     int64 // of the file, or of as much as could be read
	shards   int   // end marks included
	holes    int64 // bytes before its last shard that a scan had to step over, but for a torn end
	sections map[sectionName]*section
	saved    bool // the holdings are on disk, and not in memory
}

// A last write that is torn, or under way, leaves holes among the zeros that it should have
// replaced: within tornEnd of the file's end, and with more zeros in a row than any shard has.
const (
	tornEnd   = maxGroup + 3*int64(len(zeros))
	unwritten = 16
)

// sectionBlocks is the range of starts that a section covers.
const sectionBlocks = 1 << 10

// sectionName follows from a segment's name, so that a section is found with no search.
type sectionName struct {
	track  shard.Stream
	number uint64
}

func sectionOf(s shard.Segment) sectionName { return sectionName{s.Stream, s.Start / sectionBlocks} }

type section struct {
	holdings     []*vaultpb.IndexEntry // until the index is saved
	offset, size int                   // in the saved index
	newest       uint32                // of its holdings' Newest
}

func newIndex() *index { return &index{sections: map[sectionName]*section{}} }

// add notes a shard. It returns the holding that it joined, and whether it began a section.
func (x *index) add(s *shard.Shard, offset int64, size int) (h *vaultpb.IndexEntry, began bool) {
	name := sectionOf(s.Segment)
	in := x.sections[name]
	began = in == nil
	if began {
		in = new(section)
		x.sections[name] = in
	}
	h = in.holding(s)
	h.Limit = min(h.Limit, s.Limit)
	h.Newest, in.newest = uint32(offset), uint32(offset)
	if len(s.Data) == 0 {
		h.End = s.Block + 1
	} else {
		h.Promised = s.Limit
		h.Blocks = append(h.Blocks, uint32(s.Block-s.Segment.Start))
		h.Offsets = append(h.Offsets, uint32(offset))
		h.Sizes = append(h.Sizes, uint32(size))
	}
	x.shards++
	x.size = offset + int64(size)
	return h, began
}

// holding returns the holding that a shard belongs to, which is most likely the last, or else is new.
func (in *section) holding(s *shard.Shard) *vaultpb.IndexEntry {
	for _, h := range slices.Backward(in.holdings) {
		if h.Start == s.Segment.Start && int(h.Index) == s.Index {
			return h
		}
	}
	h := &vaultpb.IndexEntry{
		Start: s.Segment.Start, Limit: s.Limit,
		Data: uint32(s.Shape.Data), Parity: uint32(s.Shape.Parity), Index: uint32(s.Index),
		Ring: s.Placement.Ring, First: s.Placement.First,
	}
	in.holdings = append(in.holdings, h)
	return h
}

// unload lets go of what has been saved.
func (x *index) unload() {
	for _, in := range x.sections {
		in.holdings = nil
	}
	x.saved = true
}

// scan indexes every intact shard in a file's bytes, stepping over whatever lies between them.
func scan(b []byte) *index {
	x := newIndex()
	var file shard.HeaderCompressor
	for at := 0; at < len(b); {
		s, size, err := file.Parse(b[at:])
		if err == nil {
			if hole := b[x.size:at]; int64(len(b))-x.size > tornEnd || !bytes.Contains(hole, zeros[:unwritten]) {
				x.holes += int64(len(hole))
			}
			x.add(&s, int64(at), size)
		}
		at += max(size, 1)
	}
	x.size = int64(len(b))
	return x
}

// A saved index is this line and then fields: a vaultpb.IndexHead, and each vaultpb.Section. A field
// is a length, a message and its CRC-32. Blocks and offsets are written as differences, to be short.
const indexMagic = "tapseal vault index 4\n"

var errBadIndex = errors.New("damaged index")

// encode returns the saved form of a finished file's index, and notes where in it each section lies.
func (x *index) encode() []byte {
	b := appendMessage([]byte(indexMagic), &vaultpb.IndexHead{Size: x.size, Shards: uint32(x.shards), Sections: uint32(len(x.sections))})
	for name, in := range x.sections {
		m := &vaultpb.Section{Stream: name.track.Append(nil)}
		for _, h := range in.holdings {
			h = snapshot(h)
			h.Blocks, h.Offsets = differences(h.Blocks), differences(h.Offsets)
			m.Entries = append(m.Entries, h)
		}
		in.offset = len(b)
		b = appendMessage(b, m)
		in.size = len(b) - in.offset
	}
	return b
}

// snapshot returns a copy that later shards do not change. It shares the lists, which only grow.
func snapshot(h *vaultpb.IndexEntry) *vaultpb.IndexEntry {
	return &vaultpb.IndexEntry{
		Start: h.Start, Data: h.Data, Parity: h.Parity, Index: h.Index, Limit: h.Limit, Promised: h.Promised,
		End: h.End, Newest: h.Newest, Blocks: h.Blocks, Offsets: h.Offsets, Sizes: h.Sizes, Ring: h.Ring, First: h.First,
	}
}

func appendMessage(b []byte, m proto.Message) []byte {
	encoded, _ := proto.Marshal(m) // it fails only on strings, and these have none
	return appendChecked(b, encoded)
}

func appendChecked(b, message []byte) []byte {
	return binary.BigEndian.AppendUint32(shard.AppendField(b, message), crc32.ChecksumIEEE(message))
}

func takeMessage(c *shard.Cursor, m proto.Message) bool {
	message, sum := c.Field(), c.Take(crc32.Size)
	return !c.Failed && binary.BigEndian.Uint32(sum) == crc32.ChecksumIEEE(message) && proto.Unmarshal(message, m) == nil
}

// takeSection decodes a section, which is never empty.
func takeSection(c *shard.Cursor) (name sectionName, holdings []*vaultpb.IndexEntry, err error) {
	var m vaultpb.Section
	if !takeMessage(c, &m) || len(m.Entries) == 0 {
		return name, nil, errBadIndex
	}
	track, err := shard.ParseStream(m.Stream)
	name = sectionOf(shard.Segment{Stream: track, Start: m.Entries[0].Start})
	for _, h := range m.Entries {
		if err != nil || len(h.Offsets) != len(h.Blocks) || len(h.Sizes) != len(h.Blocks) {
			return name, nil, errBadIndex
		}
		sums(h.Blocks)
		sums(h.Offsets)
	}
	return name, m.Entries, nil
}

func decodeIndex(b []byte) (*index, error) {
	var head vaultpb.IndexHead
	rest, ok := bytes.CutPrefix(b, []byte(indexMagic))
	c := &shard.Cursor{Rest: rest}
	if !ok || !takeMessage(c, &head) {
		return nil, errBadIndex
	}
	x := newIndex()
	x.size, x.shards = head.Size, int(head.Shards)
	for range head.Sections {
		offset := len(b) - len(c.Rest)
		name, holdings, err := takeSection(c)
		if err != nil {
			return nil, err
		}
		in := &section{holdings: holdings, offset: offset, size: len(b) - len(c.Rest) - offset}
		for _, h := range holdings {
			in.newest = max(in.newest, h.Newest)
		}
		x.sections[name] = in
	}
	return x, nil
}

func differences(v []uint32) []uint32 {
	v = slices.Clone(v)
	for i := len(v) - 1; i > 0; i-- {
		v[i] -= v[i-1]
	}
	return v
}

func sums(v []uint32) {
	for i := 1; i < len(v); i++ {
		v[i] += v[i-1]
	}
}

// readIndex reads the whole of a file's saved index.
func readIndex(d disk.Disk, f *file) (*index, error) {
	b, err := disk.ReadFile(d, f.name(indexSuffix))
	if err != nil {
		return nil, err
	}
	return decodeIndex(b)
}

// readSection reads one section of a saved index.
func readSection(d disk.Disk, f *file, name sectionName, in section) ([]*vaultpb.IndexEntry, error) {
	handle, err := d.Open(f.name(indexSuffix), disk.ReadRandom)
	if err != nil {
		return nil, err
	}
	defer handle.Close()
	b := make([]byte, in.size)
	if _, err := handle.ReadAt(b, int64(in.offset)); err != nil {
		return nil, err
	}
	found, holdings, err := takeSection(&shard.Cursor{Rest: b})
	if err != nil || found != name {
		return nil, errBadIndex
	}
	return holdings, nil
}
