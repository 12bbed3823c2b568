package tap

import (
	"context"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/tapseal/tapseal/core/canon"
	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/nonblock"
	"github.com/tapseal/tapseal/core/proto/linkpb"
	"github.com/tapseal/tapseal/core/sleep"
)

// This file sends requests to a gateway, in batches.

const (
	// batchInterval is the least time between messages to a gateway, on average. Without it, a busy link would wake
	// the gateway for every request. On a quiet link, requests are further apart and are not delayed.
	batchInterval = 500 * time.Microsecond
	maxGather     = 64 * time.Millisecond // the most to which a gateway may raise that

	dataField, sliceField = 1, 9 // of a [linkpb.Message]
)

// A sender is a connection's state for this file.
type sender struct {
	unsent atomic.Bool // requests have been admitted since the last batch

	taken, told atomic.Uint64 // pieces that have been hashed, and how many of those the gateway knows of

	mu                sync.Mutex // keeps batches in order; it is taken before session.mu, and never held while waiting
	due               time.Time  // when the next batch may leave
	sending           uint64     // the next value of conn.sent
	batch             link.RequestBatch
	msg               linkpb.Message
	head, data, slice []byte
}

// An average follows some delays, for the gateway to choose the length of its rounds by. One goroutine at a time may add to it.
type average struct{ atomic.Int64 }

// add begins with its first delay, since a gateway would take a start from 0 for the quickest that is possible.
func (a *average) add(d time.Duration) {
	d = min(d, time.Second)
	a.CompareAndSwap(0, int64(d))
	a.Add((int64(d) - a.Load()) / 8)
}

func (a *average) get() time.Duration { return time.Duration(a.Load()) }

// introduce tells the gateway which connection this is.
func (c *conn) introduce() {
	id := link.ConnID{Lane: c.session.id, Conn: c.number}
	c.stream.Post(&linkpb.Message{Data: canon.Encode(id.Code)})
}

// flush is [api.Options.Flush].
func (t *tap) flush() {
	if s := t.session.Load(); s != nil {
		for _, c := range s.liveConns() {
			if c.sender.unsent.Load() && !c.sendNow() {
				c.wake()
			}
		}
	}
}

// sendNow sends the batch, unless that would mean waiting. It reports whether nothing is left to send.
func (c *conn) sendNow() bool {
	if c.gather.Load() > 0 || !c.stream.Socket().CaughtUp() || !c.sender.mu.TryLock() {
		return false
	}
	defer c.sender.mu.Unlock()
	now := time.Now()
	return !now.Before(c.sender.due) && !c.send(now, false)
}

// noteTaken counts the pieces of a frame that has been hashed.
func (c *conn) noteTaken(pieces int) {
	if told := c.sender.told.Load(); c.sender.taken.Add(uint64(pieces))-told >= link.TellTakenAfter {
		c.wake()
	}
}

// wake has the batch sent soon, for a caller that holds session.mu or cannot wait.
func (c *conn) wake() { sleep.Wake(c.pending) }

// sendWaiting sends what sendNow has not, until ctx ends.
func (c *conn) sendWaiting(ctx context.Context) {
	for more := false; ; {
		if !more {
			select {
			case <-c.pending:
			case <-ctx.Done():
				return
			}
			if gather := time.Duration(c.gather.Load()); gather > 0 {
				sleep.Beat(ctx, min(gather, maxGather))
			}
			c.sender.mu.Lock()
			wait := time.Until(c.sender.due)
			c.sender.mu.Unlock()
			sleep.Precisely(wait)
		} else {
			runtime.Gosched() // The tap may have only one thread.
		}
		if c.stream.Socket().Flush() != nil || ctx.Err() != nil { // Nothing must pile up in front of the next batch.
			c.drop(errGone)
			return
		}
		select {
		case <-c.pending: // It is about what came meanwhile, which goes with this batch.
		default:
		}
		c.sender.mu.Lock()
		more = c.send(time.Now(), true)
		c.sender.mu.Unlock()
	}
}

// send posts the batch, and may add a slice of a prompt. It reports whether slices are left. The caller holds c.sender.mu.
func (c *conn) send(now time.Time, withSlice bool) (more bool) {
	s, out := c.session, &c.sender
	var slice link.Slice
	s.mu.Lock()
	out.unsent.Store(false)
	if withSlice {
		slice = c.sliced.next()
	}
	out.batch, c.batch = c.batch, out.batch
	c.sent = out.sending // The batch before has been encoded.
	if c.sliced.bytes == 0 {
		out.sending = s.counters.Admitted
	}
	out.msg.Renew, c.renew, c.queued, more = c.renew, 0, 0, c.sliced.bytes > 0
	c.shedding = c.backlog.Refusing(now)
	out.msg.Refusing = c.shedding
	out.msg.BehindUs = uint32(max(s.requestWait, c.frameWait.get()).Microseconds())
	out.msg.CommitUs = uint32(c.commitWait.get().Microseconds())
	s.mu.Unlock()

	out.msg.Taken = out.taken.Load()
	out.told.Store(out.msg.Taken)

	// The server's loops may flush together. Slices do not wait until they are due, and must not run up a debt.
	out.due = now.Add(min(max(out.due.Sub(now), -2*batchInterval), 0) + batchInterval)
	out.msg.Times = c.times.take(out.msg.Times)
	out.head, _ = proto.MarshalOptions{}.MarshalAppend(out.head[:0], &out.msg) // It has no string, and so cannot fail.
	out.data, out.slice = canon.Append(out.data, out.batch.Code), out.slice[:0]
	out.head = protowire.AppendVarint(protowire.AppendTag(out.head, dataField, protowire.BytesType), uint64(len(out.data)))
	if len(slice.Text) > 0 {
		out.slice = canon.Append(out.slice, slice.Code)
		out.data = protowire.AppendVarint(protowire.AppendTag(out.data, sliceField, protowire.BytesType), uint64(len(out.slice)))
	}
	c.stream.PostEncoded(out.head, out.data, out.slice)
	clear(out.batch.Start)
	out.batch, out.data = link.RequestBatch{Start: out.batch.Start[:0]}, nonblock.Emptied(out.data)
	return more
}
