package raftkv

import (
	"os"
	"testing"

	"github.com/tapseal/tapseal/test/support/sim"
)

func TestReadErrorsAtEveryReplicasStartCostOnlyTime(t *testing.T) {
	sim.Test(t, func(t *testing.T) {
		c := startCluster(t, 3)
		leader, _ := c.roles()
		c.commit(leader, create("k", "first"))
		c.kill(c.hosts...)
		for _, h := range c.hosts {
			c.must(os.Rename(h.path(), h.path()+".aside"))
			c.must(os.Symlink("/proc/self/mem", h.path())) // whose first byte gives EIO
		}
		c.start(c.hosts...)
		for _, h := range c.hosts {
			c.waitsAtGuard(h, "input/output error")
		}
		for _, h := range c.hosts {
			c.must(os.Rename(h.path()+".aside", h.path()))
		}
		c.expect("k", "first", c.hosts...)
	})
}
