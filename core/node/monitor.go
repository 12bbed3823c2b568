package node

import (
	"fmt"
	"net/http"

	"github.com/tapseal/tapseal/core/build"
	"github.com/tapseal/tapseal/core/monitor"
)

// Monitor returns the HTTP handler for the people who run the node. It registers metrics, so call it only
// once.
//
//   - /metrics is for Prometheus.
//   - /healthz succeeds for as long as the process is alive.
//   - /readyz succeeds if the node can do its work, and otherwise says why it cannot.
func (s *Self) Monitor() *http.ServeMux {
	s.Gauge("ready", "1 if the node can do its work, and 0 if not.", func() float64 {
		if s.Ready() != nil {
			return 0
		}
		return 1
	})
	s.Gauge("epoch_seconds", "The length of an epoch, by the accord.", func() float64 {
		return s.Policy().Epoch.Seconds()
	})
	s.Gauge("amendments", "Amendments to the accord that the node knows.", func() float64 {
		return float64(s.Accord().AmendmentCount())
	})
	b := build.This
	labels := fmt.Sprintf(`{version=%q,commit=%q,levels=%q,tap_levels=%q}`, b.Version, b.Commit, b.Levels, b.TapLevels)
	s.Gauge("build_info"+labels, "Always 1. Its labels say which build the node runs.", func() float64 { return 1 })
	s.Gauge("level", "The accord's level in the open epoch.", func() float64 { return float64(s.Level()) })
	s.Gauge("damaged_state_files", "State files that were found damaged, and not replaced.", monitor.Of(s.CountDamaged))
	s.Counter("throttled_total", "Times that a caller was held to its quota, since the start.", monitor.Of(s.RPC.Throttled))

	mux := http.NewServeMux()
	mux.HandleFunc("GET /metrics", func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Type", "text/plain; version=0.0.4; charset=utf-8")
		monitor.WriteProcess(w)
		s.Metrics.Write(w)
	})
	mux.HandleFunc("GET /healthz", func(w http.ResponseWriter, _ *http.Request) { fmt.Fprintln(w, "alive") })
	mux.HandleFunc("GET /readyz", func(w http.ResponseWriter, _ *http.Request) {
		if err := s.Ready(); err != nil {
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
			return
		}
		fmt.Fprintln(w, "ready")
		if details := s.details.Load(); details != nil && details.Note != nil {
			fmt.Fprintln(w, details.Note())
		}
	})
	return mux
}
