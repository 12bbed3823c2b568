package engine

import (
	"errors"
	"io"
	"math"
	"net/http"
)

// A framing finds the body of an HTTP/1.1 response in the bytes that follow its head, however those are cut. The library's
// reader of chunks cannot be left when no more has arrived, so it would need a stack and a buffer for each stream.
type framing struct {
	state    framingState
	chunked  bool
	toHangUp bool   // the body ends with the connection
	left     uint64 // bytes of the body or of this chunk; in a chunk's first line, its size so far
	line     int    // how many bytes that line has had
}

type framingState uint8

const (
	inData framingState = iota
	inSize
	afterSize // in white space, or before the carriage return
	inExtension
	sizeEnds // before the line feed
	afterData
	dataEnds // likewise
	bodyEnded
)

// maxSizeLine is the most bytes in a chunk's first line.
const maxSizeLine = 4096

var errChunks = errors.New("the engine's response has a malformed chunk")

func framingOf(r *http.Response) framing {
	switch {
	case r.Body == http.NoBody:
		return framing{state: bodyEnded}
	case len(r.TransferEncoding) > 0: // The library allows no other than chunks.
		return framing{state: inSize, chunked: true}
	case r.ContentLength < 0:
		return framing{toHangUp: true, left: math.MaxUint64}
	}
	return framing{left: uint64(r.ContentLength)}
}

// strip moves the body's bytes to the start of data, and returns how many they are. It returns io.EOF with the last.
func (f *framing) strip(data []byte) (n int, _ error) {
	for at := 0; at < len(data) && f.state != bodyEnded; {
		if f.state != inData {
			if !f.step(data[at]) {
				return n, errChunks
			}
			at++
			continue
		}
		size := copy(data[n:], data[at:at+int(min(f.left, uint64(len(data)-at)))])
		n, at, f.left = n+size, at+size, f.left-uint64(size)
		if f.left == 0 && f.chunked {
			f.state = afterData
		} else if f.left == 0 {
			f.state = bodyEnded
		}
	}
	if f.state == bodyEnded { // No trailer is read, since the connection has no other response.
		return n, io.EOF
	}
	return n, nil
}

// step takes a byte between two chunks' data, and reports whether it may stand there.
func (f *framing) step(b byte) bool {
	f.line++
	switch digit, isDigit := hexDigit(b); {
	case f.line > maxSizeLine:
		return false
	case f.state == afterData:
		f.state = dataEnds
		return b == '\r'
	case f.state == dataEnds:
		f.state, f.line = inSize, 0
		return b == '\n'
	case f.state == sizeEnds:
		f.state, f.line = inData, 0
		if f.left == 0 {
			f.state = bodyEnded
		}
		return b == '\n'
	case f.state == inSize && isDigit:
		fits := f.left < 1<<60
		f.left = f.left<<4 | digit
		return fits
	case f.line == 1 || b == '\n':
		return false
	case b == '\r':
		f.state = sizeEnds
	case b == ';' || f.state == inExtension:
		f.state = inExtension
	default:
		f.state = afterSize
		return b == ' ' || b == '\t'
	}
	return true
}

func hexDigit(b byte) (uint64, bool) {
	if b-'0' <= 9 {
		return uint64(b - '0'), true
	}
	letter := b | ' ' - 'a'
	return uint64(letter) + 10, letter < 6
}

// hangUp returns what it means if the connection ends here.
func (f *framing) hangUp() error {
	if f.toHangUp {
		return io.EOF
	}
	return io.ErrUnexpectedEOF
}
