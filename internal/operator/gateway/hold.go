package gateway

import (
	"slices"

	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/internal/operator/retention"
)

// A frame is not confirmed before its requests are. So a piece whose large request, or whose renewal, is still on its
// way to the vaults would hold up every other answer on the connection. The gateway keeps such a piece out of frames
// meanwhile. The engine does not wait: it reads a prompt while the vaults store it.

// A hold keeps one exchange's output out of frames.
type hold struct {
	*exchange     // nil if it had ended by then
	writes    int // how many are unconfirmed
}

// holdUntil holds an exchange until a write has its outcome. If that is a failure, and refuse is set, the exchange is
// refused, and its output so far is dropped.
func (c *conn) holdUntil(number uint64, write *retention.Confirmation, refuse bool) {
	c.mu.Lock()
	h := c.holds[number]
	if h == nil {
		h = &hold{exchange: c.open[number]}
		c.holds[number] = h
	}
	h.writes++
	c.mu.Unlock()
	write.OnDone(func(err error) {
		c.mu.Lock()
		defer c.mu.Unlock()
		h.writes--
		if h.writes == 0 {
			delete(c.holds, number)
		}
		if err != nil && refuse && h.exchange != nil {
			c.refuse(number, h.exchange, err)
		}
		if h.exchange == nil || c.pieceOf(number, h.exchange) != nil {
			c.markDue()
		}
	})
}

// refuse ends an exchange that has been in no frame, as if it had had no output. The caller holds c.mu.
func (c *conn) refuse(number uint64, e *exchange, err error) {
	refusal := link.Piece{Exchange: number, Finish: refusalFor(err)}
	if !e.ended {
		e.stop()
		c.addLocked(e, &refusal)
	}
	if p := c.pieceOf(number, e); p != nil {
		*p = refusal
	}
}

// pieceOf returns an exchange's piece in the next frame, or nil. The caller holds c.mu.
func (c *conn) pieceOf(number uint64, e *exchange) *link.Piece {
	if e.pieceIndex >= len(c.next) || c.next[e.pieceIndex].Exchange != number {
		return nil
	}
	return &c.next[e.pieceIndex]
}

// putBackHeld moves those of some pieces that are held to the next frame, which is empty, and returns the others.
// The caller holds c.mu.
func (c *conn) putBackHeld(pieces []link.Piece) []link.Piece {
	if len(c.holds) == 0 {
		return pieces
	}
	return slices.DeleteFunc(pieces, func(p link.Piece) bool {
		h := c.holds[p.Exchange]
		if h == nil {
			return false
		}
		if h.exchange != nil {
			h.pieceIndex = len(c.next)
		}
		p.Text, p.Metadata = c.arena.adopt(p.Text), c.arena.adopt(p.Metadata)
		c.next, c.size = append(c.next, p), c.size+len(p.Text)+len(p.Metadata)
		return true
	})
}
