package retention

import (
	"maps"
	"time"

	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/sleep"
)

// On a quiet link, a tap goes on recording an answer for up to twice its time after it has ended, to hide its length.
// The answer can be drawn until then, so it must be renewed like an open one (see renew.go). Its last piece then goes
// into the renewal's own frame, to which the tap's records refer from then on.

const (
	// briefPadding is how long an answer may last, and still have its padding end before any renewal could help.
	briefPadding = int64(4 * time.Second / sleep.Tick)
	// With more than quietOpen exchanges open, the others' frames soon end any padding.
	quietOpen = 64 + link.IdleWindow
)

// keepForPadding keeps a stream that ends with a piece, in case it is padded. The caller holds framesMu.
func (w *Writer) keepForPadding(x *exchange, last *link.Piece, now int64) {
	if x.last == nil {
		if !last.Finish.Complete() || x.answer.Size() == 0 || now-x.arrived < briefPadding || len(w.open) > quietOpen {
			return
		}
		x.last, x.paddedBy = &link.Piece{Exchange: x.number}, now+3*(now-x.arrived)
		x.last.Extend(last)
	}
	w.padded[x.number] = x
}

// forgetPadded drops the answers whose padding must be over.
func (w *Writer) forgetPadded() {
	w.framesMu.Lock()
	defer w.framesMu.Unlock()
	maps.DeleteFunc(w.padded, func(_ uint64, x *exchange) bool { return w.client.now.Load() > x.paddedBy })
}

// Reopen includes some answers that the tap is padding in a renewal, which [Writer.FrameStalled] must end.
func (w *Writer) Reopen(below uint64, padded []uint64) {
	w.framesMu.Lock()
	defer w.framesMu.Unlock()
	for _, number := range padded {
		if x := w.padded[number]; x != nil && max(x.number, x.renewedAs) < below {
			w.open[number] = x
		}
	}
}
