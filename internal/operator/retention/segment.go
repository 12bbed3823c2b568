package retention

import (
	"bytes"
	"cmp"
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

// A quiet gateway has time to compress harder, and needs to: its small blocks have more overhead.
var fastEncoders, thoroughEncoders = encoders(zstd.SpeedFastest), encoders(zstd.SpeedDefault)

// quietRate is the bytes of text a second below which a gateway is quiet: about 700 requests.
const quietRate = 4 << 20

func encoders(level zstd.EncoderLevel) *sync.Pool {
	return &sync.Pool{New: func() any {
		e, err := zstd.NewWriter(nil, zstd.WithEncoderLevel(level), zstd.WithEncoderConcurrency(1),
			zstd.WithWindowSize(segmentSize), zstd.WithEncoderCRC(false), zstd.WithAllLitEntropyCompression(true))
		if err != nil {
			panic(err) // only bad options fail here
		}
		return e
	}}
}

// segmentState is what decides when a segment ends.
type segmentState struct {
	placement placement
	began     time.Time
	limit     uint64 // above every exchange number in it
	size      int    // uncompressed
	blocks    int
}

// shouldEnd reports whether the segment should end, given a size that it should reach
// first if it can.
func (e *segmentState) shouldEnd(c *Client, least int) bool {
	maxAge := min(segmentAge, c.self.Accord().Policy.Epoch.Duration/4)
	return e.blocks >= segmentBlocks || !e.placement.usable() ||
		e.size >= least && (e.full() || time.Since(e.began) > maxAge)
}

// full reports whether the segment has grown large enough. A busy connection's end sooner: their
// blocks are large enough to compress well anyway, and they are the ones that most samples fall in.
func (e *segmentState) full() bool {
	return e.size >= segmentSize || e.size >= segmentSize/4 && time.Since(e.began) < tick
}

// segment is one zstd stream, flushed at the end of each block. So even a block
// of a few bytes is compressed against all that the segment held before.
// Its methods cannot fail, because the stream is written to memory.
type segment struct {
	segmentState
	client  *Client
	header  shard.Shard   // of the block being filled
	last    *Confirmation // of the latest block, which succeeds only if the earlier ones did
	coder   *shard.Coder
	encoder *zstd.Encoder
	pool    *sync.Pool   // of the encoder
	block   bytes.Buffer // compressed
	encoded []byte       // scratch
	length  [binary.MaxVarintLen64]byte
}

// limitChooser chooses the limits that a track's segments promise. One that is too low only
// ends its segment early. One that is too high matters if the gateway dies and the tap's
// word of that is lost: the segment and its files then stay until the lane's numbers get that far.
type limitChooser struct{ bound uint64 } // when the last segment began

// next returns a limit, given one above every exchange number so far.
func (l *limitChooser) next(bound uint64) uint64 {
	const least, growth = 1024, 4
	used := bound - cmp.Or(l.bound, bound)
	l.bound = bound
	return bound + max(least, growth*used)
}

// beginSegment starts a segment that will hold only exchanges numbered below limit.
func (c *Client) beginSegment(name shard.Segment, limit uint64) *segment {
	return c.beginSegmentAt(c.choosePlacement(), name, limit)
}

// beginSegmentAt is begin for a segment whose place has been chosen already.
func (c *Client) beginSegmentAt(p placement, name shard.Segment, limit uint64) *segment {
	s := &segment{
		segmentState: segmentState{placement: p, began: time.Now(), limit: limit},
		client:       c, coder: shard.NewCoder(c.self.Secrets.Retention[:], name), pool: thoroughEncoders,
	}
	if c.busy.Load() || name.Stream.Kind == shard.Bulk {
		s.pool = fastEncoders
	}
	s.encoder = s.pool.Get().(*zstd.Encoder)
	s.header = shard.Shard{Segment: name, Block: name.Start, Limit: limit, Shape: s.placement.shape, Placement: s.placement.recorded}
	s.encoder.Reset(&s.block)
	return s
}

func (s *segment) write(b []byte) {
	_, _ = s.encoder.Write(b)
	s.size += len(b)
}

// field writes b after its length.
func (s *segment) field(b []byte) {
	s.write(binary.AppendUvarint(s.length[:0], uint64(len(b))))
	s.write(b)
}

// frame writes a frame's columns.
func (s *segment) frame(f *columns) {
	for i, column := range f {
		if len(column) >= ownTablesSize && i > 0 {
			s.flushEncoder()
		}
		s.field(column)
	}
}

// flushEncoder gives what follows its own entropy tables.
func (s *segment) flushEncoder() { _ = s.encoder.Flush() }

// flushBlock ends the block and queues it for the vaults.
func (s *segment) flushBlock(conf *Confirmation) {
	s.flushEncoder()
	s.client.queue(s.placement, s.coder.Split(s.header, s.block.Bytes()), conf)
	s.last = conf
	s.block.Reset()
	s.header.Block++
	s.blocks++
}

// end follows the last cut. It tells the vaults the segment's exact limit, so
// that they need not wait for the lane to reach the cautious one that begin promised.
//
// The end mark is also the vaults' proof that the segment was confirmed, by which they tell lost data from
// the torn end of a failed write. So it is sent only after the confirmation. After a failure the gateway
// drops the connection, and [Writer.Ended] gives the vaults the limit.
func (s *segment) end(limit uint64) {
	mark := s.header
	mark.Block, mark.Limit = mark.Block-1, min(limit, mark.Limit)
	client, place, last := s.client, s.placement, s.last
	go func() {
		if last.Wait(client.ctx) == nil {
			client.queue(place, shard.EndMarks(mark), nil)
		}
	}()
	s.release()
}

func (s *segment) release() {
	s.encoder.Reset(nil)
	s.pool.Put(s.encoder)
}
