package deploy

import (
	"path/filepath"
	"testing"

	"github.com/tapseal/tapseal/core/config"
	"github.com/tapseal/tapseal/core/wire"
)

func TestAnEnactOfTheOfficesOwnKeyCanBeRepeated(t *testing.T) {
	t.Parallel()
	c := startAmendable(t)
	key, public := c.newKey("office-0", "--replacing", c.keys())
	terms, _ := c.editTerms(func(t *wire.Terms) { nodeNamed(t, "office-0").Key, t.DrawKey = public.Key, public.Draw })
	proposal, before := filepath.Join(t.TempDir(), "proposal"), filepath.Join(t.TempDir(), "accord.toml")
	run := func(args ...string) {
		t.Helper()
		if result := c.accord(args...); result.Exit != 0 {
			t.Fatalf("%+v", result)
		}
	}
	run("propose", terms, "--from=1000", "--out", proposal)
	copyFile(c.desk.Accord(), before)
	run("enact", proposal, "--sign")
	copyFile(before, c.desk.Accord()) // as if it had been killed first
	run("enact", proposal, "--sign", "--new-key", key)
	if must(config.LoadAccord(c.desk.Accord())).AmendmentCount() != 1 {
		t.Error("accord.toml lacks the amendment")
	}
}
