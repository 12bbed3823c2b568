package balancer

import (
	"fmt"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tapseal/tapseal/internal/site"
	"github.com/tapseal/tapseal/lab/cluster"
	"github.com/tapseal/tapseal/test/harness"
)

// Pace is the tokens a second that [StartClients] expects of the model. Many slow streams take little processor time.
const Pace = 3

// A Result is an answer, and when it was asked for.
type Result struct {
	harness.Answer
	asked time.Time
	http2 bool
}

// StartClients keeps one request of each client under way. Each has an address and a connection of its own, and every
// other one speaks HTTP/2. A quarter of them ask for answers of up to longest. None can repeat a request.
func StartClients(t *testing.T, c *harness.Cluster, url string, clients int, longest time.Duration) (stop func() []Result) {
	trust, err := cluster.ClientTLS(site.Dir(c.Dir))
	if err != nil {
		t.Fatal(err)
	}
	var (
		running  sync.WaitGroup
		stopping atomic.Bool
		results  = make([][]Result, clients)
	)
	for n := range clients {
		protocols, dialer := new(http.Protocols), net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 1, byte(n+1))}}
		protocols.SetHTTP1(n%2 == 0)
		protocols.SetHTTP2(n%2 == 1)
		client := http.Client{Timeout: longest + time.Minute,
			Transport: &http.Transport{Protocols: protocols, TLSClientConfig: trust.Clone(), DialContext: dialer.DialContext}}
		running.Go(func() {
			defer client.CloseIdleConnections()
			for i := 0; !stopping.Load(); i++ {
				tokens := 1 + (n+i*7)%(4*Pace)
				if n < clients/4 {
					tokens = int(longest.Seconds())*Pace - tokens
				}
				body := harness.Request(fmt.Sprint(n, " asks ", i), tokens, (n/2+i)%4 > 0)
				request, _ := http.NewRequest(http.MethodPost, url+"/v1/chat/completions", strings.NewReader(body))
				request.Header.Set("Content-Type", "application/json")
				request.Header.Set("X-Forwarded-For", "192.0.2.1") // which nobody should believe
				request.GetBody = nil                              // or Go would send it again after a GOAWAY
				r := Result{asked: time.Now(), http2: n%2 == 1}
				if response, err := client.Do(request); err != nil {
					r.Response = []byte(err.Error())
				} else {
					r.Answer = harness.ReadAnswer(body, response)
				}
				results[n] = append(results[n], r)
				if !r.Whole() {
					time.Sleep(time.Second / 4)
				}
			}
		})
	}
	stop = func() []Result {
		stopping.Store(true)
		running.Wait()
		return slices.Concat(results...)
	}
	t.Cleanup(func() { stop() })
	return stop
}

// WantWhole fails the test unless every request that was made after a time got a whole answer. It returns all whole answers.
func WantWhole(t *testing.T, results []Result, after time.Time) (whole []harness.Answer) {
	t.Helper()
	failed := 0
	for _, r := range results {
		if r.Whole() {
			whole = append(whole, r.Answer)
		} else if r.asked.After(after) {
			failed++
			if failed <= 5 {
				t.Logf("at %s, with HTTP/2 %t: status %d and %q", r.asked.Format("15:04:05.000"), r.http2, r.Status, r.Response[max(0, len(r.Response)-200):])
			}
		}
	}
	if failed > 0 {
		t.Errorf("%d of %d requests failed", failed, len(results))
	}
	return whole
}
