package replica

import (
	"bytes"
	"errors"
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/quorum"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/test/support/knownbug"
	"github.com/tapseal/tapseal/test/support/sim"
)

// The liar has Raft keep rubbish for the next seal, and is then turned off. The three that are left are a majority.
func TestRubbishInASlotIsPassedOver(t *testing.T) {
	sim.Test(t, func(t *testing.T) {
		c := newClusterOfFour(t)
		c.awaitReady()
		c.await(func(s quorum.Status) bool { return s.Published >= 1 })
		slot := c.replicas[liarName].local().NextSlot(evidence.Chain, 0)
		slot.Epoch += 2 // which nobody has proposed for yet
		c.tamper(slot, []byte("rubbish"))
		unendorsed := &evidence.Certificate{Slot: slot}
		c.Sign(unendorsed, liarName)
		must(t, c.replicas[liarName].raft.Create(c.ctx, tieKey(slot, 1), wire.Marshal(unendorsed), func(string, []byte) bool { return false }))
		c.stops[liarName]()
		c.eventually("later epochs are sealed", func() bool { return c.replicas["replica-1"].local().LastSealed() > slot.Epoch })
	})
}

// The liar has two rival openings endorsed, and each cosigned by some of the others. It is then turned off.
func TestTheAuditGoesOnOnceALiarIsTurnedOff(t *testing.T) {
	sim.Test(t, func(t *testing.T) {
		c := newClusterOfFour(t)
		epoch := c.sealed(c.tap("tap-0").serve(5))
		c.drawThrough(epoch)
		c.status()
		slot, rivals := c.rivalBatches(epoch)
		for i, group := range [][]string{c.honest()[:2], c.honest()[2:]} {
			c.tamper(slot, rivals[i])
			c.eventually("they have the rival", func() bool {
				held, _, _ := c.replicas[group[0]].raft.Get(slot.String())
				return bytes.Equal(held, rivals[i])
			})
			if names := c.cosigners(slot, group...); len(names) != len(group) {
				t.Fatalf("of %v, only %v cosigned", group, names)
			}
		}
		c.stops[liarName]()
		time.Sleep(20 * time.Second)
		var broken error
		if !c.replicas["replica-1"].local().IsDecided(slot) {
			broken = errors.New("the slot is never decided")
		}
		knownbug.Shows(t, broken, "never decided")
	})
}
