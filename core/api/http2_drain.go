package api

import (
	"encoding/binary"
	"time"

	"golang.org/x/net/http2"
)

// dismiss asks the client to begin no more streams here, if it is time to (RFC 9113, 6.8). Those that it has begun go
// on.
func (c *http2Conn) dismiss() {
	c.holdDrain() // Python's client takes no ping after GOAWAY.
	due := c.server.sendsAway(&c.socket) || c.outstayed()
	if c.dismissed || c.over() || !due || c.lastID == 0 || c.python && len(c.open) > 0 {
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
		c.frame(http2.FramePing, 0, 0, binary.BigEndian.AppendUint64(nil, uint64(c.dataSent)))
		time.AfterFunc(10*time.Millisecond, func() { c.do(func() { c.sendAway(pings - 1) }) })
	}
	c.sendAtTick()
}

// putsOff reports whether to ignore a new stream, so that a busy Python client falls idle before the drain ends. It
// sends the request again once it is dismissed.
func (c *http2Conn) putsOff(id uint32) bool {
	if c.python && len(c.open) > 0 && c.server.halfway.Load() && c.server.sendsAway(&c.socket) {
		c.finalID = min(c.finalID, c.lastID)
	}
	c.lastID = id
	return id > c.finalID
}

// holdDrain keeps a stopping server up until large answers have reached the client, which a ping shows. If the socket
// closed sooner, the client's next frame would reset it, and lose all that is still in a kernel or a balancer.
func (c *http2Conn) holdDrain() {
	s, sent := c.server, c.dataSent
	if s.leaving.Err() == nil || c.over() || len(c.open) > 0 || sent-c.pinged < defaultWindow || c.socket.late ||
		c.python && c.dismissed {
		return
	}
	c.pinged = sent
	c.frame(http2.FramePing, 0, 0, binary.BigEndian.AppendUint64(nil, uint64(sent)))
	c.sendAtTick()
	s.downloads.Add(1)
	go func() {
		defer s.downloads.Add(-1)
		// An idle client may answer no ping. One that is reading makes room now and then.
		for window, moved, done := int64(0), time.Now(), false; !done && time.Since(moved) < downloadPause; {
			time.Sleep(cutTimeout)
			c.do(func() {
				done = c.over() || c.arrived >= sent || c.pinged != sent
				if c.window != window {
					window, moved = c.window, time.Now()
				}
			})
		}
	}()
}
