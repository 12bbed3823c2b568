package console

import (
	"encoding/json"
	"errors"
	"net/http"
	"net/url"
	"slices"

	"github.com/tapseal/tapseal/internal/office/notes"
)

// This file lets inspectors acknowledge findings and write notes on them. Package notes stores those. They are shown
// beside a finding, and never change it, its severity or the standing.

const (
	notesPath = "/notes"

	// maxNoteBody allows for the longest note and name, with every character escaped in twelve bytes.
	maxNoteBody = 12*(notes.MaxText+notes.MaxName) + 1<<10
)

var errGuest = &refusal{http.StatusForbidden, "The notes are for the office's inspectors, and you are signed in as a guest."}

func (c *console) noteRoutes(private *http.ServeMux) {
	private.Handle("GET "+apiPrefix+notesPath, c.api((*query).listNotes))
	private.Handle("POST "+apiPrefix+notesPath, c.api((*query).postNote))
	private.HandleFunc("POST "+notesPath, c.submitNote)
}

// bodyLimit returns the most bytes that a request's body may have.
func bodyLimit(r *http.Request) int64 {
	if r.URL.Path == notesPath || r.URL.Path == apiPrefix+notesPath {
		return maxNoteBody
	}
	return 4 << 10
}

// A NoteList is a page of notes, oldest first.
type NoteList struct {
	Notes []notes.Note `json:"notes"`
	Total int          `json:"total"`
	Next  string       `json:"next,omitempty"` // the query of the following page
	notes.Missing
}

func (q *query) listNotes() (any, error) {
	if q.visitor().Guest {
		return nil, errGuest
	}
	list := NoteList{Missing: q.console.notes.Missing()} // first, so that it does not vouch for notes that arrive meanwhile
	var all []notes.Note
	if finding := q.FormValue("finding"); finding != "" {
		all = q.console.notes.On(finding)
	} else {
		all = q.console.notes.All()
	}
	list.Total = len(all)
	list.Notes, list.Next = paginate(q, all)
	return list, nil
}

// A draft is a note as its author sends it, in a form or as JSON.
type draft struct {
	Finding      string `json:"finding"`
	Author       string `json:"author"` // ignored if the visitor has signed in as a person
	Acknowledges bool   `json:"acknowledges"`
	Text         string `json:"text"`
}

func (q *query) saveNote(d draft) (any, error) {
	visitor := q.visitor()
	if visitor.Guest {
		return nil, errGuest
	}
	i := slices.IndexFunc(q.snapshot.findings, func(f *Finding) bool { return f.ID == d.Finding })
	if i < 0 {
		return nil, notFound("There is no such finding, or the office has only just started and has not read it yet.")
	}
	n := notes.Note{Finding: d.Finding, Time: q.now, Author: d.Author, Acknowledges: d.Acknowledges, Text: d.Text, Saw: q.snapshot.findings[i].Detail}
	if visitor.Account != "" {
		n.Author, n.Account = visitor.Name, visitor.Account
	}
	n, err := q.console.notes.Add(q.Context(), n)
	if invalid, ok := errors.AsType[notes.InvalidError](err); ok {
		return nil, badRequest(invalid.Error())
	}
	if err != nil {
		q.console.self.Log.Warn("a note was not confirmed", "error", err)
		return nil, &refusal{http.StatusServiceUnavailable, "Too few replicas confirmed the note, so it may not have been saved. It is safe to send it again."}
	}
	return n, nil
}

func (q *query) postNote() (any, error) {
	var d draft
	decoder := json.NewDecoder(q.Body)
	decoder.DisallowUnknownFields()
	if decoder.Decode(&d) != nil {
		return nil, badRequest(`Send {"finding": ID, "author": NAME, "acknowledges": true, "text": TEXT}.`)
	}
	return q.saveNote(d)
}

// A noteForm is what the template of the form is given. Problem says why the draft in it was not saved.
type noteForm struct {
	draft
	Visitor visitor
	Problem string
}

func (noteForm) MaxText() int { return notes.MaxText }
func (noteForm) MaxName() int { return notes.MaxName }

// submitNote handles the form. If the note is not saved, it shows the form again, so that nothing typed is lost.
func (c *console) submitNote(w http.ResponseWriter, r *http.Request) {
	q := c.query(r)
	d := draft{r.PostFormValue("finding"), r.PostFormValue("author"), r.PostFormValue("acknowledges") != "", r.PostFormValue("text")}
	if _, refused := q.answer(func(q *query) (any, error) { return q.saveNote(d) }); refused != nil {
		c.render(w, q, refused.Status, "unsaved", noteForm{d, q.visitor(), refused.Message})
		return
	}
	http.Redirect(w, r, (&url.URL{Path: "/findings/" + d.Finding, Fragment: "notes"}).String(), http.StatusSeeOther)
}

// visibleNotes gives templates the notes that a visitor may read.
type visibleNotes struct {
	book    *notes.Book
	visitor visitor
}

func (q *query) visibleNotes() visibleNotes { return visibleNotes{q.console.notes, q.visitor()} }

// On returns the notes on a finding.
func (v visibleNotes) On(f *Finding) []notes.Note {
	if v.visitor.Guest {
		return nil
	}
	return v.book.On(f.ID)
}

// Acknowledgement returns the first note that acknowledges a finding as it now reads, or nil.
func (v visibleNotes) Acknowledgement(f *Finding) *notes.Note {
	for _, n := range v.On(f) {
		if n.Acknowledges && !n.Outdated(f.Detail) {
			return &n
		}
	}
	return nil
}

// Missing says why some notes may not be shown.
func (v visibleNotes) Missing() notes.Missing { return v.book.Missing() }

// Form returns an empty form for a note on a finding.
func (v visibleNotes) Form(f *Finding) noteForm {
	return noteForm{draft: draft{Finding: f.ID}, Visitor: v.visitor}
}
