package engine

import (
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/wire"
)

// withSlots returns a pool of one server, which takes the given time over each request.
func withSlots(t *testing.T, n int, each time.Duration) *Pool {
	slots := make(chan struct{}, n)
	return newPool(t, declared(VLLM), 0, completing(t, func(w http.ResponseWriter, r *http.Request, _ bool) {
		slots <- struct{}{}
		defer func() { <-slots }()
		time.Sleep(each)
		answering(w, r)
	}))
}

// offer sends a pool some requests, and returns the longest that an answer took, and how many were refused.
func offer(t *testing.T, pool *Pool, requests int, gap func() time.Duration) (longest time.Duration, refused int) {
	var clients sync.WaitGroup
	var mu sync.Mutex
	for range requests {
		clients.Go(func() {
			began := time.Now()
			got := serveOn(t, pool, exchange(true), nil).Finish
			mu.Lock()
			defer mu.Unlock()
			if took := time.Since(began); got == wire.Stop {
				longest = max(longest, took)
			} else if got == wire.Overloaded && took == 0 {
				refused++
			} else {
				t.Errorf("got %v after %v", got, took)
			}
		})
		time.Sleep(gap())
	}
	clients.Wait()
	return longest, refused
}

// inSlots returns a server that gives each request its first token once it has a slot, and its last after about some time. It
// forgets one whose client has left.
func inSlots(n int, mean time.Duration) http.HandlerFunc {
	slots, begun := make(chan struct{}, n), new(atomic.Int64)
	return func(w http.ResponseWriter, r *http.Request) {
		select {
		case slots <- struct{}{}:
			defer func() { <-slots }()
		case <-r.Context().Done():
			return
		}
		io.WriteString(w, hello)
		w.(http.Flusher).Flush()
		time.Sleep(mean/2 + mean*time.Duration(begun.Add(1)*737%4000)/4000)
		io.WriteString(w, ending("stop", 1))
	}
}

// atRate makes n calls, so many a second, and waits for them all.
func atRate(rate, n int, call func(i int)) {
	var calls sync.WaitGroup
	for i := range n {
		calls.Go(func() { call(i) })
		time.Sleep(time.Second / time.Duration(rate))
	}
	calls.Wait()
}

func TestAServersOverloadIsRefusedAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const each, burst, target = 10 * time.Millisecond, DefaultTimeout / burstsInTimeout, DefaultTimeout / targetsInTimeout
		pool, thrice := withSlots(t, 1, each), func() time.Duration { return each / 3 }
		var onset sync.WaitGroup
		onset.Go(func() {
			if longest, _ := offer(t, pool, int(2*burst/thrice()), thrice); longest > burst+target/2 {
				t.Errorf("at first, an answer took %v", longest)
			}
		})
		time.Sleep(2 * burst)
		time.AfterFunc(600*time.Millisecond, func() { wantAnswer(t, pool, asking("a modest client", "Hello")) })
		if longest, refused := offer(t, pool, 300, thrice); longest > target+5*each || refused > 205 {
			t.Errorf("an answer took %v, and %d were refused", longest, refused)
		}
		onset.Wait()
	})
}

// The load is three times the capacity, and swings from one gateway to the other every four seconds.
func TestTwoGatewaysBothRefuseTheirServersOverload(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pools := withServers(t, 2, declared(VLLM), inSlots(16, 4*time.Second))
		var refused [2]atomic.Int64
		atRate(12, 12*60, func(i int) {
			gateway, began := i/48%2, time.Now()
			got := serveOn(t, pools[gateway], asking(fmt.Sprint(i%50), fmt.Sprint(i)), nil).Finish
			if took := time.Since(began); got == wire.Overloaded && took == 0 {
				refused[gateway].Add(1)
			} else if got != wire.Stop || took > 25*time.Second {
				t.Errorf("got %v after %v", got, took)
			}
		})
		if refused[0].Load() == 0 || refused[1].Load() == 0 {
			t.Errorf("they refused %d and %d", refused[0].Load(), refused[1].Load())
		}
	})
}

func TestOneKeysOverloadOfASmallServerWaitsUnder25Seconds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		if longest, _ := offer(t, withStreamingSlots(t, 3), 9*30, func() time.Duration { return time.Second / 9 }); longest > 25*time.Second {
			t.Errorf("an answer took %v", longest)
		}
	})
}

func TestOneKeysOverloadOfManyServersWaitsNoLongerThanOfOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var servers []http.HandlerFunc
		for range 8 {
			servers = append(servers, inSlots(8, 2*time.Second))
		}
		pool := withServers(t, 1, declared(VLLM), servers...)[0]
		atRate(64, 64*30, func(i int) {
			began := time.Now()
			serveOn(t, pool, asking("a", fmt.Sprint(i)), nil)
			if took := time.Since(began); took > 13*time.Second {
				t.Errorf("an answer took %v", took)
			}
		})
	})
}

func TestWhatASuddenOverloadBroughtInIsRefusedOnceItHasLasted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const capacity, requests = 32, 3200
		servers := []http.HandlerFunc{inSlots(32, 4*time.Second), inSlots(32, 4*time.Second), inSlots(32, 4*time.Second), inSlots(32, 4*time.Second)}
		pool, took := withServers(t, 1, declared(VLLM), servers...)[0], make([]time.Duration, requests)
		var answered atomic.Int64
		atRate(10*capacity, requests, func(i int) {
			began := time.Now()
			if got := serveOn(t, pool, asking("a", fmt.Sprint(i)), nil); got.Finish == wire.Stop {
				answered.Add(1)
			} else if got.Finish != wire.Overloaded || got.Size() > 0 {
				t.Errorf("got %v after %q", got.Finish, got.Text)
			}
			took[i] = time.Since(began)
		})
		if answered.Load() < requests/10 || slices.Max(took) > 20*time.Second {
			t.Errorf("%d were answered, and one took %v", answered.Load(), slices.Max(took))
		}
	})
}

func TestWhatOnlyLooksLikeOverloadIsServed(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for name, c := range map[string]struct {
		slots int
		each  time.Duration
		gap   func() time.Duration
	}{
		"a burst":      {4, 100 * time.Millisecond, func() time.Duration { return time.Millisecond }},
		"slow prompts": {500, 2 * time.Second, func() time.Duration { return 10 * time.Millisecond }},
		"90% of load":  {1, 90 * time.Millisecond, func() time.Duration { return time.Duration(random.ExpFloat64() * 1e8) }},
	} {
		synctest.Test(t, func(t *testing.T) {
			if _, refused := offer(t, withSlots(t, c.slots, c.each), 500, c.gap); refused > 0 {
				t.Errorf("with %s, %d were refused", name, refused)
			}
		})
	}
}

func TestAClientThatFillsAServerLeavesRoomForAnother(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool := withSlots(t, 2*maxRunning, time.Second)
		for i := range maxRunning + 10 {
			pool.Start(asking("a flood", fmt.Sprint(i)), func(*link.Piece) {})
		}
		time.Sleep(time.Second / 2)
		wantAnswer(t, pool, asking("another", "Hello"))
	})
}
