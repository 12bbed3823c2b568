package api

import (
	"encoding/binary"
	"math"
	"slices"
	"time"

	"golang.org/x/net/http2"
)

// dismiss asks the client to begin no more streams here, if it is time to (RFC 9113, 6.8). Those that it has begun go on.
// A request that was put off waits for those, but not for one that is behind: its client may never read it.
func (c *http2Conn) dismiss() {
	c.askForDrain()
	due := c.finalID < math.MaxInt32 || c.server.sendsAway(&c.socket) || c.outstayed()
	heldUp := c.lastID > c.finalID && slices.ContainsFunc(c.ready, func(st *stream) bool { return len(st.unsent) > 0 })
	if c.dismissed || c.over() || !due || c.lastID == 0 || len(c.open) > 0 && (c.python || c.fragile && c.finalID < math.MaxInt32 && !heldUp) {
		return
	}
	if c.python { // It sends a request that crosses this frame again, but only if the frame rules that request out.
		c.finalID = min(c.finalID, c.lastID)
	}
	c.dismissed = true
	c.sendAway(4 * min(c.lastID-min(c.lastID, c.finalID), maxStreams))
}

// outstayed reports whether to send the client away because its tenure is over. A fragile one may lose any request that is
// under way, so it is told only when it is idle and being refused anyway.
func (c *http2Conn) outstayed() bool {
	harmless := len(c.open) == 0 && (c.justRefused || c.socket.stranded())
	return (!c.fragile || harmless) && c.socket.outstayed()
}

// sendAway sends some pings, and then GOAWAY. Python's threads take turns to read, and one whose stream has ended must
// get its turn before those that were put off have read that frame.
func (c *http2Conn) sendAway(pings uint32) {
	if c.over() {
		return
	} else if pings == 0 {
		c.frame(http2.FrameGoAway, 0, 0, binary.BigEndian.AppendUint64(nil, uint64(c.finalID)<<32))
	} else {
		c.frame(http2.FramePing, 0, 0, binary.BigEndian.AppendUint64(nil, uint64(c.written)))
		time.AfterFunc(10*time.Millisecond, func() { c.do(func() { c.sendAway(pings - 1) }) })
	}
	c.sendAtTick()
}

// putsOff reports whether to ignore a new stream, so that a client that can be sent away only when it is idle falls idle. It
// sends the request again once it is dismissed.
//
// In a drain's second half its open streams go on. On a server that cannot serve they might wait for half a minute, while
// the balancer has another that can. So they get their errors.
func (c *http2Conn) putsOff(id uint32) bool {
	switch s, since := c.server, c.server.failingSince.Load(); {
	case len(c.open) == 0 || c.finalID < math.MaxInt32:
	case c.fragile && since != nil && c.socket.stranded() && s.steered() && c.isDue(since.Add(firstCall)):
		c.finalID = c.lastID
		for _, p := range c.socket.openCalls() {
			go s.evictCall(p)
		}
	case c.python && s.halfway.Load() && s.sendsAway(&c.socket):
		c.finalID = c.lastID
	}
	c.lastID = id
	return id > c.finalID
}

// askForDrain asks at once whether the answers for which a drain waits have arrived.
func (c *http2Conn) askForDrain() {
	if c.server.leaving.Err() != nil && c.owed > c.pinged && c.owed-c.confirmed >= leastHeld && c.askArrival(0) {
		c.sendAtTick()
	}
}

// askArrival adds a ping to the next write, if some number of bytes have been written since the last, and reports whether it has.
// Its answer confirms them: see [delivery].
func (c *http2Conn) askArrival(after int64) bool {
	asks := c.written-c.pinged >= after && !c.over() && !(c.python && c.dismissed) // Python's client takes no ping after GOAWAY.
	if asks {
		c.pinged = c.written
		c.frame(http2.FramePing, 0, 0, binary.BigEndian.AppendUint64(nil, uint64(c.written)))
	}
	return asks
}
