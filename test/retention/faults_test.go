package retention

import (
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"github.com/tapseal/tapseal/internal/longtest"
	"github.com/tapseal/tapseal/test/harness"
)

// A fault harms one vault under load, calls meanwhile, and leaves the vault running.
type fault struct {
	name string
	harm func(t *testing.T, c *harness.Cluster, name string, meanwhile func())
}

var faults = []fault{
	{"killed", func(_ *testing.T, c *harness.Cluster, name string, meanwhile func()) {
		c.Kill(name)
		meanwhile()
		c.Restart(name)
	}},
	{"paused", func(_ *testing.T, c *harness.Cluster, name string, meanwhile func()) {
		c.Pause(name)
		meanwhile()
		c.Resume(name)
	}},
	{"wiped", func(_ *testing.T, c *harness.Cluster, name string, meanwhile func()) {
		c.Wipe(name)
		c.Restart(name)
		meanwhile()
	}},
	{"restored from an old copy", func(t *testing.T, c *harness.Cluster, name string, meanwhile func()) {
		old, data := t.TempDir(), c.Node(name).Data
		c.Kill(name)
		check(t, os.CopyFS(old, os.DirFS(data)))
		c.Restart(name)
		meanwhile()
		c.Wipe(name)
		check(t, os.CopyFS(data, os.DirFS(old)))
		c.Restart(name)
	}},
	{"corrupted", func(t *testing.T, c *harness.Cluster, name string, meanwhile func()) {
		harness.Eventually(t, "the damage to be noticed", func() bool {
			files, _ := filepath.Glob(filepath.Join(c.Node(name).Data, "*", "*"))
			for _, file := range files {
				scribble(file)
			}
			meanwhile()
			return c.Metric(name, "vault_damaged_files_total") > 0
		})
		harness.Eventually(t, "every file to be scrubbed", func() bool {
			return harness.Run(t, "fsck", "--accord", filepath.Join(c.Dir, "accord.toml"), c.Node(name).Data).Exit == 0
		})
	}},
	{"full", func(t *testing.T, c *harness.Cluster, name string, meanwhile func()) {
		c.RestartWith(name, "--capacity=1")
		harness.Eventually(t, name+" to be full", func() bool { return c.Metric(name, "vault_room") == 2 })
		meanwhile()
		c.Restart(name)
	}},
}

// scribble overwrites a few bytes in each page of a file, if it is still there.
func scribble(path string) {
	f, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return
	}
	defer f.Close()
	if info, err := f.Stat(); err == nil {
		for at := int64(30); at+3 < info.Size(); at += 4096 {
			_, _ = f.WriteAt([]byte("rot"), at)
		}
	}
}

// Draws go on throughout, so each harmed vault also has a share of reveals to be covered.
func TestAnyOneVaultCanFailUnderLoad(t *testing.T) {
	t.Parallel()
	c := harness.Start(t)
	stop := c.StartLoad("--rate=50", "--seed=1")
	awaitTraffic(t, c, 20)
	for i, f := range faults {
		t.Log(vault(i), "is", f.name)
		f.harm(t, c, vault(i), func() { awaitEpochs(t, c, 1) })
		c.WaitReady(vault(i))
	}
	wantAllAnswered(t, stop())
	c.WantClean()
}

// The office is away, so all that was served must outlast all the faults. At the end
// three vaults are gone: every block then needs each shard that the others rebuilt.
func TestVaultsCanBeLostOneAfterAnother(t *testing.T) {
	longtest.Only(t)
	c := harness.Start(t, "--taps=2", "--epoch=4s", "--samples=100")
	c.Stop("office-0")
	stop := c.StartLoad("--rate=500", "--seed=2", "--long=0.002")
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
}

func TestOneVaultDownAndAnotherPausedFailNothing(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	c := harness.Start(t)
	stop := c.StartLoad("--rate=50", "--seed=3")
	awaitTraffic(t, c, 20)
	c.Kill(vault(1))
	c.Pause(vault(2))
	defer c.Resume(vault(2))
	awaitEpochs(t, c, 3)
	wantAllAnswered(t, stop())
	c.WantClean()
}

func TestWithTooFewVaultsRequestsAreRefused(t *testing.T) {
	t.Parallel()
	c := harness.Start(t)
	c.Chat(8)
	c.Kill(vault(0), vault(4), vault(8))
	request := harness.Request("anyone there?", 10, true)
	for range 5 {
		if a := harness.Post(c.Links[0], request); a.Status != http.StatusServiceUnavailable {
			t.Fatalf("with six of nine vaults, a request got %d: %s", a.Status, a.Response)
		}
	}
	c.Restart(vault(4))
	harness.WaitAnswer(t, c.Links[0], request)
	c.WantClean()
}
