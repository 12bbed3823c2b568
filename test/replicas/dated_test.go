package replicas

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/quorum"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/test/bubble"
	"github.com/tapseal/tapseal/test/support/knownbug"
)

// allButTheFourth names every node but replica-3.
func (c *testCluster) allButTheFourth() []string {
	return slices.DeleteFunc(c.Names(), func(name string) bool { return name == "replica-3" })
}

// startThreeAt starts every node but the fourth replica, and the tap at a whole second, which is then its lane's date.
func (c *testCluster) startThreeAt(second time.Time) wire.Release {
	c.Restart(slices.DeleteFunc(c.allButTheFourth(), func(name string) bool { return name == "tap-0" })...)
	time.Sleep(time.Until(second))
	c.Restart("tap-0")
	return c.receipt(0).Release
}

// claimLane submits a claim as tap-0, and returns the replicas' answer.
func (c *testCluster) claimLane(number uint64) error {
	tap, id := c.As("tap-0"), wire.LaneID{Tap: "tap-0", Number: number}
	claim := &wire.LaneClaim{Lane: id, Nonce: wire.Hash{1}, Mask: quorum.New(tap).LaneMask(id)}
	tap.Sign(claim)
	results, err := quorum.New(tap).Submit(c.t.Context(), claim)
	c.must(err)
	return results[0]
}

// useALaneTwice has the tap open a lane while the fourth replica is awaited, and again after a restore of every other node, in
// which their clocks and the tap's go back too. It returns a release from each, and leaves the fourth off.
func (c *testCluster) useALaneTwice() (lost, later wire.Release) {
	time.Sleep(2 * time.Second)
	restore := c.backUpAll(c.allButTheFourth()...)
	c.Crash(c.Names()...)
	first := time.Now().Add(20 * time.Second).Truncate(time.Second)
	lost = c.startThreeAt(first)
	c.Restart("replica-3")
	c.WaitReady("replica")
	c.Chat(2)
	c.Kill("replica-3")
	restore()
	second := time.Now().Add(20 * time.Second).Truncate(time.Second)
	for _, name := range append(c.Names("replica")[:3], "tap-0") {
		c.Skew(name, first.Sub(second))
	}
	later = c.startThreeAt(second)
	if later.Lane != lost.Lane {
		c.t.Fatalf("the lanes are %v and %v", lost.Lane, later.Lane)
	}
	return lost, later
}

// The tap is cut off while it writes the dated lane of a wait that is over. Only the fourth replica then remembers that lane closed.
func TestALaneFromAnEarlierWaitTakesNoRecordsInALaterOne(t *testing.T) {
	longUnderRace(t)
	bubble.Test(t, func(t *testing.T) {
		c := unwatched(t, "--taps=1", "--vaults=3", "--samples=2", "--epoch=4s", "--policy=overdue=2m", "--policy=probe=1000h", "--policy=gap_budget=1h")
		time.Sleep(2 * time.Second)
		c.Crash(c.Names()...)
		answers := []bubble.Answer{c.startThreeAfterAPowerCut()}
		time.Sleep(2 * time.Second)
		c.Restart("replica-3")
		c.WaitSealed(1)
		c.Isolate("tap-0")
		time.Sleep(time.Second)
		restored := slices.DeleteFunc(c.allButTheFourth(), func(name string) bool { return name == "tap-0" })
		restore := c.backUpAll(restored...)
		c.WaitSealed(c.Progress().Sealed + 3)
		c.Kill("replica-3")
		restore()
		c.Heal()
		c.Restart(restored...)
		answers = append(answers, c.WaitAnswer("tap-0", bubble.Request("Hello", 5, false)))
		c.Restart("replica-3")
		c.WaitReady("replica")
		time.Sleep(3 * time.Second)
		c.WaitClosed(c.Progress().Sealed + 2)
		c.WantSealed(answers...)
		c.wantNoRecordsLost("no lane has two histories")
	})
}

