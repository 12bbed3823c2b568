package replicas

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/tapseal/tapseal/internal/cluster"
	"github.com/tapseal/tapseal/internal/cluster/clustertest"
	"github.com/tapseal/tapseal/internal/longtest"
)

// Each restart leaves a bare majority running, so the replica that restarted before must be back in full.
func TestFiveReplicasWithOneDeadRestartInTurn(t *testing.T) {
	longtest.Variant(t)
	t.Parallel()
	c := start(t, shape{replicas: 5, taps: 2})
	tr := c.startTraffic()
	c.waitEpochs(1)
	dead, others := c.leader()
	c.Kill(dead)
	for i, fault := range longtest.Pick([]fault{killed, restored, wiped, killed}, []fault{killed, killed, killed, killed, restored, wiped, flippedAtRest, restored}) {
		name := others[i%len(others)]
		fault(c, name)()
		c.WaitReady(name)
	}
	c.waitEpochs(2)
	c.wantNoFailure(tr)
	c.wantAllKept(tr)
	c.wantNoGap()
}

// leaveBehind stops a minority of the replicas, lets the majority publish without them, and returns the majority.
func (c *trial) leaveBehind() (majority []string) {
	majority, stale := c.replicas[:len(c.replicas)/2+1], c.replicas[len(c.replicas)/2+1:]
	c.Kill(stale...)
	c.waitEpochs(3)
	return majority
}

// waitReason waits until a node's /readyz gives a reason that contains the given words.
func (c *trial) waitReason(name, words string) {
	c.t.Helper()
	clustertest.Eventually(c.t, fmt.Sprintf("%s to say %q", name, words), func() bool {
		return c.t.Failed() || strings.Contains(fmt.Sprint(cluster.Ready(c.t.Context(), c.Node(name).Monitor)), words)
	})
}

func TestAClusterThatLostAMajorityOfDisksStopsUntilThePartiesAcceptIt(t *testing.T) {
	withThreeAndFive(t, func(t *testing.T, n int) {
		c := start(t, shape{replicas: n, taps: 1})
		tr := c.startTraffic()
		lost := c.leaveBehind()
		c.Wipe(lost...)
		tr.stop()

		// They come back one after another, and each then restarts, on whatever it has written since.
		c.Restart(c.replicas[len(lost):]...)
		for range 2 {
			for _, name := range lost {
				c.Restart(name)
				c.keepRefusing(500 * time.Millisecond)
			}
		}
		for _, name := range c.replicas {
			c.waitReason(name, "a majority of the replicas' disks")
		}
		c.keepRefusing(2 * time.Second)
	})
}
