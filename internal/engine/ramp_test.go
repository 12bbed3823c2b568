package engine

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tapseal/tapseal/core/wire"
)

func TestABatchWhoseWorkersStartOneByOneIsServed(t *testing.T) {
	const workers = 64
	for _, ramp := range []time.Duration{10 * time.Second, time.Minute} {
		synctest.Test(t, func(t *testing.T) {
			pool := withSlots(t, 4, time.Second)
			var all sync.WaitGroup
			var taken, refused atomic.Int64
			for range workers {
				all.Go(func() {
					for taken.Add(1) <= 400 {
						if serveOn(t, pool, exchange(true), nil).Finish != wire.Stop {
							refused.Add(1)
							time.Sleep(time.Second)
						}
					}
				})
				time.Sleep(ramp / workers)
			}
			wantAnswer(t, pool, asking("a modest client", "Hello"))
			all.Wait()
			if refused.Load() > 0 {
				t.Errorf("over %v, %d were refused", ramp, refused.Load())
			}
		})
	}
}
