package retention

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"sync"
	"time"

	"github.com/tapseal/tapseal/internal/operator/shard"
	"github.com/tapseal/tapseal/internal/operator/squeeze"
)

// This file writes one segment: a run of blocks that are compressed together and sent to the same vaults. It also has
// the rules for when a segment ends. writer.go decides what goes into the blocks.

const (
	// segmentSize is the uncompressed size at which a segment ends. Larger segments compress no better, and they make
	// openings dearer, since a block can be read only with the earlier blocks of its segment.
	segmentSize = 1 << 20
	// segmentBlocks is the number of blocks at which a segment ends. However small, each block costs a vault a
	// read.
	segmentBlocks = shard.MaxBlocks / 4
	// segmentAge, or a quarter of an epoch if that is shorter, is the age at which a quiet connection's segment
	// ends. A vault prunes whole files, and cannot prune any file that holds a shard of an unfinished segment.
	segmentAge = 10 * time.Second
)

// segmentState is what a writer needs to decide when a segment should end.
type segmentState struct {
	placement placement
	began     time.Time
	breaks    uint64 // Client.breaks, when it began
	limit     uint64 // promised to be above every exchange number in the segment
	size      int    // uncompressed
	blocks    int
	storing   int    // how many of its vaults were, when it began
	hedge     *hedge // nil for the kinds that have no twins
}

// stateAt returns that of a segment which begins now.
func (c *Client) stateAt(p placement) segmentState {
	return segmentState{placement: p, began: time.Now(), breaks: c.breaks.Load(), storing: count(p.vaults, nearlyFull)}
}

// shouldEnd reports whether the segment should end. Its size, its age and a twin are no reason to end it until it has
// at least minSize bytes.
func (e *segmentState) shouldEnd(c *Client, minSize int) bool {
	maxAge := min(segmentAge, c.self.Policy().Epoch.Duration/4)
	writtenTwice := e.hedge != nil && e.hedge.hasTwin.Load()
	r := c.currentRing() // A placement is unusable as soon as the gateway knows that too many of its vaults are retired.
	if e.blocks >= segmentBlocks || !e.placement.usable() || e.placement.recorded.Ring != r.number {
		return true
	}
	suits, has := r.coded(e.placement).shape.Data, e.placement.shape.Data
	if suits < has || suits > has && count(e.placement.vaults, nearlyFull) > e.storing {
		return true // One of its vaults has gone or come back, so later blocks get another code.
	}
	if e.placement.shaken(e.breaks) { // Its earlier blocks may be lost, and no later one could be read without them.
		return true
	}
	return e.size >= minSize && (writtenTwice || e.full() || time.Since(e.began) > maxAge)
}

// leastFrames returns the size below which a segment of frames goes on, if so many exchanges are open. Transcripts do not
// compress, and a quiet link has overhead enough. So it is doubled while the segment is neither large nor old.
func (e *segmentState) leastFrames(open int) int {
	if time.Since(e.began) > 2*segmentAge {
		return sizePerExchange * open
	}
	return max(sizePerExchange*open, min(2*sizePerExchange*open, segmentSize))
}

func (e *segmentState) full() bool { return e.size >= segmentSize }

// A segment is a segment that is being written. It is one compressed stream, flushed at the end of each block, so even a
// block of a few bytes is compressed against everything earlier in the segment. Its methods cannot fail, because
// the encoder writes to memory. It is not safe for concurrent use.
type segment struct {
	segmentState
	client  *Client
	header  shard.Shard   // of the block being filled
	last    *Confirmation // of the latest block, which succeeds only if the earlier ones did
	coder   *shard.Coder
	encoder compressor
	pool    *sync.Pool    // where the encoder is returned to
	block   *bytes.Buffer // the compressed bytes of the block being filled
	sources []byte        // of a recipe, encoded
	length  [binary.MaxVarintLen64]byte
}

var blockBuffers = sync.Pool{New: func() any { return new(bytes.Buffer) }}

// A limitChooser chooses the limit of each new segment of a stream. The limit is a promise that every exchange in the
// segment will have a lower number, and tells the vaults when they may prune it (see [shard.Shard]).
//
// A limit that is too low only ends its segment early. A limit that is too high is normally corrected by the end
// mark. It matters only if the gateway dies and no other gateway then sends the exact limit with [Writer.ConnClosed]:
// the segment and its files then stay until the lane's exchange numbers reach the limit.
type limitChooser struct {
	bound uint64 // the argument of the last call of next
}

