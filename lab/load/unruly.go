package load

import (
	"bytes"
	"time"

	"github.com/tapseal/tapseal/core/sleep"
)

// slowClientDelay is how long a slow client keeps the server waiting.
const slowClientDelay = time.Second

// misbehave sends an arrival as a slow, a cancelling or a hostile client would, each a third of the time. A
// client that disconnects on purpose counts as failed, with a reason that says what it did.
func (c *client) misbehave(a *arrival) error {
	s := scratches.Get().(*scratch)
	defer scratches.Put(s)
	a.stream, c.sample.stream = true, true
	wire := c.compose(a, s)
	var err error
	send := func(b []byte) {
		if err == nil {
			_, err = c.conn.Write(b)
		}
	}
	leave := func(reason string) error {
		c.disconnect()
		c.sample.outcome, c.sample.reason = failed, reason
		return err
	}

	hostile := false
	switch a.seed % 12 {
	case 0, 1: // uploads slowly
		send(wire[:len(wire)/2])
		sleep.For(c.ctx, slowClientDelay)
		send(wire[len(wire)/2:])
	case 2, 3: // reads slowly
		send(wire)
		sleep.For(c.ctx, slowClientDelay)
	case 4, 5: // cancels at once
		send(wire)
		return leave("left on purpose, at once")
	case 6, 7: // cancels when the response begins
		send(wire)
		if err == nil {
			_, err = c.conn.in.Peek(1)
		}
		return leave("left on purpose, at the first token")
	case 8: // declares 8 MiB, sends a little, and stalls
		send(append(c.appendHead(nil, a.tenant, 8<<20), s.body[:len(s.body)-1]...))
		sleep.For(c.ctx, slowClientDelay)
		return leave("left on purpose, after stalling a huge upload")
	case 9: // sends JSON that is malformed only at its last byte
		wire[len(wire)-1], hostile = ']', true
		send(wire)
	case 10: // nests deeply, under a harmless field
		body := append([]byte(`{"metadata":`), bytes.Repeat([]byte("["), len(s.body))...)
		send(append(c.appendHead(nil, a.tenant, len(body)), body...))
		hostile = true
	case 11: // declares a gigabyte
		send(c.appendHead(nil, a.tenant, 1<<30))
		defer c.disconnect()
		hostile = true
	}
	if err == nil {
		err = c.receive()
	}
	if err == nil && hostile && c.sample.outcome != refused {
		return fault("a hostile request was not refused")
	}
	return err
}
