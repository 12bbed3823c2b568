package standing

import (
	"testing"

	"github.com/tapseal/tapseal/core/proto/lanepb"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/ledger"
	"github.com/tapseal/tapseal/test/bubble"
)

// With one replica's key, the test asks every replica to fence a serving tap's lane and its next one (P9).
func TestOneReplicaCannotFenceAHealthyLane(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, "--replicas=4", "--taps=1", "--vaults=3", "--policy=silence=10m")
		serves := func() bool { return c.Post("tap-0", bubble.Request("Hello?", 5, false)).Whole() }
		bubble.Eventually(t, "an answer", serves)
		liar := c.As("replica-0")
		latestLane := func() (number uint64) {
			bubble.Eventually(t, "the links", func() bool {
				links, err := ledger.New(liar).AgreedLinks(t.Context())
				if err == nil {
					number = links[0].Lane
				}
				return err == nil
			})
			return number
		}
		lane := latestLane()

		// askForFences returns at how many replicas the first of the two lanes is then fenced, and the second.
		askForFences := func() (fenced [2]int) {
			survey := &lanepb.Survey{Items: []*lanepb.Survey_Item{
				{Lane: &lanepb.LaneID{Tap: "tap-0", Number: lane}, Fence: true},
				{Lane: &lanepb.LaneID{Tap: "tap-0", Number: lane + 1}, Fence: true},
			}}
			for _, name := range liar.Accord().Replicas()[1:] {
				var answer *lanepb.Answer
				bubble.Eventually(t, "an answer from "+name, func() bool {
					answer, _ = lanepb.NewLanesClient(liar.RPC.Dial(name)).Ask(t.Context(), &lanepb.Question{Kind: &lanepb.Question_Survey{Survey: survey}})
					return answer != nil
				})
				for i, state := range answer.Lanes {
					if state.Fenced {
						fenced[i]++
					}
				}
			}
			return fenced
		}
		if fenced := askForFences(); fenced != [2]int{} {
			t.Fatalf("the lanes are fenced at %v honest replicas", fenced)
		}
		c.WaitClosed(uint64(len(c.Epochs())) + 1)
		bubble.Eventually(t, "another answer", serves)
		if now := latestLane(); now != lane {
			t.Fatalf("the tap has gone from lane %d to lane %d", lane, now)
		}

		// A real restart is still reported, and gives every replica grounds.
		c.Kill("tap-0")
		c.Restart("tap-0")
		bubble.Eventually(t, "an answer from the new lane", serves)
		bubble.Eventually(t, "the old lane alone is fenced", func() bool { return askForFences() == [2]int{3, 0} })
		awaitFinding(t, c, evidence.TapReturned, "tap-0")
	})
}
