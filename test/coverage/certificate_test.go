package coverage

import (
	"cmp"
	"crypto/tls"
	"io"
	"net/http"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/rpc"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/site"
	"github.com/tapseal/tapseal/lab/cluster"
	"github.com/tapseal/tapseal/standing"
	"github.com/tapseal/tapseal/test/bubble"
)

// No probe ever has a connection to the tap. A front with another key may be a forger's, even if it relays at first.
func TestABypassBehindAProxyIsProvedJustIfItHasTheTapsKey(t *testing.T) {
	for name, test := range map[string]struct {
		relays, otherKey bool
		want             standing.ClaimState
	}{
		"from the start":    {false, false, standing.Violated},
		"once the tap dies": {true, false, standing.Violated},
		"under another key": {true, true, standing.Unconfirmed},
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				check := func(errs ...error) {
					if err := cmp.Or(errs...); err != nil {
						t.Fatal(err)
					}
				}
				// The network is simulated. Its address is not loopback, where any bypass is proved.
				const front, nodes = "10.0.0.1:9999", "tap-0 gateway-0 vault-0..2 replica-0..3 checker-0..2 office-0"
				dir := t.TempDir()
				hosts := filepath.Join(dir, "hosts")
				check(os.WriteFile(hosts, []byte("10.0.0.1 replayer-0..2 "+nodes), 0o600))
				c := bubble.New(t, "--hosts="+hosts, "--https", "--epoch=10s", "--samples=1", "--policy=probe=1s")
				chain, key := c.Certificate()
				trusted, err := tls.LoadX509KeyPair(chain, key)
				check(err)
				if d := site.Dir(dir); test.otherKey {
					check(cluster.WriteCertificate(d, nil), os.Rename(cluster.CertificateFile(d), chain),
						os.Rename(cluster.CertificateKeyFile(d), key))
				}

				link, err := url.Parse(c.Node("tap-0").Public)
				check(err)
				proxy := httputil.NewSingleHostReverseProxy(link)
				proxy.Transport = &http.Transport{
					DisableKeepAlives: true, DialContext: rpc.DialFunc(c.Machine("front")),
					TLSClientConfig: &tls.Config{InsecureSkipVerify: true},
				}
				var relaying atomic.Bool
				relaying.Store(test.relays)
				server := &http.Server{Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
					if relaying.Load() {
						proxy.ServeHTTP(w, r)
					} else {
						io.WriteString(w, bareAnswer)
					}
				})}
				defer server.Close()
				listener, err := c.Machine("front").Listen(front)
				check(err)
				go server.Serve(tls.NewListener(listener, &tls.Config{Certificates: []tls.Certificate{trusted}}))
				c.Redirect(link.Host, front)
				c.Redirect("tap:1", link.Host)
				link.Host = "tap:1"

				c.Restart(c.Names()...)
				if test.relays {
					waitCoverage(t, c, standing.Holds, "")
					time.Sleep(11 * time.Second)
					c.Kill("tap-0")
					relaying.Store(false)
				}
				bubble.Eventually(t, "a finding", func() bool {
					return slices.ContainsFunc(c.Findings(), func(f *evidence.Finding) bool {
						return f.Kind() == "concealment" || test.otherKey && f.Cause == evidence.BypassUnproven
					})
				})
				if got := c.Standing().Claims.Coverage; got.State != test.want {
					t.Errorf("coverage is %s: %s", got.State, got.Because)
				}
			})
		})
	}
}
