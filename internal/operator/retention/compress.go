package retention

import (
	"bytes"
	"io"
	"sync"

	"github.com/klauspost/compress/flate"
	"github.com/klauspost/compress/zstd"

	"github.com/tapseal/tapseal/core/threads"
	"github.com/tapseal/tapseal/internal/operator/squeeze"
)

// A segment is compressed in one of two ways. A quiet gateway has processor time to spare, and uses zstd, whose better
// compression makes up for the overhead of its small blocks. Any other uses package squeeze. Segments
// of data format 5 and earlier may be in DEFLATE too. See journal/compression.md.

// quietRate is the bytes of text a second below which a gateway is quiet: about 1,100 requests a second.
// Much below that, the blocks are so small that squeeze would take the vaults over three quarters of the text.
const quietRate = 6 << 20

// TextBytes returns how much text of prompts and answers the client has been given.
func (c *Client) TextBytes() int64 { return c.textBytes.Load() }

// A compressor is either kind of encoder.
type compressor interface {
	io.Writer
	Flush() error
	Reset(io.Writer)
}

var (
	fastEncoders = &sync.Pool{New: func() any { return new(squeeze.Encoder) }}

	thoroughEncoders = &sync.Pool{New: func() any {
		return must(zstd.NewWriter(nil, zstd.WithEncoderConcurrency(1), zstd.WithWindowSize(segmentSize),
			zstd.WithEncoderCRC(false), zstd.WithAllLitEntropyCompression(true)))
	}}
)

// apartSize is the size of the parts in compressApart.
const apartSize = 24 << 10

var apartEncoders = &sync.Pool{New: func() any {
	return must(zstd.NewWriter(nil, zstd.WithEncoderConcurrency(1), zstd.WithWindowSize(32<<10),
		zstd.WithEncoderCRC(false), zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithAllLitEntropyCompression(true)))
}}

// compressApart writes b, which is not empty, to an encoder whose output is out. It compresses it on several threads,
// in parts that need nothing before them. Nothing after them can refer to anything earlier either.
func compressApart(z *zstd.Encoder, out *bytes.Buffer, b []byte) {
	last := len(b) - 1 // Readers expect the encoder's own stream to be open at the end of a block.
	parts := make([]bytes.Buffer, last/apartSize+1)
	threads.InParts(last, apartSize, func(from, to int) {
		e := apartEncoders.Get().(*zstd.Encoder) // EncodeAll uses a channel, which two fake clocks cannot share.
		defer apartEncoders.Put(e)
		e.Reset(&parts[from/apartSize])
		_, _ = e.Write(b[from:to])
		_ = e.Close()
	})
	_ = z.Flush()
	_ = z.Close()
	for i := range parts {
		out.Write(parts[i].Bytes())
	}
	z.Reset(out)
	_, _ = z.Write(b[last:])
}

func must[T any](coder T, err error) T {
	if err != nil {
		panic(err) // only bad options fail
	}
	return coder
}

// isZstd tells zstd from DEFLATE. Read as DEFLATE, zstd's magic number would begin a stored block whose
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
