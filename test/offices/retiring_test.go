package offices

import (
	"slices"
	"strings"
	"testing"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/accord"
	"github.com/tapseal/tapseal/internal/health"
	"github.com/tapseal/tapseal/internal/ledger"
	"github.com/tapseal/tapseal/test/bubble"
)

func TestNodesThatAreDueToRetireStillCount(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := start(t, "--taps=2")
		operator, office, tap := c.Secrets(accord.OperatorName).SigningKey(), c.As("office-1"), c.Node("tap-1")
		m := wire.Amendment{Number: 1, From: 1000, Terms: *c.Accord().Latest()}
		m.Terms.Nodes = slices.DeleteFunc(slices.Clone(m.Terms.Nodes), func(n wire.Node) bool { return n.Name == "office-1" || n.Name == tap.Name })
		m.Agree(c.Accord(), operator)
		c.As("office-0").Sign(&m)
		if err := c.Ledger().Amend(t.Context(), &m); err != nil {
			t.Fatal(err)
		}
		c.WaitSealed(c.Progress().Sealed + 1)

		question := &evidence.Question{Items: []evidence.CaseItem{{Cause: "tap-silent", Subject: "tap-0"}}}
		office.Sign(question)
		if err := ledger.New(office).Save(t.Context(), question); err != nil {
			t.Errorf("the office cannot open a case: %v", err)
		}

		w := &evidence.Withdrawal{Node: tap.Name, NodeKey: tap.Key}
		wire.Sign(c.Accord(), w, evidence.Operator, operator)
		if err := c.Ledger().Save(t.Context(), w); err != nil {
			t.Fatal(err)
		}
		bubble.Eventually(t, "the status to name the withdrawn key", func() bool {
			return slices.ContainsFunc(c.Status(), func(l health.Line) bool { return l.Name == tap.Name && strings.Contains(l.Detail, "withdrawn") })
		})
	})
}
