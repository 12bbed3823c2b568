package openai

import (
	"slices"

	"github.com/tapseal/tapseal/core/wire"
)

// Codex offers every model a tool that shows pictures, and sends a picture again in all later requests, whatever the
// answer was. To refuse one would end its thread for good. So a model that takes none is told that there was one.

// imageLeftOut is what the model reads in a picture's place.
const imageLeftOut = "[A picture was left out here, since you cannot see pictures. Say so if it matters.]"

// blind reads a request as its dialect does, but with imageLeftOut for each picture.
type blind struct{ Dialect }

func (d blind) readRequest(r *Reader, q *Request) {
	q.prompt.blind = true
	d.Dialect.readRequest(r, q)
}

// Blind returns the dialect in which the request must be parsed again for a model, or nil. d is the one that read it.
func (q *Request) Blind(d Dialect, m *wire.Model) Dialect {
	if q.fromCodex && q.prompt.hasImages && !slices.Contains(m.Accepts, wire.Images) {
		return blind{d}
	}
	return nil
}
