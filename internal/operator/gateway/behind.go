package gateway

import (
	"sync"
	"time"
)

// This file has a gateway that is short of processor time go on with its answers before it begins more. Each round reads all the
// tokens that have come. If those need more time than there is, each round takes longer than the last.

const (
	// lateRound is by how much a round must overrun for the gateway to be behind.
	lateRound = 100 * time.Millisecond
	// So many requests begin in each round, however late. That is the fewer a second, the further behind the gateway is.
	leastInRound = 4
)

// A roundWatch times a gateway's rounds. It is safe for concurrent use.
type roundWatch struct {
	mu        sync.Mutex
	due       time.Time // this round is late from then; zero between rounds
	lateUntil time.Time // a round that begins before then follows a late one
	wasLate   bool      // this one does
	begun     int       // requests, while behind in this round
}

// begin is called when the gateway begins to wait for a round that may start at some time, and end when it has flushed.
func (w *roundWatch) begin(at time.Time) {
	w.mu.Lock()
	defer w.mu.Unlock()
	now := time.Now()
	w.due, w.wasLate, w.begun = now.Add(max(at.Sub(now), 0)+lateRound), now.Before(w.lateUntil), 0
}

func (w *roundWatch) end() {
	w.mu.Lock()
	defer w.mu.Unlock()
	now := time.Now()
	w.lateUntil = time.Time{}
	if now.After(w.due) {
		w.lateUntil = now.Add(lateRound)
	}
	w.due, w.wasLate = time.Time{}, false
}

// behind reports whether this round is late, or the last one was.
func (w *roundWatch) behind() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	now := time.Now()
	return w.wasLate || now.Before(w.lateUntil) || !w.due.IsZero() && now.After(w.due)
}

// mayBegin reports whether a request that has waited may begin, and counts it if so.
func (w *roundWatch) mayBegin() bool {
	if !w.behind() {
		return true
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	w.begun++
	return w.begun <= leastInRound
}
