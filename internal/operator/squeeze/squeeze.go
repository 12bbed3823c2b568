// Package squeeze is the compression of a busy gateway. It is about as good as DEFLATE's fastest level on prompts, and
// nearly twice as fast. See journal/compression.md.
//
// It is LZ77 followed by Huffman coding, like the others. They spend most of their time on branches that the processor
// cannot predict, since in prose every few bytes begin or end a match. This looks for matches only where words begin, in
// loops that have no such branch (matches.go).
//
// # Format
//
// A stream is the byte 0xff, with which neither DEFLATE nor zstd can begin, and then blocks. It can be read up to the end
// of any block. A block stands for at most 64 KiB of text, as a series of steps and then some literal bytes. A step copies
// some literal bytes, and then a match from earlier in the stream's text. The block has five columns:
//
//	literals  all the literal bytes
//	sizes     for each step: how many literal bytes in the high four bits, and the match's size less 4 in the low four
//	high      for each step: the high byte of one less than the distance back to the match
//	low       likewise, the low byte
//	longer    for each half of a size that is 15, in order: a uvarint to add to it
//
// A column is a uvarint, which is twice its size, and then its bytes. Or the uvarint is one more, and is followed by the
// size of what [huff0.Compress1X] makes of the bytes, and then by that.
package squeeze

import (
	"encoding/binary"
	"errors"
	"io"
	"slices"
	"sync"

	"github.com/klauspost/compress/huff0"
)

const (
	magic = 0xff
	// window is the most text in a block, and the furthest that a match may lie back.
	window   = 1 << 16
	minMatch = 4
	// long is the half of a size that goes on in the column of longer sizes.
	long = 15
	// leastCoded is the size below which a column is not worth a Huffman table.
	leastCoded = 48
	// slack follows an array whose loops read or write whole words beyond the part in use.
	slack = 32
)

// An Encoder writes one stream at a time. Call Reset first. It is large, so keep it for the next stream.
type Encoder struct {
	out   io.Writer
	begun bool // the stream has its first byte

	// text[:done] is the end of what has been encoded, and text[done:end] is the next block. The rest is left from
	// earlier, and may be read but never decides what the output stands for.
	done, end int
	text      [2*window + slack]byte
	// latest has, for the hash of a word's start, its latest position modulo window. Each is only a guess, and is checked.
	latest [1 << hashBits]uint16
}

// A block is the scratch space for encoding one. Encoders share them, so that they stay in the processor's caches.
type block struct {
	literals         [window + slack]byte
	sizes, high, low [window / minMatch]byte
	longer           []byte
	literalCount     int
	steps            int

	anchors    [2*stride + slack]byte
	candidates [stride]candidate
	huffman    huff0.Scratch
	encoded    []byte
}

var blocks = sync.Pool{New: func() any { return new(block) }}

// Reset begins a stream.
func (e *Encoder) Reset(out io.Writer) { e.out, e.begun, e.done, e.end = out, false, 0, 0 }

// Write adds text, and encodes a block whenever it has a full one.
func (e *Encoder) Write(b []byte) (written int, err error) {
	for written < len(b) && err == nil {
		if e.end == 2*window {
			copy(e.text[:window], e.text[window:])
			e.done, e.end = e.done-window, window
		}
		n := copy(e.text[e.end:min(e.done+window, 2*window)], b[written:])
		written, e.end = written+n, e.end+n
		if e.Pending() == window {
			err = e.Flush()
		}
	}
	return written, err
}

// Pending returns how many bytes the next Flush must encode.
func (e *Encoder) Pending() int { return e.end - e.done }

// Flush ends the block, unless it is empty.
func (e *Encoder) Flush() error {
	if e.Pending() == 0 {
		return nil
	}
	b := blocks.Get().(*block)
	defer blocks.Put(b)
	b.literalCount, b.steps, b.longer, b.encoded = 0, 0, b.longer[:0], b.encoded[:0]
	for from := e.done; from < e.end; from = max(from+stride, e.done) {
		anchors := e.findAnchors(b, from, min(stride, e.end-from))
		e.takeMatches(b, e.findCandidates(b, from, anchors))
	}
	b.literalCount += copy(b.literals[b.literalCount:], e.text[e.done:e.end])
	e.done = e.end

	if !e.begun {
		b.encoded, e.begun = append(b.encoded, magic), true
	}
	b.addCoded(b.literals[:b.literalCount])
	b.addCoded(b.sizes[:b.steps])
	b.addCoded(b.high[:b.steps])
	b.addPlain(b.low[:b.steps])
	b.addPlain(b.longer)
	_, err := e.out.Write(b.encoded)
	return err
}

