package checkers

import (
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/quorum"
	"github.com/tapseal/tapseal/test/bubble"
)

func TestACheckerThatFallsBehindDropsTheReplaysOfArchivedEpochs(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := start(t, "--vaults=3", "--samples=4", "--epoch=2s", "--policy=probe=1000h", "--policy=grace=2s")
		c.Kill("replayer-1")
		epoch := c.drawAlone("story")
		c.await("its archive", func(s quorum.Status) bool { return s.Frozen >= epoch })
		time.Sleep(3 * time.Second)
		if n := c.Metric("checker-1", "checker_replays_pending"); n > 0 {
			t.Errorf("%v replays still wait for a slot", n)
		}
	})
}
