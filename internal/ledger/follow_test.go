package ledger

import (
	"context"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/test/support/nodetest"
	"github.com/tapseal/tapseal/test/support/sim"
)

// replica-0 knows no peer's address. The others have a majority without it, so their ledger is never silent.
func TestAReplicaOffersAmendmentsToOneThatMissedItsMove(t *testing.T) {
	sim.Test(t, func(t *testing.T) {
		c := nodetest.New(t, nil)
		stale := c.Self("replica-0")
		for _, name := range []string{"replica-1", "replica-2"} {
			c.Amend(func(terms *wire.Terms) {
				for i, n := range terms.Nodes {
					if n.Name == name {
						terms.Nodes[i].Addr = strings.Replace(n.Addr, ":", ":1", 1)
					}
				}
			})
		}
		serve(t, c, nil, &fake{held: true}, &fake{held: true})

		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		defer cancel()
		var serving sync.WaitGroup
		serving.Go(func() { stale.RPC.Serve(ctx, stale.RPC.Server()) })
		Follow(ctx, c.Self("replica-1"))
		serving.Wait()
		if n := stale.Accord().AmendmentCount(); n != 2 {
			t.Errorf("it has %d amendments", n)
		}
	})
}
