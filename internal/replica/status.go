package replica

import (
	"github.com/tapseal/tapseal/internal/ledger"
	"github.com/tapseal/tapseal/internal/replica/rules"
)

// progress is the ledger's status at one revision.
type progress struct {
	ledger.Status
	revision uint64
}

// progress returns the status as of the given state or a later one.
// It continues from the last status that it computed, so its cost does not grow with the ledger.
func (r *replica) progress(state rules.State) ledger.Status {
	last := r.latest.Load()
	if state.View.Revision() <= last.revision {
		return last.Status
	}
	next := &progress{revision: state.View.Revision(), Status: ledger.Status{
		Time: state.Now(), Sealed: state.LastSealed(), Published: state.LastPublished(), Drawn: state.LastDrawn(),
		Settled: state.LastSettled(last.Settled), Frozen: state.LastFrozen(), Amendments: state.AmendmentCount(),
	}}
	r.latest.CompareAndSwap(last, next)
	return next.Status
}

// registerMetrics registers a gauge for each stage that an epoch passes, so that a stall shows where it is.
func (r *replica) registerMetrics() {
	gauge := func(name, help string, read func(rules.State) float64) {
		r.self.Gauge("replica_"+name, help, func() float64 {
			defer r.haltOnPanic(nil)
			return read(r.local())
		})
	}
	stage := func(name string, last func(rules.State) uint64) {
		gauge(name+"_epoch", "The last epoch that is "+name+".", func(state rules.State) float64 { return float64(last(state)) })
	}
	stage("sealed", rules.State.LastSealed)
	stage("published", rules.State.LastPublished)
	stage("drawn", rules.State.LastDrawn)
	stage("settled", func(state rules.State) uint64 { return r.progress(state).Settled })
	stage("frozen", rules.State.LastFrozen)
	stage("archived", rules.State.LastArchived)
	stage("forgotten", rules.State.LastForgotten)
	gauge("ledger_time_seconds", "Ledger time. If it stands still, so do deadlines.", func(state rules.State) float64 { return state.Now().Seconds() })
	gauge("epoch_age_seconds", "How long the unsealed epoch has lasted.", func(state rules.State) float64 { return r.epochAge(state).Seconds() })
	gauge("open_lanes", "Lanes that no seal has closed.", func(state rules.State) float64 { return float64(len(state.OpenLanes())) })
	gauge("links_in_gap", "Taps that a majority does not hear.", func(state rules.State) (n float64) {
		for _, l := range state.Links(*r.lastHeard.Load()) {
			if l.Gap {
				n++
			}
		}
		return n
	})
}
