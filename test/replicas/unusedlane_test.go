package replicas

import (
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/quorum"
	"github.com/tapseal/tapseal/evidence"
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
