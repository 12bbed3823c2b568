package bench

import (
	"context"
	"io/fs"
	"path/filepath"
	"time"

	"github.com/tapseal/tapseal/core/sleep"
)

// growthPoll is far shorter than the epochs for which a vault keeps a file.
const growthPoll = 500 * time.Millisecond

// A growth adds up how much the files in some folders have grown. It measures what a trial has stored from outside, so
// it covers parity and indexes, and any version's format. A file that is pruned still counts. So does the room that a
// vault reserves in its newest file, which can move the sum by half a megabyte for each vault.
type growth struct {
	folders []string
	sizes   map[string]int64 // of every file, when it was last seen
	bytes   int64
}

func newGrowth(folders []string) *growth {
	g := &growth{folders: folders, sizes: map[string]int64{}}
	g.look()
	g.bytes = 0
	return g
}

func (g *growth) look() {
	for _, folder := range g.folders {
		_ = filepath.Walk(folder, func(path string, info fs.FileInfo, err error) error {
			// A file may have been pruned since it was listed. A spare is a pruned file, and counts once it is used again.
			if err == nil && info.Mode().IsRegular() && filepath.Ext(path) != ".spare" {
				g.bytes += info.Size() - g.sizes[path]
				g.sizes[path] = info.Size()
			}
			return nil
		})
	}
}

// storedUntil returns how many bytes the vaults store from now until the given time, and how many of those are
// copies of samples, which they keep until the verdicts.
func (c *Cluster) storedUntil(ctx context.Context, end time.Time) (all, samples int64) {
	var folders, drawn []string
	for _, n := range c.Nodes {
		if n.Role == "vault" {
			folders, drawn = append(folders, n.Data), append(drawn, filepath.Join(n.Data, "drawn"))
		}
	}
	g, kept := newGrowth(folders), newGrowth(drawn)
	for time.Now().Before(end) && sleep.For(ctx, min(growthPoll, time.Until(end))) {
		g.look()
		kept.look()
	}
	return g.bytes, kept.bytes
}
