package evidence_test

import (
	"testing"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/test/support/nodetest"
)

func TestAModelNeedsTwoAttestationsAndIsStoppedByTwo(t *testing.T) {
	c := nodetest.New(t, nil)
	_, nano := c.Accord.Model("nano")
	var known wire.Attestations
	for i, step := range []struct {
		checker        string
		version        uint64
		able, servable bool
	}{
		{"checker-1", 1, true, false},
		{"checker-1", 3, true, false}, // the same checker again is not a second
		{"checker-0", 1, true, true},
		{"checker-0", 2, false, false}, // with the third silent, there could be no verdict
		{"checker-2", 1, true, true},
		{"checker-1", 2, false, true}, // an old version, as a lying replica might serve it
		{"checker-1", 4, false, false},
		{"checker-0", 1, true, false}, // likewise
		{"checker-0", 3, true, true},
	} {
		attestation := wire.Attestation{Profile: nano, Version: step.version, Able: step.able}
		c.Sign(&attestation, step.checker)
		if err := attestation.Verify(c.Accord); err != nil {
			t.Fatal(err)
		}
		known = known.With(attestation)
		if err := evidence.CheckServable(known, c.Accord, "nano"); (err == nil) != step.servable {
			t.Errorf("after step %d: %v", i, err)
		}
	}
}

func TestOnlyACheckerAttestsAndOnlyToADeclaredProfile(t *testing.T) {
	c := nodetest.New(t, nil)
	_, nano := c.Accord.Model("nano")
	for signer, attestation := range map[string]wire.Attestation{
		"replica-0": {Profile: nano, Version: 1, Able: true},
		"gateway-0": {Profile: nano, Version: 1, Able: true},
		"checker-0": {Profile: wire.Hash{1}, Version: 1, Able: true},
		"checker-1": {Profile: nano, Version: 1}, // it would count as having attested
	} {
		c.Sign(&attestation, signer)
		if attestation.Verify(c.Accord) == nil {
			t.Errorf("%s could sign %+v", signer, attestation)
		}
	}
}
