package replica

import (
	"context"
	"errors"
	"math"
	"slices"
	"testing"
	"time"

	"google.golang.org/grpc"

	pb "github.com/tapseal/tapseal/core/proto/replicapb"
	"github.com/tapseal/tapseal/core/quorum"
	"github.com/tapseal/tapseal/core/rpc"
	"github.com/tapseal/tapseal/core/sleep"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/replica/rules"
	"github.com/tapseal/tapseal/proto/ballotpb"
	"github.com/tapseal/tapseal/test/support/sim"
)

func (c *cluster) ballotOf(name string, step rules.Step, proposal *evidence.Certificate) wire.Signed {
	b := &rules.Ballot{Of: *proposal.Endorsement(), Step: step}
	c.Sign(b, name)
	return b.Signed
}

// tally has the liar sign a step, and collect the ballots of those among some others that sign it too.
func (c *cluster) tally(step rules.Step, f *evidence.Certificate, shown *rules.Tally, among ...string) *rules.Tally {
	t := &rules.Tally{Step: step, Ballots: []wire.Signed{c.ballotOf(liarName, step, f)}, Certificate: *f}
	motion := &ballotpb.Motion{Step: uint64(step), Proposal: wire.Marshal(f), Shown: shown.Marshal()}
	for _, name := range among {
		if reply, err := ballotpb.NewBallotsClient(c.Self(liarName).RPC.Dial(name)).Vote(c.ctx, motion); err == nil {
			var b rules.Ballot
			must(c.t, wire.Unmarshal(reply.Ballot, &b))
			t.Ballots = append(t.Ballots, b.Signed)
		}
	}
	return t
}

// chooseAmong has the liar get a proposal chosen in round 0, with the knowledge of only some others.
func (c *cluster) chooseAmong(f *evidence.Certificate, among ...string) *rules.Tally {
	chosen := c.tally(rules.Locking(0), f, c.tally(rules.Preparing(0), f, nil, among...), among...)
	if !chosen.Chooses(c.Accord, f.Slot) {
		c.t.Fatal("the liar's proposal was not chosen")
	}
	return chosen
}

// forgedChoice returns a tally that chooses a proposal. It takes a majority's keys, so no liar could make it.
func (c *cluster) forgedChoice(f *evidence.Certificate) *rules.Tally {
	t := &rules.Tally{Step: rules.Locking(1), Certificate: *f}
	for _, name := range c.Accord.Replicas()[:c.Accord.Majority()] {
		t.Ballots = append(t.Ballots, c.ballotOf(name, t.Step, f))
	}
	return t
}

// cosigners returns those among some replicas that cosign when the liar shows them a tally.
func (c *cluster) cosigners(chosen *rules.Tally, among ...string) (names []string) {
	for _, name := range among {
		replica := pb.NewReplicaClient(c.Self(liarName).RPC.Dial(name))
		if _, err := replica.Cosign(c.ctx, &pb.Data{Data: chosen.Marshal()}); err == nil {
			names = append(names, name)
		}
	}
	return names
}

// contest returns a slot for which the liar has had two rival openings endorsed.
func (c *cluster) contest() (evidence.Slot, []*evidence.Certificate) {
	epoch := c.sealed(c.tap("tap-0").serve(5))
	c.drawThrough(epoch)
	c.status()
	return c.rivalBatches(epoch)
}

// wantDecided waits until the last replica has a certificate for a batch's slot, which must be that batch's.
func (c *cluster) wantDecided(f *evidence.Certificate, within time.Duration) {
	c.t.Helper()
	began, last := time.Now(), c.replicas[slices.Max(c.honest())]
	c.eventually("the slot is decided", func() bool { return last.local().IsDecided(f.Slot) })
	batch, err := evidence.ParseBatch(f.Value)
	must(c.t, err)
	c.t.Log("decided after", time.Since(began))
	if got := last.local().Reveal(f.Slot.Epoch, 0); got.Blob != batch[0].Blob || time.Since(began) > within {
		c.t.Errorf("after %v the opening is %s, and should be %s", time.Since(began), got.Blob, batch[0].Blob)
	}
}

