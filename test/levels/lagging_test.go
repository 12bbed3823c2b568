package levels

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tapseal/tapseal/test/harness"
	"github.com/tapseal/tapseal/test/support/checkout"
	"github.com/tapseal/tapseal/test/support/longtest"
)

// tap-1 keeps this release while two later ones come into force. The second of those has a new tap level too.
func TestATapLagsAcrossTwoRaisesAndHoldsUpOnlyTheTapLevel(t *testing.T) {
	longtest.Only(t)
	path := checkout.Path("core/build/nextlevel.go")
	third := nextLevel(t, "-overlay", longtest.Overlay(t, map[string]string{path: longtest.Changed(t, path, "= 3, 1", "= 4, 2")}))
	c := start(t, harness.Binary(t), nextLevel(t), underLoad...)
	second, stop := c.next, c.startLoad()
	var others []string
	for _, n := range c.Nodes() {
		if n.Name != "tap-1" {
			others = append(others, n.Name)
		}
	}
	c.install(second, others...)
	c.raiseTerm("level = 3", "--in=30s")

	// Level 2 is still in force, and the third release does not speak it.
	for _, name := range []string{"replica-1", "vault-0", "checker-2"} {
		c.Drain(name)
		c.launch(name, third)
		harness.Eventually(t, name+" to refuse", func() bool { return c.hasLogged(name, "this release is too new") && !harness.Running(c.Node(name).PID) })
		c.launch(name, second)
		c.WaitReady(name)
	}
	c.waitLevel(3)

	c.next = third
	c.install(third, others...)
	for _, name := range []string{"replica-2", "vault-1", "replayer-0"} { // Their accord.toml still has level 2.
		c.Drain(name)
		must(0, os.RemoveAll(c.Node(name).Data))
		c.launch(name, third)
		c.WaitReady(name)
		if !c.hasFile(name, "amended.toml") {
			t.Errorf("%s has not saved the amendment, without which it could not start alone", name)
		}
	}
	c.raiseTerm("level = 4")
	c.waitLevel(4)
	c.install(c.this, "tap-1")
	_, got := c.proposeTerm("tap_level = 2")
	c.wantRefusal(got, "tap-1")
	c.install(third, "tap-1")
	c.raiseTerm("tap_level = 2")
	c.WaitClosed(len(c.Epochs()) + 8)
	c.wantNoHarm(stop())

	bundle := filepath.Join(t.TempDir(), "bundle")
	c.Must("export", "--epoch=1", "--out", bundle)
	if got := harness.RunProgram(t, third, "verify", "--accord", c.firstAccord, bundle); got.Exit != 0 {
		t.Errorf("the third release should verify evidence of level 2: %+v", got)
	}

	c.Drain("tap-1")
	c.launch("tap-1", c.this)
	harness.Eventually(t, "the earlier release to refuse", func() bool { return c.hasLogged("tap-1", "the accord has tap_level 2") })
	if got := c.Run("status"); !strings.Contains(got.Stdout, "level 4 and tap_level 2") {
		t.Errorf("status should give both levels: %s", got.Stdout)
	}
}

// waitLevel waits until a level is in force, and the epochs before it are closed.
func (c *upgrading) waitLevel(level float64) {
	harness.Eventually(c.t, "the level to come into force", func() bool { return c.Metric("checker-1", "level") == level })
	c.WaitClosed(len(c.Epochs()) + 2)
}
