package checker

import (
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/test/support/nodetest"
	"github.com/tapseal/tapseal/test/support/sim"
)

func TestNothingIsGivenUpForALackingProfileJustAsAReplayerConnects(t *testing.T) {
	sim.Test(t, func(t *testing.T) {
		self := nodetest.New(t, nodetest.Counts{wire.Tap: 1}).Self("checker-0")
		c := &checker{
			self: self, pool: newPool(self), terms: loadTermStarts(self), votes: make(chan *evidence.Vote, 1),
			aside: asideList{blobs: map[blobID]*failedBlob{}},
		}
		ch := challenge{reveal: wire.Reveal{Epoch: 1}}
		c.aside.add(ch.reveal, noProfile)
		self.SetSealed(1)
		for range leastTries {
			c.endRetry(t.Context(), ch, nil, &replayError{error: errFailed})
		}
		self.SetSealed(1 << 20)
		c.pool.connectedAt.Store(new(time.Now()))
		for _, want := range []int{0, 1} {
			c.endRetry(t.Context(), ch, nil, &replayError{error: errLacking})
			if len(c.votes) != want {
				t.Fatalf("it has given up %d challenges, want %d", len(c.votes), want)
			}
			time.Sleep(2 * time.Hour)
		}
	})
}
