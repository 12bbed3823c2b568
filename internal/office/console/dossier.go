package console

import (
	"net/http"
	"time"

	"github.com/tapseal/tapseal/internal/office/recount"
)

// This file serves a period's dossier, as "tapseal export" writes it. One can take gigabytes, so it is sent as it is made.

var errExporting = &refusal{http.StatusServiceUnavailable, "The office is making another dossier. Try again shortly."}

func (c *console) dossier(w http.ResponseWriter, r *http.Request) {
	q := c.query(r)
	out := &download{ResponseWriter: w, name: "tapseal-" + q.now.Format("2006-01-02-150405") + ".dossier"}
	_, refused := q.answer(func(q *query) (any, error) {
		span, err := q.span()
		if err != nil {
			return nil, err
		}
		if !c.exporting.CompareAndSwap(false, true) { // Each takes several cores from the draws.
			return nil, errExporting
		}
		defer c.exporting.Store(false)
		return recount.NewReader(c.self, "").WriteDossier(q.Context(), out, span)
	})
	switch {
	case refused != nil && out.begun:
		panic(http.ErrAbortHandler) // so that the browser does not keep the part that it has
	case refused != nil:
		c.render(w, q, refused.Status, "error", refused)
	}
}

// A download sends its headers with its first bytes, so that an earlier failure can still be shown as a page.
type download struct {
	http.ResponseWriter
	name  string
	begun bool
}

func (d *download) Write(data []byte) (int, error) {
	if !d.begun {
		d.begun = true
		file{contentType: "application/octet-stream", name: d.name}.send(d.ResponseWriter)
	}
	http.NewResponseController(d.ResponseWriter).SetWriteDeadline(time.Now().Add(writeTimeout))
	return d.ResponseWriter.Write(data)
}
