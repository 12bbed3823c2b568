package engine

import (
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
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
		slots, begun := make(chan struct{}, 16), atomic.Int64{}
		pools := withServers(t, 2, declared(VLLM), func(w http.ResponseWriter, r *http.Request) {
			slots <- struct{}{}
			defer func() { <-slots }()
			io.WriteString(w, hello)
			w.(http.Flusher).Flush()
			time.Sleep(2*time.Second + time.Duration(begun.Add(1)*737%4000)*time.Millisecond)
			io.WriteString(w, ending("stop", 1))
		})
		var refused [2]atomic.Int64
		together(12*60, func(i int) {
			time.Sleep(time.Duration(i) * time.Second / 12)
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
			slots := make(chan struct{}, 8)
			servers = append(servers, func(w http.ResponseWriter, r *http.Request) {
				slots <- struct{}{}
				defer func() { <-slots }()
				io.WriteString(w, hello)
				w.(http.Flusher).Flush()
				time.Sleep(2 * time.Second)
				io.WriteString(w, ending("stop", 1))
			})
		}
		pool := withServers(t, 1, declared(VLLM), servers...)[0]
		together(64*30, func(i int) {
			time.Sleep(time.Duration(i) * time.Second / 64)
			began := time.Now()
			serveOn(t, pool, asking("a", fmt.Sprint(i)), nil)
			if took := time.Since(began); took > 13*time.Second {
				t.Errorf("an answer took %v", took)
			}
		})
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
