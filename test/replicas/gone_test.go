package replicas

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tapseal/tapseal/test/bubble"
	"github.com/tapseal/tapseal/test/support/longtest"
)

// Their keys are gone with them, so they cannot be started on empty folders.
func TestAnAmendmentEndsTheWaitForNodesThatAreGoneForGood(t *testing.T) {
	longUnderRace(t)
	for name, test := range map[string]struct {
		taps              int
		retired, replaced []string
	}{
		"one of each":  {2, []string{"tap-1", "office-1"}, []string{"checker-2", "vault-2"}},
		"the only tap": {1, nil, []string{"tap-0"}},
		"most vaults":  {1, nil, []string{"vault-1", "vault-2"}},
	} {
		t.Run(name, func(t *testing.T) {
			if test.taps == 1 {
				longtest.Only(t)
			}
			bubble.Test(t, func(t *testing.T) {
				c := unwatched(t, fmt.Sprint("--taps=", test.taps), "--vaults=3", "--offices=2", "--samples=2", "--epoch=2s",
					"--policy=probe=1000h")
				answers, gone := c.Chat(2), slices.Concat(test.retired, test.replaced)
				c.WantClean()
				time.Sleep(3 * time.Second)
				c.Kill(c.Names()...)
				c.Wipe(gone...)
				c.Restart(slices.DeleteFunc(c.Names(), func(name string) bool { return slices.Contains(gone, name) })...)
				time.Sleep(25 * time.Second)
				if err := c.Ready("replica-0"); err == nil || !strings.Contains(err.Error(), gone[0]) {
					t.Fatalf("a replica says %v", err)
				}
				sealed := c.Progress().Sealed
				for _, name := range gone {
					change := c.NewKey(name)
					if slices.Contains(test.retired, name) {
						change = c.Retire(name)
					}
					_, err := c.ForceAmend(change)
					c.must(err)
				}
				c.Restart(test.replaced...)
				c.WaitSealed(sealed + 1)
				answers = append(answers, c.WaitAnswer("tap-0", bubble.Request("Hello", 5, false)))
				c.WantClean()
				c.WantSealed(answers...)
			})
		})
	}
}

func TestThreeSoundReplicasStartThoughEveryLaneWasFenced(t *testing.T) {
	longUnderRace(t)
	bubble.Test(t, func(t *testing.T) {
		c := unwatched(t, "--taps=1", "--vaults=3", "--epoch=1m", "--policy=silence=2s", "--policy=probe=1000h")
		time.Sleep(2 * time.Second)
		heal := c.Isolate("tap-0")
		time.Sleep(4 * time.Second)
		c.Kill("replica")
		heal()
		c.Restart("replica-0", "replica-1", "replica-2")
		time.Sleep(15 * time.Second)
		c.must(c.Ready("replica-0"))
		c.WaitAnswer("tap-0", bubble.Request("Hello", 5, false))
		c.Restart("replica-3")
		c.WaitReady("replica")
	})
}

func TestThreeOldCopiesWaitThoughNoTapHasServedSince(t *testing.T) {
	longUnderRace(t)
	for name, test := range map[string]struct {
		cutOff    []string
		untilCopy time.Duration
	}{
		"before the fence": {[]string{"tap"}, time.Second},
		"after the fence":  {[]string{"tap"}, 4 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				c, _ := restoreThreeAfterACut(t, "--epoch=1m", test.untilCopy, test.cutOff...)
				if err := c.Ready("replica-0"); err == nil || !strings.Contains(err.Error(), "waiting for all other replicas") {
					t.Fatalf("an old copy says %v", err)
				}
				c.Restart("replica-3")
				c.WaitReady("replica")
			})
		})
	}
}

// Nothing was decided or committed after the cut, so sound disks and copies from after it are as good as each other.
func TestThreeReplicasGoOnWithoutTheFourthAfterATotalCut(t *testing.T) {
	longUnderRace(t)
	bubble.Test(t, func(t *testing.T) {
		c, sealed := restoreThreeAfterACut(t, "--epoch=8s", 4*time.Second, "tap", "office", "checker")
		if sealed > 0 {
			t.Fatal("an epoch was sealed with nobody's knowledge")
		}
		answer := c.WaitAnswer("tap-0", bubble.Request("Hello", 5, false))
		c.WaitSealed(1)
		c.Restart("replica-3")
		c.WantClean()
		c.WantSealed(answer)
	})
}

// But for the pledges, this would look just like a crash of the replicas at the moment of the cut.
func TestASealThatOnlyAnAbsentReplicaSawIsNotMadeAgain(t *testing.T) {
	longUnderRace(t)
	bubble.Test(t, func(t *testing.T) {
		c, sealed := restoreThreeAfterACut(t, "--epoch=4s", time.Second/2, "tap", "office", "checker")
		if sealed > 0 && c.Metric("replica-0", "replica_published_epoch") > 0 {
			t.Fatal("epoch 1 has a second root")
		}
		c.Restart("replica-3")
		c.WaitReady("replica")
		c.WaitSealed(c.Progress().Sealed + 1)
	})
}

// restoreThreeAfterACut leaves the fourth replica dead, with a disk that is six seconds newer and has so many seals.
func restoreThreeAfterACut(t *testing.T, epoch string, untilCopy time.Duration, cutOff ...string) (*testCluster, float64) {
	c := unwatched(t, "--taps=1", "--vaults=3", epoch, "--policy=silence=2s", "--policy=probe=1000h")
	three := c.Names("replica")[:3]
	time.Sleep(2 * time.Second)
	heal := c.Isolate(cutOff...)
	time.Sleep(untilCopy)
	restore := c.backUpAll(three...)
	time.Sleep(6 * time.Second)
	sealed := c.Metric("replica-3", "replica_published_epoch")
	c.Kill("replica")
	restore()
	heal()
	c.Restart(three...)
	time.Sleep(15 * time.Second)
	return c, sealed
}
