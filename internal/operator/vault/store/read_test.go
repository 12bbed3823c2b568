package store

import (
	"bytes"
	"slices"
	"syscall"
	"testing"

	"github.com/tapseal/tapseal/internal/operator/shard"
	"github.com/tapseal/tapseal/proto/vaultpb"
)

// countingReader fails from one offset to another, as a bad sector does.
type countingReader struct {
	file     []byte
	bad, end int64
	calls    int
}

func (r *countingReader) ReadAt(b []byte, at int64) (int, error) {
	r.calls++
	readable := r.file
	if at < r.end {
		readable = r.file[:r.bad]
	}
	n, err := bytes.NewReader(readable).ReadAt(b, at)
	if err != nil && at < r.end {
		err = syscall.EIO
	}
	return n, err
}

// With a call for each shard, vaults on slow disks finished no opening within a short deadline.
func TestShardsThatLieCloseAreReadTogether(t *testing.T) {
	for name, c := range map[string]struct {
		between, bad, calls int
		want                []uint64
	}{
		"close":        {between: maxRunGap, bad: -1, calls: 1, want: []uint64{0, 1, 2, 3, 4, 5}},
		"far apart":    {between: maxRunGap + 1, bad: -1, calls: 6, want: []uint64{0, 1, 2, 3, 4, 5}},
		"a bad sector": {between: 100, bad: 2, calls: 3, want: []uint64{0, 1, 3, 4, 5}},
	} {
		t.Run(name, func(t *testing.T) {
			h, disk := fileEntry{IndexEntry: new(vaultpb.IndexEntry)}, new(countingReader)
			for block := range 6 {
				b := sample(uint64(block), 200)
				if block == c.bad {
					disk.bad, disk.end = int64(len(disk.file)+1), int64(len(disk.file)+len(b))
				}
				h.Blocks, h.Offsets, h.Sizes = append(h.Blocks, uint32(block)), append(h.Offsets, uint32(len(disk.file))), append(h.Sizes, uint32(len(b)))
				disk.file = slices.Concat(disk.file, b, make([]byte, c.between))
			}
			var got []uint64
			var failed int
			h.read(disk, stream, func(b []byte, err error) bool {
				if err != nil {
					failed++
					return true
				}
				s, _, err := shard.Parse(b)
				if err != nil {
					t.Fatal(err)
				}
				got = append(got, s.Block)
				return true
			})
			if len(got)+failed != 6 {
				t.Errorf("%d blocks and %d errors do not account for six blocks", len(got), failed)
			}
			if !slices.Equal(got, c.want) || disk.calls != c.calls {
				t.Errorf("got blocks %v in %d calls, want %v in %d", got, disk.calls, c.want, c.calls)
			}
		})
	}
}
