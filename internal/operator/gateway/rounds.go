package gateway

import (
	"sync/atomic"
	"time"
)

// A round is short unless more than fewBusy of the gateway's connections are busy.
const (
	shortRound = 4 * time.Millisecond
	longRound  = 2 * shortRound
	fewBusy    = 2
)

// rounds decides when frames may be flushed. Time is divided into rounds, and each connection flushes at most once in
// a round. A connection that has not yet done so flushes at once. One that has is busy, and waits for the next round.
// So busy connections all flush together, and their shards share messages and fsyncs at the vaults.
//
// Whatever its size, a frame costs the cluster about as much as three requests do. A gateway that has a link or two to
// itself can afford short rounds. One that is shared by more makes as many frames in long ones. How quickly the vaults
// answer plays no part, since distant vaults are no reason to wait longer. Slow ones are left to maxRetaining.
// See journal/rounds.md.
type rounds struct {
	busy atomic.Int32 // connections that are flushing, or waiting for the next round
}

// length returns the current length of a round.
func (r *rounds) length() time.Duration {
	if r.busy.Load() > fewBusy {
		return longRound
	}
	return shortRound
}

// after returns the start of the first round after t. Rounds are aligned to the wall clock, so that the frames of
// gateways whose clocks agree reach a replica together and share an fsync. A wrong clock costs only that sharing.
func (r *rounds) after(t time.Time) time.Time {
	length := r.length()
	return t.Add(length - time.Duration(t.UnixNano())%length)
}
