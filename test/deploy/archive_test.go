package deploy

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tapseal/tapseal/core/config"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/internal/site"
	"github.com/tapseal/tapseal/test/harness"
	"github.com/tapseal/tapseal/test/support/longtest"
)

// An archived is a cluster whose office has an archive, which the test reads as files.
type archived struct {
	*amendable
	folder string
}

// restartOffice starts the office with an empty disk, and with its archive under root.
func (c *archived) restartOffice(root string) {
	c.folder = filepath.Join(root, must(config.LoadAccord(c.desk.Accord())).ID().String())
	c.Wipe("office-0")
	c.RestartWith("office-0", "--archive="+root)
}

func (c *archived) bundle(epoch int) string {
	return filepath.Join(c.folder, fmt.Sprintf("epoch-%010d.bundle", epoch))
}

// wantArchived waits until the archive has every epoch through the last, and verifies them with nothing but the archive's accord.
// It returns how many of them had challenges.
func (c *archived) wantArchived(last, amendments int) (checked int) {
	c.t.Helper()
	var accords []string
	harness.Eventually(c.t, "the accord to be archived", func() bool {
		accords = must(filepath.Glob(filepath.Join(c.folder, fmt.Sprintf("accord-%04d-*.toml", amendments))))
		return len(accords) > 0
	})
	if got := len(must(config.LoadAccord(accords[0])).Amendments()); got != amendments {
		c.t.Errorf("%s has %d amendments", accords[0], got)
	}
	for epoch := 1; epoch <= last; epoch++ {
		harness.Eventually(c.t, c.bundle(epoch), func() bool {
			_, err := os.Stat(c.bundle(epoch))
			return err == nil
		})
		said := harness.Must(c.t, "verify", "--accord", accords[0], c.bundle(epoch))
		if !strings.Contains(said, fmt.Sprintf("epoch %d of", epoch)) {
			c.t.Errorf("%s: %s", c.bundle(epoch), said)
		}
		if strings.HasPrefix(said, "ALL MATCH") {
			checked++
		}
	}
	return checked
}

func TestTheArchiveCatchesUpAfterOutagesAndLostDisksAndNeverOverwrites(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	root := filepath.Join(t.TempDir(), "archive")
	c := &archived{amendable: startAmendable(t, "--vaults=3", "--epoch=2s")}
	c.restartOffice(root)
	c.Chat(10)
	c.wantArchived(2, 0)

	// The audit goes on while the archive cannot be written.
	check(os.Rename(root, root+".away"))
	harness.Eventually(t, "a file to take the archive's place", func() bool { // the office may make the folder again first
		return os.RemoveAll(root) == nil && os.WriteFile(root, nil, 0o600) == nil
	})
	c.amend(func(terms *wire.Terms) { terms.Policy.Samples++ })
	last := c.WantClean().Epoch
	harness.Eventually(t, "the gauge to show the backlog", func() bool { return c.Metric("office-0", "archive_missing_objects") >= 2 })
	harness.Eventually(t, "the archive to be back", func() bool { return os.RemoveAll(root) == nil && os.Rename(root+".away", root) == nil })
	if c.wantArchived(last, 1) == 0 {
		t.Error("no archived epoch has a challenge")
	}

	// While the office is down, one bundle is deleted, and another is replaced by sound evidence of the wrong epoch.
	c.Kill("office-0")
	untouched, wrong := must(os.Stat(c.bundle(3))), must(os.ReadFile(c.bundle(3)))
	check(os.Remove(c.bundle(1)))
	check(os.WriteFile(c.bundle(2), wrong, 0o600))
	c.restartOffice(root)
	harness.Eventually(t, "the real bundle beside the wrong one", func() bool {
		result := harness.Run(t, "verify", "--accord", site.Dir(c.Dir).Accord(), c.bundle(2)+".2")
		return result.Exit == 0 && strings.Contains(result.Stdout, "epoch 2 of") && c.Metric("office-0", "archive_unsound_objects") == 1
	})
	if !bytes.Equal(must(os.ReadFile(c.bundle(2))), wrong) || !must(os.Stat(c.bundle(3))).ModTime().Equal(untouched.ModTime()) {
		t.Error("an object was overwritten")
	}
	check(os.Remove(c.bundle(2)))
	c.wantArchived(last, 1)
	harness.Eventually(t, "the gauge to clear", func() bool { return c.Metric("office-0", "archive_unsound_objects") == 0 })

	// Another folder gets the whole history, and gets it again after it is lost.
	folder := t.TempDir()
	c.restartOffice(folder)
	c.wantArchived(last, 1)
	check(os.Rename(c.folder, filepath.Join(folder, "lost")))
	c.wantArchived(last, 1)
}
