package replica

import (
	"testing"
	"time"

	"github.com/tapseal/tapseal/internal/replica/lanes"
	"github.com/tapseal/tapseal/test/support/longtest"
	"github.com/tapseal/tapseal/test/support/sim"
)

func TestALiarCannotFillTheOthersDisksWithBlobs(t *testing.T) {
	if longtest.Race() && testing.Short() {
		longtest.Only(t)
	}
	sim.Test(t, func(t *testing.T) {
		c := newClusterOfFour(t)
		c.awaitReady()
		const batches, each = 40, 1000
		for batch := range batches {
			var junk [][]byte
			for i := range each {
				junk = append(junk, []byte{byte(batch), byte(i), byte(i >> 8)})
			}
			_, _ = c.replicas[liarName].lanes.PutBlobs(c.ctx, []uint64{lanes.Permanent, 1000}[batch%2], junk...)
		}
		c.pass(5 * time.Second)
		honest := c.replicas["replica-1"].lanes
		if n := len(honest.ListBlobs(lanes.Permanent)) + len(honest.ListBlobs(1000)); n > batches*each*3/4 {
			t.Errorf("an honest replica holds %d of the liar's blobs", n)
		}
		_, err := honest.PutBlobs(c.ctx, lanes.Permanent, []byte("a bundle"))
		must(t, err)
	})
}