// The same, but the copies are from before that wait. The tap, which kept running, hands the replicas its claim again.
func TestALaneFromAForgottenWaitTakesNoRecordsInALaterOne(t *testing.T) {
	longUnderRace(t)
	bubble.Test(t, func(t *testing.T) {
		c := unwatched(t, "--taps=1", "--vaults=3", "--samples=2", "--epoch=4s", "--policy=overdue=2m", "--policy=probe=1000h", "--policy=gap_budget=1h")
		time.Sleep(2 * time.Second)
		restored := slices.DeleteFunc(c.allButTheFourth(), func(name string) bool { return name == "tap-0" })
		restore := c.backUpAll(restored...)
		c.Crash(c.Names()...)
		c.startThreeAfterAPowerCut()
		time.Sleep(2 * time.Second)
		c.Isolate("tap-0")
		c.Restart("replica-3")
		c.WaitSealed(3)
		c.Kill("replica-3")
		restore()
		c.Heal()
		c.Restart(restored...)
		c.wantNothingLostOfTheWait()
	})
}

// wantNothingLostOfTheWait tries the link while the fourth replica is away and after its return, and wants every answer sealed.
func (c *testCluster) wantNothingLostOfTheWait() {
	var answers []bubble.Answer
	for range 15 {
		time.Sleep(time.Second)
		if a := c.Post("tap-0", bubble.Request("Hello", 5, false)); a.Whole() {
			answers = append(answers, a)
		}
	}
	c.Restart("replica-3")
	c.WaitReady("replica")
	answers = append(answers, c.WaitAnswer("tap-0", bubble.Request("Hello", 5, false)))
	time.Sleep(3 * time.Second)
	c.WaitClosed(c.Progress().Sealed + 2)
	c.WantSealed(answers...)
	c.wantNoRecordsLost("no lane has two histories")
}

// Both the time that a restore loses and the time after it have a wait for the fourth replica, and in one some clocks are wrong.
func TestWrongClocksLoseNoAnswerWhileOneIsRight(t *testing.T) {
	longUnderRace(t)
	for name, skews := range map[string]struct {
		who         []string
		lost, later time.Duration
		sealedAhead bool // so that the right clock looks like one that was reset
	}{
		"the replicas' were ahead":           {[]string{"replica"}, time.Hour, 0, false},
		"the replicas' are behind":           {[]string{"replica"}, 0, -50 * time.Second, false},
		"all but one replica's were ahead":   {[]string{"tap", "replica-0", "replica-1"}, time.Hour, 0, false},
		"so was the last seal":               {[]string{"tap", "replica-0", "replica-1"}, time.Hour, 0, true},
		"all but one replica's are set back": {[]string{"tap", "replica-0", "replica-1"}, 0, -50 * time.Second, false},
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				c := unwatched(t, "--taps=1", "--vaults=3", "--samples=2", "--epoch=4s", "--policy=overdue=2m", "--policy=probe=1000h", "--policy=gap_budget=1h")
				skew := func(by time.Duration) {
					for _, who := range skews.who {
						c.Skew(who, by)
					}
				}
				time.Sleep(2 * time.Second)
				restore := c.backUpAll(c.allButTheFourth()...)
				if skews.sealedAhead {
					c.Skew("replica", skews.lost)
					c.WaitSealed(2)
				}
				c.Crash(c.Names()...)
				c.Skew("replica", 0)
				skew(skews.lost)
				c.Restart(c.allButTheFourth()...)
				time.Sleep(15 * time.Second)
				skew(0)
				c.Restart("replica-3")
				c.WaitReady("replica")
				c.WaitAnswer("tap-0", bubble.Request("Hello", 5, false))
				c.WaitSealed(c.Progress().Sealed + 2)
				c.Kill("replica-3")
				restore()
				skew(skews.later)
				c.Restart(c.allButTheFourth()...)
				c.wantNothingLostOfTheWait()
			})
		})
	}
}

