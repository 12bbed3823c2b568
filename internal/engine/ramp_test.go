package engine

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/test/support/knownbug"
)

// refusedInBatch starts a client's workers one by one on an idle server, and returns how many of their requests are refused.
func refusedInBatch(t *testing.T, workers, requests int, ramp time.Duration, request func() *link.Exchange) int64 {
	var taken, refused atomic.Int64
	synctest.Test(t, func(t *testing.T) {
		pool := withSlots(t, 4, time.Second)
		var all sync.WaitGroup
		for range workers {
			all.Go(func() {
				for taken.Add(1) <= int64(requests) {
					if serveOn(t, pool, request(), nil).Finish != wire.Stop {
						refused.Add(1)
						time.Sleep(time.Second)
					}
				}
			})
			time.Sleep(ramp / time.Duration(workers))
		}
		wantAnswer(t, pool, asking("a modest client", "Hello"))
		all.Wait()
	})
	return refused.Load()
}

func plainRequest() *link.Exchange { return exchange(true) }

func TestABatchWhoseWorkersStartOneByOneIsServed(t *testing.T) {
	for _, ramp := range []time.Duration{10 * time.Second, time.Minute} {
		if refused := refusedInBatch(t, 64, 400, ramp, plainRequest); refused > 0 {
			t.Errorf("over %v, %d were refused", ramp, refused)
		}
	}
}

func TestABatchIsServedHoweverManyChoicesItsRequestsHave(t *testing.T) {
	for workers, choices := range map[int]uint32{1: 128, 64: 3} {
		refused := refusedInBatch(t, workers, 5*workers, 45*time.Second, func() *link.Exchange {
			x := exchange(true)
			x.Prompt = (&link.Task{N: choices, MaxTokens: x.MaxTokens}).Prompt(x.Prompt)
			x.MaxTokens *= choices
			return x
		})
		if refused > 0 {
			t.Errorf("of %d workers' requests for %d choices, %d were refused", workers, choices, refused)
		}
	}
}

func TestABatchOfOver64WorkersThatStartOneByOneIsServed(t *testing.T) {
	var err error
	if refused := refusedInBatch(t, 128, 400, 30*time.Second, plainRequest); refused > 0 {
		err = fmt.Errorf("%d were refused", refused)
	}
	knownbug.Shows(t, err, "were refused")
}
