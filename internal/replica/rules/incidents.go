package rules

import (
	"slices"
	"strings"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/replica/kv"
)

// Replicas make no findings. Each saves its own measurements, and any exhibit that it comes by, and the others copy
// them. Together they certify only a date (timing.go). Readers derive the findings, with [evidence.Findings].

// These keys are kept for ever.
var (
	// measurement/CAUSE/SUBJECT/NUMBER holds the replicas' measurements of a topic.
	measurements = prefix[*evidence.Incident]{"measurement/", statement[evidence.Incident]()}

	// exhibit/CAUSE/SUBJECT/NUMBER holds the first exhibit on a topic.
	exhibits = prefix[*evidence.Exhibit]{"exhibit/", statement[evidence.Exhibit]()}
)

func isIncident(key string) bool {
	return measurements.contains(key) || exhibits.contains(key) || datings.contains(key)
}

// IncidentsPage is like [State.SavedPage], for the measurements, exhibits, dates and cases. It also has the votes that
// came too late for their epoch's bundle, since those can give a finding too.
func (s State) IncidentsPage(after uint64, limit int) (page [][]byte, cursor uint64) {
	return s.IncidentsPageAfter(0, after, limit)
}

// IncidentsPageAfter is like [State.IncidentsPage], but leaves out the dated incidents that were over by an epoch.
func (s State) IncidentsPageAfter(epoch, after uint64, limit int) (page [][]byte, cursor uint64) {
	archived := s.LastArchived()
	return s.page(after, limit, func(e kv.Entry) bool {
		return isIncident(e.Key) && !s.isOverBy(e, epoch) || caseFacts.contains(e.Key) ||
			drawnEpochs.contains(e.Key) && drawnEpochs.numberIn(e.Key) <= archived && strings.Contains(e.Key, "/vote/")
	})
}

func laneTopic(cause evidence.Cause, id wire.LaneID) evidence.Topic {
	return evidence.Topic{Cause: cause, Subject: id.Tap, Number: id.Number}
}

// incident returns the saved measurements of a topic, or nil.
func (s State) incident(topic evidence.Topic) *evidence.Incident {
	return keyOf(&evidence.Incident{Measurement: evidence.Measurement{Topic: topic}}).get(s)
}

// measured returns a replica's longest saved measurement of a topic, or nil.
func (s State) measured(topic evidence.Topic, replica string) *evidence.Measurement {
	for _, m := range s.incident(topic).Measurements() {
		if m.Signer == replica {
			return &m
		}
	}
	return nil
}

// isFound reports whether two replicas have measured a topic, as a finding needs.
func (s State) isFound(topic evidence.Topic) bool { return s.incident(topic).Corroborated() }

// exhibit returns the saved exhibit on a topic, or nil.
func (s State) exhibit(topic evidence.Topic) *evidence.Exhibit {
	return keyOf(&evidence.Exhibit{Topic: topic}).get(s)
}

// HasExhibit reports whether there is a saved exhibit about a lane, with one of the causes.
func (s State) HasExhibit(id wire.LaneID, causes ...evidence.Cause) bool {
	return slices.ContainsFunc(causes, func(cause evidence.Cause) bool {
		return keyOf(&evidence.Exhibit{Topic: laneTopic(cause, id)}).exists(s)
	})
}

// ProvesLie reports whether a saved exhibit proves that a tap lied about a lane.
func (s State) ProvesLie(id wire.LaneID) bool {
	return s.HasExhibit(id, evidence.LaneForked, evidence.ReceiptMissing, evidence.ReceiptUnproven)
}

// isConcealed reports whether there is a finding of concealment on a lane, or an exhibit that will become one.
func (s State) isConcealed(id wire.LaneID) bool {
	return s.HasExhibit(id, evidence.LaneForked, evidence.ReceiptMissing) || s.isFound(laneTopic(evidence.Bypassed, id))
}

// sightings counts the saved probes that may have got output without a receipt while a lane was its tap's latest.
func (s State) sightings(id wire.LaneID) (n int) {
	for _, outcome := range []evidence.ProbeOutcome{evidence.ProbeBypass, evidence.ProbeUnproven, evidence.ProbeOdd} {
		n += probes(outcome).below(id).count(s)
	}
	return n
}

// BypassExhibits returns an unsigned exhibit wherever two checkers got output from a link without a receipt, and no finding
// has used their probes. Two are enough, because at least one of them is honest. If the output came over a path on which a
// third party could have stripped the receipts, the cause is the weaker BypassUnproven.
func (s State) BypassExhibits() (found []*evidence.Exhibit) {
	for _, tap := range s.Accord.Directory().NamesSince(wire.Tap, s.LastSealed()) {
		found = append(found, s.probePair(tap, evidence.ProbeBypass, evidence.Bypassed), s.probePair(tap, evidence.ProbeUnproven, evidence.BypassUnproven))
	}
	return slices.DeleteFunc(found, func(e *evidence.Exhibit) bool { return e == nil || s.HasSaved(e.Key()) })
}

// probePair returns an exhibit, or nil, from two different checkers' probes of a tap with the same outcome. The two need
// not name the same lane, or the operator could keep them apart by restarting the tap.
func (s State) probePair(tap string, outcome evidence.ProbeOutcome, cause evidence.Cause) *evidence.Exhibit {
	table := probes(outcome)
	from := table.at(wire.LaneID{Tap: tap, Number: s.firstUnusedLane(tap, cause)}).name
	var first *evidence.Probe
	for e := range s.View.Range(table.under(tap).name, from) {
		p := table.parse(e)
		if first != nil && first.Signer != p.Signer {
			return &evidence.Exhibit{Topic: laneTopic(cause, p.Lane), Probes: []evidence.Probe{*first, *p}}
		}
		first = p
	}
	return nil
}

// firstUnusedLane returns the lane after the last that has a finding of a bypass with the given cause. Probes of earlier lanes
// must not make another finding, which would have a later date.
func (s State) firstUnusedLane(tap string, cause evidence.Cause) (lane uint64) {
	for e := range exhibits.under(cause.String()).under(tap).values(s) {
		if s.isFound(e.Topic) {
			lane = e.Number + 1
		}
	}
	return lane
}

// mayDate reports whether this replica may measure a valid exhibit, and so help to make it a finding.
func (s State) mayDate(e *evidence.Exhibit) bool {
	if len(e.Votes) > 0 { // Its finding has its epoch's date.
		return false
	}
	// The claim that explains a fork may still be with the absent replica alone.
	id := wire.LaneID{Tap: e.Subject, Number: e.Number}
	if e.Cause == evidence.LaneForked && (s.wasUsedTwice(id) || s.isReopened(id) && s.LacksAReplica()) {
		return false
	}
	return !s.reusesProbes(e) && (e.Cause != evidence.ReceiptMissing || !s.InDoubt(e.NonInclusion))
}

// reusesProbes reports whether an exhibit would make a new finding from probes that an earlier one may have used.
func (s State) reusesProbes(e *evidence.Exhibit) bool {
	used := func(p evidence.Probe) bool { return p.Lane.Number < s.firstUnusedLane(e.Subject, e.Cause) }
	return !s.isFound(e.Topic) && slices.ContainsFunc(e.Probes, used)
}
