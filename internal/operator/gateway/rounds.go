package gateway

import (
	"sync/atomic"
	"time"
)

const (
	shortestRound = 4 * time.Millisecond
	longestRound  = 3 * shortestRound

	// margin is how much longer a round must be than the vaults take to confirm a frame.
	margin = 2 * time.Millisecond

	// When at least manyExchanges are running, the model is either generating at a real model's slow pace or
	// overloaded. Saving processor time then matters more than a few milliseconds of latency, so the margin is doubled.
	manyExchanges = 512
)

// rounds decides when frames may be flushed. Time is divided into rounds, and each connection flushes at most once in
// a round. Busy connections all flush as a round begins, so their shards share messages and fsyncs at the vaults.
// This is the main point on a request's path that waits for a batch to fill. The retention client and the vaults each
// wait up to about a millisecond more, for frames that were flushed at the same moment.
//
// Whatever its size, a frame costs the cluster about as much as three requests do. So rounds are short only while the
// vaults are quick. Slower confirmations are the first sign that disks or processors are getting busy, and frames must
// become fewer and larger before those run out. So a round is longer than recent confirmations took, by a margin.
type rounds struct {
	// perFrame is a moving average of the round length that recent frames needed, in nanoseconds. Connections
	// update it without a lock, since a race loses only one measurement.
	perFrame atomic.Int64
}

// observe records how long a frame waited for the vaults, and how many exchanges were running. The time to encode
// the frame must be left out: it grows with the length of the round, so a long round would never shorten again.
func (r *rounds) observe(took time.Duration, running int64) {
	needed := took + margin
	if running >= manyExchanges {
		needed += margin
	}
	mean := time.Duration(r.perFrame.Load())
	r.perFrame.Store(int64(mean + (min(needed, longestRound)-mean)/16))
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
