package api

import (
	"runtime"
	"sync/atomic"
	"time"

	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/sleep"
)

// This file limits the parsing of large requests, which is done on goroutines because it would hold a loop up.

// A loop parses a request, or writes a part of a response, of up to largestStep bytes. That takes a few milliseconds at worst.
// To parse and hash a larger request can take a few tenths of a second.
const largestStep = 256 << 10

// largeTurns limits such work to half of the threads that the process runs at the time.
type largeTurns struct {
	first   chan struct{} // has room for one value, which the one that has waited longest puts there
	ended   chan struct{} // gets a value when a turn ends
	running atomic.Int32
}

func (t *largeTurns) init() { t.first, t.ended = make(chan struct{}, 1), make(chan struct{}, 1) }

// turnsOf returns the turns of a large request. Huge ones have their own, so that no agent's call waits behind them.
func (s *server) turnsOf(body []byte) *largeTurns {
	if len(body) > link.HugePrompt {
		return &s.huge
	}
	return &s.large
}

// begin waits for a turn, after which the caller must call end. It returns false, with no turn, if gone is closed first.
func (t *largeTurns) begin(gone <-chan struct{}) bool {
	select {
	case t.first <- struct{}{}:
		defer func() { <-t.first }()
	case <-gone:
		return false
	}
	for 2*int(t.running.Load()) >= runtime.GOMAXPROCS(0) { // Nothing announces a change of threads, so this has to poll.
		select {
		case <-t.ended:
		case <-time.After(time.Millisecond):
		case <-gone:
			return false
		}
	}
	t.running.Add(1)
	return true
}

func (t *largeTurns) end() {
	t.running.Add(-1)
	sleep.Wake(t.ended)
}
