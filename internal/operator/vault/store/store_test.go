package store

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"testing"
	"time"

	"golang.org/x/time/rate"

	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/internal/disk"
	"github.com/tapseal/tapseal/internal/operator/shard"
	"github.com/tapseal/tapseal/proto/vaultpb"
)

var stream = shard.Stream{Conn: link.ConnID{Lane: wire.LaneID{Tap: "tap-0", Number: 1}, Conn: 1}}

// sample returns a shard of a stream with ten blocks, and ten exchanges, in each segment.
func sample(block uint64, size int) []byte {
	start := block / 10 * 10
	s := shard.Shard{
		Segment: shard.Segment{Stream: stream, Start: start}, Block: block, Limit: start + 10,
		Shape: shard.ShapeFor(9), Data: bytes.Repeat([]byte{shard.Version}, size),
	}
	return s.Append(nil)
}

func open(t *testing.T, dir string) *Store {
	t.Helper()
	s, err := Open(disk.Folder(dir))
	if err != nil {
		t.Fatal(err)
	}
	return s
}

// path returns where a store on a real folder keeps a file of shards, or its index.
func (s *Store) path(f *file, suffix string) string {
	return filepath.Join(string(s.disk.(disk.Folder)), f.name(suffix))
}

func put(t *testing.T, s *Store, from, to uint64, size int) {
	t.Helper()
	for block := from; block < to; block++ {
		if err := s.Put(sample(block, size)); err != nil {
			t.Fatal(err)
		}
	}
}

func prune(s *Store, oldest uint64) (err error) {
	for all := false; !all && err == nil; {
		all, err = s.Prune(func(wire.LaneID) uint64 { return oldest })
	}
	return err
}

