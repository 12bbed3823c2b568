package balancers

import (
	"fmt"
	"net"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/test/harness"
	"github.com/tapseal/tapseal/test/support/balancer"
)

// nginx's stream has no health checks and cannot see a refusal, so the guide makes no such claim for it.
func TestClientsLeaveATapThatIsCutOffFromTheReplicas(t *testing.T) {
	eachAtOnce(t, []setUp{haproxy, nginxHTTPS, traefikStream, traefikHTTPS}, func(t *testing.T, c *harness.Cluster, url string) {
		const noticed = 6 * time.Second
		group := harness.NextGroups(1)
		c.Stop("tap-1")
		c.StartByHand("tap-1", slices.Concat(harness.InGroup(group), c.Node("tap-1").Argv))
		c.WaitReady("tap-1")
		time.Sleep(5 * time.Second) // HAProxy wants two good checks.
		stop := balancer.StartClients(t, c, url, clients, 5*time.Second)
		if calls, _ := averages(c); calls[1] < clients/4 {
			t.Fatalf("the taps have %.0f requests", calls)
		}
		var replicas []string
		for _, n := range c.As("office-0").Accord().Latest().Nodes {
			if _, port, _ := strings.Cut(n.Addr, ":"); n.Role == wire.Replica {
				replicas = append(replicas, fmt.Sprintf("meta skgid %d tcp dport %s", group, port))
			}
		}
		struck, heal := time.Now(), c.Drop(replicas...)
		time.Sleep(4 * noticed)
		heal()
		answers := balancer.WantWhole(t, stop(), struck.Add(noticed))
		c.WantClean()
		c.WantSealed(answers...)
	})
}

// Without the PROXY protocol, a tap cannot tell a flood from its balancer's checks. The limits are a hundredth of real ones.
func TestAFloodOfConnectionsDoesNotMakeHAProxyCutAnswers(t *testing.T) {
	plain := setUp{"haproxy", balancer.HAProxy, nil, []string{"maxconn 20000", "maxconn 200"}}
	eachAtOnce(t, []setUp{plain}, func(t *testing.T, c *harness.Cluster, url string) {
		for _, tap := range c.Nodes("tap") {
			c.Stop(tap.Name)
			c.StartByHand(tap.Name, slices.Concat([]string{"prlimit", "--nofile=600"}, tap.Argv)) // which leaves 300 for clients
			c.WaitReady(tap.Name)
		}
		time.Sleep(5 * time.Second) // HAProxy wants two good checks.
		stop := balancer.StartClients(t, c, url, 8, 15*time.Second)
		time.Sleep(time.Second)
		for range 800 {
			conn, err := net.Dial("tcp", strings.TrimPrefix(url, "https://"))
			if err != nil {
				t.Fatal(err)
			}
			defer conn.Close()
		}
		time.Sleep(time.Second)
		if open := c.Metric("tap-0", "http_connections"); open < 190 {
			t.Errorf("the flood has only %.0f connections to tap-0", open)
		}
		time.Sleep(7 * time.Second)
		balancer.WantWhole(t, stop(), time.Time{})
	})
}

// A tap keeps its lane through such a stall, and so its streams.
func TestHAProxyCutsNoStreamOfATapThatStallsForUnderFiveSeconds(t *testing.T) {
	eachAtOnce(t, []setUp{haproxy}, func(t *testing.T, c *harness.Cluster, url string) {
		stop := balancer.StartClients(t, c, url, 16, 20*time.Second)
		time.Sleep(2 * time.Second)
		results := make(chan []balancer.Result)
		go func() { results <- stop() }() // Their open requests go on.
		for _, stall := range []time.Duration{4500 * time.Millisecond, 3800 * time.Millisecond, 3800 * time.Millisecond} {
			c.Pause("tap-0", "tap-1")
			time.Sleep(stall)
			c.Resume("tap-0", "tap-1")
			time.Sleep(time.Second / 2)
		}
		balancer.WantWhole(t, <-results, time.Time{})
	})
}

// A frozen tap's kernel accepts thousands of connections, and closes none. This nginx has room for 500 clients.
func TestClientsThatGiveUpOnAFrozenTapDoNotFillNginx(t *testing.T) {
	eachAtOnce(t, []setUp{nginxStream}, func(t *testing.T, c *harness.Cluster, url string) {
		c.Pause("tap-0")
		defer c.Resume("tap-0")
		address := strings.TrimPrefix(url, "https://")
		for range 1500 {
			if conn, err := net.Dial("tcp", address); err == nil {
				time.Sleep(5 * time.Millisecond)
				conn.Close()
			}
		}
		harness.Eventually(t, "an answer from the other tap", func() bool {
			conn, err := net.Dial("tcp", address)
			if err != nil {
				return false
			}
			defer conn.Close()
			_ = conn.SetDeadline(time.Now().Add(2 * time.Second))
			_, _ = conn.Write([]byte("GET /health HTTP/1.0\r\n\r\n"))
			n, _ := conn.Read(make([]byte, 1))
			return n > 0
		})
	})
}
