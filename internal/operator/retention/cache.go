package retention

import (
	"slices"
	"sync"
	"sync/atomic"

	"github.com/klauspost/compress/zstd"

	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/internal/operator/shard"
	"github.com/tapseal/tapseal/internal/operator/squeeze"
)

// A Cache holds what openings have lately read. In a short epoch nearly every segment of a connection is needed by
// several samples, so with a cache in common they fetch and decompress it once. It holds plaintext, and should be
// cleared when there is nothing more to open. The zero value is ready to use, and it is safe for concurrent use.
type Cache struct {
	sources atomic.Pointer[[]string] // the vaults that supplied the last segment; see Search
	rings   shard.RingsCache

	mu       sync.Mutex
	segments []*decodedSegment // the most recently used last
	size     int               // of all the segments

	decoding sync.Mutex    // guards the fields below
	decoder  *zstd.Decoder // made at its first use
	scratch  []byte
}

// These bound a cache. An answer at a real model's pace is spread over about three segments of frames, and on the
// busiest links each of those has 9 MB.
const (
	maxCachedBytes    = 40 << 20
	maxCachedSegments = 512
)

// A decodedSegment is the plaintext of a segment's blocks from first through last. Depending on the stream's kind,
// it has either frames or requests. It never changes.
type decodedSegment struct {
	stream      shard.Stream
	first, last uint64
	size        int // of its plaintext
	frames      []columns
	requests    []link.Exchange
	answer      link.Piece // only in a renewal: the answer to its one request, so far
}

// Clear empties the cache.
func (c *Cache) Clear() {
	c.mu.Lock()
	c.segments, c.size = nil, 0
	c.mu.Unlock()
	c.decoding.Lock()
	c.decoder, c.scratch = nil, nil
	c.decoding.Unlock()
}

// Size returns how many bytes of plaintext the cached segments have.
func (c *Cache) Size() int {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.size
}

// find returns the cached segment that has a block, or nil.
func (c *Cache) find(stream shard.Stream, block uint64) *decodedSegment {
	c.mu.Lock()
	defer c.mu.Unlock()
	for i, s := range slices.Backward(c.segments) {
		if s.first <= block && block <= s.last && s.stream == stream {
			c.segments = append(slices.Delete(c.segments, i, i+1), s)
			return s
		}
	}
	return nil
}

// add caches a segment, and evicts the least recently used ones that no longer fit.
func (c *Cache) add(s *decodedSegment) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.segments, c.size = append(c.segments, s), c.size+s.size
	for len(c.segments) > maxCachedSegments || c.size > maxCachedBytes {
		c.size -= c.segments[0].size
		c.segments = slices.Delete(c.segments, 0, 1)
	}
}

// lastBlock is an empty zstd block that ends a zstd stream. The writer never ends a segment's zstd stream, because
// a segment can be read up to any block. The reader appends lastBlock wherever it stops.
var lastBlock = []byte{1, 0, 0}

// largestScratch is the size above which plaintext stays where it was decompressed, since a copy would cost more memory than it saves.
const largestScratch = 12 << 20

// decompress returns the plaintext of a segment's blocks, in little more memory than it needs. It works on one segment at a
// time, so that a vault's openings take only one of its threads for their longest step.
func (c *Cache) decompress(compressed []byte) (plain []byte, err error) {
	c.decoding.Lock()
	defer c.decoding.Unlock()
	c.scratch = slices.Grow(c.scratch[:0], min(3*len(compressed), 3*len(compressed)/2+largestScratch))
	if isZstd(compressed) {
		if c.decoder == nil {
			c.decoder = must(zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxWindow(segmentSize)))
		}
		c.scratch, err = c.decoder.DecodeAll(append(compressed, lastBlock...), c.scratch)
	} else if squeeze.Begins(compressed) {
		c.scratch, err = squeeze.Decode(c.scratch, compressed)
	} else {
		c.scratch, err = inflate(c.scratch, compressed)
	}
	if err != nil {
		return nil, errMalformed
	}
	if len(c.scratch) > largestScratch {
		plain, c.scratch = c.scratch, nil
		return plain, nil
	}
	return slices.Clone(c.scratch), nil
}
