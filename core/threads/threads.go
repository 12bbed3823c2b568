// Package threads keeps a node from running more threads than its work needs.
//
// While Go's scheduler has an idle thread, it wakes one whenever a goroutine hands work to another. That thread usually
// finds nothing to do. A tap, a vault or a replica mostly passes small messages, so such wake-ups are a seventh of its
// cost, and on a virtual machine each also waits for the host. See journal/threads.md.
package threads

import (
	"context"
	"math"
	"os"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tapseal/tapseal/core/sleep"
)

const (
	threadsPoll = 100 * time.Millisecond
	// A node that uses under restingCores polls only when its other loops wake it anyway.
	restingCores = 0.05

	// A node gets more threads at once, and gives them up when it has not needed them for this many polls.
	// Each change stops the world for a moment.
	threadsMemory = 20
)

// asked has a number of threads, if somebody has asked for those since the last poll.
var asked = make(chan int, 1)

// BeforeLongTask gets the process a second thread for a while, if [Follow] has left it only one.
func BeforeLongTask() { ask(2) }

// Behind is for a loop whose work keeps coming faster than it is done. It gets the process enough threads for two busy
// cores. [Follow] would take a third of a second to see that a quiet node needs them.
func Behind() { ask(5) }

func ask(threads int) {
	select {
	case asked <- threads:
		runtime.Gosched() // to Follow
	default:
	}
}

// helpers is how many further threads InParts last wanted, if that was since the last poll.
var helpers atomic.Int64

// InParts calls do for ranges of a size, which together cover n items. Each should take about 100 µs. Up to three
// further threads share them, which [Follow] adds for a while, since a node's average load does not show its bursts.
//
// The caller takes parts too, and so never waits for a thread to wake.
func InParts(n, size int, do func(from, to int)) {
	var taken atomic.Int64
	var parts sync.WaitGroup
	parts.Add((n + size - 1) / size)
	work := func() {
		for to := int(taken.Add(1)) * size; to-size < n; to = int(taken.Add(1)) * size {
			do(to-size, min(to, n))
			parts.Done()
		}
	}
	if wanted := min(n/(2*size), 4) - 1; wanted > 0 {
		helpers.Store(int64(wanted))
		for range min(wanted, runtime.GOMAXPROCS(0)-2) { // The network is polled promptly only while a thread is idle.
			go work()
		}
	}
	work()
	parts.Wait()
}

// Follow keeps setting GOMAXPROCS, between least and its present value, until ctx ends. It does nothing if the
// environment sets it.
func Follow(ctx context.Context, least int, cpuTime func() time.Duration) {
	if os.Getenv("GOMAXPROCS") != "" {
		return
	}
	threads, ticks := newThreadCount(least, runtime.GOMAXPROCS(0)), sleep.NextBeat(threadsPoll)
	for then, before, long := time.Now(), cpuTime(), asked; ; {
		select {
		case <-ctx.Done():
			return
		case n := <-long:
			runtime.GOMAXPROCS(threads.want(n))
			long = nil
		case <-ticks:
			now, used := time.Now(), cpuTime()
			cores, poll := float64(used-before)/float64(max(now.Sub(then), threadsPoll)), threadsPoll
			had := runtime.GOMAXPROCS(threads.next(cores))
			if had <= least && cores < restingCores {
				poll = sleep.Tick
			}
			then, before, long, ticks = now, used, asked, sleep.NextBeat(poll)
		}
	}
}

// A threadCount chooses a number of threads from the processor time of recent polls.
type threadCount struct {
	least, most int
	wanted      []int // after each recent poll, oldest first
}

func newThreadCount(least, most int) *threadCount {
	return &threadCount{least, most, slices.Repeat([]int{most}, threadsMemory)}
}

// next takes how many cores the node has used since the last poll, and returns how many threads it should run. From
// half a core, that is twice the cores, plus one. So the number also grows if the threads spend half their time waiting
// for a core.
func (c *threadCount) next(cores float64) int {
	if cores < 0.5 {
		return c.want(c.least)
	}
	return c.want(1 + int(math.Round(2*cores)) + int(helpers.Swap(0)))
}

func (c *threadCount) want(threads int) int {
	c.wanted = append(c.wanted[1:], threads)
	return min(slices.Max(c.wanted), c.most)
}
