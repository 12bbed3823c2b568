package checkers

import (
	"slices"
	"testing"
	"time"

	"github.com/tapseal/tapseal/test/bubble"
	"github.com/tapseal/tapseal/test/support/longtest"
)

// With only one honest checker at work there can be no verdict, just as if two were down.
func TestALazyCheckerBesideAnAbsentOneDelaysOnlyTheVerdicts(t *testing.T) {
	longtest.Only(t)
	bubble.Test(t, func(t *testing.T) {
		c := start(t, "--vaults=3", "--samples=2", "--epoch=2s", "--cheat=lazy-checker=1",
			"--policy=probe=1000h", "--policy=grace=2s", "--policy=overdue=3s", "--policy=give_up=10s")
		c.Wipe("checker-0")
		for range 30 {
			c.Chat(1)
			time.Sleep(time.Second)
		}
		if s := c.status(); s.Settled+2 < s.Sealed || c.countVotes(1, s.Settled).pending == 0 {
			t.Errorf("the audit is at %+v, with %+v", s, c.countVotes(1, s.Settled))
		}
		c.Amend(c.NewKey("checker-0"))
		c.Restart("checker-0")
		c.WantClean()
		bubble.Eventually(t, "the lazy checker to be named", func() bool { return len(c.dissenters()) > 0 })
		if named := slices.Compact(c.dissenters()); !slices.Equal(named, []string{"checker-2"}) {
			t.Errorf("the findings name %v", named)
		}
	})
}
