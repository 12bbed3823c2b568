package accord_test

import (
	"strings"
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/internal/accord"
	"github.com/tapseal/tapseal/test/support/nodetest"
)

func TestComputeIsSetLineByLineAndAnAmendmentShowsEachChange(t *testing.T) {
	var before wire.Terms
	for _, line := range []string{"accelerators=8", "rate=1000000000000000", "expiry=2s", "budget=0.05", "idle.rows=4096", "idle.width=8192", "idle.steps=256"} {
		err := accord.SetPolicy(&before.Policy, "compute."+line)
		if err != nil {
			t.Fatal(err)
		}
	}
	want := wire.Compute{Accelerators: 8, Rate: 1e15, Expiry: wire.Duration{Duration: 2 * time.Second}, Budget: 0.05, Idle: wire.IdleShape{Rows: 4096, Width: 8192, Steps: 256}}
	if before.Policy.Compute != want {
		t.Fatalf("got %+v", before.Policy.Compute)
	}
	a := nodetest.New(t, nil, func(terms *wire.Terms) { terms.Policy.Compute = nodetest.Compute() }).Accord
	a.Latest().Policy.Compute = want
	after := *a.Latest()
	after.Policy.Compute.Accelerators, after.Policy.Compute.Idle.Steps = 7, 128
	after.Policy.Compute.Idle.Bands, after.Policy.Compute.Rates.BF16 = 256, 5
	changes := accord.Describe(a, &wire.Amendment{From: 2, Terms: after})
	if len(changes) != 1 || !strings.Contains(changes[0], "accelerators 7 (was 8)") || !strings.Contains(changes[0], "steps = 128") ||
		!strings.Contains(changes[0], "bands = 256") || !strings.Contains(changes[0], "bf16 = 5") {
		t.Errorf("the changes are %q", changes)
	}
}

func TestNewTermsOnComputeMustSayWhereEnginesMayRun(t *testing.T) {
	old := accord.RealCompute(8, 1e12, 0.3)
	with := func(budget float64, engines, quiet int64) wire.Compute {
		c := old
		c.Budget, c.EnginePercent, c.QuietPercent = budget, engines, quiet
		return c
	}
	for name, c := range map[string]struct {
		terms wire.Compute
		ok    bool
	}{
		"unchanged":                     {old, true},
		"no capacity":                   {wire.Compute{}, true},
		"a rehearsal":                   {with(1, 0, 0), true},
		"changed, with no share":        {with(0.2, 0, 0), false},
		"with a share":                  {with(0.2, 50, 0), true},
		"a budget that may cover it":    {with(0.7, 50, 0), false},
		"the same, with a quiet budget": {with(0.7, 50, 20), true},
	} {
		if err := accord.CheckCompute(old, c.terms); (err == nil) != c.ok {
			t.Errorf("%s: %v", name, err)
		}
	}
}
