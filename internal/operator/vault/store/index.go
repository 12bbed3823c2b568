package store

import (
	"bytes"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"slices"

	"github.com/klauspost/compress/flate"
	"google.golang.org/protobuf/proto"

	"github.com/tapseal/tapseal/internal/disk"
	"github.com/tapseal/tapseal/internal/operator/shard"
	"github.com/tapseal/tapseal/proto/vaultpb"
)

// An index says where each shard of one file lies. It has one entry for each segment and position in the stripe
// (shard.Shard.Index). A vault normally holds the same position of all a segment's stripes, so that is one entry for
// each segment. The entries are grouped into sections of a few kilobytes, so that finding a segment in a saved index
// takes one small read, whatever the size of the store.
type index struct {
	size       int64  // of the file, or of as much as could be read
	shards     int    // end marks included
	gap        *gap   // nil if the shards account for the whole file
	finishedBy uint64 // as in [file]; only encode and decodeIndex use it
	sections   map[sectionName]*section
	saved      bool // the entries are on disk, and not in memory

	// Only a scan sets these.
	holes      int64 // damaged bytes between shards, not counting a torn end
	leading    int   // the shards before the first hole
	blank      bool  // the file has been written to, and has no shard
	headSpoilt bool  // one block of its head is damaged
	mask       mask  // only if so
}

// A gap is the first place in a file where a scan found no shard, although there may be one. A crash can leave such a
// place. But so can storage that returns zeros, or a short file, for a while, and then has the shards again.
type gap struct {
	offset int64
	bytes  []byte // what was read there, up to gapSize
}

const gapSize = 64

func (g *gap) equal(other *gap) bool {
	return g == other || g != nil && other != nil && g.offset == other.offset && bytes.Equal(g.bytes, other.bytes)
}

// expect gives an index from a scan a gap at the file's end, if the file was known to have more shards.
func (x *index) expect(shards int) {
	if x.gap == nil && x.shards < shards {
		x.gap = &gap{offset: x.size}
	}
}

// sectionBlocks is how many block numbers a section covers. A segment belongs to the section of its first block.
const sectionBlocks = 1 << 10

// A sectionName can be computed from a segment's name, so a section is found without a search.
type sectionName struct {
	stream shard.Stream
	number uint64
}

func sectionOf(s shard.Segment) sectionName { return sectionName{s.Stream, s.Start / sectionBlocks} }

// A section holds the index entries of one stream's segments that start in one range of blocks.
type section struct {
	entries      []*vaultpb.IndexEntry // until the index is saved
	offset, size int                   // in the saved index
	newest       uint32                // the offset in the file of the section's last shard
	blocks       blockSet              // those in its range that have a shard here; it stays in memory
	ended        blockSet              // likewise, the starts of the segments that have an end mark here
	entered      blockSet              // the starts of all that entryFor has met
}

func newIndex() *index { return &index{sections: map[sectionName]*section{}} }

// add indexes a shard. It returns the entry that the shard joined, and whether that began a new section.
func (x *index) add(s *shard.Shard, offset int64, size int) (h *vaultpb.IndexEntry, began bool) {
	name := sectionOf(s.Segment)
	sec := x.sections[name]
	began = sec == nil
	if began {
		sec = new(section)
		x.sections[name] = sec
	}
	h = sec.entryFor(s)
	h.Limit = min(h.Limit, s.Limit)
	h.Newest, sec.newest = uint32(offset), uint32(offset)
	if len(s.Data) == 0 { // an end mark
		h.End = s.Block + 1
		sec.ended.add(h.Start)
	} else {
		h.Promised = s.Limit
		sec.noteBlock(h.Start, s.Block)
		h.Blocks = append(h.Blocks, uint32(s.Block-s.Segment.Start))
		h.Offsets = append(h.Offsets, uint32(offset))
		h.Sizes = append(h.Sizes, uint32(size))
	}
	x.shards++
	x.size = offset + int64(size)
	return h, began
}

// noteBlock adds a block to the section's set, unless it is beyond the section of its segment's start.
func (sec *section) noteBlock(start, block uint64) {
	if block/sectionBlocks == start/sectionBlocks {
		sec.blocks.add(block)
	}
}

// headerOf returns the header that an entry's shards have in common, with the lowest limit.
func headerOf(stream shard.Stream, h *vaultpb.IndexEntry) shard.Shard {
	return shard.Shard{
		Segment: shard.Segment{Stream: stream, Start: h.Start}, Limit: h.Limit, Born: h.Born, Needs: h.Needs,
		Shape:     shard.Shape{Data: int(h.Data), Parity: int(h.Parity)},
		Placement: shard.Placement{Ring: h.Ring, First: h.First},
	}
}

// entryFor returns the entry that a shard belongs to, and creates it if need be. It is usually the last one.
func (sec *section) entryFor(s *shard.Shard) *vaultpb.IndexEntry {
	if sec.entered.has(s.Segment.Start) {
		for _, h := range slices.Backward(sec.entries) {
			if h.Start == s.Segment.Start && int(h.Index) == s.Index {
				return h
			}
		}
	}
	sec.entered.add(s.Segment.Start)
	h := &vaultpb.IndexEntry{
		Start: s.Segment.Start, Limit: s.Limit,
		Data: uint32(s.Shape.Data), Parity: uint32(s.Shape.Parity), Index: uint32(s.Index),
		Ring: s.Placement.Ring, First: s.Placement.First, Born: s.Born, Needs: s.Needs,
	}
	sec.entries = append(sec.entries, h)
	return h
}

// unload frees the entries of an index that has been saved.
func (x *index) unload() {
	for _, sec := range x.sections {
		sec.entries = nil
	}
	x.saved = true
}

