package console

import (
	"flag"
	"fmt"
	"maps"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/chromedp/cdproto/page"
	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"github.com/tapseal/tapseal/test/harness"
	"github.com/tapseal/tapseal/test/support/longtest"
)

var gallery = flag.String("gallery", "", "write a picture of every page, at each width, to this folder")

// These are the widths of the window, in CSS pixels.
const telephone, desktop = 390, 1280

// installAxe returns the source of axe-core, the accessibility checker.
func installAxe(t *testing.T) string {
	dir := harness.InstallPackages(t, "testdata")
	return string(must(os.ReadFile(filepath.Join(dir, "node_modules/axe-core/axe.min.js"))))
}

var numbers = regexp.MustCompile(`\d+`)

// A crawler finds the console's pages by following links, and checks one page of each shape.
type crawler struct {
	*browser
	console     string
	axe, layout string         // scripts
	heights     map[string]int // of each shape that was checked, on a telephone
	seen        map[string]bool
}

// crawl checks the pages at the given paths, and all that can be reached from them. An address's shape is its path without
// the numbers. Only the first page of each shape is opened, but a link with other parameters must at least work.
func (c *crawler) crawl(paths ...string) {
	for i := 0; i < len(paths); i++ {
		address := must(url.Parse(paths[i]))
		shape := numbers.ReplaceAllString(address.Path, "N")
		variant := fmt.Sprint(shape, slices.Sorted(maps.Keys(address.Query())))
		if c.seen[variant] {
			continue
		}
		c.seen[variant] = true
		if c.isPage(paths[i]) && c.heights[shape] == 0 {
			paths = append(paths, c.check(paths[i], shape)...)
		}
	}
}

// isPage waits until a link works, and reports whether it leads to a page and not to a download.
func (c *crawler) isPage(path string) (html bool) {
	harness.Eventually(c.t, "the link to "+path+" to work", func() bool {
		request := must(http.NewRequest("GET", c.console+path, nil))
		request.Header.Set("Authorization", "Bearer "+token)
		response := must(http.DefaultClient.Do(request))
		response.Body.Close()
		html = strings.HasPrefix(response.Header.Get("Content-Type"), "text/html") && response.Header.Get("Content-Disposition") == ""
		return response.StatusCode == http.StatusOK
	})
	return html
}

// check opens a page, reports its faults at each width, and returns the paths of its links.
func (c *crawler) check(path, name string) []string {
	c.open(c.console + path)
	run(c.browser, chromedp.Evaluate[bool](c.axe+`; document.querySelectorAll("details").forEach(d => d.open = true); true`))
	for _, width := range []int{desktop, telephone} {
		c.do(chromedp.EmulateViewport(int64(width), 800))
		c.until(fmt.Sprint("innerWidth == ", width))
		for _, fault := range c.faults() {
			c.t.Errorf("%s at %d px: %s", path, width, fault)
		}
		if *gallery != "" {
			file := fmt.Sprintf("%d%s.png", width, strings.ReplaceAll(name, "/", "-"))
			must(0, os.WriteFile(filepath.Join(*gallery, file), run(c.browser, chromedp.FullScreenshot(100)), 0o644))
		}
	}
	c.heights[name] = run(c.browser, chromedp.Evaluate[int](`document.documentElement.scrollHeight`))
	return run(c.browser, chromedp.Evaluate[[]string](`[...document.querySelectorAll("a[href]")]
		.map(a => new URL(a.getAttribute("href"), location)).filter(u => u.origin == location.origin).map(u => u.pathname + u.search)`))
}

// faults returns what is wrong with the open page: its layout, and whatever breaks one of axe-core's default rules or
// WCAG 2.2's on the size of targets.
func (c *crawler) faults() []string {
	const axe = `axe.run({resultTypes: ["violations"], preload: false, rules: {"target-size": {enabled: true}}})
		.then(r => r.violations.map(v => v.id + ": " + v.help + ": " + v.nodes[0].html))`
	return append(run(c.browser, chromedp.Evaluate[[]string](c.layout)), run(c.browser, chromedp.Evaluate[[]string](axe, chromedp.EvalAwaitPromise))...)
}

