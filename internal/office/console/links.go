package console

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/tapseal/tapseal/core/build"
	"github.com/tapseal/tapseal/core/quorum"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/standing"
)

// This file builds each link's timeline, from the coverage claim and the findings of concealment.
// It also says on which links an epoch's samples failed.

// A Link is one tap's timeline.
type Link struct {
	Tap    string `json:"tap"`
	Silent bool   `json:"silent"` // whether the tap is silent now
	Gaps   []Gap  `json:"gaps"`   // oldest first

	// Build is what the tap says that it runs, and BuildSince when it began to, by its own clock. Both may be unknown.
	Build      *build.Info `json:"build,omitempty"`
	BuildSince time.Time   `json:"build_since,omitzero"`
}

// A Gap is a stretch of real time in which a link was not recording, or in which traffic was concealed.
type Gap struct {
	Kind string    `json:"kind"`
	From time.Time `json:"from"`
	To   time.Time `json:"to"`
}

const (
	notRecording   = "not-recording"   // the tap had not started, was refused by the replicas, or was silent
	inspectionDown = "inspection-down" // no majority of replicas was watching
)

// links returns each link's timeline since from.
func (q *query) links(c standing.CoverageClaim, from time.Time) []Link {
	links := []Link{}
	for _, l := range c.Links {
		link := Link{Tap: l.Tap, Gaps: []Gap{}}
		link.Silent = slices.ContainsFunc(q.snapshot.Links, func(now quorum.Link) bool { return now.Tap == l.Tap && (now.Gap || now.Lane == 0) })
		for _, now := range q.snapshot.Links {
			if b := build.Parse(now.Running.Build); now.Tap == l.Tap && b != nil && now.Running.Since >= 0 && now.Running.Since < 1<<36 {
				link.Build, link.BuildSince = b, time.Unix(now.Running.Since, 0).UTC()
			}
		}
		for _, g := range l.Gaps {
			link.Gaps = append(link.Gaps, Gap{choose(g.Cause == standing.InspectionDown, inspectionDown, notRecording), g.From, g.To})
		}
		for _, f := range q.snapshot.findings {
			if f.Kind == "concealment" && f.Subject == l.Tap && !f.Undated() {
				link.Gaps = append(link.Gaps, Gap{f.Kind, f.Time, f.Time.Add(f.recorded.Length)})
			}
		}
		link.Gaps = slices.DeleteFunc(link.Gaps, func(g Gap) bool { return g.To.Before(from) })
		slices.SortStableFunc(link.Gaps, func(x, y Gap) int { return x.From.Compare(y.From) })
		links = append(links, link)
	}
	return links
}

// links returns how many samples each link has in a finding that was made from the verdicts of the epoch e.
func (f *Finding) links(e *evidence.Summary) map[string]uint32 {
	samples := map[string]uint32{}
	for _, failure := range e.Where.Failed {
		if strings.HasPrefix(f.ID, failure.Cause()+"/") {
			samples[failure.Tap]++
		}
	}
	return samples
}

// onLinks returns a space and a sentence that names the links with the most samples, or "" if there are none.
func onLinks(samples map[string]uint32) string {
	taps := slices.Sorted(maps.Keys(samples))
	if len(taps) == 0 {
		return ""
	}
	slices.SortStableFunc(taps, func(x, y string) int { return cmp.Compare(samples[y], samples[x]) })
	for i, tap := range taps {
		taps[i] = tap + " (" + number(samples[tap]) + ")"
	}
	return " The traffic went through " + listNames(taps) + "."
}
