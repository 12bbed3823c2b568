package clients

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"

	"github.com/tapseal/tapseal/test/harness"
	"github.com/tapseal/tapseal/test/support/longtest"
)

// An exchange is a request's path and body.
type exchange struct{ Path, Body string }

// exchanges has a request of each API, streamed and not.
var exchanges = []exchange{
	{paths["chat"], harness.Request("Hello", 40, false)},
	{paths["chat"], harness.Request("Hello", 40, true)},
	{paths["responses"], `{"model":"nano","input":"Hello"}`},
	{paths["responses"], `{"model":"nano","input":"Hello","stream":true}`},
}

// answer returns what the exchange got, given the response's receipt header and body.
func (x exchange) answer(status int, receipt, body string) harness.Answer {
	return harness.ReadAnswer(x.Body, &http.Response{
		StatusCode: status, Header: http.Header{"Tapseal-Receipt": {receipt}}, Body: io.NopCloser(strings.NewReader(body)),
	})
}

func TestCurlSpeaksHTTP2WithAndWithoutTLS(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	curl := harness.Tool(t, "curl")
	run := func(t *testing.T, c *harness.Cluster, wantVersion string, flags ...string) (answers []harness.Answer) {
		for _, x := range exchanges {
			saved := filepath.Join(t.TempDir(), "body")
			written, err := exec.Command(curl, append(flags, "--silent", "--show-error", "--fail", "--noproxy", "*", "--data", x.Body,
				"--output", saved, "--write-out", "%{http_version} %header{tapseal-receipt}", c.Links[0]+x.Path)...).CombinedOutput()
			version, receipt, _ := strings.Cut(string(written), " ")
			if err != nil || version != wantVersion {
				t.Fatalf("curl %s: %v: %s", flags, err, written)
			}
			body, err := os.ReadFile(saved)
			check(t, err)
			answers = append(answers, x.answer(http.StatusOK, receipt, string(body)))
		}
		return answers
	}
	t.Run("cleartext", func(t *testing.T) {
		t.Parallel()
		c := harness.Start(t)
		answers := run(t, c, "2", "--http2-prior-knowledge")
		answers = append(answers, run(t, c, "1.1", "--http2")...) // an offer to upgrade is passed over
		c.WantClean()
		c.WantSealed(answers...)
	})
	t.Run("TLS", func(t *testing.T) {
		t.Parallel()
		c := harness.Start(t, "--https")
		answers := run(t, c, "2", "--cacert", filepath.Join(c.Dir, "ca.pem"))
		huge := exec.Command(curl, "--silent", "--show-error", "--noproxy", "*", "--insecure", "--data", "@-", c.Links[0]+paths["chat"])
		huge.Stdin = strings.NewReader(strings.Repeat("x", 33<<20))
		if got, err := huge.CombinedOutput(); err != nil || !strings.Contains(string(got), "request_too_large") {
			t.Errorf("a request that is refused during its upload got %s: %v", got, err)
		}
		c.WantClean()
		c.WantSealed(answers...)
	})
}

// page calls a link from another origin, with headers that need a preflight. It leaves the results in a variable.
const page = `<!doctype html><script type="module">
const link = %q, headers = {
	"Authorization": "Bearer any", "Content-Type": "application/json", "Tapseal-Receipts": "every-release", "X-Stainless-Lang": "js",
};
const results = [];
for (const { Path, Body } of %s) {
	try {
		const response = await fetch(link + Path, Body ? { method: "POST", headers, body: Body } : { headers });
		results.push({ Status: response.status, Receipt: response.headers.get("Tapseal-Receipt"), Body: await response.text() });
	} catch (error) {
		results.push({ Body: String(error) });
	}
}
window.results = results;
</script>`

func TestAWebPageReadsAnswersReceiptsAndErrors(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	chromium := harness.Tool(t, "chromium", "chromium-browser", "google-chrome")
	c := harness.Start(t)
	others := []struct {
		exchange
		status int
		inBody string
	}{
		{exchange{"/v1/models", ""}, 200, `"nano"`},
		{exchange{paths["chat"], `{"model":"nano"`}, 400, "invalid_json"},
		{exchange{paths["responses"], `{"model":"undeclared","input":"Hello"}`}, 404, "model_not_found"},
		{exchange{"/v1/moderations", `{}`}, 404, "unknown_url"},
	}
	all := append([]exchange{}, exchanges...)
	for _, other := range others {
		all = append(all, other.exchange)
	}
	list, err := json.Marshal(all)
	check(t, err)
	origin := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { fmt.Fprintf(w, page, c.Links[0], list) }))
	defer origin.Close()

	options := append(chromedp.DefaultExecAllocatorOptions[:], chromedp.ExecPath(chromium),
		chromedp.DisableGPU, chromedp.Flag("disable-component-update", true), chromedp.WSURLReadTimeout(harness.Timeout))
	if os.Geteuid() == 0 {
		options = append(options, chromedp.NoSandbox) // it will not start as root otherwise
	}
	ctx, stop := chromedp.NewExecAllocator(context.Background(), options...)
	defer stop()
	ctx, closeTab := chromedp.NewContext(ctx)
	defer closeTab()
	check(t, chromedp.Do(ctx, chromedp.Navigate(origin.URL)))
	type result struct {
		Status        int
		Receipt, Body string
	}
	var results []result
	harness.Eventually(t, "the page's results", func() bool {
		results, _ = chromedp.Run(ctx, chromedp.Evaluate[[]result](`window.results ?? []`))
		return len(results) > 0
	})

	var answers []harness.Answer
	for i, x := range exchanges {
		if results[i].Status != http.StatusOK {
			t.Fatalf("%s: the page got %+v", x, results[i])
		}
		answers = append(answers, x.answer(http.StatusOK, results[i].Receipt, results[i].Body))
	}
	for i, got := range results[len(exchanges):] {
		if want := others[i]; got.Status != want.status || !strings.Contains(got.Body, want.inBody) {
			t.Errorf("the page got %+v, want %+v", got, want)
		}
	}
	c.WantClean()
	c.WantSealed(answers...)
}
