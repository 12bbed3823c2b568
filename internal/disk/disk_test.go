package disk

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sync"
	"testing"
)

func TestAFolderReplacesWholeFilesAndReadsAllOrFails(t *testing.T) {
	f := Folder(t.TempDir())
	if err := errors.Join(f.Write("a"+Draft, 0, []byte("left by a crash")), Replace(f, "a", []byte("new")), f.Remove("b")); err != nil {
		t.Fatal(err)
	}
	names, _ := f.List()
	if data, err := ReadFile(f, "a"); string(data) != "new" || err != nil || !slices.Equal(names, []string{"a"}) {
		t.Fatalf("the folder has %v, and the file %q: %v", names, data, err)
	}
	if f.Read("a", 1, make([]byte, 3)) == nil || !errors.Is(f.Sync("b"), fs.ErrNotExist) {
		t.Fatal("what is not there should be an error")
	}
}

// BenchmarkCommit makes one batch from each of 64 lanes durable, in each way that a replica could.
func BenchmarkCommit(b *testing.B) {
	const lanes, batch, reserved = 64, 512, 16 << 20
	for _, way := range []struct {
		name    string
		files   int
		inPlace bool
	}{
		{"one journal, in place", 1, true},
		{"one journal, growing", 1, false},
		{"a file each, in place", lanes, true},
		{"a file each, growing", lanes, false},
	} {
		b.Run(way.name, func(b *testing.B) {
			f, data, size := Folder(b.TempDir()), make([]byte, lanes*batch/way.files), reserved/way.files
			write := func(offset int, data []byte) {
				var writers sync.WaitGroup
				for i := range way.files {
					writers.Go(func() {
						if err := errors.Join(f.Write(fmt.Sprint(i), int64(offset), data), f.Sync(fmt.Sprint(i))); err != nil {
							b.Error(err)
						}
					})
				}
				writers.Wait()
			}
			if way.inPlace {
				write(0, make([]byte, size))
			}
			for offset := 0; b.Loop(); offset += len(data) {
				if way.inPlace {
					offset %= size
				}
				write(offset, data)
			}
		})
	}
}
