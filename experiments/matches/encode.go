// Package matches was the compression of a busy gateway, until one that numbers words proved faster. It is about as good as
// DEFLATE's fastest level on prompts, and twice as fast. See journal/compression.md.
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
// Each begins with a uvarint: its size times 16, plus its block's kind times 4, plus one of these:
//
//	0  its bytes follow
//	1  the size of what [huff0.Compress1X] makes of them follows, and then that, with no table
//	2  the same, with a table
//
// A table holds for that column in the stream's later blocks of the same kind.
package matches

import (
	"io"
	"sync"

	"github.com/klauspost/compress/huff0"
)

// Kinds is how many kinds of block there are.
const Kinds = 4

const (
	magic = 0xff
	// window is the most text in a block, and the furthest that a match may lie back.
	window   = 1 << 16
	minMatch = 4
	// codedColumns is how many of the columns, from the first, may have a Huffman code.
	codedColumns = 3
	// long is the half of a size that goes on in the column of longer sizes.
	long = 15
	// slack follows an array whose loops read or write whole words beyond the part in use.
	slack = 32
)

// An Encoder writes one stream at a time. Call Reset first. It is large, so keep it for the next stream.
type Encoder struct {
	// Kind is that of the next block, and is below Kinds. Blocks of one kind should be alike, since they share Huffman codes.
	Kind int
	// NoMatches says that the next block has too few to look for.
	NoMatches bool

	out   io.Writer
	begun bool // the stream has its first byte

	// text[:done] is the end of what has been encoded, and text[done:end] is the next block. The rest is left from
	// earlier, and may be read but never decides what the output stands for.
	done, end int
	text      [2*window + slack]byte
	// latest has, for the hash of a word's start, its latest position modulo window. Each is only a guess, and is checked.
	latest [1 << hashBits]uint16
	codes  [Kinds][codedColumns]*code
}

// A block is the scratch space for encoding one. Encoders share them, so that they stay in the processor's caches.
type block struct {
	literals                 [window + slack]byte
	sizes, high, low         [window / minMatch]byte
	longer                   [window / 4]byte
	literalCount, longerSize int
	steps                    int

	anchors    [stride + slack]byte
	candidates [stride / 2]candidate
	huffman    huff0.Scratch
	table      [256]byte
	encoded    []byte
}

var blocks = sync.Pool{New: func() any { return new(block) }}

// Reset begins a stream.
func (e *Encoder) Reset(out io.Writer) {
	e.Kind, e.NoMatches, e.out, e.begun, e.done, e.end = 0, false, out, false, 0, 0
	for i := range e.codes {
		for _, c := range e.codes[i] {
			if c != nil {
				c.seen, c.sent = 0, false
			}
		}
	}
}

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
	b.literalCount, b.steps, b.longerSize, b.encoded = 0, 0, 0, b.encoded[:0]
	for from := e.done; from < e.end && !e.NoMatches; from = max(from+stride, e.done) {
		anchors := e.findAnchors(b, from, min(stride, e.end-from))
		e.takeMatches(b, e.findCandidates(b, from, anchors))
	}
	b.literalCount += copy(b.literals[b.literalCount:], e.text[e.done:e.end])
	e.done = e.end

	if !e.begun {
		b.encoded, e.begun = append(b.encoded, magic), true
	}
	for i, column := range [codedColumns][]byte{b.literals[:b.literalCount], b.sizes[:b.steps], b.high[:b.steps]} {
		if e.codes[e.Kind][i] == nil {
			e.codes[e.Kind][i] = new(code)
		}
		b.addCoded(column, e.Kind, e.codes[e.Kind][i])
	}
	b.addPlain(b.low[:b.steps])
	b.addPlain(b.longer[:b.longerSize])
	_, err := e.out.Write(b.encoded)
	return err
}
