package relay

import (
	"testing"
	"time"

	pb "github.com/tapseal/tapseal/core/proto/replicapb"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/test/support/nodetest"
	"github.com/tapseal/tapseal/test/support/sim"
)

// firstSeal returns what a vault with the cluster's latest accord would show of epoch 1.
func firstSeal(c *nodetest.Cluster, cosigners ...string) []byte {
	p := wire.AmendedSeal{Amendments: c.Accord.Amendments()}
	p.Seal = wire.Seal{Epoch: 1, Previous: c.Accord.ID()}
	c.Justify(&p.Seal, nil)
	c.Sign(&p.Seal, "replica-0")
	for _, name := range cosigners {
		co := p.Seal.Cosignature()
		c.Sign(co, name)
		p.Cosignatures = append(p.Cosignatures, *co)
	}
	return wire.Marshal(&p)
}

// hear has replicas answer a call that begins a moment from now.
func (r *Relay) hear(published uint64, replicas ...string) {
	time.Sleep(time.Millisecond)
	for _, name := range replicas {
		r.learn(name, reply{StandByReply: &pb.StandByReply{Progress: &pb.Progress{Published: published}}, asked: time.Now()})
	}
}

func TestATapThatHasJustStartedTakesNoSealThatTheReplicasStillHave(t *testing.T) {
	sim.Test(t, func(t *testing.T) {
		c := nodetest.New(t, nil)
		for published, wanted := range []bool{false, true} {
			r, permit := New(c.Self("tap-0")), &wire.PrunePermit{Epoch: 3}
			c.Sign(permit, "tap-0")
			r.notePermit(wire.Marshal(permit))
			r.hear(uint64(published), "replica-0", "replica-1")
			if r.noteSeal(firstSeal(c, "replica-0", "replica-1")) != wanted {
				t.Errorf("with %d epochs published, it should still want a seal: %v", published, wanted)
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
				r.hear(0, c.Accord.Names(wire.Replica)...)
				c.Amend(func(terms *wire.Terms) { terms.Policy.Samples++ })
				r.noteSeal(firstSeal(c, test.cosigners...))
				if test.adopts {
					r.self.SetAccord(c.Accord)
				}
				r.hear(1, test.answering...)
				if (r.rollback != nil) != test.rollback {
					t.Errorf("the tap has found %+v", r.rollback)
				}
			})
		})
	}
}