// next returns the limit for a new segment, given a bound that is above every exchange number so far. It leaves
// room for several times as many exchanges as arrived during the previous segment.
func (l *limitChooser) next(bound uint64) uint64 {
	const least, growth = 1024, 4
	used := bound - cmp.Or(l.bound, bound)
	l.bound = bound
	return bound + max(least, growth*used)
}

// beginSegmentAt starts a segment that will hold only exchanges numbered below limit.
func (c *Client) beginSegmentAt(p placement, name shard.Segment, limit uint64) *segment {
	p.large = name.Stream.Kind.Large()
	s := &segment{
		segmentState: c.stateAt(p),
		client:       c, coder: shard.NewCoder(c.self.Secrets.Retention[:], name), pool: c.encodersFor(name.Stream.Kind),
	}
	s.limit = limit
	apart := name.Stream.Kind == shard.Copies || name.Stream.Kind == shard.Shared
	s.encoder, s.block = s.pool.Get().(compressor), blockBuffers.Get().(*bytes.Buffer)
	s.header = shard.Shard{Segment: name, Block: name.Start, Limit: limit, Shape: s.placement.shape, Placement: s.placement.recorded}
	if r := c.ring.Load(); hasTwins(len(r.vaults), r.codes) && !apart {
		s.hedge = c.newHedge(s.header, p)
	}
	s.encoder.Reset(s.block)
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

// frame writes a frame's columns. Each is a kind of data of its own.
func (s *segment) frame(f *frameEncoder) {
	fast, isFast := s.encoder.(*squeeze.Encoder)
	for i, column := range f.columns {
		if !isFast {
			s.field(column)
			continue
		}
		length := binary.AppendUvarint(s.length[:0], uint64(len(column)))
		fast.Kind, s.size = headsColumn, s.size+len(length)+len(column)
		fast.WriteBytes(length)
		fast.Kind = i
		switch i {
		case textColumn:
			_, _ = fast.Write(column)
		case hashesColumn:
			done := 0
			for _, t := range f.transcripts {
				_, _ = fast.Write(column[done:t.from])
				fast.WriteBytes(column[t.from:t.to])
				done = t.to
			}
			_, _ = fast.Write(column[done:])
		default:
			fast.WriteBytes(column)
		}
	}
}

// flushEncoder ends the encoder's current block, so that the following bytes get entropy tables of their own.
func (s *segment) flushEncoder() { _ = s.encoder.Flush() }

// flushBlock ends the current block and queues its shards for the vaults. conf is resolved with the outcome.
// It returns the stripe, unless the segment is hedged.
func (s *segment) flushBlock(conf *Confirmation) (queued *stripe) {
	s.flushEncoder()
	shards := s.coder.Split(s.header, s.block.Bytes())
	if s.hedge != nil {
		s.hedge.write(s.block.Bytes(), shards, conf)
	} else {
		conf.extent.Header = s.header
		queued = s.client.queueRecipe(s.placement, shards, s.sources, conf)
	}
	s.last = conf
	s.block.Reset()
	s.header.Block++
	s.blocks++
	return queued
}

// end ends a segment whose last block has been flushed. It sends the vaults an end mark with the exact limit, so
// that they can prune the segment without waiting for the lane to reach the generous limit that was promised.
//
// The end mark is also the vaults' proof that the whole segment was confirmed. Repair uses it to tell lost data from
// a write that never reached a quorum, so the mark is sent only after the confirmation. If the write fails, the
// gateway drops the connection, and [Writer.ConnClosed], called on another connection, gives the vaults the limit
// instead.
func (s *segment) end(limit uint64) {
	mark := s.header
	mark.Block, mark.Limit = mark.Block-1, min(limit, mark.Limit)
	defer s.release()
	if s.hedge != nil {
		s.hedge.end(mark.Limit)
		return
	}
	client, placement, last := s.client, s.placement, s.last
	go func() {
		if last.Wait(client.ctx) == nil {
			client.queue(placement, shard.EndMarks(mark), nil)
		}
	}()
}

// release returns the encoder to its pool. The segment cannot be written afterwards.
func (s *segment) release() {
	s.encoder.Reset(nil)
	s.pool.Put(s.encoder)
	s.block.Reset()
	blockBuffers.Put(s.block)
}
