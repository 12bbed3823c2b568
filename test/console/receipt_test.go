package console

import (
	"bytes"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/chromedp/chromedp"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	legacy "github.com/tapseal/tapseal/internal/oldreceipt/page"
	"github.com/tapseal/tapseal/test/harness"
	"github.com/tapseal/tapseal/test/support/longtest"
)

// A wiretap is a proxy in front of the console, which keeps every request as the office gets it.
type wiretap struct {
	url string

	mu       sync.Mutex
	requests map[string]bool // the method, the address and the body of each
	headers  strings.Builder
}

func newWiretap(t *testing.T, console string) *wiretap {
	tap, proxy := &wiretap{requests: map[string]bool{}}, harness.Retrying(console)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		tap.mu.Lock()
		tap.requests[strings.TrimSpace(fmt.Sprintf("%s %s %s", r.Method, r.RequestURI, body))] = true
		r.Header.Write(&tap.headers)
		tap.mu.Unlock()
		r.Body = io.NopCloser(bytes.NewReader(body))
		proxy.ServeHTTP(w, r)
	}))
	t.Cleanup(server.Close)
	tap.url = server.URL
	return tap
}

// wantOnly checks that the office got nothing but the given requests, all of them, and requests for the page's own files.
func (w *wiretap) wantOnly(t *testing.T, secret string, want ...string) {
	w.mu.Lock()
	defer w.mu.Unlock()
	allowed := []string{"GET /receipt", "GET /api/v1/accord", "GET /favicon.ico"}
	for _, file := range slices.Concat(must(filepath.Glob("../../js/*.js")), must(filepath.Glob("../../internal/office/console/static/*"))) {
		allowed = append(allowed, "GET /"+filepath.Base(filepath.Dir(file))+"/"+filepath.Base(file))
	}
	for _, module := range must(legacy.Files.ReadDir(".")) {
		allowed = append(allowed, "GET /js/legacy/"+module.Name())
	}
	for request := range w.requests {
		if !slices.Contains(allowed, request) && !slices.Contains(want, request) {
			t.Errorf("the office was sent %s", request)
		}
	}
	for _, request := range want {
		if !w.requests[request] {
			t.Errorf("the office was never sent %s", request)
		}
	}
	if strings.Contains(w.headers.String(), secret) {
		t.Error("the user's text was in a header")
	}
}

// paste fills in the page's form, and submits it by keyboard.
func (b *browser) paste(request, response, receipt string) {
	for id, text := range map[string]string{"request": request, "response": response, "receipt": receipt} {
		run(b, chromedp.Evaluate[bool](fmt.Sprintf(`document.getElementById(%q).value = %s, true`, id, quote(text))))
	}
	b.until(`!document.querySelector("#check button").disabled`)
	b.follow("Check")
}

// openFile gives the page a file with the given text.
func (b *browser) openFile(text string) {
	b.until(`!document.getElementById("file").disabled`)
	run(b, chromedp.Evaluate[bool](`{
		const [input, chosen] = [document.getElementById("file"), new DataTransfer()];
		chosen.items.add(new File([`+quote(text)+`], "receipts.jsonl"));
		input.files = chosen.files;
		input.dispatchEvent(new Event("change"));
	}`))
}

