package api

import (
	"context"
	"runtime"
	"sync"
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/threads"
)

// A tap that other programs starve uses as little time as an idle one.
func TestATapThatIsBehindItsClientsGetsMoreThreads(t *testing.T) {
	t.Setenv("GOMAXPROCS", "")
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(8))
	var running sync.WaitGroup
	defer running.Wait()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	running.Go(func() { threads.Follow(ctx, 1, func() time.Duration { return 0 }) })
	await := func(count int) {
		for ; runtime.GOMAXPROCS(0) != count; time.Sleep(time.Millisecond) {
			if ctx.Err() != nil {
				t.Fatalf("it runs %d threads, not %d", runtime.GOMAXPROCS(0), count)
			}
		}
	}
	await(1)
	s := newServer(nil, Options{})
	flood := newFlood(s, 100)
	defer flood.stop()
	await(5)
}
