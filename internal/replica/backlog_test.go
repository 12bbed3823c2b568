package replica

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/config"
	"github.com/tapseal/tapseal/core/sleep"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/office/recount"
	"github.com/tapseal/tapseal/internal/replica/rules"
	"github.com/tapseal/tapseal/proto/ballotpb"
	"github.com/tapseal/tapseal/standing"
	"github.com/tapseal/tapseal/test/liar"
	"github.com/tapseal/tapseal/test/support/longtest"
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
func heldBacklog(t *testing.T, epochs uint64) (*cluster, *Past, *gate) {
	c, past, g := upgradedCluster(t, epochs, "CosignBacklog")
	for _, r := range c.replicas {
		c.eventually("the backlog is certified", func() bool { return r.local().BacklogEnd() > 0 })
	}
	return c, past, g
}

func TestABacklogOutlivesItsProposerAndADisk(t *testing.T) {
	sim.Test(t, func(t *testing.T) {
		c, past, g := heldBacklog(t, 10)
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
		c, past, _ := heldBacklog(t, 10)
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

// startLying restarts the liar, which then falsifies its messages as the explorer's does.
func (c *cluster) startLying(seed uint64, plan liar.Plan) *liar.Liar {
	l, honest := liar.New(c.Accord, func(s wire.Statement) { c.Sign(s, liarName) }, seed), c.hooks
	c.hooks = l.Hooks()
	c.stops[liarName]()
	c.start(liarName)
	c.hooks = honest
	c.awaitReady()
	l.Follow(plan)
	return l
}

// The lies begin once a backlog is certified. Meanwhile an honest replica restarts.
func TestALiarGivesNoEpochOfABacklogTwoTimesheets(t *testing.T) {
	longtest.Only(t)
	for seed := range uint64(2 * len(liar.Tactics)) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			sim.Test(t, func(t *testing.T) {
				rng, epochs := rand.New(rand.NewPCG(seed, 0)), uint64(10)
				if seed%8 == 1 {
					epochs = 270 // A second backlog must then be chosen among the lies.
				}
				c, past, g := heldBacklog(t, epochs)
				plan := liar.Plan{Tactics: liar.Tactics, Share: 0.3, Targets: func(_, _ string) bool { return true }}
				if seed%2 == 0 {
					plan.Tactics, plan.Share = liar.Tactics[seed/2:][:1], 1
					plan.Targets = func(_, method string) bool { return method == "Ballots/CosignBacklog" }
				}
				l := c.startLying(seed, plan)
				c.eventually("it has lied", func() bool { return l.Told()["Ballots/CosignBacklog"] > 0 })
				g.refused.Clear()
				sleep.For(c.ctx, time.Duration(rng.Int64N(int64(time.Second))))
				restarted := c.honest()[rng.IntN(3)]
				c.stops[restarted]()
				c.drive(restarted).LosePower(rng)
				c.start(restarted)

				sheets := map[uint64]string{}
				allAgree := func() bool {
					done := true
					for _, name := range c.honest() {
						state := c.replicas[name].local()
						done = done && state.LastTimed() == past.Epochs
						for e := range state.View.Range("timesheet/", "") {
							var f evidence.Certificate
							must(t, wire.Unmarshal(e.Value, &f))
							if seen := sheets[f.Slot.Epoch]; seen != "" && seen != string(f.Value) {
								t.Fatalf("%s has another timesheet of epoch %d", name, f.Slot.Epoch)
							}
							sheets[f.Slot.Epoch] = string(f.Value)
						}
					}
					return done
				}
				for end := time.Now().Add(8 * time.Second); !allAgree() && time.Now().Before(end); {
					sleep.For(c.ctx, 100*time.Millisecond)
				}
				c.stops[liarName]()
				c.eventually("the others finish", allAgree)
				c.wantTimed(past)
			})
		})
	}
}

// Those that have the timesheets' certificates no longer cosign them, so it would wait for the silent one.
func TestNoReplicaWaitsForTheCosignaturesOfABacklogThatIsDone(t *testing.T) {
	sim.Test(t, func(t *testing.T) {
		c, past, g := heldBacklog(t, 10)
		c.startLying(0, liar.Plan{Tactics: []liar.Tactic{liar.Drop}, Share: 1, Targets: func(_, method string) bool {
			return method == "Ballots/CosignBacklog"
		}})
		r, began := c.replicas["replica-1"], time.Now()
		state := r.local()
		for _, sheet := range state.Backlog(state.BacklogEnd()) {
			c.replicas["replica-2"].save(past.certify(sheet.Slot, sheet.Value))
		}
		g.refused.Clear()
		must(t, r.timekeeper.certifyBacklog(c.ctx, state))
		if took := time.Since(began); took > 5*time.Second {
			t.Errorf("that took %v", took)
		}
	})
}

// Such certificates verify, since they name an epoch in which their keys were in force.
func TestReplacedKeysAddNothingToADecidedSlotOfTime(t *testing.T) {
	sim.Test(t, func(t *testing.T) {
		c, past, _ := upgradedCluster(t, 10, "Vote")
		r := c.replicas["replica-1"]
		next, _ := r.local().NextTimesheet()
		slot := r.local().NextSlot(evidence.Time, 0)
		backlog := past.certify(slot, r.local().WithBacklog(next))
		dating := past.certify(slot, new(evidence.Timing).Marshal())
		r.save(past.certify(slot, next.Marshal()))
		state := r.local()
		if len(state.Save(backlog).Put) == 0 || len(state.NeedsVouching(dating)) > 0 {
			t.Fatal("they are refused while their keys are in force")
		}
		state.Accord = c.Amend(func(terms *wire.Terms) {
			i := slices.IndexFunc(terms.Nodes, func(n wire.Node) bool { return n.Name == "replica-1" })
			terms.Nodes[i].Key = config.Secrets{Signing: wire.Key{1}}.Public()
		})
		if len(state.Save(backlog).Put) > 0 {
			t.Error("a replaced key fixes the timesheets of later epochs")
		}
		if len(state.NeedsVouching(dating)) == 0 {
			t.Error("one replica can add a date that a replaced key has signed")
		}
	})
}
