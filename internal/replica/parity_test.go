package replica

import (
	"testing"
	"time"

	"github.com/tapseal/tapseal/test/support/sim"
)

func TestAnOldEpochThatRotsOnEveryReplicaIsRebuilt(t *testing.T) {
	sim.Test(t, func(t *testing.T) {
		c, _ := agedCluster(t, 24)
		c.pass(5 * time.Second)
		for name := range c.replicas {
			for _, file := range c.chapterFiles(name, 1) {
				c.drive(name).Flip(file, 8*len(c.file(name, file))/2)
			}
		}
		for name := range c.replicas {
			c.eventually(name+" is mended", func() bool { return c.hasChapters(name, 16) })
			c.wantWhole(name, 24, 72)
		}
	})
}
