package console

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/internal/office/cases"
	"github.com/tapseal/tapseal/standing"
)

// This file shows where the failures are: [standing.Breakdown] as pages, as JSON and as CSV.

// These are how many steps a trend has, unless the query says otherwise, and the most that it may ask for.
const trendSteps, MostSteps = 24, 1000

// Where is a period's samples, by link, model and profile.
type Where struct {
	Links    []*standing.Place `json:"links"`
	Models   []*standing.Place `json:"models"`
	Profiles []*standing.Place `json:"profiles,omitzero"` // nil in the report and the overview
	Period   Period            `json:"-"`
	standing.Sureness
}

func (s *snapshot) where(p standing.Period, steps int) Where {
	epochs := p.Of(s.Epochs)
	return Where{
		Links:  standing.Breakdown(epochs, standing.ByLink, steps),
		Models: standing.Breakdown(epochs, standing.ByModel, steps),
	}
}

// failing returns only the places that have failures, with a trend of one step.
func (s *snapshot) failing(p standing.Period) Where {
	if t := total(p.Of(s.Epochs)...); t.Mismatch+t.Unanswered() == 0 {
		return Where{Links: []*standing.Place{}, Models: []*standing.Place{}}
	}
	w, clean := s.where(p, 1), func(p *standing.Place) bool { return p.Failed() == 0 }
	return Where{Links: slices.DeleteFunc(w.Links, clean), Models: slices.DeleteFunc(w.Models, clean)}
}

func (q *query) newWhere() (Where, error) {
	from, to, err := q.datesOr("month")
	if err != nil {
		return Where{}, err
	}
	steps := q.number("steps", trendSteps)
	if steps < 1 || steps > MostSteps {
		return Where{}, badRequest(fmt.Sprintf("steps must be from 1 to %d.", MostSteps))
	}
	judged := q.assessBetween(from, to)
	if q.snapshot.Complete.IsZero() || judged.UnreadThrough > 0 { // A CSV file could not say that it is incomplete.
		return Where{}, errUnread
	}
	w := q.snapshot.where(judged.Range, int(steps))
	w.Profiles = standing.LabelProfiles(q.accord, standing.Breakdown(judged.Range.Of(q.snapshot.Epochs), standing.ByProfile, int(steps)))
	w.Sureness = judged.Claims.Answers.Sureness
	w.Period = Period{From: cmp.Or(judged.Claims.Coverage.From, q.now), To: to}
	if q.FormValue("from") == "" && to.IsZero() {
		w.Period.Name = cmp.Or(q.FormValue("period"), "month")
	}
	return w, nil
}

func (q *query) where() (any, error) { return q.newWhere() }

func (q *query) whereSheet() (any, error) {
	w, err := q.newWhere()
	by, trend := standing.Dimension(cmp.Or(q.FormValue("by"), "link")), q.FormValue("steps") != ""
	places, ok := w.Dimensions()[by]
	if !ok && by != standing.ByProfile { // With an error, w has no profiles.
		return nil, badRequest("by must be link, model or profile.")
	}
	return sheetFile(string(by)+choose(trend, "-trends.csv", "-totals.csv"), PlacesSheet(by, places, trend)), err
}

// PlacesSheet returns a CSV file with a row for each place, or for each step of each place's trend.
func PlacesSheet(by standing.Dimension, places []*standing.Place, trend bool) []byte {
	rows := [][]any{{
		by, "first_epoch", "through_epoch", "ended", "requests", "checked", "failed", "rate",
		"follow_up_checked", "follow_up_failed", "follow_up_rate", "not_replayable", "pending",
	}}
	if !trend {
		rows[0] = append(rows[0], "bad_requests_about", "bad_requests_at_least")
	}
	for _, p := range places {
		row := func(s standing.Step) []any {
			return []any{
				p.Name, s.First, s.Last, s.Ended, code(choose(by == standing.ByLink, fmt.Sprint(s.Requests), "")),
				s.Routine.Checked, s.Routine.Failed, s.Routine.Rate,
				s.FollowUp.Checked, s.FollowUp.Failed, s.FollowUp.Rate, s.Unreplayed, s.Pending,
			}
		}
		if !trend {
			rows = append(rows, append(row(p.Step), p.About, p.AtLeast))
			continue
		}
		for _, step := range p.Trend {
			rows = append(rows, row(step))
		}
	}
	return sheet(rows)
}

