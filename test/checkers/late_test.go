package checkers

import (
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/standing"
	"github.com/tapseal/tapseal/test/bubble"
)

// stopTwoEngines has two checkers' engines fail at everything, until the result is called.
func (c *testCluster) stopTwoEngines() (mend func()) {
	var down atomic.Bool
	for n := range 2 {
		c.replaceReplayer(n, func(*link.Exchange) bool { return down.Load() })
	}
	c.WaitReady("checker")
	down.Store(true)
	return func() { down.Store(false) }
}

func TestLinksServeWhileTwoCheckersEnginesAreDown(t *testing.T) {
	for name, cheats := range map[string]bool{"an honest operator": false, "a cheat": true} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				c := start(t, "--vaults=3", "--samples=2", "--epoch=1s", "--policy=overdue=3s", "--policy=probe=1000h")
				mend := c.stopTwoEngines()
				if cheats {
					c.RestartWith("gateway", "--cheat=other-model=1")
					c.WaitAnswer("tap-0", askFor("nano"))
				}
				stop := c.StartLoad(bubble.Load{Rate: 2})
				c.WaitSealed(c.Progress().Sealed + 25)
				c.WaitSealed(c.Progress().Sealed + 25)
				if failed := stop().Failed(); len(failed) > 0 {
					t.Errorf("%d requests failed, the first with %s", len(failed), failed[0].Response)
				}
				if s := c.Standing(); s.Overall != standing.ComplianceUnconfirmed || s.Claims.Answers.State != standing.Unconfirmed {
					t.Errorf("meanwhile the standing is %v, and the answers are %v", s.Overall, s.Claims.Answers.State)
				}
				mend()
				sum, want := c.Settle(), 0
				if cheats {
					want = sum.Challenges
				}
				if sum.Challenges < 90 || sum.Mismatch != want || sum.Match != sum.Challenges-want {
					t.Errorf("the audit found %+v", sum)
				}
			})
		})
	}
}

func TestRestartsOfTheCheckersDoNotRenewTheirPatience(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := start(t, "--vaults=3", "--samples=2", "--epoch=1s", "--policy=overdue=2s", "--policy=patience=20s", "--policy=probe=1000h")
		mend := c.stopTwoEngines()
		for i := range 4 {
			if a := c.Post("tap-0", askFor("nano")); a.Whole() == (i == 3) || i == 3 && !strings.Contains(string(a.Response), "model_not_attested") {
				t.Fatalf("after %d restarts, a request got %d", i, a.Status)
			}
			c.Restart("checker")
			time.Sleep(10 * time.Second)
		}
		mend()
		c.WaitAnswer("tap-0", askFor("nano"))
	})
}

func TestNoModelIsBroughtBackWhileTheCheckersLackItsEngines(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := start(t, "--vaults=3", "--samples=2", "--epoch=2s", "--policy=overdue=2s", "--policy=probe=1000h")
		var off atomic.Bool
		for n := range 2 {
			c.replaceReplayer(n, func(x *link.Exchange) bool { return off.Load() && x.Model == "small" })
		}
		c.WaitReady("checker")
		c.WaitSealed(c.Amend(c.SetModels("nano")))
		off.Store(true)
		time.Sleep(5 * time.Second)
		c.WaitSealed(c.Amend(c.SetModels("nano", "small")))
		if a := c.Post("tap-0", askFor("small")); !strings.Contains(string(a.Response), "model_not_attested") {
			t.Errorf("a request got %d", a.Status)
		}
	})
}

// The backlog's openings are over twice what the replicas have room for, and the vaults open them faster than they are replayed.
func TestABacklogsOpeningsDoNotFillTheReplicas(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := bubble.New(t, "--taps=1", "--vaults=3", "--samples=4", "--epoch=2s", "--policy=probe=1000h")
		for _, name := range c.Names("replica") {
			free, total, _ := c.Disk(name).Space()
			c.Disk(name).SetFree(60<<20 - (total - free))
		}
		c.Restart(c.Names()...)
		c.WaitReady(c.Names()...)
		c.Kill("office")
		stop := c.StartLoad(bubble.Load{Rate: 2, Key: "an agent", Body: func(n int) string {
			return bubble.Request(fmt.Sprint(n, strings.Repeat("a", 600<<10)), 1, false)
		}})
		time.Sleep(50 * time.Second)
		if failed := stop().Failed(); len(failed) > 0 {
			t.Fatalf("%d long prompts were refused", len(failed))
		}
		c.Pause("replayer")
		c.Restart("office")
		stop = c.StartLoad(bubble.Load{Rate: 2})
		time.Sleep(20 * time.Second)
		c.Resume("replayer")
		c.WantClean()
		if failed := stop().Failed(); len(failed) > 0 {
			t.Errorf("%d short requests failed, the first with %d", len(failed), failed[0].Status)
		}
	})
}
