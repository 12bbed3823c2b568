package bubble

import (
	"math/bits"
	"path"
	"strings"

	"github.com/tapseal/tapseal/internal/disk"
	"github.com/tapseal/tapseal/internal/operator/shard"
	"github.com/tapseal/tapseal/internal/operator/vault/store"
)

// WantWholeStripes reads the disks of the accord's vaults, and fails the test unless they hold some stripes and
// each has all of its shards, every one on a vault of its own. Nothing may be written or pruned meanwhile.
func (c *Cluster) WantWholeStripes(when string) {
	c.t.Helper()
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
	for vault, holder := range c.Names("vault") {
		for _, s := range c.Shards(holder) {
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
		c.t.Errorf("%s, %d of %d stripes are not whole; the worst has %d distinct shards", when, broken, len(stripes), fewest)
	}
}

// Shards returns the intact shards on a vault's disk, without the end marks.
func (c *Cluster) Shards(vault string) (shards []shard.Shard) {
	for name, b := range c.Files(vault) {
		if !strings.HasSuffix(name, ".shards") {
			continue
		}
		b = store.Unmask(path.Base(name), b)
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

// Files returns a copy of every file on a node's disk, by its name.
func (c *Cluster) Files(name string) map[string][]byte {
	c.t.Helper()
	snapshot, files := c.Disk(name).Copy(), map[string][]byte{}
	names, err := snapshot.List()
	c.check(err)
	for _, name := range names {
		files[name], err = disk.ReadFile(snapshot, name)
		c.check(err)
	}
	return files
}
