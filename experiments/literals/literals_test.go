package literals

import (
	"bytes"
	"io"
	"testing"

	"github.com/klauspost/compress/zstd"

	"github.com/tapseal/tapseal/lab/load"
)

func prose(size int) (text []byte) {
	for prompt := range load.Prompts(1) {
		text = append(text, prompt...)
		if len(text) >= size {
			break
		}
	}
	return text[:size]
}

func TestZstdReadsIt(t *testing.T) {
	var e Encoder
	var stream bytes.Buffer
	var want []byte
	e.Reset(&stream)
	for _, block := range [][]byte{prose(10), prose(fewLiterals), prose(3*maxLiterals + 1), make([]byte, 1000), prose(5000)} {
		want = append(want, block...)
		e.Write(block)
		e.Flush()
	}
	d, _ := zstd.NewReader(nil)
	defer d.Close()
	got, err := d.DecodeAll(append(stream.Bytes(), 1, 0, 0), nil)
	if err != nil || !bytes.Equal(got, want) || stream.Len() > len(want)*2/3 {
		t.Errorf("%d bytes became %d, and then %d: %v", len(want), stream.Len(), len(got), err)
	}
}

func BenchmarkSegment(b *testing.B) {
	fastest, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1))
	text := prose(256 << 10)
	for name, e := range map[string]interface {
		io.Writer
		Reset(io.Writer)
		Flush() error
	}{"literals": new(Encoder), "fastest": fastest} {
		b.Run(name, func(b *testing.B) {
			var stream bytes.Buffer
			for b.SetBytes(int64(len(text))); b.Loop(); {
				stream.Reset()
				e.Reset(&stream)
				e.Write(text)
				e.Flush()
			}
			b.ReportMetric(float64(stream.Len())/float64(len(text)), "size/text")
		})
	}
}
