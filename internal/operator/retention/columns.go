package retention

import (
	"encoding/binary"
	"errors"

	"github.com/tapseal/tapseal/audit"
	"github.com/tapseal/tapseal/internal/operator/shard"
	"github.com/tapseal/tapseal/link"
)

// A frame is retained as five columns, each after its length. A column holds one kind of value for all of the frame's
// pieces. At a real model's pace a piece is one token, and its metadata is larger than its text. The metadata
// compresses to almost nothing only if similar values are adjacent.
const (
	headsColumn   = iota // for each piece: the difference in exchange number, flags, token count, and any origin
	batchesColumn        // run-length encoding of the tokens' batch sizes: pairs of batch size and count
	lengthsColumn        // each token's length
	textColumn           // the text of all the pieces
	hashesColumn         // model digests, final states and saved transcripts
	columnCount
)

// columns is one encoded frame, or one block of a copy.
type columns [columnCount][]byte

// A piece's flags. The low four bits are its finish reason. The flags named "from" say where the earlier part of its
// exchange is (see [origin]): in an ordinary request, a large request, or an earlier segment of frames.
const (
	hasModel = 1 << (4 + iota)
	fromRequest
	fromBulk
	fromEarlier

	// fromCopied means fromEarlier, with a reference to the answer's copy. No bit was left for it, so it uses a
	// combination that has no other meaning.
	fromCopied = fromEarlier | fromBulk
	fromMask   = fromRequest | fromBulk | fromEarlier
)

// An origin says where the earlier part of an exchange is. It is stored with the exchange's first piece in each
// segment. A reader follows these back-pointers from a drawn frame to the request, so the vaults need no index of
// exchanges.
type origin struct {
	// Kind and Block locate the exchange's request or, if Kind is Frames, the frame with its previous piece.
	Kind  shard.Kind
	Block uint64
	// Transcript is set if Kind is Frames. It is the encoded state of the exchange's hashes before this piece, which
	// lets a reader compute a frame's Merkle leaves without reading earlier segments of frames.
	Transcript []byte
	// Copy is set if Kind is Frames and the answer has lasted long enough to have a confirmed second copy (see
	// copies.go).
	Copy copyRef
}

var originFlags = [...]byte{shard.Frames: fromEarlier, shard.Requests: fromRequest, shard.Bulk: fromBulk}

// A frameEncoder builds one frame's columns. Call reset, add for each piece, and then endRun.
type frameEncoder struct {
	columns
	exchange   uint64 // of the previous piece
	batch, run int    // the batch size and the length of the run that has not been written yet
}

func (e *frameEncoder) reset() {
	for i := range e.columns {
		e.columns[i] = e.columns[i][:0]
	}
	e.exchange, e.run = 0, 0
}

// add adds a piece, with its origin unless from is nil. The lengths of the piece's tokens must add up to its text.
func (e *frameEncoder) add(p *link.Piece, from *origin) {
	flags, hashes := byte(p.Finish), e.columns[hashesColumn]
	if p.Model != (audit.Hash{}) {
		flags, hashes = flags|hasModel, append(hashes, p.Model[:]...)
	}
	if p.Finish != audit.Open {
		hashes = append(hashes, p.State[:]...)
	}
	if from != nil {
		flags |= originFlags[from.Kind]
		if from.Kind == shard.Frames {
			hashes = shard.AppendField(hashes, from.Transcript)
		}
		if from.Copy != (copyRef{}) {
			flags |= fromCopied
		}
	}
	heads := binary.AppendUvarint(e.columns[headsColumn], zigzag(p.Exchange-e.exchange))
	heads = binary.AppendUvarint(append(heads, flags), uint64(p.Steps.Len()))
	if from != nil {
		heads = binary.AppendUvarint(heads, from.Block)
	}
	if flags&fromMask == fromCopied {
		heads = binary.AppendUvarint(binary.AppendUvarint(heads, from.Copy.Block), from.Copy.Through)
	}
	lengths := e.columns[lengthsColumn]
	for i := range p.Steps.Len() {
		batch, length := p.Steps.At(i)
		if batch != e.batch {
			e.endRun()
		}
		e.batch, e.run, lengths = batch, e.run+1, append(lengths, byte(length))
	}
	e.exchange = p.Exchange
	e.columns[headsColumn], e.columns[lengthsColumn], e.columns[hashesColumn] = heads, lengths, hashes
	e.columns[textColumn] = append(e.columns[textColumn], p.Text...)
}

// endRun writes out the current run of tokens that have the same batch size.
func (e *frameEncoder) endRun() {
	if e.run > 0 {
		e.columns[batchesColumn] = binary.AppendUvarint(binary.AppendUvarint(e.columns[batchesColumn], uint64(e.batch)), uint64(e.run))
	}
	e.run = 0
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

// each calls visit for each piece of the frame whose exchange is wanted. It calls wanted once for every piece, in
// order. The piece and its origin, which may be nil, are valid only during the call of visit.
func (f *columns) each(wanted func(exchange uint64) bool, visit func(*link.Piece, *origin)) error {
	var c [columnCount]shard.Cursor
	for i := range c {
		c[i].Rest = f[i]
	}
	heads, batches, hashes := &c[headsColumn], &c[batchesColumn], &c[hashesColumn]
	var (
		exchange, batch, run uint64
		p                    link.Piece
		from                 origin
	)
	for len(heads.Rest) > 0 {
		exchange += unzigzag(heads.Number())
		flags, want := heads.Byte(), wanted(exchange)
		steps, size := p.Steps[:0], uint64(0)
		for _, length := range c[lengthsColumn].Take(heads.Number()) {
			if run == 0 {
				batch, run = batches.Number(), batches.Number()
			}
			run, size = run-1, size+uint64(length)
			if want {
				steps = steps.Append(int(batch), int(length))
			}
		}
		text := c[textColumn].Take(size)
		if !want && flags == 0 {
			continue // An unwanted piece with no flags has nothing more to skip. At a real model's pace, most are like that.
		}

		p = link.Piece{Exchange: exchange, Text: text, Steps: steps, Finish: audit.FinishReason(flags & 15)}
		if flags&hasModel != 0 {
			copy(p.Model[:], hashes.Take(32))
		}
		if p.Finish != audit.Open {
			copy(p.State[:], hashes.Take(32))
		}
		var at *origin
		switch flags & fromMask {
		case 0:
		case fromRequest:
			from, at = origin{Kind: shard.Requests, Block: heads.Number()}, &from
		case fromBulk:
			from, at = origin{Kind: shard.Bulk, Block: heads.Number()}, &from
		case fromEarlier, fromCopied:
			from, at = origin{Kind: shard.Frames, Block: heads.Number(), Transcript: hashes.Field()}, &from
			if flags&fromMask == fromCopied {
				from.Copy = copyRef{Block: heads.Number(), Through: heads.Number()}
			}
		default:
			return errMalformed
		}
		if want {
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
