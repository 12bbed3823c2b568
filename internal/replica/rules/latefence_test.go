package rules_test

import (
	"slices"
	"testing"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/internal/replica/rules"
	"github.com/tapseal/tapseal/test/support/rulestest"
)

func TestALaneThatIsFencedDuringASealIsStillOverABudgetOfNone(t *testing.T) {
	w := rulestest.New(t, 1, func(terms *wire.Terms) { terms.Policy.RestartBudget = 0 })
	closes(t, w, 1, 1, func(cut *rules.Cut) {
		own := &cut.Reports[0]
		own.Lanes = slices.Clone(own.Lanes)
		for i := range cut.Edges {
			cut.Edges[i].Fence, own.Lanes[i].Fenced = false, false
		}
		w.SignAs(own, own.Signer)
	})
	if got := closes(t, w, 0, 1); got != 1 {
		t.Errorf("the next seal closes %d lanes", got)
	}
}
