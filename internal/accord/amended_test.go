package accord_test

import (
	"errors"
	"slices"
	"testing"

	"github.com/tapseal/tapseal/core/config"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/internal/accord"
	"github.com/tapseal/tapseal/test/support/knownbug"
	"github.com/tapseal/tapseal/test/support/nodetest"
)

func TestRetiringAnOfficeTakesItsDrawKeyOutOfForce(t *testing.T) {
	a := nodetest.New(t, nodetest.Counts{wire.Office: 2}).Accord
	terms := *a.Latest()
	terms.Nodes = slices.DeleteFunc(slices.Clone(terms.Nodes), func(n wire.Node) bool { return n.Name == "office-1" })
	kept := accord.CheckDrawKeyLeaves(a, &terms)
	_, terms.DrawKey = accord.NewDrawKey()
	if replaced := accord.CheckDrawKeyLeaves(a, &terms); kept == nil || replaced != nil {
		t.Errorf("with the old draw key: %v; with a new one: %v", kept, replaced)
	}
}

func TestSavingAnAmendmentEncodesNoEarlierOneAgain(t *testing.T) {
	c := nodetest.New(t, nil)
	for range 50 {
		c.Amend(func(terms *wire.Terms) { terms.Policy.Samples++ })
	}
	if n := testing.AllocsPerRun(10, func() { config.FileOf(c.Accord) }); n > 3*50 {
		t.Errorf("it takes %v allocations", n)
	}
}

func TestSavingAnAmendmentCostsTheSameAfterManyOthers(t *testing.T) {
	c, costs := nodetest.New(t, nil), []int{}
	for range 20 {
		a := c.Amend(func(terms *wire.Terms) { terms.Policy.Samples++ })
		costs = append(costs, len(config.FileOf(a).Amendments))
	}
	var broken error
	if costs[19] > 2*costs[0] {
		broken = errors.New("every earlier amendment is written again")
	}
	knownbug.Shows(t, broken, "written again")
}

// Whoever could install a key alone could install its own. A stolen key is withdrawn instead: see test/restarts.
func TestNoKeyIsReplacedThoughOnePartyRefuses(t *testing.T) {
	for _, name := range []string{"checker-0", "tap-0"} {
		c := nodetest.New(t, nil)
		m := &wire.Amendment{Number: 1, From: 5, Terms: *c.Accord.Latest()}
		m.Terms.Nodes = slices.Clone(m.Terms.Nodes)
		m.Terms.Nodes[slices.IndexFunc(m.Terms.Nodes, func(n wire.Node) bool { return n.Name == name })].Key[0]++
		m.Agree(c.Accord, c.Secrets[name].SigningKey())
		c.Sign(m, "office-0")
		if _, err := c.Accord.Amend(m); err == nil {
			t.Errorf("%s replaced its own key", name)
		}
	}
}
