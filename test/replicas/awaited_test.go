package replicas

import (
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/quorum"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/receipt"
	"github.com/tapseal/tapseal/test/bubble"
)

func TestRestoredReplicasTakeBackALaneThatFollowsUnusedOnes(t *testing.T) {
	longUnderRace(t)
	for name, restarted := range map[string][]string{"the tap runs": {"replica"}, "it restarts": {"replica", "tap"}} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				c := unwatched(t, "--taps=1", "--vaults=3", "--samples=2", "--epoch=15s", "--policy=probe=1000h")
				time.Sleep(2 * time.Second)
				restore := c.backUpAll("replica")
				c.Kill("tap-0")
				for range 2 { // as if it had crashed after each
					_, err := quorum.New(c.As("tap-0")).ClaimLane(t.Context())
					c.must(err)
				}
				c.Restart("tap-0")
				first := c.WaitAnswer("tap-0", bubble.Request("Hello", 5, false))
				time.Sleep(time.Second)
				c.Kill(restarted...)
				restore()
				c.Restart(restarted...)
				next := c.WaitAnswer("tap-0", bubble.Request("Hello", 5, false))
				c.WaitClosed(1)
				c.WantSealed(first, next)
				c.wantNoFinding("every record is back", func(f *evidence.Finding) bool { return f.Cause == evidence.RecordsLost })
			})
		})
	}
}

func TestARecordThatRestoredReplicasAwaitHoldsUpNoOtherLookup(t *testing.T) {
	longUnderRace(t)
	bubble.Test(t, func(t *testing.T) {
		c := unwatched(t, "--taps=2", "--vaults=3", "--samples=2", "--epoch=1m", "--policy=probe=1000h")
		release := func(tap string) wire.Release {
			r, err := evidence.ParseReceipt(c.WaitAnswer(tap, bubble.Request("Hello", 5, false)).Receipt)
			c.must(err)
			return r.Release
		}
		time.Sleep(2 * time.Second)
		restore := c.backUpAll("replica")
		releases := []wire.Release{release("tap-0"), release("tap-1")}
		c.Kill("tap-0")
		restore()
		c.Restart("replica")
		time.Sleep(8 * time.Second)
		console, err := receipt.NewConsole(c.Node("office-0").Public, c.HTTP)
		c.must(err)
		got, err := console.LookUp(t.Context(), releases)
		if err != nil || got[0].State != receipt.Awaited || got[1].State != receipt.Committed {
			t.Errorf("got %v, %v", got, err)
		}
	})
}