// fileOf returns the file that a store makes of some shards, and where each ends in it.
func fileOf(t testing.TB, shards ...[]byte) (file []byte, ends []int) {
	var a shard.HeaderCompressor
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

// blocks returns the intact blocks of a block's segment.
func blocks(s *Store, block uint64) (found []uint64) {
	for b := range s.Read(stream, block) {
		if parsed, _, err := shard.Parse(b); err == nil {
			found = append(found, parsed.Block)
		}
	}
	slices.Sort(found)
	return found
}

func TestACrashAtAnyByteKeepsTheShardsBeforeIt(t *testing.T) {
	whole, ends := fileOf(t, sample(0, 5), sample(1, 5), sample(2, 5))
	for length := range len(whole) {
		dir := t.TempDir()
		if err := os.WriteFile(filepath.Join(dir, "000000000004.v2.shards"), whole[:length], 0o600); err != nil {
			t.Fatal(err)
		}
		if report, err := Check(dir); err != nil || len(report.Damage) > 0 {
			t.Fatalf("a torn tail is reported as %v, %v", report.Damage, err)
		}
		s := open(t, dir)
		put(t, s, 3, 4, 5)
		kept, _ := slices.BinarySearch(ends, length+1)
		if got, want := blocks(s, 3), append([]uint64{0, 1, 2}[:kept], 3); !slices.Equal(got, want) {
			t.Fatalf("torn at %d: got blocks %v, want %v", length, got, want)
		}
		s.Close()
	}
}

func TestMemoryKeepsNoSavedIndexAndPruningFreesWholeFiles(t *testing.T) {
	dir := t.TempDir()
	s := open(t, dir)
	put(t, s, 0, 300, 100<<10)
	s.Close()
	s = open(t, dir)
	defer s.Close()
	for block := uint64(2); block < 300; block += 10 {
		if got := blocks(s, block); !slices.Equal(got, []uint64{block - 2, block - 1, block, block + 1, block + 2, block + 3, block + 4, block + 5, block + 6, block + 7}) {
			t.Fatalf("reading the segment of %d gave %v", block, got)
		}
	}
	for name, files := range s.filesBySection {
		if slices.ContainsFunc(files, func(f fileSection) bool { return f.index.sections[name].entries != nil }) {
			t.Error("an index is in memory")
		}
	}
	for _, oldest := range []uint64{0, 9, 155, 299, 300} {
		if err := prune(s, oldest); err != nil {
			t.Fatal(err)
		}
		if oldest < 300 && len(blocks(s, oldest/10*10+9)) != 10 {
			t.Errorf("the segment of exchange %d was pruned", oldest)
		}
		if most := int64(300-oldest+50) * 100 << 10; s.Stats().Bytes > most {
			t.Errorf("at %d, %d bytes are left", oldest, s.Stats().Bytes)
		}
	}
	if left, _ := os.ReadDir(dir); len(left)+len(s.filesBySection) > 0 {
		t.Errorf("%d files are left, and %d sections in memory", len(left), len(s.filesBySection))
	}
}

// A segment's end mark is in the next file, with later segments' marks. That file is still being written.
func TestLaterWritesDoNotKeepWhatHasExpired(t *testing.T) {
	s := open(t, t.TempDir())
	defer s.Close()
	write := func(start, limit uint64, size int) {
		piece := shard.Shard{Segment: shard.Segment{Stream: stream, Start: start}, Block: start, Limit: limit, Shape: shard.ShapeFor(9), Data: make([]byte, size)}
		if err := s.Put(piece.Append(nil)); err != nil {
			t.Fatal(err)
		}
	}
	want := func(oldest uint64, least, most int64) {
		t.Helper()
		if err := prune(s, oldest); err != nil || s.Stats().Bytes < least || s.Stats().Bytes > most {
			t.Fatalf("at %d, %d bytes are left: %v", oldest, s.Stats().Bytes, err)
		}
	}
	write(1, 1000, minFileSize)
	write(1, 10, 0)
	write(2, 1000, minFileSize/2)
	write(2, 20, 0)
	want(9, minFileSize*3/2, 2*minFileSize)
	want(10, minFileSize/2, minFileSize)
	write(3, 1000, 100)
	want(20, 100, 200)
}

func TestAFlippedBitCostsOneShard(t *testing.T) {
	dir := t.TempDir()
	s := open(t, dir)
	put(t, s, 0, 5, 100)
	s.Close()
	path := filepath.Join(dir, "000000000000.v2.shards")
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
	if _, err := s.Scrub(t.Context(), 0, rate.NewLimiter(rate.Inf, 0)); err != nil {
		t.Fatal(err)
	}
	if held, _ := s.Held(shard.Segment{Stream: stream}, 0); !slices.Equal(held, []uint32{0, 1, 3, 4}) || s.Stats().Losses != 1 {
		t.Errorf("it holds %v after %d losses", held, s.Stats().Losses)
	}
}

func TestACheckReportsAnIndexWhoseShardsAreGone(t *testing.T) {
	dir, shards, _ := firstFile(t)
	if err := os.Remove(shards); err != nil {
		t.Fatal(err)
	}
	if report, err := Check(dir); err != nil || len(report.Damage) != 1 {
		t.Errorf("the check gives %+v, %v", report, err)
	}
}

func TestAScrubRewritesTheDamagedIndexOfAFileWithATornEnd(t *testing.T) {
	dir, shards, index := firstFile(t)
	b, _ := os.ReadFile(shards)
	if err := errors.Join(os.WriteFile(shards, append(b, make([]byte, 100)...), 0o600), os.Remove(index)); err != nil {
		t.Fatal(err)
	}
	s := open(t, dir)
	defer s.Close()
	if err := errors.Join(s.SaveIndexes(), os.WriteFile(index, make([]byte, 100), 0o600)); err != nil {
		t.Fatal(err)
	}
	for _, want := range []int{1, 0} {
		if report, err := Check(dir); err != nil || len(report.Damage) != want {
			t.Errorf("the check gives %+v, %v, want %d problems", report, err, want)
		}
		_, err := s.Scrub(t.Context(), 0, rate.NewLimiter(rate.Inf, 0))
		if err := errors.Join(err, s.SaveIndexes()); err != nil {
			t.Fatal(err)
		}
	}
}

// Only the saved index tells a check that the damage in a file is already known.
func TestAScrubRewritesTheDamagedIndexOfADamagedFile(t *testing.T) {
	dir, shards, index := firstFile(t)
	s := open(t, dir)
	defer s.Close()
	for _, path := range []string{shards, index} {
		b, _ := os.ReadFile(path)
		b[len(b)/2] ^= 1
		if err := os.WriteFile(path, b, 0o600); err != nil {
			t.Fatal(err)
		}
		_, err := s.Scrub(t.Context(), 0, rate.NewLimiter(rate.Inf, 0))
		if err := errors.Join(err, s.SaveIndexes()); err != nil {
			t.Fatal(err)
		}
		if report, err := Check(dir); err != nil || len(report.Damage) > 0 || s.Stats().Losses != 1 {
			t.Errorf("after damage to %s and %d losses, the check gives %+v, %v", path, s.Stats().Losses, report, err)
		}
	}
}

// firstFile returns a stopped store with five shards, and the paths of their file and its index.
func firstFile(t *testing.T) (dir, shards, index string) {
	dir = t.TempDir()
	s := open(t, dir)
	put(t, s, 0, 5, 2000)
	s.Close()
	return dir, s.path(s.files[0], shardsSuffix), s.path(s.files[0], indexSuffix)
}

func TestAStartCountsDamageAndTrustsNoIndexOfAnotherLength(t *testing.T) {
	for name, c := range map[string]struct {
		edit          func(file []byte) []byte
		unindexed     bool
		held, damaged int
	}{
		"a flipped bit": {func(b []byte) []byte { b[len(b)/2] ^= 1; return b }, true, 4, 1},
		"a torn tail":   {func(b []byte) []byte { return b[:len(b)-1] }, true, 4, 0},
		"truncated":     {func(b []byte) []byte { return b[:len(b)-1] }, false, 4, 1},
		"an old index":  {func(b []byte) []byte { return append(b, sample(5, 2000)...) }, false, 6, 0},
	} {
		dir, shards, index := firstFile(t)
		b, err := os.ReadFile(shards)
		if c.unindexed {
			err = errors.Join(err, os.Remove(index))
		}
		if err := errors.Join(err, os.WriteFile(shards, c.edit(b), 0o600)); err != nil {
			t.Fatal(err)
		}
		s := open(t, dir)
		if held, _ := s.Held(shard.Segment{Stream: stream}, 0); len(held) != c.held || s.Stats().Losses != uint64(c.damaged) {
			t.Errorf("%s: it holds %v after %d losses", name, held, s.Stats().Losses)
		}
		s.Close()
	}
}

// A controller gives zeros for a moment, and reports no error.
func TestWhatIsMisreadOnceIsNeitherPrunedNorForgotten(t *testing.T) {
	scrub := func(s *Store) { _, _ = s.Scrub(t.Context(), 0, rate.NewLimiter(rate.Inf, 0)) }
	for name, meanwhile := range map[string]func(*Store){"a read": func(s *Store) { blocks(s, 4) }, "a scrub": scrub} {
		dir, shards, index := firstFile(t)
		s := open(t, dir)
		b, err := os.ReadFile(shards)
		err = errors.Join(err, os.WriteFile(shards, make([]byte, len(b)), 0o600), os.Truncate(index, 0))
		meanwhile(s)
		if s.Stats().Losses != 1 {
			t.Errorf("%s did not tell repair", name)
		}
		err = errors.Join(err, os.WriteFile(shards, b, 0o600), s.SaveIndexes(), prune(s, 0))
		scrub(s)
		if err != nil || len(blocks(s, 4)) != 5 {
			t.Errorf("after %s it gives blocks %v: %v", name, blocks(s, 4), err)
		}
		s.Close()
	}
}

func TestAFileThatCannotBeRemovedKeepsNoOther(t *testing.T) {
	dir, _, index := firstFile(t)
	s := open(t, dir)
	defer s.Close()
	put(t, s, 10, 11, 5)
	if err := errors.Join(os.Remove(index), os.MkdirAll(filepath.Join(index, "in the way"), 0o700)); err != nil {
		t.Fatal(err)
	}
	if err := prune(s, 20); err == nil || s.Stats().Files != 1 {
		t.Errorf("%d files are left: %v", s.Stats().Files, err)
	}
}

func TestAFailedWriteIsNotAcknowledgedAndTheNextGoesOn(t *testing.T) {
	dir := t.TempDir()
	s := open(t, dir)
	defer s.Close()
	if err := os.Mkdir(filepath.Join(dir, "000000000000.v2.shards"), 0o700); err != nil {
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

// Tiny shards depend on an earlier header, which must be in the same file, and outlive an end mark's lower limit.
func TestTinyShardsAreReadAsTheyWereWritten(t *testing.T) {
	dir := t.TempDir()
	s := open(t, dir)
	if err := os.Mkdir(filepath.Join(dir, "000000000000.v2.shards"), 0o700); err != nil || s.Put(sample(0, 5)) == nil {
		t.Fatal("the first write did not fail", err)
	}
	put(t, s, 0, 5, 5)
	s.finishActive(small)
	put(t, s, 5, 10, 5)
	mark := shard.Shard{Segment: shard.Segment{Stream: stream}, Block: 9, Limit: 3, Shape: shard.ShapeFor(9)}
	if err := errors.Join(s.Put(mark.Append(nil)), os.Remove(filepath.Join(dir, "000000000000.v2.shards"))); err != nil {
		t.Fatal(err)
	}
	if got, uncompressed := s.Stats().Bytes, int64(10*len(sample(0, 5))); got >= uncompressed*3/4 {
		t.Errorf("%d bytes of shards take %d", uncompressed, got)
	}
	for _, from := range []string{"memory", "the indexes", "a scan"} {
		var got [][]byte
		for b := range s.Read(stream, 9) {
			got = append(got, b)
		}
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
	path := filepath.Join(dir, "000000000000.v2.shards")
	err := errors.Join(os.Rename(path, path+".aside"), os.Symlink(path, path), os.Remove(filepath.Join(dir, "000000000000.index")))
	if err != nil {
		t.Fatal(err)
	}
	if _, err := Open(disk.Folder(dir)); err == nil {
		t.Error("the store opened")
	}
	if _, err := s.Scrub(t.Context(), 0, rate.NewLimiter(rate.Inf, 0)); err == nil || len(blocks(s, 2)) > 0 {
		t.Error("the file was read")
	}
	if err := errors.Join(s.SaveIndexes(), prune(s, 0), os.Rename(path+".aside", path)); err != nil {
		t.Fatal(err)
	}
	if got := blocks(s, 2); len(got) != 3 {
		t.Errorf("once it can be opened again, it gives blocks %v", got)
	}
}

// Segments reach over several sections and files, and repair has put old ones among the new.
func TestReadsAndInventoriesAgreeWithAListOfAllThatWasStored(t *testing.T) {
	dir, r := t.TempDir(), rand.New(rand.NewPCG(1, 2))
	var stored []shard.Shard
	for start := uint64(0); start < 20*sectionBlocks; {
		blocks := 1 + r.Uint64N([]uint64{10, 300, 3 * sectionBlocks}[r.IntN(3)])
		s := shard.Shard{Segment: shard.Segment{Stream: stream, Start: start}, Limit: 1, Shape: shard.ShapeFor(9), Data: make([]byte, 60)}
		start += blocks
		if r.IntN(3) == 0 {
			continue // it went to other vaults
		}
		for s.Block = s.Segment.Start; s.Block < start; s.Block++ {
			stored = append(stored, s)
		}
		s.Block, s.Data = start-1, nil
		stored = append(stored, s)
	}
	batches := slices.Collect(slices.Chunk(stored, 150))
	r.Shuffle(len(batches), func(i, j int) { batches[i], batches[j] = batches[j], batches[i] })

	s := open(t, dir)
	var at Position
	for i, batch := range batches {
		var encoded [][]byte
		var want, got []uint64 // blocks, and for an end mark the block's complement
		for _, one := range batch {
			encoded, want = append(encoded, one.Append(nil)), append(want, one.Block)
			if one.Data == nil {
				want[len(want)-1] = ^one.Block
			}
		}
		if err := s.Put(encoded...); err != nil {
			t.Fatal(err)
		}
		if i%7 == 0 {
			s.finishActive(small)
			_ = s.SaveIndexes()
		}
		for more := true; more; {
			at, more, _ = s.Inventory(at, func(h *shard.Entry) {
				for _, b := range h.Blocks {
					got = append(got, h.Header.Segment.Start+uint64(b))
				}
				if h.End != 0 && slices.Contains(want, ^(h.End-1)) { // it may be repeated with later shards
					got = append(got, ^(h.End - 1))
				}
			})
		}
		slices.Sort(want)
		slices.Sort(got)
		if !slices.Equal(got, want) {
			t.Fatalf("after storing %v, the inventory goes on with %v", want, got)
		}
	}

	for _, from := range []string{"as written", "after a start", "with damaged indexes"} {
		for range 100 {
			var want []uint64
			block := r.Uint64N(21 * sectionBlocks)
			if i := slices.IndexFunc(stored, func(s shard.Shard) bool { return s.Block == block }); i >= 0 {
				for _, other := range stored {
					if other.Segment == stored[i].Segment && len(other.Data) > 0 {
						want = append(want, other.Block)
					}
				}
				slices.Sort(want)
			}
			if got := blocks(s, block); !slices.Equal(got, want) {
				t.Fatalf("%s, the segment of %d gave %d blocks, want %d", from, block, len(got), len(want))
			}
		}
		s.Close()
		s = open(t, dir)
		if indexes, _ := filepath.Glob(filepath.Join(dir, "*"+indexSuffix)); from == "after a start" {
			for _, path := range indexes {
				b, _ := os.ReadFile(path)
				b[len(b)/2] ^= 1
				_ = os.WriteFile(path, b, 0o600)
			}
		}
	}
	s.Close()
}

func TestPruningAnEpochTakesSeveralSteps(t *testing.T) {
	s := open(t, t.TempDir())
	defer s.Close()
	put(t, s, 0, 20, 768<<10)
	before, began := s.Stats().Bytes, time.Now()
	if all, err := s.Prune(func(wire.LaneID) uint64 { return 20 }); all || err != nil || s.Stats().Bytes > before-s.freeRate() {
		t.Errorf("one step left %d of %d bytes: %v, %v", s.Stats().Bytes, before, all, err)
	}
	if took := time.Since(began); took < time.Second/2 {
		t.Errorf("it hardly rested: %v", took)
	}
	if err := prune(s, 20); err != nil || s.Stats().Files > 0 {
		t.Errorf("%d files are left: %v", s.Stats().Files, err)
	}
}

func FuzzFiles(f *testing.F) {
	file, _ := fileOf(f, sample(0, 5), sample(1, 5), sample(11, 0))
	x := plain.scan(file)
	saved := x.encode()
	f.Add(file)
	f.Add(saved)
	f.Add((&shard.Cursor{Rest: saved[x.sections[sectionName{stream: stream}].offset:]}).Field())
	f.Fuzz(func(t *testing.T, b []byte) {
		withSection := appendChecked(appendMessage([]byte(indexMagic), &vaultpb.IndexHead{Sections: 1}), b)
		for _, saved := range [][]byte{b, withSection} {
			if x, err := decodeIndex(saved); err == nil {
				x.addTo(spans{})
			}
		}
		x := plain.scan(b)
		if again, err := decodeIndex(x.encode()); err != nil || again.shards != x.shards || !reflect.DeepEqual(again.addTo(spans{}), x.addTo(spans{})) {
			t.Fatalf("the index changed on its way through a file: %v", err)
		}
	})
}
