package engines

import (
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"

	"github.com/tapseal/tapseal/test/harness"
	"github.com/tapseal/tapseal/test/support/enginetest"
	"github.com/tapseal/tapseal/test/support/longtest"
)

// A rolling upgrade stops the next gateway as soon as this one is ready.
func TestARestartedGatewayIsNotReadyWhileItChecksASlowEngine(t *testing.T) {
	longtest.Only(t)
	c := newCluster(t)
	server := enginetest.Start(t, recipe(4))
	proxy := enginetest.Proxy(t, server.URL)
	proxy.ErrorLog = log.New(io.Discard, "", 0) // it reports each stream that is cut
	var slow sync.RWMutex
	front := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodPost {
			slow.RLock()
			defer slow.RUnlock()
		}
		proxy.ServeHTTP(w, r)
	}))
	defer front.Close()
	c.Up("--engine="+name+"="+front.URL, "--replay-engine="+name+"="+server.URL)

	c.Stop("gateway-0")
	slow.Lock()
	speedUp := sync.OnceFunc(slow.Unlock)
	defer speedUp()
	c.StartByHand("gateway-0", c.Node("gateway-0").Argv)
	harness.Eventually(t, "the gateway to say what it waits for", func() bool {
		status, why := harness.Get(c.Node("gateway-0").Monitor + "/readyz")
		if status == http.StatusOK {
			t.Fatal("the gateway is ready before it has an engine")
		}
		return strings.Contains(why, "known answers")
	})
	speedUp()
	c.WaitReady("gateway-0")
	c.Stop("gateway-1")
	ask(t, c, 2)
	c.WantClean()
}
