package console

import (
	"slices"
	"time"
)

// This file lays out the picture of a link's timeline, which shows the times at which its tap was not recording.

// A gapMark is a gap's position and width on a timeline, in percent.
type gapMark struct {
	Gap
	X, Width float64
}

// narrowestMark is the least width of a mark, in percent, so that a gap of a second is visible on a
// timeline of a year.
const narrowestMark = 0.8

// Position returns where a time lies in the period, in percent.
func (p Period) Position(t time.Time) float64 {
	return min(max(100*float64(t.Sub(p.From))/float64(max(p.To.Sub(p.From), 1)), 0), 100)
}

// A timeline is one link's bar. Watched is how much of its width, in percent, the replicas have reported on.
type timeline struct {
	Watched float64
	Marks   []gapMark
}

func plotTimeline(p Period, through time.Time, gaps []Gap) timeline {
	return timeline{p.Position(through), plotMarks(p, gaps)}
}

// plotMarks lays out gaps on a timeline. It skips a gap that the last mark of the same kind already
// covers, which bounds the size of the page. The more serious kinds come last, so that they are drawn
// on top.
func plotMarks(p Period, gaps []Gap) (marks []gapMark) {
	at := p.Position
	covered := map[string]float64{}
	for _, g := range gaps {
		if end, ok := covered[g.Kind]; !ok || at(g.To) > end {
			width := max(at(g.To)-at(g.From), narrowestMark)
			m := gapMark{g, min(at(g.From), 100-width), width}
			marks, covered[g.Kind] = append(marks, m), m.X+m.Width
		}
	}
	order := []string{notRecording, inspectionDown, "concealment"}
	slices.SortStableFunc(marks, func(a, b gapMark) int { return slices.Index(order, a.Kind) - slices.Index(order, b.Kind) })
	return marks
}
