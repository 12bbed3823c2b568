package deploy

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/node"
	"github.com/tapseal/tapseal/core/rpc"
	"github.com/tapseal/tapseal/core/sleep"
	"github.com/tapseal/tapseal/test/bubble"
	"github.com/tapseal/tapseal/test/harness"
	"github.com/tapseal/tapseal/test/support/balancer"
	"github.com/tapseal/tapseal/test/support/longtest"
)

// noticed is how long after a tap's fault its balancer may still send it requests.
const noticed = 6 * time.Second

// A passThrough imitates the guide's HAProxy on the fake clock. It gives each new connection to the tap that has fewest,
// among those whose health check last passed. It cuts the connections of a tap that fails to answer three checks.
type passThrough struct {
	machine node.Machine
	mu      sync.Mutex
	servers []*upstream
}

type upstream struct {
	address string
	up      bool
	conns   map[net.Conn]bool
}

func startPassThrough(t *testing.T, c *bubble.Cluster) (url string) {
	const address = "127.0.0.3:80"
	b := &passThrough{machine: c.Machine("balancer")}
	l, err := b.machine.Listen(address)
	if err != nil {
		t.Fatal(err)
	}
	for _, tap := range c.Names("tap") {
		s := &upstream{address: strings.TrimPrefix(c.Node(tap).Public, "http://"), up: true, conns: map[net.Conn]bool{}}
		b.servers = append(b.servers, s)
		go b.check(t.Context(), s)
	}
	go func() {
		for client, err := l.Accept(); err == nil; client, err = l.Accept() {
			go b.pass(t.Context(), client)
		}
	}()
	return "http://" + address
}

func (b *passThrough) check(ctx context.Context, s *upstream) {
	checks := &http.Client{Timeout: time.Second, Transport: &http.Transport{DialContext: rpc.DialFunc(b.machine), DisableKeepAlives: true}}
	for silent, pause := 0, time.Second; sleep.For(ctx, pause); {
		response, err := checks.Get("http://" + s.address + "/health/haproxy")
		b.mu.Lock()
		if err == nil {
			response.Body.Close()
			silent, pause, s.up = 0, time.Second, response.StatusCode == http.StatusOK
		} else {
			silent, pause = silent+1, time.Second/5
		}
		if silent == 3 {
			s.up = false
			for conn := range s.conns {
				conn.Close()
			}
		}
		b.mu.Unlock()
	}
}

// pass tries the next tap if one refuses the connection.
func (b *passThrough) pass(ctx context.Context, client net.Conn) {
	defer client.Close()
	b.mu.Lock()
	servers := slices.DeleteFunc(slices.Clone(b.servers), func(s *upstream) bool { return !s.up })
	slices.SortStableFunc(servers, func(x, y *upstream) int { return len(x.conns) - len(y.conns) })
	b.mu.Unlock()
	for _, s := range servers {
		conn, err := b.machine.Dial(ctx, s.address)
		if err != nil {
			continue
		}
		b.mu.Lock()
		s.conns[conn] = true
		b.mu.Unlock()
		go func() { io.Copy(conn, client); conn.Close() }()
		io.Copy(client, conn)
		b.mu.Lock()
		delete(s.conns, conn)
		b.mu.Unlock()
		return
	}
}

