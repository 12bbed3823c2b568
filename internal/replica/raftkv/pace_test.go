package raftkv

import (
	"fmt"
	"testing"
	"time"

	"github.com/tapseal/tapseal/test/support/sim"
)

func TestALeaderLastsOnSlowDisks(t *testing.T) {
	for what, slow := range map[string]int{"all are slow": 4, "one that is needed is slow": 1} {
		t.Run(what, func(t *testing.T) {
			sim.Test(t, func(t *testing.T) {
				c := startCluster(t, 4)
				leader, followers := c.roles()
				c.kill(leader)
				for _, h := range append(followers, leader)[:slow] {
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
		})
	}
}
