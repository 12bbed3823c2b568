package cases

import (
	"slices"
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/test/support/evidencetest"
)

var oneMismatch = evidence.CaseItem{Cause: "mismatch", Subject: evidence.Operator, Number: 2, Challenges: []uint32{3}}

func TestTheOfficeAcceptsOnlyTheReplyThatItsInspectorSaw(t *testing.T) {
	p := evidencetest.New(t)
	facts, self := p.ExplainedCase(oneMismatch), p.Self("office-0")
	after := func(steps int) *evidence.Case { return evidence.Cases{}.With(facts[:steps]...).All()[0] }
	reply := LatestReply(after(2))
	for name, c := range map[string]struct {
		steps         int
		seen          wire.Hash
		explained, ok bool
	}{
		"accepting the reply":       {2, reply, true, true},
		"accepting no reply":        {1, wire.Hash{}, true, false},
		"giving up on a reply":      {1, wire.Hash{}, false, true},
		"the reply came meanwhile":  {2, wire.Hash{}, false, false},
		"overturning a closed case": {4, reply, false, false},
	} {
		if _, err := Close(self, after(c.steps), c.seen, c.explained, evidence.Remark{Author: "Bo"}); (err == nil) != c.ok {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestTheOtherPartiesCanFileOnlySoMuch(t *testing.T) {
	p := evidencetest.New(t)
	facts := p.ExplainedCase(oneMismatch)
	first, opinion := *facts[1].(*evidence.Reply), *facts[2].(*evidence.Opinion)
	all, now := evidence.Cases{}.With(facts[:3]...), first.Date().Add(time.Hour)
	next := first
	next.Number++
	opinion.Supports = false
	for name, err := range map[string]error{
		"a second opinion":        Admit(p.Accord, all, &opinion, now),
		"a reply that is old":     Admit(p.Accord, all, &next, now.Add(48*time.Hour)),
		"a reply after the close": Admit(p.Accord, all.With(facts[3]), &next, now),
		"a closure":               Admit(p.Accord, all, facts[3].(evidence.CaseFact), now),
		"a reply to no question":  Admit(p.Accord, evidence.Cases{}, &first, now),
	} {
		if err == nil {
			t.Errorf("%s is admitted", name)
		}
	}
	for ; Admit(p.Accord, all, &next, now) == nil; next.Number++ {
		all = all.With(new(next))
	}
	if n := len(all.All()[0].Replies); n != maxReplies || Admit(p.Accord, all, &first, now) != nil {
		t.Errorf("the case took %d replies, or refuses one that is sent twice", n)
	}
}

func TestAPassExpires(t *testing.T) {
	p := evidencetest.New(t)
	for age, valid := range map[time.Duration]bool{0: true, time.Hour: false, -time.Hour: false} {
		pass := &Pass{Unix: time.Now().Add(-age).Unix()}
		p.Sign(pass, evidence.Operator)
		if err := pass.Verify(p.Accord); (err == nil) != valid {
			t.Errorf("after %v: %v", age, err)
		}
	}
}

func FuzzParseItems(f *testing.F) {
	f.Add("mismatch/operator/12:3, 9")
	f.Fuzz(func(t *testing.T, text string) {
		if items, err := ParseItems([]string{text}); err == nil {
			if again, _ := ParseItems([]string{FormatItem(items[0])}); !slices.EqualFunc(items, again, sameItem) {
				t.Fatalf("%+v became %+v", items, again)
			}
		}
	})
}
