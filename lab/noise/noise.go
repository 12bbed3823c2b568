// Package noise makes a quiet host noisy, in a way that can be repeated. It takes a share of every core's time
// away in short slices, as a hypervisor does when other guests want the processor.
//
// Each core gets a thread of real-time priority, which sleeps and spins by a seeded schedule. That needs Linux,
// and root or CAP_SYS_NICE. It is milder than a hypervisor in one way: the kernel can see that the core is taken,
// and may move the interrupted thread to an idle one. See journal/measuring.md.
package noise

import (
	"context"
	"fmt"
	"math/rand/v2"
	"runtime"
	"sync"
	"sync/atomic"
	"time"
)

// meanSlice is about as long as Linux lets one busy thread run before another, and a guest's core is such a thread.
const meanSlice = 3 * time.Millisecond

// maxShare leaves enough of each core for the host to stay usable.
const maxShare = 0.5

// A Source takes time from every core on which this process may run.
type Source struct {
	cores   int
	taken   atomic.Int64 // nanoseconds, summed over the cores
	stop    context.CancelFunc
	threads sync.WaitGroup
}

// Start begins to take the given share of each core's time. The seed fixes when each slice is due, and its length.
func Start(share float64, seed uint64) (*Source, error) {
	if !(share > 0 && share <= maxShare) {
		return nil, fmt.Errorf("the share of time to take must be above 0, and at most %v", maxShare)
	}
	cores, err := allowedCores()
	if err != nil {
		return nil, err
	}
	// A spinning thread holds one of the Go scheduler's slots, and no thread should have to wait for one.
	runtime.GOMAXPROCS(max(runtime.GOMAXPROCS(0), 2*len(cores)))
	ctx, stop := context.WithCancel(context.Background())
	s := &Source{cores: len(cores), stop: stop}
	for i, core := range cores {
		seized := make(chan error)
		s.threads.Go(func() {
			runtime.LockOSThread() // never unlocked, so that no other goroutine inherits the thread's priority
			err := seize(core)
			seized <- err
			if err == nil {
				s.take(ctx, schedule{rand.New(rand.NewPCG(seed, uint64(i))), share})
			}
		})
		if err := <-seized; err != nil {
			s.Stop()
			return nil, fmt.Errorf("taking core %d, which needs root or CAP_SYS_NICE: %w", core, err)
		}
	}
	return s, nil
}

// Stop returns once every core has been given back.
func (s *Source) Stop() {
	s.stop()
	s.threads.Wait()
}

// Taken returns how much time has really been taken from the average core. A nil Source has taken none.
func (s *Source) Taken() time.Duration {
	if s == nil {
		return 0
	}
	return time.Duration(s.taken.Load() / int64(s.cores))
}

// take follows a schedule on the calling thread's core. A slice that begins late is still taken whole.
func (s *Source) take(ctx context.Context, plan schedule) {
	for due := time.Now(); ctx.Err() == nil; {
		gap, slice := plan.next()
		due = due.Add(gap)
		sleepThread(time.Until(due))
		began := time.Now()
		for time.Since(began) < slice {
		}
		s.taken.Add(int64(time.Since(began)))
		due = due.Add(slice)
	}
}

// A schedule is one core's series of slices. They come at random, and independently of the other cores' slices.
type schedule struct {
	random *rand.Rand
	share  float64
}

// next returns how long to leave the core alone, and then how long to hold it.
func (s schedule) next() (gap, slice time.Duration) {
	gap = time.Duration(s.random.ExpFloat64() * float64(meanSlice) * (1 - s.share) / s.share)
	slice = time.Duration((0.5 + s.random.Float64()) * float64(meanSlice))
	return gap, slice
}
