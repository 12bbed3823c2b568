package retention

import (
	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/internal/operator/shard"
)

// An answer is spread over every segment of frames that was written while it lasted, mixed with all the other
// answers on its connection. To read a long answer from the frames, a vault would have to fetch all of the link's
// output for that time. So the writer retains a second copy of a long answer, on its own, in the stream
// shard.Copies. An opening then reads the copy and at most MaxFrameSegments segments of frames.
//
// No frame waits for a copy to be written. A frame refers to a block of the copy only after that block has been
// confirmed, so a gateway that dies at any moment leaves nothing worse than unused blocks. The frames are kept as
// well, and a reader that cannot get the copy reads the frames instead.
//
// For example, take an answer that lasts for nine segments of frames. Its pieces in segments 4 to 6 become the first
// block of its copy, which is written during segment 7. An opening of the whole answer reads segments 9, 8 and 7,
// then that block, and then segments 3, 2 and 1.
const (
	// uncopiedSegments is how many of an answer's first segments of frames are never copied.
	// Ordinary answers end within a few segments, and so cost no memory and no disk.
	uncopiedSegments = 3
	// copyEvery is how many segments of frames go into one block of the copy. The writer
	// holds that much of each long answer in memory.
	copyEvery = 3

	// MaxFrameSegments is the most segments of frames that an opening reads, provided that each block
	// of the copy was confirmed before the next segment of frames began. The last term is the segment
	// during which a block is being written.
	MaxFrameSegments = uncopiedSegments + copyEvery + 1
)

// A copyRef says that an answer's pieces up to and including one frame can be read from its copy.
// The zero value means that there is no copy yet.
type copyRef struct {
	Block   uint64 // the block of the copy that ends with that frame's piece
	Through uint64 // the frame
}

// answerCopy is the writer's state for the copy of one open answer. Writer.framesMu guards it.
type answerCopy struct {
	pending  link.Piece // the pieces that no block holds yet, joined into one
	after    uint64     // the frame of the last piece before the pending ones
	segments int        // how many segments of frames the pending pieces came from

	segment   *copySegment // the segment that the next block can continue, or nil
	confirmed copyRef      // the latest block that the vaults have confirmed
	writing   *copyBlock   // nil unless a block is waiting for the vaults
}

// copySegment is a segment of one answer's copy. Its blocks are written many seconds apart, so unlike other segments
// it keeps no compressor between them. It needs no end mark to correct its limit (see [shard.Shard]), because its one
// exchange is known from the start.
type copySegment struct {
	name      shard.Segment
	limit     uint64
	ring      *ring
	placement placement
}

// copyBlock is one block of a copy, which is stored like a frame with a single piece.
// Only the goroutine that writes it may touch piece.
type copyBlock struct {
	copyRef
	segment *copySegment
	piece   link.Piece
	from    *origin // set only for the first block of a segment
	conf    *Confirmation
}

// advanceCopy is called for an exchange's first piece in each segment of frames, except the segment in which the
// exchange began. It starts the next block of the copy if one is due. It returns the latest confirmed block, which
// is the latest that a frame may refer to.
func (w *Writer) advanceCopy(x *exchange, p *link.Piece) copyRef {
	x.segments++
	if x.segments < uncopiedSegments {
		return copyRef{}
	}
	if x.copy == nil {
		x.copy = &answerCopy{after: x.at.Block}
		return copyRef{}
	}
	c := x.copy
	c.segments++
	c.noteOutcome()
	if c.segments >= copyEvery && c.writing == nil && p.Finish == wire.Open {
		c.writing = w.nextCopyBlock(x)
		w.dueCopies = append(w.dueCopies, c.writing)
	}
	return c.confirmed
}

// noteOutcome records the outcome of the block that is being written, if it has one yet. A block that failed is not
// written again: readers get its pieces from the frames.
func (c *answerCopy) noteOutcome() {
	if c.writing == nil || c.writing.conf.Pending() {
		return
	}
	if c.writing.conf.err == nil {
		c.confirmed = c.writing.copyRef
	} else {
		c.segment = nil // a segment cannot be read beyond a missing block
	}
	c.writing = nil
}

// nextCopyBlock moves an exchange's pending pieces into a new block. The block continues the copy's current segment
// if it can, and otherwise begins a new segment, whose [origin] points back at the earlier part of the answer.
func (w *Writer) nextCopyBlock(x *exchange) *copyBlock {
	c, ring := x.copy, w.client.currentRing()
	b := &copyBlock{copyRef: copyRef{Block: c.confirmed.Block + 1, Through: x.at.Block}, piece: c.pending, conf: new(sequence).add()}
	b.piece.Exchange = x.number
	segmentFull := b.Block%shard.CopyBlocks == 0
	if s := c.segment; s == nil || segmentFull || s.ring != ring || !s.placement.usable() {
		w.copyLimit = max(w.copyLimit, x.number+1) // A limit covers the stream's earlier segments too.
		c.segment = &copySegment{name: w.segmentName(shard.Copies, w.copyStart), limit: w.copyLimit, ring: ring, placement: w.client.choosePlacement()}
		b.Block, b.from = w.copyStart, &origin{Kind: shard.Frames, Block: c.after, Copy: c.confirmed}
		w.copyStart += shard.CopyBlocks
	}
	b.segment = c.segment
	c.pending, c.after, c.segments = link.Piece{}, x.at.Block, 0
	return b
}

// writeCopies writes the blocks that the last frame started. It does so in the background,
// because thousands can come due when a segment of frames begins.
func (w *Writer) writeCopies() {
	blocks := w.dueCopies
	if len(blocks) == 0 {
		return
	}
	w.dueCopies = nil
	w.client.copyBlocks.Add(int64(len(blocks)))
	w.client.copying.Add(int64(len(blocks)))
	go func() {
		w.queueCopies(blocks)
		for _, b := range blocks {
			<-b.conf.Done()
			w.client.copying.Add(-1)
		}
	}()
}

// queueCopies compresses blocks and sends them to the vaults. It holds copyingMu, so that a connection's copies use
// one core at most.
func (w *Writer) queueCopies(blocks []*copyBlock) {
	w.copyingMu.Lock()
	defer w.copyingMu.Unlock()
	var e frameEncoder
	for _, b := range blocks {
		e.reset()
		e.add(&b.piece, b.from)
		b.piece = link.Piece{} // Free the text now, since the exchange keeps b until its next segment of frames.
		s := w.client.beginSegmentAt(b.segment.placement, b.segment.name, b.segment.limit)
		s.header.Block = b.Block
		s.frame(&e)
		s.flushBlock(b.conf)
		s.release()
	}
	w.client.Flush()
}
