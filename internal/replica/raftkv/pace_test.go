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
