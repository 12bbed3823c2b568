package deploy

import (
	"crypto/tls"
	"crypto/x509"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/tapseal/tapseal/test/harness"
	"github.com/tapseal/tapseal/test/support/balancer"
	"github.com/tapseal/tapseal/test/support/longtest"
)

// ownConnections gives each client a connection of its own to keep, and every other one HTTP/2. None repeats a request.
// Half of them ask for answers of so many tokens. They ask for host, unless that is empty.
func ownConnections(c *harness.Cluster, url, host string, tokens int) route {
	roots := x509.NewCertPool()
	authority, _ := os.ReadFile(filepath.Join(c.Dir, "ca.pem")) // which only HTTPS has
	roots.AppendCertsFromPEM(authority)
	var own [clients]http.Client
	for i := range own {
		protocols := new(http.Protocols)
		protocols.SetHTTP1(i%2 == 0)
		protocols.SetHTTP2(i%2 == 1)
		protocols.SetUnencryptedHTTP2(i%2 == 1)
		own[i].Transport = &http.Transport{Protocols: protocols, TLSClientConfig: &tls.Config{RootCAs: roots}}
	}
	return func(client int, body string) harness.Answer {
		if client < clients/2 {
			body = harness.Request(body, tokens+10*client, client > 1)
		}
		request, _ := http.NewRequest(http.MethodPost, url+"/v1/chat/completions", strings.NewReader(body))
		request.Header.Set("Content-Type", "application/json")
		request.Host = host
		response, err := own[client].Do(request)
		if err != nil {
			return harness.Answer{Response: []byte(err.Error())}
		}
		return harness.ReadAnswer(body, response)
	}
}

// No node has any flag for its drain. Answers last over a minute.
func TestEveryNodeRestartsBehindHAProxyAndNoRequestFails(t *testing.T) {
	longtest.Only(t)
	const secure = "check-ssl ca-file /etc/tapseal/ca.pem"
	const longestStop = 150 * time.Second // An HTTP/1.1 connection may bring one more answer after its last.
	var all sync.WaitGroup
	for name, changes := range map[string][]string{
		"https":            nil,
		"cleartext":        {secure, ""},
		"no health checks": {"check " + secure, ""},
		"a link's name":    {secure, ""},
	} {
		all.Go(func() {
			t.Run(name, func(t *testing.T) {
				flags := []string{"--taps=2", "--gateways=2", "--vaults=5", "--pace=20", "--epoch=10s"}
				if name == "https" {
					flags = append(flags, "--https")
				}
				c := harness.Start(t, flags...)
				var host string
				if name == "a link's name" { // whose tap then keeps its port open
					host = strings.TrimPrefix(c.Links[0], "http://")
				}
				tr := startTraffic(t, ownConnections(c, balancer.Start(t, c, balancer.HAProxy, balancer.Options{Changes: changes}), host, 1200))
				for _, n := range c.Nodes() {
					tr.flow(t)
					began := time.Now()
					if err := syscall.Kill(n.PID, syscall.SIGTERM); err != nil {
						t.Fatal(err)
					}
					for ; harness.Running(n.PID); time.Sleep(50 * time.Millisecond) {
						if time.Since(began) > longestStop {
							t.Fatalf("%s has not stopped", n.Name)
						}
					}
					t.Logf("%s stopped in %v", n.Name, time.Since(began).Round(time.Second/10))
					c.Restart(n.Name)
					c.WaitReady(n.Name)
					if n.Role == "tap" {
						time.Sleep(5 * time.Second) // HAProxy wants two good checks.
					}
				}
				answers := tr.wantAllWhole(t)
				t.Logf("%d answers, %d challenges", len(answers), c.WantClean().Challenges)
				c.WantSealed(answers...)
				if coverage := c.Standing().Claims.Coverage; coverage.State != "holds" {
					t.Errorf("coverage is %s: %s", coverage.State, coverage.Because)
				}
			})
		})
	}
	all.Wait()
}
