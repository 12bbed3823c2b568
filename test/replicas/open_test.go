package replicas

import (
	"errors"
	"testing"
	"time"

	"github.com/tapseal/tapseal/test/bubble"
	"github.com/tapseal/tapseal/test/support/knownbug"
)

// This file shows bugs that are still open.

func TestAChallengeWhoseOpeningIsGoneFromEveryReplicaEnds(t *testing.T) {
	longUnderRace(t)
	bubble.Test(t, func(t *testing.T) {
		c := unwatched(t, "--taps=1", "--vaults=3", "--samples=4", "--epoch=5s")
		c.AllowHalt()
		c.Chat(3)
		c.Kill("checker-1", "checker-2")
		bubble.Eventually(t, "the openings", func() bool { return c.Progress().Settled >= 1 })
		time.Sleep(2 * time.Second)
		c.Kill("replica")
		c.removePacks("0000000001.")
		c.Restart("replica", "checker")
		var broken error
		if !bubble.Within(30*time.Second, func() bool { return c.Progress().Frozen >= 1 }) {
			broken = errors.New("its epoch is never archived")
		}
		knownbug.Shows(t, broken, "never archived")
	})
}
