package quorum

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

// While a write is on its way, replicas lose their disks one at a time, and catch up from all the others. Once the write has
// returned, a majority must hold it, apart from one that is just catching up.
func TestAWriteThatHasReturnedOutlivesDisksThatWereLostMeanwhile(t *testing.T) {
	var returned, wiped int
	for seed := range uint64(2000) {
		synctest.Test(t, func(t *testing.T) {
			names := []string{"a", "b", "c", "d", "e", "f"}[:4+2*(seed%2)]
			var mu sync.Mutex // guards the next three
			random, runs, holds := rand.New(rand.NewPCG(seed, 0)), slices.Repeat([]uint64{1}, len(names)), make([]bool, len(names))
			pause := func() {
				mu.Lock()
				d := time.Duration(random.Int64N(int64(time.Second)))
				mu.Unlock()
				time.Sleep(d)
			}
			// Replica 0 lies, and keeps nothing. A minority is out of the writer's reach.
			reached := len(names)/2 + 1
			ctx, cancel := context.WithCancel(t.Context())
			var running sync.WaitGroup
			running.Go(func() {
				for range 2 {
					pause()
					mu.Lock()
					if i := 1 + random.IntN(reached-1); ctx.Err() == nil {
						holds[i] = false
						runs[i], holds[i] = runs[i]+1, slices.Contains(holds, true)
						wiped++
					}
					mu.Unlock()
				}
			})
			_, err := Twice(ctx, names, func(_ context.Context, name string) (uint64, error) {
				i := slices.Index(names, name)
				if i >= reached {
					return 0, errors.New("out of reach")
				}
				pause()
				mu.Lock()
				defer mu.Unlock()
				holds[i] = i > 0
				return runs[i], nil
			})
			mu.Lock()
			cancel()
			if slices.Contains(holds[1:reached], false) || err != nil {
				t.Errorf("seed %d: the write returned %v, and is on %v", seed, err, holds)
			}
			mu.Unlock()
			returned++
			running.Wait()
			time.Sleep(time.Second)
		})
	}
	t.Logf("%d writes met %d lost disks", returned, wiped)
}
