package replicas

import (
	"testing"
	"time"

	"github.com/tapseal/tapseal/test/bubble"
)

var shortWindow = []string{"--taps=1", "--vaults=3", "--samples=2", "--epoch=2s", "--receipt-window=12s", "--policy=hold=0"}

func TestAnOfficesOutageDoesNotUseUpTheReceiptWindow(t *testing.T) {
	longUnderRace(t)
	bubble.Test(t, func(t *testing.T) {
		c := unwatched(t, shortWindow...)
		answers := c.Chat(1)
		c.Restart("tap-0") // So one answer's lane is closed.
		c.WaitReady("tap-0")
		answers = append(answers, c.Chat(1)...)
		c.WaitClosed(c.Progress().Published + 2)
		c.Kill("office")
		time.Sleep(8 * time.Second)
		c.Restart("replica-1")
		time.Sleep(8 * time.Second)
		c.Wipe("replica-2")
		c.Restart("replica-2")
		c.WaitReady("replica-2")
		c.Restart("office")
		c.WaitClosed(c.Progress().Published)
		c.WantSealed(answers...)
		bubble.Eventually(t, "the window to end", func() bool { return c.Receipts(answers...)["expired"] == len(answers) })
	})
}

func TestAReplicaThatAloneIsCutOffFromTheOfficeStillPrunes(t *testing.T) {
	longUnderRace(t)
	bubble.Test(t, func(t *testing.T) {
		c := unwatched(t, shortWindow...)
		c.Partition([]string{"office-0"}, []string{"replica-3"})
		bubble.Eventually(t, "an epoch to be forgotten", func() bool { return c.Metric("replica-3", "replica_forgotten_epoch") > 0 })
	})
}
