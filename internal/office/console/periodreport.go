package console

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"html/template"
	"net/url"
	"slices"
	"time"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/office/recount"
	"github.com/tapseal/tapseal/internal/typed"
	"github.com/tapseal/tapseal/standing"
)

// This file makes the report of a period: a page of the console, and the same as one HTML file that needs nothing else.
// The report decides nothing. Its claims and its cautions are those of a [recount.Judgement].

// A printed report lists at most this many epochs. The API has them all.
const listedEpochs = 12

// A PeriodReport is the inspection's account of one period.
type PeriodReport struct {
	Accord wire.Hash `json:"accord"`
	Made   time.Time `json:"made"`
	From   time.Time `json:"from,omitzero"` // as asked for; zero for the inspection's beginning
	To     time.Time `json:"to,omitzero"`   // as asked for; zero for now
	standing.Standing
	Cautions []string        `json:"cautions"` // what a reader might wrongly take the report to cover
	Totals   *Totals         `json:"totals"`
	Summary  Summary         `json:"summary"`
	Findings []*Finding      `json:"findings"`          // newest first
	Failing  Where           `json:"failing"`           // only the links and models that have failures
	Cases    []*Case         `json:"cases"`             // that list any of Findings
	Evidence []EpochEvidence `json:"evidence"`          // one for each epoch, oldest first
	LogRoot  wire.Hash       `json:"log_root,omitzero"` // of the epoch log, up to the period's last epoch

	Terms *wire.Accord `json:"-"` // in force in the last epoch
}

// EpochEvidence identifies one epoch's record, and its evidence bundle.
type EpochEvidence struct {
	Epoch    uint64    `json:"epoch"`
	Ended    time.Time `json:"ended"`
	Root     wire.Hash `json:"root"`
	Bundle   wire.Hash `json:"sha256,omitzero"` // zero until the bundle is final
	Failures uint64    `json:"failed_samples"`
}

// ParsePeriod parses the ends of a period, either of which may be empty and is then zero. Each is a [typed.Date].
// A period that ends with a day or a month includes all of it.
func ParsePeriod(from, to string, now time.Time) (start, end time.Time, err error) {
	start, _, err = parseTime(from)
	if err != nil {
		return start, end, err
	}
	_, end, err = parseTime(to)
	switch {
	case err != nil:
	case start.After(now):
		err = errors.New("the period has not begun yet")
	case to != "" && !end.After(start):
		err = errors.New("the period must end after it begins")
	}
	return start, end, err
}

// parseTime is [typed.Date] for one end of a period, which may be empty.
func parseTime(text string) (start, end time.Time, err error) {
	if text == "" {
		return start, end, nil
	}
	start, end, err = typed.Date(text)
	return within(start), within(end), err
}

// within returns the nearest time that JSON can hold, which is one in the years from 0 to 9999.
func within(t time.Time) time.Time {
	switch {
	case t.Year() > 9999:
		return time.Date(9999, 12, 31, 23, 59, 59, 0, time.UTC)
	case t.Year() < 0:
		return time.Date(0, 1, 1, 0, 0, 0, 0, time.UTC)
	}
	return t
}

// NewPeriodReport puts a judgement into words. That of a dossier is as of when the dossier was made.
func NewPeriodReport(j *recount.Judgement) *PeriodReport {
	made := time.Now()
	if j.Reading.Testified {
		made = j.Reading.Read
	}
	return newSnapshot(j.Accord, j.Reading).periodReport(j, made)
}

// File returns the report as one HTML file.
func (r *PeriodReport) File() ([]byte, error) { return reportFile(parsePages(), r) }

