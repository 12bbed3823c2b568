package console

import (
	"fmt"
	"net/http"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/chromedp/cdproto/network"
	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/office/console"
	"github.com/tapseal/tapseal/test/harness"
)

// reload presses Reload, and agrees if the browser would send a form again.
func (b *browser) reload() {
	b.t.Helper()
	b.script(`window.old = true`)
	b.do(chromedp.Reload())
	b.until(`!window.old`)
}

// doubleClick clicks twice with the mouse, as fast as a hand does.
func (b *browser) doubleClick(selector string) {
	b.t.Helper()
	at := run(b, chromedp.Evaluate[[2]float64](`{ const e = document.querySelector(`+quote(selector)+`);
		e.scrollIntoView({block: "center"}); const r = e.getClientRects()[0]; [r.x + r.width / 2, r.y + r.height / 2] }`))
	b.do(chromedp.MouseClickXY(at[0], at[1]))
	time.Sleep(100 * time.Millisecond)
	b.do(chromedp.MouseClickXY(at[0], at[1], chromedp.ClickCount(2)))
}

// count returns how many requests the tab has made for a path.
func (b *browser) count(path string) (n int) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, address := range b.fetched {
		if must(url.Parse(address)).Path == path {
			n++
		}
	}
	return n
}

func TestTheConsoleSignsOnlyWhatTheInspectorSees(t *testing.T) {
	t.Parallel()
	chromium := findChromium(t)
	c := cheatingSite(t, 1)
	b := newBrowser(t, chromium)
	var name string
	state := func() evidence.CaseState { return fetch[console.Case](t, c, "/cases/%s", name).State }

	b.step("a restored question counts what it lists", func(t *testing.T) {
		b.do(chromedp.Navigate(c.Console + "/findings"))
		b.do(chromedp.Navigate(c.Console + "/cases/new"))
		b.write("question-text", "Why?")
		const sentence = `document.body.innerText.match(/explain (.*?)\./)[1]`
		was := run(b, chromedp.Evaluate[string](sentence))
		asked := fetch[console.FindingList](t, c, "/findings").Total
		harness.WaitAnswer(t, c.Links[0], harness.Request("Another", 60, false))
		harness.Eventually(t, "another finding", func() bool { return fetch[console.FindingList](t, c, "/findings").Total > asked })
		b.leave(`history.back()`)
		b.leave(`history.forward()`)
		b.has("question-text", "Why?")
		if is := run(b, chromedp.Evaluate[string](sentence)); is != was {
			t.Errorf("the same boxes were %q, and are now %q", was, is)
		}
	})
	b.step("a double click asks once", func(t *testing.T) {
		b.write("question-author", "Ada")
		b.doubleClick("#question button")
		b.sees("The office asked")
		list := fetch[console.CaseList](t, c, "/cases")
		name = list.Cases[0].Name
		if list.Total != 1 || b.count("/cases") != 1 {
			t.Errorf("%d requests opened %d cases", b.count("/cases"), list.Total)
		}
	})
	b.step("a closure that was begun before the reply offers both decisions", func(*testing.T) {
		b.script(`$("#closure").closest("details").open = true`)
		b.write("closure-text", "Accepted.")
		as(t, c, "operator", "case", "reply", name, "--cause=wrong-model")
		b.sees("The operator replied")
		b.until(`document.querySelector("[value=explained]")`)
		b.reload()
		b.until(`document.querySelector("[value=explained]")`)
		b.has("closure-text", "Accepted.")
	})
	fresh := func() {
		b.script(`sessionStorage.clear()`)
		b.do(chromedp.Navigate(c.Console + "/cases/" + name))
		b.script(`$("[value=explained]").click()`)
		b.write("closure-author", "Ada")
	}
	b.step("Reload keeps what was typed after a refusal", func(t *testing.T) {
		fresh()
		b.write("closure-text", strings.Repeat("x", 1200))
		b.resubmit("closure")
		b.sees("at most 1000 characters")
		b.script(`$("[value=unexplained]").click(); $("#closure-text").value = ""`)
		b.write("closure-text", "Short")
		b.reload()
		if ticks := b.ticks(); ticks != "unexplained" {
			t.Fatalf("the tick is at %q", ticks)
		}
		b.has("closure-text", "Short")
	})
	b.step("Reload signs nothing", func(t *testing.T) {
		fresh()
		b.write("closure-text", "Accepted.")
		c.Kill("replica-0", "replica-1")
		b.resubmit("closure")
		b.sees("was not confirmed")
		c.Restart("replica-0", "replica-1")
		c.Settle()
		b.script(`$("[value=unexplained]").click()`)
		b.reload()
		if state() != evidence.Replied || b.ticks() != "unexplained" {
			t.Fatalf("the case is %s, and the tick is at %q", state(), b.ticks())
		}
	})
	b.step("a browser with no scripts has no form to send again", func(t *testing.T) {
		response := must(http.PostForm(c.Console+"/cases/"+name+"/closure", url.Values{"text": {"No decision"}}))
		response.Body.Close()
		if response.StatusCode != http.StatusBadRequest || response.Request.Method != http.MethodGet {
			t.Errorf("the refusal is a %s, in answer to a %s", response.Status, response.Request.Method)
		}
	})
	b.step("Enter closes no case, and a closure needs reasons", func(t *testing.T) {
		fresh()
		sent := b.count("/cases/" + name + "/closure")
		b.do(chromedp.KeyEvent(kb.Enter))
		b.resubmit("closure")
		if n := b.count("/cases/"+name+"/closure") - sent; n != 1 || state() != evidence.Replied {
			t.Fatalf("the form was sent %d times, and the case is %s", n, state())
		}
		b.sees("Write your reasons")
	})
	b.step("a double click closes once, and Back sends nothing", func(t *testing.T) {
		sent := b.count("/cases/" + name + "/closure")
		b.write("closure-text", "Accepted.")
		b.doubleClick("#closure button")
		b.sees("closed the case as explained")
		b.script(`window.old = true; history.back()`)
		b.until(`!window.old`)
		b.reload()
		b.sees("closed the case as explained")
		if n := b.count("/cases/"+name+"/closure") - sent; n != 1 {
			t.Errorf("the form was sent %d times", n)
		}
	})
	b.step("a note is saved once, and deleted once", func(t *testing.T) {
		b.write("note-text", "Rang them")
		b.write("note-author", "Ada")
		b.doubleClick("#note button")
		b.until(`document.querySelector("a[href$=deletion]")`)
		b.reload()
		b.leave(`$("a[href$=deletion]").click()`)
		deletion := must(url.Parse(run(b, chromedp.Location()))).Path
		b.write("deletion-author", "Bo")
		b.doubleClick("#deletion button")
		b.sees("Deleted the note")
		b.reload()
		if notes := fetch[console.NoteList](t, c, "/notes"); notes.Total != 1 || b.count("/notes") != 1 {
			t.Errorf("%d requests, and %d of %s, left %+v", b.count("/notes"), b.count(deletion), deletion, notes)
		}
	})
}

