// Package squeeze is the compression of frames, and of a busy gateway's prompts. It is about as good as DEFLATE's fastest
// level on prose, and three times as fast. See journal/numbered-words.md.
//
// It cuts text into words, and numbers each word when it first appears. A word that comes again is written as its number, or
// in a bit or two if it follows the same word as it did last time. That takes a few dozen instructions for a word, and no
// branch that the processor could guess wrong (words.go). There is no search for longer repeats, except at the start of a
// prompt, where system prompts and earlier turns are.
//
// # Format
//
// A stream is the byte 0xff, with which neither DEFLATE nor zstd can begin, and then blocks. It can be read up to the end
// of any block. A block is a series of items, as bits from the lowest of each byte. Each item begins with two bits for its form:
//
//	0  the block ends, with zeros up to a whole byte
//	1  bytes: a kind, a count, and so many bytes in the kind's code for bytes
//	2  words: a kind, a count, and the columns of so many words
//	3  a repeat: a size, and how far back in the stream's text it is
//
// A kind has two bits. A number has five bits for its width, and then its bits below the highest. words.go has the columns,
// and codes.go the codes, which are never sent: the reader learns them from the same symbols as the writer did.
package squeeze

import (
	"bytes"
	"encoding/binary"
	"hash/maphash"
	"io"
	"math/bits"
	"slices"
)

// Kinds is how many kinds of data a stream can have.
const Kinds = 4

const magic = 0xff

// The forms of an item.
const (
	endItem = iota
	bytesItem
	wordsItem
	repeatItem
)

const (
	// itemSize is the most text in an item of bytes or words.
	itemSize = 4 << 10
	// After an item whose words are nearly all new, so much more of the same write goes as plain bytes. It is probably
	// numbers, or base64.
	noiseSize = 16 * itemSize
	// openingSize is how many bytes of two prompts must be the same, for the later to repeat the earlier one's start.
	openingSize = 96
	// longestRepeat bounds the text that a few bytes of a stream can stand for.
	longestRepeat = 1 << 16
)

// An Encoder writes one stream at a time. Call Reset first. It is large, so keep it for the next stream.
type Encoder struct {
	// Kind is that of the next writes, and is below Kinds. Data of one kind should be alike, since it shares codes.
	Kind int

	out     io.Writer
	block   bitWriter
	begun   bool // the block has an item
	written int  // bytes of text in the stream
	codes   [Kinds][kindCodes]code
	prompts map[uint64]prompt // the latest that has each opening, by its hash

	dictionary
	columns
	table        [1 << hashBits]uint16 // for a word's hash, the number of the latest such word
	text, starts [itemSize + 16]byte   // of the item of words that is being written
}

type prompt struct {
	text []byte
	at   int // in the stream's text
}

var promptSeed = maphash.MakeSeed()

// Reset begins a stream.
func (e *Encoder) Reset(out io.Writer) {
	e.Kind, e.out, e.begun, e.written = 0, out, false, 0
	e.block = bitWriter{bytes: append(e.block.bytes[:0], magic)}
	clear(e.prompts)
	e.count = full // The first words clear it.
	for i := range Kinds * kindCodes {
		e.codes[i/kindCodes][i%kindCodes].reset()
	}
}

// Write adds text. It never fails.
func (e *Encoder) Write(text []byte) (int, error) {
	for rest := text; len(rest) > 0; {
		taken, noise := e.writeWords(rest)
		rest, e.written = rest[taken:], e.written+taken
		if noise || len(rest) < shortestWord {
			n := min(len(rest), noiseSize)
			e.WriteBytes(rest[:n])
			rest = rest[n:]
		}
	}
	return len(text), nil
}

// WriteBytes adds data that has no words.
func (e *Encoder) WriteBytes(data []byte) {
	for part := range slices.Chunk(data, itemSize) {
		e.beginItem(bytesItem, len(part))
		e.codes[e.Kind][byteCode].write(&e.block, part)
	}
	e.written += len(data)
}

// WritePrompt adds text that may begin as an earlier prompt did. It must not change until the next Reset.
func (e *Encoder) WritePrompt(text []byte) {
	if len(text) < openingSize {
		_, _ = e.Write(text)
		return
	}
	if e.prompts == nil {
		e.prompts = map[uint64]prompt{}
	}
	key := maphash.Bytes(promptSeed, text[:openingSize])
	earlier := e.prompts[key]
	e.prompts[key] = prompt{text, e.written}
	same, back := commonPrefix(text, earlier.text), e.written-earlier.at
	for left := same; left > 0; left -= longestRepeat {
		e.begun = true
		e.block.write(repeatItem, 2)
		e.block.writeNumber(min(left, longestRepeat))
		e.block.writeNumber(back)
	}
	e.written += same
	_, _ = e.Write(text[same:])
}

func commonPrefix(a, b []byte) (n int) {
	size := min(len(a), len(b))
	for n+64 <= size && bytes.Equal(a[n:n+64], b[n:n+64]) {
		n += 64
	}
	for n < size && a[n] == b[n] {
		n++
	}
	return n
}

func (e *Encoder) beginItem(form, count int) {
	e.begun = true
	e.block.write(uint64(form|e.Kind<<2), 4)
	e.block.writeNumber(count)
}

// Flush ends the block, unless it is empty.
func (e *Encoder) Flush() error {
	if !e.begun {
		return nil
	}
	e.block.write(endItem, 2)
	e.block.writePlain(nil)
	_, err := e.out.Write(e.block.bytes)
	e.block.bytes, e.begun = e.block.bytes[:0], false
	return err
}

// A bitWriter packs bits into bytes, from the lowest bit of each.
type bitWriter struct {
	bytes   []byte
	bits    uint64 // those that fill no byte yet
	pending uint   // how many; below 8
}

// write adds the n low bits of a value that has no others. n is at most 56.
func (w *bitWriter) write(value uint64, n uint) {
	w.bits, w.pending = w.bits|value<<w.pending, w.pending+n
	w.bytes = binary.LittleEndian.AppendUint64(w.bytes, w.bits)[:len(w.bytes)+int(w.pending/8)]
	w.bits, w.pending = w.bits>>(w.pending&^7), w.pending&7
}

// writeNumber adds a number from 1 to below 1<<32.
func (w *bitWriter) writeNumber(n int) {
	below := uint(bits.Len32(uint32(n)) - 1)
	w.write(uint64(below)|(uint64(n)^1<<below)<<5, 5+below)
}

// writePlain adds zeros up to a whole byte, and then some bytes.
func (w *bitWriter) writePlain(b []byte) {
	w.write(0, -w.pending&7)
	w.bytes = append(w.bytes, b...)
}
