package replicas

import (
	"errors"
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/proto/lanepb"
	"github.com/tapseal/tapseal/test/bubble"
	"github.com/tapseal/tapseal/test/support/knownbug"
)

// The liar gives one id in both foundings, so the honest replicas' lists of founders share it.
func TestALiarCannotHideASecondGenesisOnEveryReplica(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := bubble.New(t, "--taps=1", "--vaults=3", "--samples=4", "--epoch=60s", "--policy=probe=1000h")
		c.SetHooks("replica-0", editAnswers(func(answer *lanepb.Answer) {
			if answer.GetGenesisId() != 0 {
				answer.GenesisId = 7
			} else if len(answer.GetFounders()) > 0 {
				answer.Founders = append([]uint64{7}, answer.Founders...)
			}
		}))
		c.Restart(c.Names()...)
		c.WaitReady(c.Names()...)
		c.Chat(5)
		time.Sleep(4 * time.Second)
		down := c.Names("replica", "tap")
		c.Kill(down...)
		c.WipeToGenesis("replica")
		c.Wipe("tap-0")
		c.Restart(down...)
		time.Sleep(15 * time.Second)
		var err error
		if c.Ready("replica-1") == nil {
			err = errors.New("an honest replica serves without the first answers")
		}
		knownbug.Shows(t, err, "serves without")
	})
}
