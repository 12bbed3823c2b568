package shard

import "hash/crc32"

const (
	// shortFormMark, plus the shard's padding, is the first byte of a shard in the short form, which
	// [HeaderCompressor] describes.
	shortFormMark = 0xB0
	// A shard with fewer than smallData bytes of data may use the short form. For larger ones the saving does not
	// matter.
	smallData = 1 << 10
	// A short form must be fewer than maxDistance blocks later than the full header that it refers to. That also
	// limits how many shards are lost if that header is damaged.
	maxDistance = 64
)

// A HeaderCompressor writes or reads the shards of one file, in order. The zero value is at the start of a file.
//
// The shards of a quiet link are hardly longer than their headers, and the headers within a segment are nearly
// identical. So a small shard that follows another of the same segment is written in a short form, which refers to
// the earlier shard's header. The short form has about eight bytes besides the data:
//
//   - shortFormMark plus the padding;
//   - the checksum of the shard's full encoding;
//   - the tag, a one-byte hash of the stream, by which a reader finds the earlier header;
//   - how many blocks later than that header this shard is;
//   - the length of the data.
//
// The checksum is still the one that the gateway computed. If damage makes a reader pair a short form with the
// wrong header, the checksum fails, so the result is a missing shard and never a wrong one.
type HeaderCompressor struct {
	headers [256]Shard // by tag: the last small shard that was written in full, without its data
	scratch []byte
}

// tag hashes the shard's stream to one byte. Two streams with the same tag overwrite each other's remembered
// header, which only makes the compression worse.
func (s *Shard) tag() byte {
	t := s.Segment.Stream
	h := uint64(t.Kind)
	for i := range len(t.Conn.Lane.Tap) {
		h = h*131 + uint64(t.Conn.Lane.Tap[i])
	}
	return byte(((h*131+t.Conn.Lane.Number)*131 + uint64(t.Conn.Conn)) * 0x9E3779B97F4A7C15 >> 56)
}

func (s *Shard) isSmall() bool { return 0 < len(s.Data) && len(s.Data) < smallData }

// remember notes the header of a shard that is in the file in full, so that later shards can refer to it.
func (a *HeaderCompressor) remember(s *Shard) {
	if s.isSmall() {
		w := &a.headers[s.tag()]
		*w = *s
		w.Data = nil
	}
}

// Append appends the file's next shard to b, in the short form if possible. encoded must be the full encoding of s.
func (a *HeaderCompressor) Append(b []byte, s *Shard, encoded []byte) []byte {
	if !s.isSmall() {
		return append(b, encoded...)
	}
	tag := s.tag()
	w := &a.headers[tag]
	sameHeader := w.Segment == s.Segment && w.Limit == s.Limit && w.Shape == s.Shape && w.Placement == s.Placement && w.Index == s.Index
	if !sameHeader || s.Block-w.Block >= maxDistance { // The difference wraps around for an earlier block.
		a.remember(s)
		return append(b, encoded...)
	}
	b = append(append(b, shortFormMark|byte(s.Padding)), encoded[1:5]...)
	return AppendField(append(b, tag, byte(s.Block-w.Block)), s.Data)
}

// MayBegin reports whether a shard in either form can begin with a byte.
func MayBegin(b byte) bool { return b == Version || b&0xF0 == shortFormMark }

// Parse is like the function [Parse], but decodes the file's next shard in either the full or the short form.
func (a *HeaderCompressor) Parse(b []byte) (Shard, int, error) {
	p, ok := parseShortForm(b)
	if !ok {
		s, size, err := Parse(b)
		a.remember(&s)
		return s, size, err
	}
	s := a.headers[p.tag]
	s.Block, s.Padding, s.Data = s.Block+uint64(p.distance), p.padding, p.data
	if s.Padding >= s.Shape.Data || s.Block-s.Segment.Start >= MaxBlocks {
		return Shard{}, 0, ErrDamaged
	}
	a.scratch = s.Append(a.scratch[:0])
	if string(a.scratch[1:5]) != string(p.checksum) {
		return Shard{}, 0, ErrDamaged
	}
	return s, p.size, nil
}

// RestoreHeader appends to dst the full encoding of a shard that a file holds in either form. It is for reading from the
// middle of a file, where the caller knows the header, except for the padding, from the file's index. It checks
// nothing: a damaged shard fails its checksum when the result is parsed.
func RestoreHeader(dst, b []byte, header Shard) []byte {
	p, ok := parseShortForm(b)
	if !ok {
		return append(dst, b...)
	}
	header.Padding, header.Data = p.padding, p.data
	whole := header.Append(dst)
	copy(whole[len(dst)+1:], p.checksum)
	return whole
}

// A shortForm is a decoded shard in the short form. size is the length of its encoding.
type shortForm struct {
	padding, size  int
	tag, distance  byte
	checksum, data []byte
}

// parseShortForm decodes the front of b, and reports whether it is a well-formed short form.
func parseShortForm(b []byte) (p shortForm, ok bool) {
	if len(b) == 0 || b[0]&0xF0 != shortFormMark {
		return p, false
	}
	c := Cursor{Rest: b[1:]}
	p = shortForm{padding: int(b[0] & 15), checksum: c.Take(crc32.Size), tag: c.Byte(), distance: c.Byte(), data: c.Field()}
	p.size = len(b) - len(c.Rest)
	return p, !c.Failed && p.distance < maxDistance && 0 < len(p.data) && len(p.data) < smallData
}
