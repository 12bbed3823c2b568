package followups

import (
	"slices"
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/proto/replicapb"
	"github.com/tapseal/tapseal/core/quorum"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/office/followup"
	"github.com/tapseal/tapseal/internal/office/recount"
	"github.com/tapseal/tapseal/test/bubble"
	"github.com/tapseal/tapseal/test/support/longtest"
)

func backUpReplicas(c *bubble.Cluster) (restore func()) {
	var restores []func()
	for _, name := range c.Names("replica") {
		restores = append(restores, c.Backup(name))
	}
	return func() {
		for _, restore := range restores {
			restore()
		}
	}
}

func TestRestoredReplicasGetBackTheFactsOfTheOpenEpoch(t *testing.T) {
	if longtest.Race() && testing.Short() {
		longtest.Only(t)
	}
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, "--vaults=3", "--samples=2", "--epoch=15s", "--policy=hold=1", "--policy=probe=500ms")
		c.Chat(4)
		c.WaitClosed(1)
		restore := backUpReplicas(c)
		note := &evidence.Note{Ciphertext: []byte("a note")}
		c.As("office-0").Sign(note)
		if _, err := followup.NewDesk(c.Ledger()).Open(t.Context(), "tap-0", 1); err != nil || c.Ledger().Save(t.Context(), note) != nil {
			t.Fatal("cannot order, or write a note:", err)
		}
		bypassed := func() bool {
			return slices.ContainsFunc(c.Findings(), func(f *evidence.Finding) bool { return f.Cause == evidence.Bypassed })
		}
		stop := c.ServeBare("tap-0")
		bubble.Eventually(t, "the finding", bypassed)
		stop()
		time.Sleep(time.Second / 2)
		c.Crash("office", "checker")
		restore()
		c.Restart("replica", "tap", "office", "checker")
		c.WaitSealed(2)
		p, err := c.Ledger().Seal(t.Context(), 2)
		if err != nil {
			t.Fatal(err)
		}
		notes, _ := quorum.Fetch[evidence.Note](t.Context(), c.Ledger().Client, replicapb.ReplicaClient.Notes, 0)
		if len(p.Seal.Orders) != 1 || len(notes.Facts) != 1 || !bypassed() {
			t.Errorf("there are %d orders and %d notes, and a bypass: %t", len(p.Seal.Orders), len(notes.Facts), bypassed())
		}
	})
}

func TestAReaderTakesTheSecondBundleOfRestoredReplicas(t *testing.T) {
	if longtest.Race() && testing.Short() {
		longtest.Only(t)
	}
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, "--vaults=3", "--samples=2", "--epoch=8s", "--policy=grace=2s")
		c.Chat(2)
		c.Kill("checker-1", "checker-2")
		bubble.Eventually(t, "the reveals", func() bool { return c.Progress().Settled == 1 })
		time.Sleep(time.Second)
		restore := backUpReplicas(c)
		reader, reading := recount.NewReader(c.As("office-0"), t.TempDir()+"/cache"), new(recount.Reading)
		readsTheLedgers := func() bool {
			if next, err := reader.Next(t.Context(), reading); err == nil {
				reading = next
			}
			listed, _ := c.Ledger().Epochs(t.Context(), 1, 1)
			return len(listed) == 1 && listed[0].Archived() && reading.Last() > 0 && reading.Epochs[0].Bundle == listed[0].Bundle
		}
		c.Restart("checker-1", "checker-2")
		bubble.Eventually(t, "the first bundle", readsTheLedgers)
		restore()
		c.Restart("replica")
		c.Kill("replayer-2") // so that the second bundle lacks a checker's votes
		c.Wipe("checker-2")
		c.Restart("checker-2")
		c.WaitClosed(1)
		if !bubble.Within(10*time.Second, readsTheLedgers) {
			t.Error("the reader stays with the first bundle")
		}
	})
}
