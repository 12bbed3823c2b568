package console

import (
	"flag"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/office/recount"
	"github.com/tapseal/tapseal/standing"
)

var reportsFolder = flag.String("reports", "", "write the reports that the tests make to this folder, to be looked at")

// freshConsole returns a console whose reading of the ledger does not go stale, however slowly the test runs.
func (w *world) freshConsole(t *testing.T) *console {
	c := w.console(t, Options{})
	c.snapshot.Load().Complete = time.Now().Add(day)
	return c
}

// reportFile returns the report that the console offers for download.
func (c *console) reportFile(t *testing.T, query string) string {
	t.Helper()
	w := c.do("GET", apiPrefix+"/report/file?"+query, "")
	if w.Code != http.StatusOK {
		t.Fatalf("status %d: %s", w.Code, w.Body)
	}
	if *reportsFolder != "" {
		if err := os.WriteFile(filepath.Join(*reportsFolder, t.Name()+".html"), w.Body.Bytes(), 0o644); err != nil {
			t.Error(err)
		}
	}
	return w.Body.String()
}

func TestOneFailureOrGapShowsInTheReportOfAYear(t *testing.T) {
	w := newWorld(365 * 24).withAccelerators()
	w.epochs[2000].ByByte = evidence.Verdicts{Challenges: 1500, Match: 1499, Mismatch: 1}
	w.epochs[6000].ByRequest = evidence.Verdicts{Challenges: 1500, Match: 1499, Missed: 1}
	w.find(evidence.TapReturned, "tap-7", 1, 200*day+30*time.Minute)
	for i := range 300 { // these must not push the outage out of the list
		w.epochs[4000+i].Totals.Credit /= 2
	}
	c := w.freshConsole(t)
	r := get[PeriodReport](t, c, "/report")

	if len(r.Findings) != 303 || len(r.Evidence) != 8760 || r.LogRoot != w.epochs[8759].LogRoot() {
		t.Errorf("%d findings, %d epochs and the log's root %s", len(r.Findings), len(r.Evidence), r.LogRoot)
	}

	page := c.reportFile(t, "")
	for text, want := range map[string]int{
		"did not match the declared model</b>": 1, "did not show answers": 1, "tap-7 had an outage": 1, "Found 300 times": 1, "not recording for 10 seconds": 1,
		`data-bundle="1"`: 1, `data-bundle="2001"`: 1, `data-bundle="6001"`: 1, `data-bundle="8760"`: 1, "data-bundle=": 4,
	} {
		if got := strings.Count(page, text); got != want {
			t.Errorf("the report has %s %d times, not %d", text, got, want)
		}
	}
	if len(page) > 200e3 {
		t.Errorf("the report has %d bytes", len(page))
	}
}

func TestWhatWasNotCheckedNeverLooksLikeAPassInAReport(t *testing.T) {
	claims := regexp.MustCompile(`<div class="(\w+)" data-figure="(\w+)\.state"`)
	tones := func(page string) (all []string) {
		for _, claim := range claims.FindAllStringSubmatch(page, -1) {
			all = append(all, claim[2]+" "+claim[1])
		}
		return all
	}
	w := newWorld(10)
	w.epochs[9] = evidence.Summary{Epoch: 10, Root: w.epochs[9].Root, Earlier: w.epochs[9].Earlier, Time: w.epochs[9].Time, Totals: w.epochs[9].Totals}
	page := w.freshConsole(t).reportFile(t, "")
	if got := tones(page); !slices.Equal(got, []string{"answers good", "coverage good", "compute unknown", "channels unknown"}) {
		t.Errorf("the claims look like %q", got)
	}
	for text, want := range map[string]int{
		"but training would not be seen": 1, "This is not a pass": 2, "is still being checked": 1, `class="standing good"`: 0,
	} {
		if got := strings.Count(page, text); got != want {
			t.Errorf("the report has %s %d times, not %d", text, got, want)
		}
	}

	for name, page := range map[string]string{
		"the ledger was never read":   new(world).console(t, Options{}).do("GET", "/report", "").Body.String(),
		"the inspection hadn't begun": w.freshConsole(t).do("GET", "/report?to=2001-01-01", "").Body.String(),
	} {
		if got := tones(page); len(got) != 4 || strings.Contains(page, "good") {
			t.Errorf("%s, and the claims look like %q in\n%s", name, got, page)
		}
	}
}

