package console

import (
	"slices"
	"time"

	"github.com/tapseal/tapseal/audit"
)

// This file builds each link's timeline for the technical page. It merges two sources. The coverage claim
// ([audit.CoverageClaim]) measures when each tap was not recording, and the findings say what is known
// about the reason.

// A Link is one tap's timeline.
type Link struct {
	Tap    string `json:"tap"`
	Silent bool   `json:"silent"` // whether the tap is silent now
	Gaps   []Gap  `json:"gaps"`   // oldest first
}

// A Gap is a stretch of real time in which a link was not recording, or in which traffic was concealed.
// Its Kind is that of its finding if it has one, and otherwise notRecording or inspectionDown.
type Gap struct {
	Kind    string    `json:"kind"`
	From    time.Time `json:"from"`
	To      time.Time `json:"to"`
	Finding string    `json:"finding,omitempty"`
}

const (
	notRecording   = "not-recording"   // the tap had not started, was refused by the replicas, or was silent too briefly for a finding
	inspectionDown = "inspection-down" // no majority of replicas was watching
)

// sameGap is a tolerance for matching findings to gaps. A finding that is dated up to this long before
// the start of a measured gap is taken to describe that gap.
const sameGap = 3 * time.Second

// links returns each link's timeline since from. Times and lengths come from the coverage claim, which is
// in real time. A finding's own length is only the part for which the tap was away.
func (q *query) links(c audit.CoverageClaim, from time.Time) []Link {
	findings := map[string][]Gap{}
	for _, f := range slices.Backward(q.snapshot.findings) {
		if f.SettledBy != "" || !slices.Contains([]string{"outage", "unexplained-gap", "concealment"}, f.Kind) {
			continue
		}
		start := f.Time.Add(q.snapshot.Observed.Skew)
		findings[f.Subject] = append(findings[f.Subject], Gap{f.Kind, start, start.Add(f.recorded.Length), f.ID})
	}
	silent := map[string]bool{}
	for _, l := range q.snapshot.Links {
		silent[l.Tap] = l.Gap || l.Lane == 0
	}
	links := []Link{}
	for _, l := range c.Links {
		gaps := slices.DeleteFunc(explainGaps(l.Gaps, findings[l.Tap]), func(g Gap) bool { return g.To.Before(from) })
		links = append(links, Link{Tap: l.Tap, Silent: silent[l.Tap], Gaps: gaps})
	}
	return links
}

// explainGaps matches findings to the gaps that the coverage claim measured. Both lists are oldest first.
// A finding that is dated within a gap is shown in that gap's place, with the gap's times. A finding that
// fits no gap, such as a bypass of a running tap or a very quick restart, keeps its own times.
func explainGaps(measured []audit.CoverageGap, findings []Gap) []Gap {
	gaps := []Gap{}
	for _, m := range measured {
		g := Gap{Kind: notRecording, From: m.From, To: m.To}
		switch {
		case m.Cause == audit.InspectionDown:
			g.Kind = inspectionDown
		case m.Cause == audit.LinkSilent && m.Ongoing:
			g.Kind = "unexplained-gap"
		}
		explained := false
		for (m.Cause == audit.LinkSilent || m.Cause == audit.LinkHeldUp) && len(findings) > 0 && !findings[0].From.After(m.To) {
			f := findings[0]
			findings = findings[1:]
			if !f.From.Before(m.From.Add(-sameGap)) {
				f.From, f.To, explained = m.From, m.To, true
			}
			gaps = append(gaps, f)
		}
		if !explained {
			gaps = append(gaps, g)
		}
	}
	gaps = append(gaps, findings...)
	slices.SortStableFunc(gaps, func(x, y Gap) int { return x.From.Compare(y.From) })
	return gaps
}
