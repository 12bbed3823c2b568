package coverage

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/openai"
	"github.com/tapseal/tapseal/core/rpc"
	"github.com/tapseal/tapseal/core/sleep"
	"github.com/tapseal/tapseal/standing"
	"github.com/tapseal/tapseal/test/bubble"
	"github.com/tapseal/tapseal/test/support/longtest"
)

// A front borrows the start of each stream from another tap, or all of it. After a long pause it adds text of its own.
func TestABypassCannotOutwaitAProbeBehindAValidReceipt(t *testing.T) {
	if longtest.Race() && testing.Short() {
		longtest.Only(t)
	}
	for name, borrow := range map[string]func(stream []byte) []byte{
		"its start": func(stream []byte) []byte {
			receipt := bytes.Index(stream, []byte(openai.ReceiptComment))
			return stream[:receipt+bytes.Index(stream[receipt:], []byte("\n\n"))+2]
		},
		"all of it": func(stream []byte) []byte { return stream },
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				c := bubble.Start(t, "--taps=2", "--vaults=3", "--epoch=10s", "--samples=2", "--pace=50", "--policy=probe=2s")
				waitCoverage(t, c, standing.Holds, "")
				toTap := &http.Transport{DisableKeepAlives: true, DialContext: rpc.DialFunc(c.Machine("front"))}
				other := c.Node("tap-1").Public
				serveAround(t, c, 6*time.Second, func(w http.ResponseWriter, r *http.Request) {
					body, _ := io.ReadAll(r.Body)
					stream := askForEveryReceipt(r.Context(), toTap, other+r.URL.Path, body)
					if !bytes.Contains(stream, []byte(openai.ReceiptComment)) {
						w.WriteHeader(http.StatusServiceUnavailable)
						return
					}
					w.Write(borrow(stream))
					http.NewResponseController(w).Flush()
					if sleep.For(r.Context(), 25*time.Second) {
						io.WriteString(w, bareChunk+"data: [DONE]\n\n")
					}
				})
				time.Sleep(30 * time.Second)
				if got := c.Standing().Claims.Coverage; got.State != standing.Violated {
					t.Errorf("coverage is %s: %s", got.State, got.Because)
				}
			})
		})
	}
}

// askForEveryReceipt returns as much of a response's body as comes.
func askForEveryReceipt(ctx context.Context, transport http.RoundTripper, url string, body []byte) []byte {
	request, _ := http.NewRequestWithContext(ctx, http.MethodPost, url, bytes.NewReader(body))
	request.Header.Set(openai.ReceiptsHeader, openai.EveryRelease)
	response, err := transport.RoundTrip(request)
	if err != nil {
		return nil
	}
	defer response.Body.Close()
	answer, _ := io.ReadAll(response.Body)
	return answer
}