func TestAReportsFormDownloadsAndLinksKeepToOnePeriod(t *testing.T) {
	t.Parallel()
	chromium := findChromium(t)
	c := cheatingSite(t, 1, "--node-flag=office-0=--token="+token)
	b := newBrowser(t, chromium)
	signIn := func() {
		b.until(`document.activeElement.id == "token"`)
		b.do(chromedp.KeyEvent(token + kb.Enter))
		b.sees("Sign out")
	}
	b.step("signing in for a download leads to a page", func(*testing.T) {
		b.do(chromedp.Navigate(c.Console + "/where.csv?by=link"))
		signIn()
	})
	b.step("Back", func(t *testing.T) {
		b.do(chromedp.Navigate(c.Console + "/report?from=2020-01-01&to=2090-01-01"))
		b.script(`$("[name=to]").value = "2091-01-01"; $("[name=to]").dispatchEvent(new Event("input", {bubbles: true}))`)
		b.sees("The report below still has the earlier dates")
		b.script(`$(".chooser button").click()`)
		b.until(`location.search.includes("2091")`)
		b.script(`history.back()`)
		b.until(`location.search.includes("2090") && document.querySelector("[name=to]").value == "2090-01-01"`)
		b.until(`!document.body.innerText.includes("earlier dates")`)
	})
	b.step("a double click downloads one dossier", func(t *testing.T) {
		b.do(chromedp.Navigate(c.Console + "/report"))
		var files atomic.Int32
		must(0, chromedp.Listen(b.ctx, func(event any) {
			if e, ok := event.(*network.EventResponseReceived); ok && e.Response.MimeType == "application/octet-stream" {
				files.Add(1)
			}
		}))
		b.doubleClick("a[href*=dossier]")
		harness.Eventually(t, "the dossier", func() bool { return files.Load() > 0 })
		if n := b.count("/downloads/dossier"); n != 1 {
			t.Errorf("it was asked for %d times", n)
		}
		b.sees("Inspection report")
	})
	b.step("a download after the session has ended", func(*testing.T) {
		b.script(`$("[name=from]").value = "2020-01-01"`)
		c.Kill("office-0")
		c.Restart("office-0")
		b.sees("Your session has ended")
		b.script(`$("a[href*='report/file']").click()`)
		signIn()
		b.sees("Make the report")
	})
	b.step("a link's page", func(*testing.T) {
		b.do(chromedp.Navigate(c.Console + "/where?period=hour"))
		b.until(`document.querySelector("[data-place=tap-0] a")`)
		b.leave(`$("[data-place=tap-0] a").click()`)
		b.until(`document.querySelector(".choices [aria-current]").innerText == "Last hour"`)
	})
	b.step("the legend's calm marks differ in shape", func(*testing.T) {
		b.until(`["watched", "unreported"].map(kind => document.querySelector(".legend ." + kind).getBBox().height).reduce((x, y) => x >= 3 * y)`)
	})
}

