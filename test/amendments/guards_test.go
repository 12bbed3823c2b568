package amendments

import (
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/internal/health"
	"github.com/tapseal/tapseal/test/bubble"
)

func TestRacksAreNotTakenOutWhileOneIsDown(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, "--taps=1", "--vaults=9", "--racks=3", "--samples=2")
		terms := *c.Accord().Latest()
		terms.Nodes = slices.Clone(terms.Nodes)
		for i := range terms.Nodes {
			terms.Nodes[i].Rack = ""
		}
		guard := func() error { return health.CheckVaultsToAdd(t.Context(), c.As("gateway-0"), c.Accord(), terms) }
		if err := guard(); err != nil {
			t.Errorf("while all run: %v", err)
		}
		c.Kill("vault-0", "vault-3", "vault-6")
		if guard() == nil {
			t.Error("six vaults would confirm nothing")
		}
	})
}

func TestARetiringVaultReportsNoMargin(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, "--taps=1", "--vaults=3", "--samples=2", "--policy=hold=20")
		c.Amend(func(terms *wire.Terms) {
			c.Add("vault-3")(terms)
			terms.Nodes = slices.DeleteFunc(terms.Nodes, func(n wire.Node) bool { return n.Name == "vault-0" })
		})
		bubble.Eventually(t, "no margin", func() bool { return math.IsNaN(c.Metric("vault-0", "vault_loss_margin")) })
	})
}

func TestStatusNamesAGatewayThatItsTapCannotReach(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, "--taps=1", "--vaults=3", "--gateways=2", "--samples=2")
		c.Partition([]string{"tap-0"}, []string{"gateway-1"})
		c.Restart("gateway-1")
		time.Sleep(6 * time.Second)
		named := func(l health.Line) bool { return l.Name == "gateway-1" && strings.Contains(l.Detail, "from tap-0") }
		if lines := c.Status(); !slices.ContainsFunc(lines, named) {
			t.Errorf("status says %v", lines)
		}
	})
}
