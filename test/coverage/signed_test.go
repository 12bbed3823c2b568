package coverage

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"net/http"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/openai"
	"github.com/tapseal/tapseal/core/rpc"
	"github.com/tapseal/tapseal/core/sleep"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/standing"
	"github.com/tapseal/tapseal/test/bubble"
	"github.com/tapseal/tapseal/test/support/longtest"
)

// overBoth runs a test on links in the clear, where each release has a receipt, and on links that their taps sign.
func overBoth(t *testing.T, test func(t *testing.T, https string)) {
	for _, https := range []string{"--https=false", "--https=true"} {
		t.Run(https[2:], func(t *testing.T) { bubble.Test(t, func(t *testing.T) { test(t, https) }) })
	}
}

// putInFront has a handler answer in place of tap-0, which keeps running. It has the link's certificate, if need be.
func putInFront(t *testing.T, c *bubble.Cluster, respond http.HandlerFunc) {
	const front = "127.0.0.1:9999"
	listener, err := c.Machine("front").Listen(front)
	if err != nil {
		t.Fatal(err)
	}
	server := &http.Server{Handler: respond}
	t.Cleanup(func() { server.Close() })
	link, https := strings.CutPrefix(c.Node("tap-0").Public, "https://")
	if chain, key := c.Certificate(); https {
		go server.ServeTLS(listener, chain, key)
	} else {
		go server.Serve(listener)
	}
	c.Redirect(link, front)
}

// A front shows a fresh statement of a true tap, and then breaks off as a tap that is killed would.
func TestTheCertificatesKeyDoesNotMakeAFrontATap(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, "--https", "--taps=2", "--vaults=3", "--epoch=5s", "--samples=2", "--policy=probe=250ms")
		waitCoverage(t, c, standing.Holds, "")
		toTap := &http.Transport{DisableKeepAlives: true, DialContext: rpc.DialFunc(c.Machine("front"))}
		putInFront(t, c, func(w http.ResponseWriter, r *http.Request) {
			health, _ := http.NewRequestWithContext(r.Context(), http.MethodGet, c.Node("tap-1").Public+"/health", nil)
			response, err := toTap.RoundTrip(health)
			if err != nil {
				return
			}
			response.Body.Close()
			if response.Header.Get(openai.ConnectionHeader) == "" {
				t.Error("the tap has not signed its connection")
			}
			w.Header().Set(openai.ConnectionHeader, response.Header.Get(openai.ConnectionHeader))
			if body, _ := io.ReadAll(r.Body); bytes.Contains(body, []byte(`"stream":true`)) {
				io.WriteString(w, `data: {"id":"chatcmpl-`)
				http.NewResponseController(w).Flush()
			}
			panic(http.ErrAbortHandler)
		})
		waitCoverage(t, c, standing.Unconfirmed, "kept breaking off")
	})
}

// The tap's key signs its connections and its refusals, but its operator lets it take next to nothing.
func TestATapThatOnlyRefusesProvesNoCoverage(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, "--https", "--vaults=3", "--epoch=5s", "--samples=2", "--policy=probe=250ms",
			"--policy=gap_budget=5s")
		waitCoverage(t, c, standing.Holds, "")
		c.RestartWith("tap-0", "--max-rate=0.001")
		defer c.StartLoad(bubble.Load{Rate: 20})()
		waitCoverage(t, c, standing.Unconfirmed, "fewer than two checkers got a receipt")
	})
}

// A front refuses every first try as a link at its quota does, and serves those that libraries mark as retries.
func TestABypassCannotServeOnlyRetries(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, "--vaults=3", "--epoch=5s", "--samples=2", "--policy=probe=250ms")
		putInFront(t, c, func(w http.ResponseWriter, r *http.Request) {
			if r.Header.Get("X-Stainless-Retry-Count") == "2" {
				io.WriteString(w, bareAnswer)
			} else {
				w.WriteHeader(http.StatusTooManyRequests)
			}
		})
		waitCoverage(t, c, standing.Violated, "")
	})
}

// The tap goes on serving a client whose connection is older than the front, and refuses nobody.
func TestRefusalsThatTheTapDoesNotBearOutAreFailures(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, "--vaults=3", "--epoch=5s", "--samples=2", "--policy=probe=250ms")
		c.WaitAnswer("tap-0", bubble.Request("Hello", 5, false))
		putInFront(t, c, func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusTooManyRequests) })
		for range 50 {
			c.WaitAnswer("tap-0", bubble.Request("Hello", 5, false))
			time.Sleep(200 * time.Millisecond)
		}
		waitCoverage(t, c, standing.Unconfirmed, "Probes failed")
	})
}

