package retention

import (
	"sync"
	"time"
)

// hedgeRecheck is how often a block that is overdue looks for other vaults.
const hedgeRecheck = 2 * time.Millisecond

// A watch checks all of a client's hedges on one timer. Nearly every block is confirmed in time, so a timer for each would
// wake a thread for nothing. The zero value is ready to use, and is safe for concurrent use.
type watch struct {
	mu     sync.Mutex // taken after hedge.mu
	hedges []*hedge
	timer  *time.Timer
	due    time.Time // when the timer fires; zero if it is not set
}

// add has a hedge checked at some time, and again for as long as it asks.
func (w *watch) add(h *hedge, due time.Time) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.hedges = append(w.hedges, h)
	if !w.due.IsZero() && !due.Before(w.due) {
		return
	}
	w.due = due
	if w.timer == nil {
		w.timer = time.AfterFunc(time.Until(due), w.checkAll)
	} else {
		w.timer.Reset(time.Until(due))
	}
}

func (w *watch) checkAll() {
	w.mu.Lock()
	hedges := w.hedges
	w.hedges, w.due = make([]*hedge, 0, len(hedges)), time.Time{}
	w.mu.Unlock()
	soonest := time.Now().Add(hedgeRecheck)
	for _, h := range hedges {
		due, watched := h.check()
		if due.Before(soonest) {
			due = soonest
		}
		if watched {
			w.add(h, due)
		}
	}
}
