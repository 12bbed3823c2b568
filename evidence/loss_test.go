package evidence_test

import (
	"reflect"
	"testing"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/accord"
	"github.com/tapseal/tapseal/test/support/nodetest"
)

func TestALossEndsOneAccordAndStartsOneSuccessor(t *testing.T) {
	c := nodetest.New(t, nil)
	follow := func(a *wire.Accord, change func(*wire.Terms)) *wire.Accord {
		terms := *a.Latest()
		terms.Nonce = wire.Hash(accord.NewSecret())
		change(&terms)
		successor, err := wire.NewAccord(terms)
		if err != nil {
			t.Fatal(err)
		}
		return successor
	}
	unchanged := func(*wire.Terms) {}
	successor := follow(c.Accord, unchanged)
	loss := wire.Loss{Predecessor: c.Accord.ID(), Epoch: 7, Root: wire.Hash{7}}
	loss.Office = loss.Sign(successor, c.Secrets["office-0"].SigningKey())
	loss.Operator = loss.Sign(successor, c.Secrets[accord.OperatorName].SigningKey())
	if signed, err := successor.WithLoss(&loss); err != nil || !reflect.DeepEqual(*signed.Loss(), loss) || evidence.CheckSuccessor(c.Accord, signed, &loss) != nil {
		t.Fatalf("a loss that both signed was refused: %v", err)
	}

	for name, forge := range map[string]func(*wire.Loss){
		"the office alone":    func(l *wire.Loss) { l.Operator = l.Office },
		"the operator alone":  func(l *wire.Loss) { l.Office = l.Operator },
		"another predecessor": func(l *wire.Loss) { l.Predecessor[0]++ },
		"another epoch":       func(l *wire.Loss) { l.Epoch++ },
		"another root":        func(l *wire.Loss) { l.Root[0]++ },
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
	if evidence.CheckSuccessor(successor, follow(successor, unchanged), &loss) == nil {
		t.Error("the loss ended the successor too")
	}
	if evidence.CheckSuccessor(c.Accord, c.Accord, &loss) == nil {
		t.Error("an accord succeeded itself")
	}
	if evidence.CheckSuccessor(c.Accord, follow(c.Accord, func(t *wire.Terms) { t.Policy.Samples++ }), &loss) == nil {
		t.Error("a successor changed the terms")
	}
}

func TestALossListsEveryEarlierAccord(t *testing.T) {
	c := nodetest.New(t, nodetest.Counts{})
	end := func(a *wire.Accord, earlier []wire.Hash) *wire.Accord {
		terms := *a.Latest()
		terms.Nonce = wire.Hash(accord.NewSecret())
		successor, loss := must(wire.NewAccord(terms)), &wire.Loss{Predecessor: a.ID(), Earlier: earlier}
		loss.Office = loss.Sign(successor, c.Secrets["office-0"].SigningKey())
		loss.Operator = loss.Sign(successor, c.Secrets[accord.OperatorName].SigningKey())
		return must(successor.WithLoss(loss))
	}
	second := end(c.Accord, nil)
	third, forgetful := end(second, evidence.EndedBy(second.Loss())), end(second, nil)
	err := evidence.CheckSuccessor(second, third, third.Loss())
	if got := evidence.EndedBy(third.Loss()); err != nil || !reflect.DeepEqual(got, []wire.Hash{c.Accord.ID(), second.ID()}) {
		t.Errorf("the third accord lists %v: %v", got, err)
	}
	if evidence.CheckSuccessor(second, forgetful, forgetful.Loss()) == nil {
		t.Error("accepted a loss that leaves out the first accord")
	}
	stripped := *third.Loss()
	stripped.Earlier = nil
	if _, err := third.WithLoss(&stripped); err == nil {
		t.Error("the signatures do not cover the list")
	}
}
