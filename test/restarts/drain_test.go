package restarts

import (
	"fmt"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/node"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/standing"
	"github.com/tapseal/tapseal/test/bubble"
	"github.com/tapseal/tapseal/test/support/longtest"
)

// startPatient starts a cluster whose taps and gateways have the default drain.
func startPatient(t *testing.T, flags ...string) *bubble.Cluster {
	drain := "=--drain=" + wire.LongestDrain.String()
	return bubble.Start(t, append(flags, "--vaults=3", "--pace=10", "--epoch=10s", "--samples=4",
		"--node-flag=tap"+drain, "--node-flag=gateway"+drain)...)
}

// stopDuring stops a node a second into an answer of 40 s, which must end whole, and returns how long that took.
func stopDuring(t *testing.T, c *bubble.Cluster, name string) time.Duration {
	answered := make(chan bubble.Answer, 1)
	go func() { answered <- c.Post("tap-0", bubble.Request("A long one", 400, true)) }()
	time.Sleep(time.Second)
	began := time.Now()
	c.Stop(name)
	took := time.Since(began)
	c.Restart(name)
	c.WaitReady(name)
	a := <-answered
	if !a.Whole() {
		t.Fatalf("the stream ended with %q", a.Response[max(0, len(a.Response)-200):])
	}
	c.WantClean()
	c.WantSealed(a)
	return took
}

func TestATapThatDrainsBehindABalancerClosesItsPortAndCostsNoCoverage(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := startPatient(t, "--taps=2", "--policy=probe=1s", "--policy=gap_budget=10s")
		const balancer = "http://127.0.0.3:80"
		c.Redirect(balancer, c.Node("tap-0").Public)
		time.AfterFunc(10*time.Second, func() { // The tap has had no earlier sign of it.
			if a := c.Post(balancer, bubble.Request("A late one", 330, true)); !a.Whole() {
				t.Errorf("the balancer's client got status %d, and no whole answer", a.Status)
			}
		})
		time.AfterFunc(20*time.Second, func() {
			if a := c.Post("tap-0", short); a.Status != 0 {
				t.Errorf("a new client got status %d", a.Status)
			}
		})
		if took := stopDuring(t, c, "tap-0"); took > 45*time.Second {
			t.Errorf("the tap stayed for %v", took)
		}
		if got := c.Standing().Claims.Coverage; got.State != standing.Holds || got.UnrecordedSeconds > 3 {
			t.Errorf("%v s are unrecorded. %s", got.UnrecordedSeconds, got.Because)
		}
	})
}

func TestATapWithNoBalancerRefusesNobodyWhileItsOldAnswersEnd(t *testing.T) {
	for name, taps := range map[string]int{"alone": 1, "among others": 2, "monitored": 2, "lingering": 2} {
		t.Run(name, func(t *testing.T) {
			if name != "alone" {
				longtest.Only(t)
			}
			bubble.Test(t, func(t *testing.T) {
				flags, longest := []string{fmt.Sprint("--taps=", taps)}, 46*time.Second
				if name == "lingering" { // as deploy/tap.conf and the chart have it; otherwise like a monitored one
					flags, longest = append(flags, "--node-flag=tap=--linger=10s"), longest+20*time.Second
				}
				c := startPatient(t, flags...)
				if name == "monitored" {
					response, err := c.HTTP.Get(c.Node("tap-0").Public + "/health")
					if err != nil {
						t.Fatal(err)
					}
					response.Body.Close()
					longest += 20 * time.Second // Each of the load's two spare connections may bring one more answer.
				}
				began := time.Now()
				stop := c.StartLoad(bubble.Load{Rate: 1, Body: twoSeconds, To: []string{"tap-0"}})
				took := stopDuring(t, c, "tap-0")
				if took > longest {
					t.Errorf("the tap stayed for %v", took)
				}
				for _, a := range stop().Failed() {
					if after := a.Ended.Sub(began) - time.Second; after < took-time.Second {
						t.Fatalf("a request failed with status %d, %v into a drain of %v", a.Status, after, took)
					}
				}
			})
		})
	}
}

func TestAClientWithAnotherNameForALinkDoesNotCloseIt(t *testing.T) {
	longtest.Only(t)
	bubble.Test(t, func(t *testing.T) {
		c := startPatient(t, "--taps=2")
		const alias = "http://127.0.0.3:80"
		c.Redirect(alias, c.Node("tap-0").Public)
		time.AfterFunc(10*time.Second, func() { c.Post(alias, short) })
		answered := make(chan bubble.Answer, 1)
		time.AfterFunc(20*time.Second, func() { answered <- c.Post("tap-0", short) })
		stopDuring(t, c, "tap-0")
		if a := <-answered; !a.Whole() {
			t.Errorf("another client got status %d", a.Status)
		}
	})
}

