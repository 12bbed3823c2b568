package replicas

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/ledger"
	"github.com/tapseal/tapseal/test/bubble"
	"github.com/tapseal/tapseal/test/support/knownbug"
)

// isMissing reports whether the replicas lack the record of an answer.
func (c *testCluster) isMissing(a bubble.Answer) bool {
	r, err := evidence.ParseReceipt(a.Receipt)
	c.must(err)
	found, err := c.Ledger().Releases(c.t.Context(), []wire.Release{r.Release})
	c.must(err)
	return found[0].State != ledger.Sealed
}

func TestARestoreOfTheReplicasAndATapByAMomentLosesNothingInSilence(t *testing.T) {
	longUnderRace(t)
	bubble.Test(t, func(t *testing.T) {
		c := unwatched(t, "--taps=1", "--vaults=3", "--samples=2", "--epoch=8s", "--policy=probe=1000h")
		time.Sleep(time.Until(time.Now().Add(3*time.Second).Truncate(time.Second)) + 300*time.Millisecond) // between two bookmarks
		restore := c.backUpAll("replica", "tap")
		answer := c.Chat(1)[0]
		restore()
		c.Restart("replica", "tap")
		c.WaitClosed(2)
		var broken error
		if c.isMissing(answer) && !slices.ContainsFunc(c.Findings(), func(f *evidence.Finding) bool { return f.Cause == evidence.RecordsLost }) {
			broken = errors.New("the record is gone, and no finding says so")
		}
		knownbug.Shows(t, broken, "no finding says so")
	})
}

func TestAnswersThatATapGaveWithoutItsDiskOutlastARestore(t *testing.T) {
	longUnderRace(t)
	bubble.Test(t, func(t *testing.T) {
		c := unwatched(t, "--taps=1", "--vaults=3", "--samples=2", "--epoch=15s", "--policy=probe=1000h")
		time.Sleep(2 * time.Second)
		restore := c.backUpAll("replica")
		c.HangDisk("tap-0")
		time.Sleep(time.Second)
		answer := c.Post("tap-0", greeting)
		time.Sleep(2 * time.Second)
		c.Crash("replica", "tap")
		restore()
		c.MendDisk("tap-0")
		c.Restart("replica", "tap")
		c.WaitClosed(2)
		var broken error
		if answer.Whole() && c.isMissing(answer) {
			broken = errors.New("the record is gone")
		}
		knownbug.Shows(t, broken, "the record is gone")
	})
}
