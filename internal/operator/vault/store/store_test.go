package store

import (
	"bytes"
	"errors"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/tapseal/tapseal/audit"
	"github.com/tapseal/tapseal/internal/link"
	"github.com/tapseal/tapseal/internal/operator/shard"
)

var track = shard.Track{Conn: link.ConnID{Lane: audit.LaneID{Tap: "tap-0", Number: 1}, Conn: 1}}

// sample returns a shard of a track with ten blocks, and ten exchanges, in each segment.
func sample(block uint64, size int) []byte {
	start := block / 10 * 10
	s := shard.Shard{
		Segment: shard.Segment{Track: track, Start: start}, Block: block, Limit: start + 10,
		Shape: shard.ShapeFor(9), Data: bytes.Repeat([]byte{shard.Version}, size),
	}
	return s.Append(nil)
}

func open(t *testing.T, dir string) *Store {
	t.Helper()
	s, err := Open(dir)
	if err != nil {
		t.Fatal(err)
	}
	return s
}

func put(t *testing.T, s *Store, from, to uint64, size int) {
	t.Helper()
	for block := from; block < to; block++ {
		if err := s.Put(sample(block, size)); err != nil {
			t.Fatal(err)
		}
	}
}

// fileOf returns the file that a store makes of some shards, and where each ends in it.
func fileOf(t testing.TB, shards ...[]byte) (file []byte, ends []int) {
	var a shard.Abridger
	for _, b := range shards {
		s, _, err := shard.Parse(b)
		if err != nil {
			t.Fatal(err)
		}
		file = a.Append(file, &s, b)
		ends = append(ends, len(file))
	}
	return file, ends
}

// blocks returns the intact blocks that a read gives.
func blocks(s *Store, through uint64) (found []uint64) {
	for _, b := range s.Read(track, through) {
		if parsed, _, err := shard.Parse(b); err == nil {
			found = append(found, parsed.Block)
		}
	}
	slices.Sort(found)
	return found
}

func TestACrashAtAnyByteKeepsTheShardsBeforeIt(t *testing.T) {
	whole, ends := fileOf(t, sample(0, 5), sample(1, 5), sample(2, 5))
	for cut := range len(whole) {
		dir := t.TempDir()
		if err := os.WriteFile(filepath.Join(dir, "000000000004.shards"), whole[:cut], 0o600); err != nil {
			t.Fatal(err)
		}
		if report, err := Check(dir); err != nil || len(report.Damage) > 0 {
			t.Fatalf("a torn tail is reported as %v, %v", report.Damage, err)
		}
		s := open(t, dir)
		put(t, s, 3, 4, 5)
		kept, _ := slices.BinarySearch(ends, cut+1)
		if got, want := blocks(s, 3), append([]uint64{0, 1, 2}[:kept], 3); !slices.Equal(got, want) {
			t.Fatalf("cut at %d: got blocks %v, want %v", cut, got, want)
		}
		s.Close()
	}
}

func TestMemoryKeepsFewIndexesAndPruningFreesWholeFiles(t *testing.T) {
	dir := t.TempDir()
	s := open(t, dir)
	put(t, s, 0, 300, 100<<10)
	s.Close()
	s = open(t, dir)
	defer s.Close()
	for block := uint64(2); block < 300; block += 10 {
		if got := blocks(s, block); !slices.Equal(got, []uint64{block - 2, block - 1, block}) {
			t.Fatalf("reading through %d gave %v", block, got)
		}
	}
	if loaded := len(s.filter(func(f *file) bool { return f.index != nil })); loaded > recentIndexes || s.Stats().Files <= recentIndexes {
		t.Errorf("%d of %d indexes are in memory", loaded, s.Stats().Files)
	}
	for _, oldest := range []uint64{0, 9, 155, 299, 300} {
		if err := s.Prune(func(audit.LaneID) uint64 { return oldest }); err != nil {
			t.Fatal(err)
		}
		if oldest < 300 && len(blocks(s, oldest/10*10+9)) != 10 {
			t.Errorf("the segment of exchange %d was pruned", oldest)
		}
		if most := int64(300-oldest+50) * 100 << 10; s.Stats().Bytes > most {
			t.Errorf("at %d, %d bytes are left", oldest, s.Stats().Bytes)
		}
	}
	if left, _ := os.ReadDir(dir); len(left) > 0 {
		t.Errorf("%d files are left", len(left))
	}
}

// A segment's end mark is in the next file, with later segments' marks. That file is still being written.
func TestLaterWritesDoNotKeepWhatIsDead(t *testing.T) {
	s := open(t, t.TempDir())
	defer s.Close()
	write := func(start, limit uint64, size int) {
		piece := shard.Shard{Segment: shard.Segment{Track: track, Start: start}, Block: start, Limit: limit, Shape: shard.ShapeFor(9), Data: make([]byte, size)}
		if err := s.Put(piece.Append(nil)); err != nil {
			t.Fatal(err)
		}
	}
	prune := func(oldest uint64, least, most int64) {
		t.Helper()
		if err := s.Prune(func(audit.LaneID) uint64 { return oldest }); err != nil || s.Stats().Bytes < least || s.Stats().Bytes > most {
			t.Fatalf("at %d, %d bytes are left: %v", oldest, s.Stats().Bytes, err)
		}
	}
	write(1, 1000, minFileSize)
	write(1, 10, 0)
	write(2, 1000, minFileSize/2)
	write(2, 20, 0)
	prune(9, minFileSize*3/2, 2*minFileSize)
	prune(10, minFileSize/2, minFileSize)
	write(3, 1000, 100)
	prune(20, 100, 200)
}

