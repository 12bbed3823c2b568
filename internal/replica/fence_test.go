package replica

import (
	"context"
	"testing"
	"time"

	"github.com/tapseal/tapseal/audit"
	"github.com/tapseal/tapseal/internal/ledger"
	"github.com/tapseal/tapseal/internal/node/nodetest"
	"github.com/tapseal/tapseal/internal/replica/kv"
	"github.com/tapseal/tapseal/internal/replica/lanes"
)

// The liar asks for a fence, with a true receipt and a forged finding as its grounds (P9).
func TestFalseEvidenceGetsNoLaneFenced(t *testing.T) {
	t.Parallel()
	c := newCluster(t, nodetest.Counts{audit.Replica: 4, audit.Tap: 2}, nil)
	tap, liar := c.tap("tap-0"), c.replicas[eraser]
	release := tap.serve(2)
	c.sealed(release)

	forged := release
	forged.Index += 100
	c.tamper(liar.local().Complain(&release)...)
	c.tamper(liar.local().Report(&audit.Finding{Cause: audit.LaneForked, Subject: tap.id.Tap, Lane: tap.id.Number, Fork: new(audit.Fork)})...)
	for _, shown := range []*audit.Release{nil, &release, &forged} {
		_, err := liar.lanes.Cut(c.ctx, []lanes.Edge{{Previous: audit.Head{Lane: tap.id}, Fence: true, Lacks: shown}})
		want(t, err, lanes.ErrNoMajority)
	}
	c.sealed(tap.serve(2))

	// Nor does that lane hold up the fencing of another, whose tap does lie.
	other := c.tap("tap-1")
	other.serve(1)
	c.complain(other.release(9, audit.Hash{1}))
	c.finding(audit.ReceiptMissing, "tap-1")
	c.sealed(tap.serve(2))
}

func TestFourReplicasFenceALaneThatHasAReceiptButWasNeverOpened(t *testing.T) {
	t.Parallel()
	c := newErasedCluster(t)
	release := audit.Release{Lane: audit.LaneID{Tap: "tap-0", Number: 7}, Pieces: 1}
	c.Sign(&release, "tap-0")
	c.complain(release)
	c.finding(audit.ReceiptMissing, "tap-0")
}

// The liar erases a lane's claim, and the tap restarts. If it got the same lane again, it would sign a second history
// of that lane, which is concealment (P9).
func TestALiarCannotMakeARestartedTapForkItsLane(t *testing.T) {
	t.Parallel()
	c := newErasedCluster(t)
	first := c.tap("tap-0")
	first.serve(2)
	first.kill()
	for _, name := range honestReplicas {
		c.stops[name]()
		c.start(name)
		c.status()
	}
	c.tamper(kv.Txn{DeletePrefix: []string{"lane/", "open/"}})
	var second audit.LaneID
	c.eventually("the tap has a lane", func() bool {
		var err error
		second, err = c.client("tap-0").OpenLane(c.ctx)
		return err == nil
	})
	if second.Number <= first.id.Number {
		t.Fatalf("the tap got %s again", second)
	}
}

func (c *cluster) complain(release audit.Release) {
	c.eventually("the complaint is taken", func() bool {
		ctx, cancel := context.WithTimeout(c.ctx, 20*time.Second)
		defer cancel()
		s, _ := c.office.Complain(ctx, release)
		return s.State == ledger.Missing
	})
}
