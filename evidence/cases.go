package evidence

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/tapseal/tapseal/core/canon"
	"github.com/tapseal/tapseal/core/wire"
)

// This file puts the statements of case.go together. Only a closure explains a case, so a lost one means an open
// violation.

// A Case is a question with all that is known to have followed it.
type Case struct {
	ID       CaseID
	Question *Question
	Replies  []*Reply // oldest first
	Opinions []*Opinion
	Closures []*Closure // oldest first; two offices may each have closed the case: see [Case.Decision]
	Filings  []*Filing
}

// Facts returns the case's statements, with each after those that it names.
func (c *Case) Facts() []CaseFact {
	facts := []CaseFact{c.Question}
	for _, r := range c.Replies {
		facts = append(facts, r)
	}
	for _, o := range c.Opinions {
		facts = append(facts, o)
	}
	for _, cl := range c.Closures {
		facts = append(facts, cl)
	}
	for _, f := range c.Filings {
		facts = append(facts, f)
	}
	return facts
}

// Reply returns the reply with the given hash, or nil.
func (c *Case) Reply(hash wire.Hash) *Reply {
	if i := slices.IndexFunc(c.Replies, func(r *Reply) bool { return HashOf(r) == hash }); i >= 0 {
		return c.Replies[i]
	}
	return nil
}

// LatestReply returns the last reply, or nil.
func (c *Case) LatestReply() *Reply {
	if len(c.Replies) == 0 {
		return nil
	}
	return c.Replies[len(c.Replies)-1]
}

// OpinionsOf returns the checkers that find a reply's cause supported, and those that do not. One that signed both
// does not.
func (c *Case) OpinionsOf(r *Reply) (supporters, doubters []string) {
	hash, doubts := HashOf(r), map[string]bool{}
	for _, o := range c.Opinions {
		if o.Reply == hash {
			doubts[o.Signer] = doubts[o.Signer] || !o.Supports
		}
	}
	for _, checker := range slices.Sorted(maps.Keys(doubts)) {
		if doubts[checker] {
			doubters = append(doubters, checker)
		} else {
			supporters = append(supporters, checker)
		}
	}
	return supporters, doubters
}

// IsFiled reports whether the case has a [Filing] of a statement.
func (c *Case) IsFiled(statement CaseFact) bool {
	hash := HashOf(statement)
	return slices.ContainsFunc(c.Filings, func(f *Filing) bool { return f.Statement == hash })
}

// Decision returns the closure that counts, or nil. That is the one which is filed. If none is, then they met each
// other, and nobody was told that theirs is final. The case is then explained only if they all say so.
func (c *Case) Decision() *Closure {
	if len(c.Closures) == 0 {
		return nil
	}
	if i := slices.IndexFunc(c.Closures, func(cl *Closure) bool { return c.IsFiled(cl) }); i >= 0 {
		return c.Closures[i]
	}
	return c.Closures[max(slices.IndexFunc(c.Closures, func(cl *Closure) bool { return !cl.Explained }), 0)]
}

// Explained reports whether the office has closed the case by accepting a reply that the case has.
func (c *Case) Explained() bool {
	cl := c.Decision()
	return cl != nil && cl.Explained && c.Reply(cl.Reply) != nil
}

// A CaseState says how far a case has come.
type CaseState string

const (
	AwaitingReply CaseState = "awaiting-reply"
	ReplyOverdue  CaseState = "reply-overdue"
	Replied       CaseState = "replied"
	Explained     CaseState = "closed-explained"
	Unexplained   CaseState = "closed-unexplained"
)

// State returns how far the case has come at a given time.
func (c *Case) State(now time.Time) CaseState {
	switch {
	case c.Explained():
		return Explained
	case len(c.Closures) > 0:
		return Unexplained
	case len(c.Replies) > 0:
		return Replied
	case now.After(c.Question.Due):
		return ReplyOverdue
	}
	return AwaitingReply
}

