package engine

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"sync"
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
		const each = 10 * time.Millisecond
		pool := withSlots(t, 1, each)
		time.AfterFunc(600*time.Millisecond, func() { wantAnswer(t, pool, asking("a modest client", "Hello")) })
		if longest, refused := offer(t, pool, 300, func() time.Duration { return each / 3 }); longest > time.Second || refused > 200 {
			t.Errorf("an answer took %v, and %d were refused", longest, refused)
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