// A front refuses every probe, while the operator floods its tap, so that the tap's heads bear the refusals out.
func TestAFloodedTapProvesNoCoverageWhileNoProbeIsAnswered(t *testing.T) {
	longtest.Only(t) // package checker tests the rule
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, "--vaults=3", "--epoch=5s", "--samples=2", "--policy=probe=150ms",
			"--policy=gap_budget=15s")
		c.RestartWith("tap-0", "--max-rate=10")
		waitCoverage(t, c, standing.Holds, "")
		ctx, stop := context.WithCancel(t.Context())
		defer stop()
		c.Redirect(behindFront, strings.TrimPrefix(c.Node("tap-0").Public, "http://"))
		go func() {
			for sleep.For(ctx, 4*time.Millisecond) {
				c.Post("http://"+behindFront, bubble.Request("Hello", 1, false))
			}
		}()
		time.Sleep(time.Second)
		putInFront(t, c, func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusTooManyRequests) })
		time.Sleep(30 * time.Second)
		waitCoverage(t, c, standing.Unconfirmed, "fewer than two checkers got a receipt")
	})
}

// The operator floods its tap, whose totals then bear out any refusal. A front refuses four probes in five.
func TestOnlyADeclaredProxysRefusalsAreExcusedByATapsTotals(t *testing.T) {
	for name, declared := range map[string]bool{"declared": true, "with the tap's own key": false} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				c := bubble.Start(t, "--https", "--vaults=3", "--epoch=30s", "--samples=2", "--policy=probe=500ms",
					"--policy=gap_budget=15s")
				flags := []string{"--max-rate=4"}
				if chain, _ := c.Certificate(); declared {
					flags = append(flags, "--proxy-cert="+chain)
				}
				c.RestartWith("tap-0", flags...)
				waitCoverage(t, c, standing.Holds, "")
				c.Redirect(behindFront, strings.TrimPrefix(c.Node("tap-0").Public, "https://"))
				proxy := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "https", Host: behindFront})
				proxy.Transport = &http.Transport{DisableKeepAlives: true, DialContext: rpc.DialFunc(c.Machine("front"))}
				var probes atomic.Int64
				putInFront(t, c, func(w http.ResponseWriter, r *http.Request) {
					if probes.Add(1)%5 == 0 {
						proxy.ServeHTTP(w, r)
						return
					}
					for range 20 {
						c.Post("https://"+behindFront, bubble.Request("Hello", 1, false))
					}
					w.WriteHeader(http.StatusTooManyRequests)
				})
				c.Restart("checker") // which drops their connections to the tap
				time.Sleep(40 * time.Second)
				if got := c.Standing().Claims.Coverage; strings.Contains(got.Because, "Probes failed") == declared {
					t.Errorf("coverage is %s: %s", got.State, got.Because)
				}
			})
		})
	}
}

// A long probe needs only one refusal in the tap's totals. Here the tap has none, and the proxy keeps long prompts from it.
func TestADeclaredProxyCannotRefuseLongProbesWhileItsTapRefusesNothing(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		line := func(prompt string) string { return `{"body":` + bubble.Request(prompt, 1, false) + "}\n" }
		templates := filepath.Join(t.TempDir(), "probes")
		if err := os.WriteFile(templates, []byte(line("Hello")+strings.Repeat(line(strings.Repeat("a", 80<<10)), 3)), 0o600); err != nil {
			t.Fatal(err)
		}
		c := bubble.Start(t, "--https", "--vaults=3", "--epoch=10s", "--samples=2", "--policy=probe=500ms",
			"--policy=gap_budget=5s", "--node-flag=checker=--probes="+templates)
		chain, _ := c.Certificate()
		c.RestartWith("tap-0", "--proxy-cert="+chain)
		waitCoverage(t, c, standing.Holds, "")
		c.Redirect(behindFront, strings.TrimPrefix(c.Node("tap-0").Public, "https://"))
		proxy := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "https", Host: behindFront})
		proxy.Transport = &http.Transport{DisableKeepAlives: true, DialContext: rpc.DialFunc(c.Machine("front"))}
		putInFront(t, c, func(w http.ResponseWriter, r *http.Request) {
			if r.ContentLength <= wire.SmallBody {
				proxy.ServeHTTP(w, r)
				return
			}
			io.Copy(io.Discard, r.Body)
			w.WriteHeader(http.StatusTooManyRequests)
		})
		defer c.StartLoad(bubble.Load{Rate: 5})()
		c.Restart("checker") // which drops their connections to the tap
		waitCoverage(t, c, standing.Unconfirmed, "Probes failed")
	})
}

