package gateway

import (
	"sync/atomic"
	"time"
)

const (
	shortestRound = 4 * time.Millisecond
	longestRound  = 3 * shortestRound

	// With manyExchanges running, the model is either paced or overloaded. Saving processor time then matters more
	// than a few milliseconds of latency, so a round lasts as long as a whole confirmation by the vaults.
	manyExchanges = 512
)

// rounds decides when frames may be flushed. Time is divided into rounds, and each connection flushes at most once
// in a round. Busy connections all flush as a round begins, so their shards share messages and fsyncs at the
// vaults. This is the only point on a request's path that waits for a batch to fill. Later stages batch only what
// has piled up while they were busy.
//
// Whatever its size, a frame costs the cluster about as much as ten requests do. So a round is just long enough for
// the vaults to confirm a frame within maxRetaining rounds, going by recent frames. While the vaults keep up,
// rounds are short. When they slow down, frames become fewer and larger, which is cheaper.
type rounds struct {
	// perFrame is a moving average of the round length that recent frames needed, in nanoseconds. Connections
	// update it without a lock, since a race loses only one measurement.
	perFrame atomic.Int64
}

// observe records how long a frame waited for the vaults, and how many exchanges were running. The time to encode
// the frame must be left out: it grows with the length of the round, so a long round would never shorten again.
func (r *rounds) observe(took time.Duration, running int64) {
	if running < manyExchanges {
		took /= maxRetaining
	}
	mean := time.Duration(r.perFrame.Load())
	r.perFrame.Store(int64(mean + (min(took, longestRound)-mean)/16))
}

// length returns the current length of a round, which is a multiple of shortestRound.
func (r *rounds) length() time.Duration {
	return min(time.Duration(r.perFrame.Load()).Truncate(shortestRound)+shortestRound, longestRound)
}

// after returns the start of the first round after t. Rounds are aligned to the wall clock, so that the shards of
// gateways whose clocks agree reach a vault together and share an fsync. A wrong clock costs only that sharing.
func (r *rounds) after(t time.Time) time.Time {
	length := r.length()
	return t.Add(length - time.Duration(t.UnixNano())%length)
}
