package retention

import (
	"cmp"
	"slices"
	"time"

	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/internal/operator/shard"
)

// A vault prunes a segment once its limit is at or below the lane's oldest exchange that a draw may need. So a long answer would
// keep every segment that was written while it lasted, and every file that has one. To renew an exchange is to retain its request and
// its answer so far once more, in one segment with a higher limit. Its next piece has that segment as its origin, and so needs nothing older.
//
// The tap asks for renewals, and moves the lane's oldest exchange on once they are confirmed (see core/tap/renew.go). If the
// gateway dies before that, the older segments are still there, and the new one is only wasted space.

// renewStep is how many bytes one call of Renew writes, unless one exchange is larger.
const renewStep = 2 << 20

// Renew begins to renew the open exchanges that are numbered below a number, so that every later frame rests only on segments whose limits
// are above it. It returns the writes that it has begun, by exchange. A frame with a piece of one would wait for it.
//
// done is nil while any exchange is left, or any write has no outcome, and Renew should then be called again shortly.
// Otherwise it succeeds once the renewal and all earlier frames are confirmed.
func (w *Writer) Renew(below uint64) (begun map[uint64]*Confirmation, done *Confirmation) {
	w.framesMu.Lock()
	defer w.framesMu.Unlock()
	if err := w.client.Err(); w.isClosed() || err != nil && err != ErrNearlyFull || w.client.OutOfSpace() {
		return nil, nil
	}
	// A prompt may still be arriving in slices. It needs no renewal if it gets this bound, and is in w.open if not.
	w.arrivalsMu.Lock()
	w.bound.Store(max(w.bound.Load(), below+1))
	w.arrivalsMu.Unlock()
	w.admitArrived()
	w.tails.removeAll(w.client.self.Accord())
	var due []*exchange
	size, all := 0, true
	for _, x := range w.open {
		if !x.isRetained() || max(x.number, x.renewedAs) >= below {
			continue
		}
		if size >= renewStep {
			all = false
			break
		}
		if x.last == nil && w.client.rations.fills(x, size+x.size()) && !w.client.hasMostOf(x.request) {
			w.unrenewable, all = append(w.unrenewable, x.number), false
			continue
		}
		due, size = append(due, x), size+x.size()
	}
	if len(due) > 0 && !w.mayRenew(below, size) {
		return nil, nil
	}
	w.requestsMu.Lock()
	defer w.requestsMu.Unlock()
	if len(due) > 0 && w.requests != nil { // Until it ends, it has a generous limit.
		w.endRequests()
	}
	w.arrivalsMu.Lock()
	defer w.arrivalsMu.Unlock()
	w.framed, w.copyLimit = max(w.framed, below+1), max(w.copyLimit, below+1)
	begun = map[uint64]*Confirmation{}
	for _, x := range due {
		x.renewedAs, x.segments, x.copy, x.unsaved = below, 0, nil, false
		begun[x.number] = w.retainLarge(x)
		w.renewing = append(w.renewing, x.retained)
	}
	if !all || slices.ContainsFunc(w.renewing, (*Confirmation).Pending) {
		return begun, nil
	}
	var failure error
	for _, write := range w.renewing {
		failure = cmp.Or(failure, write.err)
	}
	w.renewing = nil
	conf := w.sequence.add()
	conf.resolve(failure)
	w.client.Flush() // Earlier blocks of requests may be waiting for a frame.
	return begun, conf
}

// Unrenewable returns the exchanges that Renew has left out since the last call, because their clients are filling the vaults. The
// renewal waits until the gateway has ended them.
func (w *Writer) Unrenewable() (numbers []uint64) {
	w.framesMu.Lock()
	defer w.framesMu.Unlock()
	numbers, w.unrenewable = w.unrenewable, nil
	return numbers
}

// mayRenew reports whether so many bytes of a renewal may be written now. Other users' text waits for its end. So after
// half an epoch it needs no allowance, and no exchange is then written more than twice in each. The caller holds framesMu.
func (w *Writer) mayRenew(below uint64, size int) bool {
	if below != w.renewalBelow {
		w.renewalBelow, w.renewalBegan = below, time.Now()
	}
	late := time.Since(w.renewalBegan) >= max(w.client.self.Policy().Epoch.Duration, time.Minute)/2
	return late || w.client.renewals.take(forRenewals, size, w.client.textBytes.Load())
}

// FrameStalled retains a frame with an empty piece of each renewed answer that has begun, and has had no piece for some time. If
// the connection ends, such an answer can be opened from that frame, and needs nothing from before its renewal. It returns their
// exchanges, and a confirmation that covers the renewal too. If there are none, it retains nothing, and returns nil.
//
// Those that [Writer.Reopen] added count too, and have their last pieces again.
func (w *Writer) FrameStalled(number uint64) (stalled []uint64, _ *Confirmation) {
	w.framesMu.Lock()
	f := link.Frame{Number: number}
	for _, x := range w.open {
		if x.last != nil {
			f.Pieces = append(f.Pieces, *x.last)
		} else if x.at.Kind == shard.Bulk && x.answer.Size() > 0 && w.client.now.Load()-x.lastPiece > idleTicks {
			f.Pieces = append(f.Pieces, link.Piece{Exchange: x.number})
		}
	}
	w.framesMu.Unlock()
	if len(f.Pieces) == 0 {
		return nil, nil
	}
	slices.SortFunc(f.Pieces, func(p, q link.Piece) int { return cmp.Compare(p.Exchange, q.Exchange) })
	for _, p := range f.Pieces {
		stalled = append(stalled, p.Exchange)
	}
	return stalled, w.Frame(&f)
}
