package deploy

import (
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"github.com/tapseal/tapseal/test/harness"
	"github.com/tapseal/tapseal/test/support/longtest"
)

// curl sends a chat request, which must get a whole answer.
func curl(t *testing.T, link string, stream bool, flags ...string) harness.Answer {
	t.Helper()
	body, saved := harness.Request("Hello from curl", 40, stream), filepath.Join(t.TempDir(), "body")
	written := output(t, exec.Command(harness.Tool(t, "curl"), append(flags, "--silent", "--show-error", "--no-buffer", "--noproxy", "*",
		"--data", body, "--output", saved, "--write-out", "%{http_code} %header{tapseal-receipt}", link+"/v1/chat/completions")...))
	status, receipt, _ := strings.Cut(written, " ")
	answer := harness.ReadAnswer(body, &http.Response{
		StatusCode: must(strconv.Atoi(status)),
		Header:     http.Header{"Tapseal-Receipt": {receipt}},
		Body:       io.NopCloser(strings.NewReader(string(must(os.ReadFile(saved))))),
	})
	if !answer.Whole() {
		t.Fatalf("curl got status %d and %q", answer.Status, answer.Response)
	}
	return answer
}

func TestCurlWorks(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	c := harness.Start(t)
	whole, streamed := curl(t, c.Links[0], false), curl(t, c.Links[0], true)
	c.WantClean()
	c.WantSealed(whole, streamed)
}
