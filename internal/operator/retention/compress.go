package retention

import (
	"bytes"
	"io"
	"sync"

	"github.com/klauspost/compress/flate"
	"github.com/klauspost/compress/zstd"

	"github.com/tapseal/tapseal/internal/operator/shard"
	"github.com/tapseal/tapseal/internal/operator/squeeze"
)

// Frames are compressed by package squeeze, whose words suit their tokens. For prompts zstd is a tenth better on prose and a
// third on code, but takes three or four times as long, so a busy gateway does without it where it can. Segments of data format 5 and
// earlier may be in DEFLATE too. See journal/numbered-words.md.

// quietRate is the bytes of text a second below which a gateway is quiet: about 200 requests a second. From there on, zstd would
// take a fortieth of a core or more, and hold up frames.
const quietRate = 1 << 20

// encodersFor returns the pool of a new segment's encoder.
func (c *Client) encodersFor(kind shard.Kind) *sync.Pool {
	switch busy := c.busy.Load(); {
	case kind == shard.Frames, kind == shard.Bulk, kind == shard.Requests && busy:
		return fastEncoders
	case kind == shard.Shared && busy: // A pack is too short for squeeze to learn its words.
		return packEncoders
	}
	return thoroughEncoders // Readers join the blocks of a copy as zstd.
}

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

	packEncoders = &sync.Pool{New: func() any {
		return must(zstd.NewWriter(nil, zstd.WithEncoderConcurrency(1), zstd.WithWindowSize(64<<10),
			zstd.WithEncoderCRC(false), zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithAllLitEntropyCompression(true)))
	}}
)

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
