package retention

import (
	"encoding/binary"
	"errors"

	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/internal/operator/shard"
)

// A frame is retained as four columns, each after its length. A column holds one kind of value for all of the frame's
// pieces. At a real model's pace a piece is one token, and its other fields are larger than its text. They compress
// well only if similar values are adjacent.
const (
	headsColumn    = iota // for each piece: the difference in exchange number, its shape, and any usage or origin
	textColumn            // the text of all the pieces
	metadataColumn        // the metadata of all the pieces
	hashesColumn          // profiles' digests, servers' names and saved transcripts
	columnCount
)

// columns is one encoded frame, or one block of a copy.
type columns [columnCount][]byte

// A piece's flags. The low four bits are its finish reason. The flags named "from" say where the earlier part of its
// exchange is (see [origin]): in an ordinary request, a large request, or an earlier segment of frames.
const (
	hasProfile = 1 << (4 + iota)
	fromRequest
	fromBulk
	fromEarlier

	// No bits were left for these three, so they use combinations that have no other meaning.
	fromCopied     = fromEarlier | fromBulk    // fromEarlier, with a reference to the answer's copy
	fromHashed     = fromEarlier | fromRequest // fromRequest, with the transcript after the request
	fromHashedBulk = fromRequest | fromBulk    // fromBulk, with the transcript after the request
	fromMask       = fromRequest | fromBulk | fromEarlier
)

// workedFlags stands for [wire.Worked] in the four bits, which are too few for its own number. No other piece can have it.
const workedFlags = 15

// An origin says where the earlier part of an exchange is. It is stored with the exchange's first piece in each
// segment, and its first after a renewal. A reader follows these back-pointers from a drawn frame to the request, so
// the vaults need no index of exchanges.
type origin struct {
	// Kind and Block locate the exchange's request or, if Kind is Frames, the frame with its previous piece.
	Kind  shard.Kind
	Block uint64
	// Transcript is the encoded state of the exchange's hashes before this piece, which lets a reader compute a
	// frame's Merkle leaves without following this origin. It is always set if Kind is Frames, and may be for the
	// other kinds (see MaxRequestSegments).
	Transcript []byte
	// Copy is set if Kind is Frames and the answer has lasted long enough to have a confirmed second copy (see
	// copies.go).
	Copy copyRef
}

// These are an origin's flags by its kind, without a transcript and with one.
var (
	originFlags       = [...]byte{shard.Frames: fromEarlier, shard.Requests: fromRequest, shard.Bulk: fromBulk}
	hashedOriginFlags = [...]byte{shard.Frames: fromEarlier, shard.Requests: fromHashed, shard.Bulk: fromHashedBulk}
)

// A frameEncoder builds one frame's columns. Call reset, and then add for each piece.
type frameEncoder struct {
	columns
	exchange    uint64 // of the previous piece
	transcripts []span // the parts of the hashes that have those, and so no repeats
}

type span struct{ from, to int }

func (e *frameEncoder) reset() {
	for i := range e.columns {
		e.columns[i] = e.columns[i][:0]
	}
	e.exchange, e.transcripts = 0, e.transcripts[:0]
}

