package evidence

import (
	"slices"
	"strings"
	"time"

	"github.com/tapseal/tapseal/audit"
)

// coverage returns the coverage claim for the period that starts at from.
func (r *Reading) coverage(_ *audit.Accord, from time.Time) (c audit.CoverageClaim) {
	var concealed, silent []string
	gaps := map[string]float64{}
	for _, f := range r.Findings {
		switch {
		case !f.Time.After(from):
		case f.Kind() == "concealment" && !slices.Contains(concealed, f.Subject):
			concealed = append(concealed, f.Subject)
		case f.Kind() == "outage":
			gaps[f.Subject] += f.Length.Seconds()
			c.UnrecordedSeconds = max(c.UnrecordedSeconds, gaps[f.Subject])
		}
	}
	for _, l := range r.Links {
		if l.Gap || l.Lane == 0 {
			silent = append(silent, l.Tap)
		}
	}
	switch {
	case len(concealed) > 0:
		c.Claim = audit.Claim{State: audit.Violated, Because: "Traffic was concealed on " + strings.Join(concealed, ", ") + "."}
	case len(silent) > 0:
		c.Claim = audit.Claim{State: audit.Unconfirmed, Because: "Nothing is being heard from " + strings.Join(silent, ", ") + "."}
	default:
		c.Claim = audit.Claim{State: audit.Holds, Because: "Every link is recording, and no traffic was found going around a tap."}
	}
	return c
}

// probes returns the function for [audit.Evidence.Probes].
func (r *Reading) probes(*audit.Accord) func(first, last uint64) uint64 { return nil }