// The same, but the tap's clock and all three replicas' were ahead, so the forgotten seals have passed the next wait's number.
func TestWrongClocksLoseNoAnswerThoughNoneIsRight(t *testing.T) {
	longUnderRace(t)
	bubble.Test(t, func(t *testing.T) {
		c := unwatched(t, "--taps=1", "--vaults=3", "--samples=2", "--epoch=4s", "--policy=overdue=2m", "--policy=probe=1000h", "--policy=gap_budget=1h")
		skew := func(by time.Duration) {
			for _, who := range append(c.Names("replica")[:3], "tap-0") {
				c.Skew(who, by)
			}
		}
		time.Sleep(2 * time.Second)
		restore := c.backUpAll(c.allButTheFourth()...)
		c.Crash(c.Names()...)
		skew(time.Hour)
		c.startThreeAfterAPowerCut()
		skew(0)
		c.Restart("replica-3")
		c.WaitReady("replica")
		c.WaitSealed(c.Progress().Sealed + 2)
		c.Kill("replica-3")
		restore()
		answer := c.startThreeAfterAPowerCut()
		time.Sleep(2 * time.Second)
		c.Restart("replica-3")
		c.WaitReady("replica")
		after := c.WaitAnswer("tap-0", bubble.Request("Hello", 5, false))
		c.WaitClosed(c.Progress().Sealed + 2)
		c.WantSealed(after)
		c.wantNoFinding("the operator is honest", func(f *evidence.Finding) bool { return f.Kind() == "concealment" })

		var lost error
		if got := c.Receipts(answer); got["sealed"] != 1 {
			c.waitRecordsLost("tap-0")
			lost = fmt.Errorf("the answer of the wait is not sealed: %v", got)
		}
		knownbug.Shows(t, lost, "is not sealed")
	})
}

// A tap that was cut off in the middle of a claim repeats it, perhaps after a restore that has forgotten a seal of that lane.
func TestAClaimFromBeforeTheWaitIsRefused(t *testing.T) {
	longUnderRace(t)
	bubble.Test(t, func(t *testing.T) {
		c := unwatched(t, "--taps=2", "--vaults=3", "--samples=2", "--epoch=4s", "--policy=overdue=2m", "--policy=probe=1000h")
		c.WaitSealed(1)
		before := wire.DatedLane(time.Now())
		c.Crash(c.Names()...)
		time.Sleep(2 * time.Second)
		c.Restart(slices.DeleteFunc(c.allButTheFourth(), func(name string) bool { return name == "tap-0" })...)
		c.WaitAnswer("tap-1", bubble.Request("Hello", 5, false))
		if err := c.claimLane(before); err != quorum.ErrConflict {
			t.Errorf("the claim gives %v", err)
		}
		c.must(c.claimLane(wire.DatedLane(time.Now())))
	})
}

// A clock that differs costs as much time as it differs by, or until it is set.
func TestALinkServesWithoutTheFourthReplicaOnceEveryClockHasPassedTheLatest(t *testing.T) {
	longUnderRace(t)
	for who, skews := range map[string][]time.Duration{"tap-0": {20 * time.Second}, "replica-1": {-20 * time.Second, 365 * 24 * time.Hour}} {
		for _, by := range skews {
			t.Run(who+" "+by.String(), func(t *testing.T) {
				bubble.Test(t, func(t *testing.T) {
					c := unwatched(t, "--taps=1", "--vaults=3", "--samples=2", "--epoch=4s", "--policy=overdue=2m", "--policy=probe=1000h", "--policy=gap_budget=1h")
					c.WaitSealed(1)
					c.Crash(c.Names()...)
					c.Skew(who, by)
					c.Restart(c.allButTheFourth()...)
					serves := func() bool { return c.Ready("tap-0") == nil }
					if bubble.Within(18*time.Second, serves) {
						t.Fatal("the tap serves before the clocks agree on any second")
					}
					if by > time.Hour {
						c.Skew(who, 0)
					}
					if !bubble.Within(17*time.Second, serves) {
						t.Fatal("the tap does not serve")
					}
				})
			})
		}
	}
}

