package gateway

import (
	"time"

	"github.com/tapseal/tapseal/core/wire"
)

// Time is divided into rounds, and each connection flushes at most once in a round. A connection that has not yet done
// so flushes at once. So busy connections all flush as a round begins, and their shards share messages and fsyncs at the vaults.
//
// Whatever its size, a frame costs the cluster about as much as three requests do. Most of that falls on the vaults and the
// replicas, which all links share. So rounds are short only in an accord with at most fewLinks links. How quickly the vaults
// answer plays no part, since distant vaults are no reason to wait longer. Slow ones are left to maxRetaining.
// See journal/rounds.md.
const (
	shortRound = 4 * time.Millisecond
	longRound  = 2 * shortRound
	fewLinks   = 4
)

// roundLength returns the length of a round under an accord.
func roundLength(a *wire.Accord) time.Duration {
	if len(a.Names(wire.Tap)) > fewLinks {
		return longRound
	}
	return shortRound
}

// nextRound returns the start of the first round after t. Rounds are aligned to the wall clock, so that the frames of
// gateways whose clocks agree reach a replica together and share an fsync. A wrong clock costs only that sharing.
func nextRound(t time.Time, length time.Duration) time.Time {
	return t.Add(length - time.Duration(t.UnixNano())%length)
}
