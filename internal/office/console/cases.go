package console

import (
	"context"
	"crypto/rand"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/office/cases"
	"github.com/tapseal/tapseal/internal/office/recount"
	"github.com/tapseal/tapseal/standing"
)

// This file has the routes of cases. caseview.go puts one into words.

func casePage(name string) string { return "/cases/" + name }

// CaseList is a page of cases. The open ones come first, and then the newest.
type CaseList struct {
	Cases []*Case `json:"cases"`
	Total int     `json:"total"`
	Next  string  `json:"next,omitempty"`

	Unasked string `json:"-"` // what no case has taken up, in words, or ""
}

func (q *query) allCases() ([]*Case, error) {
	if q.snapshot.Complete.IsZero() {
		return nil, errUnread
	}
	return NewCases(q.snapshot.Cases.All(), q.now), nil
}

func (q *query) listCases() (any, error) {
	all, err := q.allCases()
	list := CaseList{Total: len(all)}
	list.Cases, list.Next = paginate(q, all)
	list.Unasked = DescribeItems(cases.Selection{}.Unasked(q.accord, q.snapshot.Reading, standing.Period{}))
	return list, err
}

func (q *query) casesSheet() (any, error) {
	all, err := q.allCases()
	return sheetFile("cases.csv", CasesSheet(all)), err
}

// namedCase returns the case in the request's path.
func (q *query) namedCase() (*evidence.Case, error) {
	if c := cases.Find(q.snapshot.Cases, q.PathValue("name")); c != nil {
		return c, nil
	}
	if q.snapshot.Complete.IsZero() {
		return nil, errUnread
	}
	return nil, notFound("There is no such case, or it is so new that the office has yet to read it.")
}

// A CaseDetail is a case with the office's notes on it.
type CaseDetail struct {
	*Case
	NoteList
	Closing, Noting form `json:"-"`
}

func (q *query) showCase() (any, error) {
	c, err := q.namedCase()
	if err != nil {
		return nil, err
	}
	name, user := c.ID.String(), q.console.user(q.Request)
	notes := q.notes(func(on string) bool {
		return on == casePrefix+name || slices.Contains(q.snapshot.Cases.About(on), c)
	})
	return CaseDetail{
		NewCase(c, q.now), notes,
		form{draft{Reply: cases.LatestReply(c)}, "closure", casePage(name) + "/closure", user, ""},
		form{draft{Finding: casePrefix + name, ID: rand.Text()}, "note", "/notes", user, ""},
	}, nil
}

func (q *query) caseDownload() (any, error) {
	c, err := q.namedCase()
	if err != nil {
		return nil, err
	}
	return q.withAccord(file{name: "case-" + c.ID.String() + ".case", data: c.File(q.accord)})
}

// A proposal is the form for a new case, with the items that its link selected.
type proposal struct {
	Form  form
	About string
	Whole bool // false if there is more than one case may list
}

func (q *query) proposeCase() (any, error) {
	if q.snapshot.Complete.IsZero() {
		return nil, errUnread
	}
	items, whole := cases.Fit(cases.Selection{
		Finding: q.FormValue("finding"), Cause: q.FormValue("cause"),
		Link: q.FormValue("link"), Model: q.FormValue("model"),
	}.Unasked(q.accord, q.snapshot.Reading, standing.Period{}))
	d := draft{Due: q.now.Add(cases.DefaultTerm).Format(time.DateOnly)}
	for _, item := range items {
		d.Items = append(d.Items, cases.FormatItem(item))
	}
	d.Offered = d.Items
	return proposal{form{d, "question", "/cases", q.console.user(q.Request), ""}, DescribeItems(items), whole}, nil
}

func (q *query) openCase(d draft) (any, string, error) {
	items, err := cases.ParseItems(d.Items)
	if err != nil {
		return nil, "", err
	}
	q.console.filing.Lock()
	defer q.console.filing.Unlock()
	question, err := cases.Ask(q.console.self, q.snapshot.Reading, items, d.Due, q.remark(d))
	if err != nil {
		return nil, "", err
	}
	if len(d.Offered) > 0 && !q.snapshot.Cases.Has(question) {
		if err := q.checkForm(question); err != nil {
			return nil, "", err
		}
	}
	return q.fileInCase(question)
}

// checkForm checks a new question that comes from a form, which may have been open for a long time.
func (q *query) checkForm(question *evidence.Question) error {
	if question.Text == "" {
		return badRequest("Write your question.")
	}
	if err := q.readCases(); err != nil {
		return err
	}
	for _, item := range question.Items {
		if rest, left := q.snapshot.Cases.Outside(item, cases.TakesUp); !left || len(rest.Challenges) < len(item.Challenges) {
			return badRequest("Somebody has opened a case about some of these meanwhile. Look at the cases.")
		}
	}
	return nil
}

func (q *query) closeCase(d draft) (any, string, error) {
	if d.Explained == nil {
		return nil, "", badRequest("Say whether the case is explained.")
	}
	q.console.filing.Lock() // so that of two closures at this console, the second is not even saved
	defer q.console.filing.Unlock()
	if err := q.readCases(); err != nil { // A command, or another office, may have closed it.
		return nil, "", err
	}
	c, err := q.namedCase()
	if err != nil {
		return nil, "", err
	}
	closure, err := cases.Close(q.console.self, c, d.Reply, *d.Explained, q.remark(d))
	if err != nil {
		return nil, "", err
	}
	return q.fileInCase(closure)
}

