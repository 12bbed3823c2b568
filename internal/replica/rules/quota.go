package rules

import (
	"slices"
	"time"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
)

// Nothing leaves the saved evidence, and readers must verify what is in it. So a lying replica must not be able to add much
// more than an honest one does. A fixed quota would not do, since honest replicas sign a lot when a lot goes wrong. But they
// all see much the same, so each one's quota follows from what the others have signed.
//
// Exhibits need no quota, because each takes another party's signed misdeed, and only one is kept for each lane.
const (
	// A replica may have twice as many watches as any other that begin in one watchPeriod of ledger time, and spareWatches more.
	watchPeriod  = time.Hour
	spareWatches = 64
)

// OverQuota reports whether the named replica should refuse a verified fact that it lacks.
//
// It refuses another's measurement of a topic that nobody else has measured. That loses nothing: the signer has kept it, and
// will pass it on again together with the second.
func (s State) OverQuota(f wire.Fact, self string) bool {
	if more := evidence.IncidentOf(f); more != nil {
		return more.Signer != self && !s.incident(more.Topic).With(more).Corroborated()
	}
	w, isWatch := f.(*evidence.Watch)
	if !isWatch || w.Signer == self {
		return false
	}
	taps := s.Accord.NamesSince(wire.Tap, 0)
	for _, names := range [][]string{w.Silent, w.Heard} {
		if len(names) > len(taps) || slices.ContainsFunc(names, func(name string) bool { return !slices.Contains(taps, name) }) {
			return true
		}
	}
	if s.HasSaved(w.Key()) {
		return false
	}
	own := s.watchesBeside(w, w.Signer)
	return own >= spareWatches && !slices.ContainsFunc(s.Accord.Names(wire.Replica), func(other string) bool {
		return other != w.Signer && own < 2*s.watchesBeside(w, other)+spareWatches
	})
}

// Revises reports whether f, which may be nil, is a later version of a watch or a measurement that the named replica has signed before.
// No quota covers those, since they take no more room.
func (s State) Revises(f wire.Fact, replica string) bool {
	if w, isWatch := f.(*evidence.Watch); isWatch {
		return w.Signer == replica && s.HasSaved(w.Key())
	}
	return slices.ContainsFunc(evidence.IncidentOf(f).Measurements(), func(m evidence.Measurement) bool {
		return m.Signer == replica && s.measured(m.Topic, replica) != nil && s.Lacks(&m)
	})
}

// watchesBeside counts a replica's saved watches that begin in the same period as w. All of the future belongs to the
// present period.
func (s State) watchesBeside(w *evidence.Watch, replica string) (n int) {
	start := min(w.From, s.Now()).Truncate(watchPeriod)
	from, to := (&evidence.Watch{From: start, Signed: wire.Signed{Signer: replica}}).Key(), (&evidence.Watch{From: start + watchPeriod, Signed: wire.Signed{Signer: replica}}).Key()
	for e := range s.View.Range(watches.under(replica).name, from) {
		if e.Key >= to && start+watchPeriod <= s.Now() {
			break
		}
		n++
	}
	return n
}
