package replicas

import (
	"strings"
	"testing"
	"time"

	"github.com/tapseal/tapseal/test/bubble"
)

// The office knows better than the replicas' copies, but is down. The checkers that answer cannot know.
func TestReplicasOnOldCopiesWaitForAnOfficeThatKnowsBetter(t *testing.T) {
	longUnderRace(t)
	two, all := []string{"checker-0", "checker-1"}, []string{"checker"}
	for what, test := range map[string]struct {
		epoch               string // which must outlast a slow start, if nothing is to be sealed
		copiedAfter         uint64 // this epoch
		off, wiped, running []string
	}{
		"two checkers are wiped, and the third is down":  {"3s", 1, nil, two, two},
		"every checker is wiped, and nothing was sealed": {"15s", 0, nil, all, all},
		"two checkers were off, and the third is down":   {"3s", 2, two, nil, two},
	} {
		t.Run(what, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				c := unwatched(t, "--taps=1", "--vaults=3", "--samples=4", "--epoch="+test.epoch)
				c.AllowHalt()
				time.Sleep(time.Second)
				if test.off != nil {
					c.Kill(test.off...)
				}
				c.WaitSealed(test.copiedAfter)
				restore := c.backUpAll("replica")
				copied := c.Progress().Sealed
				if test.copiedAfter == 0 && copied > 0 {
					t.Fatal("the first epoch is too short for this test")
				}
				c.WaitSealed(copied + 1)
				time.Sleep(time.Second)
				restore()
				c.Kill("office", "checker")
				c.Wipe(append(test.wiped, "tap")...)
				c.Restart(append(test.running, "replica", "tap")...)
				time.Sleep(15 * time.Second)
				for _, name := range c.Names("replica") {
					if err := c.Ready(name); err == nil || !strings.Contains(err.Error(), "office-0") {
						t.Fatalf("%s does not wait for the office: %v", name, err)
					}
				}
				c.Restart("office")
				c.wantSilentUntilStopped()
			})
		})
	}
}

func TestSoundReplicasGoOnAfterAColdStartIfNobodyWhoIsSilentCanKnowBetter(t *testing.T) {
	longUnderRace(t)
	bubble.Test(t, func(t *testing.T) {
		c := unwatched(t, "--taps=1", "--vaults=3", "--samples=4", "--epoch=1h")
		time.Sleep(2 * time.Second)

		// Two checkers remember that there is no seal yet.
		c.Crash("replica", "office", "checker")
		c.Restart("replica", "office", "checker-0", "checker-1")
		c.waitAnswering()

		// Nobody remembers anything, and nobody is left to ask.
		c.Kill("replica")
		c.Wipe("office", "checker")
		c.Restart("replica", "office", "checker")
		c.WaitReady("replica")
	})
}

// Before the first seal the office has none to remind the replicas of. It still vouches for them, unless it has lost its disk.
func TestTheOfficeAndOneCheckerLetTheReplicasAnswerInTheFirstEpoch(t *testing.T) {
	longUnderRace(t)
	bubble.Test(t, func(t *testing.T) {
		c := unwatched(t, "--taps=1", "--vaults=3", "--samples=4", "--epoch=1h")
		time.Sleep(2 * time.Second)
		c.Kill("checker-1", "checker-2", "replica")
		c.Restart("replica")
		c.waitAnswering()

		c.Crash("replica", "office")
		c.Restart("replica", "office")
		c.waitAnswering()

		c.Kill("replica")
		c.Wipe("office")
		c.Restart("replica", "office")
		time.Sleep(5 * time.Second)
		c.waitReason("replica-0", "waiting to hear from checker-1, checker-2")
		if _, err := c.Ledger().Status(t.Context()); err == nil {
			t.Error("the replicas answer on one checker's word")
		}
	})
}
