package console

import (
	"crypto/rand"
	"net/http"
	"slices"
	"strings"
	"sync"

	"github.com/tapseal/tapseal/internal/office/cases"
)

// This file shows a form again after a refusal. That page is never the answer to the POST itself, since Reload would then send
// the first form once more, whatever the inspector had changed on the screen.

// A refusedForm waits for the browser to fetch its page.
type refusedForm struct {
	form
	id, caseName string
	status       int
}

// refusedForms holds the latest few.
type refusedForms struct {
	mu     sync.Mutex
	latest []refusedForm
}

const mostRefusedForms = 32

func (c *console) refuseForm(w http.ResponseWriter, r *http.Request, kind string, d draft, why *refusal) {
	f := refusedForm{form{d, kind, r.URL.Path, c.user(r), why.Message}, rand.Text(), r.PathValue("name"), why.Status}
	c.refused.mu.Lock()
	c.refused.latest = append(c.refused.latest, f)
	c.refused.latest = slices.Delete(c.refused.latest, 0, max(len(c.refused.latest)-mostRefusedForms, 0))
	c.refused.mu.Unlock()
	http.Redirect(w, r, "/unsaved/"+f.id, http.StatusSeeOther)
}

func (r *refusedForms) find(id string) (refusedForm, bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if i := slices.IndexFunc(r.latest, func(f refusedForm) bool { return f.id == id }); i >= 0 {
		return r.latest[i], true
	}
	return refusedForm{}, false
}

// unsaved is the page of a refused form. A closure's comes with its case, as that is now.
type unsaved struct {
	Form form
	Case *Case
	Page string // where the form came from
}

func (c *console) showUnsaved(w http.ResponseWriter, r *http.Request) {
	q := c.query(r)
	f, found := c.refused.find(r.PathValue("id"))
	if !found {
		c.render(w, q, http.StatusNotFound, "error", notFound("The office no longer has that form."))
		return
	}
	page, _, _ := strings.Cut(f.Draft, "#")
	if f.Link != "" {
		page = linkPage(f.Link)
	}
	view := unsaved{Form: f.form, Page: ownPageOrHome(page)}
	if now := cases.Find(q.snapshot.Cases, f.caseName); now != nil {
		view.Case = NewCase(now, q.now)
		if latest := cases.LatestReply(now); f.Reply != latest { // The inspector must read it, and decide afresh.
			view.Form.Reply, view.Form.Explained = latest, nil
		}
	}
	c.render(w, q, f.status, "unsaved", view)
}
