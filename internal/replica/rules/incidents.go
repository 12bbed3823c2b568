package rules

import (
	"slices"

	"github.com/tapseal/tapseal/audit"
	"github.com/tapseal/tapseal/internal/replica/kv"
)

// Replicas make no findings. Each saves its own measurements, and any exhibit that it comes by, and the others copy
// them. Readers derive the findings from those, with [audit.Findings].

// These keys are kept for ever.
var (
	// measurement/CAUSE/SUBJECT/NUMBER holds the replicas' measurements of a topic.
	measurements = prefix[*audit.Incident]{"measurement/", statement[audit.Incident]()}

	// exhibit/CAUSE/SUBJECT/NUMBER holds the first exhibit on a topic.
	exhibits = prefix[*audit.Exhibit]{"exhibit/", statement[audit.Exhibit]()}
)

func isIncident(key string) bool { return measurements.contains(key) || exhibits.contains(key) }

// IncidentsPage is like [State.SavedPage], for the measurements and exhibits.
func (s State) IncidentsPage(after uint64, limit int) (page [][]byte, cursor uint64) {
	return s.page(after, limit, func(e kv.Entry) bool { return isIncident(e.Key) })
}

func laneTopic(cause audit.Cause, id audit.LaneID) audit.Topic {
	return audit.Topic{Cause: cause, Subject: id.Tap, Number: id.Number}
}

// incident returns the saved measurements of a topic, or nil.
func (s State) incident(topic audit.Topic) *audit.Incident {
	return keyOf(&audit.Incident{Measurement: audit.Measurement{Topic: topic}}).get(s)
}

// measured returns a replica's longest saved measurement of a topic, or nil.
func (s State) measured(topic audit.Topic, replica string) *audit.Measurement {
	for _, m := range s.incident(topic).Measurements() {
		if m.Signer == replica {
			return &m
		}
	}
	return nil
}

// isFound reports whether two replicas have measured a topic, as a finding needs.
func (s State) isFound(topic audit.Topic) bool { return s.incident(topic).Corroborated() }

// exhibit returns the saved exhibit on a topic, or nil.
func (s State) exhibit(topic audit.Topic) *audit.Exhibit {
	return keyOf(&audit.Exhibit{Topic: topic}).get(s)
}

// HasExhibit reports whether there is a saved exhibit about a lane, with one of the causes.
func (s State) HasExhibit(id audit.LaneID, causes ...audit.Cause) bool {
	return slices.ContainsFunc(causes, func(cause audit.Cause) bool {
		return keyOf(&audit.Exhibit{Topic: laneTopic(cause, id)}).exists(s)
	})
}

// ProvesLie reports whether a saved exhibit proves that a tap lied about a lane.
func (s State) ProvesLie(id audit.LaneID) bool {
	return s.HasExhibit(id, audit.LaneForked, audit.ReceiptMissing, audit.ReceiptUnproven)
}

// isConcealed reports whether there is a finding of concealment on a lane, or an exhibit that will become one.
func (s State) isConcealed(id audit.LaneID) bool {
	return s.HasExhibit(id, audit.LaneForked, audit.ReceiptMissing) || s.isFound(laneTopic(audit.Bypassed, id))
}

// sawBypass reports whether any checker got output without a receipt while a lane was its tap's latest. That keeps the gap
// after the lane unexplained, even though it proves nothing: the checker may be the one that lies.
func (s State) sawBypass(id audit.LaneID) bool {
	return probes(audit.ProbeBypass).below(id).count(s)+probes(audit.ProbeUnproven).below(id).count(s) > 0
}

// BypassExhibits returns an unsigned exhibit wherever two checkers got output from a link without a receipt, and no finding
// has used their probes. Two are enough, because at least one of them is honest. If the output came over a path on which a
// third party could have stripped the receipts, the cause is the weaker BypassUnproven.
func (s State) BypassExhibits() (found []*audit.Exhibit) {
	for _, tap := range s.Accord.NamesSince(audit.Tap, s.LastSealed()) {
		found = append(found, s.probePair(tap, audit.ProbeBypass, audit.Bypassed), s.probePair(tap, audit.ProbeUnproven, audit.BypassUnproven))
	}
	return slices.DeleteFunc(found, func(e *audit.Exhibit) bool { return e == nil || s.HasSaved(e.Key()) })
}

// probePair returns an exhibit, or nil, from two different checkers' probes of a tap with the same outcome. The two need
// not name the same lane, or the operator could keep them apart by restarting the tap.
func (s State) probePair(tap string, outcome audit.ProbeOutcome, cause audit.Cause) *audit.Exhibit {
	table := probes(outcome)
	from := table.at(audit.LaneID{Tap: tap, Number: s.firstUnusedLane(tap, cause)}).name
	var first *audit.Probe
	for e := range s.View.Range(table.under(tap).name, from) {
		p := table.parse(e)
		if first != nil && first.Signer != p.Signer {
			return &audit.Exhibit{Topic: laneTopic(cause, p.Lane), Probes: []audit.Probe{*first, *p}}
		}
		first = p
	}
	return nil
}

// firstUnusedLane returns the lane after the last that has a finding of a bypass with the given cause. Probes of earlier lanes
// must not make another finding, which would have a later date.
func (s State) firstUnusedLane(tap string, cause audit.Cause) (lane uint64) {
	for e := range exhibits.under(cause.String()).under(tap).values(s) {
		if s.isFound(e.Topic) {
			lane = e.Number + 1
		}
	}
	return lane
}

// reusesProbes reports whether an exhibit would make a new finding from probes that an earlier one may have used.
func (s State) reusesProbes(e *audit.Exhibit) bool {
	used := func(p audit.Probe) bool { return p.Lane.Number < s.firstUnusedLane(e.Subject, e.Cause) }
	return !s.isFound(e.Topic) && slices.ContainsFunc(e.Probes, used)
}
