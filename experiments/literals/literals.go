// Package literals is a loser of journal/tail.md: a zstd stream (RFC 8878) with Huffman codes and no
// matches, which the library's encoder cannot be asked for. It took that encoder's place in a busy
// gateway's segments of answers, and readers needed no change.
//
//	go test ./literals -bench .
package literals

import (
	"encoding/binary"
	"io"
	"slices"

	"github.com/klauspost/compress/huff0"
)

// An Encoder writes such a stream, which like a segment has no last block.
type Encoder struct {
	w       io.Writer
	pending []byte
	out     []byte
	huffman huff0.Scratch
}

const (
	frameHeader  = "\x28\xb5\x2f\xfd\x00\x50" // the magic number, no options, and a window of 1 MiB
	maxLiterals  = 128 << 10                  // in one block
	fewLiterals  = 64                         // are not worth a table
	rawBlock     = 0 << 1
	codedBlock   = 2 << 1
	fourStreams  = 2 | 3<<2 // Huffman-coded literals, whose two sizes take 18 bits each
	literalsHead = 5
)

// Reset starts a stream.
func (l *Encoder) Reset(w io.Writer) {
	l.w, l.pending, l.out = w, l.pending[:0], append(l.out[:0], frameHeader...)
	l.huffman.Reuse = huff0.ReusePolicyNone
}

// Write only gathers.
func (l *Encoder) Write(b []byte) (int, error) {
	l.pending = append(l.pending, b...)
	return len(b), nil
}

// Flush writes what has gathered, as whole blocks.
func (l *Encoder) Flush() error {
	out := l.out
	for plain := range slices.Chunk(l.pending, maxLiterals) {
		if coded := l.code(plain); coded == nil {
			out = append(appendBits(out, 3, rawBlock|uint64(len(plain))<<3), plain...)
		} else {
			out = appendBits(out, 3, codedBlock|uint64(literalsHead+len(coded)+1)<<3)
			out = appendBits(out, literalsHead, fourStreams|uint64(len(plain))<<4|uint64(len(coded))<<22)
			out = append(append(out, coded...), 0) // no sequences
		}
	}
	l.pending, l.out = l.pending[:0], out[:0]
	_, err := l.w.Write(out)
	return err
}

// code returns the table and the streams, or nil if they would save nothing.
func (l *Encoder) code(plain []byte) []byte {
	if len(plain) < fewLiterals {
		return nil
	}
	coded, _, err := huff0.Compress4X(plain, &l.huffman)
	if err != nil || literalsHead+len(coded)+1 >= len(plain) {
		return nil
	}
	return coded
}

func appendBits(b []byte, bytes int, v uint64) []byte {
	return binary.LittleEndian.AppendUint64(b, v)[:len(b)+bytes]
}
