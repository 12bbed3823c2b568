package replica

import (
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tapseal/tapseal/audit"
	"github.com/tapseal/tapseal/internal/ledger"
	"github.com/tapseal/tapseal/internal/replica/kv"
	"github.com/tapseal/tapseal/test/support/nodetest"
	"github.com/tapseal/tapseal/test/support/sim"
)

// In these tests the liar erases what has no vote that would give the erasure away: the latest epochs, and the evidence of
// coverage (P9).

// newPublishedCluster starts four replicas, and returns once they have published epoch 1.
func newPublishedCluster(t *testing.T, options Options) *cluster {
	c := uncreated(t, nodetest.New(t, nodetest.Counts{audit.Replica: 4}, func(terms *audit.Terms) {
		terms.Policy.Epoch.Duration, terms.Policy.Silence.Duration = time.Second, time.Minute
	}))
	c.options = options
	for _, name := range c.Accord.Names(audit.Replica) {
		must(t, Create(c.Self(name)))
		c.start(name)
	}
	c.await(func(s ledger.Status) bool { return s.Published >= 1 })
	return c
}

// awaitReading waits until a replica can read the ledger. It may halt instead, if a write was under way during the erasure.
func (c *cluster) awaitReading(name string) {
	c.eventually(name+" reads the ledger", func() bool {
		_, err := c.replicas[name].read(c.ctx)
		return err == nil || c.replicas[name].halted() != nil
	})
}

// wantFirstEpoch checks that each honest replica lists the first epoch, with the root that it had.
func (c *cluster) wantFirstEpoch(root audit.Hash) {
	c.t.Helper()
	for _, name := range honestReplicas {
		c.awaitReading(name)
		if summaries, err := c.office.Pinned(name).Epochs(c.ctx, 1, 1); len(summaries) == 0 || summaries[0].Root != root {
			c.t.Errorf("%s lists %v, and says %v", name, summaries, err)
		}
	}
}

func (c *cluster) firstRoot() audit.Hash {
	p, err := c.office.Seal(c.ctx, 1)
	must(c.t, err)
	return p.Seal.Root()
}

func TestAPublishedSealOutlivesItsErasure(t *testing.T) {
	sim.Test(t, func(t *testing.T) {
		c := newPublishedCluster(t, Options{})
		for _, name := range honestReplicas {
			c.eventually(name+" has cosigned", func() bool {
				_, cosigned := c.replicas[eraser].local().View.Get((&audit.Cosignature{Epoch: 1, Signed: audit.Signed{Signer: name}}).Key())
				return cosigned
			})
		}
		root := c.firstRoot()
		c.tamper(kv.Txn{DeletePrefix: []string{"seal/", "sealed/"}})
		c.wantFirstEpoch(root)

		// The coordinator seals epoch 1 again, with another root. A restart does not make the replicas forget the first.
		for _, name := range honestReplicas {
			c.stops[name]()
			c.start(name)
			c.awaitReading(name)
		}
		c.wantFirstEpoch(root)
	})
}

func TestAPublishedSealOutlivesTheErasureOfItsCosignatures(t *testing.T) {
	sim.Test(t, func(t *testing.T) {
		// Honest replicas would cosign again at once. Holding them up stands for a lying leader that drops their proposals.
		var held atomic.Bool
		c := newPublishedCluster(t, Options{BeforeSigning: func(s audit.Statement) {
			if _, cosigning := s.(*audit.Cosignature); cosigning && held.Load() {
				<-t.Context().Done()
			}
		}})
		for _, name := range honestReplicas {
			c.eventually(name+" lists the epoch", func() bool {
				summaries, _ := c.office.Pinned(name).Epochs(c.ctx, 1, 0)
				return len(summaries) > 0
			})
		}
		root := c.firstRoot()
		held.Store(true)
		var erase kv.Txn
		for epoch := range c.status().Sealed + 2 {
			erase.DeletePrefix = append(erase.DeletePrefix, fmt.Sprintf("%s/", (&audit.Seal{Epoch: epoch}).Key()))
		}
		c.tamper(erase)
		c.wantFirstEpoch(root)
	})
}

func TestALiarCannotReplaceAWatchOrAProbeReport(t *testing.T) {
	sim.Test(t, func(t *testing.T) {
		c := newPublishedCluster(t, Options{})
		report := func(version uint32, sent uint16) *audit.ProbeReport {
			r := &audit.ProbeReport{Epoch: 1, Version: version, Links: slices.Repeat([]audit.LinkProbes{{Sent: sent}}, len(c.Accord.Names(audit.Tap)))}
			c.Sign(r, "checker-0")
			return r
		}
		c.eventually("the report is saved", func() bool { return c.client("checker-0").Save(c.ctx, report(2, 7)) == nil })
		list := func(name string) (o ledger.Observations) {
			c.eventually(name+" lists watches", func() bool {
				o, _, _ = c.office.Pinned(name).Observations(c.ctx, ledger.EpochRange{}, 0)
				return len(o.Watches) > 0
			})
			return o
		}
		before := map[string]*audit.Watch{}
		for _, name := range honestReplicas {
			before[name] = list(name).Watches[0]
		}

		older := report(1, 0)
		c.tamper(kv.Txn{Put: []kv.Entry{{Key: older.Key(), Value: audit.Marshal(older)}}})
		for name, watch := range before {
			o := list(name)
			if len(o.Reports) != 1 || o.Reports[0].Links[0].Sent != 7 {
				t.Errorf("%s lists the reports %+v", name, o.Reports)
			}
			if !slices.ContainsFunc(o.Watches, func(w *audit.Watch) bool { return w.Key() == watch.Key() && w.To >= watch.To }) {
				t.Errorf("%s has lost %s", name, watch.Key())
			}
		}
	})
}