// Every page must fit a telephone and pass axe-core, and every link must work. The test finds the pages by following
// links, so a new page is covered as soon as another links to it. It checks a desktop's width too.
func TestEveryPageFitsATelephoneAndIsAccessible(t *testing.T) {
	if *gallery == "" {
		longtest.Only(t)
	}
	t.Parallel()
	chromium, axe := findChromium(t), installAxe(t)
	c := startCheating(t)
	for i := range 12 {
		harness.WaitAnswer(t, c.Links[i%2], harness.Request(fmt.Sprint("Question ", i), 40, false))
	}
	amendLater(t, c)
	bad := worstEpoch(c)
	mismatch, dissent := fmt.Sprint("/findings/mismatch/operator/", bad.Epoch), fmt.Sprint("/findings/dissented/checker-2/", bad.Epoch)
	get(t, c.Console+dissent, token)
	harness.Eventually(t, "a note to be saved", func() bool {
		return postNote(http.DefaultClient, c.Console, strings.TrimPrefix(mismatch, "/findings/"), "Asked the operator to explain: https://tickets.office.example/"+strings.Repeat("0", 64))
	})
	name := harness.Lines[struct{ Name string }](t, c.Must("case", "open", "--author=Ada", "--json"))[0].Name
	answerCase(t, c, name)

	b := &crawler{
		browser: newBrowser(t, chromium), console: c.Console, axe: axe, layout: string(must(os.ReadFile("testdata/layout.js"))),
		heights: map[string]int{}, seen: map[string]bool{},
	}
	b.holdStill()
	b.check("/", "/login")
	b.signIn()
	b.check("/no-such-page", "/error")
	b.crawl(fmt.Sprint("/epochs/", bad.Epoch), mismatch, dissent, "/") // these first, since they are the fullest of their shapes

	for _, want := range []string{
		"/findings", "/epochs", "/epochs/N/challenges/N", "/technical", "/accord", "/report", "/receipt", "/guide",
		"/where", "/links/tap-N", "/cases", "/cases/new", "/cases/" + numbers.ReplaceAllString(name, "N"),
	} {
		if b.heights[want] == 0 {
			t.Errorf("no link leads to %s", want)
		}
	}
	for _, shape := range []string{"/epochs/N", "/findings/mismatch/operator/N", "/"} { // Each lists a bounded number of challenges.
		if height := b.heights[shape]; height == 0 || height > 3500 {
			t.Errorf("on a telephone, %s is %d px tall", shape, height)
		}
	}
	t.Log("the pages' heights:", b.heights)

	// A busy machine can put the warnings of a stale page on any of those, so see them once for certain.
	c.Kill("replica-0", "replica-1", "replica-2", "replica-3")
	harness.Eventually(t, "the console to be out of date", func() bool {
		return strings.Contains(string(get(t, c.Console+"/technical", token)), "Out of date")
	})
	b.check("/", "/stale")
	b.check("/technical", "/stale/technical")

	// The checks themselves must be able to fail.
	run(b.browser, chromedp.Evaluate[bool](`document.body.insertAdjacentHTML("beforeend",
		'<img width="500" height="9"><table width="9"><td class="hashes">squeezed</table>'), document.body.lastChild.style.width = "9px", true`))
	faults := strings.Join(b.faults(), "\n")
	for _, want := range []string{"px wide", `"squeezed" is broken`, "image-alt"} {
		if !strings.Contains(faults, want) {
			t.Errorf("a spoilt page's faults lack %q: %s", want, faults)
		}
	}
}

// open loads a page, again and again while the office says that it cannot reach the replicas.
func (b *browser) open(address string) {
	harness.Eventually(b.t, address, func() bool {
		b.do(chromedp.Navigate(address))
		b.until("true")
		return run(b, chromedp.Evaluate[int](`performance.getEntriesByType("navigation")[0].responseStatus`)) != http.StatusServiceUnavailable
	})
}

// holdStill keeps pages from updating themselves, which they do not do in a hidden tab.
func (b *browser) holdStill() {
	script := `Object.defineProperty(document, "hidden", {value: true})`
	must(chromedp.Call(b.ctx, page.AddScriptToEvaluateOnNewDocument, page.AddScriptToEvaluateOnNewDocumentParams{Source: script}))
}

// signIn enters the token on the open page.
func (b *browser) signIn() {
	run(b, chromedp.Evaluate[bool](`document.getElementById("token").focus(), true`))
	b.do(chromedp.KeyEvent(token + kb.Enter))
	b.sees("Sign out")
}
