package replica

import (
	"errors"
	"testing"

	"github.com/tapseal/tapseal/audit"
	"github.com/tapseal/tapseal/internal/ledger"
	"github.com/tapseal/tapseal/internal/replica/rules"
	"github.com/tapseal/tapseal/test/support/nodetest"
	"github.com/tapseal/tapseal/test/support/sim"
)

func TestOnlyAReplicasSealThatTheLedgerLacksStopsIt(t *testing.T) {
	sim.Test(t, func(t *testing.T) {
		c := newCluster(t, nodetest.Counts{}, nil)
		c.await(func(s ledger.Status) bool { return s.Published >= 1 })
		published, err := c.office.Seal(c.ctx, 1)
		must(t, err)
		must(t, c.office.Remind(c.ctx, &published.Seal))

		rival := published.Seal
		rival.UnixMilli++
		if err := c.office.Remind(c.ctx, &rival); !errors.Is(err, ledger.ErrRejected) {
			t.Fatalf("a seal that no replica signed: %v", err)
		}
		c.Justify(&rival, nil)
		audit.Sign(c.Accord, &rival, "replica-0", c.Secrets["replica-0"].SigningKey())
		if err := c.client("tap-0").Remind(c.ctx, &rival); !errors.Is(err, ledger.ErrRejected) {
			t.Fatalf("a reminder from a tap: %v", err)
		}
		c.status() // the replicas still answer

		c.eventually("the rival seal stops the ledger", func() bool {
			return errors.Is(c.office.Pinned("replica-1").Remind(c.ctx, &rival), ledger.ErrHistoryLost)
		})
		for name, r := range c.replicas {
			c.eventually(name+" refuses to answer", func() bool {
				_, err := c.office.Pinned(name).Status(c.ctx)
				return errors.Is(err, ledger.ErrHistoryLost)
			})
			if err := r.commit(c.ctx, r.local().NextTick(name, rules.TickEvery)); !errors.Is(err, ledger.ErrHistoryLost) {
				t.Errorf("%s still writes: %v", name, err)
			}
		}
	})
}
