//go:build linux

package promises

import (
	"slices"
	"sync"
	"time"
)

// absences records when replicas certainly could not take part. An absence begins once its fault is in
// force and ends before the fault is undone, so a busy machine can only make it look shorter.
type absences struct {
	replicas int

	mu      sync.Mutex
	spans   []*span
	started map[string]*span // each replica's last dead spell that has ended
}

// A span is a time in which a replica could not reach the named tap, or could not reach anyone if tap is empty.
type span struct {
	replica, tap string
	from, to     time.Time // to is zero while it lasts
	dead         bool      // it has lost its memory, and must catch up
	wiped        bool      // it has lost its disk too
}

// begin starts an absence. If the replica is dead, it must catch up when the absence ends.
func (a *absences) begin(replica, tap string, dead bool) (end func()) {
	a.mu.Lock()
	defer a.mu.Unlock()
	s := &span{replica: replica, tap: tap, from: time.Now(), dead: dead}
	a.spans = append(a.spans, s)
	return func() {
		a.mu.Lock()
		defer a.mu.Unlock()
		s.to = time.Now()
		if dead {
			if a.started == nil {
				a.started = map[string]*span{}
			}
			a.started[replica] = s
		}
	}
}

// wiped notes that a replica which is dead will start on an empty disk.
func (a *absences) wiped(replica string) {
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, s := range a.spans {
		if s.replica == replica && s.dead && s.to.IsZero() {
			s.wiped = true
		}
	}
}

// forget drops absences that ended long ago. That can hide a violation, but cannot cause a false one.
func (a *absences) forget() {
	a.mu.Lock()
	defer a.mu.Unlock()
	for len(a.spans) > 0 && !a.spans[0].to.IsZero() && time.Since(a.spans[0].to) > time.Minute {
		a.spans = a.spans[1:]
	}
}

// throughout returns the replicas that were absent for the whole of a time.
func (a *absences) throughout(from, to time.Time, tap string) map[string]bool {
	absent := map[string]bool{}
	for _, s := range a.spans {
		if (s.tap == "" || s.tap == tap) && s.from.Before(from) && (s.to.IsZero() || s.to.After(to)) {
			absent[s.replica] = true
		}
	}
	return absent
}

// mayResume reports whether a replica that stopped cleanly between two times may now resume without catching up.
// For that it needs as many witnesses as a minority has: peers that were there at the stop, and have not died since.
func (a *absences) mayResume(replica string, from, to time.Time) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	unfit := a.throughout(from, to, "")
	for _, s := range a.spans {
		if s.dead && s.from.After(to) {
			unfit[s.replica] = true
		}
	}
	unfit[replica] = true
	return a.replicas-len(unfit) >= (a.replicas-1)/2
}

// outages returns the lengths of the times, since the one given, in which a majority of replicas was dead or paused.
func (a *absences) outages(since time.Time) (lengths []time.Duration) {
	a.mu.Lock()
	defer a.mu.Unlock()
	var changes []time.Time
	for _, s := range a.spans {
		changes = append(changes, s.from, s.to)
	}
	changes = slices.DeleteFunc(changes, since.After)
	slices.SortFunc(changes, time.Time.Compare)
	var began time.Time
	for _, t := range changes {
		down := len(a.throughout(t.Add(1), t.Add(1), "")) > (a.replicas-1)/2
		if down && began.IsZero() {
			began = t
		} else if !down && !began.IsZero() {
			lengths, began = append(lengths, t.Sub(began)), time.Time{}
		}
	}
	return lengths
}

// useless returns the replicas that cannot have acknowledged or answered anything between two times.
// Those are the absent ones, and any that have had too few peers to catch up from ever since they started.
// One with an empty disk needs a majority, and any other needs half. That differs only for four or six.
// It also reports whether the remaining replicas are too few for a quorum.
func (a *absences) useless(from, to time.Time, tap string) (useless map[string]bool, noMajority bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	minority := (a.replicas - 1) / 2
	useless = a.throughout(from, to, tap)
	for replica, spell := range a.started {
		away := a.throughout(spell.to, to, "")
		delete(away, replica)
		peers, needed := a.replicas-1-len(away), (a.replicas+1)/2
		if spell.wiped {
			needed = a.replicas/2 + 1
		}
		if spell.to.Before(from) && peers < needed {
			useless[replica] = true
		}
	}
	return useless, len(useless) > minority
}
