package deploy

import (
	"fmt"
	"maps"
	"math/bits"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/pelletier/go-toml/v2"

	"github.com/tapseal/tapseal/audit"
	"github.com/tapseal/tapseal/internal/accord"
	"github.com/tapseal/tapseal/internal/cluster/clustertest"
	"github.com/tapseal/tapseal/internal/longtest"
	"github.com/tapseal/tapseal/internal/operator/shard"
)

// fewestShards returns how many different shards the poorest stripe has in some vaults' folders.
func fewestShards(folders []string) int {
	type stripe struct {
		track shard.Track
		block uint64
	}
	places := map[stripe]uint{}
	for _, folder := range folders {
		for _, path := range must(filepath.Glob(filepath.Join(folder, "*", "*.shards"))) {
			for b, file := must(os.ReadFile(path)), new(shard.Abridger); len(b) > 0; {
				s, size, err := file.Parse(b)
				if b = b[max(size, 1):]; err == nil && len(s.Data) > 0 {
					places[stripe{s.Segment.Track, s.Block}] |= 1 << s.Index
				}
			}
		}
	}
	return bits.OnesCount(slices.MinFunc(slices.Collect(maps.Values(places)), func(a, b uint) int { return bits.OnesCount(a) - bits.OnesCount(b) }))
}

// A tenth vault shifts the ring under stripes that were laid on nine. The office is away, so those must
// last through the loss of each of their vaults. A vault that trusted its place on the new ring
// could rebuild its neighbour's shard, and its own would be gone for good.
func TestAVaultIsAddedUnderLoadAndTheOthersAreThenLostInTurn(t *testing.T) {
	longtest.Only(t)
	c := startAmendable(t, "--pace=200", "--policy=probe=1000h")
	c.Stop("office-0")
	answers := c.Chat(20)
	tr := startTraffic(t, c.Links)
	tr.flow(t)

	clustertest.Must(t, "keys", "new", "--dir", c.keys(), "vault-9")
	var public accord.Public
	check(toml.Unmarshal(must(os.ReadFile(filepath.Join(c.keys(), "vault-9.pub"))), &public))
	c.amend(func(t *audit.Terms) {
		t.Nodes = append(t.Nodes, audit.Node{Name: "vault-9", Role: audit.Vault, Key: public.Key, Addr: elsewhere(nodeNamed(t, "vault-0").Addr)})
	})
	data := t.TempDir()
	c.StartByHand("vault-9", []string{clustertest.Binary(t), "node", "--key", c.desk.Key("vault-9"), "--data", data, "--accord", c.desk.Accord()})
	clustertest.Eventually(t, "the gateways to take up the new vault", func() bool {
		return c.Metric("gateway-0", "retention_vaults_storing") == 10 && c.Metric("gateway-1", "retention_vaults_storing") == 10
	})
	clustertest.Eventually(t, "the new vault to hold shards", func() bool { return len(must(filepath.Glob(filepath.Join(data, "*", "*.shards")))) > 0 })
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
		fewest := fewestShards(folders)
		if t.Logf("after %s, each stripe has %d different shards at least", name, fewest); fewest < 8 {
			t.Error("that is too few to lose two vaults")
		}
	}
	c.Wipe("vault-2", "vault-6")
	c.Restart("office-0")
	c.WantClean()
	c.WantSealed(answers...)
}