// periodReport is [NewPeriodReport] for a judgement of the snapshot's own reading.
func (s *snapshot) periodReport(j *recount.Judgement, now time.Time) *PeriodReport {
	a, standing := j.Accord, j.Standing
	epochs := standing.Range.Of(s.Epochs)
	r := &PeriodReport{
		Accord: a.ID(), Made: now.UTC(), From: j.From.UTC(), To: j.To.UTC(), Standing: standing, Cautions: j.Sentences(), Terms: a,
		Totals: s.totalsOf(standing.Range), Findings: []*Finding{}, Evidence: []EpochEvidence{},
	}
	for _, e := range epochs {
		r.Evidence = append(r.Evidence, EpochEvidence{e.Epoch, e.Time.UTC(), e.Root, e.Bundle, uint64(e.Failures())})
	}
	if len(epochs) > 0 {
		last := epochs[len(epochs)-1]
		r.LogRoot, r.Terms = last.LogRoot(), a.At(last.Epoch)
	}
	for _, f := range s.findings {
		if f.isIn(standing.Range) {
			r.Findings = append(r.Findings, f)
		}
	}
	r.Failing, r.Cases = s.failing(standing.Range), NewCases(s.casesAbout(r.Findings), now)
	r.Summary = Summarise(r.Terms, standing, append(cautionItems(j), attention(r.Findings)...)...)
	return r
}

// casesAbout returns the cases that list any of some findings, oldest first.
func (s *snapshot) casesAbout(findings []*Finding) []*evidence.Case {
	listing := map[*evidence.Case]bool{}
	for _, f := range findings {
		for _, c := range s.Cases.About(f.ID) {
			listing[c] = true
		}
	}
	return slices.DeleteFunc(slices.Clone(s.Cases.All()), func(c *evidence.Case) bool { return !listing[c] })
}

// Span describes the period in words. It names whole days as people do, by the first and the last.
func (r *PeriodReport) Span() string {
	const long = "2 January 2006"
	wholeDay := func(t time.Time) bool { return t.Equal(t.Truncate(day)) }
	exactly := func(t time.Time) string { return t.Format(long + choose(t.Second() == 0, ", 15:04", ", 15:04:05")) }
	from, to := "From the start of the inspection", exactly(r.Made)
	if !r.From.IsZero() {
		from = choose(wholeDay(r.From), r.From.Format(long), exactly(r.From))
	}
	if !r.To.IsZero() && !r.To.After(r.Made) {
		to = choose(wholeDay(r.To), r.To.Add(-day).Format(long), exactly(r.To))
	}
	return choose(from == to, from, from+" to "+to)
}

// Inspected says in a sentence which epochs and what time the figures are about.
func (r *PeriodReport) Inspected() string {
	c := r.Claims.Coverage
	if c.Through.IsZero() && r.Terms.Loss() != nil {
		return "This accord's record has none of it."
	} else if c.Through.IsZero() {
		return "None of it is known to have been inspected."
	}
	epochs := "no sealed epoch"
	if n := len(r.Evidence); n == 1 {
		epochs = fmt.Sprint("epoch ", r.Evidence[0].Epoch)
	} else if n > 1 {
		epochs = fmt.Sprintf("epochs %d to %d", r.Evidence[0].Epoch, r.Evidence[n-1].Epoch)
	}
	return fmt.Sprintf("Inspected: %s to %s, with %s.", date(c.From), date(c.Through), epochs)
}

// Groups returns the findings, with one entry for each cause.
func (r *PeriodReport) Groups() []Group { return groups(r.Findings) }

// ListedEvidence returns the epochs that the page shows. If there are too many, those are the first, the last, and the earliest
// that have failures.
func (r *PeriodReport) ListedEvidence() []EpochEvidence {
	if len(r.Evidence) <= listedEpochs {
		return r.Evidence
	}
	last := len(r.Evidence) - 1
	listed := []EpochEvidence{r.Evidence[0]}
	for _, e := range r.Evidence[1:last] {
		if e.Failures > 0 && len(listed) < listedEpochs-1 {
			listed = append(listed, e)
		}
	}
	return append(listed, r.Evidence[last])
}

// Query returns the parameters that ask for this report's period again.
func (r *PeriodReport) Query() template.URL {
	values := url.Values{}
	for name, t := range map[string]time.Time{"from": r.From, "to": r.To} {
		if !t.IsZero() {
			values.Set(name, t.Format(time.RFC3339Nano))
		}
	}
	return template.URL(values.Encode())
}

