package replicas

import (
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/quorum"
	"github.com/tapseal/tapseal/core/tap/lanewriter"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/test/bubble"
)

// claimLane submits a claim as tap-0, and returns the replicas' answer.
func (c *testCluster) claimLane(number uint64) error {
	tap, id := c.As("tap-0"), wire.LaneID{Tap: "tap-0", Number: number}
	claim := &wire.LaneClaim{Lane: id, Nonce: wire.Hash{1}, Mask: quorum.New(tap).LaneMask(id)}
	tap.Sign(claim)
	results, err := quorum.New(tap).Submit(c.t.Context(), claim)
	c.must(err)
	return results[0]
}

// someDated is a number that data format 6 took from the clock.
const someDated uint64 = 2_800_000_000_000

// A running tap that was cut off goes on in its lane, which only the fourth replica remembers closed. No clock matters.
func TestNoAnswerIsLostToASealThatOnlyTheFourthReplicaHasWhateverTheClocksSay(t *testing.T) {
	longUnderRace(t)
	for _, skew := range []time.Duration{0, -time.Hour} {
		t.Run(skew.String(), func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				c := unwatched(t, "--taps=1", "--vaults=3", "--samples=2", "--epoch=4s", "--policy=overdue=2m", "--policy=probe=1000h", "--policy=gap_budget=1h")
				time.Sleep(2 * time.Second)
				restored := slices.DeleteFunc(c.allBut("replica-3"), func(name string) bool { return name == "tap-0" })
				restore := c.backUpAll(restored...)
				c.Crash(c.Names()...)
				c.startThreeAfterAPowerCut()
				c.Restart("replica-3")
				c.wantServiceSoon()
				c.Isolate("tap-0")
				c.WaitSealed(c.Progress().Sealed + 3)
				c.Kill("replica-3")
				restore()
				for _, name := range c.allBut("replica-3") {
					c.Skew(name, skew)
				}
				c.Heal()
				c.Restart(restored...)
				c.refuseFor(15 * time.Second)
				c.Restart("replica-3")
				answer := c.wantServiceSoon()
				c.WaitClosed(c.Progress().Sealed + 2)
				c.WantSealed(answer)
				c.wantNoRecordsLost("no lane has two histories")
			})
		})
	}
}

// The tap has lost its claim, and remembers only the number.
func TestATapSkipsAgainIfRestoredReplicasHaveForgottenItsDatedLane(t *testing.T) {
	longUnderRace(t)
	bubble.Test(t, func(t *testing.T) {
		c := unwatched(t, "--taps=1", "--vaults=3", "--samples=2", "--epoch=1m", "--policy=probe=1000h")
		time.Sleep(2 * time.Second)
		restore := c.backUpAll("replica")
		c.must(c.claimLane(someDated))
		c.Restart("tap-0")
		c.wantServiceSoon()
		time.Sleep(2 * time.Second)
		c.Kill("tap-0")
		c.Disk("tap-0").FailReads(lanewriter.UnsealedFile, syscall.EIO)
		restore()
		c.Restart("replica", "tap-0")
		c.wantServiceSoon()
	})
}

// Whoever has the tap's key skips to a dated number, and tries to serve under one that was left out.
func TestASkippedNumberHidesNoLaneAndNoGap(t *testing.T) {
	longUnderRace(t)
	bubble.Test(t, func(t *testing.T) {
		c := unwatched(t, "--taps=1", "--vaults=3", "--samples=2", "--epoch=10s", "--policy=probe=1000h")
		answers, forged := c.Chat(2), c.receipt(0).Release
		c.Kill("tap-0")
		time.Sleep(7 * time.Second)
		dated := someDated
		for _, number := range []uint64{3, dated + 1, 1e13} {
			if c.claimLane(number) == nil {
				t.Errorf("lane %d is claimed", number)
			}
		}
		c.must(c.claimLane(dated))
		for range 2 { // before and after the seal that skips them
			for _, number := range []uint64{2, dated - 1000} {
				if err := c.claimLane(number); err != quorum.ErrConflict {
					t.Errorf("a claim to the skipped lane %d gives %v", number, err)
				}
			}
			c.Restart("tap-0")
			answers = append(answers, c.WaitAnswer("tap-0", bubble.Request("Hello", 5, false)))
			c.WaitClosed(c.Progress().Sealed + 1)
		}
		c.WantSealed(answers...)
		if !slices.ContainsFunc(c.Findings(), func(f *evidence.Finding) bool {
			return f.Cause == evidence.TapReturned && f.Lane == 1 && f.Length >= 6*time.Second
		}) {
			t.Error("the gap before the dated lane has no finding")
		}
		// Either finding keeps the period from passing. No replica has vouched for the lane, so no client took the receipt.
		forged.Lane.Number = 2
		c.As("tap-0").Sign(&forged)
		c.causeOfComplaint(forged)
	})
}

func TestTheLanesOnBothSidesOfASkipExpire(t *testing.T) {
	longUnderRace(t)
	bubble.Test(t, func(t *testing.T) {
		c := unwatched(t, "--taps=1", "--vaults=3", "--samples=2", "--epoch=4s", "--policy=receipt_window=12s", "--policy=probe=1000h", "--policy=gap_budget=1h")
		c.Chat(1)
		c.must(c.claimLane(someDated))
		for range 3 {
			c.Restart("tap-0")
			c.WaitAnswer("tap-0", bubble.Request("Hello", 5, false))
		}
		bubble.Eventually(t, "only the live lane to be kept", func() bool { return c.Metric("replica-0", "lanes_kept") == 1 })
	})
}
