package retention

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tapseal/tapseal/core/canon"
	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/node"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/internal/operator/shard"
)

// This file turns a sample into its opening. The sample's record names a frame. The reader fetches that frame's
// segment, takes the exchange's pieces from it, and follows the [origin] of the earliest one back to an earlier
// segment. It repeats that until it reaches the request.
//
// For a sample by byte, the record holds only the frame's Merkle root. So the opening also needs the frame's leaves,
// one for each piece, which the reader computes again.

// An Opener reads sampled exchanges from the vaults. The zero value is ready to use. It is not safe for concurrent
// use.
type Opener struct {
	// Timeout, if set, limits the time to fetch one segment. There is deliberately no limit on a whole opening:
	// starting over would lose the work done so far, and on an overloaded machine no long opening would ever
	// finish.
	Timeout time.Duration
	// Cost adds up what is fetched from the vaults, until the caller resets it.
	Cost Cost
	// Cache may be shared with other openers. If it is nil, the opener makes one of its own.
	Cache *Cache
}

// A Cost counts what openings have fetched from the vaults.
type Cost struct {
	Segments, Bytes [shard.Shared + 1]int // by kind of stream; the bytes are counted before decompression
	Failed          int                   // segments that could not be fetched
}

// TotalBytes returns the bytes of all kinds together.
func (c Cost) TotalBytes() (total int) {
	for _, n := range c.Bytes {
		total += n
	}
	return total
}

// Open returns the opening of a sample, given the record that holds the sample. The opening has been verified
// against the record.
//
// Open reads a few segments of frames, the request and, if the answer was long, the answer's copy. For a sample by byte it
// reads at most [MaxRequestSegments] segments of other requests. So its cost depends neither on how much else is retained, nor on
// how long the answer lasted, nor on what shares its frame.
func (op *Opener) Open(ctx context.Context, self *node.Self, sample wire.Sample, record *wire.Record) (*link.Opening, error) {
	r := op.reader(ctx, self, sample, record)
	frames, err := r.framesOf(record)
	if err != nil {
		return nil, err
	}
	unmasked, _ := Unmask(self.Secrets, *record)
	o, number := new(link.Opening), unmasked.Number
	if sample.By == wire.ByByte { // The frame's leaves say which exchange the sample falls in.
		var sampled position
		o.Leaves, sampled, err = r.leaves(frames, sample, record)
		if err != nil {
			return nil, err
		}
		number = sampled.exchange
	}
	if err := r.readExchange(o, number, unmasked.Frame); err != nil {
		return nil, err
	}
	if !o.Opens(r.self.Accord(), sample, record) {
		return nil, errNotRecorded
	}
	return o, nil
}

// ReadFrame returns nil if a frame can be read from the vaults.
func (op *Opener) ReadFrame(ctx context.Context, self *node.Self, lane wire.LaneID, record *wire.Record) error {
	_, err := op.reader(ctx, self, wire.Sample{Lane: lane}, record).framesOf(record)
	return err
}

var errNotRecorded = errors.New("what was retained is not what the tap recorded")

// A reader reads one connection's streams during one call of an Opener.
type reader struct {
	*Opener
	ctx  context.Context
	self *node.Self
	conn link.ConnID
}

// reader returns the reader of a sample's connection.
func (op *Opener) reader(ctx context.Context, self *node.Self, sample wire.Sample, record *wire.Record) *reader {
	if op.Cache == nil {
		op.Cache = new(Cache)
	}
	return &reader{op, ctx, self, link.ConnID{Lane: sample.Lane, Conn: record.Conn}}
}

// limit applies the timeout, if there is one.
func (op *Opener) limit(ctx context.Context) (context.Context, context.CancelFunc) {
	if op.Timeout > 0 {
		return context.WithTimeout(ctx, op.Timeout)
	}
	return ctx, func() {}
}

// read fetches and decompresses the segment that holds a block, from its start through at least that block.
func (r *reader) read(stream shard.Stream, block uint64) (blockRun, error) {
	ctx, cancel := r.limit(r.ctx)
	defer cancel()
	run := r.fetch(ctx, stream, block)
	if errors.Is(run.err, shard.ErrTooFew) {
		r.Cost.Failed++
		return run, cmp.Or(ctx.Err(), fmt.Errorf("lane %s, connection %d: %w", r.conn.Lane, r.conn.Conn, run.err))
	} else if run.err != nil {
		return run, run.err
	}
	r.Cost.Segments[stream.Kind]++
	r.Cost.Bytes[stream.Kind] += len(run.data)
	run.data, run.err = r.Cache.decompress(run.data)
	return run, run.err
}

// segment returns the segment that holds a block, at least through that block, from the cache or from the vaults.
func (r *reader) segment(kind shard.Kind, block uint64) (s *decodedSegment, err error) {
	if s := r.Cache.find(shard.Stream{Conn: r.conn, Kind: kind}, block); s != nil {
		return s, nil
	}
	if kind == shard.Bulk {
		s, err = r.large(block)
	} else {
		s, err = r.decode(kind, block)
	}
	if err == nil {
		r.Cache.add(s)
	}
	return s, err
}