func TestAReportKeepsToItsDatesAndSaysWhatTheyLeaveOut(t *testing.T) {
	w := newWorld(100)
	w.epochs[49].ByByte = evidence.Verdicts{Challenges: 1500, Match: 1499, Mismatch: 1}
	c := w.freshConsole(t)
	during := func(epoch int) string {
		return w.epochs[epoch-1].Time.Add(-30 * time.Minute).UTC().Format(time.RFC3339)
	}
	form := func(name string, epoch int) string {
		return name + "=" + during(epoch)[:10] + "&" + name + "_time=" + during(epoch)[11:16]
	}
	for query, want := range map[string]struct {
		standing    standing.Compliance
		first, last uint64
		caution     string
	}{
		"from=" + during(10) + "&to=" + during(49): {standing.ComplianceAnswersOnly, 10, 49, "1 finding of a violation"},
		form("from", 10) + "&" + form("to", 50):    {standing.NotCompliant, 10, 50, ""},
		"from=" + during(51):                       {standing.ComplianceAnswersOnly, 51, 100, "not sealed yet"},
		"from=2001-01-01&to=" + during(60):         {standing.NotCompliant, 1, 60, "began only on"},
	} {
		r := get[PeriodReport](t, c, "/report?"+query)
		cautions := strings.Join(r.Cautions, " ")
		if r.Overall != want.standing || r.Evidence[0].Epoch != want.first || r.Claims.Answers.Through != want.last || (len(r.Findings) > 0) != (r.Overall == standing.NotCompliant) ||
			!strings.Contains(cautions, want.caution) || (cautions == "") != (want.caution == "") {
			t.Errorf("%s: %s for epochs %d to %d, with %d findings. %s", query, r.Overall, r.Evidence[0].Epoch, r.Claims.Answers.Through, len(r.Findings), cautions)
		}
		if s := get[standing.Standing](t, c, "/standing?"+query); s.Overall != r.Overall || s.Claims.Answers != r.Claims.Answers {
			t.Errorf("%s: the standing is %+v, and the report's %+v", query, s, r.Standing)
		}
	}
	for _, query := range []string{"from=yesterday", "from_time=10:00", "from=2001-01-02&to=2001-01-01", "from=2999-01-01", "period=year"} {
		if w := c.do("GET", "/report?"+query, ""); w.Code != http.StatusBadRequest {
			t.Errorf("%s has status %d", query, w.Code)
		}
	}
}

func TestAPeriodOfDaysIncludesItsLastDay(t *testing.T) {
	now := time.Date(2027, 6, 1, 12, 0, 0, 0, time.UTC)
	for _, c := range []struct{ from, to, span string }{
		{"2027-03-01", "2027-03-31", "1 March 2027 to 31 March 2027"},
		{"2027-03-01", "2027-03-01", "1 March 2027"},
		{"2027-03-01T09:30", "2027-03-01T12:00:05+02:00", "1 March 2027, 09:30 to 1 March 2027, 10:00:05"},
		{"", "2027-12-31", "From the start of the inspection to 1 June 2027, 12:00"},
	} {
		from, to, err := ParsePeriod(c.from, c.to, now)
		if span := (&PeriodReport{From: from, To: to, Made: now}).Span(); err != nil || span != c.span {
			t.Errorf("%s to %s is %q, %v", c.from, c.to, span, err)
		}
	}
	if _, to, _ := ParsePeriod("", "2027-03-31", now); !to.Equal(time.Date(2027, 4, 1, 0, 0, 0, 0, time.UTC)) {
		t.Errorf("March ends at %v", to)
	}
}

func TestAReportsFileRefersToNothingOutsideItself(t *testing.T) {
	w := newWorld(10).withAccelerators()
	w.find(evidence.Bypassed, "tap-7", 1, time.Hour)
	page := w.freshConsole(t).reportFile(t, "")
	if found := regexp.MustCompile(`(href=|src=|<script|<link|@import|url\([^#]).{0,40}`).FindString(page); found != "" {
		t.Errorf("the file has %s", found)
	}
	if !strings.Contains(page, "Traffic went around tap-7") || !strings.Contains(page, ".report .standing") {
		t.Error("the file lacks its finding or its styles")
	}
}

