package console

import (
	"slices"
	"strings"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/internal/office/cases"
)

// This file has the private side of a case: inspectors' notes, which no other party can read. A note is on a case, or
// on a finding and so in every case that lists it.

// casePrefix comes before a case's name in [cases.Note.Finding].
const casePrefix = "case/"

// A NoteList is a page of notes, oldest first.
type NoteList struct {
	Notes []cases.Note `json:"notes"`
	Total int          `json:"total"`
	Next  string       `json:"next,omitempty"` // the query of the following page
	cases.Missing
}

// notes returns those whose [cases.Note.Finding] passes a test.
func (q *query) notes(test func(finding string) bool) NoteList {
	list := NoteList{Missing: q.console.notes.Missing()} // first, so that it vouches for none that arrive meanwhile
	list.Notes = slices.DeleteFunc(q.console.notes.On(""), func(n cases.Note) bool { return !test(n.Finding) })
	list.Total = len(list.Notes)
	return list
}

func (q *query) listNotes() (any, error) {
	list := q.notes(func(finding string) bool { return strings.HasPrefix(finding, q.FormValue("findings")) })
	list.Notes, list.Next = paginate(q, list.Notes)
	return list, nil
}

func (q *query) saveNote(d draft) (_ any, page string, _ error) {
	page = "/findings/" + d.Finding
	if c := q.snapshot.Cases.Named(strings.TrimPrefix(d.Finding, casePrefix)); c != nil {
		d.Finding, page = casePrefix+c.ID.String(), casePage(c.ID.String())
	} else if !slices.ContainsFunc(q.snapshot.findings, func(f *Finding) bool { return f.ID == d.Finding }) {
		if q.snapshot.isPartial() {
			return nil, "", errUnread
		}
		return nil, "", notFound("There is no such finding or case, or the office has not read it yet.")
	}
	r := q.remark(d)
	n, err := q.console.notes.Add(q.Context(), cases.Note{
		Finding: d.Finding, Time: r.Time, Author: r.Author, Verified: r.Verified,
		Acknowledges: d.Acknowledges, Text: r.Text, ID: d.ID,
	})
	return n, page + "#notes", q.unconfirmed(err)
}

func (q *query) deleteNote(d draft) (_ any, page string, _ error) {
	var ref wire.Hash
	_ = ref.UnmarshalText([]byte(q.PathValue("ref"))) // Any but a note's is refused.
	trace, err := q.console.notes.Delete(q.Context(), ref, q.remark(d))
	page = "/findings/" + trace.Finding
	if name, ok := strings.CutPrefix(trace.Finding, casePrefix); ok {
		page = casePage(name)
	}
	return trace, page + "#notes", q.unconfirmed(err)
}

// A deletion is the form that deletes a note, with that note.
type deletion struct {
	Form form
	Note cases.Note
}

func (q *query) deletionForm() (any, error) {
	notes := q.console.notes.On("")
	i := slices.IndexFunc(notes, func(n cases.Note) bool { return n.Ref.String() == q.PathValue("ref") })
	if i < 0 {
		return nil, notFound("There is no such note. It may have been deleted already.")
	}
	return deletion{form{Kind: "deletion", Action: q.URL.EscapedPath(), User: q.console.user(q.Request)}, notes[i]}, nil
}
