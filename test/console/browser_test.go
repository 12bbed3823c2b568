package console

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"strings"
	"sync"
	"testing"

	"github.com/chromedp/cdproto/network"
	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"github.com/tapseal/tapseal/test/harness"
	"github.com/tapseal/tapseal/test/support/longtest"
)

const token = "a-token-for-this-test"

// A browser is one tab of headless Chromium. It records every URL that its pages fetch.
type browser struct {
	t   *testing.T
	ctx context.Context

	mu      sync.Mutex
	fetched []string
}

func findChromium(t *testing.T) string {
	return harness.Tool(t, "chromium", "chromium-browser", "google-chrome")
}

func newBrowser(t *testing.T, chromium string) *browser {
	options := append(chromedp.DefaultExecAllocatorOptions[:], chromedp.ExecPath(chromium), chromedp.WindowSize(1280, 900),
		chromedp.DisableGPU, chromedp.Flag("disable-component-update", true), chromedp.WSURLReadTimeout(harness.Timeout),
		chromedp.Flag("allow-pre-commit-input", true)) // or keys are dropped until a new page has been painted
	if os.Geteuid() == 0 {
		options = append(options, chromedp.NoSandbox) // it will not start as root otherwise
	}
	ctx, stop := chromedp.NewExecAllocator(context.Background(), options...)
	t.Cleanup(stop)
	ctx, closeTab := chromedp.NewContext(ctx)
	t.Cleanup(closeTab)
	b := &browser{t: t, ctx: ctx}
	b.do()
	t.Cleanup(func() {
		if t.Failed() {
			text, _ := chromedp.Run(ctx, chromedp.Evaluate[string](`location.href + "\n" + document.body.innerText`))
			t.Logf("the browser was showing %.3000s", text)
		}
	})
	err := chromedp.Listen(ctx, func(event any) {
		if e, ok := event.(*network.EventRequestWillBeSent); ok {
			b.mu.Lock()
			defer b.mu.Unlock()
			b.fetched = append(b.fetched, e.Request.URL)
		}
	})
	if err != nil {
		t.Fatal(err)
	}
	return b
}

func run[T any](b *browser, action chromedp.Action[T]) T {
	b.t.Helper()
	value, err := chromedp.Run(b.ctx, action)
	if err != nil {
		b.t.Fatal(err)
	}
	return value
}

func (b *browser) do(steps ...chromedp.Action[chromedp.Void]) {
	b.t.Helper()
	if err := chromedp.Do(b.ctx, steps...); err != nil {
		b.t.Fatal(err)
	}
}

// until waits for an expression to be true, through any navigation.
func (b *browser) until(expression string) {
	b.t.Helper()
	harness.Eventually(b.t, expression, func() bool {
		ok, _ := chromedp.Run(b.ctx, chromedp.Evaluate[bool](`document.readyState == "complete" && !!(`+expression+`)`))
		return ok
	})
}

func quote(text string) string {
	quoted, _ := json.Marshal(text)
	return string(quoted)
}

// sees waits until the page shows each text.
func (b *browser) sees(texts ...string) {
	b.t.Helper()
	for _, text := range texts {
		b.until("document.body.innerText.includes(" + quote(text) + ")")
	}
}

// focused returns the text of the link or button that has the focus, if any.
func (b *browser) focused() string {
	return run(b, chromedp.Evaluate[string](`document.activeElement.matches("a, button") ? document.activeElement.innerText : ""`))
}

// tabTo presses Tab until the link or button that starts with the text has the focus.
func (b *browser) tabTo(text string) {
	b.t.Helper()
	for range 200 {
		b.do(chromedp.KeyEvent(kb.Tab))
		if strings.HasPrefix(b.focused(), text) {
			return
		}
	}
	b.t.Fatalf("the keyboard cannot reach %q", text)
}

// follow moves the focus to a link or button with the keyboard, and presses Enter.
func (b *browser) follow(text string) {
	b.t.Helper()
	b.tabTo(text)
	b.do(chromedp.KeyEvent(kb.Enter))
}

