package console

import (
	"encoding/csv"
	"fmt"
	"html"
	"net/http"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/tapseal/tapseal/audit"
)

// export returns the rows of a CSV file, each by its columns' names.
func (c *console) export(t *testing.T, path string) (rows []map[string]string) {
	t.Helper()
	w := c.do("GET", apiPrefix+path, "")
	records, err := csv.NewReader(strings.NewReader(strings.TrimPrefix(w.Body.String(), "\ufeff"))).ReadAll()
	if err != nil || !strings.HasPrefix(w.Header().Get("Content-Type"), "text/csv") || len(records) == 0 {
		t.Fatalf("%s: status %d, %v: %s", path, w.Code, err, w.Body)
	}
	for _, record := range records[1:] {
		row := map[string]string{}
		for i, name := range records[0] {
			row[name] = record[i]
		}
		rows = append(rows, row)
	}
	return rows
}

func TestAListExportsWholeWithItsFilters(t *testing.T) {
	w := newWorld(1200)
	w.epochs[4].ByByte = audit.Verdicts{Challenges: 1500, Match: 1497, Mismatch: 3}
	w.find(audit.TapReturned, "tap-7", 1, 90*time.Minute)
	w.find(audit.TapReturned, "tap-7", 2, 30*time.Minute)
	c := w.freshConsole(t)
	for _, want := range []struct {
		path          string
		rows, row     int
		column, value string
	}{
		{"/epochs?csv=epochs", 1200, 1195, "mismatch", "3"},
		{"/epochs?csv=epochs&to=7", 7, 0, "root", w.epochs[6].Root.String()},
		{"/epochs?csv=epochs&to=7", 7, 0, "bytes", fmt.Sprint(w.epochs[6].Totals.Bytes)},
		{"/epochs?csv=epochs.assurance&to=7", 14, 1, "assurance.confidence", "0.99"},
		{"/findings?csv=findings", 3, 2, "detail", "3 of 3,000 challenges in epoch 5 ended in a mismatch."},
		{"/findings?csv=findings&kind=outage", 2, 0, "id", "tap-returned/tap-7/2"},
		{"/overview?csv=links.gaps", 2, 1, "tap", "tap-7"},
		{"/overview?csv=claims.coverage.links", 64, 7, "unrecorded_seconds", "20"},
		{"/overview?csv=history&period=day", 24, 0, "compute.state", notAccounted},
		{"/overview?csv=not_checked", 2, 1, "not_checked", "channels"},
		{"/report?csv=findings", 3, 0, "sha256", ""},
	} {
		rows := c.export(t, want.path)
		if len(rows) != want.rows {
			t.Errorf("%s has %d rows", want.path, len(rows))
		} else if value, ok := rows[want.row][want.column]; !ok || value != want.value {
			t.Errorf("%s has the row %v", want.path, rows[want.row])
		}
	}
	if empty := c.do("GET", apiPrefix+"/findings?csv=findings&kind=lazy", "").Body.String(); !strings.HasPrefix(empty, "\ufeffid,kind,") {
		t.Errorf("an empty list is %q", empty)
	}
	for _, path := range []string{"", "nothing", "period", "accord.x", "links.tap", "links..", "not_checked.x"} {
		if w := c.do("GET", apiPrefix+"/overview?csv="+path, ""); w.Code != http.StatusBadRequest {
			t.Errorf("csv=%s has status %d", path, w.Code)
		}
	}
}

func TestEveryLinkToAnExportWorks(t *testing.T) {
	w := newWorld(3)
	w.find(audit.TapReturned, "tap-7", 1, time.Hour)
	c := w.freshConsole(t)
	for _, page := range []string{"/", "/findings", "/findings/tap-returned/tap-7/1", "/epochs", "/report?from=2001-01-01"} {
		links := regexp.MustCompile(`href="/api/v1([^"]*csv=[^"]*)"`).FindAllStringSubmatch(c.do("GET", page, "").Body.String(), -1)
		if len(links) == 0 {
			t.Errorf("%s offers no export", page)
		}
		for _, link := range links {
			c.export(t, html.UnescapeString(link[1]))
		}
	}
}

func TestNoCellIsAFormula(t *testing.T) {
	for text, want := range map[string]string{
		"=1+1": "'=1+1", "+1": "'+1", "-2+3": "'-2+3", "@SUM(A1)": "'@SUM(A1)", "＝1": "'＝1", " =1": "' =1", "\t=1": "'\t'=1",
		`a;=1`: `a;'=1`, `a";"=1`: `a";'"=1`, "a\n=1": "a\n'=1", "tap-1, a=b": "tap-1, a=b", "2027-01-05T11:00:00Z": "2027-01-05T11:00:00Z",
	} {
		if got := cell(text); got != want {
			t.Errorf("%q is written as %q", text, got)
		}
	}
	if got := cell(-1.5); got != "-1.5" {
		t.Errorf("a number is written as %q", got)
	}
	w := newWorld(1)
	w.find(audit.Bypassed, `=HYPERLINK("x")`, 1, time.Minute)
	if row := w.freshConsole(t).export(t, "/findings?csv=findings")[0]; row["subject"] != `'=HYPERLINK("x")` {
		t.Errorf("the export has %v", row)
	}
}
