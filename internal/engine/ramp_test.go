package engine

import (
	"fmt"
	"io"
	"net/http"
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

func TestALargeBatchWhoseWorkersStartTogetherIsServed(t *testing.T) {
	if refused := refusedInBatch(t, 200, 600, time.Second, plainRequest); refused > 0 {
		t.Errorf("%d were refused", refused)
	}
}

// Until its last worker has started, such a batch is what TestOneKeysOverloadOfASmallServerWaitsUnder25Seconds refuses.
func TestABatchOfOver64WorkersThatStartOneByOneIsServed(t *testing.T) {
	var broken error
	if refused := refusedInBatch(t, 128, 400, 30*time.Second, plainRequest); refused > 0 {
		broken = fmt.Errorf("%d were refused", refused)
	}
	knownbug.Shows(t, broken, "were refused")
}

// withStreamingSlots returns a pool of one server, which gives each request its first token at once, and its last after a second on average.
func withStreamingSlots(t *testing.T, n int) *Pool {
	slots := make(chan struct{}, n)
	var begun atomic.Int64
	return newPool(t, declared(VLLM), 0, completing(t, func(w http.ResponseWriter, r *http.Request, _ bool) {
		slots <- struct{}{}
		defer func() { <-slots }()
		io.WriteString(w, hello)
		http.NewResponseController(w).Flush()
		time.Sleep(time.Duration(begun.Add(1)*737%2000) * time.Millisecond)
		io.WriteString(w, ending("stop", 1))
	}))
}

func TestALargerServerTakesALargerBatchButStillRefusesOneKeysOverload(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool := withStreamingSlots(t, 16)
		together(250, func(worker int) {
			time.Sleep(time.Duration(worker) * 100 * time.Millisecond)
			for range 3 {
				wantAnswer(t, pool, exchange(true))
			}
		})
		// The batch's allowance takes 4 s to serve, and an answer up to 2.
		longest, refused := offer(t, withStreamingSlots(t, 64), 2000, func() time.Duration { return time.Second / (3 * 64) })
		if longest > 8*time.Second || refused == 0 {
			t.Errorf("at three times its capacity an answer took %v, and %d were refused", longest, refused)
		}
	})
}
