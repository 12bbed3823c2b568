package store

import (
	"testing"

	"github.com/tapseal/tapseal/internal/disk"
)

// BenchmarkPut makes one shard of 4 KiB durable at a time.
func BenchmarkPut(b *testing.B) {
	s, err := Open(disk.Folder(b.TempDir()))
	if err != nil {
		b.Fatal(err)
	}
	defer s.Close()
	b.ReportAllocs()
	for block := uint64(0); b.Loop(); block++ {
		if err := s.Put(sample(block, 4<<10)); err != nil {
			b.Fatal(err)
		}
	}
}
