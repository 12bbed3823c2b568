package squeeze

import (
	"archive/zip"
	"bytes"
	"compress/flate"
	"flag"
	"io/fs"
	"math/rand/v2"
	"os"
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
			back := min(len(text), [...]int{1 + r.IntN(9), itemSize - 4 + r.IntN(9), 1 + r.IntN(longestRepeat)}[r.IntN(3)])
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
		e.Kind = r.IntN(Kinds) * r.IntN(2)
		switch part := text[written:][:n]; r.IntN(8) {
		case 0:
			e.WriteBytes(part)
		case 1, 2:
			e.WritePrompt(part)
		default:
			e.Write(part)
		}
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

// One encoder writes every stream, and some texts twice, so that what it has left from the last one looks like known words.
func TestAStreamCanBeReadUpToAnyBlock(t *testing.T) {
	e, r := new(Encoder), rand.New(rand.NewPCG(1, 2))
	for i := range 300 {
		text := generate(r, [...]int{1 + r.IntN(100), 2*itemSize - 8 + r.IntN(16), r.IntN(400 << 10)}[i%3])
		roundTrip(t, e, r, text)
		roundTrip(t, e, r, text[min(r.IntN(3), len(text)):])
	}
}

func FuzzAnyTextComesBack(f *testing.F) {
	f.Add([]byte("the same words, the same words, and the same again"), uint64(1), uint32(2*itemSize-20))
	e := new(Encoder)
	f.Fuzz(func(t *testing.T, text []byte, seed uint64, before uint32) {
		r := rand.New(rand.NewPCG(seed, 0))
		roundTrip(t, e, r, slices.Concat(generate(r, int(before%(48*itemSize))), text, text))
	})
}

func FuzzDecodeTakesAnyBytes(f *testing.F) {
	f.Add(stored()[:600])
	f.Fuzz(func(t *testing.T, stream []byte) {
		if text, _ := Decode(nil, stream); len(text) > len(stream)*longestRepeat {
			t.Errorf("%d bytes gave %d", len(stream), len(text))
		}
	})
}

func TestPromptsThatBeginAlikeAreStoredOnce(t *testing.T) {
	r := rand.New(rand.NewPCG(3, 4))
	for _, size := range []int{openingSize, 5000, 2*longestRepeat + 1} {
		var stream bytes.Buffer
		var want []byte
		e, system, sizes := new(Encoder), noise(r, size), []int{}
		e.Reset(&stream)
		for _, prompt := range [][]byte{slices.Concat(system, []byte("one")), system[:openingSize-1], slices.Concat(system, []byte("two")), system} {
			e.WritePrompt(prompt)
			e.Flush()
			want, sizes = append(want, prompt...), append(sizes, stream.Len())
		}
		if got, err := Decode(nil, stream.Bytes()); err != nil || !bytes.Equal(got, want) {
			t.Errorf("prompts of %d bytes came back as %d: %v", len(want), len(got), err)
		}
		if again := sizes[3] - sizes[1]; again > 60 {
			t.Errorf("two more prompts with the same %d bytes took %d", size, again)
		}
	}
}

func noise(r *rand.Rand, size int) []byte {
	b := make([]byte, size)
	for i := range b {
		b[i] = byte(r.Uint32())
	}
	return b
}

func TestNoiseHardlyGrows(t *testing.T) {
	var stream bytes.Buffer
	e, text := new(Encoder), noise(rand.New(rand.NewPCG(5, 6)), 1<<20)
	e.Reset(&stream)
	e.Write(text)
	e.Flush()
	if stream.Len() > len(text)*103/100 {
		t.Errorf("%d bytes of noise take %d", len(text), stream.Len())
	}
}

// storedText returns what the stored stream stands for. Its words fill the dictionary, and its codes are rebuilt many times.
func storedText() (parts [][]byte) {
	var words, alike []byte
	for i := range numbers + 4000 {
		words = append(words, ' ', 'a'+byte(i>>12), 'a'+byte(i>>8&15), 'a'+byte(i>>4&15), 'a'+byte(i&15))
		if i%64 == 63 {
			words = append(words, words[len(words)/2:][:40]...)
		}
	}
	for i := range 256 {
		alike = append(alike, byte(i*i))
	}
	prompt := []byte("Vaults keep what they were given, and what they were given must open in every later release, whatever its encoder does.")
	return [][]byte{prompt, alike, append(prompt, " No more"...), words}
}

var update = flag.Bool("update", false, "write testdata/stream again, which no release may have stored yet")

// stored is a stream of four blocks, as the first release with this package wrote it.
func stored() []byte {
	const path = "testdata/stream"
	if *update {
		var stream bytes.Buffer
		e := new(Encoder)
		e.Reset(&stream)
		for i, part := range storedText() {
			e.Kind = i
			[]func([]byte){e.WritePrompt, e.WriteBytes, e.WritePrompt, e.WritePrompt}[i](part)
			e.Flush()
		}
		os.WriteFile(path, stream.Bytes(), 0o644)
	}
	b, _ := os.ReadFile(path)
	return b
}

func TestAStoredStreamStillOpens(t *testing.T) {
	if got, err := Decode(nil, stored()); !bytes.Equal(got, slices.Concat(storedText()...)) {
		t.Errorf("got %d bytes: %v", len(got), err)
	}
	if _, err := Decode(nil, stored()[:len(stored())-1]); err == nil {
		t.Error("a stream that ends inside a block was read")
	}
}

// The input is a fixed copy of some of our own files, so that editing those cannot fail the test.
func TestProseAndCodeShrinkAboutAsWithDeflate(t *testing.T) {
	files, err := zip.OpenReader("testdata/prose-and-code.zip")
	if err != nil {
		t.Fatal(err)
	}
	defer files.Close()
	for pattern, percent := range map[string]int{"docs/*/*.md": 105, "core/wire/*.go": 105} {
		var ours, theirs bytes.Buffer
		e := new(Encoder)
		e.Reset(&ours)
		deflater, _ := flate.NewWriter(&theirs, flate.BestSpeed)
		paths, _ := fs.Glob(files, pattern)
		for _, path := range paths {
			text, err := fs.ReadFile(files, path)
			if err != nil {
				t.Fatal(err)
			}
			e.Write(text)
			deflater.Write(text)
		}
		e.Flush()
		deflater.Flush()
		t.Log(pattern, ours.Len(), theirs.Len())
		if len(paths) == 0 || ours.Len() > theirs.Len()*percent/100 {
			t.Errorf("%d files of %s take %d bytes, and %d with DEFLATE", len(paths), pattern, ours.Len(), theirs.Len())
		}
	}
}
