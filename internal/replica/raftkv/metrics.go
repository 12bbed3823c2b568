package raftkv

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	guardSeconds, fileBytes prometheus.Gauge
	repairs                 prometheus.Counter
}

func newMetrics(s *Store) metrics {
	with := promauto.With(s.self.Metrics)
	opts := func(name, help string) prometheus.GaugeOpts {
		return prometheus.GaugeOpts{Name: "tapseal_raft_" + name, Help: help}
	}
	flag := func(name, help string, is func() bool) {
		s.self.Gauge("raft_"+name, help, func() float64 {
			if is() {
				return 1
			}
			return 0
		})
	}
	ofState := func(name, help string, of func(*persistentState) int) {
		s.self.Gauge("raft_"+name, help, func() float64 {
			if state := s.state.Load(); state != nil && state.view != nil {
				return float64(of(state))
			}
			return 0
		})
	}
	flag("serving", "Whether this replica serves the ledger. Its log says why not.", func() bool { return s.Err() == nil })
	flag("leader", "Whether this replica leads the ledger.", s.IsLeader)
	ofState("term", "The Raft term, which rises with each election.", func(state *persistentState) int { return int(state.term) })
	ofState("revision", "Writes and deletions applied since the genesis.", func(state *persistentState) int { return int(state.view.Revision()) })
	ofState("entries", "Keys in the ledger.", func(state *persistentState) int { return state.view.Len() })
	ofState("unapplied", "Log entries stored but not yet applied.", func(state *persistentState) int { return len(state.log) })
	return metrics{
		guardSeconds: with.NewGauge(opts("guard_seconds", "How long the start-up guard took; 0 until it is passed.")),
		fileBytes:    with.NewGauge(opts("file_bytes", "The size of the ledger's file.")),
		repairs:      with.NewCounter(prometheus.CounterOpts(opts("repairs_total", "Times that the file was found damaged."))),
	}
}
