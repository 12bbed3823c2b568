package audit_test

import (
	"testing"

	"github.com/tapseal/tapseal/audit"
	"github.com/tapseal/tapseal/internal/accord"
	"github.com/tapseal/tapseal/test/support/nodetest"
)

func TestALossEndsOneAccordAndStartsOneSuccessor(t *testing.T) {
	c := nodetest.New(t, nil)
	follow := func(a *audit.Accord, change func(*audit.Terms)) *audit.Accord {
		terms := a.Terms
		terms.Nonce = audit.Hash(accord.NewSecret())
		change(&terms)
		successor, err := audit.NewAccord(terms)
		if err != nil {
			t.Fatal(err)
		}
		return successor
	}
	unchanged := func(*audit.Terms) {}
	successor := follow(c.Accord, unchanged)
	loss := audit.Loss{Predecessor: c.Accord.ID(), Epoch: 7, Root: audit.Hash{7}}
	loss.Office = loss.Sign(successor, c.Secrets["office-0"].SigningKey())
	loss.Operator = loss.Sign(successor, c.Secrets[accord.OperatorName].SigningKey())
	if signed, err := successor.WithLoss(&loss); err != nil || *signed.Loss() != loss || audit.CheckSuccessor(c.Accord, signed, &loss) != nil {
		t.Fatalf("a loss that both signed was refused: %v", err)
	}

	for name, forge := range map[string]func(*audit.Loss){
		"the office alone":    func(l *audit.Loss) { l.Operator = l.Office },
		"the operator alone":  func(l *audit.Loss) { l.Office = l.Operator },
		"another predecessor": func(l *audit.Loss) { l.Predecessor[0]++ },
		"another epoch":       func(l *audit.Loss) { l.Epoch++ },
		"another root":        func(l *audit.Loss) { l.Root[0]++ },
	} {
		forged := loss
		forge(&forged)
		if _, err := successor.WithLoss(&forged); err == nil {
			t.Errorf("accepted a loss with %s", name)
		}
	}
	if _, err := follow(c.Accord, unchanged).WithLoss(&loss); err == nil {
		t.Error("the signatures started a second successor")
	}
	if audit.CheckSuccessor(successor, follow(successor, unchanged), &loss) == nil {
		t.Error("the loss ended the successor too")
	}
	if audit.CheckSuccessor(c.Accord, c.Accord, &loss) == nil {
		t.Error("an accord succeeded itself")
	}
	if audit.CheckSuccessor(c.Accord, follow(c.Accord, func(t *audit.Terms) { t.Policy.Samples++ }), &loss) == nil {
		t.Error("a successor changed the terms")
	}
}
