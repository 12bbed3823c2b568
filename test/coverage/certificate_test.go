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
	"strings"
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

// No probe ever has a connection to the tap. A front with a key that the tap does not confirm may be a forger's, even if
// it relays at first. So it convicts nobody, and the link must not pass through it either.
func TestALinkBehindAProxyPassesJustIfABypassThereWouldBeProved(t *testing.T) {
	for name, test := range map[string]struct {
		relays, otherKey, declared, withdrawn bool
		want                                  standing.ClaimState
	}{
		"from the start":             {want: standing.Violated},
		"once the tap dies":          {relays: true, want: standing.Violated},
		"under another key":          {relays: true, otherKey: true, want: standing.Unconfirmed},
		"under a declared key":       {relays: true, otherKey: true, declared: true, want: standing.Violated},
		"declared, from the start":   {otherKey: true, declared: true, want: standing.Violated},
		"stolen, and then withdrawn": {relays: true, otherKey: true, declared: true, withdrawn: true, want: standing.Unconfirmed},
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
				flags := []string{"--hosts=" + hosts, "--https", "--epoch=10s", "--samples=1", "--policy=probe=1s"}
				declared := filepath.Join(dir, "proxies.pem")
				if test.declared {
					flags = append(flags, "--node-flag=tap=--proxy-cert="+declared)
				}
				c := bubble.New(t, flags...)
				chain, key := c.Certificate()
				trusted, err := tls.LoadX509KeyPair(chain, key)
				check(err)
				if d := site.Dir(dir); test.otherKey {
					check(os.Rename(chain, declared), cluster.WriteCertificate(d, []site.Host{{Address: "10.0.0.1"}}),
						os.Rename(cluster.CertificateFile(d), chain), os.Rename(cluster.CertificateKeyFile(d), key))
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
					time.Sleep(35 * time.Second)
					if test.otherKey && !test.declared {
						waitCoverage(t, c, standing.Unconfirmed, "Probes failed")
						if !strings.Contains(c.Log("checker-0"), "--proxy-cert") {
							t.Error("the checker does not say why")
						}
					} else {
						waitCoverage(t, c, standing.Holds, "")
					}
					if test.withdrawn {
						check(os.Remove(declared), os.Link(chain, declared))
						time.Sleep(21 * time.Second)
					}
					c.Kill("tap-0")
					relaying.Store(false)
				}
				bubble.Eventually(t, "a finding", func() bool {
					return slices.ContainsFunc(c.Findings(), func(f *evidence.Finding) bool {
						return f.Kind() == "concealment" || test.want != standing.Violated && f.Cause == evidence.BypassUnproven
					})
				})
				if got := c.Standing().Claims.Coverage; got.State != test.want {
					t.Errorf("coverage is %s: %s", got.State, got.Because)
				}
			})
		})
	}
}

func TestALinkInTheClearDoesNotPass(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		hosts := filepath.Join(t.TempDir(), "hosts")
		const line = "10.0.0.1 tap-0 gateway-0 vault-0..2 replica-0..3 checker-0..2 replayer-0..2 office-0"
		if err := os.WriteFile(hosts, []byte(line), 0o600); err != nil {
			t.Fatal(err)
		}
		c := bubble.Start(t, "--hosts="+hosts, "--epoch=5s", "--samples=1", "--policy=probe=500ms")
		c.WaitSealed(2)
		const want = "The accord has no https address for tap-0, so a bypass could not have been proved."
		if got := c.Standing().Claims.Coverage; got.State != standing.Unconfirmed || got.Because != want {
			t.Errorf("coverage is %s: %s", got.State, got.Because)
		}
	})
}
