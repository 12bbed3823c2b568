package raftkv

import (
	"sync/atomic"
	"time"

	"github.com/tapseal/tapseal/core/monitor"
)

type metrics struct {
	guard, fileBytes, repairs *atomic.Int64 // guard is a time.Duration
}

func newMetrics(s *Store) metrics {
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
	m := metrics{new(atomic.Int64), new(atomic.Int64), new(atomic.Int64)}
	s.self.Gauge("raft_guard_seconds", "How long the start-up guard took; 0 until it is passed.", func() float64 { return time.Duration(m.guard.Load()).Seconds() })
	s.self.Gauge("raft_file_bytes", "The size of the ledger's file.", monitor.Of(m.fileBytes.Load))
	s.self.Counter("raft_repairs_total", "Times that the file was found damaged.", monitor.Of(m.repairs.Load))
	return m
}
