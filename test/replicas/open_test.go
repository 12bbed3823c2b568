package replicas

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/test/bubble"
	"github.com/tapseal/tapseal/test/support/knownbug"
)

// This file shows bugs that are still open.

// Every disk goes back to before the tap opened its second lane, so it opens another with that number.
func TestAReceiptFromALostLaneIsNoConcealment(t *testing.T) {
	longUnderRace(t)
	bubble.Test(t, func(t *testing.T) {
		c := unwatched(t, "--taps=1", "--vaults=3", "--samples=4", "--epoch=1h")
		restore := c.backUpAll("replica", "tap", "office", "checker")
		c.Restart("tap")
		lost := c.WaitAnswer("tap-0", bubble.Request("Hello", 5, false))
		restore()
		c.Restart("replica", "tap", "office", "checker")
		c.WaitAnswer("tap-0", bubble.Request("Again", 5, false))
		time.Sleep(3 * time.Second)
		r, err := evidence.ParseReceipt(lost.Receipt)
		if err == nil {
			_, err = c.Ledger().Complain(t.Context(), r.Release)
		}
		if err != nil {
			t.Fatal(err)
		}
		var broken error
		if bubble.Within(10*time.Second, func() bool {
			return slices.ContainsFunc(c.Findings(), func(f *evidence.Finding) bool { return f.Cause == evidence.ReceiptMissing })
		}) {
			broken = errors.New("an honest operator has a finding of concealment")
		}
		knownbug.Shows(t, broken, "finding of concealment")
	})
}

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
