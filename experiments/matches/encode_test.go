package matches

import (
	"bytes"
	"compress/flate"
	"encoding/hex"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
)

// generate returns text of the kinds that reach the encoder's limits: noise, runs, short alphabets, and copies from every distance.
func generate(r *rand.Rand, size int) (text []byte) {
	for len(text) < size {
		n := 1 + r.IntN(1<<r.IntN(18))
		switch kind := r.IntN(6); {
		case kind < 3:
			alphabet := [...]string{" a", " .-\\abc\xe4", "abcdefghij\x00\xff"}[kind]
			for range n {
				text = append(text, alphabet[r.IntN(len(alphabet))])
			}
		case kind == 3 || len(text) == 0:
			for range n {
				text = append(text, byte(r.Uint32()))
			}
		default:
			back := min(len(text), [...]int{1 + r.IntN(9), window - 4 + r.IntN(9), 1 + r.IntN(window)}[r.IntN(3)])
			for range n {
				text = append(text, text[len(text)-back])
			}
		}
	}
	return text[:size]
}

// roundTrip writes text in parts of random sizes, and reads it back up to some of its blocks.
func roundTrip(t *testing.T, e *Encoder, r *rand.Rand, text []byte) {
	var stream bytes.Buffer
	e.Reset(&stream)
	for written := 0; written < len(text); {
		n := min(1+r.IntN(1<<r.IntN(19)), len(text)-written)
		e.Kind, e.NoMatches = r.IntN(Kinds)*r.IntN(2), r.IntN(16) == 0
		e.Write(text[written:][:n])
		written += n
		if written < len(text) && r.IntN(2) == 0 {
			continue
		}
		e.Flush()
		if written == len(text) || r.IntN(8) == 0 {
			got, err := Decode([]byte("before"), stream.Bytes())
			if err != nil || !bytes.Equal(got[len("before"):], text[:written]) {
				t.Fatalf("%d bytes came back as %d: %v", written, len(got), err)
			}
		}
	}
}

// One encoder writes every stream, and some texts twice, so that what it has left from the last one looks like a match.
func TestAStreamCanBeReadUpToAnyBlock(t *testing.T) {
	e, r := new(Encoder), rand.New(rand.NewPCG(1, 2))
	for i := range 300 {
		text := generate(r, [...]int{1 + r.IntN(100), 2*window - 8 + r.IntN(16), r.IntN(6 * window)}[i%3])
		roundTrip(t, e, r, text)
		roundTrip(t, e, r, text[min(r.IntN(3), len(text)):])
	}
}

func FuzzAnyTextComesBack(f *testing.F) {
	f.Add([]byte("the same words, the same words, and the same again"), uint64(1), uint32(2*window-20))
	e := new(Encoder)
	f.Fuzz(func(t *testing.T, text []byte, seed uint64, before uint32) {
		r := rand.New(rand.NewPCG(seed, 0))
		roundTrip(t, e, r, slices.Concat(generate(r, int(before%(3*window))), text, text))
	})
}

func FuzzDecodeTakesAnyBytes(f *testing.F) {
	f.Add(stored())
	f.Fuzz(func(t *testing.T, stream []byte) {
		if text, _ := Decode(nil, stream); len(text) > len(stream)*window {
			t.Errorf("%d bytes gave %d", len(stream), len(text))
		}
	})
}

const storedText = "Vaults keep what they were given, and what they were given must open in every later release, whatever its encoder does. " +
	"A later block has no table of its own, and takes that of an earlier one. " +
	"Vaults keep what they were given............................................ and no more."

// stored is a stream of three blocks, as the first release with this package wrote it. The first two are of kind 1.
func stored() []byte {
	b, _ := hex.DecodeString("ffb60c591b10e04102f0ffff0bd95292ff27297d295f92afcbc6f8265d2e7a02adc337c5be174d9e7de34cf63dfa5cc7b4c3e3faf2b7ef" +
		"732d3b788fbe2dd9f6a7d919037f2ddadaa13d4af6faf769073fe6ce754cfbfc7d8d7309acbb10ff10001019201602b50728adbb35fb9e" +
		"2c6f7ddbda5eccce75cc8defab39351b67b2bd98fdb24bcd6ddac6756c1fcf2cbbf8082013f3200000202b7c100d9203241310e8c500ff" +
		"ff3f41ff8222220032a8ff2957c1f035b68eafcf2b1de67feadbab9f8c0120bf1f20000020a600200218")
	return b
}

func TestAStoredStreamStillOpens(t *testing.T) {
	if got, err := Decode(nil, stored()); string(got) != storedText {
		t.Errorf("got %q: %v", got, err)
	}
	if _, err := Decode(nil, stored()[:len(stored())-1]); err == nil {
		t.Error("a stream that ends inside a block was read")
	}
}

func TestProseAndCodeShrinkAboutAsWithDeflate(t *testing.T) {
	for _, pattern := range []string{"../../docs/*/*.md", "../../core/wire/*.go"} {
		var ours, theirs bytes.Buffer
		e := new(Encoder)
		e.Reset(&ours)
		deflater, _ := flate.NewWriter(&theirs, flate.BestSpeed)
		paths, _ := filepath.Glob(pattern)
		for _, path := range paths {
			text, _ := os.ReadFile(path)
			e.Write(text)
			deflater.Write(text)
		}
		e.Flush()
		deflater.Flush()
		if len(paths) == 0 || ours.Len() > theirs.Len()*105/100 {
			t.Errorf("%d files of %s take %d bytes, and %d with DEFLATE", len(paths), pattern, ours.Len(), theirs.Len())
		}
	}
}
