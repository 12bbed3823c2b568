package store

import (
	"slices"
	"testing"

	"github.com/tapseal/tapseal/internal/disk"
	"github.com/tapseal/tapseal/internal/operator/shard"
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

// BenchmarkARecipesSources finds 32 packs, among those of eight connections that are spread over about twenty files.
func BenchmarkARecipesSources(b *testing.B) {
	s, err := Open(disk.Folder(b.TempDir()))
	if err != nil {
		b.Fatal(err)
	}
	defer s.Close()
	var sources []shard.Segment
	for block := range uint64(1000) {
		var packs [][]byte
		for conn := range uint32(8) {
			pack := shard.Shard{Block: block, Limit: 1, Born: 1, Shape: shard.ShapeFor(9), Data: make([]byte, 1000)}
			pack.Segment = shard.Segment{Stream: stream, Start: block}
			pack.Segment.Stream.Kind, pack.Segment.Stream.Conn.Conn = shard.Shared, conn
			packs = append(packs, pack.Append(nil))
			if block%250 == 125 {
				sources = append(sources, pack.Segment)
			}
		}
		if err := s.Put(packs...); err != nil {
			b.Fatal(err)
		}
	}
	slices.SortFunc(sources, shard.Segment.Compare)
	b.Run("Holds", func(b *testing.B) {
		for b.Loop() {
			if !s.Holds(sources) {
				b.Fatal("a source is missing")
			}
		}
	})
	b.Run("Read", func(b *testing.B) {
		for b.Loop() {
			for _, source := range sources {
				for _, err := range s.Read(source.Stream, source.Start) {
					if err != nil {
						b.Fatal(err)
					}
				}
			}
		}
	})
}
