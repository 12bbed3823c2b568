package process

import (
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestANodeRunsOnlyWhileSomeDiskIsMountedWhereItsDataWas(t *testing.T) {
	// Each mount is a device, its root and a mount point, in which ~ is the test's folder. The data is in "~/my disk/data".
	const above, own, store = `8:1 / ~/my\040disk`, `8:1 / ~/my\040disk/data`, `8:1 / ~/my\040disk/data/store`
	const sandboxOnDisk, sandboxOnRoot = `8:1 /data ~/my\040disk/data`, `8:0 ~/my\040disk/data ~/my\040disk/data`
	const bound, boundBare = `8:1 /vault ~/my\040disk`, `8:0 /srv/disk/vault ~/my\040disk`
	const thirdBare = `8:9 /srv/disk/vault ~/my\040disk` // The note is on 8:0, and so not on the host's own disk.
	for name, c := range map[string]struct {
		before, after []string
		refused       bool
	}{
		"it never had a disk":                          {nil, nil, false},
		"it gets its first disk":                       {nil, []string{own}, false},
		"the same disk":                                {[]string{above}, []string{above}, false},
		"a new disk":                                   {[]string{own}, []string{`8:2 / ~/my\040disk/data`}, false},
		"a new disk, behind a bind mount":              {[]string{bound}, []string{`8:2 /vault ~/my\040disk`}, false},
		"the host gets its first disk":                 {[]string{boundBare}, []string{bound}, false},
		"a whole disk replaces a subvolume":            {[]string{bound}, []string{above}, false},
		"the host's disk is missing, at the same path": {[]string{`8:1 /srv/disk/vault ~/my\040disk`}, []string{boundBare}, true},
		"the host's disk is missing, at a longer path": {[]string{`8:1 /@persist/srv/disk/vault ~/my\040disk`}, []string{boundBare}, true},
		"the host's disk comes, at a longer path":      {[]string{boundBare}, []string{`8:1 /@persist/srv/disk/vault ~/my\040disk`}, false},
		"the bare mount point is on a third disk":      {[]string{bound}, []string{`8:9 /disk/vault ~/my\040disk`}, true},
		"and has a shorter path":                       {[]string{`8:1 /@persist/vault ~/my\040disk`}, []string{`8:9 /vault ~/my\040disk`}, true},
		"the host's disk is missing":                   {[]string{bound}, []string{boundBare}, true},
		"the host's whole disk is missing":             {[]string{above}, []string{boundBare}, true},
		"the host's subvolume is missing":              {[]string{`8:1 /@data ~/my\040disk`}, []string{boundBare}, true},
		"a whole disk is missing from a third":         {[]string{above}, []string{thirdBare}, true},
		"a subvolume is missing from a third":          {[]string{`8:1 /@data ~/my\040disk`}, []string{thirdBare}, true},
		"a third gets a whole disk":                    {[]string{thirdBare}, []string{above}, false},
		"a third gets a disk, which looks like a loss": {[]string{thirdBare}, []string{bound}, true},
		"a new disk, further in":                       {[]string{above}, []string{own}, false},
		"a neighbour's disk is missing":                {[]string{`8:1 / ~/my\040disk/dat`}, nil, false},
		"it leaves a sandbox":                          {[]string{sandboxOnRoot}, nil, false},
		"the disk above is missing":                    {[]string{above}, nil, true},
		"its own disk is missing":                      {[]string{own, `8:2 / ~/my\040disk`}, []string{`8:2 / ~/my\040disk`}, true},
		"its store's disk is missing":                  {[]string{store}, nil, true},
		"a bind mount is missing":                      {[]string{`8:0 /elsewhere ~/my\040disk/data`}, nil, true},
		"the disk is missing, in sandbox":              {[]string{above, sandboxOnDisk}, []string{sandboxOnRoot}, true},
	} {
		t.Run(name, func(t *testing.T) {
			dir := resolve(t.TempDir())
			note := filepath.Join(dir, "node.mounts")
			if err := os.Symlink(dir, filepath.Join(dir, "link")); err != nil {
				t.Fatal(err)
			}
			start := func(folder string, mounts []string) error {
				var table string
				for _, m := range append(mounts, "8:0 / /") {
					table += fmt.Sprintf("2 1 %s rw - ext4 /dev/x rw\n", strings.ReplaceAll(m, "~", dir))
				}
				data := filepath.Join(dir, "link", folder)
				return checkMounts(parseMounts(table), note, slog.New(slog.DiscardHandler), data, filepath.Join(data, "store"))
			}
			if err := start("my disk/data", c.before); err != nil {
				t.Fatal(err)
			}
			if err := start("other", []string{"8:3 / ~/other"}); err != nil {
				t.Fatalf("on another folder: %v", err)
			}
			for range 2 {
				if err := start("my disk/data", c.after); (err != nil) != c.refused {
					t.Fatalf("got %v, and want a refusal: %v", err, c.refused)
				}
			}
			if err := os.Remove(note); err != nil || start("my disk/data", c.after) != nil {
				t.Errorf("deleting the note does not help (%v)", err)
			}
		})
	}
}
