package console

import (
	"fmt"
	"math"
	"slices"
	"strconv"
	"time"

	"github.com/tapseal/tapseal/audit"
)

// This file lays out the four charts of a period's history, which the template "history" draws. Each has one bar for each
// [Step]. Two rules keep them true when a bar stands for hundreds of epochs: whatever went wrong is drawn at least
// thinnestLayer high, and has a sign above its bar that needs no colour; and what is not known is never drawn as good.

// A chart's plot area, in pixels from the top of its SVG.
const barsBottom, barsHeight = 220, 200

// thinnestLayer is the least height, in pixels, of a part of a bar that is not empty.
const thinnestLayer = 4

// A chart is a bar chart over the steps of a period.
type chart struct {
	ID, Title string
	Unit      string    // what the y axis measures
	Summary   string    // the chart in one sentence, for those who cannot see it
	Scale     [3]string // the labels of the y axis, from the top
	Times     []string  // the labels of the x axis: at its start, middle and end
	Columns   []column
	Legend    []legendEntry
	Unchecked bool // the accord does not ask for this, so there is nothing to draw
}

// A column is one bar. X and Width are in percent.
type column struct {
	LastEpoch   uint64
	X, Width    float64
	Layers      []layer // each is drawn over those before it
	BudgetY     float64 // 0 if there is no budget
	Mark, Title string
}

// A layer is a rectangle in a bar, in pixels from the top of the chart.
type layer struct {
	Class     string
	Y, Height float64
}

// A legendEntry explains a layer's class, a mark, or both.
type legendEntry struct{ Class, Mark, Text string }

func wholeBar(class string) layer { return layer{class, barsBottom - barsHeight, barsHeight} }

// stack adds a layer for a share of the bar, on top of those already stacked at its foot. The first layer must be the whole bar.
func (c *column) stack(class string, share float64) {
	if share <= 0 {
		return
	}
	foot := float64(barsBottom)
	if len(c.Layers) > 1 {
		foot = c.Layers[len(c.Layers)-1].Y
	}
	height := max(math.Ceil(barsHeight*min(share, 1)), thinnestLayer)
	c.Layers = append(c.Layers, layer{class, max(foot-height, barsBottom-barsHeight), height})
}

// plotHistory returns the charts of traffic, verdicts, coverage and compute, or none if there are no steps.
func plotHistory(steps []Step, claims audit.Claims) []chart {
	if len(steps) == 0 {
		return nil
	}
	charts := []chart{plotTraffic(steps), plotVerdicts(steps), plotCoverage(steps, claims.Coverage), plotCompute(steps, claims.Compute)}
	middle := steps[len(steps)/2].From
	if len(steps)%2 == 1 {
		middle = middle.Add(steps[len(steps)/2].To.Sub(middle) / 2)
	}
	first, last := steps[0].From, steps[len(steps)-1].To
	layout := choose(last.Sub(first) > 7*day, "2 Jan 2006", "2 Jan 2006\n15:04:05")
	width := 100 / float64(len(steps))
	for i := range charts {
		charts[i].Times = []string{first.Format(layout), middle.Format(layout), last.Format(layout)}
		for j := range charts[i].Columns {
			c, s := &charts[i].Columns[j], steps[j]
			c.LastEpoch, c.X, c.Width = s.LastEpoch, float64(j)*width, width
			c.Title = fmt.Sprintf("%s %s, until %s: %s", choose(s.FirstEpoch == s.LastEpoch, "Epoch", "Epochs"), s.Epochs(), date(s.To), c.Title)
		}
	}
	return charts
}

var percentScale = [3]string{"100%", "50%", "0%"}

