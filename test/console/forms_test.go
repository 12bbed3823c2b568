package console

import (
	"fmt"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"

	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/office/console"
	"github.com/tapseal/tapseal/test/harness"
)

// script runs some statements in the page, in which $ finds an element.
func (b *browser) script(statements string) {
	b.t.Helper()
	run(b, chromedp.Evaluate[bool](`{ const $ = (s) => document.querySelector(s); `+statements+`; true }`))
}

// submit fills in a form's text and author, sends it, and waits for the next page.
func (b *browser) submit(form, text string) {
	b.t.Helper()
	b.script(fmt.Sprintf(`$("#%[1]s-text").value = %[2]s; $("#%[1]s-author").value = "Ada"`, form, quote(text)))
	b.resubmit(form)
}

func (b *browser) resubmit(form string) {
	b.t.Helper()
	b.script(`window.sent = true; $("#` + form + ` button").click()`)
	b.until(`!window.sent`)
}

// step runs a subtest in the same tab.
func (b *browser) step(name string, test func(*testing.T)) {
	parent := b.t
	defer func() { b.t = parent }()
	parent.Run(name, func(t *testing.T) {
		b.t = t
		test(t)
	})
}

func TestTheFormsRecordWhatTheInspectorMeant(t *testing.T) {
	t.Parallel()
	chromium := findChromium(t)
	c := harness.Start(t, "--taps=1", "--vaults=3", "--samples=8", "--deadline=10m", "--policy=probe=1000h",
		"--cheat=other-model")
	harness.WaitAnswer(t, c.Links[0], harness.Request("Question", 60, false))
	c.WaitClosed(c.Settle().Epoch)
	b := newBrowser(t, chromium)
	b.do(chromedp.Navigate(c.Console))
	b.sees("is not in compliance")

	b.step("each share says what it is of", func(*testing.T) {
		b.sees("of the padded output", "the worse of 1 request in 1, and", "of output that was delivered")
	})
	b.step("wrong dates leave the report's form", func(*testing.T) {
		b.do(chromedp.Navigate(c.Console + "/report?from=2020-02-02&to=2020-01-01"))
		b.sees("must end after it begins", "Make the report")
		b.until(`document.querySelector("[name=from]").value == "2020-02-02"`)
	})
	var name string
	b.step("a question needs a finding and words, and is not asked twice", func(t *testing.T) {
		b.do(chromedp.Navigate(c.Console + "/cases/new"))
		const tick = `for (const box of document.querySelectorAll("[name=item]")) box.click()`
		b.script(tick)
		b.submit("question", "Why?")
		b.sees("Choose at least one finding")
		b.script(tick)
		b.submit("question", "")
		b.sees("Write your question")
		name = harness.Lines[console.Case](t, c.Must("case", "open", "--author=Bo", "--json"))[0].Name
		b.submit("question", "Why?")
		b.sees("has opened a case about some of these")
	})
	b.step("a long note is refused whole", func(*testing.T) {
		b.do(chromedp.Navigate(c.Console + "/cases/" + name))
		b.script(`$("#note-author").value = "Ada"; $("#note-text").focus();
			document.execCommand("insertText", false, "x".repeat(1200))`)
		b.resubmit("note")
		b.sees("at most 1000 characters, and has 1200")
		b.until(`document.getElementById("note-text").value.length == 1200`)
	})
	b.step("a reply moves no tick", func(t *testing.T) {
		b.do(chromedp.Navigate(c.Console + "/cases/" + name))
		b.script(`$("#closure").closest("details").open = true; $("[value=unexplained]").click()`)
		as(t, c, "operator", "case", "reply", name, "--cause=hardware-fault")
		b.sees("The operator replied")
		tick := run(b, chromedp.Evaluate[string](`document.querySelector(":checked")?.value ?? ""`))
		if tick != "unexplained" {
			t.Errorf("the tick is at %q", tick)
		}
	})
	b.step("a closure that met a reply can be finished", func(t *testing.T) {
		b.submit("closure", "Not credible")
		b.sees("is not the one that you saw", "was faulty")
		b.until(`!document.querySelector(":checked")`)
		b.script(`$("[value=unexplained]").click()`)
		b.resubmit("closure")
		if state := fetch[console.Case](t, c, "/cases/%s", name).State; state != evidence.Unexplained {
			t.Errorf("the case is %s", state)
		}
	})
	b.step("a note that is sent again is the same note", func(t *testing.T) {
		const idOf = `document.querySelector("[name=note_id]").value`
		id := run(b, chromedp.Evaluate[string](idOf))
		c.Kill("replica-0", "replica-1")
		b.submit("note", "Rang them")
		b.sees("It is safe to send it again")
		c.Restart("replica-0", "replica-1")
		harness.Eventually(t, "the note to be confirmed", func() bool {
			b.resubmit("note")
			return strings.HasSuffix(run(b, chromedp.Location()), "#notes")
		})
		if notes := fetch[console.NoteList](t, c, "/notes").Notes; len(notes) != 1 || id == "" || notes[0].ID != id {
			t.Errorf("the form %q made the notes %+v", id, notes)
		}
	})
	b.step("a note can be deleted", func(*testing.T) {
		b.script(`$("a[href$=deletion]").click()`)
		b.sees("It cannot be brought back", "Rang them")
		b.script(`$("#deletion-author").value = "Bo"`)
		b.resubmit("deletion")
		b.sees("Deleted the note")
		b.until(`!document.body.innerText.includes("Rang them")`)
	})
}