// with returns a copy of the case with one more statement. The order in which they are added makes no difference.
func (c Case) with(f CaseFact) *Case {
	switch f := f.(type) {
	case *Question:
		c.Question = f
	case *Reply:
		c.Replies = inserted(c.Replies, f, func(r *Reply) int64 { return int64(r.Number) })
	case *Opinion:
		c.Opinions = inserted(c.Opinions, f, func(*Opinion) int64 { return 0 })
	case *Closure:
		c.Closures = inserted(c.Closures, f, func(cl *Closure) int64 { return cl.Time.UnixMilli() })
	case *Filing:
		c.Filings = inserted(c.Filings, f, func(*Filing) int64 { return 0 })
	}
	return &c
}

// inserted returns a list that has f, and is in the order of rank and then of hash. It leaves the given one unchanged.
func inserted[F CaseFact](list []F, f F, rank func(F) int64) []F {
	at, found := slices.BinarySearchFunc(list, f, func(x, y F) int {
		return cmp.Or(cmp.Compare(rank(x), rank(y)), cmp.Compare(x.Key(), y.Key()))
	})
	if found {
		return list
	}
	return slices.Insert(slices.Clone(list), at, f)
}

// Cases is an immutable set of verified statements. The zero value is empty.
type Cases struct {
	byID      map[CaseID]*Case // including those whose question has yet to come
	all       []*Case
	byFinding map[string][]*Case
}

// With returns the union of cs and some verified facts. It passes over any that is no [CaseFact].
func (cs Cases) With(facts ...wire.Fact) Cases {
	var union Cases
	for _, fact := range facts {
		f, ok := fact.(CaseFact)
		if !ok || cs.Has(f) {
			continue
		}
		if union.byID == nil {
			union.byID = map[CaseID]*Case{}
			maps.Copy(union.byID, cs.byID)
		}
		id := f.CaseID()
		union.byID[id] = cmp.Or(union.byID[id], &Case{ID: id}).with(f)
	}
	if union.byID == nil {
		return cs
	}
	union.all = slices.DeleteFunc(slices.Collect(maps.Values(union.byID)), func(c *Case) bool { return c.Question == nil })
	slices.SortFunc(union.all, func(x, y *Case) int {
		return cmp.Or(x.Question.Time.Compare(y.Question.Time), bytes.Compare(x.ID.Hash[:], y.ID.Hash[:]))
	})
	union.byFinding = map[string][]*Case{}
	for _, c := range union.all {
		for _, item := range c.Question.Items {
			union.byFinding[item.Finding()] = append(union.byFinding[item.Finding()], c)
		}
	}
	return union
}

// Has reports whether a statement is in the set.
func (cs Cases) Has(f CaseFact) bool {
	c, key := cs.byID[f.CaseID()], f.Key()
	same := func(held CaseFact) bool { return held.Kind() == f.Kind() && held.Key() == key }
	return c != nil && c.Question != nil && slices.ContainsFunc(c.Facts(), same)
}

// All returns every case, oldest first. The caller must not change them.
func (cs Cases) All() []*Case { return cs.all }

// Named returns the case with the given [CaseID.String], or nil.
func (cs Cases) Named(name string) *Case {
	if i := slices.IndexFunc(cs.all, func(c *Case) bool { return c.ID.String() == name }); i >= 0 {
		return cs.all[i]
	}
	return nil
}

// About returns the cases that list a finding, by its [CaseItem.Finding], oldest first.
func (cs Cases) About(finding string) []*Case { return cs.byFinding[finding] }

// Outside returns what is left of an item, once the cases that pick selects are taken out, and whether anything is.
func (cs Cases) Outside(item CaseItem, pick func(*Case) bool) (rest CaseItem, left bool) {
	rest, left = item, true
	for _, c := range cs.About(item.Finding()) {
		if !pick(c) {
			continue
		}
		at := slices.IndexFunc(c.Question.Items, func(listed CaseItem) bool { return listed.Compare(item) == 0 })
		rest.Challenges = slices.DeleteFunc(slices.Clone(rest.Challenges), func(index uint32) bool {
			_, listed := slices.BinarySearch(c.Question.Items[at].Challenges, index)
			return listed
		})
		left = len(rest.Challenges) > 0
	}
	return rest, left
}