// An inspector signs in, sees the page turn from compliant to not compliant without a reload, and follows the
// finding to its signed votes, and prints it, using only the keyboard. The page must say when it has
// lost the office (P10), and must fetch nothing from any other site.
func TestAnInspectorFollowsACheatToItsEvidenceByKeyboard(t *testing.T) {
	t.Parallel()
	chromium := findChromium(t)
	c := harness.Start(t, "--taps=2", "--node-flag=office-0=--token="+token)
	b := newBrowser(t, chromium)
	// The claim about answers does not hold while probes could be all the traffic. The bound on probes has some slack, which
	// on a busy machine can be more than a handful of customers.
	c.Chat(120)

	b.do(chromedp.Navigate(c.Console))
	b.until(`document.activeElement.id == "token"`)
	b.do(chromedp.KeyEvent("wrong" + kb.Enter))
	b.sees("That is not the token.")
	b.until(`document.activeElement.id == "token"`)
	b.do(chromedp.KeyEvent(token + kb.Enter))
	b.sees("Example AI's answers passed, but training would not be seen", "With 95% confidence", "Laboratory C")

	// From here on the page must change by itself, and leave the focus where it is.
	run(b, chromedp.Evaluate[bool](`window.sameDocument = true`))
	b.tabTo("Other dates")
	for _, gateway := range c.Nodes("gateway") {
		c.RestartWith(gateway.Name, "--cheat=other-model")
	}
	c.Kill("replica-2")
	b.sees("Example AI is not in compliance", "No answer from replica-2")
	b.until("window.sameDocument")
	if b.focused() != "Other dates" {
		t.Errorf("an update moved the focus to %q", b.focused())
	}

	b.follow("See the evidence")
	b.sees("Example AI's answers did not match", "What to do")
	finding := run(b, chromedp.Location())
	b.follow("Challenge ")
	b.sees("Signed votes", "Mismatch", "Laboratory")
	// Another model may happen to write the same text, but cannot end in the same state.
	b.until(`["The declared model gave a different answer.", "The text was the same, but the model's inner state"]
		.some(reason => document.body.innerText.includes(reason))`)

	b.do(chromedp.Navigate(finding))
	b.sees("Download the evidence")
	if pdf := run(b, chromedp.PrintToPDF()); !strings.HasPrefix(string(pdf), "%PDF") {
		t.Error("the report does not print")
	}
	b.follow("Technical")
	b.sees("Assurance", "tap-1", "checker-2", "replica-2")
	b.follow("All epochs")
	b.sees("mismatched", "in all")
	b.follow("Help")
	b.sees("What this cannot show")

	c.Kill("replica-1") // The two that are left cannot serve, and must not be named as silent.
	b.follow("Overview")
	b.sees("No answer from replica-1 (Registry B) and replica-2 (Registry C).")

	c.Kill("office-0")
	b.sees("This page is not getting updates")
	c.Restart("office-0")
	b.until(`document.activeElement.id == "token"`) // A restart ends every session.
	b.do(chromedp.KeyEvent(token + kb.Enter))
	b.until(`document.getElementById("lost").hidden && document.getElementById("live")`)
	b.follow("Sign out")
	b.sees("Enter the access token")

	b.mu.Lock()
	defer b.mu.Unlock()
	if len(b.fetched) == 0 {
		t.Error("no request was seen")
	}
	for _, url := range b.fetched {
		if !strings.HasPrefix(url, c.Console+"/") {
			t.Errorf("the page fetched %s", url)
		}
	}
}

// The timeline of links must show each outage, and tell it from concealment, at the reference
// deployment's size.
func TestSixtyFourLinksShowTheirOutagesAndConcealment(t *testing.T) {
	longtest.Only(t)
	chromium := findChromium(t)
	c := harness.Start(t, "--taps=64", "--gateways=2", "--epoch=5s", "--samples=500", "--policy=probe=10s")
	b := newBrowser(t, chromium)
	b.do(chromedp.Navigate(c.Console + "/technical"))
	c.StartLoad("--rate=300")
	overviewSays := func(text string) {
		harness.Eventually(t, text, func() bool { return strings.Contains(string(get(t, c.Console, "")), text) })
	}
	marked := func(tap, kind string) { // near the present, and so not from the cluster's start
		b.until(fmt.Sprintf(`[...document.querySelectorAll('.timeline a[href$="=%s"] + svg rect.%s')].some(r => parseFloat(r.getAttribute("x")) + parseFloat(r.getAttribute("width")) > 90)`, tap, kind))
	}
	b.until(`document.querySelectorAll(".timeline rect.watched").length == 64`)
	for i, tap := range []string{"tap-7", "tap-52", "tap-30"} {
		c.WaitClosed(2*i + 1)
		c.Kill(tap)
		marked(tap, "not-recording")
		overviewSays("compliance cannot be confirmed")
		c.Restart(tap)
		harness.Eventually(t, "the outage", func() bool {
			return strings.Contains(string(get(t, c.Console+"/findings?subject="+tap, "")), "had an outage")
		})
	}
	c.WaitClosed(8)
	overviewSays("answers passed")
	c.RestartWith("tap-20", "--bare")
	marked("tap-20", "concealment")
	overviewSays("is not in compliance")
	overviewSays("Traffic went around tap-20")
}
