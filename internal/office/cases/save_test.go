package cases_test

import (
	"errors"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/ledger"
	"github.com/tapseal/tapseal/internal/office/cases"
	"github.com/tapseal/tapseal/internal/office/console"
	"github.com/tapseal/tapseal/internal/office/recount"
	"github.com/tapseal/tapseal/test/bubble"
)

// An openCase is at a cluster. Its methods act as an office would whose last reading is of any age.
type openCase struct {
	*bubble.Cluster
	t  *testing.T
	id evidence.CaseID
}

func newOpenCase(t *testing.T) openCase {
	c := openCase{Cluster: bubble.Start(t, "--taps=1", "--vaults=3"), t: t}
	question := &evidence.Question{Items: []evidence.CaseItem{{Cause: "tap-silent", Subject: "tap-0"}}}
	c.As("office-0").Sign(question)
	if err := c.save(question); err != nil {
		t.Fatal(err)
	}
	c.id = question.CaseID()
	return c
}

func (c openCase) save(f evidence.CaseFact) error {
	_, err := cases.Save(c.t.Context(), c.As("office-0"), new(recount.Reading), f)
	return err
}

func (c openCase) reply(number uint8, cause evidence.ReplyCause) *evidence.Reply {
	r := &evidence.Reply{Case: c.id, Number: number, Cause: cause}
	wire.Sign(c.Accord(), r, evidence.Operator, c.Secrets("operator").SigningKey())
	return r
}

func (c openCase) closure(of *evidence.Reply, explained bool, at time.Time) *evidence.Closure {
	cl := &evidence.Closure{Case: c.id, Reply: evidence.HashOf(of), Explained: explained}
	cl.Time, cl.Author = at, "Ada"
	c.As("office-0").Sign(cl)
	return cl
}

func (c openCase) read() *evidence.Case { return c.Reading().Cases.Named(c.id.String()) }

func TestAConfirmedClosureStaysWhateverAnotherOfficeSavesAfterwards(t *testing.T) {
	for name, explained := range map[string]bool{"explained": true, "unexplained": false} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				c := newOpenCase(t)
				judged, late := c.reply(1, 3), c.reply(2, 9)
				if err := errors.Join(c.save(judged), c.save(c.closure(judged, explained, time.Now()))); err != nil {
					t.Fatal(err)
				}
				if c.save(c.closure(judged, !explained, time.Now().Add(-time.Hour))) == nil || c.save(late) == nil {
					t.Error("a second closure, or a later reply, was confirmed")
				}
				if err := c.Ledger().Save(t.Context(), late); err != nil { // as if it had been on its way
					t.Fatal(err)
				}
				if c.read().Explained() != explained {
					t.Error("the outcome has changed")
				}
				sheet := string(console.CasesSheet([]*console.Case{console.NewCase(c.read(), time.Now())}))
				if !strings.Contains(sheet, judged.Cause.String()) || !strings.HasSuffix(sheet, ",false,false\n") {
					t.Errorf("the sheet is %s", sheet)
				}
			})
		})
	}
}

func TestClosuresThatDisagreeAndWereNeverConfirmedExplainNothing(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := newOpenCase(t)
		r := c.reply(1, 3)
		err := c.Ledger().Save(t.Context(), r, c.closure(r, true, time.Now()), c.closure(r, false, time.Now().Add(time.Hour)))
		if err != nil || c.read().Explained() {
			t.Error("the case is explained, or else:", err)
		}
	})
}

func TestRepliesThatComeTogetherCannotPassTheLimit(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := newOpenCase(t)
		for n := range uint8(7) {
			if err := c.save(c.reply(n+1, 0)); err != nil {
				t.Fatal(err)
			}
		}
		var offices sync.WaitGroup
		errs := make([]error, 3)
		for i := range errs {
			offices.Go(func() { errs[i] = c.save(c.reply(8, evidence.ReplyCause(i))) })
		}
		offices.Wait()
		confirmed := 7 + len(slices.DeleteFunc(errs, func(err error) bool { return err != nil }))
		if n := len(c.read().Replies); n != 8 || n != confirmed {
			t.Errorf("the case has %d replies, and %d were confirmed", n, confirmed)
		}
	})
}

// A reply's free text passes no tap, so only a person, with a key that no node holds, may be able to send one.
func TestNoNodeOfTheOperatorCanSendAnExplanationOut(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := newOpenCase(t)
		r := &evidence.Reply{Case: c.id, Number: 1, Explanation: make([]byte, evidence.ExplanationSize)}
		for _, name := range c.Names("gateway", "vault") {
			for _, signer := range []string{name, evidence.Operator} {
				wire.Sign(c.Accord(), r, signer, c.Secrets(name).SigningKey())
				if c.Ledger().Save(t.Context(), r) == nil {
					t.Errorf("%s can sign a reply as %s", name, signer)
				}
			}
			wire.Sign(c.Accord(), r, evidence.Operator, c.Secrets("operator").SigningKey())
			if ledger.New(c.As(name)).Save(t.Context(), r) == nil {
				t.Errorf("%s can hand the replicas a reply", name)
			}
		}
		if err := c.save(r); err != nil {
			t.Errorf("the operator itself cannot reply: %v", err)
		}
	})
}

func TestAReplyThatIsSentAgainOrRefusedUsesUpNothing(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := newOpenCase(t)
		first := c.reply(1, 1)
		for range 3 {
			if _, err := cases.Save(t.Context(), c.As("office-0"), c.Reading(), first); err != nil {
				t.Fatal(err)
			}
		}
		if n := len(c.read().Filings); n != 1 {
			t.Errorf("one reply has %d filings", n)
		}
		var stolen []*evidence.Reply
		for cause := range evidence.ReplyCause(8) {
			stolen = append(stolen, c.reply(2, cause))
		}
		c.Amend(c.NewKey("operator"))
		for _, r := range stolen {
			if cases.Admit(c.Accord(), c.Reading().Cases, r, r.Date()) == nil || c.save(r) == nil {
				t.Error("the office, or the replicas, took a replaced key's reply")
			}
		}
		if err := c.save(c.reply(2, 9)); err != nil {
			t.Errorf("the true reply got %v", err)
		}
	})
}

func TestWhatAStolenKeySaidDoesNotSilenceItsChecker(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := newOpenCase(t)
		reply := c.reply(1, 1)
		opinion := func(supports bool) *evidence.Opinion {
			o := &evidence.Opinion{Case: c.id, Reply: evidence.HashOf(reply), Supports: supports}
			c.As("checker-2").Sign(o)
			return o
		}
		if err := errors.Join(c.save(reply), c.save(opinion(true))); err != nil {
			t.Fatal(err)
		}
		c.Amend(c.NewKey("checker-2"))
		if err := cases.Admit(c.Accord(), c.Reading().Cases, opinion(false), time.Now()); err != nil {
			t.Error(err)
		}
	})
}
