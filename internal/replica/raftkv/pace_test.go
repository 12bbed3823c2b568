package raftkv

import (
	"fmt"
	"testing"
	"time"

	"github.com/tapseal/tapseal/test/support/sim"
)

func TestALeaderLastsOnSlowDisks(t *testing.T) {
	sim.Test(t, func(t *testing.T) {
		c := startCluster(t, 4)
		leader, followers := c.roles()
		c.kill(leader)
		for _, h := range followers {
			h.slow.Store(int64(1200 * time.Millisecond))
		}
		began := time.Now()
		for i := range 10 {
			c.create(followers[1], fmt.Sprint(i), "value")
		}
		if took := time.Since(began); took > time.Minute {
			t.Errorf("ten writes took %v", took)
		}
	})
}

func TestALeaderOutlastsTheFirstSlowWrite(t *testing.T) {
	for _, slow := range []string{"all", "the leader", "the followers"} {
		t.Run(slow, func(t *testing.T) {
			sim.Test(t, func(t *testing.T) {
				c := startCluster(t, 4)
				leader, followers := c.roles()
				c.create(leader, "before", "value")
				term := leader.store.Load().state.Load().term
				for _, h := range map[string][]*host{"all": c.hosts, "the leader": {leader}, "the followers": followers}[slow] {
					h.slow.Store(int64(1200 * time.Millisecond))
				}
				c.create(leader, "k", "value")
				time.Sleep(5 * time.Second)
				if later := leader.store.Load().state.Load().term; later > term {
					t.Errorf("it took %d elections", later-term)
				}
			})
		})
	}
}

func TestALeaderWhoseDiskHangsIsSoonReplaced(t *testing.T) {
	sim.Test(t, func(t *testing.T) {
		c := startCluster(t, 4)
		leader, followers := c.roles()
		leader.slow.Store(int64(20 * time.Second))
		began := time.Now()
		c.create(followers[0], "k", "value")
		if took := time.Since(began); took > 6*time.Second {
			t.Errorf("a write took %v", took)
		}
	})
}