// fileInCase saves a statement, as [cases.Save] does.
func (q *query) fileInCase(f evidence.CaseFact) (_ *Case, page string, _ error) {
	news, err := cases.Save(q.Context(), q.console.self, q.snapshot.Reading, f)
	q.snapshot = q.console.publish(nil, news...)
	if err != nil {
		return nil, "", q.unconfirmed(err)
	}
	name := f.CaseID().String()
	return NewCase(q.snapshot.Cases.Named(name), q.now), casePage(name), nil
}

// readCases brings the query's cases up to date, without waiting for the next reading.
func (q *query) readCases() error {
	done, err := q.console.public.takeTurn(q.Context())
	if err != nil {
		return err
	}
	defer done()
	news, err := recount.CasesSince(q.Context(), q.console.self, q.snapshot.Reading)
	if err == nil {
		q.snapshot, q.accord = q.console.publish(nil, news...), q.console.self.Accord()
	}
	return err
}

// docketCost is the work of sending every case, in the units of limits.go.
const docketCost = 200

// docket is the public route by which the operator reads the cases.
func (q *query) docket() (any, error) {
	var body struct{ Pass []byte }
	var pass cases.Pass
	if !q.decodeBody(&body) || wire.Unmarshal(body.Pass, &pass) != nil {
		return nil, badRequest(`Send {"pass": BASE64}, as "tapseal case list" does.`)
	}
	if err := pass.Verify(q.accord); err != nil {
		return nil, &refusal{http.StatusForbidden, sentence(err.Error())}
	}
	if !q.console.public.allow(q.Request, docketCost) {
		return nil, errBusy
	}
	if err := q.readCases(); err != nil {
		return nil, err
	}
	return cases.NewDocket(q.accord, q.snapshot.Cases), nil
}

// takeStatement is the public route by which the operator replies, and a checker gives its opinion.
func (q *query) takeStatement() (any, error) {
	var body struct{ Statement []byte }
	if !q.decodeBody(&body) {
		return nil, badRequest(`Send {"statement": BASE64}, as "tapseal case reply" does.`)
	}
	f, err := evidence.ParseCaseFact(body.Statement)
	if err != nil || f.Verify(q.accord) != nil {
		return nil, &refusal{http.StatusForbidden, "That is not signed by the operator or a checker of this accord."}
	}
	if !q.console.public.allow(q.Request, docketCost) {
		return nil, errBusy
	}
	if err := q.readCases(); err != nil {
		return nil, err
	}
	q.console.filing.Lock() // so that statements which come together cannot pass the limits
	defer q.console.filing.Unlock()
	q.snapshot = q.console.snapshot.Load()
	if err := cases.Admit(q.accord, q.snapshot.Cases, f, q.now); err != nil {
		return nil, err
	}
	q.Request = q.WithContext(context.WithoutCancel(q.Context())) // A caller that hangs up must leave no filing without its reply.
	_, _, err = q.fileInCase(f)
	return struct{}{}, err // Whoever has a copy of the statement could send it, so the answer says nothing more.
}

// casesToAttend returns an item for each case in which it is the office's turn.
func (q *query) casesToAttend() (items []Item) {
	for _, c := range q.snapshot.Cases.All() {
		switch name := c.ID.String(); c.State(q.now) {
		case evidence.ReplyOverdue:
			items = append(items, problem(casePage(name), "The operator's reply in case "+name+" is overdue.",
				"Remind the operator, or close the case as unexplained."))
		case evidence.Replied:
			items = append(items, problem(casePage(name), "The operator has replied in case "+name+".",
				"Read the reply, and close the case."))
		}
	}
	if len(items) > 3 {
		return []Item{problem("/cases", fmt.Sprint(len(items), " cases await the office."), "Look at each of them.")}
	}
	return items
}

// These say how far the cases have dealt with all of a finding.
const (
	inCase    = "in-case"
	explained = "explained"
)

// item returns the finding as a case would list all of it.
func (f *Finding) item(r *recount.Reading) evidence.CaseItem {
	cause, _, _ := strings.Cut(f.ID, "/")
	if e := r.Epoch(f.number); f.Samples > 0 && e != nil {
		items := e.FailedItems(nil)
		if i := slices.IndexFunc(items, func(item evidence.CaseItem) bool { return item.Cause == cause }); i >= 0 {
			return items[i]
		}
	}
	return evidence.CaseItem{Cause: cause, Subject: f.Subject, Number: f.number}
}

// noteCases sets the finding's Case and Handling.
func (f *Finding) noteCases(r *recount.Reading) {
	listing := r.Cases.About(f.ID)
	if len(listing) == 0 {
		return
	}
	f.Case = listing[len(listing)-1].ID.String()
	if _, left := r.Cases.Outside(f.item(r), (*evidence.Case).Explained); !left && f.Kind != "concealment" {
		f.Handling = explained
	} else if _, left := r.Cases.Outside(f.item(r), cases.TakesUp); !left {
		f.Handling = inCase
	}
}
