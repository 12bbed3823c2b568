package store

import (
	"bytes"
	"compress/gzip"
	"errors"
	"io"
	"os"

	"google.golang.org/protobuf/proto"

	"github.com/tapseal/tapseal/internal/operator/shard"
	"github.com/tapseal/tapseal/proto/vaultpb"
)

// index says where each shard of one file lies. Only the file being written and
// a few recently used ones have theirs in memory.
type index struct {
	size   int64 // where its last shard ends
	shards int   // end marks included
	holes  int64 // bytes before that end that a scan had to step over
	tracks map[shard.Track][]*vaultpb.Holding
}

func newIndex() *index { return &index{tracks: map[shard.Track][]*vaultpb.Holding{}} }

// add notes a shard, and returns the holding that it joined.
func (x *index) add(s *shard.Shard, offset int64, size int) *vaultpb.Holding {
	h := x.holding(s)
	h.Limit = min(h.Limit, s.Limit)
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
	return h
}

func (x *index) holding(s *shard.Shard) *vaultpb.Holding {
	track := s.Segment.Track
	list := x.tracks[track]
	for i := len(list) - 1; i >= 0; i-- {
		if h := list[i]; h.Start == s.Segment.Start && int(h.Index) == s.Index {
			return h
		}
	}
	h := &vaultpb.Holding{
		Track: track.Append(nil), Start: s.Segment.Start, Limit: s.Limit,
		Data: uint32(s.Shape.Data), Parity: uint32(s.Shape.Parity), Index: uint32(s.Index),
	}
	x.tracks[track] = append(list, h)
	return h
}

// walk visits every intact shard in a file's bytes, stepping over whatever lies between them.
func walk(b []byte, visit func(s *shard.Shard, offset, size int)) {
	var s shard.Shard
	var file shard.Abridger
	for at := 0; at < len(b); {
		var size int
		var err error
		if s, size, err = file.Parse(b[at:]); err == nil {
			visit(&s, at, size)
		}
		at += max(size, 1)
	}
}

// scan indexes a file from its bytes.
func scan(b []byte) *index {
	x := newIndex()
	walk(b, func(s *shard.Shard, offset, size int) {
		x.holes += int64(offset) - x.size
		x.add(s, int64(offset), size)
	})
	return x
}

const indexMagic = "tapseal vault index 2\n"

var errBadIndex = errors.New("damaged index")

// encode returns the magic line, and a vaultpb.Index in gzip, which has a checksum. Blocks
// and offsets are written as differences, which shortens an index of tiny shards.
func (x *index) encode() ([]byte, error) {
	m := &vaultpb.Index{Size: x.size, Shards: uint32(x.shards)}
	for _, list := range x.tracks {
		for _, h := range list {
			h = proto.CloneOf(h)
			differences(h.Blocks)
			differences(h.Offsets)
			m.Holdings = append(m.Holdings, h)
		}
	}
	b, err := proto.Marshal(m)
	return pack(b), err
}

func pack(message []byte) []byte {
	b := bytes.NewBufferString(indexMagic)
	w, _ := gzip.NewWriterLevel(b, gzip.BestSpeed) // none of this fails in memory
	_, _ = w.Write(message)
	_ = w.Close()
	return b.Bytes()
}

func unpack(b []byte) ([]byte, error) {
	packed, ok := bytes.CutPrefix(b, []byte(indexMagic))
	r, err := gzip.NewReader(bytes.NewReader(packed))
	if !ok || err != nil {
		return nil, errBadIndex
	}
	return io.ReadAll(r)
}

func decodeIndex(b []byte) (*index, error) {
	var m vaultpb.Index
	if b, err := unpack(b); err != nil || proto.Unmarshal(b, &m) != nil {
		return nil, errBadIndex
	}
	x := newIndex()
	x.size, x.shards = m.Size, int(m.Shards)
	for _, h := range m.Holdings {
		track, err := shard.ParseTrack(h.Track)
		if err != nil || len(h.Offsets) != len(h.Blocks) || len(h.Sizes) != len(h.Blocks) {
			return nil, errBadIndex
		}
		sums(h.Blocks)
		sums(h.Offsets)
		x.tracks[track] = append(x.tracks[track], h)
	}
	return x, nil
}

func differences(v []uint32) {
	for i := len(v) - 1; i > 0; i-- {
		v[i] -= v[i-1]
	}
}

func sums(v []uint32) {
	for i := 1; i < len(v); i++ {
		v[i] += v[i-1]
	}
}

func readIndex(path string) (*index, error) {
	b, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	return decodeIndex(b)
}

// span is all that memory keeps of one track in one file.
type span struct {
	first, last uint64 // the starts of its first and last segments there
	limit       uint64 // of the last
	// The first and last end marks there. Their limits are exact, while a segment's promise is
	// far ahead. The first is often of a segment that began in earlier files, and frees those.
	firstEnd, lastEnd end
}

// end says that segments which start below some block have only exchanges below limit.
type end struct{ below, limit uint64 }

// deadBelow returns the start below which the track's segments are dead, as far
// as this file can tell. A segment's limit covers the earlier ones too.
func (s span) deadBelow(oldest uint64) uint64 {
	switch {
	case s.limit <= oldest:
		return s.last + 1
	case s.lastEnd.limit <= oldest:
		return s.lastEnd.below
	case s.firstEnd.limit <= oldest:
		return s.firstEnd.below
	}
	return 0
}

type spans map[shard.Track]span

func (m spans) add(track shard.Track, h *vaultpb.Holding) {
	s, ok := m[track]
	switch {
	case !ok:
		s = span{first: h.Start, last: h.Start, limit: h.Limit}
	case h.Start > s.last:
		s.last, s.limit = h.Start, h.Limit
	case h.Start == s.last:
		s.limit = min(s.limit, h.Limit)
	}
	if e := (end{h.Start + 1, h.Limit}); h.End != 0 {
		if e.below > s.lastEnd.below {
			s.lastEnd = e
		}
		if s.firstEnd.below == 0 || e.below < s.firstEnd.below {
			s.firstEnd = e
		}
	}
	s.first = min(s.first, h.Start)
	m[track] = s
}

func (x *index) spans() spans {
	m := spans{}
	for track, list := range x.tracks {
		for _, h := range list {
			m.add(track, h)
		}
	}
	return m
}
