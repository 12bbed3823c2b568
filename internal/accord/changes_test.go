package accord_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tapseal/tapseal/audit"
	"github.com/tapseal/tapseal/internal/accord"
	"github.com/tapseal/tapseal/test/support/nodetest"
)

// Whoever signs an amendment reads only its description, so no change may be left out of that.
func TestEachChangeIsDescribedWithWhatItInterrupts(t *testing.T) {
	a := nodetest.New(t, nil).Accord
	node := func(t *audit.Terms, name string) *audit.Node {
		return &t.Nodes[slices.IndexFunc(t.Nodes, func(n audit.Node) bool { return n.Name == name })]
	}
	alias := audit.Model{Name: "chat", Profile: a.Models[0].Profile}
	for _, c := range []struct {
		edit func(*audit.Terms)
		want []string // parts of the one paragraph
	}{
		{func(t *audit.Terms) { t.Models[0].Weights = audit.Hash{0xab} }, []string{"From epoch 7, nano has a new profile, with weights 'ab00", "all three checkers", "finish on the old"}},
		{func(t *audit.Terms) { t.Models[0].Flags = "--fast" }, []string{"with flags '--fast'. Its"}},
		{func(t *audit.Terms) { t.Models[0].Accepts = []audit.Feature{audit.StopStrings} }, []string{"accepts ['stop']"}},
		{func(t *audit.Terms) { t.Models[0].KnownAnswers = []audit.KnownAnswer{{Prompt: "b"}} }, []string{"with 1 new known answers"}},
		{func(t *audit.Terms) { t.Models = append(t.Models, alias) }, []string{"chat is an alias of nano", "nothing stops"}},
		{func(t *audit.Terms) { t.Models = append(t.Models, nodetest.Model("big")) }, []string{"the model big is declared", "refused"}},
		{func(t *audit.Terms) { t.Models = t.Models[1:] }, []string{"nano is withdrawn", "404"}},
		{func(t *audit.Terms) { t.Policy.Probe.Duration = 77 * time.Second }, []string{"the policy changes: probe '1m17s' (was '"}},
		{func(t *audit.Terms) { t.Policy.Compute.Accelerators = 8 }, []string{"the declared compute changes: accelerators 8"}},
		{func(t *audit.Terms) { t.Policy.Schedule.Budget = 5 }, []string{"the release schedule changes: budget 5"}},
		{func(t *audit.Terms) { node(t, "tap-0").Addr = "new:1" }, []string{"tap-0 gets addr 'new:1' (was ", "its link serves nothing"}},
		{func(t *audit.Terms) { node(t, "tap-0").Gateways = []string{"other"} }, []string{"gateways ['other'] (was ['gateway-0'", "Nothing stops"}},
		{func(t *audit.Terms) { node(t, "checker-1").Key = audit.Key{1} }, []string{"checker-1 gets key '", "both of the other checkers"}},
		{func(t *audit.Terms) {
			t.Nodes = append(t.Nodes, audit.Node{Name: "vault-9", Role: audit.Vault, Addr: "v:9"})
		}, []string{"vault-9 is added, with role 'vault', addr 'v:9'"}},
		{func(t *audit.Terms) {
			t.Nodes = slices.DeleteFunc(t.Nodes, func(n audit.Node) bool { return n.Name == "tap-0" })
		}, []string{"tap-0 is retired from epoch 7", "link closes"}},
		{func(t *audit.Terms) { t.Operator = audit.Key{1} }, []string{"The operator's key becomes 0100"}},
		{func(t *audit.Terms) { slices.Reverse(t.Nodes) }, []string{"Only the order"}},
		{func(*audit.Terms) {}, nil},
	} {
		m := &audit.Amendment{From: 7, Terms: a.Terms}
		m.Terms.Models, m.Terms.Nodes = slices.Clone(a.Models), slices.Clone(a.Nodes)
		c.edit(&m.Terms)
		said := accord.Describe(a, m)
		if len(said) != min(len(c.want), 1) || slices.ContainsFunc(c.want, func(part string) bool { return !strings.Contains(said[0], part) }) {
			t.Errorf("want one paragraph with %q, got %q", c.want, said)
		}
	}
}
