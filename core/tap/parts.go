package tap

import (
	"runtime"
	"sync"
	"sync/atomic"
)

// inParts calls do for ranges that together cover n pieces, on up to four threads if they are many. A frame of a
// thousand slow streams takes milliseconds to encode and hash, and all its clients wait for that.
//
// The caller takes parts too, and so never waits for a thread to wake.
func inParts(n int, do func(from, to int)) {
	const size = 64 // about 100 µs of work
	var taken atomic.Int64
	var parts sync.WaitGroup
	parts.Add((n + size - 1) / size)
	work := func() {
		for to := int(taken.Add(size)); to-size < n; to = int(taken.Add(size)) {
			do(to-size, min(to, n))
			parts.Done()
		}
	}
	for range min(n/(2*size), runtime.GOMAXPROCS(0)-2, 4) - 1 {
		go work()
	}
	work()
	parts.Wait()
}
