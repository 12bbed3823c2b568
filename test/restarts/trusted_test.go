package restarts

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/sleep"
	"github.com/tapseal/tapseal/core/tap/lanewriter"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/internal/ledger"
	"github.com/tapseal/tapseal/standing"
	"github.com/tapseal/tapseal/test/bubble"
)

// These tests show where the harm ends, of two attacks that docs/limits.md says cannot be prevented.

func wantNothingLostAndNobodyConvicted(t *testing.T, c *bubble.Cluster, answers []bubble.Answer) {
	t.Helper()
	c.WantClean()
	c.WantSealed(answers...)
	if s := c.Standing(); s.Overall == standing.NotCompliant {
		t.Errorf("the standing is %+v", s)
	}
}

// To the other two replicas, a liar that ignores the tap looks just like one from which the operator has cut the tap off.
func TestWithOneReplicaDeadAnotherCanEndALaneButLoseNoneOfIt(t *testing.T) {
	longUnderRace(t)
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, "--taps=1", "--vaults=3", "--samples=4", "--epoch=3s", "--policy=silence=1s")
		c.Kill("replica-3")
		answers := c.Chat(4)
		heal := c.Partition([]string{"tap-0"}, []string{"replica-0"})
		bubble.Eventually(t, "the lane to end", func() bool { return strings.Contains(c.Log("replica-1"), "fenced a lane") })
		heal()
		wantNothingLostAndNobodyConvicted(t, c, append(answers, c.WaitAnswer("tap-0", short)))
	})
}

// The thief keeps opening lanes, each of which ends the true tap's.
func TestAStolenKeyStopsOnlyItsOwnLinkAndOnlyUntilItIsReplaced(t *testing.T) {
	longUnderRace(t)
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, "--taps=2", "--vaults=3", "--samples=4", "--epoch=3s")
		thief := c.As("tap-0")
		go func() {
			for client := ledger.New(thief); sleep.For(t.Context(), time.Second); {
				ctx, cancel := context.WithTimeout(t.Context(), 300*time.Millisecond)
				if id, err := client.OpenLane(ctx); err == nil {
					lanewriter.New(ctx, thief, id).Append([]wire.Record{{Kind: wire.HeartbeatRecord}}, wire.Counters{Oldest: 1})
					<-ctx.Done()
				}
				cancel()
			}
		}()
		stop := c.StartLoad(bubble.Load{Rate: 4, To: []string{"tap-1"}})
		ended := func() int { return strings.Count(c.Log("tap-0"), "lane ended") }
		bubble.Eventually(t, "the thief to end three lanes", func() bool { return ended() >= 3 })

		c.WaitSealed(c.Amend(c.NewKey("tap-0")))
		answer, before := c.WaitAnswer("tap-0", short), ended()
		time.Sleep(5 * time.Second)
		history := stop()
		if ended() > before || len(history.Failed()) > 0 {
			t.Errorf("the old key ended %d more lanes, and the other link failed %d requests", ended()-before, len(history.Failed()))
		}
		wantNothingLostAndNobodyConvicted(t, c, append(history.Whole(), answer))
	})
}