// A saved index is this line, a vaultpb.IndexHead, and then each vaultpb.Section. Each message has its length
// before it and its CRC-32 after it. Block numbers and offsets are delta-encoded, to keep them short.
const indexMagic = "tapseal vault index 4\n"

var errBadIndex = errors.New("damaged index")

// encode returns the saved form of a finished file's index, and notes where in it each section lies.
func (x *index) encode() []byte {
	head := &vaultpb.IndexHead{Size: x.size, Shards: uint32(x.shards), Sections: uint32(len(x.sections))}
	if x.gap != nil {
		head.FinishedBy = x.finishedBy
		head.HasGap, head.GapOffset, head.GapBytes = true, x.gap.offset, x.gap.bytes
	}
	b := appendMessage([]byte(indexMagic), head)
	for name, sec := range x.sections {
		m := &vaultpb.Section{Stream: name.stream.Append(nil)}
		for _, h := range sec.entries {
			h = cloneEntry(h)
			h.Blocks, h.Offsets = differences(h.Blocks), differences(h.Offsets)
			m.Entries = append(m.Entries, h)
		}
		sec.offset = len(b)
		b = appendSection(b, m, x.size < int64(x.shards)*tinyShard)
		sec.size = len(b) - sec.offset
	}
	return b
}

// cloneEntry returns a copy that later shards do not change. It shares the entry's slices, which are only appended to.
func cloneEntry(h *vaultpb.IndexEntry) *vaultpb.IndexEntry {
	return &vaultpb.IndexEntry{
		Start: h.Start, Data: h.Data, Parity: h.Parity, Index: h.Index, Limit: h.Limit, Promised: h.Promised,
		End: h.End, Newest: h.Newest, Blocks: h.Blocks, Offsets: h.Offsets, Sizes: h.Sizes, Ring: h.Ring, First: h.First,
		Born: h.Born, Needs: h.Needs,
	}
}

func appendMessage(b []byte, m proto.Message) []byte {
	encoded, _ := proto.Marshal(m) // it fails only on strings, and these have none
	return appendChecked(b, encoded)
}

const (
	// A file whose shards average less than tinyShard bytes has its index compressed, which would otherwise add a twentieth.
	tinyShard = 256
	// deflated is the first byte of such a section. No protobuf message begins with it.
	deflated = "\x00"
)

func appendSection(b []byte, m *vaultpb.Section, compress bool) []byte {
	encoded, _ := proto.Marshal(m) // as in appendMessage
	packed := bytes.NewBufferString(deflated)
	if compress && flate.StatelessDeflate(packed, encoded, true, nil) == nil && packed.Len() < len(encoded) {
		encoded = packed.Bytes()
	}
	return appendChecked(b, encoded)
}

func appendChecked(b, message []byte) []byte {
	return binary.BigEndian.AppendUint32(shard.AppendField(b, message), crc32.ChecksumIEEE(message))
}

// takeMessage decodes the next message into m, and reports whether its checksum and encoding were right.
func takeMessage(c *shard.Cursor, m proto.Message) bool {
	message, sum := c.Field(), c.Take(crc32.Size)
	if c.Failed || binary.BigEndian.Uint32(sum) != crc32.ChecksumIEEE(message) {
		return false
	}
	var err error
	if packed, ok := bytes.CutPrefix(message, []byte(deflated)); ok {
		message, err = io.ReadAll(flate.NewReader(bytes.NewReader(packed)))
	}
	return err == nil && proto.Unmarshal(message, m) == nil
}

// takeSection decodes a section, which is never empty.
func takeSection(c *shard.Cursor) (name sectionName, entries []*vaultpb.IndexEntry, err error) {
	var m vaultpb.Section
	if !takeMessage(c, &m) || len(m.Entries) == 0 {
		return name, nil, errBadIndex
	}
	stream, err := shard.ParseStream(m.Stream)
	name = sectionOf(shard.Segment{Stream: stream, Start: m.Entries[0].Start})
	for _, h := range m.Entries {
		if err != nil || len(h.Offsets) != len(h.Blocks) || len(h.Sizes) != len(h.Blocks) {
			return name, nil, errBadIndex
		}
		prefixSums(h.Blocks)
		prefixSums(h.Offsets)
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
	if head.HasGap {
		x.gap, x.finishedBy = &gap{head.GapOffset, head.GapBytes}, head.FinishedBy
	}
	for range head.Sections {
		offset := len(b) - len(c.Rest)
		name, entries, err := takeSection(c)
		if err != nil {
			return nil, err
		}
		sec := &section{entries: entries, offset: offset, size: len(b) - len(c.Rest) - offset}
		for _, h := range entries {
			sec.newest = max(sec.newest, h.Newest)
			for _, block := range h.Blocks {
				sec.noteBlock(h.Start, h.Start+uint64(block))
			}
			if h.End != 0 {
				sec.ended.add(h.Start)
			}
		}
		x.sections[name] = sec
	}
	return x, nil
}

// differences returns v delta-encoded.
func differences(v []uint32) []uint32 {
	v = slices.Clone(v)
	for i := len(v) - 1; i > 0; i-- {
		v[i] -= v[i-1]
	}
	return v
}

// prefixSums undoes differences, in place.
func prefixSums(v []uint32) {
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
func readSection(d disk.Disk, f *file, name sectionName, sec section) ([]*vaultpb.IndexEntry, error) {
	handle, err := d.Open(f.name(indexSuffix), disk.ReadRandom)
	if err != nil {
		return nil, err
	}
	defer handle.Close()
	b := make([]byte, sec.size)
	if _, err := handle.ReadAt(b, int64(sec.offset)); err != nil {
		return nil, err
	}
	found, entries, err := takeSection(&shard.Cursor{Rest: b})
	if err != nil || found != name {
		return nil, errBadIndex
	}
	return entries, nil
}
