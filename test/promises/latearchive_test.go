//go:build linux

package promises

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/ledger"
	"github.com/tapseal/tapseal/test/bubble"
	"github.com/tapseal/tapseal/test/support/longtest"
)

func TestVotesThatMissTheirBundleReachTheOfficesArchive(t *testing.T) {
	if longtest.Race() && testing.Short() {
		longtest.Only(t)
	}
	bubble.Test(t, func(t *testing.T) {
		dir := t.TempDir()
		c := startLateVotes(t)
		bubble.Eventually(t, "a proposal", c.proposed.Load)
		close(c.mayVote)
		bubble.Eventually(t, "the third votes", c.hasThirdVotes)
		close(c.mayArchive)
		epoch := c.epoch.Load()
		c.awaitArchive(epoch)
		c.RestartWith("office", "--archive="+dir)
		bubble.Eventually(t, "a sound file with every vote", func() bool {
			votes := ledger.VotesIn(c.read(c.Ledger().Bundle, epoch))
			name := fmt.Sprintf("epoch-%010d.bundle.late-%d", epoch, votes)
			data, _ := os.ReadFile(filepath.Join(dir, c.Accord().ID().String(), name))
			var b evidence.Bundle
			return wire.Unmarshal(data, &b) == nil && b.Verify(c.Accord()) == nil && ledger.VotesIn(&b) == votes
		})
	})
}
