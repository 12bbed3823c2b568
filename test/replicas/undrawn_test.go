package replicas

import (
	"testing"
	"time"

	"github.com/tapseal/tapseal/test/bubble"
)

func TestASealThatOnlyAnAbsentTapSawIsNotMadeAgain(t *testing.T) {
	wantNoSecondRoot(t, "tap-1", "replica", "tap-0", "vault")
}

func TestASealThatOnlyAnAbsentVaultSawIsNotMadeAgain(t *testing.T) {
	wantNoSecondRoot(t, "vault-2", "replica", "tap", "vault-0", "vault-1")
}

// wantNoSecondRoot restores some nodes to before a seal from which every office and checker was cut off.
func wantNoSecondRoot(t *testing.T, absent string, restored ...string) {
	longUnderRace(t)
	bubble.Test(t, func(t *testing.T) {
		c := unwatched(t, "--taps=2", "--vaults=3", "--samples=2", "--epoch=4s", "--policy=overdue=10s")
		c.AllowHalt()
		c.WaitSealed(1)
		time.Sleep(2 * time.Second)
		heal := c.Isolate("office", "checker")
		time.Sleep(time.Second)
		restore := c.backUpAll(restored...)
		time.Sleep(4 * time.Second)
		c.Kill(absent)
		restore()
		c.Restart(restored...)
		heal()
		c.WaitReady("replica")
		if bubble.Within(30*time.Second, func() bool { return c.Progress().Published > 1 }) {
			t.Fatal("epoch 2 has a second root")
		}
		c.waitReason("replica-0", "until they have heard from "+absent)
		c.Restart(absent)
		c.waitReason("replica-0", "epoch 2 was published")
	})
}

// The tap that kept running could otherwise pass for a witness that nothing was sealed.
func TestWithNoOfficeOrCheckerASealWaitsForEveryTap(t *testing.T) {
	longUnderRace(t)
	bubble.Test(t, func(t *testing.T) {
		c := unwatched(t, "--taps=2", "--vaults=3", "--samples=2", "--epoch=4s", "--policy=overdue=5s")
		c.WaitSealed(1)
		c.Kill("office", "checker")
		published := func() float64 { return c.Metric("replica-0", "replica_published_epoch") }
		time.Sleep(18 * time.Second)
		c.Chat(2)
		c.Kill("tap-1")
		time.Sleep(time.Second)
		sealed := published()
		c.waitReason("replica-0", "an office or a checker, or else from tap-1")
		if sealed < 4 || published() != sealed {
			t.Errorf("%v epochs were sealed with both taps, and %v in the end", sealed, published())
		}
		c.Restart("checker-1")
		c.WaitAnswer("tap-0", bubble.Request("Hello", 5, false))
	})
}
