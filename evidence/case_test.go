package evidence_test

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/tapseal/tapseal/core/config"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/accord"
	"github.com/tapseal/tapseal/test/support/evidencetest"
)

func mismatches(epoch uint64, challenges ...uint32) evidence.CaseItem {
	return evidence.CaseItem{Cause: "mismatch", Subject: evidence.Operator, Number: epoch, Challenges: challenges}
}

func TestACaseIsExplainedOnlyWithItsQuestionReplyAndClosure(t *testing.T) {
	p := evidencetest.New(t)
	facts := p.ExplainedCase(mismatches(2, 3, 9))
	whole := evidence.Cases{}.With(facts...).All()[0]
	for lost, f := range facts {
		rest := evidence.Cases{}.With(slices.Delete(slices.Clone(facts), lost, lost+1)...)
		if _, open := rest.Outside(mismatches(2, 3), (*evidence.Case).Explained); open != (f.Kind() != "opinion") {
			t.Errorf("without its %s, open is %v", f.Kind(), open)
		}
	}
	for range 20 { // as two offices might learn them
		var cases evidence.Cases
		for _, i := range rand.Perm(2 * len(facts)) {
			cases = cases.With(facts[i/2])
		}
		if !bytes.Equal(cases.All()[0].File(p.Accord), whole.File(p.Accord)) {
			t.Fatal("the order of arrival changed the case")
		}
	}
}

func TestACaseCoversOnlyTheChallengesThatItLists(t *testing.T) {
	cases := evidence.Cases{}.With(evidencetest.New(t).ExplainedCase(mismatches(2, 3, 9))...)
	for _, item := range []evidence.CaseItem{mismatches(2, 3, 5, 9), mismatches(1, 5)} {
		rest, open := cases.Outside(item, (*evidence.Case).Explained)
		if !open || !slices.Equal(rest.Challenges, []uint32{5}) {
			t.Errorf("of %v, %v is left", item, rest)
		}
	}
	whole := evidence.Cases{}.With(evidencetest.New(t).ExplainedCase(mismatches(2))...)
	if _, open := whole.Outside(mismatches(2, 5), (*evidence.Case).Explained); !open {
		t.Error("a case that names only the epoch covers its challenges")
	}
}

func TestACaseVerifiesOfflineAndOnlyAsItWasSigned(t *testing.T) {
	p := evidencetest.New(t)
	for name, change := range map[string]func(*evidence.Case){
		"":                       func(*evidence.Case) {},
		"another challenge":      func(c *evidence.Case) { c.Question.Items[0].Challenges[0]++ },
		"another cause":          func(c *evidence.Case) { c.Replies[0].Cause++ },
		"a reply by the office":  func(c *evidence.Case) { p.Sign(c.Replies[0], "office-0") },
		"a reply by a gateway":   func(c *evidence.Case) { p.Sign(c.Replies[0], "gateway-0") },
		"the office's opinion":   func(c *evidence.Case) { p.Sign(c.Opinions[0], "office-0") },
		"the operator's closure": func(c *evidence.Case) { p.Sign(c.Closures[0], evidence.Operator) },
		"a wider question": func(c *evidence.Case) {
			c.Question.Items[0].Challenges = []uint32{3, 4}
			p.Sign(c.Question, "office-0")
		},
		"a pardon in advance": func(c *evidence.Case) {
			c.Question.Epoch--
			p.Sign(c.Question, "office-0")
			c.Replies, c.Opinions, c.Closures = nil, nil, nil
		},
	} {
		c := evidence.Cases{}.With(p.ExplainedCase(mismatches(2, 3))...).All()[0]
		change(c)
		if _, err := evidence.VerifyCaseFile(p.Accord, c.File(p.Accord)); (err == nil) != (name == "") {
			t.Errorf("%q: %v", name, err)
		}
	}
}

func TestNoStatementOfACaseCountsAtAnotherSiteWithTheSameKeys(t *testing.T) {
	p := evidencetest.New(t)
	terms := *p.Accord.Latest()
	terms.Nonce[0]++
	sibling, err := wire.NewAccord(terms)
	if err != nil {
		t.Fatal(err)
	}
	for _, f := range p.ExplainedCase(mismatches(2, 3)) {
		if f.Verify(sibling) == nil {
			t.Errorf("the %s verifies there", f.Kind())
		}
	}
}

func TestTheOperatorsReplacedKeyRepliesToNoLaterCase(t *testing.T) {
	p := evidencetest.New(t)
	old, next := p.Secrets[evidence.Operator], config.Secrets{Signing: accord.NewSecret()}
	terms := *p.Accord.Latest()
	terms.Operator = next.Public()
	m := &wire.Amendment{Number: 1, From: 5, Terms: terms}
	m.Agree(p.Accord, old.SigningKey())
	p.Sign(m, "office-0")
	a, err := p.Accord.Amend(m)
	if err != nil {
		t.Fatal(err)
	}
	for _, c := range []struct {
		key   config.Secrets
		epoch uint64
		valid bool
	}{{old, 4, true}, {next, 4, true}, {old, 5, false}, {next, 5, true}} {
		reply := &evidence.Reply{Case: evidence.CaseID{Epoch: c.epoch}}
		wire.Sign(a, reply, evidence.Operator, c.key.SigningKey())
		if err := reply.Verify(a); (err == nil) != c.valid {
			t.Errorf("epoch %d, want valid %v: %v", c.epoch, c.valid, err)
		}
	}
}

func FuzzVerifyCaseFile(f *testing.F) {
	p := evidencetest.New(f)
	f.Add(evidence.Cases{}.With(p.ExplainedCase(mismatches(2, 3))...).All()[0].File(p.Accord))
	f.Fuzz(func(t *testing.T, data []byte) {
		if c, err := evidence.VerifyCaseFile(p.Accord, data); err == nil && !bytes.Equal(c.File(p.Accord), data) {
			t.Fatal("the case has a second encoding")
		}
	})
}
