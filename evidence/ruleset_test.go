package evidence_test

import (
	"testing"

	"github.com/tapseal/tapseal/core/canon"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/test/support/nodetest"
)

// lanes returns a seal with some lanes of one tap, of which the first few are closed. Each has ten unfinished answers.
func lanes(rules wire.RuleSet, epoch, n, closed uint64) *wire.Published {
	s := wire.Seal{Epoch: epoch, Rules: rules, Latest: []wire.LaneID{{Tap: "tap-0", Number: n}}}
	for i := range n {
		head := wire.Head{Lane: wire.LaneID{Tap: "tap-0", Number: i + 1}, Size: 1}
		head.Counters.Begun, head.Counters.Extra.BegunWork = 10, 80
		s.Cut = append(s.Cut, wire.Entry{Head: head, Closed: i < closed})
	}
	return &wire.Published{Seal: s}
}

func TestALaneCountsOnceWhenItEndsHoweverLongItIsKept(t *testing.T) {
	a := nodetest.New(t, nil).Accord
	const now, old = wire.CurrentRules, wire.Format4Rules
	for name, c := range map[string]struct {
		before, seal            *wire.Published
		restarts, unended, open uint64
	}{
		"closed at once":       {lanes(now, 1, 1, 0), lanes(now, 2, 3, 2), 2, 20, 10},
		"ended and kept":       {lanes(now, 1, 1, 0), lanes(now, 2, 3, 0), 2, 20, 10},
		"still kept":           {lanes(now, 2, 3, 0), lanes(now, 3, 3, 0), 0, 0, 10},
		"closed later":         {lanes(now, 3, 3, 0), lanes(now, 4, 3, 2), 0, 0, 10},
		"kept, in the past":    {lanes(old, 1, 1, 0), lanes(old, 2, 3, 0), 0, 0, 30},
		"closed, in the past":  {lanes(old, 3, 3, 0), lanes(old, 4, 3, 2), 2, 20, 10},
		"kept over an upgrade": {lanes(old, 3, 3, 0), lanes(now, 4, 3, 0), 2, 20, 10},
	} {
		s := (&evidence.Bundle{Previous: c.before, Published: *c.seal}).Count(a)
		var used evidence.Interruption
		for _, in := range s.Interruptions {
			used.Add(in)
		}
		want := evidence.Unfinished{Unended: c.unended, Open: c.open, UnendedWork: 8 * c.unended, OpenWork: 8 * c.open}
		if used.Restarts != c.restarts || s.Unfinished != want {
			t.Errorf("%s: %d restarts, and %+v", name, used.Restarts, s.Unfinished)
		}
	}
}

func TestACrashExcusesWhatItCutAndNoMore(t *testing.T) {
	a := nodetest.New(t, nil, func(terms *wire.Terms) { terms.Policy.CrashBudget = 1 }).Accord
	policy := a.InForce(1).Policy
	for _, more := range []uint64{0, policy.AbortBudget + 1} {
		p := lanes(wire.CurrentRules, 1, 1, 0)
		c := &p.Seal.Cut[0].Head.Counters
		c.Extra.Crash = wire.Crash{Refused: 2 * policy.RefusalBudget, Aborted: 2 * policy.AbortBudget, AbortedBytes: 1 << 40}
		c.Refused[wire.ByOperator], c.CutShort[wire.ByOperator] = c.Extra.Crash.Refused, c.Extra.Crash.Aborted+more
		c.AbortedBytes = 1 << 40
		if found := evidence.BudgetFindings(p, a, nil); len(found) > 0 != (more > 0) {
			t.Errorf("with %d more aborted, there are %d findings", more, len(found))
		}
		used, again := (&evidence.Bundle{Published: *p}).Count(a).Interruptions, evidence.Interruptions{}
		err := canon.Decode(canon.Encode(used.Code), again.Code)
		if err != nil || again[0] != used[0] {
			t.Errorf("%+v came back as %+v: %v", used, again, err)
		}
	}
}

func TestASealCannotGoBackToEarlierRules(t *testing.T) {
	oldestFirst := []wire.RuleSet{wire.Format4Rules, wire.Format5Rules, wire.Format6Rules}
	for i, before := range oldestFirst {
		for j, after := range oldestFirst {
			prev := &wire.Seal{Epoch: 1, Rules: before}
			next := &wire.Seal{Epoch: 2, Rules: after, Previous: prev.Root(), Earlier: prev.Next().Earlier}
			if err := evidence.CheckFollows(next, prev); err != nil != (j < i) {
				t.Errorf("rules %d after rules %d: %v", after, before, err)
			}
		}
	}
}

// They may have been a day apart, so they cannot be held against the one epoch that counts them.
func TestRestartsThatWereKeptOverAnUpgradeGiveNoFinding(t *testing.T) {
	a, before := nodetest.New(t, nil).Accord, lanes(wire.Format4Rules, 3, 9, 0)
	for n, want := range map[uint64]int{10: 0, 13: 1} {
		if found := evidence.BudgetFindings(lanes(wire.CurrentRules, 4, n, 0), a, before); len(found) != want {
			t.Errorf("%d new restarts give %d findings", n-9, len(found))
		}
	}
}

func TestNoCrashIsExcusedWithoutABudgetForIt(t *testing.T) {
	a := nodetest.New(t, nil, func(terms *wire.Terms) { terms.Policy.CrashBudget = 0 }).Accord
	p := lanes(wire.CurrentRules, 1, 1, 0)
	c := &p.Seal.Cut[0].Head.Counters
	c.Extra.Crash = wire.Crash{Refused: 1 << 40, Aborted: 1 << 40}
	c.Refused[wire.ByOperator], c.CutShort[wire.ByOperator] = 1<<40, 1<<40
	if found := evidence.BudgetFindings(p, a, nil); len(found) != 2 {
		t.Errorf("there are %d findings", len(found))
	}
}
