package vault

import (
	"testing"

	"github.com/tapseal/tapseal/core/proto/replicapb"
	"github.com/tapseal/tapseal/core/wire"
)

func TestADrawThatLosesARevealIsBegunAgainAndNotGivenUp(t *testing.T) {
	revealed, lost := newTask(t.Context(), Challenge{}), newTask(t.Context(), Challenge{})
	lost.Index = 1
	lost.givenUp.Store(true)
	o := openDraws{draws: []*openDraw{{epoch: 1, tasks: []*task{revealed, lost}}}}
	var first wire.ChallengeSet
	first.Add(0)
	for i, set := range []wire.ChallengeSet{first, nil, first} {
		o.settle(&replicapb.RevealedReply{Revealed: map[uint64][]byte{1: set}})
		if _, givenUp := o.list(); givenUp != uint64(1-i%2) || o.left(1) != 1-i%2 {
			t.Errorf("after reply %d it gives up epoch %d, and is at work on %d samples", i, givenUp, o.left(1))
		}
	}
}
