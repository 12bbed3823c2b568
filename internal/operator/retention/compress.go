package retention

import (
	"bytes"
	"io"
	"sync"

	"github.com/klauspost/compress/flate"
	"github.com/klauspost/compress/zstd"

	"github.com/tapseal/tapseal/core/threads"
)

// A segment is compressed in one of two ways. A quiet gateway has processor time to spare, and uses zstd, whose better
// compression makes up for the overhead of its small blocks. Any other uses a [deflater]. See journal/pieces.md.

// quietRate is the bytes of text a second below which a gateway is quiet: about 1,100 requests a second.
// Much below that, the blocks are so small that a deflater would take the vaults over three quarters of the text.
const quietRate = 6 << 20

// A compressor is either kind of encoder.
type compressor interface {
	io.Writer
	Flush() error
	Reset(io.Writer)
}

var (
	fastEncoders = &sync.Pool{New: func() any { return new(deflater) }}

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
func compressApart(encoder compressor, out *bytes.Buffer, b []byte) {
	z, thorough := encoder.(*zstd.Encoder)
	last := len(b) - 1 // Readers expect the encoder's own stream to be open at the end of a block.
	parts := make([]bytes.Buffer, last/apartSize+1)
	threads.InParts(last, apartSize, func(from, to int) {
		if part := &parts[from/apartSize]; thorough {
			e := apartEncoders.Get().(*zstd.Encoder) // EncodeAll uses a channel, which two fake clocks cannot share.
			defer apartEncoders.Put(e)
			e.Reset(part)
			_, _ = e.Write(b[from:to])
			_ = e.Close()
		} else {
			_ = flate.StatelessDeflate(part, b[from:to], false, nil)
		}
	})
	_ = encoder.Flush()
	if thorough {
		_ = z.Close()
	}
	for i := range parts {
		out.Write(parts[i].Bytes())
	}
	encoder.Reset(out)
	_, _ = encoder.Write(b[last:])
}

func must[T any](coder T, err error) T {
	if err != nil {
		panic(err) // only bad options fail
	}
	return coder
}

// A deflater writes DEFLATE, and keeps nothing between blocks but the end of its input.
//
// An ordinary encoder keeps a large hash table too, and in a benchmark it is faster. But a gateway uses each encoder only
// once in a round, usually on another core than the last time, and would then spend most of its time waiting for that table.
type deflater struct {
	out     io.Writer
	input   []byte
	history int // how much of input has been compressed already
}

// deflateHistory is the most earlier input that [flate.StatelessDeflate] can use.
const deflateHistory = 8 << 10

// maxDeflateInput is how much input may gather before it is compressed.
const maxDeflateInput = 64 << 10

func (d *deflater) Reset(out io.Writer) { *d = deflater{out: out, input: d.input[:0]} }

func (d *deflater) Write(b []byte) (int, error) {
	d.input = append(d.input, b...)
	if len(d.input) < maxDeflateInput {
		return len(b), nil
	}
	return len(b), d.Flush()
}

func (d *deflater) Flush() error {
	if len(d.input) == d.history {
		return nil
	}
	err := flate.StatelessDeflate(d.out, d.input[d.history:], false, d.input[:d.history])
	d.history = min(len(d.input), deflateHistory)
	d.input = append(d.input[:0], d.input[len(d.input)-d.history:]...)
	return err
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
