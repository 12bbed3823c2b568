package gateway

import (
	"sync/atomic"
	"time"
)

const (
	shortestRound = 4 * time.Millisecond
	longestRound  = 3 * shortestRound

	// With this many exchanges running, the model is paced or behind. Processor time is then worth
	// more than a millisecond is, so a round lasts as long as a whole confirmation.
	manyExchanges = 512
)

// rounds say when frames may be cut: on each connection, once a round. Busy connections all
// cut as a round begins, and so share their messages to the vaults. This is the one real wait
// for a batch to fill on a request's path; later stages batch just what has piled up.
//
// A frame costs the cluster about as much as ten requests do, whatever its size. So rounds are
// just long enough that the vaults have lately confirmed a frame within maxRetaining of them. While
// they keep up, rounds are short, and a cluster that is pressed for time gets fewer, larger and cheaper frames.
type rounds struct {
	perFrame atomic.Int64 // a moving average; a race between connections loses only one sample
}

// observe notes how long a frame waited for the vaults. Its encoding does not count:
// that grows with the round, and would hold a long round long.
func (r *rounds) observe(took time.Duration, running int64) {
	if running < manyExchanges {
		took /= maxRetaining
	}
	mean := time.Duration(r.perFrame.Load())
	r.perFrame.Store(int64(mean + (min(took, longestRound)-mean)/16))
}

func (r *rounds) length() time.Duration {
	return min(time.Duration(r.perFrame.Load()).Truncate(shortestRound)+shortestRound, longestRound)
}

// after returns when the round after the one that holds t begins. Rounds follow the wall clock, so
// that gateways whose clocks agree reach a vault together and share its sync. A wrong clock costs only that.
func (r *rounds) after(t time.Time) time.Time {
	length := r.length()
	return t.Add(length - time.Duration(t.UnixNano())%length)
}
