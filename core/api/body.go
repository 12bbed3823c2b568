package api

import (
	"math/bits"
	"sync"
	"time"
)

// This file bounds the memory that requests' bodies hold.

// A reservation is one call's share of the server's limits: one of MaxCalls, and some of MaxBytes and MaxOpenBytes. Its
// holder must release it exactly once, when the response has been written or abandoned.
type reservation struct {
	server      *server
	place       *place
	bytes, open int64
	prompt      int
	memory      *[]byte // of the body, if that is from bodies
}

// bodies has a pool of buffers for each power of two.
var bodies [bits.UintSize]sync.Pool

// borrow returns a buffer of at least some size, which is positive.
func borrow(size int) *[]byte {
	class := bits.Len(uint(size - 1))
	if memory, ok := bodies[class].Get().(*[]byte); ok {
		return memory
	}
	return new(make([]byte, 1<<class))
}

// giveBack returns what borrow gave, unless that is nil, and makes it nil.
func giveBack(memory **[]byte) {
	if *memory != nil {
		bodies[bits.Len(uint(len(**memory)-1))].Put(*memory)
		*memory = nil
	}
}

// enlarge gives a body more capacity, up to limit, and reports whether there is room for that. The bytes stay
// reserved either way, until release is called.
func (t *reservation) enlarge(body *[]byte, limit int) bool {
	s, room := t.server, min(limit, max(smallBody, 4*len(*body)))
	if more := int64(room-smallBody) - t.bytes; more > 0 {
		t.bytes, t.open = t.bytes+more, t.open+more
		s.bytes.add(t.place, more)
		s.openBytes.add(t.place, more)
		if s.bytes.room(t.place, t.bytes, room) < 0 || s.openBytes.room(t.place, t.open, room) < 0 {
			return false
		}
	}
	memory := borrow(room)
	*body = append((*memory)[:0:room], *body...)
	giveBack(&t.memory)
	t.memory = memory
	return true
}

// fit makes room for a prompt, which can be longer than its body, and reports whether there is any.
func (t *reservation) fit(prompt int) bool {
	t.prompt = prompt
	more := max(0, int64(prompt-smallBody)-t.open)
	t.open += more
	t.server.openBytes.add(t.place, more)
	return more == 0 || t.server.openBytes.room(t.place, t.open, prompt) >= 0
}

// started lets go of the body of a call that has started. Nothing may use the body afterwards.
func (t *reservation) started(call *Call, size int) {
	giveBack(&t.memory)
	t.lower(call.Repeats, max(size, t.prompt))
	t.server.started(t.place, call)
}

// lower keeps reserved at most what bodies of the given sizes would need.
func (t *reservation) lower(held, open int) {
	if t.open > 0 {
		was := *t
		t.bytes, t.open = min(t.bytes, int64(max(held-smallBody, 0))), min(t.open, int64(max(open-smallBody, 0)))
		t.server.bytes.add(t.place, t.bytes-was.bytes)
		t.server.openBytes.add(t.place, t.open-was.open)
	}
}

func (t *reservation) release() {
	t.server.callPlaces.giveUp(t.place)
	t.place.socket.removeCall(t.place)
	t.server.calls.Add(-1)
	t.lower(0, 0)
}

// minUploadRate, in bytes a second, is the average rate that an upload must sustain after its first
// Options.ClientTimeout. Without it, a client could hold a reservation for ever by sending a byte at a time.
const minUploadRate = 32 << 10

// uploadDeadline returns when more of a body must have arrived, given when it began and how many bytes have come.
func (s *server) uploadDeadline(began time.Time, received int) time.Time {
	earned := time.Duration(received) * time.Second / minUploadRate
	return began.Add(s.ClientTimeout + min(earned, time.Since(began)))
}