func TestNoTrafficUnderAnotherNameClosesALinkThatHasClientsOfItsOwn(t *testing.T) {
	longtest.Only(t)
	bubble.Test(t, func(t *testing.T) {
		c := startPatient(t, "--taps=2", "--policy=probe=10s")
		const alias = "http://127.0.0.3:80"
		c.Redirect(alias, c.Node("tap-0").Public)
		stop := c.StartLoad(bubble.Load{Rate: 1, Body: twoSeconds, To: []string{"tap-0"}})
		time.Sleep(30 * time.Second)
		for i := range time.Duration(20) {
			time.AfterFunc(i*time.Second, func() { c.Post(alias, bubble.Request("A stranger's", 100, true)) })
		}
		failed := make(chan bubble.History, 1)
		time.AfterFunc(30*time.Second, func() { failed <- stop().Failed() }) // Each takes 10 s at this pace.
		if took := stopDuring(t, c, "tap-0"); took > 46*time.Second {
			t.Errorf("the tap stayed for %v", took)
		}
		for _, a := range <-failed {
			t.Errorf("a request got status %d at %v", a.Status, a.Ended)
		}
	})
}

// The tap listens at another port, so probes find its own closed, and it has signed no drain.
func TestAClosedPortIsNoDrainWithoutTheTapsWord(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := startPatient(t, "--policy=probe=1s")
		c.Chat(4)
		c.WantClean()
		c.Adjust("tap-0", func(self *node.Self) { self.Machine = elsewhere{self.Machine, self.Node().Public} })
		c.Restart("tap-0")
		time.Sleep(25 * time.Second)
		if got := c.Standing().Claims.Coverage; !strings.Contains(got.Because, "Probes failed") {
			t.Error(got.Because)
		}
	})
}

type elsewhere struct {
	node.Machine
	public string
}

func (m elsewhere) Listen(address string) (net.Listener, error) {
	if strings.HasSuffix(m.public, address) {
		address = address[:len(address)-1]
	}
	return m.Machine.Listen(address)
}

func TestALinksOnlyGatewayWaitsForItsOldAnswersAndNotForNewOnes(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := startPatient(t, "--gateways=1")
		defer c.StartLoad(bubble.Load{Rate: 1, Body: twoSeconds})()
		if took := stopDuring(t, c, "gateway-0"); took > 45*time.Second {
			t.Errorf("the gateway stayed for %v", took)
		}
	})
}

func TestOneStreamUnderAnotherNameDoesNotCloseALinkWithOthersOpen(t *testing.T) {
	longtest.Only(t)
	bubble.Test(t, func(t *testing.T) {
		c := startPatient(t, "--taps=2")
		const alias = "http://127.0.0.3:80"
		c.Redirect(alias, c.Node("tap-0").Public)
		go c.Post("tap-0", bubble.Request("Another customer's", 350, true))
		time.AfterFunc(10*time.Second, func() { c.Post(alias, bubble.Request("A stranger's", 200, true)) })
		answered := make(chan bubble.Answer, 1)
		time.AfterFunc(28*time.Second, func() { answered <- c.Post("tap-0", short) })
		stopDuring(t, c, "tap-0")
		if a := <-answered; !a.Whole() {
			t.Errorf("a customer got status %d", a.Status)
		}
	})
}

func TestADrainingTapKnowsItsBalancerThoughTheProbesHaveChanged(t *testing.T) {
	longtest.Only(t)
	for name, change := range map[string]func(*bubble.Cluster){
		"faster": func(c *bubble.Cluster) { c.Amend(c.SetPolicy("probe=1s")) },
		"away":   func(c *bubble.Cluster) { c.Kill("checker-0", "checker-1", "checker-2") },
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				c := startPatient(t, "--taps=2", "--policy=probe=4s")
				const balancer = "http://127.0.0.3:80"
				c.Redirect(balancer, c.Node("tap-0").Public)
				time.Sleep(20 * time.Second)
				change(c)
				time.Sleep(50 * time.Second)
				go c.Post(balancer, bubble.Request("A long one", 300, true))
				time.Sleep(time.Second)
				late := make(chan bubble.Answer, 1)
				time.AfterFunc(10*time.Second, func() { late <- c.Post(balancer, bubble.Request("A late one", 330, true)) })
				c.Stop("tap-0")
				if a := <-late; !a.Whole() {
					t.Errorf("the balancer's client got status %d, and no whole answer", a.Status)
				}
			})
		})
	}
}

func TestTheFirstBurstOfProbesHidesNoBalancer(t *testing.T) {
	longtest.Only(t)
	bubble.Test(t, func(t *testing.T) {
		c := startPatient(t, "--taps=2", "--policy=probe=10s")
		const balancer = "http://127.0.0.3:80"
		c.Redirect(balancer, c.Node("tap-0").Public)
		for range 20 { // Checkers may send so many before their first receipts.
			go c.Post("tap-0", short)
		}
		time.AfterFunc(10*time.Second, func() { c.Post(balancer, bubble.Request("A late one", 330, true)) })
		time.AfterFunc(20*time.Second, func() {
			c.HTTP.CloseIdleConnections()
			if a := c.Post("tap-0", short); a.Status != 0 {
				t.Errorf("a new client got status %d", a.Status)
			}
		})
		stopDuring(t, c, "tap-0")
	})
}
