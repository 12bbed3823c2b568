package standing_test

import (
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/internal/accord"
	"github.com/tapseal/tapseal/standing"
	"github.com/tapseal/tapseal/test/support/nodetest"
)

func TestShortPeriodsDoNotMultiplyTheBudgetForGapsThatLookHeldUp(t *testing.T) {
	a := nodetest.New(t, nodetest.Counts{wire.Tap: 2}, func(terms *wire.Terms) {
		terms.Policy = accord.DefaultPolicy(10*time.Second, 200, 10*time.Second)
		terms.Policy.GapBudget.Duration, terms.Policy.BudgetWindow.Duration = 30*time.Second, time.Hour
	}).Accord
	holdUp := func(in *inspection, seconds int) {
		before := len(in.Watches)
		in.run(seconds, "tap-1")
		for _, w := range in.Watches[before:] {
			w.Links[0].Away = nil
		}
	}
	for name, c := range map[string]struct {
		earlier func(*inspection)
		want    standing.ClaimState
	}{
		"over the budget":          {func(in *inspection) { holdUp(in, 20) }, standing.Unconfirmed},
		"with the tap's own gap":   {func(in *inspection) { in.run(20, "tap-1") }, standing.Unconfirmed},
		"within the budget":        {func(in *inspection) { holdUp(in, 8) }, standing.Holds},
		"in another window":        {func(in *inspection) { holdUp(in, 20); in.run(3600) }, standing.Holds},
		"after the replicas' loss": {func(in *inspection) { in.down(20) }, standing.Holds},
	} {
		in := newInspectionOf(a)
		in.run(100)
		c.earlier(in)
		in.run(100)
		in.From = in.Now.Add(time.Second)
		in.run(100)
		holdUp(in, 20)
		in.run(100)
		if got := in.coverage(); got.State != c.want {
			t.Errorf("%s: coverage is %s: %s", name, got.State, got.Because)
		}
	}
}