// plotTraffic plots a rate, since steps differ in length.
func plotTraffic(steps []Step) chart {
	unit, name := time.Second, "a second"
	switch length := steps[len(steps)-1].To.Sub(steps[0].From) / time.Duration(len(steps)); {
	case length >= day:
		unit, name = day, "a day"
	case length >= 30*time.Minute:
		unit, name = time.Hour, "an hour"
	case length >= 30*time.Second:
		unit, name = time.Minute, "a minute"
	}
	rates := make([]float64, len(steps))
	var requests, bytes uint64
	for i, s := range steps {
		rates[i] = float64(s.Exchanges) * float64(unit) / float64(max(s.To.Sub(s.From), time.Millisecond))
		requests, bytes = requests+s.Exchanges, bytes+s.Bytes
	}
	top := roundScale(slices.Max(rates))
	c := chart{
		ID: "traffic", Title: "Traffic", Unit: "Requests " + name, Scale: [3]string{shortNumber(top), shortNumber(top / 2), "0"},
		Summary: fmt.Sprintf("%s and %s of output were recorded.", count(requests, "request"), size(bytes)),
		Legend:  []legendEntry{{Class: "requests", Text: "Recorded requests, with the checkers' probes"}},
	}
	for i, s := range steps {
		height := math.Ceil(barsHeight * rates[i] / top)
		c.Columns = append(c.Columns, column{
			Layers: []layer{{"requests", barsBottom - height, height}},
			Title:  count(s.Exchanges, "request") + " and " + size(s.Bytes) + " of output",
		})
	}
	return c
}

// roundScale returns a round number that is at least n, and whose half is round too.
func roundScale(n float64) float64 {
	if n <= 0 {
		return 1
	}
	power := math.Pow10(int(math.Floor(math.Log10(n))))
	for _, round := range []float64{1, 1.2, 1.6, 2, 3, 4, 5, 6, 8} {
		if round*power >= n {
			return round * power
		}
	}
	return 10 * power
}

// shortNumber formats a number for an axis, such as "0.5", "600" or "1.2M".
func shortNumber(n float64) string {
	suffixes := []string{"", "k", "M", "bn", "tn"}
	for n >= 1000 && len(suffixes) > 1 {
		n, suffixes = n/1000, suffixes[1:]
	}
	return strconv.FormatFloat(n, 'g', 3, 64) + suffixes[0]
}

func plotVerdicts(steps []Step) chart {
	c := chart{ID: "verdicts", Title: "Verdicts", Unit: "Share of the challenges", Scale: percentScale, Legend: []legendEntry{
		{"match", "", "Match"}, {"mismatch", "×", "Mismatch"}, {"reveal-missed", "×", "Reveal missed"}, {"pending", "", "No verdict yet"},
	}}
	var all Totals
	for _, s := range steps {
		all.Challenges, all.Match, all.Mismatch, all.RevealMissed, all.Pending =
			all.Challenges+s.Challenges, all.Match+s.Match, all.Mismatch+s.Mismatch, all.RevealMissed+s.RevealMissed, all.Pending+s.Pending
		col := column{Title: describeVerdicts(s.Totals)}
		switch {
		case s.Challenges > 0:
			// Pending challenges are the background unless something matched, so that a bar is never green by default.
			col.Layers = []layer{wholeBar(choose(s.Match > 0, "match", "pending"))}
			undrawn := float64(s.Undrawn) / float64(s.LastEpoch-s.FirstEpoch+1)
			each := (1 - undrawn) / float64(s.Challenges)
			col.stack("pending", undrawn+each*float64(s.Pending))
			col.stack("reveal-missed", each*float64(s.RevealMissed))
			col.stack("mismatch", each*float64(s.Mismatch))
		case s.Undrawn > 0:
			col.Layers, col.Title = []layer{wholeBar("pending")}, "awaiting the draw"
		default:
			col.Title = "no traffic to check"
		}
		if s.Mismatch+s.RevealMissed > 0 {
			col.Mark = "×"
		}
		c.Columns = append(c.Columns, col)
	}
	c.Summary = sentence(describeVerdicts(all))
	return c
}

func describeVerdicts(t Totals) string {
	return fmt.Sprintf("of %s, %s matched, %s mismatched, %s missed their reveal and %s await a verdict",
		count(t.Challenges, "challenge"), number(t.Match), number(t.Mismatch), number(t.RevealMissed), number(t.Pending))
}

