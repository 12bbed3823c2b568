package retention

import (
	"io/fs"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/tapseal/tapseal/test/harness"
)

// processes is a cluster of real processes, for what depends on a real file system, or on how long work takes.
type processes struct{ *harness.Cluster }

func startProcesses(t testing.TB, flags ...string) processes {
	return processes{harness.Start(t, flags...)}
}

func (c processes) Names(roles ...string) (names []string) {
	for _, n := range c.Nodes(roles...) {
		names = append(names, n.Name)
	}
	return names
}

// disk returns the blocks that the vaults' folders take, in bytes, as du counts them.
func (c processes) disk() (bytes float64) {
	for _, n := range c.Nodes("vault") {
		_ = filepath.WalkDir(n.Data, func(_ string, d fs.DirEntry, err error) error { // files come and go
			if err == nil && !d.IsDir() {
				if info, err := d.Info(); err == nil {
					bytes += float64(info.Sys().(*syscall.Stat_t).Blocks) * 512
				}
			}
			return nil
		})
	}
	return bytes
}
