package api

import (
	"encoding/binary"

	"golang.org/x/net/http2"
)

// This file keeps one request's oversized headers from ending the other streams of its connection (RFC 9113, 10.5.1).
// All of a connection's headers are compressed together, so none can be decoded after a block that was not.

// isNew reports whether a client may begin a stream with this id.
func (c *http2Conn) isNew(id uint32) bool { return id > c.lastID && id%2 == 1 }

// readFrame reads the next frame, with its continuations. It returns none if it has dealt with that frame itself.
func (c *http2Conn) readFrame() (http2.Frame, error) {
	size, id := binary.BigEndian.Uint32(c.unread)>>8, binary.BigEndian.Uint32(c.unread[5:])<<1>>1
	if http2.FrameType(c.unread[3]) != http2.FrameHeaders || c.framer.ReadMetaHeaders == nil || !c.isNew(id) {
		return c.framer.ReadFrame()
	} else if !hasFrame(c.unread) { // The block is longer than readSize.
		return nil, c.skipHeaders(id)
	}
	// The framer gives up at one header that is over its limit. So that is raised for a block that could have one, and
	// [http2Conn.begin] counts for itself.
	if size > maxHeader/2 {
		c.framer.MaxHeaderListSize = 2 * readSize
		defer func(f *http2.Framer) { f.MaxHeaderListSize = maxHeader }(c.framer)
	}
	frame, err := c.framer.ReadFrame()
	if _, partly := frame.(*http2.MetaHeadersFrame); partly && err == errProtocol { // A bad header has a continuation.
		return nil, c.skipHeaders(id)
	}
	return frame, err
}

// skipHeaders refuses a stream whose headers cannot be decoded, and makes it the connection's last. The open streams go on.
func (c *http2Conn) skipHeaders(id uint32) error {
	c.newFramer()
	c.framer.AllowIllegalReads = true // It may begin among continuations.
	err := c.begin(&http2.MetaHeadersFrame{HeadersFrame: &http2.HeadersFrame{FrameHeader: http2.FrameHeader{StreamID: id}}, Truncated: true})
	c.finalID = min(c.finalID, id)
	c.dismiss()
	return err
}
