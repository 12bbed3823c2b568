package store

import (
	"bytes"
	"slices"

	"github.com/tapseal/tapseal/core/overwrite"
	"github.com/tapseal/tapseal/internal/operator/shard"
)

// A last write that was cut short by a crash, or is still under way, can leave holes between its shards, which are not
// damage. They hold what the file had before.
//
//   - In a new file that is zeros. A hole counts as unwritten if it is within tornEnd bytes of the file's end, and has
//     unwrittenZeros zeros in a row, which no encrypted shard has.
//   - In a reused file it is noise, which looks like damage, and which also follows the last shard. A hole counts as unwritten
//     if it is within tornEnd bytes of that shard. Only the index and the tally show whether shards are missing there.
const (
	tornEnd        = maxGroup + 3*overwrite.MostAhead
	unwrittenZeros = 16
)

var unwritten = make([]byte, unwrittenZeros)

// scan indexes every intact shard in the file's bytes, which it unmasks in place. Where no shard parses, it moves on by
// one byte.
func (f *file) scan(b []byte) *index {
	f.mask.apply(b, 0)
	x, length := newIndex(), int64(len(b))
	onDisk := func(from, to int64) []byte { return f.mask.apply(slices.Clone(b[from:min(to, length)]), from) }
	var holes [][2]int64
	var parser shard.HeaderCompressor
	for at := int64(0); at < length; at++ {
		if !shard.MayBegin(b[at]) {
			continue
		}
		s, size, err := parser.Parse(b[at:])
		if err != nil {
			continue
		}
		end := at + int64(size)
		// A checksum of 32 bits would now and then let megabytes of noise pass for a shard. So what follows must pass too.
		if f.mask.block != nil && at > x.size && !bytes.HasPrefix(unwritten, onDisk(end, end+unwrittenZeros)) {
			if _, _, err := parser.Parse(b[end:]); err != nil {
				continue
			}
		}
		if at > x.size {
			holes = append(holes, [...]int64{x.size, at})
		}
		x.add(&s, at, size)
		at = end - 1
	}

	for _, hole := range holes {
		torn := f.reused && x.size-hole[0] <= tornEnd ||
			length-hole[0] <= tornEnd && bytes.Contains(onDisk(hole[0], hole[1]), unwritten)
		if !torn {
			x.holes += hole[1] - hole[0]
		}
	}
	if tail := length - x.size; tail > tornEnd && !f.reused {
		x.holes += tail
	}
	if x.size < length || length == 0 {
		holes = append(holes, [...]int64{x.size, length})
	}
	if len(holes) > 0 {
		first := holes[0][0]
		x.gap = &gap{first, onDisk(first, first+gapSize)}
	}
	x.size = length
	return x
}
