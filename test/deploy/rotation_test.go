package deploy

import (
	"strings"
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/config"
	"github.com/tapseal/tapseal/internal/accord"
	"github.com/tapseal/tapseal/internal/site"
	"github.com/tapseal/tapseal/test/harness"
	"github.com/tapseal/tapseal/test/support/longtest"
)

// The office is away for most of this test, so nothing is drawn or pruned. Meanwhile four of the five vaults lose their
// disks. A block needs two shards, so the data under the old key can be revealed only if it was repaired.
func TestTheRetentionKeyRotatesWithNoLostReveal(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	c := harness.Start(t, "--vaults=5", "--epoch=2s", "--deadline=1m", "--policy=overdue=10m")
	keyOf := func(name string) config.Secrets { return must(config.LoadSecrets(site.Dir(c.Dir).Key(name))) }
	oldKey := keyOf("vault-0").Retention
	refused := func(step, why string) {
		t.Helper()
		result := c.Run("keys", "retention", step)
		if result.Exit != 2 || !strings.Contains(result.Stderr, why) {
			t.Fatalf("%s should be refused with %q: %+v", step, why, result)
		}
	}
	restart := func(names ...string) {
		t.Helper()
		for _, name := range names {
			c.Stop(name)
			c.Restart(name)
			c.WaitReady(name)
		}
	}
	wipe := func(vault string) {
		t.Helper()
		c.Wipe(vault)
		restart(vault)
	}
	var answers []harness.Answer
	chat := func() {
		t.Helper()
		for range 5 {
			answers = append(answers, harness.WaitAnswer(t, c.Links[0], harness.Request("Rotate", 50, true)))
		}
	}

	c.Stop("office-0")
	chat()
	refused("use", "no new key")

	// A step waits for a tap that cannot answer just now.
	c.Stop("tap-0")
	added := make(chan harness.Result, 1)
	go func() { added <- c.Run("keys", "retention", "add") }()
	time.Sleep(time.Second) // so that its first attempt fails
	c.Restart("tap-0")
	if result := <-added; result.Exit != 0 {
		t.Fatalf("add: %+v", result)
	}
	wipe("vault-0")
	wipe("vault-1")
	restart("vault-2", "vault-3")
	refused("use", "vault-4 lacks the new key")
	refused("drop", "not in use yet")
	restart("vault-4")
	c.Must("keys", "retention", "use")

	// With one gateway away, the requests must go through the other: first under the old key, and then under the new.
	c.Stop("gateway-0")
	chat()
	c.Restart("gateway-0")
	c.WaitReady("gateway-0")
	refused("drop", "gateway-1 still encrypts with another key")
	c.Kill("gateway-1")
	chat()
	refused("drop", "gateway-1 does not answer")
	restart("gateway-1")
	wipe("vault-2")
	wipe("vault-3")
	restart("vault-0", "vault-1", "vault-4") // so that none is left for which the old key is still the main one
	refused("drop", "still hold data that the new key does not decrypt")

	c.Restart("office-0")
	c.WantClean()
	harness.Eventually(t, "the old key to be dropped", func() bool { return c.Run("keys", "retention", "drop").Exit == 0 })
	for _, name := range []string{"operator", "gateway-1", "vault-4"} {
		if keys := accord.RetentionKeys(keyOf(name)); len(keys) != 1 || keys[0] == oldKey {
			t.Errorf("%s has %d retention keys, or the old one", name, len(keys))
		}
	}
	restart("vault-0", "vault-1", "vault-2", "vault-3", "vault-4")
	chat()
	c.WantClean()
	c.WantSealed(answers...)
}
