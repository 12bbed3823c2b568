package vault

import (
	"math"
	"sync"
	"sync/atomic"

	"github.com/tapseal/tapseal/audit"
)

// watermarks holds, for each lane, the lowest exchange number that a draw may still need.
// It is kept only in memory: a vault that knows nothing drops nothing.
type watermarks struct {
	mu    sync.Mutex
	lanes map[audit.LaneID]uint64
	epoch atomic.Uint64 // the latest that has passed
}

// advance takes in the seal of an epoch whose reveals, and those of all earlier
// epochs, are settled. Seals may come in any order.
//
// What counts is the oldest exchange that was open at the cut, not what is open
// now: one that ended since is in the next draw. A lane's tail beyond the cut has
// higher numbers, and so stays until a seal covers it or closes the lane.
func (h *watermarks) advance(seal *audit.Seal) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.lanes == nil {
		h.lanes = map[audit.LaneID]uint64{}
	}
	for _, e := range seal.Cut {
		oldest := e.Head.Counters.Oldest
		if e.Closed {
			oldest = math.MaxUint64
		}
		h.lanes[e.Head.Lane] = max(h.lanes[e.Head.Lane], oldest)
	}
	h.epoch.Store(max(h.epoch.Load(), seal.Epoch))
}

func (h *watermarks) oldest(lane audit.LaneID) uint64 {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.lanes[lane]
}

// knows reports whether every one of the lanes was in some seal that has passed.
func (h *watermarks) knows(lanes map[audit.LaneID]bool) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	for lane := range lanes {
		if _, ok := h.lanes[lane]; !ok {
			return false
		}
	}
	return true
}
