package engines

import (
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/tapseal/tapseal/test/harness"
)

func TestTheGuidesMeterPassesOnAnEventBeforeItEnds(t *testing.T) {
	harness.Tool(t, "nginx")
	if _, err := os.Stat(luaModule); err != nil {
		harness.Tool(t, "libnginx-mod-http-lua")
	}
	const start, end = "data: a: tapseal-usage", " b\n\n: keep-alive\n\ndata: [DONE]\n\n"
	read := make(chan struct{})
	link := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path != "/stream" {
			return
		}
		w.Header().Set("Content-Type", "text/event-stream")
		trickle := func(text string) {
			for _, c := range []byte(text) {
				w.Write([]byte{c})
				w.(http.Flusher).Flush()
				time.Sleep(time.Millisecond)
			}
		}
		trickle(": tapseal-usage 1\n\n" + start)
		select {
		case <-read:
			trickle(strings.Replace(end, "data:", ": tapseal-usage 2\n\ndata:", 1))
		case <-r.Context().Done():
		}
	}))
	defer link.Close()
	config := guideBlock(t, "nginx", 1)
	meter, _ := startNginx(t, config, link.URL)
	response, err := (&http.Client{Timeout: time.Minute}).Get(meter + "/stream")
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	first, _ := io.ReadAll(io.LimitReader(response.Body, int64(len(start))))
	close(read)
	if rest, err := io.ReadAll(response.Body); string(first)+string(rest) != start+end {
		t.Errorf("got %q and %q: %v", first, rest, err)
	}
	if !strings.Contains(config, " send_timeout 1h;") {
		t.Error("nginx would cut a reader that pauses for a minute")
	}
}
