package tap

import (
	"testing"

	"github.com/tapseal/tapseal/audit"
	"github.com/tapseal/tapseal/internal/accord"
	"github.com/tapseal/tapseal/test/support/nodetest"
)

// A lying replica says that epoch 9 is open, and may have handed over an amendment that the ledger refused. An answer from a
// model that is not truly declared in its epoch would be a mismatch (P9).
func TestANewModelIsAdmittedOnlyOnTheWordOfASeal(t *testing.T) {
	c := nodetest.New(t, nil)
	added := nodetest.Model("added")
	m := &audit.Amendment{Number: 1, From: 5, Terms: c.Accord.Terms}
	m.Terms.Models = []audit.Model{c.Accord.Models[0], added}
	m.Agree(c.Accord, c.Secrets[accord.OperatorName].SigningKey())
	c.Sign(m, "office-0")
	a, err := c.Accord.Amend(m)
	if err != nil {
		t.Fatal(err)
	}
	var attestations audit.Attestations
	for profile := range a.Profiles() {
		for _, checker := range a.Names(audit.Checker) {
			attestations = append(attestations, audit.Attestation{Profile: profile, Version: 1, Able: true, Signed: audit.Signed{Signer: checker}})
		}
	}
	for name, tc := range map[string]struct {
		seal            *audit.Seal
		admitted, ready bool
	}{
		"no seal":                      {nil, false, false},
		"too early a seal":             {&audit.Seal{Epoch: 3, Version: a.Version()}, false, true},
		"a seal without the amendment": {&audit.Seal{Epoch: 8, Version: a.ID()}, false, true},
		"the seal before its epoch":    {&audit.Seal{Epoch: 4, Version: a.Version()}, true, true},
	} {
		got := newCatalogue(a, 9, tc.seal, &attestations)
		if (got.admitted["added"] != nil) != tc.admitted || (got.err == nil) != tc.ready || got.admitted[a.Models[0].Name] == nil {
			t.Errorf("with %s, the tap admits %d models, and its readiness is %v", name, len(got.admitted), got.err)
		}
	}
}
