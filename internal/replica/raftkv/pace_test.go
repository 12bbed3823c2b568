package raftkv

import (
	"fmt"
	"testing"
	"time"

	"github.com/tapseal/tapseal/test/support/knownbug"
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

// The stores learn that a disk is slow only from a write, by which time the followers have given the leader up.
func TestALeaderOutlastsTheFirstSlowWrite(t *testing.T) {
	sim.Test(t, func(t *testing.T) {
		c := startCluster(t, 4)
		leader, _ := c.roles()
		term := leader.store.Load().state.Load().term
		for _, h := range c.hosts {
			h.slow.Store(int64(1200 * time.Millisecond))
		}
		c.create(leader, "k", "value")
		var broken error
		if later := leader.store.Load().state.Load().term; later > term {
			broken = fmt.Errorf("it took %d elections", later-term)
		}
		knownbug.MayShow(t, broken, "elections")
	})
}
