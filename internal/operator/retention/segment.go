package retention

import (
	"bytes"
	"encoding/binary"
	"sync"
	"time"

	"github.com/klauspost/compress/zstd"

	"github.com/tapseal/tapseal/internal/operator/shard"
)

const (
	// segmentSize is the uncompressed size at which a segment ends. Larger ones
	// compress no better, and an opening reads half of one on average.
	segmentSize = 1 << 20
	// segmentBlocks ends a segment of tiny blocks, each of which costs a read.
	segmentBlocks = shard.MaxBlocks / 4
	// segmentAge, or a quarter of a shorter epoch, ends a quiet connection's segment.
	// Until it ends it keeps every file that it has a shard in, with all else in them.
	segmentAge = 10 * time.Second
)

var encoders = sync.Pool{New: func() any {
	e, err := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1),
		zstd.WithWindowSize(segmentSize), zstd.WithEncoderCRC(false))
	if err != nil {
		panic(err) // only bad options fail here
	}
	return e
}}

// segment is one zstd stream, flushed at the end of each block. So even a block
// of a few bytes is compressed against all that the segment held before.
// Its methods cannot fail, because the stream is written to memory.
type segment struct {
	client  *Client
	header  shard.Shard // of the block being filled
	place   place
	coder   *shard.Coder
	encoder *zstd.Encoder
	block   bytes.Buffer // compressed
	size    int          // uncompressed, all blocks
	pending int          // uncompressed, the block being filled
	began   time.Time
	length  [binary.MaxVarintLen64]byte
}

// begin starts a segment that will hold only exchanges numbered below limit.
func (c *Client) begin(name shard.Segment, limit uint64) *segment {
	s := &segment{
		client: c, place: c.place(), began: time.Now(),
		coder: shard.NewCoder(c.self.Secrets.Retention[:], name), encoder: encoders.Get().(*zstd.Encoder),
	}
	s.header = shard.Shard{Segment: name, Block: name.Start, Limit: limit, Shape: s.place.shape}
	s.encoder.Reset(&s.block)
	return s
}

func (s *segment) write(b []byte) {
	_, _ = s.encoder.Write(b)
	s.size += len(b)
	s.pending += len(b)
}

// field writes b after its length.
func (s *segment) field(b []byte) {
	s.write(binary.AppendUvarint(s.length[:0], uint64(len(b))))
	s.write(b)
}

// divide gives what follows its own entropy tables.
func (s *segment) divide() { _ = s.encoder.Flush() }

// cut ends the block and sends it to the vaults.
func (s *segment) cut(conf *Confirmation) {
	s.divide()
	s.client.send(s.place, s.coder.Split(s.header, s.block.Bytes()), conf)
	s.block.Reset()
	s.header.Block++
	s.pending = 0
}

// over reports whether the segment should end, given a size that it should reach
// first if it can.
func (s *segment) over(least int) bool {
	maxAge := min(segmentAge, s.client.self.Accord().Policy.Epoch.Duration/4)
	return s.header.Block-s.header.Segment.Start >= segmentBlocks || !s.place.usable() ||
		s.size >= least && (s.size >= segmentSize || time.Since(s.began) > maxAge)
}

// end follows the last cut. It tells the vaults the segment's exact limit, so
// that they need not wait for the lane to reach the cautious one that begin promised.
func (s *segment) end(limit uint64) {
	mark := s.header
	mark.Block, mark.Limit = mark.Block-1, min(limit, mark.Limit)
	s.client.send(s.place, shard.EndMarks(mark), nil)
	s.release()
}

func (s *segment) release() {
	s.encoder.Reset(nil)
	encoders.Put(s.encoder)
}
