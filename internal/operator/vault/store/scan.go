package store

import (
	"bytes"
	"slices"

	"github.com/tapseal/tapseal/core/overwrite"
	"github.com/tapseal/tapseal/internal/operator/shard"
)

// A last write that was cut short by a crash, or is still under way, can leave holes between its shards, which are not
// damage. They hold what the file had before. A hole before a syncMark is not in the last write. Of any other:
//
//   - In a new file it has zeros. It counts as unwritten if it is within tornEnd bytes of the file's end, and has
//     unwrittenZeros zeros in a row, which no encrypted shard has.
//   - In a reused file it has noise, which looks like damage, and which also follows the last shard. It counts as unwritten
//     if it is within tornEnd bytes of that shard. Only the index and the tally show whether shards are missing there.
const (
	tornEnd        = maxGroup + 3*overwrite.MostAhead
	unwrittenZeros = 16
)

var unwritten = make([]byte, unwrittenZeros)

// A syncMark, in a file that has a head, says that all before it had been synced when it was written. No shard begins like it.
var syncMark = []byte("\x01synced\n")

func (f *file) maskOf(content []byte) mask { return f.maskIn(bytes.NewReader(content)) }

// scan indexes every intact shard in the file's bytes, which it unmasks in place. Where no shard parses, it moves on by
// one byte.
func (f *file) scan(b []byte) *index { return f.scanEach(b, func(*shard.Shard) {}) }

// scanEach is scan, and also calls visit with each shard.
func (f *file) scanEach(b []byte, visit func(*shard.Shard)) *index {
	m, x, length := f.maskOf(b), newIndex(), int64(len(b))
	m.apply(b, 0)
	x.size = m.start()
	marked := func(at int64) bool { return m.head != nil && b[at] == syncMark[0] && bytes.HasPrefix(b[at:], syncMark) }
	var synced int64
	onDisk := func(from, to int64) []byte { return m.apply(slices.Clone(b[from:min(to, length)]), from) }
	var holes [][2]int64
	var parser shard.HeaderCompressor
	for at := m.start(); at < length; at++ {
		if marked(at) {
			if at > x.size {
				holes = append(holes, [...]int64{x.size, at})
			}
			synced, x.size = at, at+int64(len(syncMark))
			at = x.size - 1
			continue
		}
		if !shard.MayBegin(b[at]) {
			continue
		}
		s, size, err := parser.Parse(b[at:])
		if err != nil {
			continue
		}
		end := at + int64(size)
		// A checksum of 32 bits would now and then let megabytes of noise pass for a shard. So what follows must pass too.
		if m.block != nil && at > x.size && !bytes.HasPrefix(unwritten, onDisk(end, end+unwrittenZeros)) && !marked(end) {
			if _, _, err := parser.Parse(b[end:]); err != nil {
				continue
			}
		}
		if at > x.size {
			holes = append(holes, [...]int64{x.size, at})
		}
		x.add(&s, at, size)
		visit(&s)
		if len(holes) == 0 {
			x.leading++
		}
		at = end - 1
	}

	for _, hole := range holes {
		torn := f.reused && x.size-hole[0] <= tornEnd ||
			length-hole[0] <= tornEnd && bytes.Contains(onDisk(hole[0], hole[1]), unwritten)
		if !torn || hole[0] < synced {
			x.holes += hole[1] - hole[0]
		}
	}
	if m.spoilt > 0 && synced > m.start() { // The first write may have been torn.
		x.headSpoilt, x.mask = true, m
	}
	x.blank = x.shards == 0 && length > m.start()
	if tail := length - x.size; tail > tornEnd && !f.reused || f.reused && m.block == nil { // A spare's head is synced.
		x.holes += tail
	}
	if x.size < length || length <= m.start() {
		holes = append(holes, [...]int64{min(x.size, length), length})
	}
	if len(holes) > 0 {
		first := holes[0][0]
		x.gap = &gap{first, onDisk(first, first+gapSize)}
	}
	x.size = length
	return x
}
