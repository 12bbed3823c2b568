package replicas

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/tapseal/tapseal/test/bubble"
	"github.com/tapseal/tapseal/test/support/knownbug"
)

// These show bugs that are open. docs/known-issues.md describes each.

func TestATapsLastSecondOutlastsAPowerCutAndARestore(t *testing.T) {
	longUnderRace(t)
	bubble.Test(t, func(t *testing.T) {
		c := unwatched(t, "--taps=1", "--vaults=3", "--samples=2", "--epoch=8s")
		time.Sleep(2 * time.Second)
		restore := c.backUpAll("replica", "tap-0") // The tap's copy is what a power cut leaves of its disk at worst.
		answers := c.Chat(2)
		restore()
		c.Restart("replica", "tap-0")
		c.WaitClosed(1)
		var broken error
		if states := c.Receipts(answers...); states["sealed"] != len(answers) {
			broken = fmt.Errorf("the receipts are %v", states)
		}
		knownbug.Shows(t, broken, "missing")
	})
}

func TestACheatThatDeletesALostOpeningIsConvicted(t *testing.T) {
	longUnderRace(t)
	bubble.Test(t, func(t *testing.T) {
		c := awaitingVerdicts(t, "--vaults=3", "--policy=give_up=5s", "--cheat=other-model=1")
		c.loseCases(c.Names("vault")...)
		c.loseOpenings()
		bubble.Eventually(t, "the verdicts", func() bool { return c.Progress().Frozen >= 1 })
		var broken error
		if v := c.Epochs()[0].Verdicts(); v.Unreplayed > 0 {
			broken = fmt.Errorf("%d challenges were given up", v.Unreplayed)
		}
		knownbug.Shows(t, broken, "given up")
	})
}

func TestThreeSoundReplicasStartWithoutTheFourth(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := unwatched(t, "--taps=1", "--vaults=3")
		c.AllowHalt()
		c.Kill("replica")
		c.Restart("replica-0", "replica-1", "replica-2")
		time.Sleep(15 * time.Second)
		knownbug.Shows(t, c.Ready("replica-0"), "waiting for all other replicas")
	})
}

func TestCheckersThatWereCutOffOverALostSealAreNoWitnesses(t *testing.T) {
	longUnderRace(t)
	bubble.Test(t, func(t *testing.T) {
		c := unwatched(t, "--taps=1", "--vaults=3", "--samples=2", "--epoch=4s")
		c.AllowHalt()
		c.WaitSealed(1)
		time.Sleep(2 * time.Second)
		heal := c.Isolate("checker")
		time.Sleep(time.Second)
		restore := c.backUpAll("replica", "tap", "vault")
		c.WaitSealed(2)
		time.Sleep(3 * time.Second)
		c.Kill("office")
		restore()
		c.Restart("replica", "tap", "vault")
		heal()
		c.WaitReady("replica")
		var broken error
		if bubble.Within(30*time.Second, func() bool { return c.Progress().Published > 1 }) {
			broken = errors.New("epoch 2 has a second root")
		}
		knownbug.Shows(t, broken, "second root")
	})
}
