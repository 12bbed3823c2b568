package engines

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tapseal/tapseal/test/harness"
	"github.com/tapseal/tapseal/test/support/enginetest"
	"github.com/tapseal/tapseal/test/support/longtest"
)

// sumOverGateways adds up the series of all gateways that match a pattern.
func sumOverGateways(c *harness.Cluster, pattern string) (sum float64) {
	for _, gateway := range c.Nodes("gateway") {
		_, page := harness.Get(gateway.Monitor + "/metrics")
		for _, series := range regexp.MustCompile(`(?m)^`+pattern+`.* (\S+)$`).FindAllStringSubmatch(page, -1) {
			n, _ := strconv.ParseFloat(series[1], 64)
			sum += n
		}
	}
	return sum
}

// front returns the URL of a proxy to a server. It calls a function before each client's request.
func front(t *testing.T, server *enginetest.Server, before func(*http.Request)) string {
	proxy := enginetest.Proxy(t, server.URL)
	s := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Header.Get("X-Request-Id") != "" {
			before(r)
		}
		proxy.ServeHTTP(w, r)
	}))
	t.Cleanup(s.Close)
	return s.URL
}

func TestAFleetFollowsItsFileKeepsItsCachesAndNamesASlowServer(t *testing.T) {
	longtest.Only(t)
	c := newCluster(t)
	list := filepath.Join(t.TempDir(), "servers")
	setServers := func(urls ...string) {
		if err := os.WriteFile(list, []byte(strings.Join(urls, "\n")), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	first, second := startBoth(t, recipe(8), recipe(8))
	third, replay := startBoth(t, recipe(8), recipe(2))
	setServers(first.URL)
	c.Up("--taps=2", "--engine="+name+"=@"+list, "--replay-engine="+name+"="+replay.URL)
	setServers(first.URL, second.URL, third.URL)
	waitInService(t, c, 3)

	const conversations, calls, words = 9, 4, 200
	converse := func(members string, calls int) (cached float64) {
		const hits = "gen_ai_usage_cache_read_input_tokens_total"
		before := sumOverGateways(c, hits)
		var clients sync.WaitGroup
		for i := range conversations {
			clients.Go(func() {
				messages := fmt.Sprintf(`{"role":"user","content":"%d%s"}`, i, strings.Repeat(" the", words))
				for call := range calls {
					const request = `{"model":%q,%s"max_tokens":4,"temperature":0,"messages":[%s]}`
					if a := harness.Post(c.Links[(i+call)%2], fmt.Sprintf(request, name, members, messages)); !a.Whole() {
						t.Errorf("status %d, %s", a.Status, a.Response)
					}
					messages += `,{"role":"assistant","content":"Yes."},{"role":"user","content":"Tell me about river."}`
				}
			})
		}
		clients.Wait()
		return sumOverGateways(c, hits) - before
	}
	if cached := converse("", calls); cached < conversations*(calls-1)*words {
		t.Errorf("only %v tokens were cached", cached)
	}
	if cached := converse(`"cache_salt":"another's",`, 1); cached > 2*words { // Probes and the template have a few.
		t.Errorf("with a new salt, %v tokens were cached", cached)
	}
	if cached := converse(`"cache_salt":"a third's",`, calls); cached < conversations*(calls-1)*words {
		t.Errorf("with a salt, only %v tokens were cached", cached)
	}

	slow := front(t, third, func(*http.Request) { time.Sleep(2 * time.Second) })
	setServers(first.URL, slow)
	waitInService(t, c, 2)
	harness.Eventually(t, "status to name the slow server", func() bool {
		converse("", calls)
		return strings.Contains(c.Run("status").Stdout, "engine "+slow)
	})
	wantNobodyAccused(t, c)
}
