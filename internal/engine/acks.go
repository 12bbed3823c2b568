package engine

import (
	"net/http"
	"time"
)

// This file has the kernel acknowledge every second token, and not each as it is read. Acknowledging takes longer than reading.
//
// A sender that uses Nagle's algorithm holds a token back until the last is acknowledged. So this is only for servers that are
// known not to, and it stops for a stream that pauses as if a router in between did.

const (
	// ackTimeout is a little less than the kernel lets a segment wait. After that it acknowledges each again, until it is told anew.
	ackTimeout = 35 * time.Millisecond
	// A pause within so many turns of telling the kernel may be the result of that.
	suspectTurns = 2
)

// acks decides when to tell the kernel to delay a connection's acknowledgements.
type acks struct {
	delayed bool
	turns   uint8     // since it was told, up to suspectTurns
	last    time.Time // the latest turn
}

func acksFor(h http.Header) acks {
	server := h.Get("Server")
	return acks{delayed: server == "uvicorn" || server == "llama.cpp", turns: suspectTurns}
}

// due takes in a turn of reading, and reports whether to tell the kernel now.
func (a *acks) due(now time.Time) bool {
	paused := now.Sub(a.last) >= ackTimeout
	a.last = now
	if !paused {
		a.turns = min(a.turns+1, suspectTurns)
		return false
	}
	a.delayed, a.turns = a.delayed && a.turns == suspectTurns, 0
	return a.delayed
}