// decode is like segment, but leaves out the cache and recipes.
func (r *reader) decode(kind shard.Kind, block uint64) (*decodedSegment, error) {
	stream := shard.Stream{Conn: r.conn, Kind: kind}
	run, err := r.read(stream, block)
	if err != nil {
		return nil, err
	}
	s := &decodedSegment{stream: stream, first: run.start, last: run.last, size: len(run.data)}
	if kind == shard.Frames || kind == shard.Copies {
		if s.frames, err = splitFrames(run.data); err != nil || uint64(len(s.frames)) != run.last-run.start+1 {
			return nil, errMalformed
		}
	} else if kind == shard.Bulk {
		if err := s.decodeBulk(run.data); err != nil {
			return nil, err
		}
	} else if s.requests, err = splitRequests(run.data); err != nil {
		return nil, err
	}
	return s, nil
}

// framesOf is like frames, through the one that a record names.
func (r *reader) framesOf(record *wire.Record) ([]columns, error) {
	unmasked, ok := Unmask(r.self.Secrets, *record)
	if !ok {
		return nil, errors.New("no retention key of this node's fits the record: give it the key that its gateway had")
	}
	return r.frames(unmasked.Frame)
}

// frames returns the frames of a segment, from its first through the given one.
func (r *reader) frames(last uint64) ([]columns, error) { return r.blocks(shard.Frames, last) }

// blocks is like frames, but can also read the blocks of a copy, which have the same columns.
func (r *reader) blocks(kind shard.Kind, last uint64) ([]columns, error) {
	s, err := r.segment(kind, last)
	if err != nil {
		return nil, err
	}
	return s.frames[:last-s.first+1], nil
}

// request returns an exchange's request, and the beginning of its answer if that was retained with it (see renew.go).
func (r *reader) request(number uint64, at origin) (*link.Exchange, *link.Piece, error) {
	s, err := r.segment(at.Kind, at.Block)
	if err != nil {
		return nil, nil, err
	}
	for i := range s.requests {
		if s.requests[i].Number == number {
			return &s.requests[i], &s.answer, nil
		}
	}
	return nil, nil, errNotRecorded
}

// decodeBulk decodes a segment with one request. In a renewal, a frame with the answer so far may follow it.
func (s *decodedSegment) decodeBulk(b []byte) error {
	c := shard.Cursor{Rest: b}
	s.requests = make([]link.Exchange, 1)
	if canon.Decode(c.Field(), s.requests[0].Code) != nil {
		return errMalformed
	}
	frames, err := splitFrames(c.Rest)
	if err != nil {
		return err
	}
	parts, err := collect(frames, []uint64{s.requests[0].Number})
	if err == nil {
		s.answer = parts[0].pieces
	}
	return err
}

// splitRequests decodes a segment of requests, each of which follows its length.
func splitRequests(b []byte) ([]link.Exchange, error) {
	var requests []link.Exchange
	for c := (shard.Cursor{Rest: b}); len(c.Rest) > 0; {
		var x link.Exchange
		if canon.Decode(c.Field(), x.Code) != nil {
			return nil, errMalformed
		}
		requests = append(requests, x)
	}
	return requests, nil
}

// A part is what one segment holds of one exchange's answer, from its latest origin on.
type part struct {
	from   origin
	pieces link.Piece // joined into one
	found  bool       // a piece with an origin has been added, so from is valid
}

// collect returns the part of each of some exchanges in a run of frames.
func collect(frames []columns, exchanges []uint64) ([]part, error) {
	var wanted filter
	parts, partOf := make([]part, len(exchanges)), make(map[uint64]*part, len(exchanges))
	for i, number := range exchanges {
		wanted.add(number)
		parts[i].pieces.Exchange, partOf[number] = number, &parts[i]
	}
	add := func(piece *link.Piece, from *origin) {
		p := partOf[piece.Exchange]
		if p == nil {
			return
		}
		if from != nil { // If it is not the first, it names a renewal, which has the earlier pieces too.
			*p = part{from: *from, pieces: link.Piece{Exchange: piece.Exchange}, found: true}
		}
		p.pieces.Extend(piece)
	}
	for i := range frames {
		if err := frames[i].each(&wanted, add); err != nil {
			return nil, err
		}
	}
	return parts, nil
}

// part returns an exchange's pieces in the segment that holds a block of frames or of a copy, through that block.
func (r *reader) part(number uint64, kind shard.Kind, last uint64) (*part, error) {
	frames, err := r.blocks(kind, last)
	if err != nil {
		return nil, err
	}
	parts, err := collect(frames, []uint64{number})
	if err != nil {
		return nil, err
	}
	p := &parts[0]
	if !p.found {
		return nil, errNotRecorded
	}
	p.from.Transcript = nil // It points into the segment, and would keep all of that in memory.
	return p, nil
}

