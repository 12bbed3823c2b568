package replica

import (
	"cmp"

	"github.com/tapseal/tapseal/core/monitor"
	"github.com/tapseal/tapseal/core/quorum"
	"github.com/tapseal/tapseal/internal/replica/rules"
)

// progress is how far the epochs have come in one state.
type progress struct {
	quorum.Status
	revealed map[uint64][]byte
	samples  uint64 // how many an epoch is likely to get
	revision uint64

	withdrawals []byte // for the taps to pass inward
}

// progress returns the progress in a state. It remembers the latest, which every tap asks for several times a second.
func (s *service) progress(state rules.State) progress {
	p := *cmp.Or(s.latest.Load(), new(progress))
	if revision := state.View.Revision(); revision != p.revision {
		p = progress{revision: revision, revealed: state.Revealed(), Status: quorum.Status{
			Sealed: state.LastSealed(), Published: state.LastSealed(), Drawn: state.LastDrawn(),
			Settled: state.LastSettled(), Frozen: state.LastArchived(), Amendments: state.AmendmentCount(), Released: state.Released(),
		}}
		p.withdrawals = state.TapWithdrawals().Marshal()
		p.samples = uint64(state.OpenPolicy().Samples)
		if seal := state.Seal(p.Sealed); seal != nil {
			p.samples = max(p.samples, uint64(seal.SampleCount(state.Accord)))
		}
		s.latest.Store(new(p))
	}
	p.Time = state.Now()
	return p
}

// timeless returns a state's status without ledger time, which changes at every tick.
func (s *service) timeless(state rules.State) quorum.Status {
	status := s.progress(state).Status
	status.Time = 0
	return status
}

// registerMetrics registers a gauge for each stage that an epoch passes, so that a stall shows where it is.
func (r *replica) registerMetrics() {
	gauge := func(name, help string, read func(rules.State) float64) {
		r.self.Gauge("replica_"+name, help, func() float64 { return read(r.local()) })
	}
	stage := func(name string, last func(rules.State) uint64) {
		gauge(name+"_epoch", "The last epoch that is "+name+".", func(state rules.State) float64 { return float64(last(state)) })
	}
	r.self.Counter("replica_repairs_total", "Times that facts or old bundles were found damaged.",
		monitor.Of(r.repairs.Load))
	stage("published", rules.State.LastSealed)
	stage("timed", rules.State.LastTimed)
	stage("drawn", rules.State.LastDrawn)
	stage("settled", rules.State.LastSettled)
	stage("archived", rules.State.LastArchived)
	stage("forgotten", rules.State.LastForgotten)
	gauge("ledger_time_seconds", "Ledger time. If it stands still, so do deadlines.", func(state rules.State) float64 { return state.Now().Seconds() })
	gauge("epoch_age_seconds", "How long the unsealed epoch has lasted.", func(state rules.State) float64 { return r.epochAge(state).Seconds() })
	gauge("epochs_with_lost_evidence", "Epochs of which a bundle or a needed opening is gone from every replica.", func(rules.State) float64 { return float64(r.losses.reported()) })
	gauge("open_lanes", "Lanes that no seal has closed.", func(state rules.State) float64 { return float64(len(state.OpenLanes())) })
	gauge("links_in_gap", "Taps that a majority does not hear.", func(state rules.State) (n float64) {
		for _, l := range state.Links(r.fencer.lastHeard()) {
			if l.Gap {
				n++
			}
		}
		return n
	})
}
