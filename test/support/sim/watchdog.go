package sim

import (
	"regexp"
	"runtime"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"time"
)

// The fake clock stands still while any goroutine works, and on a busy machine that can take any amount of real time.
// So real time counts only while none can work. Otherwise only processor time does.
const (
	stuckAfter = time.Minute
	spinAfter  = 5 * time.Minute // The dearest instant of any test takes half a minute, under the race detector.
)

// watched counts the running tests, which share the process's processor time.
var watched atomic.Int64

// working matches the stack of a goroutine that waits, at most, for a processor, the kernel or the collector.
var working = regexp.MustCompile(`^goroutine [^\[\n]*\[(running|runnable|syscall|preempted|copystack|GC |wait for GC)`)

// watch returns once done is closed. It returns sooner, with the stacks that are to blame, if beats stands still
// because of a deadlock, for which it looks every so often, or of a loop that has used up spin.
func watch(beats *atomic.Int64, done <-chan struct{}, every, spin time.Duration) (stacks string, stuck bool) {
	watched.Add(1)
	defer watched.Add(-1)
	var spent time.Duration
	for seen, used := int64(-1), processorTime(); ; {
		select {
		case <-done:
			return "", false
		case <-time.After(every):
		}
		before := used
		used = processorTime()
		if now := beats.Load(); now != seen {
			seen, spent = now, 0
			continue
		}
		spent += min((used-before)/time.Duration(watched.Load()), every)
		if busy := busyGoroutines(); spent >= spin || !slices.ContainsFunc(busy, working.MatchString) {
			return strings.Join(busy, "\n\n"), true
		}
	}
}

func processorTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for a wrong argument.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// busyGoroutines returns the stacks of the goroutines, in any bubble, that are not waiting in a way that lets time pass.
func busyGoroutines() (busy []string) {
	all := make([]byte, 256<<20)
	for stack := range strings.SplitSeq(string(all[:runtime.Stack(all, true)]), "\n\n") {
		state, _, _ := strings.Cut(stack, "\n")
		if strings.Contains(state, "synctest bubble") && !strings.Contains(state, "durable") {
			busy = append(busy, stack)
		}
	}
	return busy
}
