package process

import (
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tapseal/tapseal/core/node"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/internal/nodedisk"
	"github.com/tapseal/tapseal/test/support/nodetest"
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
			self := nodetest.New(t, nodetest.Counts{wire.Vault: 1}).Self("vault-0")
			start := func(folder string, mounts []string) error {
				var table string
				for _, m := range append(mounts, "8:0 / /") {
					table += fmt.Sprintf("2 1 %s rw - ext4 /dev/x rw\n", strings.ReplaceAll(m, "~", dir))
				}
				self.Dir, self.Run = filepath.Join(dir, "link", folder), rand.Text()
				return checkPlace(self, "store", parseMounts(table), note)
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

// A host starts a vault under a given table of mounts, in which ~ is its data folder.
type host struct {
	self *node.Self
	note string
}

func newHost(t *testing.T) host {
	self := nodetest.New(t, nodetest.Counts{wire.Vault: 1}).Self("vault-0")
	return host{self, filepath.Join(t.TempDir(), "vault-0"+mountsSuffix)}
}

func (h host) start(mounts ...string) error {
	var table string
	for _, m := range append(mounts, "8:0 / /") {
		table += fmt.Sprintf("2 1 %s rw\n", strings.ReplaceAll(m, "~", resolve(h.self.Dir)))
	}
	h.self.Run = rand.Text()
	err := checkPlace(h.self, "store", parseMounts(table), h.note)
	if err == nil {
		_, err = nodedisk.ClaimFolder(h.self)
	}
	return err
}

// The folder keeps its files here while its mount goes, as if they had been copied to the mount point.
func TestNoCopyUnderTheMountPointPassesForTheDisk(t *testing.T) {
	for name, laterStarts := range map[string]int{"of the last run": 0, "of an earlier run": 1} {
		h := newHost(t)
		identity := h.self.StatePath("identity")
		err := h.start("8:1 / ~")
		copied, reading := os.ReadFile(identity)
		for range laterStarts {
			err = errors.Join(err, h.start("8:1 / ~"))
		}
		if err := errors.Join(err, reading, os.WriteFile(identity, copied, 0o600)); err != nil {
			t.Fatal(err)
		}
		if h.start() == nil || h.start("8:0 /srv/disk ~") == nil {
			t.Errorf("it ran on a copy %s that was left under the mount point", name)
		}
		if err := errors.Join(h.start("8:1 / ~"), os.Remove(h.note), h.start("8:2 /@subvolume ~")); err != nil {
			t.Errorf("when its disk came back, or after a move to a subvolume: %v", err)
		}
		if err := errors.Join(os.Remove(h.note), h.start(), h.start("8:3 / ~/store")); err != nil {
			t.Errorf("after its folder was moved, and its note deleted: %v", err)
		}
		if h.start() == nil {
			t.Error("it ran without the disk of its store")
		}
	}
}

func TestNeitherAnOldNoteNorADamagedOneLetsANodeRunOnItsMountPoint(t *testing.T) {
	for _, format := range []string{"%s\t/\tanother disk\n", "\xff%s"} {
		h := newHost(t)
		if err := os.WriteFile(h.note, fmt.Appendf(nil, format, resolve(h.self.Dir)), 0o600); err != nil {
			t.Fatal(err)
		}
		if h.start() == nil {
			t.Errorf("with the note %q, it ran without its disk", format)
		}
		err := h.start("8:1 / ~")
		note, _ := os.ReadFile(h.note)
		if _, _, reading := node.DecodeState(mountsSuffix, note); err != nil || reading != nil || h.start() == nil {
			t.Errorf("the note %q was not replaced: %v, %v", format, err, reading)
		}
	}
}

func TestANodeWithADiskDoesNotRunWithoutItsNote(t *testing.T) {
	h := newHost(t)
	h.note = filepath.Join(h.note, "no such folder", "note")
	if h.start("8:1 / ~") == nil {
		t.Error("it ran, and nothing would notice a missing disk at its next start")
	}
	if err := h.start(); err != nil {
		t.Errorf("with no disk to note: %v", err)
	}
}

func TestAFirstStartWaitsForTheDiskThatTheHostDeclares(t *testing.T) {
	const fstab = "# /dev/c /srv ext4\nUUID=a / ext4 defaults\n/dev/s none swap sw\nUUID=b /srv/my\\040disk xfs nofail\n"
	const root, disk = "2 1 8:0 / / rw\n", "2 1 8:1 / /srv/my\\040disk rw\n"
	if checkFstab("/srv/my disk/vault", fstab, parseMounts(root)) == nil {
		t.Error("it ran on the bare mount point")
	}
	const sandbox = "2 1 8:0 /srv/my\\040disk/vault /srv/my\\040disk/vault rw\n"
	if checkFstab("/srv/my disk/vault", fstab, parseMounts(root+sandbox)) == nil {
		t.Error("it took a folder that is bound onto itself for the disk")
	}
	mounted := checkFstab("/srv/my disk/vault", fstab, parseMounts(root+disk))
	if err := errors.Join(mounted, checkFstab("/srv/vault", fstab, parseMounts(root))); err != nil {
		t.Error(err)
	}
}

func TestOnlyADiskThatComesLateIsNotedAsCoveringData(t *testing.T) {
	h := newHost(t)
	covered := filepath.Join(h.self.Dir, nodedisk.CoveredFile)
	const root = "2 1 8:0 / / rw\n"
	disk := root + "2 1 8:1 / " + resolve(h.self.Dir) + " rw\n"
	if err := os.MkdirAll(h.self.Dir, 0o700); err != nil {
		t.Fatal(err)
	}
	for i, table := range []string{disk, root, root, disk, disk} {
		noteCovered(h.self, "store", parseMounts(table), h.note)
		if noted := os.Remove(covered) == nil; noted != (i == 3) {
			t.Errorf("start %d: noted is %t", i, noted)
		}
	}
}
