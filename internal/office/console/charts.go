package console

import (
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/tapseal/tapseal/audit"
)

// The assurance curve's plot area, within the viewBox of its page.
const curveLeft, curveRight, curveTop, curveBottom = 58, 520, 10, 220

type curve struct {
	Requests, Bytes string // the points of a polyline
	Across, Up      []tick
}

type tick struct {
	At    float64
	Label string
}

// plotCurve puts the share of bad output across, on a logarithmic scale, and the confidence up.
func plotCurve(points []audit.Bounds) (c curve) {
	low, high := 0.0, math.Inf(-1) // decades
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

// A mark is a gap's place on a timeline, in percent.
type mark struct {
	Gap
	X, Width float64
}

// narrowestMark keeps a second visible in a year.
const narrowestMark = 0.8

// Place returns where a time lies in the period, in percent.
func (p Period) Place(t time.Time) float64 {
	return min(max(100*float64(t.Sub(p.From))/float64(max(p.To.Sub(p.From), 1)), 0), 100)
}

// plotMarks leaves out a gap that the last mark of its kind already covers, so a timeline's
// size is bounded. Graver kinds come last, to be drawn on top.
func plotMarks(p Period, gaps []Gap) (marks []mark) {
	at := p.Place
	covered := map[string]float64{}
	for _, g := range gaps {
		if end, ok := covered[g.Kind]; !ok || at(g.To) > end {
			width := max(at(g.To)-at(g.From), narrowestMark)
			m := mark{g, min(at(g.From), 100-width), width}
			marks, covered[g.Kind] = append(marks, m), m.X+m.Width
		}
	}
	order := []string{notRecording, inspectionDown, "outage", "unexplained-gap", "concealment"}
	slices.SortStableFunc(marks, func(a, b mark) int { return slices.Index(order, a.Kind) - slices.Index(order, b.Kind) })
	return marks
}
