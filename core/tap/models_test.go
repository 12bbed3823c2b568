package tap

import (
	"slices"
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/internal/accord"
	"github.com/tapseal/tapseal/test/support/nodetest"
)

// A lying replica may hand over an amendment that the ledger refused, and an answer from a profile that is not truly declared
// would be a mismatch (P9). It may also hold seals back, so that old weights stay in service.
func TestModelsChangeOnlyOnTheWordOfASeal(t *testing.T) {
	c := nodetest.New(t, nil)
	added, nano := nodetest.Model("added"), c.Accord.Latest().Models[0]
	retrained := wire.Model{Name: nano.Name, Profile: nodetest.Model("retrained").Profile}
	m := &wire.Amendment{Number: 1, From: 5, Terms: *c.Accord.Latest()}
	m.Terms.Models = []wire.Model{retrained, added}
	m.Agree(c.Accord, c.Secrets[accord.OperatorName].SigningKey())
	c.Sign(m, "office-0")
	a, err := c.Accord.Amend(m)
	if err != nil {
		t.Fatal(err)
	}
	var attestations wire.Attestations
	for profile := range a.Profiles() {
		for _, checker := range a.Checkers() {
			attestations = attestations.With(wire.Attestation{Profile: profile, Version: 1, Able: true, Signed: wire.Signed{Signer: checker}})
		}
	}
	early, last := &wire.Seal{Epoch: 3, Version: a.Version()}, &wire.Seal{Epoch: 4, Version: a.Version()}
	without := &wire.Seal{Epoch: 8, Version: a.ID()}
	for name, tc := range map[string]struct {
		seal      *wire.Seal
		known     *wire.Accord
		published uint64
		inTouch   bool
		want      []wire.Model
	}{
		"no seal, in the first epoch":               {nil, nil, 0, true, []wire.Model{nano}},
		"no seal, and no word from a majority":      {nil, nil, 0, false, nil},
		"no seal, though there are some":            {nil, nil, 8, true, nil},
		"a seal from before the amendment":          {early, nil, 3, true, []wire.Model{nano}},
		"an old seal at the start":                  {early, nil, 8, true, nil},
		"a seal without the amendment at the start": {without, nil, 8, true, nil},
		"a seal without the amendment":              {without, c.Accord, 8, true, []wire.Model{nano}},
		"the seal before its epoch":                 {last, c.Accord, 4, true, []wire.Model{retrained, added}},
	} {
		got := newCatalogue(a, provedTerms(a, tc.seal, tc.known, tc.published, tc.inTouch), &attestations)
		if len(got.admitted) != len(tc.want) || (got.err == nil) != (tc.want != nil) {
			t.Errorf("with %s, the tap admits %d models, and its readiness is %v", name, len(got.admitted), got.err)
		}
		for _, m := range tc.want {
			if admitted := got.admitted[m.Name]; admitted == nil || admitted.Digest() != m.Digest() {
				t.Errorf("with %s, the tap admits %s as %v", name, m.Name, admitted)
			}
		}
	}
	// A model that no amendment touches need not wait for a seal.
	if got := newCatalogue(c.Accord, nil, &attestations); got.admitted[nano.Name] == nil || got.err != nil {
		t.Errorf("under the first terms, a tap without a seal admits %d models, and its readiness is %v", len(got.admitted), got.err)
	}
}

// A model that is not declared gets 404, which clients do not retry.
func TestATapWithoutASealDoesNotCallAModelUnknownThatMayStillBeInForce(t *testing.T) {
	c := nodetest.New(t, nil)
	m := &wire.Amendment{Number: 1, From: 1000, Terms: *c.Accord.Latest()}
	m.Terms.Models = []wire.Model{nodetest.Model("other")}
	m.Agree(c.Accord, c.Secrets[accord.OperatorName].SigningKey())
	c.Sign(m, "office-0")
	a, err := c.Accord.Amend(m)
	if err != nil {
		t.Fatal(err)
	}
	withdrawn := c.Accord.Latest().Models[0].Name
	declares := func(proved *wire.Accord) bool {
		return slices.ContainsFunc(newCatalogue(a, proved, nil).declared, func(m *wire.Model) bool { return m.Name == withdrawn })
	}
	if !declares(nil) || !declares(a.At(999)) || declares(a.At(1000)) {
		t.Errorf("declared with no seal: %t; before the withdrawal: %t; after it: %t", declares(nil), declares(a.At(999)), declares(a.At(1000)))
	}
}

func TestATapServesAModelOnlyWhileItKnowsThatNoChangeHasBegun(t *testing.T) {
	a, start := new(wire.Accord), time.Now()
	a.Latest().Policy.Epoch.Duration = time.Minute
	// A check each second has seen epoch 7 sealed for the last half minute.
	var all sightings
	for second := -60; second <= 0; second++ {
		all = all.with(sighting{uint64(7 + second/30), start.Add(time.Duration(second) * time.Second)}, 0, true)
	}
	for name, c := range map[string]struct {
		changes       uint64
		paused, blind time.Duration // for how long it has made no check, and for how long before that its checks got no answer
		serves        bool
	}{
		"no change, and no answers":           {0, 0, time.Hour, true},
		"a pause that could hide any change":  {0, time.Minute, 0, false},
		"the open epoch has half a minute":    {9, 0, 20 * time.Second, true},
		"the open epoch may have ended":       {9, 0, 31 * time.Second, false},
		"a short pause as the epoch ends":     {9, 4 * time.Second, 28 * time.Second, false},
		"a whole epoch lies between":          {10, 0, 59 * time.Second, true},
		"the change is sealed, not published": {8, 0, 0, false},
	} {
		seen := all.with(sighting{at: start.Add(c.blind)}, 0, false)
		if got := seen.vouchFor(a, c.changes, start.Add(c.blind+c.paused)); got != c.serves {
			t.Errorf("%s: got %v", name, got)
		}
	}
}
