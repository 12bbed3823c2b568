package replica

import (
	"slices"
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/quorum"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/ledger"
	"github.com/tapseal/tapseal/test/support/nodetest"
	"github.com/tapseal/tapseal/test/support/sim"
)

// In these tests the liar erases what has no vote that would give the erasure away: the latest epochs, and the evidence of
// coverage (P9).

// newPublishedCluster starts four replicas, and returns once they have published epoch 1.
func newPublishedCluster(t *testing.T) *cluster {
	c := uncreated(t, nodetest.New(t, nodetest.Counts{wire.Replica: 4}, func(terms *wire.Terms) {
		terms.Policy.Epoch.Duration, terms.Policy.Silence.Duration = time.Second, time.Minute
	}))
	for _, name := range c.Accord.Replicas() {
		must(t, Create(c.Self(name)))
		c.start(name)
	}
	c.await(func(s quorum.Status) bool { return s.Published >= 1 })
	return c
}

// wantFirstEpoch checks that each honest replica lists the first epoch, with the root that it had.
func (c *cluster) wantFirstEpoch(root wire.Hash) {
	c.t.Helper()
	for _, name := range c.honest() {
		c.awaitReady(name)
		if summaries, err := c.office.Pinned(name).Epochs(c.ctx, 1, 1); len(summaries) == 0 || summaries[0].Root != root {
			c.t.Errorf("%s lists %v, and says %v", name, summaries, err)
		}
	}
}

func (c *cluster) firstRoot() wire.Hash {
	p, err := c.office.Seal(c.ctx, 1)
	must(c.t, err)
	return p.Seal.Root()
}

func TestAPublishedSealOutlivesItsErasure(t *testing.T) {
	sim.Test(t, func(t *testing.T) {
		c := newPublishedCluster(t)
		c.awaitReady()
		root := c.firstRoot()
		c.eraseAll()
		c.wantFirstEpoch(root)
		for _, name := range c.honest() {
			c.stops[name]()
			c.start(name)
			c.awaitReady(name)
		}
		c.wantFirstEpoch(root)
	})
}

func TestALiarCannotReplaceAWatchOrAProbeReport(t *testing.T) {
	sim.Test(t, func(t *testing.T) {
		c := newPublishedCluster(t)
		report := func(version uint32, sent uint16) *evidence.ProbeReport {
			r := &evidence.ProbeReport{Epoch: 1, Version: version, Links: slices.Repeat([]evidence.LinkProbes{{Sent: sent}}, len(c.Accord.Own().Names(wire.Tap)))}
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
		before := map[string]*evidence.Watch{}
		for _, name := range c.honest() {
			before[name] = list(name).Watches[0]
		}

		older := report(1, 0)
		c.plant(older)
		for name, watch := range before {
			o := list(name)
			if len(o.Reports) != 1 || o.Reports[0].Links[0].Sent != 7 {
				t.Errorf("%s lists the reports %+v", name, o.Reports)
			}
			if !slices.ContainsFunc(o.Watches, func(w *evidence.Watch) bool {
				return w.Key() == watch.Key() &&
					w.Length >= watch.Length
			}) && uint64(len(o.Timesheets)) < watch.Epoch {
				t.Errorf("%s has lost %s", name, watch.Key())
			}
		}
	})
}
