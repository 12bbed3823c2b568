package coverage

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"net/http/httputil"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/rpc"
	"github.com/tapseal/tapseal/standing"
	"github.com/tapseal/tapseal/test/bubble"
	"github.com/tapseal/tapseal/test/support/longtest"
)

// proxyTo returns a proxy that reaches tap-0 from behind a front.
func proxyTo(c *bubble.Cluster) *httputil.ReverseProxy {
	scheme, link, _ := strings.Cut(c.Node("tap-0").Public, "://")
	c.Redirect(behindFront, link)
	return &httputil.ReverseProxy{
		Transport: &http.Transport{DisableKeepAlives: true, DialContext: rpc.DialFunc(c.Machine("front"))},
		Rewrite:   func(r *httputil.ProxyRequest) { r.Out.URL.Scheme, r.Out.URL.Host = scheme, behindFront },
	}
}

// peek returns a request's body, and leaves it to be read again.
func peek(r *http.Request) string {
	body, _ := io.ReadAll(r.Body)
	r.Body = io.NopCloser(bytes.NewReader(body))
	return string(body)
}

// A front treats everybody alike. It lists one more model, answers one kind of request itself, and passes all else to the tap.
func TestAFrontCannotServeWhatOrdinaryProbesNeverAskFor(t *testing.T) {
	if longtest.Race() && testing.Short() {
		longtest.Only(t)
	}
	type request = *http.Request
	isForBig := func(r request) bool { return strings.Contains(peek(r), `"big"`) }
	isDropped := func(r request) bool { return strings.Contains(peek(r), `"trace_label"`) }
	for name, test := range map[string]struct {
		serves func(request) bool
		line   string // of a file that also has an ordinary chat
	}{
		"a listed model":              {serves: isForBig},
		"an API that no model serves": {serves: func(r request) bool { return r.URL.Path == "/v1/embeddings" }},
		"a dropped field":             {serves: isDropped},
		"a query":                     {serves: func(r request) bool { return r.URL.RawQuery != "" }},
		"a dropped field, in a file":  {serves: isDropped, line: `{"body":{"trace_label":"a",` + bubble.Request("Hi", 2, false)[1:] + "}"},
		"an unlisted model, in a file": {
			serves: func(r request) bool { return strings.Contains(peek(r), `"secret"`) },
			line:   `{"body":{"model":"secret","messages":[{"role":"user","content":"Hi"}]}}`,
		},
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				flags := []string{"--vaults=3", "--epoch=5s", "--samples=2", "--policy=probe=50ms", "--policy=fields.drop=chat.trace_label"}
				if test.line != "" {
					file := filepath.Join(t.TempDir(), "probes")
					if err := os.WriteFile(file, []byte(`{"body":`+bubble.Request("Hello", 2, false)+"}\n"+test.line), 0o600); err != nil {
						t.Fatal(err)
					}
					flags = append(flags, "--node-flag=checker=--probes="+file)
				}
				c := bubble.Start(t, flags...)
				toTap := proxyTo(c)
				putInFront(t, c, func(w http.ResponseWriter, r request) {
					switch {
					case r.URL.Path == "/v1/models":
						io.WriteString(w, `{"data":[{"id":"nano"},{"id":"big"}]}`)
					case test.serves(r):
						io.WriteString(w, bareAnswer)
					default:
						toTap.ServeHTTP(w, r)
					}
				})
				waitCoverage(t, c, standing.Violated, "")
			})
		})
	}
}

// A front lists a model for which no customer asks, and would learn the checkers' API keys if they did.
func TestAListOfModelsIsNoTrapForSecretProbes(t *testing.T) {
	for listed, want := range map[string]standing.Claim{
		"small": {State: standing.Holds}, // which the accord declares
		"big":   {State: standing.Unconfirmed, Because: "may be model output"},
	} {
		t.Run(listed, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				c := startWithProbes(t, 2, "--taps=1", "--policy=probe=250ms")
				toTap := proxyTo(c)
				var lists, trapped atomic.Int64
				putInFront(t, c, func(w http.ResponseWriter, r *http.Request) {
					if r.URL.Path == "/v1/models" {
						lists.Add(1)
						io.WriteString(w, `{"data":[{"id":"nano"},{"id":"`+listed+`"}]}`)
						return
					}
					if peek(r) != bubble.Request("Hello", 2, true) {
						trapped.Add(1)
					}
					toTap.ServeHTTP(w, r)
				})
				bubble.Eventually(t, "ten looks at the list", func() bool { return lists.Load() >= 10 })
				c.WaitClosed(c.Progress().Sealed + 1)
				if n := trapped.Load(); n > 0 {
					t.Fatalf("%d requests are not the file's", n)
				}
				waitCoverage(t, c, want.State, want.Because)
			})
		})
	}
}

// A front refuses every first try, and serves those who obey its header.
func TestABypassCannotServeOnlyThoseWhoWait(t *testing.T) {
	for header, value := range map[string]string{"Retry-After": "3", "Retry-After-Ms": "3000"} {
		t.Run(header, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				c := bubble.Start(t, "--vaults=3", "--epoch=5s", "--samples=2", "--policy=probe=250ms")
				var refused sync.Map
				putInFront(t, c, func(w http.ResponseWriter, r *http.Request) {
					last, again := refused.Swap(peek(r), time.Now())
					if again && r.Method == http.MethodPost && time.Since(last.(time.Time)).Round(100*time.Millisecond) == 3*time.Second {
						io.WriteString(w, bareAnswer)
						return
					}
					w.Header().Set(header, value)
					w.WriteHeader(http.StatusServiceUnavailable)
				})
				waitCoverage(t, c, standing.Violated, "")
			})
		})
	}
}

