package overwrite

import (
	"bytes"
	"math/rand/v2"
	"syscall"
	"testing"
)

// A file is in memory, and holds at most so many bytes.
type file struct {
	content  []byte
	capacity int
}

func (f *file) WriteAt(b []byte, offset int64) (n int, err error) {
	n = min(len(b), f.capacity-int(offset))
	if n < len(b) {
		err = syscall.ENOSPC
	}
	f.content = append(f.content, make([]byte, max(0, int(offset)+n-len(f.content)))...)
	return copy(f.content[offset:], b[:n]), err
}

func TestFewAppendsGrowTheFileAndOnlyZerosFollowTheLog(t *testing.T) {
	f := &file{capacity: 1 << 30}
	tail, log, grown := Tail{File: f}, []byte{}, 0
	for range 2000 {
		b, before := bytes.Repeat([]byte{byte(1 + rand.N(255))}, 1+rand.N(6000)), len(f.content)
		log = append(log, b...)
		if err := tail.Append(b); err != nil {
			t.Fatal(err)
		}
		if len(f.content) > before {
			grown++
		}
		if tail.End != int64(len(log)) || tail.Length != int64(len(f.content)) || tail.Length-tail.End > MostAhead {
			t.Fatalf("%d and %d, for a log of %d in a file of %d", tail.End, tail.Length, len(log), len(f.content))
		}
	}
	if !bytes.Equal(bytes.TrimRight(f.content, "\x00"), log) || grown > 60 {
		t.Errorf("the file differs from the log, or %d appends grew it", grown)
	}
}

func TestAReusedFileIsWrittenInWholeBlocksAndKeepsItsLength(t *testing.T) {
	f := &file{content: bytes.Repeat([]byte{9}, 3*Block), capacity: 3 * Block}
	tail := Tail{File: f, Length: 3 * Block}
	for range 2 {
		if err := tail.Append(bytes.Repeat([]byte{1}, 3000)); err != nil {
			t.Fatal(err)
		}
	}
	if ones, zeros := bytes.Count(f.content, []byte{1}), bytes.Count(f.content, []byte{0}); ones != 6000 || ones+zeros != 2*Block {
		t.Errorf("%d bytes of the log, and %d zeros", ones, zeros)
	}
}

func TestAFullDiskFailsOnlyAnAppendThatDoesNotFit(t *testing.T) {
	tail := Tail{File: &file{capacity: 100_500}}
	for tail.Append(make([]byte, 1000)) == nil {
	}
	if tail.End != 100_000 {
		t.Errorf("the log ends at %d", tail.End)
	}
}