func TestAFlippedBitCostsOneShard(t *testing.T) {
	dir := t.TempDir()
	s := open(t, dir)
	put(t, s, 0, 5, 100)
	s.Close()
	path := filepath.Join(dir, "000000000000.shards")
	b, _ := os.ReadFile(path)
	b[len(b)/2] ^= 1
	if err := os.WriteFile(path, b, 0o600); err != nil {
		t.Fatal(err)
	}
	if report, err := Check(dir); err != nil || len(report.Damage) != 1 || report.Shards != 4 {
		t.Errorf("the check gives %+v, %v", report, err)
	}
	s = open(t, dir)
	defer s.Close()
	if _, _, err := s.Scrub(0); err != nil {
		t.Fatal(err)
	}
	if held, _ := s.Held(shard.Segment{Track: track}); !slices.Equal(held, []uint32{0, 1, 3, 4}) || s.Stats().Losses != 1 {
		t.Errorf("it holds %v after %d losses", held, s.Stats().Losses)
	}
}

func TestAFailedWriteIsNotAcknowledgedAndTheNextGoesOn(t *testing.T) {
	dir := t.TempDir()
	s := open(t, dir)
	defer s.Close()
	if err := os.Mkdir(filepath.Join(dir, "000000000000.shards"), 0o700); err != nil {
		t.Fatal(err)
	}
	if s.Put(sample(0, 5)) == nil || s.Put(sample(1, 5)[1:]) == nil || s.Put(append(sample(1, 5), 0)) == nil {
		t.Fatal("a write that failed, or a damaged shard, was acknowledged")
	}
	put(t, s, 2, 3, 5)
	if got := blocks(s, 2); !slices.Equal(got, []uint64{2}) {
		t.Errorf("got blocks %v", got)
	}
}

// Tiny shards lean on an earlier header, which must be in the same file, and outlive an end mark's lower limit.
func TestTinyShardsAreReadAsTheyWereWritten(t *testing.T) {
	dir := t.TempDir()
	s := open(t, dir)
	if err := os.Mkdir(filepath.Join(dir, "000000000000.shards"), 0o700); err != nil || s.Put(sample(0, 5)) == nil {
		t.Fatal("the first write did not fail", err)
	}
	put(t, s, 0, 5, 5)
	s.finishActive()
	put(t, s, 5, 10, 5)
	mark := shard.Shard{Segment: shard.Segment{Track: track}, Block: 9, Limit: 3, Shape: shard.ShapeFor(9)}
	if err := errors.Join(s.Put(mark.Append(nil)), os.Remove(filepath.Join(dir, "000000000000.shards"))); err != nil {
		t.Fatal(err)
	}
	if got, unabridged := s.Stats().Bytes, int64(10*len(sample(0, 5))); got >= unabridged*3/4 {
		t.Errorf("%d bytes of shards take %d", unabridged, got)
	}
	for _, from := range []string{"memory", "the indexes", "a scan"} {
		got := s.Read(track, 9)
		for block := range uint64(10) {
			if !slices.ContainsFunc(got, func(b []byte) bool { return bytes.Equal(b, sample(block, 5)) }) {
				t.Errorf("by way of %s, block %d is lost", from, block)
			}
		}
		s.Close()
		if indexes, _ := filepath.Glob(filepath.Join(dir, "*"+indexSuffix)); from == "the indexes" {
			for _, path := range indexes {
				os.Remove(path)
			}
		}
		s = open(t, dir)
	}
	s.Close()
}

func TestAFileThatCannotBeOpenedIsNotTakenForEmpty(t *testing.T) {
	dir := t.TempDir()
	s := open(t, dir)
	put(t, s, 0, 3, 5)
	s.Close()
	s = open(t, dir)
	defer s.Close()
	path := filepath.Join(dir, "000000000000.shards")
	err := errors.Join(os.Rename(path, path+".aside"), os.Symlink(path, path), os.Remove(filepath.Join(dir, "000000000000.index")))
	if err != nil {
		t.Fatal(err)
	}
	if _, err := Open(dir); err == nil {
		t.Error("the store opened")
	}
	if _, _, err := s.Scrub(0); err == nil || len(blocks(s, 2)) > 0 {
		t.Error("the file was read")
	}
	if err := errors.Join(s.SaveIndexes(), s.Prune(func(audit.LaneID) uint64 { return 0 }), os.Rename(path+".aside", path)); err != nil {
		t.Fatal(err)
	}
	if got := blocks(s, 2); len(got) != 3 {
		t.Errorf("once it can be opened again, it gives blocks %v", got)
	}
}

func FuzzFiles(f *testing.F) {
	file, _ := fileOf(f, sample(0, 5), sample(1, 5), sample(11, 0))
	saved, _ := scan(file).encode()
	message, _ := unpack(saved)
	f.Add(file)
	f.Add(message)
	f.Fuzz(func(t *testing.T, b []byte) {
		if x, err := decodeIndex(pack(b)); err == nil {
			x.spans()
		}
		x := scan(b)
		saved, _ := x.encode()
		if again, err := decodeIndex(saved); err != nil || again.shards != x.shards || !maps.Equal(again.spans(), x.spans()) {
			t.Fatalf("the index changed on its way through a file: %v", err)
		}
	})
}
