package openai

import (
	"slices"

	"github.com/tapseal/tapseal/core/wire"
)

// Codex offers every model a tool that shows pictures, and sends a picture again in all later requests, whatever the
// answer was. To refuse one would end its thread for good. So a model that takes none is told that there was one.
// An engine may reject one too, and then a compaction must rid the thread of it. So no model sees a picture that is being
// summarised, or that has been.

// The model reads these in the place of a picture, and of a PDF that Claude Code's tool has read. If that were refused,
// Claude Code would say so only until its next restart, and then that the file had been read.
const (
	imageLeftOut    = "[A picture was left out here, so you cannot see it. Say so if it matters.]"
	documentLeftOut = "[The PDF was left out here, since you cannot read PDFs. Extract its text with a tool such as pdftotext, or say so.]"
)

// blind reads a request as its dialect does, but with imageLeftOut for each of its first pictures.
type blind struct {
	Dialect
	pictures int
}

func (d blind) readRequest(r *Reader, q *Request) {
	q.prompt.blindTo = d.pictures
	r.changes.add("replaced=image")
	d.Dialect.readRequest(r, q)
}

// Blind returns the dialect in which the request must be parsed again for a model, or nil. d is the one that read it.
func (q *Request) Blind(d Dialect, m *wire.Model) Dialect {
	if !q.fromCodex || q.prompt.images == 0 {
		return nil
	} else if q.asksForSummary || !slices.Contains(m.Accepts, wire.Images) {
		return blind{d, q.prompt.images}
	} else if q.summarisedImages > 0 {
		return blind{d, q.summarisedImages}
	}
	return nil
}
