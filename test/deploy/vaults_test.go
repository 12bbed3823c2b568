package deploy

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/pelletier/go-toml/v2"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/internal/accord"
	"github.com/tapseal/tapseal/internal/health"
	"github.com/tapseal/tapseal/internal/site"
	"github.com/tapseal/tapseal/test/bubble"
	"github.com/tapseal/tapseal/test/harness"
	"github.com/tapseal/tapseal/test/support/longtest"
)

// A lost disk must not cause a missed reveal (P7), even after the set of vaults has changed. Replacing a vault
// changes the order of the ring on which old stripes were placed. A vault that is then wiped while its neighbour
// is away must rebuild its own shard, and not the neighbour's. The office is stopped until the end, so that
// nothing is drawn or pruned meanwhile.
func TestAVaultIsReplacedAndOthersAreWipedWhileTheirNeighboursAreAway(t *testing.T) {
	longtest.Only(t)
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, "--policy=probe=1000h")
		c.Stop("office-0")
		var answers []bubble.Answer
		for range 3 { // each start of a gateway picks another position on the ring
			answers = append(answers, c.Chat(10)...)
			c.Stop("gateway-0", "gateway-1")
			c.Restart("gateway-0", "gateway-1")
			c.WaitAnswer("tap-0", askFor("nano"))
		}
		c.Amend(c.Retire("vault-3"), c.Add("vault-9"))
		c.Wipe("vault-3")
		bubble.Eventually(t, "the new vault to hold shards", func() bool { return len(c.Shards("vault-9")) > 0 })

		for _, pair := range [][2]string{{"vault-1", "vault-2"}, {"vault-5", "vault-4"}} {
			wiped, away := pair[0], pair[1]
			c.Kill(away)
			c.Wipe(wiped)
			c.Restart(wiped)
			c.WaitRepaired(wiped)
			c.Restart(away)
			c.WaitRepaired(away)
		}
		bubble.Eventually(t, "every vault to be ready", func() bool {
			return !slices.ContainsFunc(c.Status(), func(l health.Line) bool {
				return strings.HasPrefix(l.Name, "vault-") && l.State != health.OK
			})
		})
		c.WantWholeStripes("after repair")
		c.Wipe("vault-0", "vault-7")
		c.Restart("office-0")
		c.WantClean()
		c.WantSealed(answers...)
	})
}

// Stripes that were placed on nine vaults must survive a tenth vault, and then the loss of each of the nine in
// turn (P7). A vault that derived its shard from the new ring could rebuild its neighbour's shard, and its own
// would be gone for good. The office is stopped until the end, so that nothing is drawn or pruned meanwhile.
func TestAVaultIsAddedUnderLoadAndTheOthersAreThenLostInTurn(t *testing.T) {
	longtest.Only(t)
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, "--pace=200", "--policy=probe=1000h")
		c.Stop("office-0")
		answers := c.Chat(20)
		tr := startTraffic(t, direct(poster(c), "tap-0"))
		tr.flow(t)

		c.Amend(c.Add("vault-9"))
		bubble.Eventually(t, "the gateways to take up the new vault", func() bool {
			return c.Metric("gateway-0", "retention_vaults_storing") == 10 && c.Metric("gateway-1", "retention_vaults_storing") == 10
		})
		bubble.Eventually(t, "the new vault to hold shards", func() bool { return len(c.Shards("vault-9")) > 0 })
		tr.flow(t)
		underLoad := tr.wantAllWhole(t)

		for _, i := range []int{1, 3, 5, 7, 0, 2, 4, 6, 8} {
			name := fmt.Sprint("vault-", i)
			c.Wipe(name)
			c.Restart(name)
			c.WaitReady(name)
			c.WaitRepaired(name)
			c.WantWholeStripes("after the loss of " + name)
		}
		c.Wipe("vault-2", "vault-6")
		c.Restart("office-0")
		c.WantClean()
		c.WantSealed(answers...)
		wantSealed(c, underLoad)
	})
}

// A second amendment must be told its true earliest epoch, and "tapseal up" must
// resume the cluster with the vaults that the amended accord names.
func TestUpResumesAfterAVaultWasReplaced(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	c := startAmendable(t)
	answers := c.Chat(5)
	harness.Eventually(t, "the vaults to know that they can spare one", func() bool { return c.Run("status").Exit == 0 })
	harness.Must(t, "keys", "new", "--dir", c.keys(), "vault-9")
	var public accord.Public
	check(toml.Unmarshal(must(os.ReadFile(filepath.Join(c.keys(), "vault-9.pub"))), &public))
	from := c.amend(func(t *wire.Terms) {
		retired := nodeNamed(t, "vault-3")
		added := wire.Node{Name: "vault-9", Role: wire.Vault, Key: public.Key, Addr: retired.Addr}
		t.Nodes = append(slices.DeleteFunc(t.Nodes, func(n wire.Node) bool { return n.Name == "vault-3" }), added)
	})
	file, _ := c.editTerms(func(t *wire.Terms) { t.Policy.Samples++ })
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
