package coverage

import (
	"bytes"
	"io"
	"net/http"
	"net/http/httputil"
	"strings"
	"sync"
	"testing"

	"github.com/tapseal/tapseal/core/rpc"
	"github.com/tapseal/tapseal/standing"
	"github.com/tapseal/tapseal/test/bubble"
	"github.com/tapseal/tapseal/test/support/longtest"
)

// A front passes to the tap whatever it takes for a probe, and answers the rest itself.
func TestAFrontCannotPickOutProbes(t *testing.T) {
	if longtest.Race() && testing.Short() {
		longtest.Only(t)
	}
	var connections sync.Map
	for name, isCustomer := range map[string]func(r *http.Request, body []byte) bool{
		"by their fields":    func(_ *http.Request, body []byte) bool { return bytes.Contains(body, []byte("temperature")) },
		"by their headers":   func(r *http.Request, _ []byte) bool { return r.Header.Get("X-Stainless-Lang") != "" },
		"by their handshake": func(r *http.Request, _ []byte) bool { return r.TLS.NegotiatedProtocol != "h2" },
		"by their new connections": func(r *http.Request, _ []byte) bool {
			name, _ := r.TLS.ExportKeyingMaterial("name", nil, 16)
			_, old := connections.LoadOrStore(string(name), nil)
			return old
		},
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				c := bubble.Start(t, "--https", "--vaults=3", "--epoch=5s", "--samples=2", "--policy=probe=100ms")
				toTap := &httputil.ReverseProxy{
					Transport: &http.Transport{DisableKeepAlives: true, DialContext: rpc.DialFunc(c.Machine("front"))},
					Rewrite:   func(r *httputil.ProxyRequest) { r.Out.URL.Scheme, r.Out.URL.Host = "https", behindFront },
				}
				c.Redirect(behindFront, strings.TrimPrefix(c.Node("tap-0").Public, "https://"))
				putInFront(t, c, func(w http.ResponseWriter, r *http.Request) {
					body, _ := io.ReadAll(r.Body)
					r.Body = io.NopCloser(bytes.NewReader(body))
					if isCustomer(r, body) {
						io.WriteString(w, bareAnswer)
					} else {
						toTap.ServeHTTP(w, r)
					}
				})
				waitCoverage(t, c, standing.Violated, "")
			})
		})
	}
}
