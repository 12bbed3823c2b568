package vault_test

import (
	"testing"

	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/internal/disk"
	"github.com/tapseal/tapseal/internal/operator/shard"
	"github.com/tapseal/tapseal/internal/operator/vault/store"
	"github.com/tapseal/tapseal/test/support/nodetest"
	"github.com/tapseal/tapseal/test/support/sim"
	"github.com/tapseal/tapseal/test/support/vaulttest"
)

// A write that reached only one vault cannot be rebuilt, and stays in the backlog until it is pruned. That can
// take longer than the alert on the backlog waits, so the alert needs to know that nothing confirmed is missing.
func TestATornWriteIsCountedApartInTheBacklog(t *testing.T) {
	sim.Test(t, func(t *testing.T) {
		ring := vaulttest.StartOnFiles(t, 9)
		ring.AwaitRepair(ring.All()...)
		ring.Stop(1)
		s, err := store.Open(disk.Folder(ring.Folder(1)))
		if err != nil {
			t.Fatal(err)
		}
		stream := shard.Stream{Conn: link.ConnID{Lane: wire.LaneID{Tap: "tap-0", Number: 1}, Conn: 1}}
		torn := shard.Shard{Segment: shard.Segment{Stream: stream}, Limit: 1024, Shape: shard.ShapeFor(9), Index: 1, Data: []byte("torn")}
		err = s.Put(torn.Append(nil))
		s.Close()
		if err != nil {
			t.Fatal(err)
		}
		ring.Restart(1)
		nodetest.Eventually(t, "the torn write to count as unconfirmed", func() bool {
			return ring.Metric(0, "repair_backlog") == 1 && ring.Metric(0, "repair_unconfirmed") == 1
		})
	})
}
