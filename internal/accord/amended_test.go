package accord_test

import (
	"slices"
	"testing"

	"github.com/tapseal/tapseal/core/config"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/internal/accord"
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
