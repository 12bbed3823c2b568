package harness

import (
	"math/bits"
	"os"
	"path/filepath"
	"testing"

	"github.com/tapseal/tapseal/internal/operator/shard"
)

// WantWholeStripes reads the vaults' data folders, and fails the test unless they hold some stripes and
// each has all of its shards, every one on a vault of its own. Nothing may be written or pruned meanwhile.
func WantWholeStripes(t testing.TB, when string, folders ...string) {
	t.Helper()
	type name struct {
		stream shard.Stream
		block  uint64
	}
	type stripe struct {
		width   int
		indexes uint            // a bit for each shard that was found
		copies  map[[2]int]bool // each pair of a vault and an index that it holds
		vaults  map[int]bool
	}
	stripes := map[name]*stripe{}
	for vault, folder := range folders {
		for _, s := range shardsIn(t, folder) {
			n := name{s.Segment.Stream, s.Block}
			if stripes[n] == nil {
				stripes[n] = &stripe{width: s.Shape.Width(), copies: map[[2]int]bool{}, vaults: map[int]bool{}}
			}
			stripes[n].indexes |= 1 << s.Index
			stripes[n].copies[[2]int{vault, s.Index}], stripes[n].vaults[vault] = true, true
		}
	}
	broken, fewest := 0, shard.Widest
	for _, s := range stripes {
		distinct := bits.OnesCount(s.indexes)
		if distinct != s.width || len(s.copies) != s.width || len(s.vaults) != s.width {
			broken, fewest = broken+1, min(fewest, distinct)
		}
	}
	if broken > 0 || len(stripes) == 0 {
		t.Errorf("%s, %d of %d stripes are not whole; the worst has %d distinct shards", when, broken, len(stripes), fewest)
	}
}

// shardsIn returns the intact shards in a vault's data folder, without the end marks.
func shardsIn(t testing.TB, folder string) (shards []shard.Shard) {
	paths, _ := filepath.Glob(filepath.Join(folder, "*", "*.shards")) // the pattern is valid
	for _, path := range paths {
		b, err := os.ReadFile(path)
		if err != nil {
			t.Fatal(err)
		}
		for file := new(shard.HeaderCompressor); len(b) > 0; {
			s, size, err := file.Parse(b)
			b = b[max(size, 1):]
			if err == nil && len(s.Data) > 0 {
				shards = append(shards, s)
			}
		}
	}
	return shards
}
