package tap

import (
	"testing"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/internal/accord"
	"github.com/tapseal/tapseal/test/support/nodetest"
)

// A lying replica says that epoch 9 is open, and may have handed over an amendment that the ledger refused. An answer from a
// model that is not truly declared in its epoch would be a mismatch (P9).
func TestANewModelIsAdmittedOnlyOnTheWordOfASeal(t *testing.T) {
	c := nodetest.New(t, nil)
	added := nodetest.Model("added")
	m := &wire.Amendment{Number: 1, From: 5, Terms: c.Accord.Terms}
	m.Terms.Models = []wire.Model{c.Accord.Models[0], added}
	m.Agree(c.Accord, c.Secrets[accord.OperatorName].SigningKey())
	c.Sign(m, "office-0")
	a, err := c.Accord.Amend(m)
	if err != nil {
		t.Fatal(err)
	}
	var attestations wire.Attestations
	for profile := range a.Profiles() {
		for _, checker := range a.Names(wire.Checker) {
			attestations = append(attestations, wire.Attestation{Profile: profile, Version: 1, Able: true, Signed: wire.Signed{Signer: checker}})
		}
	}
	for name, tc := range map[string]struct {
		seal            *wire.Seal
		admitted, ready bool
	}{
		"no seal":                      {nil, false, false},
		"too early a seal":             {&wire.Seal{Epoch: 3, Version: a.Version()}, false, true},
		"a seal without the amendment": {&wire.Seal{Epoch: 8, Version: a.ID()}, false, true},
		"the seal before its epoch":    {&wire.Seal{Epoch: 4, Version: a.Version()}, true, true},
	} {
		got := newCatalogue(a, 9, tc.seal, &attestations)
		if (got.admitted["added"] != nil) != tc.admitted || (got.err == nil) != tc.ready || got.admitted[a.Models[0].Name] == nil {
			t.Errorf("with %s, the tap admits %d models, and its readiness is %v", name, len(got.admitted), got.err)
		}
	}
}