// add adds a piece, with its origin unless from is nil.
func (e *frameEncoder) add(p *link.Piece, from *origin) {
	flags, hashes := byte(p.Finish), e.columns[hashesColumn]
	if p.Finish == wire.Worked {
		flags = workedFlags
	}
	// No flag was left for a later piece that names another server, so it has a profile of zeros.
	if p.Profile != (wire.Hash{}) || p.Server != "" && p.Finish != wire.Worked {
		flags, hashes = flags|hasProfile, append(hashes, p.Profile[:]...)
	}
	if flags&hasProfile != 0 || p.Finish == wire.Worked {
		hashes = append(binary.AppendUvarint(hashes, uint64(len(p.Server))), p.Server...)
	}
	if from != nil {
		flags |= originFlags[from.Kind]
		if from.Kind == shard.Frames || from.Transcript != nil {
			at := len(hashes)
			flags, hashes = flags|hashedOriginFlags[from.Kind], shard.AppendField(hashes, from.Transcript)
			if last := len(e.transcripts) - 1; last >= 0 && e.transcripts[last].to == at {
				at, e.transcripts = e.transcripts[last].from, e.transcripts[:last]
			}
			e.transcripts = append(e.transcripts, span{at, len(hashes)})
		}
		if from.Copy != (copyRef{}) {
			flags |= fromCopied
		}
	}
	heads := binary.AppendUvarint(e.columns[headsColumn], zigzag(p.Exchange-e.exchange))
	heads = shape{flags, uint64(len(p.Text)), uint64(len(p.Metadata))}.append(heads)
	if p.Finish.Complete() {
		for _, count := range [...]uint32{p.Usage.Prompt, p.Usage.Completion, p.Usage.Reasoning} {
			heads = binary.AppendUvarint(heads, uint64(count))
		}
	}
	if from != nil {
		heads = binary.AppendUvarint(heads, from.Block)
	}
	if flags&fromMask == fromCopied {
		heads = binary.AppendUvarint(binary.AppendUvarint(heads, from.Copy.Block), from.Copy.Through)
	}
	e.exchange = p.Exchange
	e.columns[headsColumn], e.columns[hashesColumn] = heads, hashes
	e.columns[textColumn] = append(e.columns[textColumn], p.Text...)
	e.columns[metadataColumn] = append(e.columns[metadataColumn], p.Metadata...)
}

// A shape is a piece's flags and the lengths of its text and metadata.
//
// At a real model's pace nearly every piece is a few bytes with no flags, and a quiet link's frames are too small to
// compress well. So such a shape takes one byte: it is a number whose low three bits are the length of the metadata,
// and whose other bits are the length of the text. If the low bits are 0, the flags and that length follow in full.
type shape struct {
	flags          byte
	text, metadata uint64
}

const shortMetadataBits = 3

func (s shape) append(b []byte) []byte {
	if s.flags == 0 && 0 < s.metadata && s.metadata < 1<<shortMetadataBits {
		return binary.AppendUvarint(b, s.text<<shortMetadataBits|s.metadata)
	}
	b = binary.AppendUvarint(b, s.text<<shortMetadataBits)
	return binary.AppendUvarint(append(b, s.flags), s.metadata)
}

func readShape(c *shard.Cursor) shape {
	n := c.Number()
	s := shape{text: n >> shortMetadataBits, metadata: n % (1 << shortMetadataBits)}
	if s.metadata == 0 {
		s.flags = c.Byte()
		s.metadata = c.Number()
	}
	return s
}

// zigzag maps a difference, which may have wrapped below zero, to a number that is small if the difference is
// small.
func zigzag(d uint64) uint64   { return d<<1 ^ uint64(int64(d)>>63) }
func unzigzag(z uint64) uint64 { return z>>1 ^ -(z & 1) }

var errMalformed = errors.New("a retained block is malformed")

// splitFrames splits a segment's plaintext into its frames.
func splitFrames(b []byte) ([]columns, error) {
	var frames []columns
	c := shard.Cursor{Rest: b}
	for len(c.Rest) > 0 {
		var frame columns
		for i := range frame {
			frame[i] = c.Field()
		}
		frames = append(frames, frame)
	}
	if c.Failed {
		return nil, errMalformed
	}
	return frames, nil
}

// A filter is a set of exchanges that is quick to test. It goes by the low bits of their numbers, so it may have others too.
// A nil filter has every exchange.
type filter [512]uint64

func (f *filter) add(exchange uint64) { f[exchange/64%uint64(len(f))] |= 1 << (exchange % 64) }

func (f *filter) has(exchange uint64) bool {
	return f == nil || f[exchange/64%uint64(len(f))]>>(exchange%64)&1 != 0
}

