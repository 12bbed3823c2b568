package engine

import (
	"bytes"
	"errors"
	"io"
	"time"
)

// This file turns a response's server-sent events into an answer.
//
// The exchange's goroutine reads up to the first output, since the first event may have to wait for a check of the server. A
// [Loop] reads the rest, and gives back only what could hold up its other streams.

const (
	// longLine is the size of an event that is not for the loop.
	longLine = 64 << 10
	// longStops is the same for all of a request's stop strings, which are sought at every token.
	longStops = 256
)

// A stream takes a response's bytes, however they are cut.
type stream struct {
	a        *answer
	d        *dialect
	progress func()
	partial  []byte // of a line
	limit    int    // for a line
	ended    bool
	err      error // with which it has ended
}

// readStream feeds a stream of server-sent events to an answer. It calls progress for each event, as far as the answer's [grain] asks,
// and not for the comments that a server goes on sending even when its model has hung.
func readStream(body io.Reader, d *dialect, a *answer, progress func()) error {
	if a.readWhole != nil {
		return a.readWhole(body)
	} else if a.task != nil && !a.task.Generates() {
		return a.readNumbers(body)
	}
	s := &stream{a: a, d: d, progress: progress, limit: maxMessage, ended: a.stopped}
	if a.inEcho { // The first event has all the prompt's tokens, each with its likeliest.
		s.limit = maxTokenList
	}
	var buffer []byte
	for !s.ended {
		if c, ok := body.(*conn); ok && s.isRoutine() {
			buffer, body = nil, lendFrom(c, s)
		} else if f, ok := body.(*feed); ok && s.isRoutine() {
			buffer = nil
			f.lend(s)
		}
		if s.ended {
			break
		}
		if buffer == nil {
			buffer = make([]byte, 2<<10)
		}
		n, err := body.Read(buffer)
		w := passes.Get().(*pass)
		w.now = time.Now()
		s.take(buffer[:n], w, false)
		if err == io.EOF && len(s.partial) > 0 {
			s.take([]byte("\n"), w, false)
		}
		passes.Put(w)
		if s.ended {
			break
		} else if err == io.EOF {
			return errCutOff
		} else if err != nil {
			return withoutResponse(err)
		} else if n == len(buffer) && n < longLine {
			buffer = make([]byte, 4*n)
		}
	}
	return s.err
}

var errCutOff = errors.New("the engine's stream ended before its answer did")

// isRoutine reports whether a loop may take the next events.
func (s *stream) isRoutine() bool {
	a, stops := s.a, 0
	for _, word := range a.stops.words {
		stops += len(word)
	}
	begun := a.hasOutput || !a.x.Stream && a.state.tokens > 0
	return begun && a.mayBegin == nil && a.onceAdmitted == nil && (a.task == nil || a.task.Logprobs == nil) &&
		stops <= longStops && len(s.partial) < longLine
}

// take reads the next bytes. In a loop it stops before a line that is not for the loop, and returns the rest.
func (s *stream) take(data []byte, w *pass, inLoop bool) (rest []byte) {
	for len(data) > 0 && !s.ended {
		line, after, whole := bytes.Cut(data, []byte("\n"))
		had, size := len(s.partial), len(s.partial)+len(line)
		if inLoop && size >= longLine {
			return data
		} else if had > 0 || !whole || size >= s.limit {
			s.partial = append(s.partial, line...)
			line = s.partial
		}
		if size >= s.limit { // Only an error that quotes its request is so long.
			s.end(s.event(shortened(bytes.TrimPrefix(line[:s.limit], []byte("data:"))), w))
			if s.err == nil && !s.a.stopped {
				s.err = errCutOff
			}
		}
		if !whole || s.ended {
			break
		}
		line = bytes.TrimPrefix(line, []byte("\ufeff")) // A stream may begin with a byte order mark.
		switch event, ok := bytes.CutPrefix(bytes.TrimSuffix(line, []byte("\r")), []byte("data:")); {
		case !ok:
		case string(bytes.TrimSpace(event)) != "[DONE]":
			if err := s.event(event, w); err != nil || s.a.stopped {
				s.end(err)
			}
		case inLoop && (s.a.fits != nil || !s.a.hasOutput): // The whole text has yet to be checked, or emitted.
			s.partial = s.partial[:had]
			return data
		case s.a.mayHoldText():
			s.end(errHeldBack)
		default:
			s.end(s.a.complete())
		}
		s.partial, data = nil, after
	}
	return nil
}

func (s *stream) end(err error) { s.ended, s.err = true, err }

// event takes one event's data.
func (s *stream) event(data []byte, w *pass) error {
	if s.a.via != nil && w.decoder.decodeCompact(data) {
		return s.add(&w.decoder.chunk, w)
	}
	c := w.decoder.decode(data)
	if c == nil {
		return errors.New("the engine's stream is cut off or malformed") // the decoder's error could quote the text
	} else if c.Error != nil {
		return s.d.classify(c.Error.status(), "", data)
	}
	return s.add(c, w)
}

// add takes an event that is no error.
func (s *stream) add(c *chunk, w *pass) error {
	if s.a.grain.due(w.now) {
		s.progress()
	}
	for i := range c.Choices {
		c.Choices[i].Logprobs.unify()
	}
	if !s.a.inEcho && len(c.Choices) > 0 && len(c.Choices[0].Logprobs.Content) > 1 {
		return errJoins
	} else if c.showsDrafts() {
		return errDrafts
	}
	return s.a.add(c)
}
