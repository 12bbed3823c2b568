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
func TestATapThatIsBehindItsClientsGetsASecondThread(t *testing.T) {
	t.Setenv("GOMAXPROCS", "")
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(4))
	var running sync.WaitGroup
	defer running.Wait()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	running.Go(func() { threads.Follow(ctx, 1, func() time.Duration { return 0 }) })
	await := func(several bool) {
		for ; runtime.GOMAXPROCS(0) > 1 != several; time.Sleep(time.Millisecond) {
			if ctx.Err() != nil {
				t.Fatalf("it still runs %d threads", runtime.GOMAXPROCS(0))
			}
		}
	}
	await(false)
	s := newServer(nil, Options{})
	flood := newFlood(s, 100)
	defer flood.stop()
	await(true)
}