// A checker that has just started does not know which keys are a proxy's. Here the tap itself refuses every probe.
func TestANewCheckerJudgesNoRefusalUntilItHasAskedAboutTheProxy(t *testing.T) {
	for name, declared := range map[string]bool{"declared": true, "with the tap's own key": false} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				c := bubble.Start(t, "--https", "--vaults=3", "--epoch=30s", "--samples=2", "--policy=probe=500ms")
				flags := []string{"--max-rate=0.001"}
				if chain, _ := c.Certificate(); declared {
					flags = append(flags, "--proxy-cert="+chain)
				}
				c.RestartWith("tap-0", flags...)
				c.Redirect(behindFront, strings.TrimPrefix(c.Node("tap-0").Public, "https://"))
				proxy := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "https", Host: behindFront})
				proxy.Transport = &http.Transport{DisableKeepAlives: true, DialContext: rpc.DialFunc(c.Machine("front"))}
				putInFront(t, c, proxy.ServeHTTP)
				c.Restart("checker")
				time.Sleep(22 * time.Second)
				if got := c.Standing().Claims.Coverage; strings.Contains(got.Because, "Probes failed") == declared {
					t.Errorf("coverage is %s: %s", got.State, got.Because)
				}
			})
		})
	}
}

// A proxy ends TLS, as a meter does, and reaches a tap by TLS again. That tap's statement is of no use to the probes.
func TestACrashBehindAProxyBreaksNoProbe(t *testing.T) {
	for name, p := range map[string]struct {
		tap, host         string
		says, alpn, hides bool
		declared          bool // which it must be, if the tap cannot tell
	}{
		"that says it is one":            {tap: "tap-0", says: true, alpn: true},
		"that offers no ALPN":            {tap: "tap-0", host: "upstream"},
		"that fails over":                {tap: "tap-1", alpn: true},
		"that gives no sign":             {tap: "tap-0", alpn: true, declared: true},
		"that hides the tap's statement": {tap: "tap-0", alpn: true, hides: true, declared: true},
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				c := startWithProbes(t, 200, "--https", "--taps=2", "--policy=probe=500ms")
				if chain, _ := c.Certificate(); p.declared {
					c.RestartWith(p.tap, "--proxy-cert="+chain)
					c.WaitReady(p.tap)
				}
				proxy := &httputil.ReverseProxy{
					Transport: &http.Transport{
						DisableKeepAlives: true, DialContext: rpc.DialFunc(c.Machine("front")), ForceAttemptHTTP2: p.alpn,
					},
					ModifyResponse: func(r *http.Response) error {
						if p.hides {
							r.Header.Del(openai.ConnectionHeader)
						}
						return nil
					},
					Rewrite: func(r *httputil.ProxyRequest) {
						if p.says {
							r.SetXForwarded()
						}
						r.Out.URL.Scheme, r.Out.URL.Host, r.Out.Host = "https", behindFront, cmp.Or(p.host, r.In.Host)
					},
				}
				c.Redirect(behindFront, strings.TrimPrefix(c.Node(p.tap).Public, "https://"))
				putInFront(t, c, proxy.ServeHTTP)
				time.Sleep(4 * time.Second)
				c.Restart(p.tap)
				time.Sleep(2 * time.Second)
				log := c.Log("checker")
				var broken error
				if strings.Contains(log, "broke off") || strings.Contains(log, "is not the tap's") {
					broken = errors.New("a probe got text with no proof")
				}
				if broken != nil {
					t.Error(broken)
				}
				if strings.Contains(log, "without a valid receipt") {
					t.Error("a probe accuses the operator")
				}
				if c.Metric("checker-0", `checker_probes_total{found="interrupted"}`) == 0 {
					t.Error("no answer was cut")
				}
			})
		})
	}
}

// behindFront is an address at which a front can still reach a tap.
const behindFront = "127.0.0.1:9998"
