package deploy

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/pelletier/go-toml/v2"

	"github.com/tapseal/tapseal/audit"
	"github.com/tapseal/tapseal/internal/accord"
	"github.com/tapseal/tapseal/internal/health"
	"github.com/tapseal/tapseal/internal/longtest"
	"github.com/tapseal/tapseal/internal/site"
	"github.com/tapseal/tapseal/test/harness"
)

// addVault makes a key for a new vault, has edit put its entry into the terms, and starts it. It returns its data folder.
func (c *amendable) addVault(name string, edit func(*audit.Terms, audit.Node)) string {
	harness.Must(c.t, "keys", "new", "--dir", c.keys(), name)
	var public accord.Public
	check(toml.Unmarshal(must(os.ReadFile(filepath.Join(c.keys(), name+".pub"))), &public))
	c.amend(func(t *audit.Terms) {
		edit(t, audit.Node{Name: name, Role: audit.Vault, Key: public.Key, Addr: elsewhere(nodeNamed(t, "vault-0").Addr)})
	})
	data := c.t.TempDir()
	c.StartByHand(name, []string{harness.Binary(c.t), "node", "--key", c.desk.Key(name), "--data", data, "--accord", c.desk.Accord()})
	return data
}

// A lost disk must not cause a missed reveal (P7), even after the set of vaults has changed. Replacing a vault
// changes the order of the ring on which old stripes were placed. A vault that is then wiped while its neighbour
// is away must rebuild its own shard, and not the neighbour's. The office is stopped until the end, so that
// nothing is drawn or pruned meanwhile.
func TestAVaultIsReplacedAndOthersAreWipedWhileTheirNeighboursAreAway(t *testing.T) {
	longtest.Variant(t) // package vault retires and wipes vaults in one process
	t.Parallel()
	c := startAmendable(t, "--policy=probe=1000h")
	c.Stop("office-0")
	var answers []harness.Answer
	for range 3 { // each start of a gateway picks another position on the ring
		answers = append(answers, c.Chat(10)...)
		c.Stop("gateway-0", "gateway-1")
		c.Restart("gateway-0", "gateway-1")
		harness.WaitAnswer(t, c.Links[0], askFor("nano"))
	}
	folders := []string{c.addVault("vault-9", func(t *audit.Terms, added audit.Node) {
		t.Nodes = append(slices.DeleteFunc(t.Nodes, func(n audit.Node) bool { return n.Name == "vault-3" }), added)
	})}
	c.Wipe("vault-3")
	for _, n := range c.Nodes("vault") {
		folders = append(folders, n.Data)
	}
	harness.Eventually(t, "the new vault to hold shards", func() bool {
		return len(must(filepath.Glob(filepath.Join(folders[0], "*", "*.shards")))) > 0
	})

	for _, pair := range [][2]string{{"vault-1", "vault-2"}, {"vault-5", "vault-4"}} {
		wiped, away := pair[0], pair[1]
		c.Kill(away)
		c.Wipe(wiped)
		c.RestartWith(wiped, "--accord", c.desk.Accord())
		c.WaitRepaired(wiped)
		c.RestartWith(away, "--accord", c.desk.Accord())
		c.WaitRepaired(away)
	}
	harness.Eventually(t, "every vault to be ready", func() bool {
		return !slices.ContainsFunc(harness.Lines[health.Line](t, c.Run("status", "--json").Stdout), func(l health.Line) bool {
			return strings.HasPrefix(l.Name, "vault-") && l.State != health.OK
		})
	})
	harness.WantWholeStripes(t, "after repair", folders...)
	c.Wipe("vault-0", "vault-7")
	c.Restart("office-0")
	c.WantClean()
	c.WantSealed(answers...)
}

// Stripes that were placed on nine vaults must survive a tenth vault, and then the loss of each of the nine in
// turn (P7). A vault that derived its shard from the new ring could rebuild its neighbour's shard, and its own
// would be gone for good. The office is stopped until the end, so that nothing is drawn or pruned meanwhile.
func TestAVaultIsAddedUnderLoadAndTheOthersAreThenLostInTurn(t *testing.T) {
	longtest.Only(t)
	c := startAmendable(t, "--pace=200", "--policy=probe=1000h")
	c.Stop("office-0")
	answers := c.Chat(20)
	tr := startTraffic(t, c.Links)
	tr.flow(t)

	data := c.addVault("vault-9", func(t *audit.Terms, added audit.Node) { t.Nodes = append(t.Nodes, added) })
	harness.Eventually(t, "the gateways to take up the new vault", func() bool {
		return c.Metric("gateway-0", "retention_vaults_storing") == 10 && c.Metric("gateway-1", "retention_vaults_storing") == 10
	})
	harness.Eventually(t, "the new vault to hold shards", func() bool { return len(must(filepath.Glob(filepath.Join(data, "*", "*.shards")))) > 0 })
	tr.flow(t)
	answers = append(answers, tr.wantAllWhole(t)...)

	folders := []string{data}
	for _, n := range c.Nodes("vault") {
		folders = append(folders, n.Data)
	}
	for _, i := range []int{1, 3, 5, 7, 0, 2, 4, 6, 8} {
		name := fmt.Sprint("vault-", i)
		c.Wipe(name)
		c.RestartWith(name, "--accord", c.desk.Accord())
		c.WaitReady(name)
		c.WaitRepaired(name)
		harness.WantWholeStripes(t, "after the loss of "+name, folders...)
	}
	c.Wipe("vault-2", "vault-6")
	c.Restart("office-0")
	c.WantClean()
	c.WantSealed(answers...)
}

// A second amendment must be told its true earliest epoch, and "tapseal up" must
// resume the cluster with the vaults that the amended accord names.
func TestUpResumesAfterAVaultWasReplaced(t *testing.T) {
	t.Parallel()
	c := startAmendable(t)
	answers := c.Chat(5)
	harness.Must(t, "keys", "new", "--dir", c.keys(), "vault-9")
	var public accord.Public
	check(toml.Unmarshal(must(os.ReadFile(filepath.Join(c.keys(), "vault-9.pub"))), &public))
	from := c.amend(func(t *audit.Terms) {
		retired := nodeNamed(t, "vault-3")
		added := audit.Node{Name: "vault-9", Role: audit.Vault, Key: public.Key, Addr: retired.Addr}
		t.Nodes = append(slices.DeleteFunc(t.Nodes, func(n audit.Node) bool { return n.Name == "vault-3" }), added)
	})
	file, _ := c.editTerms(func(t *audit.Terms) { t.Policy.Samples++ })
	if result := c.accord("propose", file, fmt.Sprint("--from=", from), "--out", file+".proposal"); !strings.Contains(result.Stderr, "at the earliest") {
		t.Errorf("a proposal from the same epoch as the last amendment gave %+v", result)
	}

	c.Down()
	copyFile(c.desk.Accord(), site.Dir(c.Dir).Accord())
	copyFile(c.desk.Key("vault-9"), site.Dir(c.Dir).Key("vault-9"))
	c.Up()
	c.WaitReady("vault-9")
	c.WantClean()
	c.WantSealed(answers...)
}
