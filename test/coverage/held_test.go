package coverage

import (
	"bytes"
	"context"
	"io"
	"net"
	"net/http"
	"net/http/httputil"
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

// A front keeps three streamed requests in four waiting, and passes the others on. It hangs up on them in bursts, just before some receipts.
func TestALinkThatAnswersFewStreamedProbesDoesNotHold(t *testing.T) {
	if longtest.Race() && testing.Short() {
		longtest.Only(t)
	}
	t.Run("long waits", func(t *testing.T) { testHeldStreams(t, 16*time.Second, 3) })
	t.Run("short waits", func(t *testing.T) { testHeldStreams(t, 9*time.Second, 5) })
}

func testHeldStreams(t *testing.T, round, rounds time.Duration) {
	bubble.Test(t, func(t *testing.T) {
		const front = "127.0.0.1:9999"
		c := bubble.Start(t, "--vaults=3", "--epoch=10s", "--samples=2", "--policy=probe=500ms", "--policy=gap_budget=15s")
		waitCoverage(t, c, standing.Holds, "")
		link, machine := strings.TrimPrefix(c.Node("tap-0").Public, "http://"), c.Machine("front")
		listener, err := machine.Listen(front)
		if err != nil {
			t.Fatal(err)
		}

		// The front's one connection to the tap is made before the link is redirected.
		toTap, err := rpc.DialFunc(machine)(t.Context(), "tcp", link)
		if err != nil {
			t.Fatal(err)
		}
		defer toTap.Close()
		var once sync.Once
		proxy := &httputil.ReverseProxy{
			Rewrite: func(r *httputil.ProxyRequest) { r.Out.URL.Scheme, r.Out.URL.Host = "http", link },
			Transport: &http.Transport{MaxConnsPerHost: 1, DialContext: func(context.Context, string, string) (conn net.Conn, err error) {
				err = net.ErrClosed
				once.Do(func() { conn, err = toTap, nil })
				return conn, err
			}},
		}
		var streams, held atomic.Int64
		began := time.Now()
		server := &http.Server{Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			body, _ := io.ReadAll(r.Body)
			left := round - time.Since(began)%round
			if bytes.Contains(body, []byte(`"stream":true`)) && streams.Add(1)%4 > 0 {
				held.Add(1)
				time.Sleep(left)
				panic(http.ErrAbortHandler)
			}
			if left < 5*time.Second {
				time.Sleep(left + 300*time.Millisecond)
			}
			r.Body = io.NopCloser(bytes.NewReader(body))
			proxy.ServeHTTP(w, r.WithContext(t.Context()))
		})}
		defer server.Close()
		go server.Serve(listener)
		undo := c.Redirect(link, front)
		time.Sleep(rounds*round + time.Second)
		undo()
		time.Sleep(3 * time.Second)

		if got := c.Standing().Claims.Coverage; got.State == standing.Holds && held.Load() > 20 {
			t.Errorf("%d probes were never answered, and coverage holds", held.Load())
		}
	})
}
