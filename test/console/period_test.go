package console

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"github.com/tapseal/tapseal/test/harness"
)

func (b *browser) href(selector string) string {
	return run(b, chromedp.Evaluate[string](`document.querySelector(`+quote(selector)+`).href`))
}

func TestAnInspectorTakesAPeriodFromALinkToItsEvidence(t *testing.T) {
	t.Parallel()
	chromium := findChromium(t)
	c := harness.Start(t, "--taps=2", "--vaults=3", "--samples=20", "--policy=hold=20",
		"--node-flag=office-0=--token="+token)
	c.StartLoad("--rate=200")
	c.WaitClosed(4)
	b := newBrowser(t, chromium)
	b.step("signing in keeps the period", func(*testing.T) {
		b.do(chromedp.Navigate(c.Console + "/report?from=2001-02-03&from_time=04%3A05"))
		b.until(`document.activeElement.id == "token"`)
		b.do(chromedp.KeyEvent(token + kb.Enter))
		b.until(`document.body.innerText.includes("Inspection report")`)
		if !strings.Contains(run(b, chromedp.Location()), "from_time") {
			b.t.Error("the period is lost")
		}
	})
	b.step("the report has its dossier and its CSV", func(t *testing.T) {
		file := filepath.Join(t.TempDir(), "dossier")
		must(0, os.WriteFile(file, get(t, b.href("a[href^='/downloads/dossier']"), token), 0o600))
		r := harness.Run(t, "verify", "--accord", filepath.Join(c.Dir, "accord.toml"), file)
		if !strings.HasPrefix(r.Stdout, "COMPLETE") || !strings.Contains(r.Stdout, "3 February 2001, 04:05") {
			t.Errorf("verify gives %+v", r)
		}
		if sheet := string(get(t, b.href("a[href^='/where.csv']"), token)); !strings.Contains(sheet, "tap-1") {
			t.Errorf("the CSV is %q", sheet)
		}
	})
	b.step("a time needs a date", func(*testing.T) {
		b.do(chromedp.Navigate(c.Console + "/report?from_time=10:00"))
		b.sees("A time needs its date")
	})
	b.step("a follow-up leads to its own samples", func(t *testing.T) {
		b.do(chromedp.Navigate(c.Console + "/links/tap-1"))
		const link = "#follow-ups td:last-child a"
		b.until(`document.querySelector("button[name=epoch]")`)
		b.script(`$("button[name=epoch]").click()`)
		b.until(`document.querySelector("` + link + `")`)
		address := b.href(link)
		harness.Eventually(t, "the follow-up's samples", func() bool {
			b.do(chromedp.Navigate(c.Console+"/guide"), chromedp.Navigate(address))
			return run(b, chromedp.Evaluate[bool](`!!document.getElementById("challenges")`))
		})
		b.until(`[...document.querySelectorAll("[data-label=Link]")].every(cell => cell.innerText == "tap-1")`)
		b.sees("Follow-up of tap-1")
		if !strings.Contains(b.href("a[href^='?verdict=mismatch']"), "link=tap-1&follows_up=") {
			t.Error("choosing a verdict leaves the follow-up")
		}
	})
	b.step("the technical page fits a telephone", func(t *testing.T) {
		b.do(chromedp.EmulateViewport(telephone, 800), chromedp.Navigate(c.Console+"/technical"))
		b.sees("of what was delivered")
		for _, fault := range run(b, chromedp.Evaluate[[]string](string(must(os.ReadFile("testdata/layout.js"))))) {
			t.Error(fault)
		}
	})
}
