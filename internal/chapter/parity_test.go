package chapter

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/tapseal/tapseal/internal/disk"
)

func TestParityRebuildsAnyShortStretchAndNeverGivesAWrongRecord(t *testing.T) {
	for _, size := range []int{100, 400_000} {
		f, random := Of(disk.Folder(t.TempDir()), nil, "facts", 8, 1), rand.NewChaCha8([32]byte{})
		records := make([][]byte, 8)
		for i := range records {
			records[i] = make([]byte, size+i)
			random.Read(records[i])
		}
		if f.Replace(records) != nil || f.Protect() != nil {
			t.Fatal("cannot write the files")
		}
		sound, _ := disk.ReadFile(f.Disk, f.Name)
		zeroed := func(at, n int) []byte { return slices.Concat(sound[:at], make([]byte, n), sound[at+n:]) }
		short := len(sound) / dataRows
		for i, damaged := range [][]byte{zeroed(0, short), zeroed(len(sound)/3, short), sound[:len(sound)-short], zeroed(200, 9*short)} {
			if disk.Replace(f.Disk, f.Name, damaged) != nil {
				t.Fatal("cannot damage the file")
			}
			_ = f.Protect() // which must not replace the parity
			for n, want := range records {
				if got, err := f.Recover(uint64(n + 1)); !bytes.Equal(got, want) && (i < 3 || err == nil) {
					t.Errorf("after damage %d, record %d of %d bytes gives %v", i, n, size, err)
				}
			}
		}
	}
}
