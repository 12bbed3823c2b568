package replica

import (
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/office/recount"
	"github.com/tapseal/tapseal/internal/replica/rules"
	"github.com/tapseal/tapseal/proto/ballotpb"
	"github.com/tapseal/tapseal/standing"
	"github.com/tapseal/tapseal/test/support/sim"
)

// A gate counts the ballots that replicas ask each other for, and refuses some calls.
type gate struct {
	ballots atomic.Int64
	refused sync.Map // by the method's name
}

// upgradedCluster returns four replicas that have just started on some epochs of data format 3.
func upgradedCluster(t *testing.T, epochs uint64, refused string) (*cluster, *Past, *gate) {
	g := new(gate)
	g.refused.Store(refused, nil)
	c, past := agedCluster(t, epochs, func(p *Past) {
		p.Format3, p.Hooks.Service = true, beforeEachCall(func(method string) error {
			if method == "Vote" {
				g.ballots.Add(1)
			}
			if _, refused := g.refused.Load(method); refused {
				return errors.New("blocked")
			}
			return nil
		})
	})
	return c, past, g
}

func (c *cluster) wantTimed(past *Past) {
	c.t.Helper()
	c.eventually("every epoch has its timesheet", func() bool {
		return c.replicas["replica-1"].local().LastTimed() == past.Epochs
	})
	s, _, err := recount.NewReader(c.office.Self, "").Judge(c.ctx, past.End(1), past.End(past.Epochs-1))
	if err != nil || s.Claims.Coverage.State != standing.Holds {
		c.t.Errorf("%s: %v", s.Claims.Coverage.Because, err)
	}
}

func TestTheTimesheetsOfFormat3TakeFewBallots(t *testing.T) {
	sim.Test(t, func(t *testing.T) {
		c, past, g := upgradedCluster(t, 270, "")
		c.wantTimed(past)
		if n, kept := g.ballots.Load(), c.replicas["replica-1"].store.View().Count("backlog/"); n > 100 || kept > 0 {
			t.Errorf("that took %d ballots, and left %d backlogs", n, kept)
		}
	})
}

// heldBacklog returns replicas that have all saved a backlog's certificate, and cannot get its timesheets cosigned.
func heldBacklog(t *testing.T) (*cluster, *Past, *gate) {
	c, past, g := upgradedCluster(t, 10, "CosignBacklog")
	for _, r := range c.replicas {
		c.eventually("the backlog is certified", func() bool { return r.local().BacklogEnd() > 0 })
	}
	return c, past, g
}

func TestABacklogOutlivesItsProposerAndADisk(t *testing.T) {
	sim.Test(t, func(t *testing.T) {
		c, past, g := heldBacklog(t)
		c.stops["replica-3"]()
		c.Wipe("replica-3")
		c.start("replica-3")
		c.awaitReady()
		c.stops["replica-0"]()
		g.refused.Clear()
		c.wantTimed(past)
	})
}

func TestNoRivalIsEndorsedForATimesheetInABacklog(t *testing.T) {
	sim.Test(t, func(t *testing.T) {
		c, past, _ := heldBacklog(t)
		r := c.replicas["replica-1"]
		first := r.local().Backlog(r.local().BacklogEnd())[0]
		r.save(past.certify(first.Slot, first.Value)) // A liar hands on only this one.
		state := r.local()
		next, _ := state.NextTimesheet()
		_, err := state.CheckProposal(evidence.Slot{Matter: evidence.Time, Epoch: 2}, next.Marshal())
		want(t, err, rules.ErrDecided)
	})
}

func TestNoBacklogIsCosignedBeforeAMajorityHasIt(t *testing.T) {
	sim.Test(t, func(t *testing.T) {
		c, past, g := upgradedCluster(t, 10, "Vote")
		g.refused.Store("Saved", nil)
		r := c.replicas["replica-1"]
		next, _ := r.local().NextTimesheet()
		r.save(past.certify(r.local().NextSlot(evidence.Time, 0), r.local().WithBacklog(next)))
		liar := ballotpb.NewBallotsClient(c.replicas["replica-3"].self.RPC.Dial("replica-1"))
		if _, err := liar.CosignBacklog(c.ctx, &ballotpb.Backlog{End: r.local().BacklogEnd()}); err == nil {
			t.Error("it cosigned")
		}
		g.refused.Delete("Saved")
		c.eventually("it is cosigned, with no ballots", func() bool { return r.local().LastTimed() > 1 })
		g.refused.Clear()
		c.wantTimed(past)
	})
}

func TestABacklogIsEndorsedOnlyIfEachTimesheetFollows(t *testing.T) {
	sim.Test(t, func(t *testing.T) {
		c, _, _ := upgradedCluster(t, 3, "Vote")
		state := c.replicas["replica-1"].local()
		next, _ := state.NextTimesheet()
		slot, value := state.NextSlot(evidence.Time, 0), state.WithBacklog(next)
		_, err := state.CheckProposal(slot, value)
		must(t, err)
		for i := range value {
			changed := slices.Clone(value)
			changed[i] ^= 1
			if _, err := state.CheckProposal(slot, changed); err == nil {
				t.Fatalf("byte %d of %d may be changed", i, len(value))
			}
		}
	})
}