// Somebody who has not signed in checks receipts on a telephone, saves the proofs, and reports a receipt that is not on
// record. The office must get no text and no salt (P5).
func TestAUserChecksReceiptsInTheBrowserAndUploadsNoText(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	const secret = "marmalade"
	chromium := findChromium(t)
	c := harness.Start(t, "--vaults=3", "--node-flag=office-0=--token="+token)
	whole := harness.WaitAnswer(t, c.Links[0], harness.Request("<b>"+secret, 20, false))
	streamed := harness.WaitAnswer(t, c.Links[0], harness.Request(secret, 20, true))
	harness.Eventually(t, "both receipts to be sealed", func() bool { return c.Receipts(c.History(whole, streamed))["sealed"] == 2 })
	changed, concealed, forged := whole, whole, must(evidence.ParseReceipt(whole.Receipt))
	changed.Request = bytes.Replace(whole.Request, []byte(secret), []byte("jam"), 1)
	forged.Release.Index += 1 << 40
	c.As("tap-0").Sign(&forged.Release)
	concealed.Receipt = string(forged.Append(nil))

	office, b := newWiretap(t, c.Console), newBrowser(t, chromium)
	b.do(chromedp.EmulateViewport(telephone, 800), chromedp.Navigate(office.url+"/receipt"))
	b.paste(string(whole.Request), string(whole.Response)+"\n", whole.Receipt)
	b.sees("1 of 1 proved", "This browser has verified")
	b.paste(string(changed.Request), string(whole.Response), whole.Receipt)
	b.sees("0 of 1 proved", "not for this request and response")
	b.paste(string(streamed.Request), strings.Replace(string(streamed.Response), "data: [DONE]", ": tapseal-receipt "+streamed.Receipt+"\n\ndata: [DONE]", 1), "")
	b.sees("1 of 1 proved")
	b.paste(string(whole.Request), string(whole.Response), "")
	b.sees("0 of 1 proved", "has no receipt")
	line := strings.TrimSpace(string(must(os.ReadFile(c.History(whole)))))
	b.openFile("[\n  " + line + ",\n  " + line + "\n]\n")
	b.sees("2 of 2 proved")
	b.openFile("\ufeff" + strings.Repeat(line+"\r", 3))
	b.sees("3 of 3 proved")

	// The page's policy lets no script fetch a blob, so the test keeps the one that is offered for saving.
	run(b, chromedp.Evaluate[bool](`{ const create = URL.createObjectURL; URL.createObjectURL = (blob) => create(window.offered = blob); true }`))
	b.openFile(string(must(os.ReadFile(c.History(whole, streamed, changed, concealed)))))
	b.sees("2 of 4 proved", "1. On record", "2. On record", "3. Not valid", "4. Not on record", "Save with the proofs")
	b.sees("does not show which model made the answer", "to a request for nano")
	b.until(`!document.querySelector("#results .good")`)
	b.follow("Report it")
	b.sees("Reported.")
	run(b, chromedp.Evaluate[bool](`document.querySelector("details").open = true`))
	checkReceiptPage(t, b)

	saved := filepath.Join(t.TempDir(), "receipts.jsonl")
	must(0, os.WriteFile(saved, []byte(run(b, chromedp.Evaluate[string](`offered.text()`, chromedp.EvalAwaitPromise))), 0o600))
	result := harness.Run(t, "receipt", "verify", "--json", "--accord", c.As("office-0").Accord().ID().String(), saved)
	if got := fmt.Sprint(harness.Lines[struct{ Status string }](t, result.Stdout)); got != "[{sealed} {sealed} {invalid} {unproven}]" {
		t.Errorf("offline, the saved file gives %+v", result)
	}

	release := func(a harness.Answer) []byte {
		return must(json.Marshal(base64.StdEncoding.EncodeToString(wire.Marshal(&must(evidence.ParseReceipt(a.Receipt)).Release))))
	}
	want := []string{fmt.Sprintf(`POST /api/v1/complaints {"release":%s}`, release(concealed))}
	for _, a := range []harness.Answer{whole, streamed, concealed} {
		want = append(want, fmt.Sprintf(`POST /api/v1/receipts?partial {"releases":[%s],"prove":true}`, release(a)))
	}
	office.wantOnly(t, secret, want...)
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, url := range b.fetched {
		if !strings.HasPrefix(url, office.url+"/") {
			t.Errorf("the page fetched %s", url)
		}
	}
}

// checkReceiptPage checks the layout and the accessibility of the page with its results, which no link leads to.
func checkReceiptPage(t *testing.T, b *browser) {
	layout := string(must(os.ReadFile("testdata/layout.js")))
	for _, fault := range run(b, chromedp.Evaluate[[]string](layout)) {
		t.Errorf("at %d px: %s", telephone, fault)
	}
	t.Run("axe-core", func(t *testing.T) {
		run(b, chromedp.Evaluate[bool](installAxe(t)+"; true"))
		for _, fault := range (&crawler{browser: b, layout: layout}).faults() {
			t.Error(fault)
		}
	})
}
