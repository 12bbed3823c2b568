package tap

import (
	"sync"
	"sync/atomic"

	"github.com/tapseal/tapseal/core/threads"
	"github.com/tapseal/tapseal/core/wire"
)

// inParts calls do for ranges that together cover n pieces, on up to four threads if they are many. A frame of a
// thousand slow streams takes milliseconds to encode and hash, and all its clients wait for that.
//
// The caller takes parts too, and so never waits for a thread to wake.
func inParts(n int, do func(from, to int)) {
	const size = wire.TreePart // about 100 µs of work
	var taken atomic.Int64
	var parts sync.WaitGroup
	parts.Add((n + size - 1) / size)
	work := func() {
		for to := int(taken.Add(size)); to-size < n; to = int(taken.Add(size)) {
			do(to-size, min(to, n))
			parts.Done()
		}
	}
	for range threads.Helpers(min(n/(2*size), 4) - 1) {
		go work()
	}
	work()
	parts.Wait()
}
