package api

import (
	"errors"
	"io"
	"math/bits"
	"os"
	"sync"
	"time"

	"github.com/tapseal/tapseal/core/openai"
)

// This file reads requests' bodies, and bounds the memory that they hold.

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
	class := bits.Len(uint(room - 1))
	memory, _ := bodies[class].Get().(*[]byte)
	if memory == nil {
		memory = new(make([]byte, 1<<class))
	}
	*body = append((*memory)[:0:room], *body...)
	t.recycle()
	t.memory = memory
	return true
}

func (t *reservation) recycle() {
	if t.memory != nil {
		bodies[bits.Len(uint(len(*t.memory)-1))].Put(t.memory)
		t.memory = nil
	}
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
	t.recycle()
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

// readBody reads a request's body. The size is the declared length, or -1 if none was declared. Memory is allocated
// and reserved only as bytes arrive, so a client cannot hold memory by declaring a large size and then stalling.
func (s *server) readBody(from io.Reader, size int, setDeadline func(time.Time) error, t *reservation) ([]byte, *openai.Error) {
	limit := size
	if size < 0 {
		limit = s.MaxBody + 1 // one byte more shows that the body is too large
	}
	var body []byte
	stalled := s.stalls.read()
	for began := time.Now(); len(body) < limit; {
		if len(body) == cap(body) && !t.enlarge(&body, limit) {
			return nil, openai.ErrOverloaded
		}
		deadline := s.uploadDeadline(began, len(body))
		_ = setDeadline(deadline)
		n, err := from.Read(body[len(body):cap(body)])
		body = body[:len(body)+n]
		if err == io.EOF && len(body) >= size {
			break
		} else if errors.Is(err, os.ErrDeadlineExceeded) {
			return nil, s.timedOut(deadline, stalled)
		} else if err != nil {
			return nil, errBody
		}
	}
	if len(body) > s.MaxBody {
		return nil, errTooLarge
	}
	return body, nil
}
