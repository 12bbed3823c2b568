//go:build linux

package promises

import (
	"testing"

	"github.com/tapseal/tapseal/test/bubble"
)

func TestVotesThatMissTheirBundleCanBeExported(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := startLateVotes(t)
		bubble.Eventually(t, "a proposal", c.proposed.Load)
		close(c.mayVote)
		bubble.Eventually(t, "the third votes", c.hasThirdVotes)
		close(c.mayArchive)
		c.awaitArchive(c.epoch.Load())
		full, err := c.Ledger().WithLateVotes(t.Context(), c.read(c.Ledger().FinalBundle, c.epoch.Load()))
		if err != nil || full == nil || full.Verify(c.Accord()) != nil {
			t.Fatalf("there is no sound bundle with the late votes: %v", err)
		}
	})
}
