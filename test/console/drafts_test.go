package console

import (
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

// write types into a field, as a person does.
func (b *browser) write(id, text string) {
	b.t.Helper()
	b.script(`$("#` + id + `").focus(); document.execCommand("insertText", false, ` + quote(text) + `)`)
}

// leave runs statements that lead to another page, and waits for it.
func (b *browser) leave(statements string) {
	b.t.Helper()
	from := run(b, chromedp.Location())
	// Chromium keeps a page in memory for the Back button only until it has first asked for news.
	b.until(`!document.body.dataset.live || performance.getEntriesByType("resource").some(e => e.initiatorType == "fetch")`)
	b.script(statements)
	b.until(`location.href != ` + quote(from))
}

func (b *browser) has(id, text string) {
	b.t.Helper()
	b.until(`document.getElementById(` + quote(id) + `)?.checkVisibility() && document.getElementById(` + quote(id) +
		`).value == ` + quote(text))
}

func (b *browser) ticks() string {
	return run(b, chromedp.Evaluate[string](`[...document.querySelectorAll(":checked")].map(box => box.value).join(" ")`))
}

// cheatingSite starts a site that has mismatches in some epochs.
func cheatingSite(t *testing.T, epochs int, flags ...string) *harness.Cluster {
	c := harness.Start(t, append(flags, "--taps=1", "--vaults=3", "--samples=8", "--deadline=10m", "--policy=probe=1000h",
		"--cheat=other-model")...)
	for range epochs {
		harness.WaitAnswer(t, c.Links[0], harness.Request("Question", 60, false))
		c.WaitClosed(c.Settle().Epoch)
	}
	return c
}

func TestAFormKeepsWhatWasEnteredThroughTheBackButton(t *testing.T) {
	t.Parallel()
	chromium := findChromium(t)
	c := cheatingSite(t, 3)
	b := newBrowser(t, chromium)
	const boxes = `document.querySelectorAll("[name=item]")`
	harness.Eventually(t, "three findings", func() bool {
		b.do(chromedp.Navigate(c.Console + "/cases/new"))
		return run(b, chromedp.Evaluate[int](boxes+`.length`)) >= 3
	})
	var name string
	b.step("a tick stays with its finding", func(t *testing.T) {
		b.script(boxes + `.forEach((box, i) => i == 1 || box.click())`)
		b.write("question-text", "Why?")
		ticked := b.ticks()
		first, _, _ := strings.Cut(run(b, chromedp.Evaluate[string](boxes+`[0].value`)), ":")
		b.leave(`$("nav a[href='/findings']").click()`)
		name = harness.Lines[console.Case](t, c.Must("case", "open", "--author=Bo", "--json", "--finding="+first))[0].Name
		harness.Eventually(t, "the case", func() bool { return fetch[console.CaseList](t, c, "/cases").Total == 1 })
		b.leave(`history.back()`)
		if now := b.ticks(); now != ticked {
			t.Errorf("the tick has moved from %q to %q", ticked, now)
		}
		b.has("question-text", "Why?")
	})
	b.step("a form can be discarded", func(*testing.T) {
		b.script(`$(".discard").click()`)
		b.has("question-text", "")
	})
	b.step("a decision does not flip", func(t *testing.T) {
		b.do(chromedp.Navigate(c.Console + "/cases/" + name))
		b.script(`$("#closure").closest("details").open = true; $("[value=unexplained]").click()`)
		b.write("closure-text", "We do not accept this")
		b.write("closure-author", "Ada")
		b.leave(`$(".items a").click()`)
		as(t, c, "operator", "case", "reply", name, "--cause=hardware-fault")
		b.leave(`history.back()`)
		b.sees("The operator replied")
		b.resubmit("closure")
		if state := fetch[console.Case](t, c, "/cases/%s", name).State; state != evidence.Replied {
			t.Fatalf("the case is %s", state)
		}
		b.sees("is not the one that you saw")
		b.has("closure-text", "We do not accept this")
	})
	b.step("what was saved does not come back", func(t *testing.T) {
		b.script(`$("[value=unexplained]").click()`)
		b.resubmit("closure")
		b.sees("closed the case as unexplained")
		b.write("note-text", "Rang them")
		b.write("note-author", "Ada")
		b.resubmit("note")
		b.sees("Rang them")
		b.until(`document.getElementById("strays").hidden && !location.search && !sessionStorage.length`)
		b.has("note-text", "")
	})
}

func TestTypedTextOutlastsARestartAndAColleaguesClosure(t *testing.T) {
	t.Parallel()
	chromium := findChromium(t)
	c := cheatingSite(t, 1, "--node-flag=office-0=--token="+token)
	name := harness.Lines[console.Case](t, c.Must("case", "open", "--author=Bo", "--json"))[0].Name
	b := newBrowser(t, chromium)
	signIn := func() {
		b.until(`document.activeElement.id == "token"`)
		b.do(chromedp.KeyEvent(token + kb.Enter))
		b.sees("Private notes")
	}
	b.do(chromedp.Navigate(c.Console + "/cases/" + name))
	signIn()
	b.step("a restart", func(*testing.T) {
		b.write("note-text", "Rang them")
		c.Kill("office-0")
		c.Restart("office-0")
		b.sees("Your session has ended")
		b.has("note-text", "Rang them")
		b.script(`$("#signed-out a").click()`)
		signIn()
		b.has("note-text", "Rang them")
	})
	b.step("a form that is sent while the office is down", func(*testing.T) {
		b.write("note-author", "Ada")
		c.Kill("office-0")
		b.leave(`$("#note button").click()`)
		c.Restart("office-0")
		harness.Eventually(t, "the office", func() bool {
			_, err := chromedp.Run(b.ctx, chromedp.Navigate(c.Console+"/cases/"+name))
			return err == nil
		})
		signIn()
		b.has("note-text", "Rang them")
		b.has("note-author", "Ada")
	})
	b.step("a colleague's closure", func(*testing.T) {
		b.script(`$("#closure").closest("details").open = true`)
		b.write("closure-text", "Not credible")
		c.Must("case", "close", name, "--unexplained", "--author=Bo", "--text=No reply")
		b.sees("closed the case as unexplained", "no longer has the form below")
		b.has("closure-text", "Not credible")
		b.until(`document.activeElement.id == "closure-text"`)
	})
	b.step("signing out leaves nothing", func(*testing.T) {
		b.script(`$("footer button").click()`)
		b.until(`document.getElementById("token") && !sessionStorage.length`)
	})
}

func TestADownloadThatFailedIsNotRepeatedForEver(t *testing.T) {
	t.Parallel()
	chromium := findChromium(t)
	c := cheatingSite(t, 1)
	b := newBrowser(t, chromium)
	harness.Eventually(t, "the epoch", func() bool { return len(fetch[console.EpochList](t, c, "/epochs").Epochs) > 0 })
	var answered atomic.Int32
	must(0, chromedp.Listen(b.ctx, func(event any) {
		if e, ok := event.(*network.EventResponseReceived); ok && e.Response.MimeType == "application/zip" {
			answered.Add(1)
		}
	}))
	c.Kill("replica-0", "replica-1")
	b.do(chromedp.Navigate(c.Console + "/downloads/epochs/1"))
	b.sees("This cannot be shown")
	c.Restart("replica-0", "replica-1")
	harness.Eventually(t, "the file", func() bool { return answered.Load() > 0 })
	time.Sleep(5 * time.Second) // two more of the page's refreshes
	if n := answered.Load(); n > 1 {
		t.Fatalf("the file was fetched %d times", n)
	}
	b.sees("The file is ready")
}

func TestAListOfReservesStaysCurrentWhileItHasTheFocus(t *testing.T) {
	t.Parallel()
	chromium := findChromium(t)
	c := harness.Start(t, "--taps=1", "--vaults=3", "--samples=8", "--policy=hold=2")
	c.StartLoad("--rate=100")
	b := newBrowser(t, chromium)
	b.do(chromedp.Navigate(c.Console + "/links/tap-0"))
	b.until(`document.querySelector("button[name=epoch]")`)
	b.script(`window.held = $("button[name=epoch]").value; $("button[name=epoch]").focus()`)
	b.until(`!document.querySelector("button[name=epoch][value='" + held + "']")`)
	if b.focused() != "" {
		t.Error("the focus has moved to another epoch's button")
	}
}
