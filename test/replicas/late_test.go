package replicas

import (
	"context"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/tapseal/tapseal/core/rpc"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/proto/ballotpb"
	"github.com/tapseal/tapseal/standing"
	"github.com/tapseal/tapseal/test/bubble"
)

// These tests are about service while the inspection is late. Seals are overdue after 6 s.

func startImpatient(t *testing.T, flags ...string) *testCluster {
	usual := []string{"--taps=2", "--vaults=5", "--samples=2", "--epoch=2s", "--policy=overdue=4s", "--policy=probe=1000h"}
	return unwatched(t, append(usual, flags...)...)
}

// restartWithout kills every node, and starts all but some again.
func (c *testCluster) restartWithout(absent ...string) {
	c.WaitSealed(1)
	time.Sleep(2 * time.Second)
	c.Kill(c.Names()...)
	c.Restart(slices.DeleteFunc(c.Names(), func(name string) bool { return slices.Contains(absent, name) })...)
	c.WaitAnswer("tap-0", greeting)
}

var greeting = bubble.Request("Hello", 5, false)

// serveFor sends a request every second, and fails the test unless each is answered.
func (c *testCluster) serveFor(d time.Duration) (answers []bubble.Answer) {
	c.t.Helper()
	for began := time.Now(); time.Since(began) < d; time.Sleep(time.Second) {
		a := c.Post("tap-0", greeting)
		if !a.Whole() {
			c.t.Fatalf("after %v a request got status %d; the tap says %v, and a replica %v",
				time.Since(began), a.Status, c.Ready("tap-0"), c.Ready("replica-0"))
		}
		answers = append(answers, a)
	}
	return answers
}

func (c *testCluster) wantStopped(why string) {
	c.t.Helper()
	err := c.Ready("replica-0")
	if c.Post("tap-0", greeting).Whole() || err == nil || !strings.Contains(err.Error(), why) || strings.Contains(err.Error(), "go on") {
		c.t.Fatalf("the link should have stopped, and a replica says %v", err)
	}
}

func TestLinksServeWithoutOneNodeAfterEveryNodeHasRestarted(t *testing.T) {
	longUnderRace(t)
	for _, absent := range []string{"vault-4", "tap-1", "checker-2", "office-0", "replica-3"} {
		t.Run(absent, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				c := startImpatient(t)
				c.restartWithout(absent)
				sealed := c.Progress().Sealed
				answers := c.serveFor(15 * time.Second)
				c.Kill("replica-1") // It must remember how long it has served.
				c.Restart("replica-1")
				answers = append(answers, c.serveFor(15*time.Second)...)
				if err := c.Ready("replica-0"); err == nil || !strings.Contains(err.Error(), "heard from "+absent) {
					t.Errorf("a replica says %v", err)
				}
				if now := c.Progress().Sealed; now != sealed {
					t.Fatalf("epoch %d was sealed meanwhile", now)
				}
				if s := c.Standing(); s.Overall != standing.ComplianceUnconfirmed || s.Claims.Answers.State == standing.Holds {
					t.Errorf("meanwhile the standing is %v, and the answers are %v", s.Overall, s.Claims.Answers.State)
				}
				c.Restart(absent)
				answers = append(answers, c.serveFor(8*time.Second)...)
				c.WantClean()
				c.WantSealed(answers...)
				if e := c.Epochs()[sealed]; e.Length < 30*time.Second || e.Verdicts().Challenges < 30 {
					t.Errorf("the long epoch has a length of %v, and %d challenges", e.Length, e.Verdicts().Challenges)
				}
			})
		})
	}
}

// The operator keeps a vault off, and cheats only while no epoch can be sealed.
func TestACheatIsCaughtOnceTheSealHasStoppedWaiting(t *testing.T) {
	longUnderRace(t)
	bubble.Test(t, func(t *testing.T) {
		c := startImpatient(t)
		c.restartWithout("vault-4")
		time.Sleep(8 * time.Second)
		c.RestartWith("gateway", "--cheat=other-model=1")
		c.WaitAnswer("tap-0", greeting)
		c.serveFor(10 * time.Second)
		c.Kill("gateway")
		c.Restart("vault-4")
		if sum := c.Settle(); sum.Mismatch < 10 {
			t.Errorf("the audit found %+v", sum)
		}
	})
}

func TestServiceIsExtendedOnlySoFar(t *testing.T) {
	longUnderRace(t)
	for name, test := range map[string]struct {
		absent, patience string
		serves, stops    time.Duration // after the restart
	}{
		"for the inspection, by the patience":        {"checker-2", "45s", 42 * time.Second, 52 * time.Second},
		"for the operator, by the patience":          {"vault-4", "10s", 8 * time.Second, 17 * time.Second},
		"for the operator, as far as samples follow": {"vault-4", "45s", 22 * time.Second, 34 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				c := startImpatient(t, "--epoch=500ms", "--policy=patience="+test.patience)
				c.restartWithout(test.absent)
				c.serveFor(test.serves)
				time.Sleep(test.stops - test.serves)
				c.wantStopped(test.absent)
				c.Restart("replica-1")
				time.Sleep(5 * time.Second)
				c.wantStopped(test.absent)
				c.Restart(test.absent)
				c.WaitAnswer("tap-0", greeting)
			})
		})
	}
}

