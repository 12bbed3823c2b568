package console

import (
	"cmp"
	"errors"
	"net/http"
	"net/url"
	"slices"
	"strings"

	"github.com/tapseal/tapseal/core/quorum"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/office/cases"
)

// This file takes what inspectors write, from a form or as JSON: questions, closures and notes.

// bodyLimit returns the most bytes that a request's body may have. That fits the fullest question's form.
func bodyLimit(r *http.Request) int64 {
	if path := strings.TrimPrefix(r.URL.Path, apiPrefix); path == "/notes" || strings.HasPrefix(path, "/cases") {
		return 384 << 10
	}
	return 4 << 10
}

// A draft has the fields of all the forms.
type draft struct {
	Author string `json:"author"` // ignored if a proxy names the user
	Text   string `json:"text"`

	Items []string `json:"items"` // of a question, as [cases.FormatItem] writes them
	Due   string   `json:"due"`

	Reply     wire.Hash `json:"reply"` // that a closure judges
	Explained *bool     `json:"explained"`

	Finding      string `json:"finding"` // that a note is on
	Acknowledges bool   `json:"acknowledges"`
	ID           string `json:"id"` // see [cases.Note.ID]

	Offered []string `json:"-"` // the items that a question's form had a box for
	Draft   string   `json:"-"` // the key under which the browser keeps the form: see static/drafts.js

	Link  string `json:"-"` // of a follow-up
	Epoch uint64 `json:"-"`
}

func draftIn(r *http.Request) draft {
	d := draft{Author: r.PostFormValue("author"), Text: r.PostFormValue("text"), Due: r.PostFormValue("due")}
	d.Items, d.Finding = r.PostForm["item"], r.PostFormValue("finding")
	d.Offered, d.ID = r.PostForm["offered"], r.PostFormValue("note_id")
	d.Draft = r.PostFormValue("draft")
	_ = d.Reply.UnmarshalText([]byte(r.PostFormValue("reply"))) // Any but the latest reply's is refused later.
	if outcome := r.PostFormValue("outcome"); outcome != "" {
		d.Explained = new(outcome == "explained")
	}
	return d
}

// Outcome returns the value of the closure's chosen radio button, or "".
func (d draft) Outcome() string {
	if d.Explained == nil {
		return ""
	}
	return choose(*d.Explained, "explained", "unexplained")
}

// About says in a phrase what a question's boxes offer.
func (d draft) About() string {
	items, _ := cases.ParseItems(d.Offered) // If they are malformed, the form is refused.
	return DescribeItems(items)
}

// Has reports whether an item's box is ticked.
func (d draft) Has(item string) bool { return slices.Contains(d.Items, item) }

// remark returns what a draft says, and who says it.
func (q *query) remark(d draft) evidence.Remark {
	user := q.console.user(q.Request)
	verified := user != "" && q.console.isFromProxy(q.Request)
	return evidence.Remark{Time: q.now, Author: cmp.Or(user, d.Author), Verified: verified, Text: d.Text}
}

// A form is what the template "form" is given. Problem says why the draft in it was not saved.
type form struct {
	draft
	Kind, Action  string // Kind is "question", "closure", "note", "deletion" or "follow-up"
	User, Problem string
}

func (form) MaxText() int { return evidence.MaxText }

// An action saves a draft. It returns the API's answer, and the page to which a browser goes next.
type action func(*query, draft) (answer any, page string, _ error)

func (c *console) formRoutes(private *http.ServeMux) {
	private.HandleFunc("POST /follow-ups", c.submitFollowUp)
	private.Handle("POST "+apiPrefix+"/follow-ups", c.api((*query).postFollowUp))
	private.HandleFunc("GET /unsaved/{id}", c.showUnsaved)
	private.Handle("GET /notes/{ref}/deletion", c.page("deletion", (*query).deletionForm))
	for _, route := range []struct {
		path, kind string
		save       action
	}{
		{"/cases", "question", (*query).openCase},
		{"/cases/{name}/closure", "closure", (*query).closeCase},
		{"/notes", "note", (*query).saveNote},
		{"/notes/{ref}/deletion", "deletion", (*query).deleteNote},
	} {
		private.Handle("POST "+route.path, c.submit(route.kind, route.save))
		private.Handle("POST "+apiPrefix+route.path, c.api(func(q *query) (any, error) {
			var d draft
			if !q.decodeBody(&d) {
				return nil, badRequest("Send one JSON object, with only the fields of a " + route.kind + ".")
			}
			answer, _, err := route.save(q, d)
			return answer, err
		}))
	}
}

// submit handles a form. If its draft is not saved, it shows the form again, so that nothing typed is lost.
func (c *console) submit(kind string, save action) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		q, d := c.query(r), draftIn(r)
		page, refused := q.answer(func(q *query) (any, error) {
			if kind == "closure" && d.Explained != nil && strings.TrimSpace(d.Text) == "" { // A closure is final.
				return nil, badRequest("Write your reasons.")
			}
			_, page, err := save(q, d)
			return page, err
		})
		if refused != nil {
			c.refuseForm(w, r, kind, d, refused)
			return
		}
		http.Redirect(w, r, afterSaving(page.(string), d), http.StatusSeeOther)
	}
}

// afterSaving returns the address of a page that also tells the browser to drop its copy of a saved draft.
func afterSaving(page string, d draft) string {
	if d.Draft == "" {
		return page
	}
	path, fragment, hasFragment := strings.Cut(page, "#")
	return path + "?saved=" + url.QueryEscape(d.Draft) + choose(hasFragment, "#"+fragment, "")
}

// unconfirmed puts an error from saving at the replicas into words.
func (q *query) unconfirmed(err error) error {
	if _, invalid := errors.AsType[cases.InvalidError](err); err == nil || invalid {
		return err
	}
	if errors.Is(err, quorum.ErrRejected) {
		return &refusal{http.StatusConflict, "The replicas refused it: " + err.Error() + "."}
	}
	q.console.self.Log.Warn("the replicas did not confirm a write", "route", q.Pattern, "error", err)
	return &refusal{http.StatusServiceUnavailable,
		"Too few replicas confirmed it, so it may not have been saved. It is safe to send it again."}
}
