package roles

import (
	"testing"

	"github.com/tapseal/tapseal/audit"
	"github.com/tapseal/tapseal/internal/accord"
	"github.com/tapseal/tapseal/test/support/nodetest"
)

// A gateway may hear of an amendment before its tap does. If its engine fits the new profile too, it must not
// name that profile in an epoch which does not declare it, or an honest answer would be a mismatch (P7).
func TestAGatewayNamesNoProfileBeforeItsEpoch(t *testing.T) {
	c := nodetest.New(t, nil)
	old := c.Accord.Models[0]
	replacement, added := old, nodetest.Model("added")
	replacement.Flags = "--the same engine, described anew"
	m := &audit.Amendment{Number: 1, From: 9, Terms: c.Accord.Terms}
	m.Terms.Models = []audit.Model{replacement, added}
	m.Agree(c.Accord, c.Secrets[accord.OperatorName].SigningKey())
	c.Sign(m, "office-0")
	a, err := c.Accord.Amend(m)
	if err != nil {
		t.Fatal(err)
	}
	for _, test := range []struct {
		name  string
		epoch uint64
		want  audit.Hash
	}{{old.Name, 8, audit.Hash{}}, {old.Name, 9, replacement.Digest()}, {"added", 8, added.Digest()}, {"other", 9, audit.Hash{}}} {
		if _, got := modelToServe(a, test.name, test.epoch); got != test.want {
			t.Errorf("in epoch %d, %s is served as %v, want %v", test.epoch, test.name, got, test.want)
		}
	}
}
