package shard

import (
	"bytes"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"math/bits"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/wire"
)

var (
	key    = []byte("a retention key")
	header = Shard{
		Segment: Segment{Stream{link.ConnID{Lane: wire.LaneID{Tap: "tap-3", Number: 2}, Conn: 5}, Requests}, 1000},
		Block:   1007, Limit: 90_000, Shape: ShapeFor(9),
	}
)

func parseAll(t *testing.T, stripe [][]byte) (shards []Shard) {
	for _, b := range stripe {
		s, size, err := Parse(b)
		if err != nil || size != len(b) {
			t.Fatal(size, err)
		}
		shards = append(shards, s)
	}
	return shards
}

func TestAnySixOfNineGiveTheBlockAndTheOtherShards(t *testing.T) {
	coder := NewCoder(key, header.Segment)
	for size := range 8 {
		block := bytes.Repeat([]byte("x"), size*size*size)
		stripe := coder.Split(header, block)
		all := parseAll(t, stripe)
		for set := range uint(1 << 9) {
			var some []Shard
			for i, s := range all {
				if set>>i&1 == 1 {
					some = append(some, s, s) // a shard may be stored twice
				}
			}
			got, err := coder.Join(nil, some)
			if bits.OnesCount(set) < 6 {
				if !errors.Is(err, ErrTooFew) {
					t.Fatalf("shards %09b gave %v", set, err)
				}
				continue
			}
			rebuilt, err2 := Rebuild(some, int(set%9))
			if err != nil || err2 != nil || !bytes.Equal(got, block) || !bytes.Equal(rebuilt, stripe[set%9]) {
				t.Fatalf("shards %09b of %d bytes: %v, %v", set, len(block), err, err2)
			}
		}
	}
}

func TestABlockOpensOnlyWithItsKeyAndUnderItsOwnName(t *testing.T) {
	shards := parseAll(t, NewCoder(key, header.Segment).Split(header, []byte("text")))
	elsewhere := header.Segment
	elsewhere.Stream.Conn.Conn++
	for name, coder := range map[string]*Coder{"key": NewCoder([]byte("other"), header.Segment), "segment": NewCoder(key, elsewhere)} {
		if _, err := coder.Join(nil, shards); err == nil {
			t.Errorf("it opened with another %s", name)
		}
	}
	shards[0].Block++
	if _, err := NewCoder(key, header.Segment).Join(nil, shards); err == nil {
		t.Error("it opened as another block")
	}
}

func TestEveryFlippedBitIsNoticed(t *testing.T) {
	b := NewCoder(key, header.Segment).Split(header, []byte("some text"))[7]
	for i := range 8 * len(b) {
		b[i/8] ^= 1 << (i % 8)
		if _, _, err := Parse(b); err == nil {
			t.Fatalf("bit %d", i)
		}
		b[i/8] ^= 1 << (i % 8)
	}
}

// Streams share tags, blocks come out of order, and one byte of the file is damaged.
func TestAFileGivesBackItsShardsOrFewerButNoOthers(t *testing.T) {
	for seed := range uint64(500) {
		random := rand.New(rand.NewPCG(seed, 0))
		var writer HeaderCompressor
		var file []byte
		var written [][]byte
		for range 1 + random.IntN(100) {
			s := header
			s.Segment.Stream.Conn.Conn = []uint32{1, 1, 2, 145, 234}[random.IntN(5)]
			s.Block += []uint64{0, 1, maxDistance - 1, maxDistance, random.Uint64N(2 * maxDistance)}[random.IntN(5)]
			s.Limit += random.Uint64N(10) / 9
			s.Index, s.Padding = random.IntN(10)/9, random.IntN(6)
			s.Data = make([]byte, []int{0, 1, 20, smallData - 1, smallData}[random.IntN(5)])
			written = append(written, s.Append(nil))
			file = writer.Append(file, &s, s.Append(nil))
		}
		read := func() (found [][]byte) {
			var reader HeaderCompressor
			for at := 0; at < len(file); {
				s, size, err := reader.Parse(file[at:])
				if err == nil {
					found = append(found, RestoreHeader(nil, file[at:at+size], s))
				}
				at += max(size, 1)
			}
			return found
		}
		if !reflect.DeepEqual(read(), written) {
			t.Fatalf("seed %d: the shards changed", seed)
		}
		file[random.IntN(len(file))] ^= 1 << random.IntN(8)
		found := read()
		for _, b := range found {
			if !slices.ContainsFunc(written, func(w []byte) bool { return bytes.Equal(w, b) }) {
				t.Fatalf("seed %d: a shard was found that nobody wrote", seed)
			}
		}
	}
}

func FuzzParse(f *testing.F) {
	f.Add(NewCoder(key, header.Segment).Split(header, []byte("text"))[0])
	f.Add(EndMarks(header)[8])
	f.Add(header.Segment.Stream.Append(nil))
	f.Fuzz(func(t *testing.T, b []byte) {
		_, _ = ParseStream(b)
		if len(b) >= 5 { // past the checksum, to the rest
			b = bytes.Clone(b)
			binary.BigEndian.PutUint32(b[1:], crc32.Checksum(b[5:], castagnoli))
		}
		s, _, err := Parse(b)
		if err != nil {
			return
		}
		if again, _, err := Parse(s.Append(nil)); err != nil || !reflect.DeepEqual(s, again) {
			t.Fatalf("%+v came back as %+v, %v", s, again, err)
		}
		_, _ = NewCoder(key, s.Segment).Join(nil, []Shard{s})
		_, _ = Rebuild([]Shard{s}, 1)
	})
}