func TestOpenPagesFollowTheLossAndReturnOfTheMajority(t *testing.T) {
	t.Parallel()
	chromium := findChromium(t)
	c := harness.Start(t, "--taps=1", "--vaults=3", "--samples=8")
	c.Chat(120)
	b := newBrowser(t, chromium)
	b.do(chromedp.Navigate(c.Console + "/report"))
	b.sees("Every sampled answer passed")

	c.Kill("replica-0", "replica-1", "replica-2", "replica-3")
	b.step("the report", func(*testing.T) {
		b.sees("Out of date", "cannot be confirmed")
		b.until(`!document.body.innerText.includes("Every sampled answer passed")`)
	})
	b.step("the checkers", func(*testing.T) {
		b.do(chromedp.Navigate(c.Console + "/technical"))
		b.until(`!document.querySelector("#checkers .good")`)
	})
	b.step("an error", func(*testing.T) {
		b.do(chromedp.Navigate(c.Console + "/epochs/1"))
		b.sees("This cannot be shown")
		c.Restart("replica-0", "replica-1", "replica-2", "replica-3")
		b.sees("of padded output")
	})
}

func TestTheReceiptPageRaisesNoAlarmOverHowThingsWerePasted(t *testing.T) {
	t.Parallel()
	chromium := findChromium(t)
	c := harness.Start(t, "--taps=1", "--vaults=3", "--samples=8")
	a := harness.WaitAnswer(t, c.Links[0], strings.Replace(harness.Request("Hello", 20, false), ",", ",\r\n", 1))
	harness.Eventually(t, "the receipt to be sealed", func() bool { return c.Receipts(c.History(a))["sealed"] == 1 })
	b := newBrowser(t, chromium)
	for _, receipt := range []string{a.Receipt, "Tapseal-Receipt: " + a.Receipt, a.Receipt[:70] + "\n " + a.Receipt[70:]} {
		b.do(chromedp.Navigate(c.Console + "/receipt"))
		b.paste(string(a.Request), string(a.Response), receipt)
		b.sees("1 of 1 proved")
	}
	b.paste(strings.Replace(string(a.Request), "Hello", "Hullo", 1), string(a.Response), a.Receipt)
	b.sees("Not valid")
	b.paste(string(a.Request), string(a.Response), "")
	b.sees("Not checked", "has no receipt")
	b.openFile(string(a.Response))
	b.sees("Not checked", "not a saved exchange")
}
