package replica

import (
	"errors"
	"sync"
	"time"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/internal/replica/kv"
	"github.com/tapseal/tapseal/internal/replica/lanes"
	"github.com/tapseal/tapseal/internal/replica/rules"
)

var errUnopened = errors.New("this replica has not seen the lane opened")

// admissions are the lanes that have just been let append. Deciding that costs more than storing a batch, and each lane
// sends hundreds a second. An admission ends with any change of the facts, and otherwise after a fraction of the step
// in which ledger time moves.
type admissions struct {
	mu    sync.Mutex
	view  *kv.View
	since time.Time
	lanes map[wire.LaneID]bool
}

// admitAppend lets a tap append only to an open lane, and only while the audit is keeping up.
func (r *replica) admitAppend(id wire.LaneID) error {
	a := &r.admitted
	a.mu.Lock()
	defer a.mu.Unlock()
	if view := r.store.View(); view != a.view || time.Since(a.since) > rules.TickEvery/2 {
		a.view, a.since, a.lanes = view, time.Now(), map[wire.LaneID]bool{}
	}
	if a.lanes[id] {
		return nil
	}
	state := r.local()
	if !state.IsOpen(id) {
		if _, closed := state.Closed(id); closed {
			return lanes.ErrFenced
		} else if state.IsSkipped(id) {
			return lanes.ErrMustEnd
		}
		return errUnopened
	}
	if len(a.lanes) == 0 { // It is the same for all of them.
		if err := r.checkServing(state); err != nil {
			return err
		}
	}
	a.lanes[id] = true
	return nil
}
