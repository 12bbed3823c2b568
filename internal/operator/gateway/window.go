package gateway

import "sync/atomic"

// A window keeps frames from piling up in the socket of a tap that is short of processor time. They would wait there for
// seconds, with a token in each piece. Text that waits here instead joins its answer's next piece, and a piece costs the tap
// about the same however long it is. So the further behind a tap is, the less it has to do. See journal/tap-window.md.
type window struct {
	flushed uint64        // pieces; belongs to the flusher
	taken   atomic.Uint64 // those that the tap has hashed; 0 until it has said so, which one of level 0 never does
}

// widestWindow is about 30 ms of a tap's work. It must be over [link.TellTakenAfter].
const widestWindow = 8192

// full reports whether the next flush must wait for the tap.
func (w *window) full() bool {
	taken := w.taken.Load()
	return taken > 0 && w.flushed > taken+widestWindow
}
