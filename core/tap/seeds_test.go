package tap

import (
	"testing"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/internal/accord"
	"github.com/tapseal/tapseal/test/support/nodetest"
)

// An amendment halves the accelerators' rate from epoch 5, so that the same work earns twice as much. A lying replica that
// could make a tap apply it early would leave the operator half of its capacity for training (P9, P10).
func TestALowerRateAppliesOnlyOnTheWordOfASeal(t *testing.T) {
	c := nodetest.New(t, nil, func(terms *wire.Terms) {
		terms.Policy.Compute = nodetest.Compute()
		terms.Policy.Compute.Rates.BF16 = int64(terms.Policy.Compute.Rate / 4)
	})
	high := c.Accord.Latest().Policy.Compute.Rate
	amend := func(a *wire.Accord, number, from, rate uint64) *wire.Accord {
		m := &wire.Amendment{Number: number, From: from, Terms: *a.Latest()}
		m.Terms.Policy.Compute.Rate, m.Terms.Policy.Compute.Rates.BF16 = rate, int64(rate/4)
		m.Agree(a, c.Secrets[accord.OperatorName].SigningKey())
		c.Sign(m, "office-0")
		amended, err := a.Amend(m)
		if err != nil {
			t.Fatal(err)
		}
		return amended
	}
	a := amend(amend(c.Accord, 1, 5, high/2), 2, 20, 2*high)
	for name, tc := range map[string]struct {
		open uint64
		seal *wire.Seal
		want uint64
	}{
		"no seal":                       {9, nil, high},
		"too early a seal":              {9, &wire.Seal{Epoch: 3, Version: a.Version()}, high},
		"a seal without the amendment":  {9, &wire.Seal{Epoch: 8, Version: a.ID()}, high},
		"too early an open epoch":       {9, &wire.Seal{Epoch: 20, Version: a.Version()}, 2 * high},
		"the seal before its epoch":     {5, &wire.Seal{Epoch: 4, Version: a.Version()}, high / 2},
		"a higher rate in the next one": {19, &wire.Seal{Epoch: 18, Version: a.Version()}, 2 * high},
	} {
		for format, want := range map[string]uint64{"": tc.want, "fp8": tc.want, "bf16": tc.want / 4} {
			if got := computeTerms(a, tc.open, tc.seal, format).Rate; got != want {
				t.Errorf("with %s, the rate of %q is %d, want %d", name, format, got, want)
			}
		}
	}
}

// Readers double their bound only from the epoch before bands begin. A tap that handed them out earlier, on a lying
// replica's word, would let twice the stated work be skipped.
func TestBandsBeginOnlyOnTheWordOfASeal(t *testing.T) {
	banded := wire.IdleShape{Rows: 128, Width: 64, Steps: 1, Bands: 128}
	for _, before := range []wire.Compute{nodetest.Compute(), {}} {
		c := nodetest.New(t, nil, func(terms *wire.Terms) { terms.Policy.Compute = before })
		m := &wire.Amendment{Number: 1, From: 50, Terms: *c.Accord.Latest()}
		m.Terms.Policy.Compute = nodetest.Compute()
		m.Terms.Policy.Compute.Idle = banded
		m.Agree(c.Accord, c.Secrets[accord.OperatorName].SigningKey())
		c.Sign(m, "office-0")
		a, err := c.Accord.Amend(m)
		if err != nil {
			t.Fatal(err)
		}
		for sealed, want := range map[uint64]wire.IdleShape{3: before.Idle, 47: before.Idle, 48: banded} {
			if got := computeTerms(a, 50, &wire.Seal{Epoch: sealed, Version: a.Version()}, "").Idle; got != want {
				t.Errorf("after seal %d, seeds have the shape %+v, want %+v", sealed, got, want)
			}
		}
	}
}
