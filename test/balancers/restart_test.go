package balancers

import (
	"fmt"
	"os"
	"os/exec"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/tapseal/tapseal/test/harness"
	"github.com/tapseal/tapseal/test/support/balancer"
)

func TestMain(m *testing.M) {
	harness.Isolate()
	os.Exit(m.Run())
}

// ownAddress is where the balancers' connections come from. The checkers' come from 127.0.0.1.
const ownAddress = "127.0.0.2"

// A setUp is an example of the guide, and the flags that the guide gives the taps behind it.
type setUp struct {
	name    string
	example balancer.Example
	flags   []string
	changes []string
}

var (
	proxyProtocol = "--proxy-protocol-from=" + ownAddress
	forwardedFor  = "--forwarded-for-from=" + ownAddress

	haproxy       = setUp{"haproxy", balancer.HAProxy, []string{proxyProtocol}, []string{"default-server", "default-server send-proxy-v2"}}
	nginxStream   = setUp{"nginx-stream", balancer.NginxStream, []string{"--balanced", proxyProtocol}, nil}
	nginxHTTPS    = setUp{"nginx-https", balancer.NginxHTTPS, []string{"--balanced", forwardedFor}, nil}
	traefikStream = setUp{"traefik-stream", balancer.TraefikStream, []string{proxyProtocol}, nil}
	traefikHTTPS  = setUp{"traefik-https", balancer.TraefikHTTPS, []string{forwardedFor}, nil}
)

// eachAtOnce runs a test behind each balancer. They mostly wait, so they ignore -parallel.
func eachAtOnce(t *testing.T, setUps []setUp, test func(t *testing.T, c *harness.Cluster, url string)) {
	harness.NeedIsolation(t)
	var all sync.WaitGroup
	for _, s := range setUps {
		all.Go(func() {
			t.Run(s.name, func(t *testing.T) {
				c, url := s.start(t)
				test(t, c, url)
			})
		})
	}
	all.Wait()
}

func (s setUp) start(t *testing.T) (_ *harness.Cluster, url string) {
	flags := []string{"--taps=2", "--gateways=2", "--vaults=3", fmt.Sprint("--pace=", balancer.Pace), "--epoch=10s", "--samples=4", "--https"}
	for _, flag := range s.flags {
		flags = append(flags, "--node-flag=tap="+flag)
	}
	c, group := harness.Start(t, flags...), harness.NextGroups(1)
	nft := exec.Command("nft", "-f", "-") // Traefik cannot choose its own address.
	nft.Stdin = strings.NewReader(fmt.Sprintf("table ip balancer%d {\nchain out {\ntype nat hook postrouting priority 100\n"+
		"meta skgid %[1]d snat to %s\n}\n}\n", group, ownAddress))
	if out, err := nft.CombinedOutput(); err != nil {
		t.Fatalf("nft: %v\n%s", err, out)
	}
	return c, balancer.Start(t, c, s.example, balancer.Options{Changes: s.changes, Prefix: harness.InGroup(group)})
}

const clients = 120

// averages returns each tap's mean of two gauges over ten seconds: its open requests, and their addresses.
func averages(c *harness.Cluster) (calls, addresses [2]float64) {
	const readings = 40
	for range readings {
		for i := range calls {
			calls[i] += c.Metric(fmt.Sprint("tap-", i), "http_calls") / readings
			addresses[i] += c.Metric(fmt.Sprint("tap-", i), "http_client_addresses") / readings
		}
		time.Sleep(10 * time.Second / readings)
	}
	return calls, addresses
}

func TestBothTapsRestartAndNoRequestFailsAndTheLoadEvensOut(t *testing.T) {
	noRetries := nginxHTTPS // so that nginx hides no failure
	noRetries.changes = []string{" http_503 non_idempotent", ""}
	eachAtOnce(t, []setUp{haproxy, nginxStream, noRetries, traefikStream, traefikHTTPS}, func(t *testing.T, c *harness.Cluster, url string) {
		const longest = 40 * time.Second // well beyond the time for which a tap lingers
		stop := balancer.StartClients(t, c, url, clients, longest)
		calls, addresses := averages(c)
		if min(calls[0], calls[1]) < clients/4 || addresses[0]+addresses[1] < 0.9*(calls[0]+calls[1]) {
			t.Errorf("the taps have %.0f requests, from %.0f addresses, though each client has its own", calls, addresses)
		}
		for _, tap := range c.Nodes("tap") {
			began := time.Now()
			if err := syscall.Kill(tap.PID, syscall.SIGTERM); err != nil {
				t.Fatal(err)
			}
			for ; harness.Running(tap.PID); time.Sleep(50 * time.Millisecond) {
				if time.Since(began) > 2*longest+30*time.Second { // An HTTP/1.1 connection may bring one more answer.
					t.Fatalf("%s has not stopped", tap.Name)
				}
			}
			t.Logf("%s stopped in %v from %s", tap.Name, time.Since(began).Round(time.Second/10), began.Format("15:04:05.000"))
			c.Restart(tap.Name)
			c.WaitReady(tap.Name)
			time.Sleep(5 * time.Second) // HAProxy wants two good checks.
		}
		time.Sleep(5*time.Minute - 15*time.Second)
		calls, _ = averages(c)
		t.Logf("five minutes later, the taps have %.1f requests", calls)
		if min(calls[0], calls[1]) < 0.8*max(calls[0], calls[1]) {
			t.Error("those are not within 20% of each other")
		}
		answers := balancer.WantWhole(t, stop(), time.Time{})
		t.Logf("%d answers, %d challenges", len(answers), c.WantClean().Challenges)
		c.WantSealed(answers...)
		if coverage := c.Standing().Claims.Coverage; coverage.State != "holds" {
			t.Errorf("coverage is %s: %s", coverage.State, coverage.Because)
		}
	})
}
