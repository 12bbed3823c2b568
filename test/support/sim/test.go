// Package sim runs tests on the fake clock of [testing/synctest], with simulated machines on a network in memory.
// Time passes only while every goroutine waits, so a busy machine makes such a test slower, but cannot make it fail.
//
// Package nodetest uses it for a few roles, and test/bubble for whole clusters. Read test.go first.
package sim

import (
	"fmt"
	"os"
	"runtime"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tapseal/tapseal/test/support/longtest"
)

// LastTimeout is how long after its process a goroutine may live, if only a timeout ends it.
const LastTimeout = time.Minute

// Test runs a test on a fake clock, in parallel with other tests. It fails if a goroutine outlives the test.
//
// A goroutine that waits for a [sync.Mutex] stops the clock. So if the mutex's holder is waiting for the network, a
// hung disk or a timer, nothing can ever move again. Test then panics, and shows who was waiting.
func Test(t *testing.T, test func(t *testing.T)) {
	t.Helper()
	t.Parallel()
	tuneRuntime()
	if longtest.Race() {
		oneAtATime.Lock()
		defer oneAtATime.Unlock()
	}
	var beats atomic.Int64
	done := make(chan struct{})
	defer close(done)
	go func() {
		if stacks, stuck := watch(&beats, done, stuckAfter, spinAfter); stuck {
			panic(fmt.Sprintf("%s: the fake clock has stopped. These goroutines keep it from moving:\n\n%s", t.Name(), stacks))
		}
	}()
	synctest.Test(t, func(t *testing.T) {
		beat, ended := time.Tick(50*time.Millisecond), make(chan struct{})
		t.Cleanup(func() { close(ended) })
		network := NewNetwork()
		networks.Store(t, network)
		t.Cleanup(func() {
			networks.Delete(t)
			network.Close()
			time.Sleep(LastTimeout)
		})
		go func() {
			for {
				select {
				case <-beat:
					beats.Add(1)
				case <-ended:
					return
				}
			}
		}()
		test(t)
	})
}

// oneAtATime is held by the running test under the race detector. Tests then share one thread (see tuneRuntime),
// so running them side by side gains nothing, and it makes the detector slower.
var oneAtATime sync.Mutex

// networks has the *Network of each running [Test], by its *testing.T.
var networks sync.Map

// NetworkOf returns the network that [Test] made for a test, or nil if the test runs in real time.
func NetworkOf(t testing.TB) *Network {
	network, _ := networks.Load(t)
	n, _ := network.(*Network)
	return n
}

var tuneRuntime = sync.OnceFunc(func() {
	// Each collection scans the stacks of thousands of goroutines.
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(300)
	}
	// A bubble's timers share one context in the race detector, which crashes if two threads fire timers at once
	// (go.dev/issue/78156). It finds races from the order of events, so it needs no second thread.
	if longtest.Race() {
		runtime.GOMAXPROCS(1)
	}
})