// skipPlain passes over the leading pieces in a column of heads that have a shape of one byte, a small difference in
// exchange number, and are not wanted. It returns the rest of the column, the exchange of the last piece that it passed,
// and the total lengths of their text and metadata.
//
// At a real model's pace an opening passes over a million pieces, of which nearly all are like that.
func skipPlain(heads []byte, exchange uint64, wanted *filter) (rest []byte, last, text, metadata uint64) {
	const more = 0x80    // in a byte of a varint
	for len(heads) > 3 { // so it never passes the last piece
		difference, size := uint64(heads[0]), 1
		if difference >= more {
			difference, size = difference-more+uint64(heads[1])<<7, 2
		}
		s, next := uint64(heads[size]), exchange+unzigzag(difference)
		if heads[size-1] >= more || s >= more || s%(1<<shortMetadataBits) == 0 || wanted.has(next) {
			break
		}
		heads, exchange = heads[size+1:], next
		text, metadata = text+s>>shortMetadataBits, metadata+s%(1<<shortMetadataBits)
	}
	return heads, exchange, text, metadata
}

// each calls visit for each piece of the frame whose exchange is wanted, in order. The piece and its origin, which may
// be nil, are valid only during the call.
func (f *columns) each(wanted *filter, visit func(*link.Piece, *origin)) error {
	var c [columnCount]shard.Cursor
	for i := range c {
		c[i].Rest = f[i]
	}
	heads, hashes := &c[headsColumn], &c[hashesColumn]
	var (
		exchange uint64
		p        link.Piece
		from     origin
		server   string
	)
	for len(heads.Rest) > 0 {
		var skippedText, skippedMetadata uint64
		heads.Rest, exchange, skippedText, skippedMetadata = skipPlain(heads.Rest, exchange, wanted)
		c[textColumn].Take(skippedText)
		c[metadataColumn].Take(skippedMetadata)

		exchange += unzigzag(heads.Number())
		s := readShape(heads)
		flags, text, metadata := s.flags, c[textColumn].Take(s.text), c[metadataColumn].Take(s.metadata)
		p = link.Piece{Exchange: exchange, Text: text, Metadata: metadata, Finish: wire.FinishReason(flags & 15)}
		if flags&15 == workedFlags {
			p.Finish = wire.Worked
		}
		if flags&hasProfile != 0 {
			copy(p.Profile[:], hashes.Take(32))
		}
		if flags&hasProfile != 0 || p.Finish == wire.Worked {
			if named := hashes.Field(); string(named) != server { // It seldom changes, and a copy would be an allocation.
				server = string(named)
			}
			p.Server = server
		}
		if p.Finish.Complete() {
			p.Usage = wire.Usage{Prompt: uint32(heads.Number()), Completion: uint32(heads.Number()), Reasoning: uint32(heads.Number())}
		}
		var at *origin
		switch flags & fromMask {
		case 0:
		case fromRequest:
			from, at = origin{Kind: shard.Requests, Block: heads.Number()}, &from
		case fromHashed:
			from, at = origin{Kind: shard.Requests, Block: heads.Number(), Transcript: hashes.Field()}, &from
		case fromBulk:
			from, at = origin{Kind: shard.Bulk, Block: heads.Number()}, &from
		case fromHashedBulk:
			from, at = origin{Kind: shard.Bulk, Block: heads.Number(), Transcript: hashes.Field()}, &from
		case fromEarlier, fromCopied:
			from, at = origin{Kind: shard.Frames, Block: heads.Number(), Transcript: hashes.Field()}, &from
			if flags&fromMask == fromCopied {
				from.Copy = copyRef{Block: heads.Number(), Through: heads.Number()}
			}
		default:
			return errMalformed
		}
		if wanted.has(exchange) {
			visit(&p, at)
		}
	}
	for i := range c {
		if c[i].Failed || len(c[i].Rest) > 0 {
			return errMalformed
		}
	}
	return nil
}