// The operator lets its vault be heard, and then blocks the ballots.
func TestAWaitThatIsOverExcusesNoOtherDelayOfTheSeal(t *testing.T) {
	longUnderRace(t)
	bubble.Test(t, func(t *testing.T) {
		c := startImpatient(t)
		var blocked atomic.Bool
		block := func(ctx context.Context, method string, req, reply any, cc *grpc.ClientConn, call grpc.UnaryInvoker, opts ...grpc.CallOption) error {
			if blocked.Load() && (method == ballotpb.Ballots_Vote_FullMethodName || method == ballotpb.Ballots_Lead_FullMethodName) {
				return status.Error(codes.Unavailable, "blocked")
			}
			return call(ctx, method, req, reply, cc, opts...)
		}
		for _, name := range c.Names("replica") {
			c.SetHooks(name, rpc.Hooks{Dial: []grpc.DialOption{grpc.WithChainUnaryInterceptor(block)}})
		}
		c.restartWithout("vault-4")
		c.serveFor(10 * time.Second)
		blocked.Store(true)
		sealed := c.Progress().Sealed
		c.Restart("vault-4")
		time.Sleep(10 * time.Second)
		c.wantStopped("is overdue")
		if now := c.Progress().Sealed; now != sealed {
			t.Errorf("epoch %d was sealed meanwhile", now)
		}
	})
}

// No reveal is recorded until two checkers have been heard. That is not held against the vaults, nor does it stop the link.
func TestLinksServeWhileRevealsWaitForTwoCheckers(t *testing.T) {
	longUnderRace(t)
	bubble.Test(t, func(t *testing.T) {
		c := startImpatient(t, "--deadline=3s")
		c.WaitSealed(1)
		answers := c.Chat(4)
		c.Kill("vault")
		bubble.Eventually(t, "a draw that awaits its openings", func() bool { p := c.Progress(); return p.Drawn > p.Settled+1 })
		c.Kill("replica", "checker")
		c.Restart("replica", "vault", "checker-0")
		c.WaitAnswer("tap-0", greeting)
		settled := c.Progress().Settled
		answers = append(answers, c.serveFor(25*time.Second)...)
		if now := c.Progress().Settled; now != settled {
			t.Errorf("epoch %d was settled meanwhile, so this showed nothing", now)
		}
		c.Restart("checker-1", "checker-2")
		answers = append(answers, c.serveFor(8*time.Second)...)
		c.WantClean()
		c.WantSealed(answers...)
	})
}

func TestLinksServeWithoutAnyOfficeForThePolicysPatience(t *testing.T) {
	longUnderRace(t)
	bubble.Test(t, func(t *testing.T) {
		c := startImpatient(t, "--policy=patience=20s")
		c.WaitSealed(1)
		c.Kill("office")
		drawn := c.Progress().Drawn
		answers := c.serveFor(22 * time.Second)
		if s := c.Standing(); c.Progress().Drawn > drawn+1 || s.Overall != standing.ComplianceUnconfirmed {
			t.Errorf("without the office, the audit is at %+v, and the standing is %v", c.Progress(), s.Overall)
		}
		time.Sleep(12 * time.Second)
		c.wantStopped("see to the office")
		c.Restart("office")
		answers = append(answers, c.WaitAnswer("tap-0", greeting))
		c.WantClean()
		c.WantSealed(answers...)
	})
}

// A seal is cut, and then waits for somebody to hold its pledge. The operator could end that wait by starting its tap.
func TestAWaitThatTheOperatorCouldEndIsChargedToIt(t *testing.T) {
	longUnderRace(t)
	bubble.Test(t, func(t *testing.T) {
		c := startImpatient(t, "--epoch=500ms")
		c.WaitSealed(4)
		c.Kill("office", "checker", "tap-1")
		answers := c.serveFor(26 * time.Second)
		time.Sleep(10 * time.Second)
		c.wantStopped("tap-1")
		c.Restart("office", "checker", "tap-1")
		c.WaitAnswer("tap-0", greeting)
		c.WantClean()
		c.WantSealed(answers...)
		if !slices.ContainsFunc(c.Epochs(), func(e *evidence.Summary) bool { return e.Length > 26*time.Second && e.Totals.Exchanges >= 20 }) {
			t.Error("no epoch's length counts the time for which the link served")
		}
	})
}
