package replica

import (
	"errors"
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/quorum"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/test/support/knownbug"
	"github.com/tapseal/tapseal/test/support/sim"
)

// The liar has Raft keep rubbish for the next seal, and is then turned off. The three that are left are a majority.
func TestTheAuditGoesOnOnceALiarIsTurnedOff(t *testing.T) {
	sim.Test(t, func(t *testing.T) {
		c := newClusterOfFour(t)
		c.awaitReady()
		c.await(func(s quorum.Status) bool { return s.Published >= 1 })
		slot := c.replicas[liarName].local().NextSlot(evidence.Chain, 0)
		slot.Epoch++ // which nobody has proposed for yet
		c.tamper(slot, []byte("rubbish"))
		c.stops[liarName]()
		time.Sleep(20 * time.Second)
		var broken error
		if c.status().Published < slot.Epoch {
			broken = errors.New("no epoch is sealed any more")
		}
		knownbug.Shows(t, broken, "no epoch is sealed")
	})
}
