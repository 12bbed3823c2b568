package retentioncodes

import (
	"bytes"
	"slices"
	"testing"

	"github.com/klauspost/compress/huff0"
	"github.com/klauspost/compress/s2"
	"github.com/klauspost/compress/zstd"
)

// BenchmarkCompression compresses the reference prompts in blocks of five, as a
// link at 2,500 requests a second would. The code multiplies each size by 1.5.
func BenchmarkCompression(b *testing.B) {
	var blocks [][]byte
	raw := 0
	for some := range slices.Chunk(reference(), quarterRate) {
		var block []byte
		for _, x := range some {
			block = append(block, x.request.Prompt...)
		}
		blocks, raw = append(blocks, block), raw+len(block)
	}
	run := func(name string, compress func([]byte) int) {
		b.Run(name, func(b *testing.B) {
			size, before := 0, cpu()
			for _, block := range blocks {
				size += compress(block)
			}
			b.ReportMetric(float64((cpu()-before).Microseconds())/float64(len(reference())), "cpu-us/request")
			b.ReportMetric(float64(size)/float64(raw), "size/text")
			b.ReportMetric(0, "ns/op")
		})
	}
	// withHistory starts afresh after that many bytes, as a segment does.
	withHistory := func(level zstd.EncoderLevel, segment int) func([]byte) int {
		var out bytes.Buffer
		e, _ := zstd.NewWriter(&out, zstd.WithEncoderLevel(level), zstd.WithEncoderConcurrency(1), zstd.WithWindowSize(1<<20), zstd.WithEncoderCRC(false))
		written := 0
		return func(block []byte) int {
			out.Reset()
			if written >= segment {
				e.Reset(&out)
				written = 0
			}
			written += len(block)
			_, _ = e.Write(block)
			_ = e.Flush()
			return out.Len()
		}
	}
	buf, huffman := make([]byte, 1<<20), new(huff0.Scratch)
	entropy := func(block []byte) (size int) {
		for part := range slices.Chunk(block, huff0.BlockSizeMax) {
			if coded, _, err := huff0.Compress4X(part, huffman); err == nil {
				part = coded
			}
			size += len(part)
		}
		return size
	}
	run("huffman", entropy)
	run("s2", func(block []byte) int { return len(s2.Encode(buf, block)) })
	run("s2-then-huffman", func(block []byte) int { return entropy(s2.Encode(buf, block)) })
	run("zstd-fastest-no-history", withHistory(zstd.SpeedFastest, 0))
	run("zstd-fastest-256K", withHistory(zstd.SpeedFastest, 256<<10))
	run("zstd-fastest-1M", withHistory(zstd.SpeedFastest, 1<<20))
	run("zstd-fastest-4M", withHistory(zstd.SpeedFastest, 4<<20))
	run("zstd-default-1M", withHistory(zstd.SpeedDefault, 1<<20))
}