// reportFile renders a report with its style sheets inside it.
func reportFile(pages *template.Template, r any) ([]byte, error) {
	var style []byte
	for _, name := range []string{"console", "report"} {
		sheet, err := files.ReadFile("static/" + name + ".css")
		if err != nil {
			return nil, err
		}
		style = append(style, sheet...)
	}
	var page bytes.Buffer
	err := pages.ExecuteTemplate(&page, "report-file", struct {
		Style  template.CSS
		Report any
	}{template.CSS(style), r})
	return page.Bytes(), err
}

// dates returns the period that q asks for: by its ends, as [ParsePeriod] takes them, or else by the name of a period that
// runs until now. The form sends the time of day apart from the date.
func (q *query) dates() (from, to time.Time, err error) { return q.datesOr("all") }

// datesOr is like dates, with the name of the default period.
func (q *query) datesOr(otherwise string) (from, to time.Time, err error) {
	end := func(name string) string {
		date, clock := q.FormValue(name), q.FormValue(name+"_time")
		return choose(clock == "", date, date+"T"+clock)
	}
	for _, name := range []string{"from", "to"} {
		if q.FormValue(name) == "" && q.FormValue(name+"_time") != "" {
			return from, to, badRequest("A time needs its date too.")
		}
	}
	if end("from") == "" && end("to") == "" {
		_, from, err = q.period(otherwise)
		return from, to, err
	}
	from, to, err = ParsePeriod(end("from"), end("to"), q.now)
	if err != nil {
		err = badRequest(sentence(err.Error()))
	}
	return from, to, err
}

func (q *query) newPeriodReport() (*PeriodReport, error) {
	from, to, err := q.dates()
	if err != nil {
		return nil, err
	}
	return q.snapshot.periodReport(q.judge(q.assessBetween(from, to), from, to), q.now), nil
}

// judge adds the cautions to the snapshot's standing of the period between from and to.
func (q *query) judge(s standing.Standing, from, to time.Time) *recount.Judgement {
	return q.snapshot.Judgement(q.accord, s, from, to, recount.Context{Witnessed: q.console.witnessed()})
}

// assessBetween is like [console.assess], for a period that may have an end.
func (q *query) assessBetween(from, to time.Time) standing.Standing {
	if to.IsZero() && q.FormValue("from") == "" {
		return q.console.assess(q.snapshot, from, q.now)
	}
	return q.snapshot.StandingBetween(q.accord, from, to, cmp.Or(q.console.refusalToDraw(), q.snapshot.Doubt(q.now)))
}

// A ReportPage is the report in the console, under the form that chooses its period.
type ReportPage struct {
	*PeriodReport
	Form    url.Values `json:"-"`
	Problem string     `json:"-"` // with the form's dates, in which case there is no report
}

// Query returns the parameters that ask for the page's period again.
func (p ReportPage) Query() template.URL { return periodQuery(p.Form, p.PeriodReport) }

// periodQuery keeps a period's name, if it was asked for by one. Its start as a date would count as a chosen one.
func periodQuery(form url.Values, r *PeriodReport) template.URL {
	if form.Get("from") == "" && form.Get("to") == "" {
		return Period{Name: cmp.Or(form.Get("period"), "all")}.Query()
	}
	return r.Query()
}

// Report is for the template, which the register shares.
func (p ReportPage) Report() *PeriodReport { return p.PeriodReport }

func (q *query) periodReport() (any, error) {
	r, err := q.newPeriodReport()
	if err != nil {
		return nil, err
	}
	return ReportPage{PeriodReport: r, Form: q.Form}, nil
}

func (q *query) periodReportFile() (any, error) {
	r, err := q.newPeriodReport()
	if err != nil {
		return nil, err
	}
	page, err := reportFile(q.console.pages, r)
	return r.download(page), err
}

func (r *PeriodReport) download(page []byte) file {
	return file{"text/html; charset=utf-8", "tapseal-report-" + r.Made.Format("2006-01-02-150405") + ".html", page}
}
