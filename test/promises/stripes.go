//go:build linux

package promises

import (
	"crypto/aes"
	"crypto/cipher"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"hash/crc32"
	"maps"
	"math/bits"
	"os"
	"path/filepath"
	"regexp"

	"github.com/tapseal/tapseal/test/promises/verify"
)

// This file reads the vaults' shard files with a parser of its own, so that
// no check of the stored data depends on what a vault says about itself.

const (
	vaults    = 9 // which is also the number of shards in a stripe
	confirmed = 7 // the number of shards that a gateway waits for
)

// A stream is one of the series of blocks that a gateway's connection retains.
type stream struct {
	lane verify.Lane
	conn uint64
	kind byte
}

type segment struct {
	stream
	start uint64
}

type stripe struct {
	segment
	block uint64
}

// holders has, for each vault, one bit for each index of a stripe that the vault holds.
type holders [vaults]uint16

// distinct returns how many different shards of the stripe exist.
func (h holders) distinct() int {
	var all uint16
	for _, indexes := range h {
		all |= indexes
	}
	return bits.OnesCount16(all)
}

// whole reports whether every vault holds exactly one shard, and no two hold the same.
func (h holders) whole() bool {
	for _, indexes := range h {
		if bits.OnesCount16(indexes) != 1 {
			return false
		}
	}
	return h.distinct() == vaults
}

// An inventory is what the vaults' files held at one time.
type inventory map[stripe]holders

// A census follows the stripes that are written after it begins, for as long as a draw can need them.
// No draw may be made meanwhile, or vaults could prune a stripe before the history shows that they may.
type census struct {
	*run
	earlier inventory
	limits  map[segment]uint64 // every exchange of a segment, and of its stream's earlier ones, is numbered below this
}

func (r *run) newCensus() *census {
	c := &census{run: r, limits: map[segment]uint64{}}
	c.earlier = c.take()
	return c
}

// take reads every vault's files, and returns the stripes that are new since the census began.
func (c *census) take() inventory {
	found := inventory{}
	for i, n := range c.rig.Role("vault") {
		filepath.WalkDir(n.Data, func(path string, _ os.DirEntry, _ error) error {
			if filepath.Ext(path) != ".shards" {
				return nil
			}
			data, _ := os.ReadFile(path)
			for _, s := range scanShards(unmask(filepath.Base(path), data)) {
				if limit, known := c.limits[s.segment]; !known || s.limit < limit {
					c.limits[s.segment] = s.limit
				}
				if _, old := c.earlier[s.stripe]; !old && len(s.data) > 0 {
					h := found[s.stripe]
					h[i] |= 1 << s.index
					found[s.stripe] = h
				}
			}
			return nil
		})
	}
	return found
}

var maskKey = regexp.MustCompile(`^\d+-([0-9a-f]{32})`)

// unmask undoes, in place, the AES-CTR mask of a file whose name has a key.
func unmask(name string, data []byte) []byte {
	if match := maskKey.FindStringSubmatch(name); match != nil {
		key, _ := hex.DecodeString(match[1])
		block, _ := aes.NewCipher(key)
		cipher.NewCTR(block, make([]byte, aes.BlockSize)).XORKeyStream(data, data)
	}
	return data
}

// confirmed returns the stripes that now have enough shards to have been confirmed.
func (c *census) confirmed() inventory {
	found := c.take()
	maps.DeleteFunc(found, func(_ stripe, h holders) bool { return h.distinct() < confirmed })
	return found
}

// check returns an error unless ok is true of what the vaults now hold of each wanted stripe that a draw may still need.
func (c *census) check(wanted inventory, ok func(holders) bool) error {
	now := c.take()
	needless := map[stream]uint64{} // segments that start below this are not needed
	for s, limit := range c.limits {
		if limit <= c.history.oldestNeeded(s.lane) {
			needless[s.stream] = max(needless[s.stream], s.start+1)
		}
	}
	var needed, wrong int
	var example string
	for s, was := range wanted {
		if s.start < needless[s.stream] {
			continue
		}
		needed++
		if !ok(now[s]) {
			wrong++
			example = fmt.Sprintf("%+v, whose indexes by vault are %x, and were %x", s, now[s], was)
		}
	}
	c.count("stripes checked in the vaults' files", needed)
	if needed == 0 {
		return errors.New("the vaults' files show no stripe to check, so their format may have changed")
	}
	return unless(wrong == 0, "%d of %d stripes lack shards, such as %s", wrong, needed, example)
}