func (b *block) addPlain(column []byte) {
	b.encoded = append(binary.AppendUvarint(b.encoded, uint64(len(column))<<1), column...)
}

// addCoded adds a column with a Huffman code, unless that would not make it smaller.
func (b *block) addCoded(column []byte) {
	if len(column) >= leastCoded {
		b.huffman.Reuse = huff0.ReusePolicyNone
		if coded, _, err := huff0.Compress1X(column, &b.huffman); err == nil {
			b.encoded = binary.AppendUvarint(b.encoded, uint64(len(column))<<1|1)
			b.encoded = append(binary.AppendUvarint(b.encoded, uint64(len(coded))), coded...)
			return
		}
	}
	b.addPlain(column)
}

// Begins reports whether some bytes begin as a stream of this package does.
func Begins(stream []byte) bool { return len(stream) > 0 && stream[0] == magic }

var errMalformed = errors.New("a compressed block is malformed")

// Decode appends the text of a stream's first blocks to dst.
func Decode(dst, stream []byte) ([]byte, error) {
	if !Begins(stream) {
		return nil, errMalformed
	}
	d, start := decoder{rest: stream[1:]}, len(dst)
	for len(d.rest) > 0 {
		literals, sizes, high, low, longer := d.column(0), d.column(1), d.column(2), d.column(3), d.column(4)
		if d.failed || len(high) != len(sizes) || len(low) != len(sizes) {
			return nil, errMalformed
		}
		limit := len(dst) + window
		for i, both := range sizes {
			run := d.size(both>>4, &longer)
			size, back := minMatch+d.size(both&long, &longer), 1+(int(high[i])<<8|int(low[i]))
			if d.failed || run > len(literals) || back > len(dst)+run-start || len(dst)+run+size > limit {
				return nil, errMalformed
			}
			dst, literals = append(dst, literals[:run]...), literals[run:]
			for from, end := len(dst)-back, len(dst)+size; len(dst) < end; { // A match may overlap itself.
				dst = append(dst, dst[from:min(len(dst), from+end-len(dst))]...)
			}
		}
		dst = append(dst, literals...)
	}
	return dst, nil
}

// A decoder reads columns. Once it has failed, its results mean nothing.
type decoder struct {
	rest    []byte
	failed  bool
	huffman huff0.Scratch
	columns [5][]byte // memory for those that are coded
}

// number takes a uvarint from the start of b.
func (d *decoder) number(b *[]byte) int {
	n, size := binary.Uvarint(*b)
	if size <= 0 || n > 2*window+1 {
		d.failed = true
		return 0
	}
	*b = (*b)[size:]
	return int(n)
}

// size returns what a half of a step's sizes stands for.
func (d *decoder) size(half byte, longer *[]byte) int {
	if half < long {
		return int(half)
	}
	return long + d.number(longer)
}

func (d *decoder) take(size int) (b []byte) {
	if size > len(d.rest) {
		d.failed = true
		return nil
	}
	b, d.rest = d.rest[:size], d.rest[size:]
	return b
}

// column reads the next column, which is the ith of its block.
func (d *decoder) column(i int) []byte {
	head := d.number(&d.rest)
	size := head >> 1
	if head&1 == 0 {
		return d.take(size)
	}
	table, coded, err := huff0.ReadTable(d.take(d.number(&d.rest)), &d.huffman)
	if err == nil {
		d.columns[i], err = table.Decoder().Decompress1X(slices.Grow(d.columns[i][:0], size)[:0:size], coded)
	}
	d.failed = d.failed || err != nil || len(d.columns[i]) != size
	return d.columns[i]
}