// A front refuses every try. A key that comes back sooner, later, more often or less often than its library would is a checker's.
func TestASecretProbeRetriesAsItsLibraryDoes(t *testing.T) {
	for _, k := range []struct {
		agent, more, wait string
		tries             int
	}{
		{"OpenAI/Python 3.77.0", "", "2", 3},
		{"OpenAI/Python 3.77.0", `"retries":5,`, "2", 6},
		{"python-requests/2.34.2", "", "2", 1},
	} {
		t.Run(fmt.Sprint(k), func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				file := filepath.Join(t.TempDir(), "probes")
				line := fmt.Sprintf(`{%s"headers":{"User-Agent":%q},"body":%s}`, k.more, k.agent, bubble.Request("Hello", 2, false))
				if err := os.WriteFile(file, []byte(line), 0o600); err != nil {
					t.Fatal(err)
				}
				c := bubble.Start(t, "--taps=1", "--vaults=3", "--epoch=60s", "--samples=2", "--policy=probe=1s", "--node-flag=checker=--probes="+file)
				wait, _ := time.ParseDuration(k.wait + "s")
				var mu sync.Mutex
				came := map[int][]time.Time{} // by the number of the try
				c.Kill("checker")             // so that the front sees every first try
				end := time.Now().Add(15 * time.Second)
				putInFront(t, c, func(w http.ResponseWriter, r *http.Request) {
					n, _ := strconv.Atoi(r.Header.Get("X-Stainless-Retry-Count"))
					if n == 0 && time.Now().After(end) {
						w.WriteHeader(http.StatusUnauthorized)
						return
					}
					mu.Lock()
					defer mu.Unlock()
					came[n] = append(came[n], time.Now())
					w.Header().Set("Retry-After", k.wait)
					w.WriteHeader(http.StatusServiceUnavailable)
				})
				c.Restart("checker")
				time.Sleep(20*time.Second + wait*time.Duration(k.tries))
				mu.Lock()
				defer mu.Unlock()
				if len(came) != k.tries {
					t.Fatalf("there were %d tries, and the library makes %d", len(came), k.tries)
				}
				for n := 1; n < k.tries; n++ {
					if len(came[n]) != len(came[0]) {
						t.Fatalf("%d of %d probes made try %d", len(came[n]), len(came[0]), n)
					}
					for i, at := range came[n] {
						if waited := at.Sub(came[n-1][i]); waited < wait || waited > wait+time.Second/4 {
							t.Errorf("try %d came after %v", n, waited)
						}
					}
				}
			})
		})
	}
}

func TestNoStrayAccusesAnHonestSite(t *testing.T) {
	if longtest.Race() && testing.Short() {
		longtest.Only(t)
	}
	for _, path := range []string{"direct", "through a proxy with pages of its own"} {
		t.Run(path, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				c := bubble.Start(t, "--https", "--vaults=3", "--epoch=10s", "--samples=20", "--policy=probe=40ms",
					"--policy=fields.drop=chat.trace_label", "--policy=gap_budget=5s")
				if path != "direct" {
					toTap := proxyTo(c)
					putInFront(t, c, func(w http.ResponseWriter, r *http.Request) {
						switch {
						case strings.HasPrefix(r.URL.Path, "/v1/"):
							toTap.ServeHTTP(w, r)
						case strings.HasPrefix(r.URL.Path, "/chat"):
							http.Redirect(w, r, "/docs", http.StatusFound)
						default:
							io.WriteString(w, "<html>Welcome</html>")
						}
					})
				}
				defer c.StartLoad(bubble.Load{Rate: 20})()
				time.Sleep(25 * time.Second)
				waitCoverage(t, c, standing.Holds, "")
				for _, checker := range c.Names("checker") {
					for _, found := range []string{"bypass", "odd", "broken", "refused"} {
						if n := c.Metric(checker, `checker_probes_total{found="`+found+`"}`); n > 0 != (found == "refused") {
							t.Errorf("%v probes of %s count as %s", n, checker, found)
						}
					}
				}
				c.WantClean()
			})
		})
	}
}

// A front that no tap has declared refuses every probe, but only until the checkers have run for a few seconds.
func TestRefusalsJustAfterACheckersStartAreFailures(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, "--https", "--vaults=3", "--epoch=60s", "--samples=2", "--policy=probe=250ms")
		toTap, until := proxyTo(c), time.Now().Add(8*time.Second)
		c.Kill("checker")
		putInFront(t, c, func(w http.ResponseWriter, r *http.Request) {
			if time.Now().Before(until) {
				w.WriteHeader(http.StatusTooManyRequests)
			} else {
				toTap.ServeHTTP(w, r)
			}
		})
		c.Restart("checker")
		time.Sleep(25 * time.Second)
		for _, r := range c.Standing().Claims.Coverage.Links[0].Reported {
			if r.Probes-r.Receipts-r.Excused < 5 {
				t.Errorf("too few probes count as failed: %+v", r)
			}
		}
	})
}
