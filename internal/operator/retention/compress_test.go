package retention

import (
	"bytes"
	"crypto/rand"
	"slices"
	"sync"
	"testing"

	"github.com/klauspost/compress/flate"
)

func TestASegmentCanBeReadUpToAnyBlockWhicheverWayItWasCompressed(t *testing.T) {
	noise := make([]byte, 100<<10)
	rand.Read(noise)
	blocks := [][]byte{noise, {0x28}, []byte("\x28\xb5\x2f\xfd"), bytes.Repeat([]byte("some words "), 20_000), noise[:300]}
	for name, pool := range map[string]*sync.Pool{"fast": fastEncoders, "thorough": thoroughEncoders, "for packs": packEncoders} {
		encoder := pool.Get().(compressor)
		for first := range blocks { // each kind of block takes a turn at the start, by which a reader tells the two ways apart
			var compressed, want bytes.Buffer
			encoder.Reset(&compressed)
			for i, block := range slices.Concat(blocks[first:], blocks[:first]) {
				want.Write(block)
				_, _ = encoder.Write(block)
				_ = encoder.Flush()
				got, err := new(Cache).decompress(bytes.Clone(compressed.Bytes()))
				if err != nil || !bytes.Equal(got, want.Bytes()) {
					t.Errorf("%s, from block %d, up to the %dth: got %d bytes, want %d: %v", name, first, i, len(got), want.Len(), err)
				}
			}
			if _, err := new(Cache).decompress(compressed.Bytes()[:compressed.Len()-20]); err == nil {
				t.Errorf("%s, from block %d: a segment that ends inside a block was read", name, first)
			}
		}
	}
}

// Busy gateways wrote such segments until data format 5.
func TestASegmentInDeflateStillOpens(t *testing.T) {
	noise := make([]byte, 100<<10)
	rand.Read(noise)
	blocks := [][]byte{noise, {0xff}, []byte("\x28\xb5\x2f\xfd"), bytes.Repeat([]byte("some words "), 20_000), noise[:300]}
	for first := range blocks {
		var compressed bytes.Buffer
		var want []byte
		for _, block := range slices.Concat(blocks[first:], blocks[:first]) {
			_ = flate.StatelessDeflate(&compressed, block, false, want[max(0, len(want)-8<<10):])
			want = append(want, block...)
			if got, err := new(Cache).decompress(bytes.Clone(compressed.Bytes())); err != nil || !bytes.Equal(got, want) {
				t.Errorf("from block %d: got %d bytes, want %d: %v", first, len(got), len(want), err)
			}
		}
	}
}
