package relay

import (
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/canon"
	pb "github.com/tapseal/tapseal/core/proto/replicapb"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/test/support/nodetest"
	"github.com/tapseal/tapseal/test/support/sim"
)

// firstSeal returns what a vault with the cluster's latest accord would show of epoch 1.
func firstSeal(c *nodetest.Cluster, cosigners ...string) []byte {
	var p wire.Published
	p.Seal = wire.Seal{Epoch: 1, Previous: c.Accord.ID()}
	c.Justify(&p.Seal, nil)
	c.Sign(&p.Seal, "replica-0")
	for _, name := range cosigners {
		co := p.Seal.Cosignature()
		c.Sign(co, name)
		p.Cosignatures = append(p.Cosignatures, *co)
	}
	return canon.Encode((&wire.Reminder{Seal: &p, Amendments: c.Accord.Amendments()}).Code)
}

// hear has replicas answer a call that begins a moment from now.
func (r *Relay) hear(published uint64, replicas ...string) {
	time.Sleep(time.Millisecond)
	for _, name := range replicas {
		r.learn(name, reply{StandByReply: &pb.StandByReply{Progress: &pb.Progress{Published: published}}, asked: time.Now()})
	}
}

// A vault that knows more than the tap counts as heard only once the replicas are shown what it knows.
func TestATapThatHasJustStartedTakesNoSealThatTheReplicasStillHave(t *testing.T) {
	sim.Test(t, func(t *testing.T) {
		c := nodetest.New(t, nil)
		for _, shown := range [][]byte{firstSeal(c, "replica-0", "replica-1"), canon.Encode(c.Reminder(1, 0).Code)} {
			for published, taken := range []bool{true, false} {
				r := New(c.Self("tap-0"))
				r.noteShown("vault-0", shown)
				r.hear(uint64(published), "replica-0", "replica-1")
				if own, vaults := r.VaultsHeard(time.Time{}); own.IsEmpty() == taken || (len(vaults) > 0) != taken {
					t.Errorf("with %d epochs published, it remembers %+v and has heard %v", published, own.Reach(), vaults)
				}
			}
		}
	})
}

// Otherwise the operator could stop a tap, and signal to the replicas, whenever the vaults hear of an amendment first.
func TestOnlyASoundSealWhoseAmendmentAMajorityStillLacksShowsARollback(t *testing.T) {
	for name, test := range map[string]struct {
		cosigners, answering []string
		adopts, rollback     bool
	}{
		"a majority lacks it":     {[]string{"replica-0", "replica-1"}, []string{"replica-1", "replica-2"}, false, true},
		"one replica lacks it":    {[]string{"replica-0", "replica-1"}, []string{"replica-2"}, false, false},
		"the tap was only behind": {[]string{"replica-0", "replica-1"}, []string{"replica-1", "replica-2"}, true, false},
		"a minority cosigned":     {[]string{"replica-0"}, []string{"replica-1", "replica-2"}, false, false},
	} {
		t.Run(name, func(t *testing.T) {
			sim.Test(t, func(t *testing.T) {
				c := nodetest.New(t, nil)
				r := New(c.Self("tap-0"))
				r.hear(0, c.Accord.Replicas()...)
				c.Amend(func(terms *wire.Terms) { terms.Policy.Samples++ })
				r.noteShown("vault-0", firstSeal(c, test.cosigners...))
				if test.adopts {
					r.self.SetAccord(c.Accord)
				}
				r.hear(1, test.answering...)
				if own := r.Memory.Reminder(); own.IsEmpty() == test.rollback {
					t.Errorf("the tap has taken %+v", own.Reach())
				}
			})
		})
	}
}

func TestOneReplicaCannotMakeAnEpochSeemUnsealed(t *testing.T) {
	sim.Test(t, func(t *testing.T) {
		r := New(nodetest.New(t, nil).Self("tap-0"))
		tell := func(sealed uint64, replica string) (time.Time, bool) {
			time.Sleep(time.Millisecond)
			r.learn(replica, reply{StandByReply: &pb.StandByReply{Progress: &pb.Progress{Sealed: sealed}}, asked: time.Now()})
			return r.Unsealed(1)
		}
		if _, ok := tell(0, "replica-0"); ok {
			t.Error("it takes one replica's word")
		}
		first := time.Now()
		if at, ok := tell(0, "replica-1"); !ok || !at.Equal(first) {
			t.Errorf("with a majority it gives %v, %v; want the time of the older answer, %v", at, ok, first)
		}
		time.Sleep(wire.StandbyWithin)
		if _, ok := tell(0, "replica-0"); ok {
			t.Error("it counts a stale answer")
		}
		tell(0, "replica-1")
		if _, ok := tell(1, "replica-2"); ok {
			t.Error("it ignores the one replica that has the seal")
		}
	})
}
