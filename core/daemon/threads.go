package daemon

import (
	"context"
	"math"
	"os"
	"runtime"
	"slices"
	"time"

	"github.com/tapseal/tapseal/core/monitor"
	"github.com/tapseal/tapseal/core/node"
	"github.com/tapseal/tapseal/core/sleep"
	"github.com/tapseal/tapseal/core/wire"
)

// This file keeps a node from running more threads than its work needs.
//
// While Go's scheduler has an idle thread, it wakes one whenever a goroutine hands work to another. That thread usually
// finds nothing to do. A tap, a vault or a replica mostly passes small messages, so such wake-ups are a seventh of its
// cost, and on a virtual machine each also waits for the host. See journal/threads.md.

const (
	threadsPoll  = 100 * time.Millisecond
	leastThreads = 2

	// A node gets more threads at once, and gives them up when it has not needed them for this many polls.
	// Each change stops the world for a moment.
	threadsMemory = 20
)

// Tuned returns a role that also adjusts the number of threads, if the node is one that passes a request's messages. A
// gateway does that too, but its model needs a fixed number of threads.
func Tuned(role Role) Role {
	return func(ctx context.Context, self *node.Self) error {
		if kind := self.Node().Role; kind == wire.Tap || kind == wire.Vault || kind == wire.Replica {
			go adjustThreads(ctx)
		}
		return role(ctx, self)
	}
}

// adjustThreads keeps setting GOMAXPROCS, never above its present value, until ctx ends. It does nothing if the
// environment sets it.
func adjustThreads(ctx context.Context) {
	if os.Getenv("GOMAXPROCS") != "" {
		return
	}
	threads := newThreadCount(runtime.GOMAXPROCS(0))
	for then, before := time.Now(), monitor.CPUTime(); sleep.For(ctx, threadsPoll); {
		now, used := time.Now(), monitor.CPUTime()
		runtime.GOMAXPROCS(threads.next(float64(used-before) / float64(now.Sub(then))))
		then, before = now, used
	}
}

// A threadCount chooses a number of threads from the processor time of recent polls.
type threadCount struct {
	most   int
	wanted []int // after each recent poll, oldest first
}

func newThreadCount(most int) *threadCount {
	return &threadCount{most, slices.Repeat([]int{most}, threadsMemory)}
}

// next takes how many cores the node has used since the last poll, and returns how many threads it should run. That is
// twice the cores, plus one, so the number also grows if the threads spend half their time waiting for a core.
func (c *threadCount) next(cores float64) int {
	c.wanted = append(c.wanted[1:], 1+int(math.Round(2*cores)))
	return min(max(slices.Max(c.wanted), leastThreads), c.most)
}
