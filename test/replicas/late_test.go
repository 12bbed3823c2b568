package replicas

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tapseal/tapseal/internal/health"
	"github.com/tapseal/tapseal/standing"
	"github.com/tapseal/tapseal/test/bubble"
)

// These tests are about service while some node is late. Seals are overdue after 6 s.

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
	if c.Post("tap-0", greeting).Whole() || err == nil || !strings.Contains(err.Error(), why) {
		c.t.Fatalf("the link should have stopped, and a replica says %v", err)
	}
}

// refuseFor sends a request every second, and fails the test if one is answered.
func (c *testCluster) refuseFor(d time.Duration) {
	c.t.Helper()
	for began := time.Now(); time.Since(began) < d; time.Sleep(time.Second) {
		if c.Post("tap-0", greeting).Whole() {
			c.t.Fatalf("after %v a request was answered; a replica says %v", time.Since(began), c.Ready("replica-0"))
		}
	}
}

// wantServiceSoon returns an answer that comes within 15 s.
func (c *testCluster) wantServiceSoon() (a bubble.Answer) {
	c.t.Helper()
	if !bubble.Within(15*time.Second, func() bool { a = c.Post("tap-0", greeting); return a.Whole() }) {
		c.t.Fatalf("no request is answered; the tap says %v, and a replica %v", c.Ready("tap-0"), c.Ready("replica-0"))
	}
	return a
}

func TestAfterEveryNodeHasRestartedTheLinksWaitForAnAbsentOneAndNoEpochIsStretched(t *testing.T) {
	longUnderRace(t)
	for _, absent := range []string{"vault-4", "tap-1", "checker-2", "office-0", "replica-3"} {
		t.Run(absent, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				c := startImpatient(t)
				answers := c.Chat(2)
				c.restartWithout(absent)
				c.refuseFor(15 * time.Second)
				sealed := c.Progress().Sealed
				c.Kill("replica-1") // It must remember the wait.
				c.Restart("replica-1")
				c.refuseFor(15 * time.Second)
				c.wantStopped("waiting to hear from " + absent + ":")
				if ledger := c.Status()[0]; ledger.State != health.Behind || !strings.HasSuffix(ledger.Detail, "hear from "+absent) {
					t.Errorf("status says %+v", ledger)
				}
				if now := c.Progress().Sealed; now != sealed {
					t.Fatalf("epoch %d was sealed meanwhile", now)
				}
				if s := c.Standing(); s.Overall != standing.ComplianceUnconfirmed || s.Claims.Answers.State == standing.Holds {
					t.Errorf("meanwhile the standing is %v, and the answers are %v", s.Overall, s.Claims.Answers.State)
				}
				c.Restart(absent)
				answers = append(answers, c.wantServiceSoon())
				answers = append(answers, c.serveFor(8*time.Second)...)
				c.WantClean()
				c.WantSealed(answers...)
				for _, e := range c.Epochs() {
					if e.Length > 6*time.Second {
						t.Errorf("epoch %d has a length of %v", e.Epoch, e.Length)
					}
				}
			})
		})
	}
}

func TestAPowerCutAtTheOperatorsSiteNeedsNoneOfItsDeadNodes(t *testing.T) {
	longUnderRace(t)
	bubble.Test(t, func(t *testing.T) {
		c := startImpatient(t)
		answers := c.Chat(2)
		c.WaitSealed(2)
		site := c.Names("replica", "tap", "vault", "gateway")
		c.Crash(site...)
		c.Restart(slices.DeleteFunc(site, func(name string) bool { return name == "tap-1" || name == "vault-4" })...)
		answers = append(answers, c.wantServiceSoon())
		answers = append(answers, c.serveFor(10*time.Second)...)
		c.WantClean()
		c.WantSealed(answers...)
	})
}

// No reveal is recorded until the checkers have been heard. That is not held against the vaults.
func TestAWaitForCheckersMakesNoRevealLate(t *testing.T) {
	longUnderRace(t)
	bubble.Test(t, func(t *testing.T) {
		c := startImpatient(t, "--deadline=3s")
		c.WaitSealed(1)
		answers := c.Chat(4)
		c.Kill("vault")
		bubble.Eventually(t, "a draw that awaits its openings", func() bool { p := c.Progress(); return p.Drawn > p.Settled+1 })
		c.Kill("replica", "checker")
		c.Restart("replica", "vault", "checker-0")
		c.refuseFor(5 * time.Second)
		settled := c.Progress().Settled
		c.refuseFor(25 * time.Second)
		if now := c.Progress().Settled; now != settled {
			t.Errorf("epoch %d was settled meanwhile, so this showed nothing", now)
		}
		c.Restart("checker-1", "checker-2")
		answers = append(answers, c.wantServiceSoon())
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
