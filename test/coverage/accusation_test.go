package coverage

import (
	"fmt"
	"io"
	"net"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/receipt"
	"github.com/tapseal/tapseal/standing"
	"github.com/tapseal/tapseal/test/bubble"
	"github.com/tapseal/tapseal/test/support/longtest"
)

// forward passes the connections to one tap's address on to another tap, as a load balancer would.
func forward(t *testing.T, c *bubble.Cluster, from, to string) (stop func()) {
	address := func(tap string) string { return strings.TrimPrefix(c.Node(tap).Public, "http://") }
	balancer, target := c.Machine("balancer"), address(to)
	listener, err := balancer.Listen(address(from))
	if err != nil {
		t.Fatal(err)
	}
	pipe := func(dst, src net.Conn) {
		io.Copy(dst, src)
		dst.Close()
	}
	go func() {
		for {
			client, err := listener.Accept()
			if err != nil {
				return
			}
			tap, err := balancer.Dial(t.Context(), target)
			if err != nil {
				client.Close()
				continue
			}
			go pipe(client, tap)
			go pipe(tap, client)
		}
	}()
	return func() { listener.Close() }
}

// wantOnlyGaps fails the test if there is any finding but that of a tap which went and came back.
func wantOnlyGaps(t *testing.T, c *bubble.Cluster) {
	t.Helper()
	for _, f := range c.Findings() {
		if f.Cause != evidence.TapSilent && f.Cause != evidence.TapReturned {
			t.Errorf("%s about %s: %s", f.Cause, f.Subject, f.Detail())
		}
	}
}

// The tap that takes over was added after the user had fetched the accord.
func TestALinkThatFailsOverToAnotherTapConcealsNothing(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, "--vaults=3", "--policy=probe=500ms")
		user, err := receipt.NewVerifier(t.Context(), receipt.Config{Accord: c.Accord(), Console: c.Node("office-0").Public, HTTPClient: c.HTTP})
		if err != nil {
			t.Fatal(err)
		}
		c.WaitSealed(c.Amend(c.Add("tap-1")))
		c.Kill("tap-0")
		stop := forward(t, c, "tap-0", "tap-1")
		answer := c.WaitAnswer("tap-0", bubble.Request("Hello", 20, false))
		time.Sleep(10 * time.Second)
		stop()
		c.Restart("tap-0")
		time.Sleep(10 * time.Second)

		c.WantClean()
		wantOnlyGaps(t, c)
		for _, checker := range c.Names("checker") {
			if c.Metric(checker, `checker_probes_total{found="rerouted"}`) == 0 {
				t.Errorf("no probe of %s was forwarded", checker)
			}
		}
		status, err := user.Prove(t.Context(), &receipt.Exchange{Request: answer.Request, Response: answer.Response, Receipt: answer.Receipt})
		if err != nil || status.State != receipt.Sealed {
			t.Errorf("the forwarded answer is %q: %v", status.State, err)
		}
	})
}

func TestAddressesThatAreSwappedAndSwappedBackConcealNothing(t *testing.T) {
	longtest.Only(t) // package checker tests the rule
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, "--taps=2", "--vaults=3", "--policy=probe=500ms", "--policy=restart_budget=100")
		heal := c.Partition([]string{"checker-0", "checker-1"}, []string{"replica", "checker-2"})
		for range 2 {
			c.Kill("tap") // Neither could otherwise listen where the other still does.
			c.Amend(func(terms *wire.Terms) {
				x, y := bubble.Entry(terms, "tap-0"), bubble.Entry(terms, "tap-1")
				x.Public, y.Public = y.Public, x.Public
			})
			c.Restart("tap")
			time.Sleep(5 * time.Second)
		}
		heal()
		time.Sleep(10 * time.Second)
		if f := c.Findings(); slices.ContainsFunc(f, func(f *evidence.Finding) bool { return f.Kind() == "concealment" || f.Cause == evidence.BypassUnproven }) {
			t.Errorf("the findings are %v", f)
		}
		if c.Metric("checker-0", `checker_probes_total{found="rerouted"}`) == 0 {
			t.Error("no probe met the other tap")
		}
	})
}

// Each replica's clock is wrong in turn, then two at once, and then a tap's.
func TestWrongClocksGiveNoFindingAndLeaveLaterPeriodsAlone(t *testing.T) {
	const day = 24 * time.Hour
	for _, replicas := range longtest.Pick([]int{3}, []int{3, 4}) {
		t.Run(fmt.Sprint(replicas, " replicas"), func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				c := bubble.Start(t, fmt.Sprint("--replicas=", replicas), "--vaults=3", "--epoch=2s", "--samples=5", "--policy=overdue=5s")
				stop := c.StartLoad(bubble.Load{Rate: 5})
				for i, wrong := range [][]string{{"replica-0"}, {"replica-1"}, {"replica-2"}, {"replica-0", "replica-1"}, {"tap-0"}} {
					for _, ahead := range []time.Duration{[]time.Duration{time.Minute, 400 * day}[i%2], -day, 0} {
						for _, name := range wrong {
							c.Skew(name, ahead)
							time.Sleep(time.Second)
						}
						time.Sleep(2 * time.Second)
					}
				}
				time.Sleep(10 * time.Second)

				// Five requests a second, and probes, in at most three whole epochs.
				s := c.StandingBetween(time.Now().Add(-5*time.Second), time.Time{})
				// Probes come at random, and one time in fifty two checkers send none in so short a time.
				coverage := s.Claims.Coverage
				unprobed := coverage.Links[0].Probes == 0 && coverage.Because == "Too few probes have got a receipt from tap-0 to show that a bypass would be seen."
				if n := s.Claims.Answers.Requests + s.Claims.Answers.AwaitingRequests; n < 20 || n > 60 || coverage.State != standing.Holds && !unprobed {
					t.Errorf("the last 5 s have %d requests. %s", n, s.Because)
				}
				if failed := stop().Failed(); len(failed) > 0 {
					t.Errorf("%d requests failed", len(failed))
				}
				c.WantClean()
				wantOnlyGaps(t, c)
				for _, e := range c.Reading().Epochs[1:] {
					if (e.Timesheet.Length - 2*time.Second).Abs() > 500*time.Millisecond {
						t.Errorf("epoch %d counts as %v of the accelerators' time: %+v", e.Epoch, e.Timesheet.Length, *e.Timesheet)
					}
				}
				if s := c.Standing(); !s.Overall.InOrder() {
					t.Errorf("the whole life is %s: %s", s.Overall, s.Because)
				}
			})
		})
	}
}

// The replicas end their watches of an epoch a moment after its seal. Until then those have the next epoch's time too.
func TestAnEpochHasItsOwnLengthAsSoonAsItIsSealed(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, "--vaults=3", "--epoch=2s", "--samples=5")
		c.WaitSealed(2)
		for range 100 {
			time.Sleep(37 * time.Millisecond)
			for _, e := range c.Reading().Epochs[1:] {
				if (e.Timesheet.Length - e.Length).Abs() > 200*time.Millisecond {
					t.Fatalf("epoch %d lasted %v, and counts as %+v", e.Epoch, e.Length, *e.Timesheet)
				}
			}
		}
	})
}
