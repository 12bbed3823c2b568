package threads

import (
	"context"
	"runtime"
	"testing"
	"testing/synctest"
	"time"
)

const leastThreads = 2

// settle polls a node that could use demand cores, and whose threads each get the given share of one. It returns the
// number of threads after the last poll.
func settle(c *threadCount, threads, polls int, demand, share float64) int {
	for range polls {
		threads = c.next(min(demand, float64(threads)*share))
	}
	return threads
}

func TestThreadsFollowTheLoadUpAtOnceAndDownSlowly(t *testing.T) {
	c, threads := newThreadCount(leastThreads, 16), 16
	for _, step := range []struct {
		what          string
		polls         int
		demand, share float64
		want          int
	}{
		{"while it starts", threadsMemory - 1, 0, 1, 16},
		{"once it has been idle", 1, 0, 1, leastThreads},
		{"under a light load", 50, 0.4, 1, leastThreads},
		{"three polls into a flood", 3, 100, 1, 16},
		{"in a lull", threadsMemory - 1, 0, 1, 16},
		{"under a steady load", 50, 1.5, 1, 4},
		{"under more, on a machine that is short of cores", 10, 3, 0.5, 7},
	} {
		threads = settle(c, threads, step.polls, step.demand, step.share)
		if threads != step.want {
			t.Errorf("%s, a node runs %d threads, not %d", step.what, threads, step.want)
		}
	}
}

func TestANodeWithOneCoreRunsOneThread(t *testing.T) {
	if threads := settle(newThreadCount(leastThreads, 1), 1, 50, 4, 1); threads != 1 {
		t.Errorf("it runs %d", threads)
	}
}

func TestALongTaskGetsASecondThreadAtOnce(t *testing.T) {
	t.Setenv("GOMAXPROCS", "")
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(4))
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		asked = make(chan int, 1) // The fake clock stands still for a channel from outside its bubble.
		go Follow(ctx, 1, func() time.Duration { return 0 })
		for range 2 {
			time.Sleep(5*time.Second + time.Millisecond)
			idle := runtime.GOMAXPROCS(0)
			BeforeLongTask()
			synctest.Wait()
			if now := runtime.GOMAXPROCS(0); idle != 1 || now != 2 {
				t.Errorf("the threads went from %d to %d", idle, now)
			}
		}
	})
}

func TestBurstsGetThreadsBeyondTheAverageForAWhile(t *testing.T) {
	c := newThreadCount(leastThreads, 16)
	usual := settle(c, 16, threadsMemory, 1, 1)
	InParts(8, 1, func(int, int) {})
	bursting := settle(c, usual, threadsMemory, 1, 1)
	if after := settle(c, bursting, 1, 1, 1); bursting != usual+3 || after != usual {
		t.Errorf("the threads went from %d to %d and %d", usual, bursting, after)
	}
}

func TestALoopThatFallsBehindGetsThreadsAtOnce(t *testing.T) {
	t.Setenv("GOMAXPROCS", "")
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(8))
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		asked = make(chan int, 1)
		go Follow(ctx, 1, func() time.Duration { return 0 })
		time.Sleep(10*time.Second + time.Millisecond)
		Behind()
		synctest.Wait()
		if now := runtime.GOMAXPROCS(0); now != 5 {
			t.Errorf("it has %d threads", now)
		}
	})
}