// While new weights are rolled out, one name has two profiles.
func TestAReportTellsAModelsProfilesApart(t *testing.T) {
	c := newWorld(10).freshConsole(t)
	page, models := c.reportFile(t, ""), c.self.Accord().At(10).Latest().Models
	if len(models) == 0 {
		t.Fatal("no model is declared")
	}
	for _, m := range models {
		if !strings.Contains(page, m.Digest().String()) || !strings.Contains(page, m.Weights.String()) {
			t.Errorf("the report lacks the digest or the weights of %s", m.Name)
		}
	}
}

// A dossier has only the epochs that its period needs, so its count would differ from the console's.
func TestAReportOfPartOfTheRecordDoesNotCountTheViolationsOutsideIt(t *testing.T) {
	w := newWorld(100)
	for _, i := range []int{9, 49} {
		w.epochs[i].ByByte = evidence.Verdicts{Challenges: 1500, Match: 1499, Mismatch: 1}
	}
	c := w.freshConsole(t)
	a, whole, from := c.self.Accord(), c.snapshot.Load().Reading, w.epochs[59].Time
	part := *whole
	part.Range.Skip, part.Epochs, part.Archived = 40, whole.Epochs[40:], max(whole.Archived-40, 0)
	s := whole.StandingBetween(a, from, time.Time{}, "")
	for want, r := range map[string]*PeriodReport{
		"holds 2 findings": NewPeriodReport(part.Judgement(a, s, from, time.Time{}, recount.Context{Searched: true, Outside: whole.Epochs[9:10]})),
		"are not counted":  NewPeriodReport(part.Judgement(a, s, from, time.Time{}, recount.Context{})),
	} {
		if !strings.Contains(r.Cautions[0], want) {
			t.Errorf("the caution is %q, and should have %q", r.Cautions[0], want)
		}
	}
}

func TestOnlyAStartThatWasFixedInAdvanceGivesASureBound(t *testing.T) {
	w := newWorld(100 * 24).withAccelerators()
	ago := func(days int) time.Time { return w.read.UTC().Add(-time.Duration(days) * day) }
	notFirst := ago(10)
	if notFirst.Day() == 1 {
		notFirst = ago(9)
	}
	check := func(query string, sure bool) {
		t.Helper()
		c := w.freshConsole(t)
		claims := get[standing.Standing](t, c, "/standing?"+query).Claims
		if claims.Answers.Unsure == sure || claims.Compute.Unsure == sure || claims.Answers.BadRequests == 0 {
			t.Errorf("%s: the claims are %+v and %+v", query, claims.Answers, claims.Compute.Sureness)
		}
		pages := []string{"/report", apiPrefix + "/report/file", "/where"}
		if strings.HasPrefix(query, "period") {
			pages = append(pages, "/", "/technical")
		}
		for _, path := range pages {
			page := c.do("GET", path+"?"+query, "").Body.String()
			if strings.Contains(page, "no sure bound") == sure || !sure && strings.Contains(page, "95% confidence") {
				t.Errorf("%s?%s is wrong about its bounds, which are sure: %v", path, query, sure)
			}
		}
	}
	check("period=all", true)
	check("from=2001-01-02", true)
	check("from="+ago(40).Format("2006-01"), true)
	check("period=month", true)
	check("period=day", false)
	check("from="+notFirst.Format(time.DateOnly), false)

	// The office has waited until a failure left the window.
	first := get[standing.Standing](t, w.freshConsole(t), "/standing?period=month").Range.First
	failed := &w.epochs[first-2]
	failed.ByByte = evidence.Verdicts{Challenges: 1500, Match: 1499, Mismatch: 1}
	check("period=month", false)
}

func TestAReportsFileIsOfThePeriodThatItsPageShows(t *testing.T) {
	page := newWorld(10).freshConsole(t).do("GET", "/report?period=month", "").Body.String()
	if !strings.Contains(page, `/report/file?period=month"`) {
		t.Error("the file would have a chosen start")
	}
}

func TestTheBannerWritesEveryNumberAlike(t *testing.T) {
	w := newWorld(3)
	w.epochs[1].ByRequest = evidence.Verdicts{Challenges: 1500, Match: 211, Mismatch: 1289}
	if page := w.freshConsole(t).do("GET", "/", "").Body.String(); strings.Contains(page, "1289 ") {
		t.Error("1,289 lacks its comma somewhere")
	}
}