// restartWith starts a replica again. Before it answers any call for ballots, it calls before, which may refuse.
func (c *cluster) restartWith(name string, before func(context.Context) error) {
	c.stops[name]()
	c.hooks.Service = func(service *grpc.ServiceDesc) *grpc.ServiceDesc {
		if service.ServiceName != ballotpb.Ballots_ServiceDesc.ServiceName {
			return service
		}
		hooked := *service
		hooked.Methods = slices.Clone(service.Methods)
		for i, m := range service.Methods {
			hooked.Methods[i].Handler = func(
				impl any, ctx context.Context, read func(any) error, next grpc.UnaryServerInterceptor,
			) (any, error) {
				if err := before(ctx); err != nil {
					return nil, err
				}
				return m.Handler(impl, ctx, read, next)
			}
		}
		return &hooked
	}
	c.start(name)
	c.hooks = rpc.Hooks{}
	c.awaitReady(name)
}

// keepClosing has the liar ask, again and again, that a slot's present round and all later ones be closed.
func (c *cluster) keepClosing(slot evidence.Slot) {
	liar := c.replicas[liarName]
	for _, name := range c.honest() {
		for _, ahead := range []uint64{1, 2, math.MaxInt64} {
			go func() {
				for sleep.For(c.ctx, 50*time.Millisecond) {
					_, _ = liar.decider.askToClose(c.ctx, name, slot, liar.local().Round()+ahead)
				}
			}()
		}
	}
}

// The liar has two rival openings endorsed. It has one chosen and cosigned in secret, and shows the other to the rest.
// It is then turned off, or keeps closing every round that it can.
func TestTheAuditGoesOnOnceALiarIsTurnedOff(t *testing.T) {
	for _, then := range []string{"off", "still lying"} {
		t.Run(then, func(t *testing.T) {
			withALiar(t, func(t *testing.T, c *cluster) {
				slot, rivals := c.contest()
				some, rest := c.honest()[:c.Accord.Majority()-1], c.honest()[c.Accord.Majority()-1:]
				if len(c.cosigners(c.chooseAmong(rivals[0], some...), some...)) != len(some) {
					t.Fatal("the first was not cosigned")
				}
				prepared := c.tally(rules.Preparing(0), rivals[1], nil, c.honest()...)
				locked := c.tally(rules.Locking(0), rivals[1], prepared, c.honest()...)
				if len(prepared.Ballots) != 1+len(rest) || len(locked.Ballots) > 1 || c.cosigners(locked, rest...) != nil {
					t.Fatal("the second got further than to be prepared by the rest")
				}
				c.keepClosing(slot)
				if then == "off" {
					c.stops[liarName]()
					c.replicas[liarName].self.Close()
				}
				c.wantDecided(rivals[0], 5*time.Second)
			})
		})
	}
}

// Two replicas lock what the liar has chosen in secret, and then lose their disks in turn. That is more than P9 covers.
func TestAChoiceOutlivesTheDisksOfThoseWhoMadeIt(t *testing.T) {
	for _, fault := range []string{"empty", "old"} {
		t.Run(fault, func(t *testing.T) {
			sim.Test(t, func(t *testing.T) {
				c := newClusterOfFour(t)
				slot, rivals := c.contest()
				some := c.honest()[:2]
				restores := map[string]func(){}
				for _, name := range some {
					old := c.drive(name).Copy()
					restores[name+"old"], restores[name+"empty"] = func() { c.drive(name).Restore(old) }, func() { c.Wipe(name) }
				}
				c.chooseAmong(rivals[0], some...)
				c.ballotsDown.Store(true)
				for _, name := range some {
					c.stops[name]()
					restores[name+fault]()
					c.start(name)
					c.eventually("it is back", func() bool { return c.replicas[name].guard.checkReady() == nil })
					if lock := c.replicas[name].local().Lock(slot); lock == nil {
						t.Fatalf("%s has no lock", name)
					}
				}
				c.ballotsDown.Store(false)
				for _, f := range slices.Backward(rivals) {
					if n := len(c.tally(rules.Preparing(0), f, nil, c.honest()...).Ballots); n > 1 {
						t.Errorf("round 0 is still open on %d replicas", n-1)
					}
				}
				c.wantDecided(rivals[0], 15*time.Second)
			})
		})
	}
}

