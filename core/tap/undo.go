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

// progress is all that [conn.prepare] changes in an exchange, besides its transcript, its counts and its response.
type progress struct {
	length     length
	repetition repetition
}

// An undoLog has what a frame's exchanges were like before it. Each part is saved by the step that changes it, and in that
// step's order, so that saving costs no cache miss. It is owned by conn.receive.
type undoLog struct {
	progress    []progress        // by piece
	counts      []counts          // of those pieces' exchanges that are [conn.counting]
	responses   []answer.Undo     // by leaf of the receipts' tree
	transcripts []link.Transcript // by leaf of the frame's tree
}

// sized returns n elements, in the memory of s if they fit. It does not clear them.
func sized[T any](s []T, n int) []T { return slices.Grow(s[:0], n)[:n] }

// counting reports whether a frame may change an exchange's counts. Under a schedule, only ticks do.
func (c *conn) counting(x *exchange) bool {
	return c.session.ticker == nil && (x.wantsCounts || x.resumed)
}

// beginUndo begins the log of a frame whose pieces have not been touched.
func (c *conn) beginUndo(m *commit) {
	u := &c.undo
	u.transcripts = sized(u.transcripts, len(m.exchanges))
	for _, x := range m.exchanges {
		u.progress = append(u.progress, x.progress)
		if c.counting(x) {
			u.counts = append(u.counts, x.counts)
		}
	}
}

// forget empties the log, once its frame is recorded.
func (u *undoLog) forget() {
	for i := range u.responses {
		u.responses[i].Forget()
	}
	*u = undoLog{u.progress[:0], u.counts[:0], u.responses[:0], u.transcripts[:0]}
}

// takeBack drops the frames that have not been recorded. The caller holds session.mu.
func (c *conn) takeBack() {
	if u := c.undo; len(u.progress) > 0 {
		m := c.early[0]
		for i, x := range m.exchanges {
			x.progress = u.progress[i]
			if c.counting(x) {
				x.counts, u.counts = u.counts[0], u.counts[1:]
			}
			m.exchanges[m.slots[i].Piece].transcript = u.transcripts[i]
		}
		for leaf := range u.responses {
			i := m.order[leaf]
			m.exchanges[i].response.Undo(&m.pieces[i].part, &u.responses[leaf])
		}
	}
	c.early, c.undo = nil, undoLog{}
}