// FormatRate gives failures with their denominator, such as "12 of 254 (4.7%)".
func FormatRate(r standing.Rate) string {
	if r.Checked == 0 {
		return "none checked"
	}
	share := choose(r.Failed > 0, " ("+roundedPercent(r.Rate, math.Round)+")", "")
	return number(r.Failed) + " of " + number(r.Checked) + share
}

// A bar is one step of a trend, as it is drawn. All but Title are in percent of the chart.
type bar struct {
	X, Width, Y, Height float64
	Class, Title        string
}

// plotTrend draws each step's share of failed samples, up to the highest among some places. The least failure is still
// taller than a step that has none.
func plotTrend(p *standing.Place, among []*standing.Place) (bars []bar) {
	share := func(s standing.Step) float64 {
		return float64(s.Failed()) / float64(max(s.Routine.Checked+s.FollowUp.Checked, 1))
	}
	var highest float64
	for _, other := range among {
		for i := 0; other.Failed() > 0 && i < len(other.Trend); i++ {
			highest = max(highest, share(other.Trend[i]))
		}
	}
	width := 100 / float64(len(p.Trend))
	for i, s := range p.Trend {
		b := bar{X: float64(i) * width, Width: 0.85 * width, Height: 6, Class: "unreported"}
		checked := s.Routine.Checked + s.FollowUp.Checked
		if s.Failed() > 0 {
			b.Class, b.Height = "failed", 40+60*share(s)/highest
		} else if checked > 0 {
			b.Class, b.Height = "watched", 24
		}
		b.Y, b.Title = 100-b.Height, fmt.Sprintf("To %s: %d of %d failed", date(s.Ended), s.Failed(), checked)
		bars = append(bars, b)
	}
	return bars
}

// A LinkDetail is the page of one link.
type LinkDetail struct {
	Tap     string
	Period  Period
	Places  []*standing.Place // the link's, unless it had no traffic
	Unasked string            // as in [CaseList]
	FollowUps
	standing.Sureness
}

func (q *query) link() (any, error) {
	d := LinkDetail{Tap: q.PathValue("tap")}
	if !slices.Contains(q.accord.Directory().NamesSince(wire.Tap, 0), d.Tap) {
		return nil, notFound("There is no such link.")
	}
	w, err := q.newWhere()
	d.Period, d.Places = w.Period, slices.DeleteFunc(w.Links, func(p *standing.Place) bool { return p.Name != d.Tap })
	d.Sureness = w.Sureness
	d.Unasked = DescribeItems(cases.Selection{Link: d.Tap}.Unasked(q.accord, q.snapshot.Reading, standing.Period{}))
	d.FollowUps, _ = q.followUps(d.Tap) // The page says why it has none.
	return d, err
}

// A placeTable is what the template "places" is given.
type placeTable struct {
	By          standing.Dimension
	Places      []*standing.Place
	More        int    // how many are left out
	Trend, Live bool   // Live is false in a report, which cannot lead to other pages
	Period      Period // for those pages
}

// mostFailing is how many places are listed where there are no trends: on the first page, and in the report.
const mostFailing = 5

func newPlaceTable(by standing.Dimension, places []*standing.Place, live bool) placeTable {
	return placeTable{By: by, Places: places, Live: live, Trend: true}
}

// In returns the table with the period that it is of.
func (t placeTable) In(p Period) placeTable {
	t.Period = p
	return t
}

// Worst returns the table with only its first rows, and no trends.
func (t placeTable) Worst() placeTable {
	t.More, t.Trend = max(len(t.Places)-mostFailing, 0), false
	t.Places = t.Places[:len(t.Places)-t.More]
	return t
}

// Dimensions returns the lists, by what divides them.
func (w Where) Dimensions() map[standing.Dimension][]*standing.Place {
	lists := map[standing.Dimension][]*standing.Place{standing.ByLink: w.Links, standing.ByModel: w.Models}
	if w.Profiles != nil {
		lists[standing.ByProfile] = w.Profiles
	}
	return lists
}
