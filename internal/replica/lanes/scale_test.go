package lanes

import (
	"fmt"
	"math/rand/v2"
	"os"
	"runtime"
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/tap/lanewriter"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/test/support/longtest"
	"github.com/tapseal/tapseal/test/support/nodetest"
)

// TestALargeStore logs what size costs: five million records, and a year of hourly bundles.
func TestALargeStore(t *testing.T) {
	longtest.Only(t)
	const records, bundles, samples = 5_000_000, 365 * 24, 3000
	r := newRig(t, 3, Hooks{})
	timed := func(what string, do func()) {
		start := time.Now()
		do()
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		t.Logf("%s: %v; then %d MB of heap for three replicas and a writer", what, time.Since(start).Round(time.Millisecond), stats.HeapAlloc>>20)
	}
	w, h := lanewriter.New(t.Context(), r.Self("tap-0"), firstLane), new(history)
	for _, n := range []int{records / 10, records * 9 / 10} {
		timed(fmt.Sprint("appending ", n, " records"), func() {
			for range n / 5000 {
				commit(t, w, h, 5000)
				h.records = nil
			}
		})
	}
	head := r.cut(0, Edge{Previous: wire.Head{Lane: firstLane}})
	timed(fmt.Sprint("finding and proving ", samples, " bytes, one by one"), func() {
		for range samples {
			_, err := r.stores[0].Find(t.Context(), head, wire.ByByte, rand.Uint64N(head.Counters.Bytes))
			must(t, err)
		}
	})
	restart := func() { r.start(2); r.ready() }
	r.stops[2]()
	timed("restarting", restart)
	r.stops[2]()
	must(t, os.RemoveAll(r.stores[2].self.Dir))
	timed("catching up from nothing", restart)

	for i := range bundles {
		data := fmt.Appendf(nil, "%04000d", i)
		nodetest.Eventually(t, "a bundle is stored", func() bool { _, err := r.stores[0].PutBlobs(t.Context(), Permanent, data); return err == nil })
	}
	r.stops[2]()
	timed(fmt.Sprint("restarting with ", bundles, " small bundles"), restart)
	r.stops[1]()
	must(t, os.RemoveAll(r.stores[1].self.Dir))
	timed("catching up from nothing, with the bundles", func() { r.start(1); r.ready() })
	timed("copying the bundles afterwards", func() {
		for len(r.stores[1].current.Load().blobs.List(Permanent)) < bundles && t.Context().Err() == nil {
			time.Sleep(time.Second)
		}
	})
	r.stops[2]()
	report, err := check(r.stores[2].self.Dir, r.Accord, r.stores[2].journal) // The rig's journal is smaller than a real one.
	if err != nil || len(report.Problems) > 0 || report.Records != records || report.BlobBytes < bundles*4000 {
		t.Fatalf("the replica ends with %+v, %v", report, err)
	}
}
