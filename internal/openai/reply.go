package openai

import (
	"bytes"
	"errors"
	"os"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/tapseal/tapseal/audit"
)

// A reply carries one call's output to a [conn].
//
// Whoever raises wakes from zero owns the fields below it, and passes them on through the
// writers' queue, until rest brings it back to zero. So one goroutine writes at a time, and
// releases that come meanwhile go out together in its next write.
type reply struct {
	conn    *conn
	raw     syscall.RawConn // conn's, like writers: going through it would cost each token a cache miss
	writers *writers
	call    *Call
	done    chan struct{} // closed once nothing more will be written

	wakes  atomic.Int64
	ticket ticket
	begun  bool
	spare  []byte
}

// newReply returns a reply that its caller owns, and must rest.
func newReply(c *conn, t ticket) *reply {
	r := &reply{conn: c, raw: c.raw, writers: &c.server.writers, ticket: t, done: make(chan struct{})}
	r.wakes.Store(1)
	return r
}

func (r *reply) wake() {
	if r.wakes.Add(1) == 1 {
		r.writers.add(r)
	}
}

// rest gives the reply up, given how many wakes have been seen to.
func (r *reply) rest(seen int64) {
	if r.wakes.Add(-seen) > 0 {
		r.writers.add(r)
	}
}

// flush sends what the call has ready, in one write, and never blocks.
// If the socket is full, the reply gets a goroutine of its own until the client catches up.
func (r *reply) flush(w *writer) {
	seen := r.wakes.Load()
	out := r.call.take(r.spare)
	if out.refusal != nil {
		r.conn.server.rejected.WithLabelValues(out.refusal.Code).Inc()
	}
	w.wire = out.appendHTTP(w.wire[:0], r.call.stream, !r.begun)
	r.begun, r.spare = r.begun || len(w.wire) > 0, out.body
	if cap(r.spare) > 4<<10 {
		r.spare = nil
	}
	unsent := w.write(r.raw)
	if len(unsent) == 0 {
		r.sent(seen, out.last)
		return
	}
	go r.await(bytes.Clone(unsent), seen, out.last)
}

func (r *reply) await(unsent []byte, seen int64, last bool) {
	_ = r.conn.SetWriteDeadline(time.Now().Add(r.conn.server.ClientTimeout))
	_, err := r.conn.Write(unsent)
	if errors.Is(err, os.ErrDeadlineExceeded) {
		r.call.abandon(audit.SlowReader)
	}
	if err != nil {
		r.conn.hangUp()
	}
	r.sent(seen, last || err != nil)
}

func (r *reply) sent(seen int64, last bool) {
	if !last {
		r.rest(seen)
		return
	}
	r.ticket.release()
	r.conn.reply.Store(nil)
	close(r.done)
}