// parts returns an exchange's answer up to a frame, with the latest part first. It goes back one segment of frames at
// a time, and skips the segments that the answer's second copy covers, by reading the copy instead (see copies.go).
func (r *reader) parts(number, frame uint64) ([]*part, error) {
	var parts []*part
	var next copyRef  // the latest block of the copy that has been referred to and not yet read
	var copyErr error // why a part of the copy could not be read
	for {
		var p *part
		var err error
		if next.Through == frame && next != (copyRef{}) {
			p, err = r.part(number, shard.Copies, next.Block)
			next = copyRef{}
			if err != nil {
				copyErr = bothFailed(copyErr, err)
			}
		}
		if p == nil { // No copy ends here, or it could not be read. The frames have the same pieces.
			p, err = r.part(number, shard.Frames, frame)
		}
		if err != nil {
			return nil, bothFailed(copyErr, err)
		}
		parts = append(parts, p)
		if p.from.Kind != shard.Frames {
			return parts, nil
		}
		if p.from.Block >= frame {
			return nil, errMalformed
		}
		frame = p.from.Block
		if next == (copyRef{}) {
			next = p.from.Copy
		}
	}
}

// readExchange fills in an exchange's request, and its answer up to a frame.
func (r *reader) readExchange(o *link.Opening, number, frame uint64) error {
	parts, err := r.parts(number, frame)
	if err != nil {
		return err
	}
	x, beginning, err := r.request(number, parts[len(parts)-1].from)
	if err != nil {
		return err
	}
	o.Answer.Exchange = number
	o.Answer.Extend(beginning)
	for _, p := range slices.Backward(parts) {
		o.Answer.Extend(&p.pieces)
	}
	o.Exchange = *x
	if len(x.Prompt) <= largestScratch { // A larger one shares its segment with none.
		o.Exchange.Prompt = bytes.Clone(x.Prompt) // so that other users' prompts can leave memory
	}
	return nil
}

// A position is the end of one piece, in the answer of one exchange.
type position struct {
	exchange uint64
	extent   link.Extent
}

// arrange returns the pieces of a frame, without their text, and the slots of its tree as the tap arranged them. It also
// returns which of the pieces holds a sampled byte. The record is the frame's.
func (f *columns) arrange(sample wire.Sample, record *wire.Record) (pieces []pieceHead, slots []link.Slot, sampled int, err error) {
	err = f.each(nil, func(p *link.Piece, _ *origin) {
		slots = append(slots, link.Slot{Piece: uint32(len(pieces)), Size: p.Size()})
		pieces = append(pieces, pieceHead{p.Exchange, p.Profile != wire.Hash{}})
	})
	if err != nil {
		return nil, nil, 0, err
	}
	link.Arrange(record.Nonce, slots)
	link.Resize(slots, record.Size)
	end := record.Totals.Bytes - uint64(record.Size)
	for _, s := range slots {
		end += uint64(s.Size)
		if sample.Position < end {
			return pieces, slots, int(s.Piece), nil
		}
	}
	return nil, nil, 0, errNotRecorded
}

// A pieceHead says whose a piece is.
type pieceHead struct {
	exchange uint64
	first    bool // it begins its answer
}

// leaves returns the Merkle leaves of the last of a segment's frames, whose record holds the sample, and the position of
// the sampled piece. A leaf is the digest of its exchange so far, so this hashes the segment's earlier pieces of each of
// those exchanges.
func (r *reader) leaves(frames []columns, sample wire.Sample, record *wire.Record) ([]wire.Leaf, position, error) {
	pieces, slots, drawn, err := frames[len(frames)-1].arrange(sample, record)
	if err != nil {
		return nil, position{}, err
	}
	sampled := position{exchange: pieces[drawn].exchange}
	leaves, leafOf := make([]wire.Leaf, len(slots)), make(map[uint64]int, len(slots))
	exchanges := make([]uint64, len(slots))
	for i, s := range slots {
		exchanges[i] = pieces[s.Piece].exchange
		leaves[i].Size, leafOf[exchanges[i]] = s.Size, i
	}
	parts, err := collect(frames, exchanges)
	if err != nil {
		return nil, position{}, err
	}

	// Read the requests in order of block, so that each segment of them is fetched once even if the cache is too small.
	slices.SortFunc(parts, func(a, b part) int {
		return cmp.Or(cmp.Compare(b.from.Kind, a.from.Kind), cmp.Compare(b.from.Block, a.from.Block))
	})
	for i := range parts {
		p := &parts[i]
		t, err := r.transcript(p)
		if err != nil {
			return nil, position{}, err
		}
		t.Add(&p.pieces)
		leaves[leafOf[p.pieces.Exchange]].Digest = t.Digest(record.Nonce)
		if p.pieces.Exchange == sampled.exchange {
			sampled.extent = t.Extent()
		}
	}
	return leaves, sampled, nil
}

// transcript returns the state of an exchange's hashes before a part. If the part's origin lacks that state, the
// exchange began in this segment, and its request must be read and hashed.
func (r *reader) transcript(p *part) (*link.Transcript, error) {
	if p.from.Kind == shard.Frames || p.from.Transcript != nil {
		return readTranscript(p.from.Transcript)
	}
	x, _, err := r.request(p.pieces.Exchange, p.from)
	if err != nil {
		return nil, err
	}
	return link.NewTranscript(r.self.Accord(), x), nil
}
