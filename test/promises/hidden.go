//go:build linux

package promises

import (
	"slices"
	"time"

	"github.com/tapseal/tapseal/test/promises/verify"
)

// This file checks that no seal leaves out what was released before it (P9). It goes by cause and effect, and by no
// node's clock. If epoch 5 holds a record of a request that was sent at noon, then it was cut after noon. The reports
// for epoch 6 name its root, so they are later still. So all that any client got before noon is in epoch 6 at the latest.

// A delivery is a record that a client got a receipt for.
type delivery struct {
	lane      verify.Lane
	index     uint64
	sent, got time.Time // the request, and the receipt
}

// delivered takes a sound receipt's record.
func (h *history) delivered(d delivery) {
	defer h.lock()()
	h.unsealed = append(h.unsealed, d)
}

// checkNoneHidden is called, with the lock held, once the lanes have been extended by epoch n.
func (h *history) checkNoneHidden(n uint64) {
	reportedAfter := h.cutAfter
	h.unsealed = slices.DeleteFunc(h.unsealed, func(d delivery) bool {
		if h.lane(d.lane).part(d.index) != nil {
			h.count("receipts whose record was sealed in time", 1)
			if d.sent.After(h.cutAfter) {
				h.cutAfter = d.sent
			}
			return true
		}
		hidden := d.got.Before(reportedAfter)
		if hidden {
			h.violate("P9", "epoch %d leaves out record %d of lane %v, which a client got at %s. Epoch %d was cut after %s",
				n, d.index, d.lane, stamp(d.got), n-1, stamp(reportedAfter))
		}
		return hidden
	})
}
