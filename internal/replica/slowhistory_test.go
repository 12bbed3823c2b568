package replica

import (
	"runtime"
	"sync/atomic"
	"testing"

	"github.com/tapseal/tapseal/internal/disk"
	"github.com/tapseal/tapseal/test/support/sim"
)

type watchedDisk struct {
	disk.Disk
	onRead func()
}

func (d watchedDisk) Read(name string, offset int64, buf []byte) error {
	d.onRead()
	return d.Disk.Read(name, offset, buf)
}

func TestALateReportOnASlowHistoryHoldsUpNoOtherChange(t *testing.T) {
	sim.Test(t, func(t *testing.T) {
		c, past := agedCluster(t, 16)
		r, late, reads := c.replicas["replica-0"], past.Report("checker-0", 1, 1), 0
		changeMeanwhile := func() {
			reads++
			var changed atomic.Bool
			go func() { r.change(); changed.Store(true) }()
			for turns := 0; !changed.Load(); turns++ { // The fake clock stands still behind a mutex.
				if turns == 2e7 {
					t.Error("a change waits for the read of a chapter")
					return
				}
				runtime.Gosched()
			}
		}
		chapters := newChapterFiles(watchedDisk{r.chapters.disk, changeMeanwhile}, c.Accord)
		(&base{self: r.self, store: r.store, clock: r.clock, chapters: chapters}).save(late)
		if reads == 0 || r.local().Lacks(late) {
			t.Errorf("the report was not saved, or the chapter not read: %d reads", reads)
		}
	})
}