func plotCoverage(steps []Step, claim audit.CoverageClaim) chart {
	c := chart{ID: "coverage", Title: "Coverage", Unit: "Share of the time, on the worst link", Scale: percentScale, Legend: []legendEntry{
		{"watched", "", "Recording"}, {"unrecorded", "", "Not recording"}, {"unmeasured", "?", "Not known"}, {"", "×", "Concealment found"},
	}}
	var gaps, concealments int
	for _, s := range steps {
		col := column{Layers: []layer{wholeBar("watched")}, Title: "every link was recording throughout"}
		switch {
		case s.MeasuredSeconds == 0:
			col = column{Layers: []layer{wholeBar("unmeasured")}, Mark: "?", Title: "not known"}
		case s.UnrecordedSeconds > 0:
			gaps++
			col.stack("unrecorded", s.UnrecordedSeconds/s.MeasuredSeconds)
			col.Title = fmt.Sprintf("%s was not recording for %s", s.WorstLink, timeAtMost(s.UnrecordedSeconds))
		}
		if s.Concealments > 0 {
			concealments += s.Concealments
			col.Mark, col.Title = "×", col.Title+", and concealment was found"
		}
		c.Columns = append(c.Columns, col)
	}
	switch {
	case claim.Through.IsZero():
		c.Summary = "Nothing is known about when the links were recording."
	case gaps > 0:
		c.Summary = fmt.Sprintf("There are gaps in %d of the %s. No link went unrecorded for more than %s in all.", gaps, count(len(steps), "bar"), timeAtMost(claim.UnrecordedSeconds))
	default:
		c.Summary = "No link had a gap."
	}
	if concealments > 0 {
		c.Summary += " The period has " + count(concealments, "finding") + " of concealment."
	}
	return c
}

func plotCompute(steps []Step, claim audit.ComputeClaim) chart {
	c := chart{ID: "compute", Title: "Compute", Unit: "Share of the declared capacity", Scale: percentScale, Legend: []legendEntry{
		{"verified", "", "Idle work, and answers up to their cap"}, {"unexplained", "", "Unexplained"}, {"budget", "", "Budget"}, {beingChecked, "", "Being checked"},
		{notAccounted, "?", "Not accounted for, which is no pass"}, {"", "!", "An epoch over budget"}, {"", "×", "A sample of the work failed"},
	}}
	if claim.State == audit.NotChecked {
		c.Unchecked, c.Summary = true, claim.Because
		return c
	}
	for _, s := range steps {
		col := column{Layers: []layer{wholeBar(s.Compute.State)}, Mark: s.Compute.mark(), Title: s.Compute.describe(claim.Unit())}
		if s.Compute.State == accounted {
			height := math.Ceil(barsHeight * s.Compute.Unexplained)
			col.Layers = []layer{wholeBar("verified"), {"unexplained", barsBottom - height, height}}
			col.BudgetY = barsBottom - math.Round(barsHeight*s.Compute.Budget)
		}
		c.Columns = append(c.Columns, col)
	}
	c.Summary = "No epoch of this period has been accounted for yet."
	if claim.FirstEpoch > 0 {
		c.Summary = fmt.Sprintf("At most %s of %s %s is unexplained. The budget is %s, and %s went over it. At most %s is not proved by idle work. A bar is judged by its own samples, so it can be higher.",
			percent(claim.Unexplained), audit.FormatHours(claim.CapacityHours), claim.Unit(), percent(claim.Budget), count(claim.EpochsOverBudget, "epoch"), percent(claim.Unproved))
	}
	return c
}

// timeAtMost formats an upper bound on a number of seconds. It rounds up, so that no gap shows as none.
func timeAtMost(seconds float64) string {
	switch {
	case seconds <= 120:
		return count(int(math.Ceil(seconds)), "second")
	case seconds <= 120*60:
		return count(int(math.Ceil(seconds/60)), "minute")
	}
	return count(int(math.Ceil(seconds/3600)), "hour")
}

// historyCharts is the argument of the template "history".
type historyCharts struct {
	Charts []chart
	Linked bool // each bar links to its epochs in the console
}

// Charts returns the argument of the template "history".
func (o *Overview) Charts() historyCharts {
	return historyCharts{plotHistory(o.History, o.Claims), true}
}
