package retention

import (
	"bytes"
	"io"
	"sync"

	"github.com/klauspost/compress/flate"
	"github.com/klauspost/compress/zstd"
)

// A segment is compressed in one of two ways. A quiet gateway has processor time to spare, and uses zstd, whose better
// compression makes up for the overhead of its small blocks. Any other uses DEFLATE at its lowest level.
//
// In a benchmark, zstd's lowest level is nearly as fast. But a gateway uses each encoder only once in a round, usually on
// another core than the last time, and zstd then waits for its larger tables and history. See journal/pieces.md.

// quietRate is the bytes of text a second below which a gateway is quiet: about 400 requests a second.
const quietRate = 2 << 20

// A compressor is either kind of encoder.
type compressor interface {
	io.Writer
	Flush() error
	Reset(io.Writer)
}

var (
	fastEncoders = &sync.Pool{New: func() any { return must(flate.NewWriter(nil, flate.BestSpeed)) }}

	thoroughEncoders = &sync.Pool{New: func() any {
		return must(zstd.NewWriter(nil, zstd.WithEncoderConcurrency(1), zstd.WithWindowSize(segmentSize),
			zstd.WithEncoderCRC(false), zstd.WithAllLitEntropyCompression(true)))
	}}
)

func must[T any](coder T, err error) T {
	if err != nil {
		panic(err) // only bad options fail
	}
	return coder
}

// isZstd tells the two kinds of segment apart. Read as DEFLATE, zstd's magic number would begin a stored block whose
// padding bits are not zero.
func isZstd(compressed []byte) bool {
	return bytes.HasPrefix(compressed, []byte{0x28, 0xb5, 0x2f, 0xfd})
}

// inflate appends the plaintext of the first blocks of a segment in DEFLATE.
func inflate(dst, compressed []byte) ([]byte, error) {
	const lastBlock = "\x01\x00\x00\xff\xff" // final and empty, since the writer never ends its stream
	plain := bytes.NewBuffer(dst)
	_, err := plain.ReadFrom(flate.NewReader(bytes.NewReader(append(compressed, lastBlock...))))
	return plain.Bytes(), err
}