// P11. The clients keep their connections, and repeat no request.
func TestWithOneFaultAtATimeASiteBehindABalancerGoesOnServing(t *testing.T) {
	lasts := longtest.Pick(9*time.Second, time.Minute)
	faults := []struct {
		name   string
		strike func(c *bubble.Cluster, name string) (mend func())
	}{
		{"killed", func(c *bubble.Cluster, name string) func() { c.Kill(name); return func() { c.Restart(name) } }},
		{"frozen", func(c *bubble.Cluster, name string) func() { c.Pause(name); return func() { c.Resume(name) } }},
		{"cut off", func(c *bubble.Cluster, name string) func() {
			return c.Partition([]string{name}, slices.DeleteFunc(c.Names(), func(other string) bool { return other == name }))
		}},
		{"slow to sync", func(c *bubble.Cluster, name string) func() {
			c.SlowDisk(200*time.Millisecond, name)
			return func() { c.MendDisk(name) }
		}},
		{"out of space", func(c *bubble.Cluster, name string) func() { c.FillDisk(name); return func() { c.MendDisk(name) } }},
	}
	for _, name := range []string{"tap-0", "gateway-0", "vault-0", "replica-0", "office-0", "checker-0"} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				c := bubble.Start(t, "--taps=2", "--vaults=5", "--pace=20", "--epoch=10s", "--samples=4")
				load := bubble.Load{Rate: 20, To: []string{startPassThrough(t, c)}, Body: func(n int) string {
					if n%40 == 0 {
						return bubble.Conversation(n / 40)
					}
					return bubble.Request(fmt.Sprint("Question ", n), 1+n%4*6, n%3 > 0)
				}}
				var whole []bubble.Answer
				for _, fault := range faults {
					c.HTTP.CloseIdleConnections() // or the last fault would have left them all on the other tap
					stop := c.StartLoad(load)
					time.Sleep(time.Second)
					if c.Metric("tap-0", "tap_open_exchanges") == 0 {
						t.Errorf("tap-0 has no traffic before %s is %s", name, fault.name)
					}
					struck, mend := time.Now(), fault.strike(c, name)
					time.Sleep(lasts)
					mend()
					c.WaitReady(c.Names()...)
					time.Sleep(2 * time.Second)
					history := stop()
					whole = append(whole, history.Whole()...)
					for _, a := range history {
						after, took := a.Sent.Sub(struck), a.Ended.Sub(a.Sent)
						if (!a.Whole() || took > noticed) && (name != "tap-0" || after > noticed) {
							t.Errorf("%v after it was %s, a request got status %d, and took %v", after, fault.name, a.Status, took)
						}
					}
				}
				c.WantClean()
				c.WantSealed(whole...)
			})
		})
	}
}

// The same of the real HAProxy, for the faults in which it has a part.
func TestTheGuidesHAProxyLeavesAFrozenOrDeadTapAndCutsNoStreamThatOnlyWaits(t *testing.T) {
	c := harness.Start(t, "--taps=2", "--vaults=3", "--pace=20", "--epoch=10s", "--samples=4", "--https")
	url := balancer.Start(t, c, balancer.HAProxy, balancer.Options{})
	var whole []harness.Answer
	// during sends requests through a fault. Those from before it was noticed may fail, but none may hang.
	during := func(fault, tap string, strike, mend func(...string)) {
		own := ownConnections(c, url, "", 20)
		tr := startTraffic(t, func(client int, body string) harness.Answer {
			began := time.Now()
			a := own(client, body)
			if took := time.Since(began); took > noticed+5*time.Second { // An answer takes up to 4.5 s.
				t.Errorf("when %s, a request took %v", fault, took)
			}
			return a
		})
		tr.flow(t)
		if c.Metric(tap, "tap_open_exchanges") == 0 {
			t.Errorf("%s has no traffic", tap)
		}
		strike(tap)
		struck := time.Now()
		time.Sleep(2 * noticed)
		mend(tap)
		for i, a := range tr.stop() {
			if after := tr.asked[i].Sub(struck); a.Whole() {
				whole = append(whole, a)
			} else if after > noticed {
				t.Errorf("%v after %s, a request got status %d and %q", after, fault, a.Status, a.Response[max(0, len(a.Response)-100):])
			}
		}
		c.WaitReady(tap)
		time.Sleep(2 * time.Second) // for HAProxy's next checks
	}
	during("a tap died", "tap-1", c.Kill, c.Restart)
	during("a tap froze", "tap-1", c.Pause, c.Resume)
	c.WantClean()
	c.WantSealed(whole...)

	// With no majority every tap fails its checks. A stream outlasts that, and a new client gets a tap's own refusal.
	send, answered := ownConnections(c, url, "", 20), make(chan harness.Answer, 1)
	go func() { answered <- send(2, "A stream") }()
	time.Sleep(time.Second / 2)
	c.Pause("replica-0", "replica-1")
	time.Sleep(noticed)
	if a := send(clients-2, harness.Request("Hello", 1, false)); a.Status != http.StatusServiceUnavailable {
		t.Errorf("with every tap failing, a new client got status %d and %q", a.Status, a.Response)
	}
	c.Resume("replica-0", "replica-1")
	if a := <-answered; !a.Whole() {
		t.Errorf("the stream that waited got status %d and %q", a.Status, a.Response[max(0, len(a.Response)-100):])
	}
}
