package shard

import "hash/crc32"

const (
	// shortFormMark, plus the padding, is the first byte of an abridged shard.
	shortFormMark = 0xB0
	// smallData is the size of data from which a header no longer matters.
	smallData = 1 << 10
	// maxDistance is how many blocks may lean on one header, and so be lost with it.
	maxDistance = 64
)

// An HeaderCompressor writes or reads one file's shards, in order. A quiet link's shards
// are hardly longer than their headers, which repeat: so a tiny shard that follows
// another of its segment leans on that one's header, and has eight bytes of its own.
// These are a mark with the padding, the whole shard's checksum, a tag for the earlier
// header, how many blocks later this is, and the data's length.
//
// The checksum is still the gateway's, so a shard that is matched with the wrong header
// is merely damaged. The zero Abridger is at the start of a file.
type HeaderCompressor struct {
	headers [256]Shard // by tag: the last tiny shard that was not abridged, less its data
	scratch []byte
}

// tag tells tracks apart, mostly. Two that share one just abridge less.
func (s *Shard) tag() byte {
	t := s.Segment.Stream
	h := uint64(t.Kind)
	for i := range len(t.Conn.Lane.Tap) {
		h = h*131 + uint64(t.Conn.Lane.Tap[i])
	}
	return byte(((h*131+t.Conn.Lane.Number)*131 + uint64(t.Conn.Conn)) * 0x9E3779B97F4A7C15 >> 56)
}

func (s *Shard) isSmall() bool { return 0 < len(s.Data) && len(s.Data) < smallData }

func (a *HeaderCompressor) remember(s *Shard) {
	if s.isSmall() {
		w := &a.headers[s.tag()]
		*w = *s
		w.Data = nil
	}
}

// Append appends the next shard of the file, given also its encoding.
func (a *HeaderCompressor) Append(b []byte, s *Shard, encoded []byte) []byte {
	if !s.isSmall() {
		return append(b, encoded...)
	}
	tag := s.tag()
	w := &a.headers[tag]
	if w.Segment != s.Segment || w.Limit != s.Limit || w.Shape != s.Shape || w.Placement != s.Placement || w.Index != s.Index || s.Block-w.Block >= maxDistance {
		a.remember(s)
		return append(b, encoded...)
	}
	b = append(append(b, shortFormMark|byte(s.Padding)), encoded[1:5]...)
	return AppendField(append(b, tag, byte(s.Block-w.Block)), s.Data)
}

// Parse is like the function Parse, for the next shard of the file in either form.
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

// RestoreHeader returns the encoding of a shard that a file holds in either form, given all of its
// header but the padding. It checks nothing: what was damaged fails its checksum in Parse.
func RestoreHeader(b []byte, header Shard) []byte {
	p, ok := parseShortForm(b)
	if !ok {
		return b
	}
	header.Padding, header.Data = p.padding, p.data
	whole := header.Append(make([]byte, 0, len(b)+32))
	copy(whole[1:5], p.checksum)
	return whole
}

type shortForm struct {
	padding, size  int
	tag, distance  byte
	checksum, data []byte
}

func parseShortForm(b []byte) (p shortForm, ok bool) {
	if len(b) == 0 || b[0]&0xF0 != shortFormMark {
		return p, false
	}
	c := Cursor{Rest: b[1:]}
	p = shortForm{padding: int(b[0] & 15), checksum: c.Take(crc32.Size), tag: c.Byte(), distance: c.Byte(), data: c.Field()}
	p.size = len(b) - len(c.Rest)
	return p, !c.Failed && p.distance < maxDistance && 0 < len(p.data) && len(p.data) < smallData
}
