package rules

import (
	"slices"

	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/replica/kv"
)

// isOverBy reports whether an entry is a dated incident, or a certificate of dates, that a reader of the epochs after the
// given one does not need.
func (s State) isOverBy(e kv.Entry, epoch uint64) bool {
	switch {
	case epoch == 0:
		return false
	case measurements.contains(e.Key):
		in := measurements.parse(e)
		return in.IsOverBy(epoch) && datedTopics.named(in.Topic.String()).exists(s)
	case datings.contains(e.Key):
		return !slices.ContainsFunc(datings.parse(e).Dated(), func(in evidence.Incident) bool {
			return !s.incident(in.Topic).With(&in).IsOverBy(epoch) // An incident that is listed must have its date.
		})
	}
	return false
}

// HasHadBypass reports whether probes have ever found a way around a tap. Every later outage then matters to a reader,
// since it shows that the tap has a new lane.
func (s State) HasHadBypass() bool {
	for e := range exhibits.values(s) {
		if e.Cause == evidence.Bypassed || e.Cause == evidence.BypassUnproven {
			return true
		}
	}
	return false
}
