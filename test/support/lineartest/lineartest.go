// Package lineartest checks that code which reads a stranger's input takes at most a fixed time for each byte.
//
// A fuzzer's inputs are far too short to be slow. So this package pumps them: it makes two parts of an input grow, since
// quadratic time is usually the product of two sizes. pump.go finds the parts that can grow without breaking the syntax.
// An input keeps growing for as long as its cost for each byte does, and fails once that cost is above [PerByte].
//
// The cost is the processor time of the whole process, so other programs on the machine hardly change it, and work that is
// handed to other goroutines counts. Tests that use this package must therefore not be parallel.
package lineartest

import (
	"bytes"
	"flag"
	"fmt"
	"math/rand/v2"
	"runtime/debug"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tapseal/tapseal/test/support/longtest"
)

// An Allowance is what an input may cost as a whole, beyond [PerByte] for each byte. Only code that has a large fixed cost
// needs one of its own.
type Allowance time.Duration

// PerByte is the most that a byte of input may cost, beyond the usual allowance. Each is several times what the slowest
// honest code needs. Under the race detector both are raceSlowdown times as much.
const (
	PerByte = time.Microsecond
	usual   = Allowance(50 * time.Millisecond)

	raceSlowdown = 20
)

// An input is pumped to the smallest size, and then to growth times as much at each step, up to that of the largest request.
const (
	smallest = 8 << 10
	largest  = 8 << 20
	growth   = 4
)

// Check pumps every pair of the example's parts, and fails the test if work is too slow on any result. The number of pairs
// grows as the square of the example's size, so several short examples are quicker to check than one long one.
//
// work must not change its input. It should ignore errors, since much of what it gets is invalid.
func Check(t testing.TB, example []byte, work func(input []byte)) {
	t.Helper()
	usual.Check(t, example, work)
}

// Check is [Check] with this allowance.
func (a Allowance) Check(t testing.TB, example []byte, work func(input []byte)) {
	t.Helper()
	// With so small a heap, the collector would take half of the time, and its bursts would look like growth.
	defer debug.SetGCPercent(debug.SetGCPercent(800))
	pumps := pumpsOf(example)
	for i, first := range pumps {
		for _, second := range pumps[i:] {
			if err := a.checkPair(example, first, second, work); err != nil {
				t.Error(err)
				return
			}
		}
	}
}

// Fuzz is the body of a fuzz test that looks for input on which work is too slow. It pumps one random pair of parts in each
// input. Some of those parts are arbitrary ranges of bytes, so it also serves for formats other than JSON and lines of text.
func Fuzz(f *testing.F, work func(input []byte), seeds ...[]byte) { usual.Fuzz(f, work, seeds...) }

// Fuzz is [Fuzz] with this allowance.
func (a Allowance) Fuzz(f *testing.F, work func(input []byte), seeds ...[]byte) {
	for i, seed := range seeds {
		f.Add(seed, uint64(i))
	}
	var running slowCheck
	f.Fuzz(func(t *testing.T, input []byte, choice uint64) {
		ended, err := running.wait(fuzzerPatience)
		if err != nil {
			t.Fatal("an earlier input: ", err)
		}
		if !ended || len(input) == 0 || len(input) > smallest/2 {
			return
		}
		random, pumps := rand.New(rand.NewPCG(choice, 0)), pumpsOf(input)
		choose := func() pump {
			if random.IntN(4) > 0 {
				return pumps[random.IntN(len(pumps))]
			}
			start := random.IntN(len(input))
			return pump{repeat(input, start, start+1+random.IntN(min(len(input)-start, 64)))}
		}
		first, second, example := choose(), choose(), bytes.Clone(input)
		if worker := flag.Lookup("test.fuzzworker"); worker.Value.String() != "true" {
			if err := a.checkPair(example, first, second, work); err != nil {
				t.Fatal(err)
			}
			return
		}
		running.start(example, func() error { return a.checkPair(example, first, second, work) })
		if _, err := running.wait(fuzzerPatience); err != nil {
			t.Fatal(err)
		}
	})
}

// Go's fuzzer takes an input that runs for ten seconds for a hang. On a busy machine, sound work on the largest size takes that
// long. So a check may go on during the following inputs, and its ten seconds are counted in processor time.
const (
	fuzzerPatience = 4 * time.Second // an input waits for two checks at most
	longestCheck   = 10 * time.Second
)

// A slowCheck is a check that runs in the background. The zero value has none.
type slowCheck struct {
	result  chan error
	example []byte
	began   time.Duration // in processor time
}

func (c *slowCheck) start(example []byte, check func() error) {
	result := make(chan error, 1)
	*c = slowCheck{result, example, processorTime()}
	go func() { result <- check() }()
}

// wait waits a while for the check to end. It returns an error if the check has failed, is blocked, or has run for too long.
func (c *slowCheck) wait(patience time.Duration) (ended bool, err error) {
	if c.result == nil {
		return true, nil
	}
	before := processorTime()
	select {
	case err := <-c.result:
		c.result = nil
		return true, err
	case <-time.After(patience):
	}
	if now := processorTime(); now-c.began > slowdown*longestCheck || now-before < patience/1000 {
		return false, fmt.Errorf("the work hangs on what was made of %q", c.example)
	}
	return false, nil
}

// checkPair returns an error if work is too slow on what two pumps make of an example.
//
// Timings are noisy, so a ratio of two only decides whether to try a larger size. The verdict compares the best of
// three runs with a generous limit.
func (a Allowance) checkPair(example []byte, first, second pump, work func([]byte)) error {
	input := pumped(example, smallest, first, second)
	previous := min(cost(work, input), cost(work, input)) // the first run warms the caches
	for size, step := growth*smallest, growth; ; size = min(step*size, largest) {
		input = pumped(example, size, first, second)
		took, limit := cost(work, input), a.limitFor(len(input))
		if took > limit {
			took = min(took, cost(work, input), cost(work, input))
		}
		if took > limit {
			return fmt.Errorf("%d bytes took %v, and the limit is %v; %d times fewer took %v.\nThe input was %q, with many of %v and of %v",
				len(input), took, limit, step, previous, example, first, second)
		}
		// A large cost is suspect even if it has not grown faster than the input, since a fixed cost can hide a growing one.
		if size == largest || took < time.Duration(step+1)*previous && took < limit/8 {
			return nil
		}
		previous, step = took, growth
		if took > limit/4 { // a whole step could take quadratic work far beyond the limit
			step = 2
		}
	}
}

var slowdown = map[bool]time.Duration{false: 1, true: raceSlowdown}[longtest.Race()]

func (a Allowance) limitFor(size int) time.Duration {
	return slowdown * (time.Duration(a) + time.Duration(size)*PerByte)
}

// cost returns how much processor time the process uses while work runs.
func cost(work func([]byte), input []byte) time.Duration {
	before := processorTime()
	work(input)
	return processorTime() - before
}

func processorTime() time.Duration {
	var used unix.Timespec
	if err := unix.ClockGettime(unix.CLOCK_PROCESS_CPUTIME_ID, &used); err != nil {
		panic(err)
	}
	return time.Duration(used.Nano())
}
