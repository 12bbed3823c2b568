package api

import (
	"net"
	"sync/atomic"
)

// A reply carries one call's output to a [conn], in HTTP/1. The server's [Writers] do the writing.
//
// A reply has at most one owner at a time, and only the owner writes to the socket or uses reservation and begun.
// The counter wakes decides ownership, without a lock. The call adds one to it whenever it has new output.
//
//   - Whoever raises wakes from zero becomes the owner, and passes the reply to the writers' queue.
//   - Any other wake only adds to the count.
//   - The owner notes the count, sends the call's output, and subtracts what it noted. If the result is not
//     zero, more output has arrived meanwhile, and the owner queues the reply again.
//
// Output that arrives during a write therefore all goes out together in the next one. After the last write
// the count never returns to zero, so a finished reply cannot be queued again.
type reply struct {
	conn   *conn
	to     net.Conn // this, socket and server are copied from conn, to save a cache miss on each token
	socket *socket
	server *server
	call   *Call
	done   chan struct{} // closed once nothing more will be written

	wakes       atomic.Int64
	begun       bool // the response's headers have been written
	reservation reservation
	form        form
}

// newReply returns a reply that the caller owns. The caller must call disown(1) once it has set the call.
func newReply(c *conn, f form, t reservation) *reply {
	r := &reply{conn: c, to: c.Conn, socket: c.socket, server: c.server, reservation: t, form: f, done: make(chan struct{})}
	r.wakes.Store(1)
	return r
}

// wake tells the reply that its call has output. It never blocks.
func (r *reply) wake() {
	if r.wakes.Add(1) == 1 {
		r.server.Writers.add(r, r.begun)
	}
}

// disown gives up ownership of the reply. seen is the count of wakes that the owner has dealt with. If
// there have been more since, the reply goes back into the writers' queue.
func (r *reply) disown(seen int64) {
	if r.wakes.Add(-seen) > 0 {
		r.server.Writers.add(r, r.begun)
	}
}

// flush sends the call's waiting output in one write, and never blocks. If the socket's buffer is full, the
// reply gets a goroutine of its own until the client catches up.
func (r *reply) flush(w *writer) {
	seen := r.wakes.Load()
	out := r.call.take(w.body)
	w.body = out.body
	if len(out.body) > 0 || out.refusal != nil {
		r.socket.noteRefusal(out.refusal)
		if !r.begun || out.last {
			r.form.closing = r.form.closing || r.socket.stranded()
		}
		w.wire, r.begun = r.server.appendPart(w.wire[:0], &r.form, out, r.call.stream, !r.begun), true
		if _, err := r.to.Write(w.wire); err != nil || !r.socket.CaughtUp() {
			go r.awaitClient(err, seen, out.last)
			return
		}
	}
	r.finishWrite(seen, out.last)
}

// awaitClient finishes a write that failed with err, or that left a backlog. It disconnects a client that does
// not read the backlog in time.
func (r *reply) awaitClient(err error, seen int64, last bool) {
	if err == nil {
		err = r.socket.Flush()
	}
	if err != nil {
		r.conn.disconnect()
	}
	r.finishWrite(seen, last || err != nil)
}

// finishWrite gives up ownership after a write. After the last, it frees the connection instead, or closes it.
func (r *reply) finishWrite(seen int64, last bool) {
	if !last {
		r.disown(seen)
		return
	}
	r.call.free()
	r.reservation.release()
	r.conn.reply.Store(nil)
	close(r.done)
	if r.form.closing {
		go r.conn.Close()
	}
}
