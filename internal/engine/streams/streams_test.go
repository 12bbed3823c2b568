package streams

import (
	"bytes"
	"slices"
	"testing"
)

// split returns the frames that a splitter finds in portions of the given size, encoded again.
func split(data []byte, portion int) (encoded []byte, err error) {
	var s Splitter
	for part := range slices.Chunk(data, portion) {
		part = bytes.Clone(part)
		frames, err := s.Split(nil, part)
		for _, f := range frames {
			encoded = Append(encoded, f.Kind, f.Stream, f.Data)
		}
		if err != nil {
			return encoded, err
		}
		clear(part) // A reader uses its buffer again.
	}
	return encoded, nil
}

func TestFramesAreFoundWhereverTheBytesAreCut(t *testing.T) {
	data := Append(nil, Head, 1, []byte("200"), []byte("\na:b"))
	if string(data) != "H\x00\x00\x00\x01\x00\x00\x00\x07200\na:b" {
		t.Fatalf("a frame is %q", data)
	}
	data = Append(Append(Append(data, End, 2), Data, 1<<31, []byte("data: [DONE]\n\n")), GoAway, 0)
	for portion := 1; portion <= len(data); portion++ {
		if got, err := split(data, portion); err != nil || !bytes.Equal(got, data) {
			t.Errorf("in portions of %d: %q, %v", portion, got, err)
		}
	}
}

func TestAFrameThatIsTooLongIsRefusedByItsHeader(t *testing.T) {
	longest := Append(nil, Data, 1, make([]byte, MaxData))
	if got, err := split(longest, 1000); err != nil || !bytes.Equal(got, longest) {
		t.Errorf("the longest frame: %v", err)
	}
	for portion := 1; portion <= HeaderSize; portion++ {
		if _, err := split(Append(nil, Data, 1, make([]byte, MaxData+1))[:HeaderSize], portion); err != ErrTooLong {
			t.Errorf("in portions of %d: %v", portion, err)
		}
	}
}

func FuzzSplit(f *testing.F) {
	f.Add(Append(Append(nil, Data, 1, []byte("abc")), End, 1), uint8(3))
	f.Add([]byte("D\x00\x00\x00\x01\xff\xff\xff\xff"), uint8(0))
	f.Fuzz(func(t *testing.T, data []byte, portion uint8) {
		whole, wantErr := split(data, len(data)+1)
		got, err := split(data, int(portion)+1)
		if !bytes.HasPrefix(data, whole) || !bytes.Equal(got, whole) || err != wantErr {
			t.Errorf("at once: %q, %v; in portions: %q, %v", whole, wantErr, got, err)
		}
	})
}