func TestAFollowUpCanBeSentAgainAndItsVerdictsFound(t *testing.T) {
	t.Parallel()
	chromium := findChromium(t)
	c := harness.Start(t, "--taps=1", "--vaults=3", "--samples=8", "--policy=hold=1000", "--epoch=2s") // so that no reserve expires
	c.StartLoad("--rate=100")
	b := newBrowser(t, chromium)
	b.do(chromedp.Navigate(c.Console + "/links/tap-0"))
	b.until(`document.getElementById("order-all")`)
	epoch := run(b, chromedp.Evaluate[int](`Number([...document.querySelectorAll("button[name=epoch]")].pop().value)`)) // the oldest
	b.step("a failure", func(*testing.T) {
		b.script(`window.order = $("#order")`) // The page drops its form while the replicas are down.
		c.Kill("replica-0", "replica-1")
		b.script(`document.body.append(order); order.submit()`)
		b.sees("was not confirmed", "Send it again")
		c.Restart("replica-0", "replica-1")
		c.WaitClosed(max(epoch, c.Settle().Epoch))
		b.resubmit("follow-up") // It may be too early for the newest epochs, which are sealed before they are drawn.
	})
	b.step("the reserve is opened, and leads to its verdicts", func(t *testing.T) {
		b.do(chromedp.Navigate(c.Console + "/links/tap-0"))
		b.until(fmt.Sprintf(`document.querySelector("a[href*='follows_up=%d#']")`, epoch))
	})
}

func TestAReceiptsResultGoesWhenItsTextIsChanged(t *testing.T) {
	t.Parallel()
	chromium := findChromium(t)
	c := harness.Start(t, "--taps=1", "--vaults=3", "--samples=8")
	a := harness.WaitAnswer(t, c.Links[0], harness.Request("Hello", 20, false))
	harness.Eventually(t, "the receipt to be sealed", func() bool { return c.Receipts(c.History(a))["sealed"] == 1 })
	b := newBrowser(t, chromium)
	b.do(chromedp.Navigate(c.Console + "/receipt"))
	b.paste(string(a.Request), string(a.Response), a.Receipt)
	b.sees("1 of 1 proved", "On record")
	b.write("response", "not ")
	b.until(`!document.body.innerText.includes("On record")`)
}