// A shard with no data marks the end of its segment.
type shard struct {
	stripe
	limit, ring, first    uint64
	born, needs           uint64 // only of the kind sharedKind
	shape, index, padding byte
	data                  []byte
}

const (
	fullShard  = 0xA2
	shortShard = 0xB0 // plus the padding; it reuses the header of an earlier shard in its file
	smallData  = 1 << 10
	sharedKind = 8
)

// scanShards returns the shards in a file that match their checksums.
func scanShards(file []byte) (shards []shard) {
	var headers [256]shard
	for len(file) > 5 {
		if file[0] != fullShard && file[0]&0xF0 != shortShard {
			file = file[1:]
			continue
		}
		var s shard
		in := fields{rest: file[5:]}
		if file[0] == fullShard {
			s.lane.Tap, s.lane.Number, s.conn, s.kind = string(in.bytes()), in.number(), in.number(), in.byte()
			s.start = in.number()
			s.block, s.limit, s.ring, s.first = s.start+in.number(), in.number(), in.number(), in.number()
			if s.kind == sharedKind {
				s.born, s.needs = in.number(), in.number()
			}
			s.shape = in.byte()
			both := in.byte()
			s.index, s.padding = both>>4, both&15
		} else {
			s = headers[in.byte()]
			s.block, s.padding = s.block+uint64(in.byte()), file[0]&15
		}
		s.data = in.bytes()
		if s.checksum() != binary.BigEndian.Uint32(file[1:]) {
			file = file[1:]
			continue
		}
		if file[0] == fullShard && 0 < len(s.data) && len(s.data) < smallData {
			headers[s.tag()] = s
		}
		shards, file = append(shards, s), in.rest
	}
	return shards
}

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// checksum is that of the shard's full encoding.
func (s shard) checksum() uint32 {
	numbers := func(b []byte, values ...uint64) []byte {
		for _, v := range values {
			b = binary.AppendUvarint(b, v)
		}
		return b
	}
	b := append(numbers(nil, uint64(len(s.lane.Tap))), s.lane.Tap...)
	b = append(numbers(b, s.lane.Number, s.conn), s.kind)
	b = numbers(b, s.start, s.block-s.start, s.limit, s.ring, s.first)
	if s.kind == sharedKind {
		b = numbers(b, s.born, s.needs)
	}
	b = append(b, s.shape, s.index<<4|s.padding)
	return crc32.Update(crc32.Checksum(numbers(b, uint64(len(s.data))), castagnoli), castagnoli, s.data)
}

// tag is the name by which a short shard refers to this one's header.
func (s shard) tag() byte {
	h := uint64(s.kind)
	for _, c := range []byte(s.lane.Tap) {
		h = h*131 + uint64(c)
	}
	return byte(((h*131+s.lane.Number)*131 + s.conn) * 0x9E3779B97F4A7C15 >> 56)
}

// fields reads a shard's encoding. It gives zeros where that is malformed, and the checksum then fails.
type fields struct{ rest []byte }

func (f *fields) number() uint64 {
	v, n := binary.Uvarint(f.rest)
	f.rest = f.rest[max(n, 0):]
	return v
}

func (f *fields) take(n uint64) []byte {
	if n > uint64(len(f.rest)) {
		return nil
	}
	taken := f.rest[:n]
	f.rest = f.rest[n:]
	return taken
}

func (f *fields) bytes() []byte { return f.take(f.number()) }

func (f *fields) byte() byte {
	if b := f.take(1); b != nil {
		return b[0]
	}
	return 0
}