// The liar keeps ledger time running, and refuses every ballot. So each needs the replica that takes 2 s for a call.
func TestRoundsGrowLongEnoughBesideASlowReplica(t *testing.T) {
	sim.Test(t, func(t *testing.T) {
		c := newClusterOfFour(t)
		slot, rivals := c.contest()
		c.restartWith("replica-3", func(ctx context.Context) error {
			sleep.For(ctx, 2*time.Second)
			return ctx.Err()
		})
		c.restartWith(liarName, func(context.Context) error { return errors.New("no") })
		c.keepClosing(slot)
		must(t, c.replicas["replica-1"].noteProposal(rivals[0]))
		c.wantDecided(rivals[0], time.Minute)
	})
}

func TestALiarCannotCloseASlotForLong(t *testing.T) {
	withALiar(t, func(t *testing.T, c *cluster) {
		slot, rivals := c.contest()
		for _, name := range c.honest() {
			for _, round := range []uint64{1000, math.MaxInt64, math.MaxUint64} {
				_, err := c.replicas[liarName].decider.askToClose(c.ctx, name, slot, round)
				must(t, err)
			}
		}
		c.stops[liarName]()
		must(t, c.replicas["replica-1"].noteProposal(rivals[0]))
		c.wantDecided(rivals[0], 6*time.Second)
	})
}

func TestTwoQuickRestartsBesideADeadReplicaStopNoSealing(t *testing.T) {
	withALiar(t, func(t *testing.T, c *cluster) {
		c.await(func(s quorum.Status) bool { return s.Published >= 1 })
		c.stops[liarName]()
		for _, name := range c.honest()[:2] {
			c.stops[name]()
			c.start(name)
			c.eventually("it has caught up", func() bool { return c.replicas[name].lanes.Err() == nil })
		}
		was := c.status().Published
		c.await(func(s quorum.Status) bool { return s.Published > was+1 })
	})
}

// Cosigning once is the second defence, so this test breaks the first: it has both rivals chosen.
func TestAReplicaCosignsOneValueForASlotEvenAfterARestart(t *testing.T) {
	withALiar(t, func(t *testing.T, c *cluster) {
		slot, rivals := c.contest()
		first := c.cosigners(c.forgedChoice(rivals[0]), c.honest()[:c.Accord.Majority()-1]...)
		if len(first) != c.Accord.Majority()-1 {
			t.Fatalf("only %v cosigned the first", first)
		}
		c.stops[first[0]]()
		c.start(first[0])
		c.awaitReady(first[0])
		c.pass(3 * takeOver)
		again := c.cosigners(c.forgedChoice(rivals[1]), first...)
		if len(again) > 0 || c.replicas[first[0]].local().IsDecided(slot) {
			t.Errorf("%v cosign the second too", again)
		}
	})
}

func TestNothingIsCosignedThatIsOnlyPrepared(t *testing.T) {
	withALiar(t, func(t *testing.T, c *cluster) {
		_, rivals := c.contest()
		prepared := c.tally(rules.Preparing(0), rivals[0], nil, c.honest()[:c.Accord.Majority()-1]...)
		must(t, prepared.Verify(c.Accord))
		alone := c.forgedChoice(rivals[0])
		alone.Ballots = slices.Repeat(alone.Ballots[:1], len(alone.Ballots))
		if names := append(c.cosigners(prepared, c.honest()...), c.cosigners(alone, c.honest()...)...); len(names) > 0 {
			t.Errorf("%v cosign", names)
		}
	})
}

func TestASourceWhoseDiskHungStillClosesEveryOldRound(t *testing.T) {
	sim.Test(t, func(t *testing.T) {
		const laggard, starter = "replica-2", "replica-3"
		c := newClusterOfFour(t)
		_, rivals := c.contest()
		machine := c.replicas[laggard].self.Machine.(*sim.Process)
		machine.SetHung(true) // It cannot sync its count of ticks.
		c.pass(10 * time.Second)
		state := c.replicas[starter].local()
		old := state.Round()
		for state.Leader(old) != liarName {
			old--
		}
		lags := c.replicas[laggard].local().Closable(old+1) <= old
		c.stops[starter]()
		c.Wipe(starter)
		c.start(starter)
		time.Sleep(1500 * time.Millisecond)
		machine.SetHung(false)
		c.awaitReady(starter)
		if !lags || c.replicas[laggard].local().IsDecided(rivals[0].Slot) {
			t.Fatal("the source did not lag, or the slot is decided")
		}
		if len(c.tally(rules.Preparing(old), rivals[0], nil, laggard).Ballots) > 1 {
			t.Errorf("round %d is still open", old)
		}
	})
}