// Code encodes or decodes the case's statements, which it does not verify.
func (c *Case) Code(coder *canon.Coder) {
	var facts []CaseFact
	if !coder.Reading() {
		facts = c.Facts()
	}
	canon.List(coder, &facts, func(f *CaseFact, coder *canon.Coder) {
		coder.Nested(func() []byte { return wire.Marshal(*f) }, func(data []byte) (err error) {
			*f, err = ParseCaseFact(data)
			return err
		})
	})
	if !coder.Reading() {
		return
	}
	*c = Case{}
	for _, fact := range facts {
		switch f := fact.(type) {
		case *Question:
			c.ID, c.Question = f.CaseID(), f
		case *Reply:
			c.Replies = append(c.Replies, f)
		case *Opinion:
			c.Opinions = append(c.Opinions, f)
		case *Closure:
			c.Closures = append(c.Closures, f)
		case *Filing:
			c.Filings = append(c.Filings, f)
		}
	}
	ordered := c.Question != nil && slices.Equal(facts, c.Facts())
	coder.Require(ordered, "a case is one question, and then its replies, opinions, closures and filings")
	coder.Require(slices.IsSortedFunc(c.Replies, func(x, y *Reply) int { return cmp.Compare(x.Number, y.Number) }),
		"the replies are out of order")
}

// ParseCaseFact decodes any statement of a case, which it does not verify.
func ParseCaseFact(data []byte) (CaseFact, error) {
	f, err := ParseFact(data)
	if ofCase, ok := f.(CaseFact); ok && err == nil {
		return ofCase, nil
	}
	return nil, cmp.Or(err, fmt.Errorf("%w: not a statement of a case", canon.ErrMalformed))
}

// Verify checks every signature, and that all the statements are of this case. It needs no network.
func (c *Case) Verify(a *wire.Accord) error {
	for _, f := range c.Facts() {
		if f.CaseID() != c.ID {
			return fmt.Errorf("a %s belongs to another case", f.Kind())
		}
		if err := f.Verify(a); err != nil {
			return err
		}
	}
	return nil
}

// CaseHeader begins a case's file: a name, and the format's version.
const CaseHeader = "\x04case\x01"

func codeCaseFile(amendments *[]wire.Amendment, c *Case) func(*canon.Coder) {
	return func(coder *canon.Coder) {
		header := []byte(CaseHeader)
		coder.Fixed(header)
		coder.Require(string(header) == CaseHeader, "not a case")
		canon.List(coder, amendments, wire.CodeSigned)
		c.Code(coder)
	}
}

// File returns the case with the amendments of a, as a file that anybody can check with only the accord's first terms.
func (c *Case) File(a *wire.Accord) []byte { return canon.Encode(codeCaseFile(new(a.Amendments()), c)) }

// VerifyCaseFile reverses [Case.File], and verifies the result.
func VerifyCaseFile(a *wire.Accord, data []byte) (*Case, error) {
	var amendments []wire.Amendment
	c := new(Case)
	if err := canon.Decode(data, codeCaseFile(&amendments, c)); err != nil {
		return nil, err
	}
	a, err := a.Merge(amendments)
	if err != nil {
		return nil, errors.Join(errors.New("the case's amendments are not this accord's"), err)
	}
	present := map[wire.Hash]bool{}
	for _, o := range c.Opinions {
		present[HashOf(o)] = true
	}
	for _, closure := range c.Closures {
		if slices.ContainsFunc(closure.Doubts, func(doubt wire.Hash) bool { return !present[doubt] }) {
			return nil, errors.New("a checker's opinion, which the closure names, is left out")
		}
	}
	return c, c.Verify(a)
}
