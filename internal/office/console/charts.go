package console

import (
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/tapseal/tapseal/audit"
)

// This file computes the coordinates for the pages' two SVG charts. The assurance curve shows the upper
// bound on bad output at each level of confidence. A link's timeline shows its gaps, the times at which
// its tap was not recording.

// The assurance curve's plot area, within the viewBox of its page.
const curveLeft, curveRight, curveTop, curveBottom = 58, 520, 10, 220

// A curve is the assurance chart, in the coordinates of its SVG.
type curve struct {
	Requests, Bytes string // the points of a polyline
	Across, Up      []tick // the grid lines of the x axis and of the y axis
}

// A tick is a labelled grid line.
type tick struct {
	At    float64
	Label string
}

// plotCurve plots confidence on the y axis, from 50% to 100%, against the share of bad output on a
// logarithmic x axis.
func plotCurve(points []audit.Bounds) (c curve) {
	low, high := 0.0, math.Inf(-1) // the x axis's range, as powers of ten
	for _, p := range points {
		for _, share := range []float64{p.Requests.Share, p.Bytes.Share} {
			if share > 0 {
				low, high = min(low, math.Floor(math.Log10(share))), max(high, math.Ceil(math.Log10(share)))
			}
		}
	}
	high = max(high, low)
	low = min(low, high-1)
	x := func(share float64) float64 {
		return math.Round(curveLeft + (curveRight-curveLeft)*(max(math.Log10(share), low)-low)/(high-low))
	}
	y := func(confidence float64) float64 {
		return math.Round(curveBottom - (curveBottom-curveTop)*(2*confidence-1))
	}
	for _, p := range points {
		c.Requests += fmt.Sprintf("%g,%g ", x(p.Requests.Share), y(p.Confidence))
		c.Bytes += fmt.Sprintf("%g,%g ", x(p.Bytes.Share), y(p.Confidence))
	}
	for decade := low; decade <= high; decade++ {
		for _, step := range []float64{1, 2, 5} {
			if share := step * math.Pow(10, decade); step == 1 || decade < high && high-low <= 2 {
				c.Across = append(c.Across, tick{x(share), percent(share)})
			}
		}
	}
	for tenths := 5.0; tenths <= 10; tenths++ {
		c.Up = append(c.Up, tick{y(tenths / 10), percent(tenths / 10)})
	}
	return c
}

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
	order := []string{notRecording, inspectionDown, "outage", "unexplained-gap", "concealment"}
	slices.SortStableFunc(marks, func(a, b gapMark) int { return slices.Index(order, a.Kind) - slices.Index(order, b.Kind) })
	return marks
}
