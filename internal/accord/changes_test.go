package accord_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/internal/accord"
	"github.com/tapseal/tapseal/test/support/nodetest"
)

// Whoever signs an amendment reads only its description, so no change may be left out of that.
func TestEachChangeIsDescribedWithWhatItInterrupts(t *testing.T) {
	a := nodetest.New(t, nil).Accord
	node := func(t *wire.Terms, name string) *wire.Node {
		return &t.Nodes[slices.IndexFunc(t.Nodes, func(n wire.Node) bool { return n.Name == name })]
	}
	alias := wire.Model{Name: "chat", Profile: a.Latest().Models[0].Profile}
	for _, c := range []struct {
		edit func(*wire.Terms)
		want []string // parts of the one paragraph
	}{
		{func(t *wire.Terms) { t.Models[0].Weights = wire.Hash{0xab} }, []string{"From epoch 7, nano has a new profile, with weights 'ab00", "two checkers", "finish on the old"}},
		{func(t *wire.Terms) { t.Models[0].Flags = "--fast" }, []string{"with flags '--fast'. Its"}},
		{func(t *wire.Terms) { t.Models[0].Accepts = []wire.Feature{wire.StopStrings} }, []string{"accepts ['stop']"}},
		{func(t *wire.Terms) { t.Models[0].KnownAnswers = []wire.KnownAnswer{{Prompt: "b"}} }, []string{"with 1 new known answers"}},
		{func(t *wire.Terms) { t.Models = append(t.Models, alias) }, []string{"chat is an alias of nano", "nothing stops"}},
		{func(t *wire.Terms) { t.Models = append(t.Models, nodetest.Model("big")) }, []string{"the model big is declared", "refused"}},
		{func(t *wire.Terms) { t.Models = t.Models[1:] }, []string{"nano is withdrawn", "404"}},
		{func(t *wire.Terms) { t.Policy.Probe.Duration = 77 * time.Second }, []string{"the policy changes: probe '1m17s' (was '"}},
		{func(t *wire.Terms) { t.Policy.MaxBody++ }, []string{"max_body 33554433", "Releases before 0.2.0 refuse"}},
		{func(t *wire.Terms) { t.Policy.Compute.Accelerators = 8 }, []string{"the declared compute changes: accelerators 8"}},
		{func(t *wire.Terms) { t.Policy.Schedule.Budget = 5 }, []string{"the release schedule changes: budget 5"}},
		{func(t *wire.Terms) { node(t, "tap-0").Addr = "new:1" }, []string{"tap-0 gets addr 'new:1' (was ", "its link serves nothing"}},
		{func(t *wire.Terms) { node(t, "tap-0").Gateways = []string{"other"} }, []string{"gateways ['other'] (was ['gateway-0'", "Nothing stops"}},
		{func(t *wire.Terms) { node(t, "checker-1").Key = wire.Key{1} }, []string{"checker-1 gets key '", "both of the other checkers"}},
		{func(t *wire.Terms) {
			t.Nodes = append(t.Nodes, wire.Node{Name: "vault-9", Role: wire.Vault, Addr: "v:9"})
		}, []string{"vault-9 is added, with role 'vault', addr 'v:9'"}},
		{func(t *wire.Terms) {
			t.Nodes = slices.DeleteFunc(t.Nodes, func(n wire.Node) bool { return n.Name == "tap-0" })
		}, []string{"tap-0 is retired from epoch 7", "link closes"}},
		{func(t *wire.Terms) { t.Operator = wire.Key{1} }, []string{"The operator's key becomes 0100"}},
		{func(t *wire.Terms) { slices.Reverse(t.Nodes) }, []string{"order of the nodes"}},
		{func(*wire.Terms) {}, nil},
	} {
		m := &wire.Amendment{From: 7, Terms: *a.Latest()}
		m.Terms.Models, m.Terms.Nodes = slices.Clone(a.Latest().Models), slices.Clone(a.Own().Nodes)
		c.edit(&m.Terms)
		said := accord.Describe(a, m)
		if len(said) != min(len(c.want), 1) || slices.ContainsFunc(c.want, func(part string) bool { return !strings.Contains(said[0], part) }) {
			t.Errorf("want one paragraph with %q, got %q", c.want, said)
		}
	}
}

func TestANewOrderIsDescribedBesideOtherChanges(t *testing.T) {
	a := nodetest.New(t, nil).Amend(func(t *wire.Terms) { t.Models = append(t.Models, nodetest.Model("big")) })
	m := &wire.Amendment{From: 7, Terms: *a.Latest()}
	m.Terms.Models, m.Terms.Nodes = slices.Clone(m.Terms.Models), slices.Clone(m.Terms.Nodes)
	slices.Reverse(m.Terms.Models)
	slices.Reverse(m.Terms.Nodes)
	m.Terms.Policy.Samples++
	said := strings.Join(accord.Describe(a, m), " ")
	if !strings.Contains(said, "order of the models") || !strings.Contains(said, "order of the nodes") {
		t.Error(said)
	}
}
