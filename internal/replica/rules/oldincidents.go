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
		return !slices.ContainsFunc(datings.parse(e).Dated(), func(in evidence.Incident) bool { return !in.IsOverBy(epoch) })
	}
	return false
}
