package replicas

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/test/bubble"
)

func TestWhatATapReleasedOutlastsItsPowerCutAndTheReplicasRestore(t *testing.T) {
	longUnderRace(t)
	bubble.Test(t, func(t *testing.T) {
		c := unwatched(t, "--taps=1", "--vaults=3", "--samples=2", "--epoch=8s")
		c.SlowDisk(20*time.Millisecond, "tap-0")
		time.Sleep(2 * time.Second)
		restore := c.backUpAll("replica")
		answers := c.Chat(40)
		c.Crash("tap-0")
		restore()
		c.Restart("replica", "tap-0")
		c.WaitClosed(1)
		c.WantSealed(answers...)
	})
}

func TestAnswersWaitForTheTapsDiskUnlessItHangs(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := unwatched(t, "--taps=1", "--vaults=3", "--epoch=1m")
		took := func() time.Duration { a := c.Chat(1)[0]; return a.Ended.Sub(a.Sent) }
		usual := took()
		c.HangDisk("tap-0")
		time.Sleep(time.Second)
		if d := took(); d > usual+20*time.Millisecond {
			t.Errorf("with a hung disk an answer takes %v, and usually %v", d, usual)
		}
		c.MendDisk("tap-0")
		c.SlowDisk(100*time.Millisecond, "tap-0")
		time.Sleep(time.Second)
		if d := took(); d < usual+90*time.Millisecond {
			t.Errorf("with a slow disk an answer takes %v, and usually %v", d, usual)
		}
	})
}

func TestNodesThatKeptRunningDoNotStandInForAnAbsentOne(t *testing.T) {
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
		c.waitAnswering()
		if bubble.Within(30*time.Second, func() bool { return c.Progress().Published > 1 }) {
			t.Error("epoch 2 has a second root")
		}
	})
}

func TestThreeReplicasGoOnWithoutTheFourthIfTheOtherNodesVouchForThem(t *testing.T) {
	longUnderRace(t)
	bubble.Test(t, func(t *testing.T) {
		c := unwatched(t, "--taps=1", "--vaults=3", "--samples=2")
		answers := c.Chat(2)
		time.Sleep(3 * time.Second)
		c.Kill("replica")
		c.Restart("replica-0", "replica-1", "replica-2")
		time.Sleep(15 * time.Second)
		c.must(c.Ready("replica-0"))
		answers = append(answers, c.WaitAnswer("tap-0", bubble.Request("Hello", 5, false)))
		c.WantClean()
		c.Restart("replica-3")
		c.WaitReady("replica")
		c.WantSealed(answers...)
	})
}

func TestThreeOldCopiesWaitForTheFourthReplica(t *testing.T) {
	longUnderRace(t)
	for name, restarted := range map[string][]string{"the tap knows better": nil, "the tap has forgotten": {"tap-0"}} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				c := unwatched(t, "--taps=1", "--vaults=3", "--samples=2", "--epoch=10s")
				time.Sleep(3 * time.Second)
				old := append([]string{"replica-0", "replica-1", "replica-2"}, restarted...)
				restore := c.backUpAll(old...)
				answers := c.Chat(2)
				c.Kill("replica")
				restore()
				c.Restart(old...)
				time.Sleep(15 * time.Second)
				if err := c.Ready("replica-0"); restarted == nil && !strings.Contains(fmt.Sprint(err), "waiting for all other replicas") {
					t.Fatalf("an old copy says %v", err)
				}
				// If nobody knows better, they cannot tell this from a power cut. They then serve, and decide nothing.
				release, _ := evidence.ParseReceipt(answers[1].Receipt)
				found, err := c.Ledger().Releases(t.Context(), []wire.Release{release.Release})
				if sealed := c.Metric("replica-0", "replica_published_epoch"); sealed > 0 || err == nil {
					t.Fatalf("epoch %v is sealed, and a receipt reads %v", sealed, found)
				}
				c.Restart("replica-3")
				c.WaitClosed(1)
				c.WantSealed(answers...)
			})
		})
	}
}

func TestThreeSoundReplicasStartWithoutTheFourth(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := unwatched(t, "--taps=1", "--vaults=3")
		c.Kill("replica")
		c.Restart("replica-0", "replica-1", "replica-2")
		time.Sleep(15 * time.Second)
		c.must(c.Ready("replica-0"))
	})
}