// Every clock was ahead in an earlier wait. The next number above that lane's might have been used in a lost time.
func TestATapWhoseLastLaneIsDatedAheadSaysWhyItWaitsAndLeavesNoEmptyLane(t *testing.T) {
	longUnderRace(t)
	bubble.Test(t, func(t *testing.T) {
		c := unwatched(t, "--taps=1", "--vaults=3", "--samples=2", "--epoch=4s", "--policy=overdue=2m", "--policy=probe=1000h", "--policy=gap_budget=1h")
		ahead := wire.DatedLane(time.Now().Add(time.Hour))
		c.Kill("tap-0")
		c.must(c.claimLane(ahead))
		c.WaitSealed(1)
		c.Crash(c.Names()...)
		c.Restart(c.allButTheFourth()...)
		bubble.Eventually(t, "the tap to name the clocks", func() bool { return strings.Contains(fmt.Sprint(c.Ready("tap-0")), "clocks") })
		c.Restart("replica-3")
		if got := c.receipt(0).Release.Lane.Number; got != ahead+1 {
			t.Errorf("the tap has skipped %d lanes", got-ahead-1)
		}
	})
}

// The lost time has sealed a later date than the clocks now show.
func TestALaneThatAForgottenSealHasSkippedIsNotLostInSilence(t *testing.T) {
	longUnderRace(t)
	bubble.Test(t, func(t *testing.T) {
		c := unwatched(t, "--taps=1", "--vaults=3", "--samples=2", "--epoch=4s", "--policy=overdue=2m", "--policy=probe=1000h", "--policy=gap_budget=1h")
		time.Sleep(2 * time.Second)
		restore := c.backUpAll(c.allButTheFourth()...)
		c.must(c.claimLane(wire.DatedLane(time.Now().Add(time.Hour))))
		c.WaitClosed(2)
		c.Kill("replica-3")
		restore()
		c.startThreeAfterAPowerCut()
		time.Sleep(2 * time.Second)
		c.Restart("replica-3")
		c.waitRecordsLost("tap-0")
		after := c.WaitAnswer("tap-0", bubble.Request("Hello", 5, false))
		c.WaitClosed(c.Progress().Sealed + 2)
		c.WantSealed(after)
		c.wantNoFinding("the operator is honest", func(f *evidence.Finding) bool { return f.Kind() == "concealment" })
	})
}

func TestThreeReplicasWhoseClocksAreBehindTheLastSealGiveNoLane(t *testing.T) {
	longUnderRace(t)
	bubble.Test(t, func(t *testing.T) {
		c := unwatched(t, "--taps=1", "--vaults=3", "--samples=2", "--epoch=4s", "--policy=overdue=2m", "--policy=probe=1000h")
		c.WaitSealed(1)
		c.Crash(c.Names()...)
		c.Skew("replica", -time.Hour)
		c.Restart(c.allButTheFourth()...)
		if bubble.Within(20*time.Second, func() bool { return c.Ready("tap-0") == nil }) {
			t.Fatal("the tap serves")
		}
		c.Skew("replica", 0)
		c.WaitAnswer("tap-0", bubble.Request("Hello", 5, false))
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
		dated := wire.DatedLane(time.Now())
		for _, number := range []uint64{3, dated + 1, wire.DatedLane(time.Now().Add(48 * time.Hour))} {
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
		c.must(c.claimLane(wire.DatedLane(time.Now())))
		for range 3 {
			c.Restart("tap-0")
			c.WaitAnswer("tap-0", bubble.Request("Hello", 5, false))
		}
		bubble.Eventually(t, "only the live lane to be kept", func() bool { return c.Metric("replica-0", "lanes_kept") == 1 })
	})
}
