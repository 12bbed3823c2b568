package recount

import (
	"sync"
	"time"
)

// A replica that has restarted lists its whole history again, which can take longer than a survey waits. This file
// spreads that over many readings. Once two replicas have listed everything, one of them is honest and nothing is
// missing. So the others may stop after any page, and go on from there in the next reading.

// relistFor is how long each reading lets such a listing go on.
const relistFor = 500 * time.Millisecond

// A relisting follows one survey's listings. It is safe for concurrent use.
type relisting struct {
	began time.Time

	mu    sync.Mutex
	whole int    // listings that have reached their end
	timed uint64 // the last epoch that is known to have its timesheet
}

// mustGoOn reports whether a listing that has not ended should fetch another page.
func (r *relisting) mustGoOn() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.whole < 2 || time.Since(r.began) < relistFor
}

// note counts a listing that the survey is about to get.
func (r *relisting) note(l *listing) {
	if !l.whole {
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.whole++
	for _, t := range l.observations.Timesheets {
		r.timed = max(r.timed, t.Epoch)
	}
}

func (r *relisting) lastTimed() uint64 {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.timed
}
