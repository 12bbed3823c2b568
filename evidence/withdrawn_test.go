package evidence_test

import (
	"slices"
	"testing"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/accord"
	"github.com/tapseal/tapseal/test/support/nodetest"
)

func TestAFollowUpsVotesNameAModelThatHasSinceBeenWithdrawn(t *testing.T) {
	c := nodetest.New(t, nil)
	m := &wire.Amendment{Number: 1, From: 5, Terms: *c.Accord.Latest()}
	withdrawn := m.Terms.Models[0].Name
	m.Terms.Models = slices.Clone(m.Terms.Models)
	m.Terms.Models[0].Name = "next"
	m.Agree(c.Accord, c.Secrets[accord.OperatorName].SigningKey())
	c.Sign(m, "office-0")
	a, err := c.Accord.Amend(m)
	if err != nil {
		t.Fatal(err)
	}
	for asked, want := range map[string]string{withdrawn: withdrawn, "next": "next", "never declared": ""} {
		vote := evidence.Vote{Epoch: 6, Model: evidence.ModelNumber(a.At(6), asked, wire.Hash{})}
		if got := (&evidence.Challenge{Votes: []evidence.Vote{vote, vote}}).Model(a); got != want {
			t.Errorf("%q is named %q", asked, got)
		}
	}
	if n := evidence.ModelNumber(a.At(6), "next", wire.Hash{}); n != 1 {
		t.Errorf("a declared model has the number %d, and stored votes have 1", n)
	}
}
