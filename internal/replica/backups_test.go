package replica

import (
	"bytes"
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/canon"
	"github.com/tapseal/tapseal/core/sleep"
	"github.com/tapseal/tapseal/internal/disk"
	"github.com/tapseal/tapseal/internal/replica/lanes"
	"github.com/tapseal/tapseal/test/support/sim"
)

// fileLateReport saves a report on epoch 5, and waits until some replicas have it in their first chapter.
func (c *cluster) fileLateReport(past *Past, names ...string) {
	late := past.Report("checker-0", 5, 1)
	must(c.t, c.client("checker-0").Save(c.ctx, late))
	for _, name := range names {
		c.replicas[name].save(late)
		c.eventually(name+" has filed it", func() bool { return !c.replicas[name].local().HasSaved(late.Key()) })
	}
}

func TestABackupFromBeforeALateReportRestoresItsChapter(t *testing.T) {
	sim.Test(t, func(t *testing.T) {
		c, past := agedCluster(t, 16)
		names, path := c.Accord.Replicas(), c.chapterFiles("replica-0", 1)[0]
		backup := c.file("replica-0", path)
		c.fileLateReport(past, names...)
		c.pass(time.Second)
		for _, name := range names {
			must(t, c.drive(name).Remove(c.chapterFiles(name, 1)[0]))
		}
		c.pass(3 * time.Second)
		must(t, disk.Replace(c.drive("replica-2"), path, backup))
		for _, name := range names {
			c.eventually(name+" is mended", func() bool { return c.hasChapters(name, shortChapter) })
		}
		c.wantWhole("replica-0", 16, 48)
	})
}

func TestABackupTakesNoLateReportFromTheOtherReplicas(t *testing.T) {
	sim.Test(t, func(t *testing.T) {
		c, past := agedCluster(t, 16)
		path := c.chapterFiles("replica-0", 1)[0]
		backup := c.file("replica-0", path)
		c.fileLateReport(past, c.Accord.Replicas()...)
		c.pass(time.Second)
		must(t, c.drive("replica-0").Remove(c.chapterFiles("replica-0", 1)[0]))
		must(t, disk.Replace(c.drive("replica-0"), path, backup))
		c.eventually("it is mended", func() bool { return c.hasChapters("replica-0", shortChapter) })
		c.wantWhole("replica-0", 16, 49)
	})
}

func TestADamagedChapterCostsThreeReplicasNoMajority(t *testing.T) {
	sim.Test(t, func(t *testing.T) {
		c, past := agedCluster(t, 16)
		c.stops["replica-3"]()
		c.listAnotherChapter("replica-0")
		c.fileLateReport(past, "replica-1", "replica-2")
		c.eventually("it is mended", func() bool { return c.hasChapters("replica-0", shortChapter) })

		c.replicas["replica-0"].history.filing.Lock() // so that it cannot mend
		c.listAnotherChapter("replica-0")
		c.eventually("its new facts are copied", func() bool {
			_, err := c.replicas["replica-1"].copier.copyPeer(c.ctx, "replica-0", 0)
			return err == nil
		})
		c.replicas["replica-0"].history.filing.Unlock()
	})
}

func TestBundlesThatCanBeReadAreNotTakenToBeDurable(t *testing.T) {
	sim.Test(t, func(t *testing.T) {
		c, first := unfiledCluster(t)
		r := c.replicas["replica-0"]
		must(t, r.history.fileChapter(first, nil))
		file := r.chapters.bundles(first)
		for epoch := first.First; epoch <= first.Last; epoch++ { // as a new disk leaves them if it never gets to sync
			a := r.local().Archive(epoch)
			data, err := r.joinBlobs(c.ctx, a)
			must(t, err)
			must(t, file.Put(epoch, canon.Encode(data.code)))
			must(t, r.lanes.FreeBlobs(lanes.Permanent, a.Chunks))
		}
		must(t, r.history.fill(c.ctx, first, nil))
		path := "history/" + file.Name
		if durable, err := disk.ReadFile(c.drive("replica-0").Durable(), path); !bytes.Equal(durable, c.file("replica-0", path)) {
			t.Errorf("a power cut would leave %d bytes: %v", len(durable), err)
		}
	})
}

func TestABundleThatNoCertificateNamesIsDeletedOnceItsEpochMustBeArchived(t *testing.T) {
	sim.Test(t, func(t *testing.T) {
		c, past := agedCluster(t, 4)
		r := c.replicas["replica-0"]
		rival, err := r.lanes.PutBlobs(c.ctx, lanes.Permanent, []byte("a bundle that lost its slot"))
		must(t, err)
		sleep.For(c.ctx, time.Second)
		free := r.blobCheck.freeRivals()
		for range 2 {
			must(t, free(c.ctx, r.local()))
		}
		if !r.hasBlob(rival[0]) {
			t.Fatal("it went while its slot could be open")
		}
		seals := past.seals(nil, 7)
		for epoch := 5; epoch <= 7; epoch++ {
			_, facts := past.close(t, seals[epoch-1], seals[epoch])
			r.save(facts...)
		}
		must(t, free(c.ctx, r.local()))
		if r.hasBlob(rival[0]) || !r.hasBlobOf(r.local().Archive(4)) {
			t.Error("the rival is kept, or a certified bundle is gone")
		}
	})
}
