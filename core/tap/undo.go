package tap

import (
	"slices"

	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/tap/answer"
)

// This file takes back a frame that was hashed, and will never be recorded.
//
// Until a frame is recorded, the tap changes only the frame's own commit, the connection, which ends with it, and the progress of the
// frame's exchanges. So the undo is to copy that progress back. A validator needs none, since a resumed exchange gets a new one.

// progress is all that [conn.prepare] changes in an exchange, besides its counts and its response.
type progress struct {
	repetition repetition
	length     length
	transcript link.Transcript
}

// An undoLog has an entry for each piece of a frame. It is owned by conn.receive.
type undoLog []undoEntry

type undoEntry struct {
	progress
	counts   counts      // these two are saved only if the piece is encoded at once, which it is not under a schedule
	response answer.Undo // and this only if encoded is set
	encoded  bool
}

// save begins the log of a frame whose pieces have not been touched.
func (u *undoLog) save(m *commit, scheduled bool) {
	*u = slices.Grow((*u)[:0], len(m.exchanges))[:len(m.exchanges)]
	for i, x := range m.exchanges {
		e := &(*u)[i]
		e.progress, e.encoded = x.progress, false
		if !scheduled {
			e.counts = x.counts
		}
	}
}

// forget empties the log, once its frame is recorded.
func (u *undoLog) forget() {
	for i := range *u {
		(*u)[i].response.Forget()
	}
	*u = (*u)[:0]
}

// takeBack drops the frames that have not been recorded. The caller holds session.mu.
func (c *conn) takeBack() {
	for i := range c.undo {
		m, e := c.early[0], &c.undo[i]
		x := m.exchanges[i]
		x.progress = e.progress
		if c.session.ticker == nil {
			x.counts = e.counts
		}
		if e.encoded {
			x.response.Undo(&m.pieces[i].part, &e.response)
		}
	}
	c.early, c.undo = nil, nil
}
