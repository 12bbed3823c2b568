package retention

import (
	"math/rand/v2"
	"net/http"
	"os"
	"path"
	"path/filepath"
	"testing"

	"github.com/tapseal/tapseal/internal/operator/vault/store"
	"github.com/tapseal/tapseal/test/bubble"
	"github.com/tapseal/tapseal/test/support/longtest"
)

// A fault harms one vault under load, calls meanwhile, and leaves the vault running.
type fault struct {
	name string
	harm func(t *testing.T, c *bubble.Cluster, name string, meanwhile func())
}

var faults = []fault{
	{"killed", func(_ *testing.T, c *bubble.Cluster, name string, meanwhile func()) {
		c.Kill(name)
		meanwhile()
		c.Restart(name)
	}},
	{"paused", func(_ *testing.T, c *bubble.Cluster, name string, meanwhile func()) {
		c.Pause(name)
		meanwhile()
		c.Resume(name)
	}},
	{"wiped", func(_ *testing.T, c *bubble.Cluster, name string, meanwhile func()) {
		c.Wipe(name)
		c.Restart(name)
		meanwhile()
	}},
	{"restored from an old copy", func(_ *testing.T, c *bubble.Cluster, name string, meanwhile func()) {
		c.Kill(name)
		restore := c.Backup(name)
		c.Restart(name)
		meanwhile()
		restore()
		c.Restart(name)
	}},
	{"corrupted", func(t *testing.T, c *bubble.Cluster, name string, meanwhile func()) {
		bubble.Eventually(t, "the damage to be noticed", func() bool {
			scribble(c, name)
			meanwhile()
			return c.Metric(name, "vault_damaged_files_total") > 0
		})
		bubble.Eventually(t, "every file to be scrubbed", func() bool { return passesFsck(t, c, name) })
	}},
	{"full", func(t *testing.T, c *bubble.Cluster, name string, meanwhile func()) {
		c.RestartWith(name, "--capacity=1")
		bubble.Eventually(t, name+" to be full", func() bool { return c.Metric(name, "vault_room") == 2 })
		meanwhile()
		c.Restart(name)
	}},
}

// scribble damages a few bytes in each page of each of a vault's files of shards, and of their indexes.
func scribble(c *bubble.Cluster, vault string) {
	for name, content := range c.Files(vault) {
		for at := 30; at+3 < len(content) && path.Dir(name) == "shards"; at += 4096 {
			for i := range 3 {
				c.Disk(vault).Flip(name, 8*(at+i)+rand.IntN(8))
			}
		}
	}
}

// passesFsck checks a copy of a vault's shards as "tapseal fsck" does.
func passesFsck(t *testing.T, c *bubble.Cluster, vault string) bool {
	dir := t.TempDir()
	defer os.RemoveAll(dir)
	for name, content := range c.Files(vault) {
		check(t, os.WriteFile(filepath.Join(dir, path.Base(name)), content, 0o600))
	}
	report, err := store.Check(dir)
	check(t, err)
	return len(report.Damage) == 0
}

// Draws go on throughout, so each harmed vault also has a share of reveals to be covered.
func TestAnyOneVaultCanFailUnderLoad(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t)
		stop := c.StartReferenceLoad(reference(50, 1))
		awaitTraffic(t, c, 20)
		for i, f := range faults {
			t.Log(vault(i), "is", f.name)
			f.harm(t, c, vault(i), func() { awaitEpochs(t, c, 1) })
			c.WaitReady(vault(i))
		}
		wantAllAnswered(t, stop())
		c.WantClean()
	})
}

// The office is away, so all that was served must outlast all the faults. At the end
// three vaults are gone: every block then needs each shard that the others rebuilt.
func TestVaultsCanBeLostOneAfterAnother(t *testing.T) {
	longtest.Only(t)
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, "--taps=2", "--epoch=4s", "--samples=100")
		c.Stop("office-0")
		stop := c.StartReferenceLoad(withLongPrompts(reference(500, 2)))
		awaitTraffic(t, c, 500)
		for i := range 18 {
			f, name := faults[i%len(faults)], vault(i%9)
			if i >= 9 {
				f = faults[2] // in the second turn no original shard is left anywhere
			}
			t.Log(name, "is", f.name)
			f.harm(t, c, name, func() { awaitTraffic(t, c, 500) })
			c.WaitReady(name)
			c.WaitRepaired(name)
		}
		c.Wipe(vault(3), vault(4))
		awaitTraffic(t, c, 500)
		wantAllAnswered(t, stop())
		c.Wipe(vault(8))
		c.Restart("office-0")
		t.Logf("%+v", c.WantClean())
	})
}

func TestOneVaultDownAndAnotherPausedFailNothing(t *testing.T) {
	longtest.Only(t)
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t)
		stop := c.StartReferenceLoad(reference(50, 3))
		awaitTraffic(t, c, 20)
		c.Kill(vault(1))
		c.Pause(vault(2))
		defer c.Resume(vault(2))
		awaitEpochs(t, c, 3)
		wantAllAnswered(t, stop())
		c.WantClean()
	})
}

func TestWithTooFewVaultsRequestsAreRefused(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t)
		c.Chat(8)
		c.Kill(vault(0), vault(4), vault(8))
		request := bubble.Request("anyone there?", 10, true)
		for range 5 {
			if a := c.Post("tap-0", request); a.Status != http.StatusServiceUnavailable {
				t.Fatalf("with six of nine vaults, a request got %d: %s", a.Status, a.Response)
			}
		}
		c.Restart(vault(4))
		c.WaitAnswer("tap-0", request)
		c.WantClean()
	})
}
